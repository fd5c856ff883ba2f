"""The receipt of an outcome that has been written to a client."""

from hearthline.journal.records import Outcome, Receipt
from hearthline.protocol.events import get_event_size
from hearthline.router.requests.interfaces import Cursor

_MAX_SMALL_BYTES = 32 << 10


def build_receipt(outcome: Outcome, cursor: Cursor | None = None) -> Receipt | None:
    """Return None if the delivery changes nothing. A stream passes its `cursor`."""
    if not outcome.awaits_receipt:
        return None
    size_bytes = len(outcome.history) + len(outcome.info.api_context)
    size_bytes += sum(map(get_event_size, outcome.events))
    for output in outcome.abandoned_outputs:
        size_bytes += sum(map(get_event_size, output.events))
    attempt, token_count = (cursor.attempt, cursor.token_count) if cursor else (None, 0)
    return Receipt(attempt, token_count, is_complete=True, is_small=size_bytes <= _MAX_SMALL_BYTES)
