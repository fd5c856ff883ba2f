"""The budget in a panel's JSON answer, and the log of its changes."""

import logging
from typing import NamedTuple

import msgspec

from hearthline.node.interfaces import Announcement, ConfirmationHandler
from hearthline.node.panels.config import MAX_WATTS, Watts

ANSWER_ERRORS = (ValueError, RecursionError)

_MAX_QUOTED_BYTES = 60
_MAX_LOGGED_FAILURES = 8
_logger = logging.getLogger(__name__)


class Answer(NamedTuple):
    budget_watts: float
    announcement: Announcement | None = None


class _AnnouncementFields(msgspec.Struct):
    next_budget_watts: object = None
    next_budget_in_s: object = None


_decode_container = msgspec.json.Decoder(dict[str, msgspec.Raw] | list[msgspec.Raw]).decode
_decode_number = msgspec.json.Decoder(Watts, strict=False).decode
"""Decodes a number, also from a string, which is how Home Assistant gives every state."""
_decode_announcement = msgspec.json.Decoder(_AnnouncementFields).decode


class AnswerReporter:
    """Passes answers on, and logs each new budget and each new cause of silence."""

    def __init__(self, handle_confirmation: ConfirmationHandler) -> None:
        self._handle_confirmation = handle_confirmation
        self._last_watts: float | None = None
        self._logged_failures: set[str] = set()
        """The failures that have been logged since the last answer."""

    def report_answer(self, answer: Answer, asked_at: float) -> None:
        self._handle_confirmation(answer.budget_watts, asked_at, answer.announcement)
        if self._logged_failures or answer.budget_watts != self._last_watts:
            _logger.info("power budget confirmed", extra={"watts": answer.budget_watts})
        self._last_watts = answer.budget_watts
        self._logged_failures.clear()

    def report_failure(self, error: Exception) -> None:
        text = f"{type(error).__name__}: {error}"
        if text not in self._logged_failures and len(self._logged_failures) < _MAX_LOGGED_FAILURES:
            _logger.warning("no answer from the panel", extra={"error": text})
            self._logged_failures.add(text)


def parse_answer(body: bytes, json_path: str, watts_per_unit: float) -> Answer:
    """Raise one of `ANSWER_ERRORS` unless `body` has a number of at least 0 at `json_path`."""
    value = find_value(body, json_path)
    try:
        budget_watts = min(_decode_number(value) * watts_per_unit, MAX_WATTS)
    except msgspec.DecodeError:
        text = value[:_MAX_QUOTED_BYTES].decode(errors="replace")
        raise ValueError(f"the budget is {text}, expected a number of at least 0") from None
    is_object = body.lstrip().startswith(b"{")
    return Answer(budget_watts, _parse_announcement(body) if is_object else None)


def find_value(body: bytes, json_path: str) -> bytes:
    """Return the JSON text at `json_path`, or raise one of `ANSWER_ERRORS`."""
    for key in filter(None, json_path.split(".")):
        container = _decode_container(body)
        if isinstance(container, list):
            container = {str(index): each for index, each in enumerate(container)}
        if key not in container:
            raise ValueError(f"the answer has no {key!r}, which the path {json_path!r} needs")
        body = bytes(container[key])
    return body


def _parse_announcement(body: bytes) -> Announcement | None:
    """Return the announcement in `body`. An invalid one is ignored, so it cannot cost the lease."""
    match msgspec.structs.astuple(_decode_announcement(body)):
        case (bool(), _) | (_, bool()):
            return None
        case int() | float() as budget_watts, int() | float() as delay_s:
            return Announcement(min(max(0, budget_watts), MAX_WATTS), min(max(0, delay_s), 1e12))
    return None
