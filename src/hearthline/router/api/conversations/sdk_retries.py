"""Recognizes an SDK's automatic retry of a turn or an addition that has no idempotency key.

Such a retry says only that an earlier try has failed. If the conversation has just accepted an
equal body, that was either the earlier try, whose reply was lost, or the client's previous call.
A lost reply ends its connection and a refusal does not, which tells the two apart.
See journal/owed-conversation-work.md.
"""

from typing import Any

from hearthline.router.api.body_hashes import hash_body
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.document import Document, RecentCall, compute_digest

RETRY_WINDOW_S = 30.0
"""The time after a call's end in which its retry can arrive. The SDKs wait at most 8 s."""


def hash_call(fields: dict[str, Any], idempotency_key: str | None = None) -> bytes:
    """Return a hash that is equal for bodies that are equal as JSON, with the same key."""
    hashes = hash_body("", fields)
    return compute_digest((idempotency_key or "").encode(), hashes.canonical or hashes.literal)


def find_retried_call(request: Request, document: Document, body_hash: bytes) -> RecentCall | None:
    """Return the call that `request` retries, provided that its end `is_recent`."""
    has_lost_connection = request.call.head.is_retry and not request.connection.is_reused
    return document.recent_calls.get(body_hash) if has_lost_connection else None


def is_recent(ended_at: float, wall_time: float) -> bool:
    return wall_time - ended_at < RETRY_WINDOW_S
