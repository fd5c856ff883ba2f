"""The routers' link verdicts and adoptions, from their logs. The checker never reads them."""

import contextlib
import logging
from collections.abc import Callable, Iterator, Mapping
from datetime import datetime
from pathlib import Path
from typing import Any

import msgspec

from hearthline.router.cluster.recovery import ADOPTION_LOG_MESSAGE
from hearthline.router.fleet.fleet import GRAY_LOG_MESSAGE, HEALED_LOG_MESSAGE
from hearthline.testbed.history import RouterEvent

_LOGGER_NAME = "hearthline.router"


def read_router_log(path: Path, router_id: str) -> Iterator[RouterEvent]:
    """Lines that are not a JSON object, as from a proxy or a killed router, are skipped."""
    with path.open("rb") as lines:
        for line in lines:
            with contextlib.suppress(msgspec.DecodeError, KeyError, ValueError):
                fields = msgspec.json.decode(line, type=dict[str, Any])
                logged_at = datetime.fromisoformat(fields["timestamp"]).timestamp()
                if event := _parse_event(fields["message"], fields, router_id, logged_at):
                    yield event


@contextlib.contextmanager
def capture_router_events(
    get_router_id: Callable[[], str], get_wall_time: Callable[[], float]
) -> Iterator[list[RouterEvent]]:
    """Yield a list that receives the events of the routers simulated in this process."""
    events: list[RouterEvent] = []

    class EventHandler(logging.Handler):
        def emit(self, record: logging.LogRecord) -> None:
            if event := _parse_event(record.msg, vars(record), get_router_id(), get_wall_time()):
                events.append(event)

    logger, handler = logging.getLogger(_LOGGER_NAME), EventHandler()
    previous_level = logger.level
    logger.setLevel(logging.INFO)
    logger.addHandler(handler)
    try:
        yield events
    finally:
        logger.removeHandler(handler)
        logger.setLevel(previous_level)


def _parse_event(
    message: str, fields: Mapping[str, Any], router_id: str, logged_at: float
) -> RouterEvent | None:
    if message == GRAY_LOG_MESSAGE:
        return RouterEvent("link_gray", router_id, fields["node"], logged_at)
    if message == HEALED_LOG_MESSAGE:
        return RouterEvent("link_healed", router_id, fields["node"], logged_at)
    if message == ADOPTION_LOG_MESSAGE:
        previous_router_id = fields["previous_owner"].rpartition(".")[0]
        return RouterEvent("adoption", router_id, previous_router_id, logged_at)
    return None
