"""Which prefixes an engine probably has in its cache.

The engine is assumed to evict the least recently used tokens. A prefix's reuse distance is its own
tokens plus the distinct tokens used after it. The cache's size lies between the longest distance
that hit and the shortest longer one that missed. A miss at any shorter distance is no eviction, so
it counts only against its own prefix: one tenant's misses cannot shrink the cache for the others.
"""

import math
from collections import OrderedDict
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

from hearthline.protocol import parameters
from hearthline.protocol.messages import MIN_PREFIX_TOKENS, Prefix

MAX_PREFIX_COUNT = 4096
"""The limit on prefixes, beyond which the least recently used is dropped."""


@dataclass(slots=True, eq=False)
class _Entry:
    """A node of the prefix tree. Its parent was used at least as recently."""

    fingerprint: int
    parent: "_Entry | None"
    token_count: int
    own_tokens: int
    """`token_count` minus the parent's."""
    has_missed: bool = False
    """Whether its last reuse missed at a distance that the cache covers."""


class PrefixMatch(NamedTuple):
    """The longest prefix of a prompt that the GPU has served."""

    fingerprint: int = 0
    token_count: int = 0
    distance_tokens: int = 0
    cached_tokens: int = 0
    """`token_count` if the engine is expected to hold the prefix, or else 0."""


_NO_MATCH = PrefixMatch()


class CacheModel:
    """Predicts which prefixes an engine still has cached, from its reported hits and misses."""

    def __init__(self, context_tokens: int) -> None:
        self.size_tokens = math.inf
        """The reuse distance from which a miss is expected."""
        self._context_tokens = context_tokens
        self._hit_distance_tokens = 0.0
        self._entries: OrderedDict[int, _Entry] = OrderedDict()

    def find_match(self, prompt_tokens: int, prefixes: Sequence[Prefix]) -> PrefixMatch:
        entry = self._find_longest(prefixes)
        if entry is None:
            return _NO_MATCH
        distance_tokens = 0
        for other in reversed(self._entries.values()):
            distance_tokens += other.own_tokens
            if other is entry:
                break
        token_count = min(entry.token_count, prompt_tokens)
        is_cached = distance_tokens < self.size_tokens and not entry.has_missed
        return PrefixMatch(entry.fingerprint, token_count, distance_tokens, token_count * is_cached)

    def add_prefixes(self, prefixes: Sequence[Prefix]) -> None:
        """Record that the engine has computed a prompt."""
        entry = self._find_longest(prefixes)
        for prefix in prefixes:
            own_tokens = prefix.token_count - (entry.token_count if entry else 0)
            if own_tokens > 0 and prefix.fingerprint not in self._entries:
                entry = _Entry(prefix.fingerprint, entry, prefix.token_count, own_tokens)
                self._entries[prefix.fingerprint] = entry
                # Routers avoid expected misses, so the bounds are retested only if they widen.
                drift_tokens = parameters.CACHE_SIZE_DRIFT * own_tokens
                self.size_tokens += drift_tokens
                self._hit_distance_tokens -= drift_tokens
        while entry and entry.fingerprint in self._entries:
            self._entries.move_to_end(entry.fingerprint)
            entry = entry.parent
        while len(self._entries) > MAX_PREFIX_COUNT:
            self._entries.popitem(last=False)

    def learn_reuse(self, match: PrefixMatch, cached_tokens: int) -> None:
        """Compare `match` with the `cached_tokens` that the engine reported."""
        if match.token_count < MIN_PREFIX_TOKENS:
            return
        distance_tokens, is_hit = match.distance_tokens, 2 * cached_tokens >= match.token_count
        is_covered = distance_tokens <= max(self._hit_distance_tokens, self._context_tokens)
        if is_hit:
            self._hit_distance_tokens = max(self._hit_distance_tokens, distance_tokens)
            self.size_tokens = max(self.size_tokens, distance_tokens + 1)
        elif not is_covered:
            self.size_tokens = min(self.size_tokens, distance_tokens)
        if entry := self._entries.get(match.fingerprint):
            entry.has_missed = is_covered and not is_hit

    def list_fingerprints(self, max_count: int) -> list[int]:
        """Return the latest reusable prefixes that are expected to hit, oldest first."""
        fingerprints: list[int] = []
        distance_tokens = 0
        for entry in reversed(self._entries.values()):
            distance_tokens += entry.own_tokens
            if distance_tokens >= self.size_tokens or len(fingerprints) == max_count:
                break
            if entry.token_count >= MIN_PREFIX_TOKENS and not entry.has_missed:
                fingerprints.append(entry.fingerprint)
        return fingerprints[::-1]

    def clear_prefixes(self) -> None:
        self._entries.clear()

    def _find_longest(self, prefixes: Sequence[Prefix]) -> _Entry | None:
        for prefix in reversed(prefixes):
            if entry := self._entries.get(prefix.fingerprint):
                return entry
        return None
