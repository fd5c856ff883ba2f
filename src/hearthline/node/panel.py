"""The client of the homeowner's panel."""

import asyncio
import contextlib
import logging
from typing import Annotated

import msgspec

from hearthline.node.http import HttpPoller
from hearthline.node.interfaces import Announcement, ConfirmationHandler
from hearthline.node.time_budget import ANSWER_TIMEOUT_S, POLL_INTERVAL_S
from hearthline.runtime import Runtime

_logger = logging.getLogger(__name__)


_Number = Annotated[float, msgspec.Meta(ge=0, le=1e12)]


class _Answer(msgspec.Struct):
    budget_watts: _Number
    next_budget_watts: object = None
    next_budget_in_s: object = None

    def get_announcement(self) -> Announcement | None:
        """An invalid announcement is ignored, so that it cannot cost the home its lease."""
        match self.next_budget_watts, self.next_budget_in_s:
            case (bool(), _) | (_, bool()):
                return None
            case int() | float() as budget_watts, int() | float() as delay_s:
                return Announcement(min(max(0, budget_watts), 1e12), min(max(0, delay_s), 1e12))
        return None


_decode_answer = msgspec.json.Decoder(_Answer).decode


class HttpPanel:
    """A `Panel` that polls `url`. An error or an invalid answer counts as silence."""

    def __init__(self, url: str, runtime: Runtime) -> None:
        self._poller = HttpPoller(url)
        self._runtime = runtime

    async def watch_budget(self, handle_confirmation: ConfirmationHandler) -> None:
        runtime = self._runtime
        last_watts: float | None = None
        is_failing = False
        with contextlib.closing(self._poller):
            while True:
                asked_at = runtime.get_time()
                try:
                    body = await self._poller.fetch_body(ANSWER_TIMEOUT_S)
                    answer = _decode_answer(body)
                except (OSError, ValueError, RecursionError) as error:
                    if not is_failing:
                        _logger.warning("no answer from the panel", extra={"error": repr(error)})
                    is_failing = True
                else:
                    budget_watts = answer.budget_watts
                    handle_confirmation(budget_watts, asked_at, answer.get_announcement())
                    if is_failing or budget_watts != last_watts:
                        _logger.info("power budget confirmed", extra={"watts": budget_watts})
                    is_failing, last_watts = False, budget_watts
                interval_s = POLL_INTERVAL_S * runtime.rng.uniform(0.9, 1.0)
                await asyncio.sleep(max(0.0, asked_at + interval_s - runtime.get_time()))
