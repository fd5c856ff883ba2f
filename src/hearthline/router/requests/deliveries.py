"""The receipt of an outcome, or of a part of it, that has been written to a client."""

from hearthline.journal.records import Outcome, Receipt
from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.requests.interfaces import Cursor


def build_receipt(outcome: Outcome, cursor: Cursor | None = None) -> Receipt | None:
    """Return None if the delivery changes nothing. A stream passes its `cursor`."""
    attempt, token_count = (cursor.attempt, cursor.token_count) if cursor else (None, 0)
    is_stored = outcome.info.is_stored
    if outcome.failure and not token_count and is_stored:
        return None
    return Receipt(attempt, token_count, is_complete=True, has_unstored_text=not is_stored)


def is_stream_broken(ending: Outcome | Failure) -> bool:
    """Return whether the system ended the stream. A delete is the tenant's.

    A stream that reads `CLIENT_GONE` still has its client, so its router was paused or cut off.
    """
    if isinstance(ending, Failure):
        return ending.code != failures.DELETED.code
    return ending.failure is not None and ending.failure.message == failures.CLIENT_GONE.message


def build_stream_receipt(ending: Outcome | Failure, cursor: Cursor) -> Receipt | None:
    """Return the receipt of a stream that has written `cursor.token_count` tokens and `ending`."""
    if is_stream_broken(ending):
        return None
    if isinstance(ending, Outcome):
        return build_receipt(ending, cursor)
    return Receipt(cursor.attempt, cursor.token_count) if cursor.token_count else None
