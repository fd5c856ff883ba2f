"""Periodic maintenance of the journal: its time, usage batches, expiry, compaction and quota."""

import asyncio
import contextlib
import itertools
import logging
import math
from collections.abc import Awaitable, Callable, Iterator

from msgspec.structs import replace

from hearthline.journal.batching import UsageBatcher
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.clock import MAX_STEP_S, JournalClock
from hearthline.journal.expiry import ExpiryBound, expire_batches, expire_texts
from hearthline.journal.format_1_usage import expire_deferred_usage
from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.records import HISTORY_MARGIN_FRACTION
from hearthline.journal.sessions import Membership
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.interface import Store, StoreUnavailableError, Transaction
from hearthline.store.scans import SLICE_DURATION_S, select_created, split_prefix

_INTERVAL_S = 1.0
_CLOCK_INTERVAL_S = MAX_STEP_S / 2
_STANDBY_INTERVAL_S = MAX_STEP_S / 4
"""Journal time loses the duration of each write, and a standby's delay in seeing the last one."""
_OTHER_SLICES_PER_PASS = 2
_CLOCK_ROUTER_COUNT = 3
"""One advances journal time, and the others stand by for it."""
_MAX_CLOCK_SKEW_S = 60.0
"""Usage whose request ID is further in the future is batched without waiting for that time."""
_MIN_BATCHING_DELAY_S = 1.0
_MAX_BATCHING_DELAY_S = 30.0
"""From a request's creation. Nearly every request has finished by then."""
_MAX_BATCHING_DELAY_FRACTION = 0.05
"""Of the retention, which starts with the batch, so an outcome expires up to the delay too late."""

_logger = logging.getLogger(__name__)


class JournalMaintenance:
    """Wall time only selects the key ranges to read. Journal time decides what is deleted."""

    def __init__(
        self,
        metro: str,
        runtime: Runtime,
        membership: Membership,
        outcomes: OutcomeStore,
        store: Store,
        retention_s: float,
    ) -> None:
        self._metro = metro
        self._runtime = runtime
        self._membership = membership
        self._outcomes = outcomes
        self._store = store = CheckedStore(store, membership.journal_state)
        self._retention_s = retention_s
        self._clock = JournalClock(store, membership.journal_state, runtime)
        self._batcher = UsageBatcher(store, membership.journal_state, retention_s)
        self._max_batching_delay_s = min(
            _MAX_BATCHING_DELAY_S, _MAX_BATCHING_DELAY_FRACTION * retention_s
        )
        self._slice_counter = itertools.count()

    async def run(self) -> None:
        """Each step has its own loop, because a compaction can take a minute."""
        steps = self._check_quota, self._batch_usage, self._expire_outcomes, self._reclaim_space
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_step(self._advance_clock, self._get_clock_interval_s))
            for step in steps:
                group.create_task(self._repeat_step(step, lambda: _INTERVAL_S))
            group.create_task(self._repeat_erasures())

    @property
    def _should_free_space(self) -> bool:
        """A full disk fails every heartbeat, so then any router may have to free the space."""
        return self._membership.is_first_member or not self._membership.is_journal_available

    @property
    def _has_format_1_member(self) -> bool:
        return any(member.format_version == 1 for member in self._membership.members.values())

    def _get_clock_interval_s(self) -> float:
        return _CLOCK_INTERVAL_S if self._should_free_space else _STANDBY_INTERVAL_S

    async def _repeat_step(
        self, step: Callable[[], Awaitable[None]], get_interval_s: Callable[[], float]
    ) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError), _log_unexpected_error():
                await step()
            await asyncio.sleep(self._membership.get_poll_delay_s(get_interval_s()))

    async def _repeat_erasures(self) -> None:
        """A pass can take minutes after a restore. Otherwise it reads nothing, so has no jitter."""
        while True:
            with contextlib.suppress(StoreUnavailableError), _log_unexpected_error():
                await self._outcomes.delivery_log.save_deliveries(self._runtime.get_time())
                await self._outcomes.delivery_log.erase_restored_texts()
            with contextlib.suppress(StoreUnavailableError), _log_unexpected_error():
                await self._outcomes.repeat_erasures()
            await asyncio.sleep(_INTERVAL_S)

    async def _advance_clock(self) -> None:
        """The first member may be of release 0.6.0, which has no journal time."""
        membership = self._membership
        capable_ids = [name for name, each in membership.members.items() if each.format_version > 1]
        is_primary = membership.session_id in capable_ids[:1] or self._should_free_space
        if is_primary or membership.session_id in capable_ids[:_CLOCK_ROUTER_COUNT]:
            await self._clock.advance_time(
                has_format_1_member=self._has_format_1_member, is_standby=not is_primary
            )

    async def _check_quota(self) -> None:
        status = await self._store.get_status()
        self._outcomes.space.update_limit(status, len(self._membership.members))

    async def _batch_usage(self) -> None:
        """Batch the newest usage that is due, ending holds, and in rotation two other slices."""
        if not self._membership.is_first_member:
            return
        metro, now, prefix = self._metro, self._runtime.get_wall_time(), keys.PENDING_USAGE
        start_at, expired_at = now - self._max_batching_delay_s, now - self._retention_s
        due_at = await self._find_batching_bound(start_at, now - _MIN_BATCHING_DELAY_S)
        other_ranges = [
            *split_prefix(prefix, metro, start_at)[1:],
            select_created(prefix, metro, now + _MAX_CLOCK_SKEW_S, math.inf),
        ]
        key_ranges = [
            select_created(prefix, metro, start_at - SLICE_DURATION_S, due_at),
            select_created(prefix, metro, expired_at - 2 * SLICE_DURATION_S, expired_at),
        ]
        for _ in range(_OTHER_SLICES_PER_PASS):
            key_ranges.append(other_ranges[next(self._slice_counter) % len(other_ranges)])
        for key_range in key_ranges:
            with _log_unexpected_error():
                await self._batcher.batch_usage(key_range)

    async def _find_batching_bound(self, start_at: float, end_at: float) -> float:
        """Return `start_at` if a request created between the two is unfinished, else `end_at`.

        An outcome that commits after its neighbours were batched misses their pack.
        """
        if start_at >= end_at:
            return start_at
        records = select_created(keys.RECORD, self._metro, start_at, end_at)
        result = await self._store.transact(Transaction(reads=[replace(records, limit=1)]))
        return start_at if result.entries else end_at

    async def _expire_outcomes(self) -> None:
        if not self._should_free_space:
            if self._has_format_1_member:  # It may be the first member, and erases no text.
                await expire_texts(self._store, self._membership.journal_state.time_s)
            return
        clock, max_batch_revision = await self._clock.read_expiry_time()
        bound_s, now = clock.time_s - self._retention_s, self._runtime.get_wall_time()
        # Values of release 0.6.0 age from its last session. While it runs, its own rule applies to
        # them, because a long mixed deployment would otherwise fill the journal.
        format_1_bound = math.inf if clock.format_1_seen_s + MAX_STEP_S < bound_s else -math.inf
        if self._has_format_1_member:
            format_1_bound = now - self._retention_s
        margin_s = HISTORY_MARGIN_FRACTION * self._retention_s
        bound = ExpiryBound(bound_s, format_1_bound, max_batch_revision, margin_s)
        with _log_unexpected_error():
            await expire_texts(self._store, clock.time_s)
        with _log_unexpected_error():
            await expire_batches(self._store, bound)
        await expire_deferred_usage(self._store, bound, now)

    async def _reclaim_space(self) -> None:
        if self._should_free_space:
            await self._store.reclaim_space()


@contextlib.contextmanager
def _log_unexpected_error() -> Iterator[None]:
    """The data that caused it stays in the journal, so an exit would repeat in every router."""
    try:
        yield
    except StoreUnavailableError:
        raise
    except Exception:
        _logger.exception("a step of the journal's maintenance failed")
