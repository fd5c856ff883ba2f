"""Spreads the conversations that open with the same messages over the metros.

A few-shot example or a fixed greeting looks like a conversation's own first turn. It shows only
across requests, as a prefix that many of them continue differently. Such a request is ranked by its
first message after that prefix, which its later turns repeat. See journal/forwarding.md.
"""

from collections import OrderedDict
from dataclasses import dataclass

from hearthline.registry.routing import MAX_CHECKSUM_COUNT, Route
from hearthline.router.decay import DecayingSum
from hearthline.runtime import Runtime

MAX_PREFIX_COUNT = 20_000
"""The least recently used prefixes beyond it are forgotten."""
_TIME_CONSTANT_S = 60.0
_MIN_BRANCH_COUNT = 8
"""More than the edits and regenerations of one conversation."""
_MIN_SHARE = 0.0025
"""The least share of this router's requests that is spread.

A rarer prefix keeps its one cache, as it cannot fill a metro.
"""
_RELEASE_FACTOR = 0.25
"""A prefix stays shared down to this part of the thresholds, since each change loses caches."""


@dataclass(slots=True)
class _Prefix:
    branch_count: DecayingSum
    """The requests that ended here, or whose next message differed from the previous request's."""
    next_checksum: int | None = None
    is_shared: bool = False


class SharedOpenings:
    """Learns which opening messages are common, and routes such requests by their next message.

    Each router learns alone. They agree because a load balancer gives them the same mix.
    """

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._request_count = DecayingSum(_TIME_CONSTANT_S)
        self._prefixes = OrderedDict[tuple[bytes, int], _Prefix]()

    def select_route(self, route: Route, idempotency_key: str | None) -> Route:
        """Count a request, and return the route that ranks its metros."""
        if route.metro:
            return route
        now, prefixes = self._runtime.get_time(), self._prefixes
        threshold = max(_MIN_BRANCH_COUNT, _MIN_SHARE * self._request_count.add_amount(1, now))
        checksums, suffix = route.later_checksums, b""
        ending = (None,) if len(checksums) < MAX_CHECKSUM_COUNT else ()
        for checksum, next_checksum in zip((0, *checksums), (*checksums, *ending), strict=False):
            if not (prefix := prefixes.get(key := (route.digest, checksum))):
                prefixes[key] = _Prefix(DecayingSum(_TIME_CONSTANT_S), next_checksum)
                if len(prefixes) > MAX_PREFIX_COUNT:
                    prefixes.popitem(last=False)
                break  # So one request adds one prefix, however many messages it has.
            prefixes.move_to_end(key)
            is_branch = next_checksum is None or next_checksum != prefix.next_checksum
            if not (is_branch or prefix.is_shared):
                continue
            count = prefix.branch_count.add_amount(is_branch, now)
            prefix.next_checksum = next_checksum
            prefix.is_shared = count >= threshold * (_RELEASE_FACTOR if prefix.is_shared else 1)
            if prefix.is_shared:
                suffix = self._build_suffix(next_checksum, idempotency_key)
        return Route(route.digest + suffix)

    def _build_suffix(self, next_checksum: int | None, idempotency_key: str | None) -> bytes:
        """Return the bytes that distinguish a request from those with the same opening.

        A request that is shared as a whole has no cache of its own. Its repeat follows it.
        """
        if next_checksum is not None:
            return next_checksum.to_bytes(4)
        if idempotency_key:
            return idempotency_key.encode(errors="replace")
        return self._runtime.rng.randbytes(4)
