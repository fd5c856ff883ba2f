"""Periodic maintenance of the journal: its time, archiving, expiry, compaction and quota."""

import asyncio
import functools

from hearthline.archive import janitor
from hearthline.archive.archive import INDEX_MARGIN_S, Archive
from hearthline.archive.totals import Totals
from hearthline.archive.usage import read_acknowledged_number
from hearthline.jobs import JobRunner
from hearthline.journal.archive_position import JournalView, open_archive, read_journal_view
from hearthline.journal.archiver import Archiver, FencedError
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.clock import MAX_STEP_S, JournalClock
from hearthline.journal.conversations import expire_copies
from hearthline.journal.expiry import expire_texts, remove_archived_outcomes
from hearthline.journal.metro_names import MetroNames
from hearthline.journal.outcomes import OutcomeStore, finish_erasures
from hearthline.journal.restored_texts import drop_restored_texts
from hearthline.journal.sessions import Membership
from hearthline.journal.space import SavedCounts
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import BACKGROUND_DELAY_S, Store, Transaction
from hearthline.store.values import encode_value

_INTERVAL_S = 1.0
_ARCHIVE_INTERVAL_S = 2.0
_ARCHIVE_CLEANUP_INTERVAL_S = 15.0
ERASURE_INTERVAL_S = 3.0
_TOTALS_INTERVAL_S = 60.0
_SLOW_JOB_MAX_AGE_S = 900.0
_CLOCK_INTERVAL_S = MAX_STEP_S / 3
_STANDBY_INTERVAL_S = MAX_STEP_S / 4
"""Journal time loses a standby's delay in seeing the last write."""
_CLOCK_ROUTER_COUNT = 3
"""One advances journal time, and the others stand by for it."""


class JournalMaintenance:
    """Runs the loops that advance journal time, and archive, expire and compact by that time."""

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        outcomes: OutcomeStore,
        store: Store,
        objects: ObjectStore,
        names: MetroNames,
    ) -> None:
        self._names = names
        self._membership = membership
        self._outcomes = outcomes
        self._store = store = CheckedStore(store, membership.journal_state, BACKGROUND_DELAY_S)
        self._objects = objects
        self._runtime = runtime
        self._clock = JournalClock(store, membership.journal_state, runtime)
        metro = membership.journal_state.metro
        self._archiver = Archiver(metro, runtime, store, objects, outcomes.retention)
        self._is_archive_due = True
        """Before the first pass, and after one that took longer than the interval."""
        self._has_saved_counts: bool | None = None
        """None until those of the previous process have been read."""
        self._totalled_number = 0
        """The log entries below it have their totals."""
        self._swept_cluster_id = 0
        """The cluster ID of the journal in which this router has looked for restored texts."""

    async def run(self, jobs: JobRunner) -> None:
        """Run each step as a job of its own, because a compaction can take a minute."""
        run_job = jobs.run_job
        run_everywhere = functools.partial(run_job, is_assigned=lambda: True)
        free_space = functools.partial(run_job, is_assigned=lambda: self._should_free_space)
        loops = (
            run_everywhere("journal_clock", self._advance_clock, self._get_clock_interval_s),
            run_everywhere("journal_quota", self._check_quota, _INTERVAL_S),
            run_job("archiver", self._archive_outcomes, self._get_archive_interval_s),
            run_job("totals", self._total_usage, _TOTALS_INTERVAL_S, max_age_s=_SLOW_JOB_MAX_AGE_S),
            run_job("interrupted_deletes", self._finish_erasures, _INTERVAL_S),
            free_space("erasure", self._erase_outcomes, ERASURE_INTERVAL_S),
            run_job(
                "index_repair",
                self._repair_index,
                _ARCHIVE_CLEANUP_INTERVAL_S,
                max_age_s=_SLOW_JOB_MAX_AGE_S,
            ),
            free_space("segment_expiry", self._expire_segments, _ARCHIVE_CLEANUP_INTERVAL_S),
            free_space("index_expiry", self._expire_index, _ARCHIVE_CLEANUP_INTERVAL_S),
            free_space("log_expiry", self._expire_log, _ARCHIVE_CLEANUP_INTERVAL_S),
            run_job(
                "bill_expiry", self._expire_bills, _TOTALS_INTERVAL_S, max_age_s=_SLOW_JOB_MAX_AGE_S
            ),
            free_space("text_expiry", self._expire_texts, _INTERVAL_S),
            free_space("outcome_removal", self._remove_outcomes, _INTERVAL_S),
            free_space(
                "compaction", self._store.reclaim_space, _INTERVAL_S, max_age_s=_SLOW_JOB_MAX_AGE_S
            ),
        )
        async with asyncio.TaskGroup() as group:
            for loop in loops:
                group.create_task(loop)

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
        return _STANDBY_INTERVAL_S if self._is_archive_due else _ARCHIVE_INTERVAL_S

    async def _advance_clock(self) -> None:
        membership, is_primary = self._membership, self._should_free_space
        if is_primary or membership.session_id in list(membership.members)[:_CLOCK_ROUTER_COUNT]:
            await self._clock.advance_time(is_standby=not is_primary)
        self._outcomes.unwritten_s = self._clock.unwritten_s if is_primary else 0.0

    async def _check_quota(self) -> None:
        status = await self._store.get_status()
        view = await read_journal_view(self._store)
        lag_s = view.archive_lag_s
        self._outcomes.space.update_limit(status, len(self._membership.members), lag_s)
        if self._membership.session_id:
            await self._save_space_counts(status.quota_bytes, lag_s)

    async def _save_space_counts(self, quota_bytes: int, archive_lag_s: float) -> None:
        """Continue the counts of this router's previous process, and keep them for its next."""
        space, key = (
            self._outcomes.space,
            keys.SPACE_COUNTS + self._membership.member.router_id.encode(),
        )
        if self._has_saved_counts is None:
            entries = (await self._store.transact(Transaction(reads=[key]))).entries
            if entries and (saved := decode_entry(entries[0], SavedCounts)):
                space.restore_counts(saved, archive_lag_s)
            self._has_saved_counts = bool(entries)
        counts = space.select_counts(quota_bytes)
        if counts.outcome_bytes or counts.undelivered_bytes:
            self._has_saved_counts = True
            await self._store.transact(
                Transaction(puts=[(key, encode_value(counts))], is_quota_exempt=True)
            )
        elif self._has_saved_counts:
            await self._store.transact(Transaction(deletes=[key]))
            self._has_saved_counts = False

    async def _archive_outcomes(self) -> None:
        started_at = self._runtime.get_time()
        try:
            await self._archiver.archive_outcomes()
        except (ObjectStoreUnavailableError, DamagedDataError, FencedError):
            self._is_archive_due = False
            raise
        self._is_archive_due = self._runtime.get_time() - started_at > _ARCHIVE_INTERVAL_S

    async def _open_archive(self) -> tuple[Archive, JournalView, float]:
        """Return the archive, the journal's view of it, and archive time."""
        archive, view = await open_archive(self._store, self._objects)
        time_s = view.convert_to_archive_time((await self._clock.read_expiry_time()).latest_s)
        return archive, view, time_s

    async def _erase_outcomes(self) -> None:
        archive, _ = await open_archive(self._store, self._objects)
        archive.segments.should_trim = not self._membership.old_router_ids
        max_age_s = self._outcomes.retention.max_s + 2 * INDEX_MARGIN_S
        for metro in await self._names.list_names():
            await janitor.erase_deleted_outcomes(
                archive,
                metro,
                self._runtime.get_wall_time() - max_age_s,
                self._outcomes.has_request,
                self._outcomes.conversations.erase_copy_of_record,
            )

    async def _repair_index(self) -> None:
        archive, _ = await open_archive(self._store, self._objects)
        await archive.repair_index()

    async def _expire_segments(self) -> None:
        archive, _, time_s = await self._open_archive()
        await janitor.delete_expired_segments(archive, time_s)

    async def _expire_index(self) -> None:
        archive, _, time_s = await self._open_archive()
        await archive.index.delete_expired_minutes(time_s)

    async def _expire_log(self) -> None:
        archive, view, time_s = await self._open_archive()
        exported_number = await read_acknowledged_number(archive)
        indexed_number = view.require_position().indexed_number
        end_number = min(exported_number, indexed_number, self._totalled_number) - 1
        max_time_s = time_s - self._outcomes.retention.max_s - INDEX_MARGIN_S
        await janitor.delete_old_entries(archive, end_number, max_time_s)

    async def _expire_bills(self) -> None:
        archive, _ = await open_archive(self._store, self._objects)
        max_age_s = self._outcomes.retention.max_s + INDEX_MARGIN_S
        await archive.closed_bills.delete_bills(self._runtime.get_wall_time() - max_age_s)

    async def _total_usage(self) -> None:
        archive, _ = await open_archive(self._store, self._objects)
        self._totalled_number = await Totals(archive).total_finished_hours(
            self._totalled_number, self._runtime.get_wall_time()
        )

    async def _expire_texts(self) -> None:
        if (cluster_id := self._membership.journal_state.cluster_id) != self._swept_cluster_id:
            await drop_restored_texts(self._store)
            self._swept_cluster_id = cluster_id
        time = await self._clock.read_expiry_time()
        await expire_texts(self._store, time)
        await expire_copies(self._store, time)

    async def _remove_outcomes(self) -> None:
        await remove_archived_outcomes(
            self._store, self._objects, await self._clock.read_expiry_time()
        )

    async def _finish_erasures(self) -> None:
        await finish_erasures(self._store, self._objects, self._outcomes)
