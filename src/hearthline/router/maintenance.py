"""Periodic maintenance of the journal: its time, usage batches, expiry, compaction and quota."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator

from hearthline.journal.batching import UsageBatcher
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.clock import MAX_STEP_S, JournalClock
from hearthline.journal.expiry import ExpiryBound, drop_restored_texts, expire_batches, expire_texts
from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.records import HISTORY_MARGIN_FRACTION
from hearthline.journal.sessions import Membership
from hearthline.runtime import Runtime
from hearthline.store.interface import Store, StoreUnavailableError

_INTERVAL_S = 1.0
_CLOCK_INTERVAL_S = MAX_STEP_S / 2
_STANDBY_INTERVAL_S = MAX_STEP_S / 4
"""Journal time loses the duration of each write, and a standby's delay in seeing the last one."""
_CLOCK_ROUTER_COUNT = 3
"""One advances journal time, and the others stand by for it."""

_logger = logging.getLogger(__name__)


class JournalMaintenance:
    """Journal time decides what is deleted."""

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        outcomes: OutcomeStore,
        store: Store,
        retention_s: float,
    ) -> None:
        self._membership = membership
        self._outcomes = outcomes
        self._store = store = CheckedStore(store, membership.journal_state)
        self._retention_s = retention_s
        self._clock = JournalClock(store, membership.journal_state, runtime)
        self._batcher = UsageBatcher(store, retention_s)
        self._swept_cluster_id = 0
        """Of the journal in which this router has looked for restored texts."""

    async def run(self) -> None:
        """Each step has its own loop, because a compaction can take a minute."""
        steps = self._check_quota, self._batch_usage, self._expire_outcomes, self._reclaim_space
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_step(self._advance_clock, self._get_clock_interval_s))
            for step in steps:
                group.create_task(self._repeat_step(step, lambda: _INTERVAL_S))

    @property
    def _should_free_space(self) -> bool:
        """A full disk fails every heartbeat, so then any router may have to free the space."""
        return self._membership.is_first_member or not self._membership.is_journal_available

    def _get_clock_interval_s(self) -> float:
        return _CLOCK_INTERVAL_S if self._should_free_space else _STANDBY_INTERVAL_S

    async def _repeat_step(
        self, step: Callable[[], Awaitable[None]], get_interval_s: Callable[[], float]
    ) -> None:
        while True:
            with contextlib.suppress(StoreUnavailableError), _log_unexpected_error():
                await step()
            await asyncio.sleep(self._membership.get_poll_delay_s(get_interval_s()))

    async def _advance_clock(self) -> None:
        membership, is_primary = self._membership, self._should_free_space
        if is_primary or membership.session_id in list(membership.members)[:_CLOCK_ROUTER_COUNT]:
            await self._clock.advance_time(is_standby=not is_primary)

    async def _check_quota(self) -> None:
        status = await self._store.get_status()
        self._outcomes.space.update_limit(status, len(self._membership.members))

    async def _batch_usage(self) -> None:
        if self._membership.is_first_member:
            await self._batcher.batch_usage()

    async def _expire_outcomes(self) -> None:
        if not self._should_free_space:
            return
        if (cluster_id := self._membership.journal_state.cluster_id) != self._swept_cluster_id:
            await drop_restored_texts(self._store)
            self._swept_cluster_id = cluster_id
        time_s, max_batch_revision = await self._clock.read_expiry_time()
        with _log_unexpected_error():
            await expire_texts(self._store, time_s)
        margin_s = HISTORY_MARGIN_FRACTION * self._retention_s
        bound = ExpiryBound(time_s - self._retention_s, max_batch_revision, margin_s)
        await expire_batches(self._store, bound)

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
