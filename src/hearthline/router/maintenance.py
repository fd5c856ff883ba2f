"""Periodic maintenance of the journal: its time, archiving, expiry, compaction and quota."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterator

from hearthline.archive import janitor
from hearthline.archive.archive import INDEX_MARGIN_S
from hearthline.archive.totals import Totals
from hearthline.archive.usage import read_acknowledged_number
from hearthline.billing.bills import Payment
from hearthline.journal.archive_position import open_archive, read_journal_view
from hearthline.journal.archiver import Archiver, FencedError
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.clock import MAX_STEP_S, JournalClock
from hearthline.journal.conversations import expire_copies
from hearthline.journal.expiry import drop_restored_texts, expire_texts, remove_archived_outcomes
from hearthline.journal.outcomes import OutcomeStore, finish_erasures
from hearthline.journal.sessions import Membership
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.runtime import Runtime
from hearthline.store.interface import BACKGROUND_DELAY_S, Store, StoreUnavailableError

_INTERVAL_S = 1.0
_ARCHIVE_INTERVAL_S = 2.0
_ARCHIVE_STALL_S = 20.0
"""A working archiver changes its position every few seconds, even without any request."""
_ARCHIVER_STOP_TIMEOUT_S = 1.0
_ARCHIVE_CLEANUP_INTERVAL_S = 15.0
_TOTALS_INTERVAL_S = 60.0
_CLOCK_INTERVAL_S = MAX_STEP_S / 2
_STANDBY_INTERVAL_S = MAX_STEP_S / 4
"""Journal time loses the duration of each write, and a standby's delay in seeing the last one."""
_CLOCK_ROUTER_COUNT = 3
"""One advances journal time, and the others stand by for it."""

_logger = logging.getLogger(__name__)


class JournalMaintenance:
    """Runs the loops that advance journal time, and archive, expire and compact by that time."""

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        outcomes: OutcomeStore,
        store: Store,
        objects: ObjectStore,
        record_payments: Callable[[list[Payment]], None],
    ) -> None:
        self._membership = membership
        self._outcomes = outcomes
        self._store = store = CheckedStore(store, membership.journal_state, BACKGROUND_DELAY_S)
        self._objects = objects
        self._runtime = runtime
        self._clock = JournalClock(store, membership.journal_state, runtime)
        metro = membership.journal_state.metro
        self._archiver = Archiver(
            metro, runtime, store, objects, outcomes.retention, record_payments
        )
        self._archive_error: str | None = None
        """Empty after a successful pass, and None before the first pass."""
        self._is_archive_behind = False
        """Whether the last pass has succeeded, and has taken longer than the interval."""
        self._position_seen = 0, runtime.get_time()
        """The revision of the archiver's position, and when this router first saw it."""
        self._totalled_number = 0
        """The log entries below it have their totals."""
        self._swept_cluster_id = 0
        """The cluster ID of the journal in which this router has looked for restored texts."""

    async def run(self) -> None:
        """Run each step in a loop of its own, because a compaction can take a minute."""
        steps = self._check_quota, self._expire_outcomes, self._finish_erasures, self._reclaim_space
        async with asyncio.TaskGroup() as group:
            group.create_task(self._repeat_step(self._advance_clock, self._get_clock_interval_s))
            group.create_task(
                self._repeat_step(self._archive_outcomes, self._get_archive_interval_s)
            )
            group.create_task(
                self._repeat_step(self._clean_archive, lambda: _ARCHIVE_CLEANUP_INTERVAL_S)
            )
            group.create_task(self._repeat_step(self._total_usage, lambda: _TOTALS_INTERVAL_S))
            for step in steps:
                group.create_task(self._repeat_step(step, lambda: _INTERVAL_S))

    async def stop_archiver(self) -> None:
        """End the archiver's payments. Another router continues once this session has ended."""
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._archiver.stop(), _ARCHIVER_STOP_TIMEOUT_S)

    @property
    def _should_free_space(self) -> bool:
        """A full disk fails every heartbeat, so then any router may have to free the space."""
        return self._membership.is_first_member or not self._membership.is_journal_available

    def _get_clock_interval_s(self) -> float:
        return _CLOCK_INTERVAL_S if self._should_free_space else _STANDBY_INTERVAL_S

    def _get_archive_interval_s(self) -> float:
        """Return the delay until the next pass.

        A new journal answers no lookup of an unknown request before its first pass.
        """
        is_due = self._archive_error is None or self._is_archive_behind
        return _STANDBY_INTERVAL_S if is_due else _ARCHIVE_INTERVAL_S

    async def _repeat_step(
        self, step: Callable[[], Awaitable[None]], get_interval_s: Callable[[], float]
    ) -> None:
        while True:
            with contain_errors():
                await step()
            await asyncio.sleep(self._membership.get_poll_delay_s(get_interval_s()))

    async def _advance_clock(self) -> None:
        membership, is_primary = self._membership, self._should_free_space
        if is_primary or membership.session_id in list(membership.members)[:_CLOCK_ROUTER_COUNT]:
            await self._clock.advance_time(is_standby=not is_primary)
        self._outcomes.unwritten_s = self._clock.unwritten_s if is_primary else 0.0

    async def _check_quota(self) -> None:
        status = await self._store.get_status()
        view = await read_journal_view(self._store)
        if view.position_revision != self._position_seen[0]:
            self._position_seen = view.position_revision, self._runtime.get_time()
        lag_s = view.archive_lag_s
        self._outcomes.space.update_limit(status, len(self._membership.members), lag_s)

    async def _archive_outcomes(self) -> None:
        """Run one pass of the archiver on the first router.

        Any router steps in if the first one alone cannot reach the object store.
        """
        started_at, self._is_archive_behind = self._runtime.get_time(), False
        if not self._membership.is_first_member:
            if self._runtime.get_time() - self._position_seen[1] > _ARCHIVE_STALL_S:
                self._position_seen = self._position_seen[0], self._runtime.get_time()
                await self._archiver.archive_outcomes()
            return
        try:
            await self._archiver.archive_outcomes()
        except (ObjectStoreUnavailableError, FencedError) as error:
            if not self._archive_error:
                _logger.warning("outcomes are not archived", extra={"error": str(error)})
            self._archive_error = str(error)
        else:
            if self._archive_error:
                _logger.info("outcomes are archived again")
            self._archive_error = ""
            self._is_archive_behind = self._runtime.get_time() - started_at > _ARCHIVE_INTERVAL_S

    async def _clean_archive(self) -> None:
        if not self._should_free_space:
            return
        archive, view = await open_archive(self._store, self._objects)
        time_s = view.convert_to_archive_time((await self._clock.read_expiry_time()).latest_s)
        metro, retention_s = self._membership.journal_state.metro, self._outcomes.retention.max_s
        with contain_errors():
            await janitor.delete_expired_segments(archive, time_s)
        with contain_errors():
            wall_time = self._runtime.get_wall_time()
            await janitor.erase_deleted_outcomes(archive, metro, wall_time, retention_s)
        with contain_errors():
            await archive.index.delete_expired_minutes(time_s)
        exported_number = await read_acknowledged_number(archive)
        indexed_number = view.require_position().indexed_number
        end_number = min(exported_number, indexed_number, self._totalled_number) - 1
        await janitor.delete_old_entries(archive, end_number, time_s - retention_s - INDEX_MARGIN_S)

    async def _total_usage(self) -> None:
        if self._membership.is_first_member:
            archive, _ = await open_archive(self._store, self._objects)
            self._totalled_number = await Totals(archive).total_finished_hours(
                self._totalled_number, self._runtime.get_wall_time()
            )

    async def _expire_outcomes(self) -> None:
        if not self._should_free_space:
            return
        if (cluster_id := self._membership.journal_state.cluster_id) != self._swept_cluster_id:
            await drop_restored_texts(self._store)
            self._swept_cluster_id = cluster_id
        time = await self._clock.read_expiry_time()
        with contain_errors():
            await expire_texts(self._store, time)
            await expire_copies(self._store, time)
        await remove_archived_outcomes(self._store, time)

    async def _finish_erasures(self) -> None:
        if self._membership.is_first_member:
            await finish_erasures(self._store, self._objects, self._outcomes)

    async def _reclaim_space(self) -> None:
        if self._should_free_space:
            await self._store.reclaim_space()


@contextlib.contextmanager
def contain_errors() -> Iterator[None]:
    """Log any error of a step but an outage, and continue.

    An outage ends one pass. The data that causes any other error stays, so an exit would repeat in
    every router.
    """
    try:
        yield
    except (StoreUnavailableError, ObjectStoreUnavailableError):
        pass
    except Exception:
        _logger.exception("a step of the journal's maintenance failed")
