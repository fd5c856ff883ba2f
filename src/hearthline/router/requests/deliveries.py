"""The receipt of an outcome, or of a part of it, that has been written to a client."""

from hearthline.journal.records import Outcome, Receipt
from hearthline.protocol.errors import Failure
from hearthline.protocol.events import get_event_size
from hearthline.router import failures
from hearthline.router.requests.interfaces import Cursor

_MAX_SMALL_BYTES = 32 << 10


def build_receipt(outcome: Outcome, cursor: Cursor | None = None) -> Receipt | None:
    """Return None if the delivery changes nothing. A stream passes its `cursor`."""
    # A router of release 0.7.0 relays an outcome without its `open_bill`.
    may_have_open_bill = outcome.failure and cursor and cursor.token_count
    if not (outcome.awaits_receipt or may_have_open_bill):
        return None
    size_bytes = len(outcome.history) + len(outcome.info.api_context)
    size_bytes += sum(map(get_event_size, outcome.events))
    for output in outcome.abandoned_outputs:
        size_bytes += sum(map(get_event_size, output.events))
    attempt, token_count = (cursor.attempt, cursor.token_count) if cursor else (None, 0)
    return Receipt(attempt, token_count, is_complete=True, is_small=size_bytes <= _MAX_SMALL_BYTES)


def is_stream_broken(ending: Outcome | Failure) -> bool:
    """Return whether the system ended the stream without an outcome. A delete is the tenant's."""
    return isinstance(ending, Failure) and ending.code != failures.DELETED.code


def build_stream_receipt(ending: Outcome | Failure, cursor: Cursor) -> Receipt | None:
    """Return the receipt of a stream that has written `cursor.token_count` tokens and `ending`."""
    if isinstance(ending, Outcome):
        return build_receipt(ending, cursor)
    if is_stream_broken(ending) or not cursor.token_count:
        return None
    return Receipt(cursor.attempt, cursor.token_count)
