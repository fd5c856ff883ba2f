"""Which GPUs have computed each prompt prefix. It is a hint: a wrong entry costs one probe."""

import itertools
import random
from collections.abc import Container, Iterable, Sequence

from hearthline.protocol.messages import Prefix
from hearthline.router.decay import DecayingSum
from hearthline.router.fleet.node_link import Gpu

MAX_PREFIXES_PER_GPU = 1024
"""A cache of a million tokens holds about 140 conversations, with several prefixes each."""

MAX_RARE_HOLDER_COUNT = 2
"""A prefix with so few holders is a conversation's. Its next turn depends on one of them."""

_FOLLOW_UP_TIME_CONSTANT_S = 10.0
_EVICTION_BATCH_SIZE = 64
"""Finding the oldest key of a dict scans its deleted entries, so one scan evicts this many."""


class PrefixMatch:
    """The holders of one prompt's prefixes."""

    __slots__ = (
        "_index",
        "_levels",
        "_positions_by_gpu",
        "follow_up_rates",
        "max_tokens",
        "rare_tokens",
    )

    def __init__(self, index: "PrefixIndex", prefixes: Sequence[Prefix]) -> None:
        self._index, self._positions_by_gpu = index, index.positions_by_gpu
        self.follow_up_rates = index.follow_up_rates
        self._levels: list[Prefix] = []
        """Longest first. Each has more holders than the one before."""
        holder_count = common_tokens = 0
        for prefix in reversed(prefixes):
            holders = index.holders.get(prefix.fingerprint)
            if holders and (count := _count_holders(holders)) > holder_count:
                self._levels.append(prefix)
                holder_count = count
                if count > MAX_RARE_HOLDER_COUNT:
                    common_tokens = common_tokens or prefix.token_count
        self.max_tokens = self._levels[0].token_count if self._levels else 0
        """The longest prefix that any GPU holds."""
        self.rare_tokens = self.max_tokens - common_tokens
        """The part of it that has at most `MAX_RARE_HOLDER_COUNT` holders."""

    def get_cached_tokens(self, gpu: Gpu) -> int:
        fingerprints: Container[int] = self._positions_by_gpu.get(gpu, ())
        for prefix in self._levels:
            if prefix.fingerprint in fingerprints:
                return prefix.token_count
        return 0

    def sample_holders(self, count: int, rng: random.Random) -> tuple[list[Gpu], list[Gpu]]:
        """Return up to `count` holders of the longest prefix, and as many of shorter ones."""
        groups = [self._index.sample_holders(each.fingerprint, count, rng) for each in self._levels]
        return groups[0], list(itertools.islice(itertools.chain(*groups[1:]), count))


class PrefixIndex:
    """Maps prefix fingerprints to the GPUs that hold them.

    Each GPU's entries are evicted only by its own later ones, as in its engine's cache. Adding,
    removing and drawing a holder take constant time, whatever the number of holders.
    """

    def __init__(self) -> None:
        self.holders: dict[int, Gpu | list[Gpu]] = {}
        """The GPUs by fingerprint.

        Most prefixes have one holder, and a list would double their memory.
        """
        self.positions_by_gpu: dict[Gpu, dict[int, int]] = {}
        """The GPU's index among the holders of each of its fingerprints, oldest first."""
        self.follow_up_rates: dict[Gpu, DecayingSum] = {}
        """Requests per second that reused a rare prefix, through all routers of the metro."""

    def has_prefix(self, gpu: Gpu, fingerprint: int) -> bool:
        return fingerprint in self.positions_by_gpu.get(gpu, ())

    def sample_holders(self, fingerprint: int, count: int, rng: random.Random) -> list[Gpu]:
        holders = self.holders.get(fingerprint, [])
        if not isinstance(holders, list):
            return [holders]
        return holders if len(holders) <= count else rng.choices(holders, k=count)

    def count_common_prefixes(self, prefixes: Sequence[Prefix]) -> int:
        """Count `prefixes` up to the longest that has over `MAX_RARE_HOLDER_COUNT` holders."""
        for count in range(len(prefixes), 0, -1):
            holders = self.holders.get(prefixes[count - 1].fingerprint)
            if holders and _count_holders(holders) > MAX_RARE_HOLDER_COUNT:
                return count
        return 0

    def record_prefixes(self, gpu: Gpu, fingerprints: Iterable[int], now: float) -> None:
        if (positions := self.positions_by_gpu.get(gpu)) is None:
            positions = self.positions_by_gpu[gpu] = {}
        is_follow_up = False
        for fingerprint in fingerprints:
            if fingerprint in positions:
                positions[fingerprint] = positions.pop(fingerprint)
                is_follow_up |= _count_holders(self.holders[fingerprint]) <= MAX_RARE_HOLDER_COUNT
            elif (holders := self.holders.setdefault(fingerprint, gpu)) is gpu:
                positions[fingerprint] = 0
            else:
                if not isinstance(holders, list):
                    holders = self.holders[fingerprint] = [holders]
                positions[fingerprint] = len(holders)
                holders.append(gpu)
        if is_follow_up:
            rate = self.follow_up_rates.setdefault(gpu, DecayingSum(_FOLLOW_UP_TIME_CONSTANT_S))
            rate.add_amount(1 / _FOLLOW_UP_TIME_CONSTANT_S, now)
        if (excess_count := len(positions) - MAX_PREFIXES_PER_GPU) > _EVICTION_BATCH_SIZE:
            self.remove_prefixes(gpu, list(itertools.islice(positions, excess_count)))

    def remove_prefixes(self, gpu: Gpu, fingerprints: Iterable[int]) -> None:
        positions = self.positions_by_gpu.get(gpu, {})
        for fingerprint in fingerprints:
            if (position := positions.pop(fingerprint, None)) is None:
                continue
            holders = self.holders[fingerprint]
            if not isinstance(holders, list) or len(holders) == 1:
                del self.holders[fingerprint]
            elif (last := holders.pop()) is not gpu:
                holders[position] = last
                self.positions_by_gpu[last][fingerprint] = position

    def remove_gpu(self, gpu: Gpu) -> None:
        """Call this when its link has closed. An agent lists its caches on each new link."""
        self.remove_prefixes(gpu, list(self.positions_by_gpu.get(gpu, ())))
        self.positions_by_gpu.pop(gpu, None)
        self.follow_up_rates.pop(gpu, None)


def _count_holders(holders: Gpu | list[Gpu]) -> int:
    return len(holders) if isinstance(holders, list) else 1
