"""Recognizes an SDK's automatic retry of a turn or an addition that has no idempotency key.

Such a retry says only that an earlier try has failed. If the conversation's last call has an equal
body, that was either the earlier try, whose reply was lost, or the client's previous call.
A lost reply ends its connection and a refusal does not, which tells the two apart.
See journal/owed-conversation-work.md.
"""

from typing import Any

from hearthline.router.api.body_hashes import hash_body
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.document import Document, RecentCall, compute_digest

_WINDOW_S_BY_RETRY_COUNT = {b"1": 4.0, b"2": 4.0, b"3": 8.0, b"4": 16.0}
"""Each exceeds the sum of an SDK's delays. A connection that is idle for 4 s may be closed."""
_MAX_WINDOW_S = 30.0


def hash_call(fields: dict[str, Any], idempotency_key: str | None = None) -> bytes:
    """Return a hash that is equal for bodies that are equal as JSON, with the same key."""
    hashes = hash_body("", fields)
    return compute_digest((idempotency_key or "").encode(), hashes.canonical or hashes.literal)


def find_equal_call(document: Document, body_hash: bytes) -> RecentCall | None:
    call = document.last_call
    return call if call and call.body_hash == body_hash else None


def follows_lost_reply(request: Request, age_s: float) -> bool:
    """Whether `request` retries an equal call that has ended `age_s` ago."""
    head = request.call.head
    if not head.is_retry or request.connection.is_reused:
        return False
    retry_count = head.headers[b"x-stainless-retry-count"]
    return age_s < _WINDOW_S_BY_RETRY_COUNT.get(retry_count, _MAX_WINDOW_S)
