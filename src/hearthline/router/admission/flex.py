"""Admission of flex work: the estimate of its wait, and the pacing of its journal writes."""

from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import NamedTuple

from hearthline.journal.records import Prompt
from hearthline.protocol.capabilities import Capability
from hearthline.router.fleet.pools import Pool

MAX_CONCURRENT_COMMITS = 4

_PRIOR_DEADLINE_FRACTION = 0.1
"""The spare capacity counts as if it had been measured for this part of the deadline."""


class Requirements(NamedTuple):
    """What a request needs of a GPU."""

    context_tokens: int = 0
    """A power of 2, so that there are few distinct values."""
    capabilities: tuple[Capability, ...] = ()

    def fits_every_gpu(self, pool: Pool) -> bool:
        required = self.capabilities
        return self.context_tokens <= pool.min_context_tokens and (
            not required or pool.select_capable_kinds(required).issuperset(pool.list_kinds())
        )


def get_requirements(prompt: Prompt) -> Requirements:
    return Requirements(1 << prompt.token_count.bit_length(), prompt.features.capabilities)


@dataclass(slots=True)
class FlexBacklog:
    """One tenant's flex work for one model at this router, since it last had none."""

    started_at: float
    request_count: int = 0
    waiting_count: int = 0
    """The requests that no GPU has pulled yet."""
    waiting_counts: Counter[Requirements] = field(default_factory=Counter)
    unfinished_gpu_s: float = 0.0
    finished_gpu_s: float = 0.0
    serial_duration_s: float = 0.0
    """The sum of the unfinished requests' durations, each alone on a GPU."""
    reservation_byte_s: float = 0.0
    """The sum of each such duration times the journal space that its request reserves."""

    def add_waiting(self, prompt: Prompt, count: int) -> None:
        self.waiting_count += count
        self.waiting_counts[get_requirements(prompt)] += count

    def count_unrestricted(self, pool: Pool) -> int:
        """Return the waiting requests that every GPU can run now, so that no GPU is free."""
        counts = self.waiting_counts.items()
        return sum(count for each, count in counts if each.fits_every_gpu(pool))

    def leaves_gpus_for(self, prompt: Prompt, pool: Pool) -> bool:
        """Return whether the queue is for rare GPUs, and `prompt` needs none of them."""
        count = self.count_unrestricted(pool)
        is_restricted = count < min(self.waiting_count, pool.reference.slot_count)
        return is_restricted and get_requirements(prompt).fits_every_gpu(pool)

    def estimate_wait_s(
        self, pool: Pool, metro_count: float, deadline_s: float, now: float
    ) -> float:
        """Return when one more request would start, at the rate that the tenant has been served.

        `metro_count` is `request_count` plus the tenant's flex requests at the other routers.
        """
        gpus = pool.reference
        prior_s, elapsed_s = _PRIOR_DEADLINE_FRACTION * deadline_s, now - self.started_at
        # A new batch may fill every slot. Later, the requests that still wait show that it cannot.
        waiting_fraction = (
            prior_s * max(0.0, 1 - gpus.slot_count / metro_count)
            + elapsed_s * self.waiting_count / self.request_count
        ) / (prior_s + elapsed_s)
        spare_gpu_count = max(1.0, len(gpus.slots_by_gpu) * (1 - gpus.occupancy))
        prior_gpu_s = prior_s * spare_gpu_count * self.request_count / metro_count
        served_gpu_s = self.finished_gpu_s + prior_gpu_s
        gpu_count = served_gpu_s / (prior_s + elapsed_s)
        return waiting_fraction * self.unfinished_gpu_s / gpu_count

    def estimate_space_wait_s(self, reservable_bytes: float) -> float:
        """Return a low estimate of that wait if only the journal limits the concurrency."""
        if min(self.serial_duration_s, self.reservation_byte_s) <= 0:
            return 0.0
        mean_bytes = self.reservation_byte_s / self.serial_duration_s
        running_count = int(min(1 + reservable_bytes / mean_bytes, self.request_count))
        waiting_fraction = 1 - running_count / self.request_count
        return waiting_fraction * self.serial_duration_s / running_count


class CommitTurns:
    """Lets a few flex requests commit at a time, in rotation among tenants.

    Thousands may arrive together. They must neither be refused nor delay interactive work.
    """

    def __init__(self) -> None:
        self._waiting: OrderedDict[str, OrderedDict[object, Callable[[], None]]] = OrderedDict()
        self._committing: set[object] = set()
        self._is_starting = False

    def request_turn(self, tenant: str, key: object, callback: Callable[[], None]) -> None:
        self._waiting.setdefault(tenant, OrderedDict())[key] = callback
        self._start_turns()

    def finish_turn(self, tenant: str, key: object) -> None:
        """End the turn of `key`, or its wait for one."""
        self._committing.discard(key)
        if (callbacks := self._waiting.get(tenant)) and callbacks.pop(key, None) and not callbacks:
            del self._waiting[tenant]
        self._start_turns()

    def _start_turns(self) -> None:
        if self._is_starting:  # A callback has ended its own turn.
            return
        self._is_starting = True
        try:
            while self._waiting and len(self._committing) < MAX_CONCURRENT_COMMITS:
                tenant, callbacks = self._waiting.popitem(last=False)
                key, callback = callbacks.popitem(last=False)
                if callbacks:
                    self._waiting[tenant] = callbacks
                self._committing.add(key)
                callback()
        finally:
            self._is_starting = False
