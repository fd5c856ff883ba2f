"""Each home's attempts in the last minutes, from the memory of the metro's routers."""

import asyncio
from collections import defaultdict

import msgspec

from hearthline.ledger.records import add_counts

MAX_WINDOW_S = 900.0
_BUCKET_S = 10.0


class HomeStatistics(msgspec.Struct, omit_defaults=True, gc=False):
    """Counts of a home's attempts that have ended, with canaries and probes."""

    attempts: int = 0
    completed: int = 0
    late: int = 0
    """The attempts whose first token missed the deadline of an interactive stream."""
    missed: int = 0
    """Late, or lost for a cause other than the request itself, a preemption or a handover."""
    lost: dict[str, int] | None = None
    """The lost attempts, by `LossCause`."""
    started: int = 0
    """The attempts with a first token, unless they were adopted, canaries or probes."""
    first_token_ms: int = 0
    """The sum over `started`, from the grant."""
    decode_ms: int = 0
    """The sum over `started`, from the first token to the end."""
    output_tokens: int = 0
    """The sum over `started`, as the home reported them."""

    def add_statistics(self, other: "HomeStatistics") -> None:
        self.attempts += other.attempts
        self.completed += other.completed
        self.late += other.late
        self.missed += other.missed
        self.started += other.started
        self.first_token_ms += other.first_token_ms
        self.decode_ms += other.decode_ms
        self.output_tokens += other.output_tokens
        if other.lost:
            self.lost = self.lost or {}
            add_counts(self.lost, other.lost)

    @property
    def mean_first_token_ms(self) -> int | None:
        return round(self.first_token_ms / self.started) if self.started else None


class RecentStatistics:
    def __init__(self) -> None:
        self._buckets: dict[float, defaultdict[str, HomeStatistics]] = {}
        """The buckets by their start, oldest first."""
        self._current = defaultdict[str, HomeStatistics](HomeStatistics)
        self._current_ends_at = 0.0

    def get_current(self, node_id: str, now: float) -> HomeStatistics:
        if now >= self._current_ends_at:
            self._current, self._current_ends_at = defaultdict(HomeStatistics), now + _BUCKET_S
            self._buckets = {at: b for at, b in self._buckets.items() if at > now - MAX_WINDOW_S}
            self._buckets[now] = self._current
        return self._current[node_id]

    async def sum_window(self, window_s: float, now: float) -> dict[str, HomeStatistics]:
        """Return each home's sums for `window_s`. They can include up to `_BUCKET_S` before it."""
        sums = defaultdict[str, HomeStatistics](HomeStatistics)
        for started_at, bucket in list(self._buckets.items()):
            if started_at + _BUCKET_S > now - window_s:
                for node_id, statistics in bucket.items():
                    sums[node_id].add_statistics(statistics)
                await asyncio.sleep(0)
        return sums
