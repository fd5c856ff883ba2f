"""Copies new entries and snapshots to the metro's cache. Its first router does so unasked."""

from collections.abc import Callable

from hearthline.jobs import JobRunner
from hearthline.journal.sessions import Membership
from hearthline.registry.cache import CacheState, RegistryCache
from hearthline.router.registry.cache_reader import CacheReader

_TAIL_INTERVAL_S = 0.25
_SNAPSHOT_CHECK_INTERVAL_S = 0.5


class CacheWriter:
    def __init__(
        self,
        cache: RegistryCache,
        reader: CacheReader,
        compute_trust_hash: Callable[[], bytes],
        membership: Membership,
    ) -> None:
        self._cache = cache
        self._reader = reader
        self._compute_trust_hash = compute_trust_hash
        self._membership = membership
        self._needs_snapshot = False

    def request_snapshot(self) -> None:
        self._needs_snapshot |= self._membership.is_first_member

    async def write_entries(self, state: CacheState) -> CacheState:
        """Append the entries that the cache lacks, and return its last known state."""
        while True:
            is_trusted = self._reader.has_read_log_in_cluster(state)
            if state.head.needs_snapshot:
                self.request_snapshot()
            has_all_entries = self._cache.list_missing_entries(state.head) == []
            if has_all_entries and (state.is_trusted or not is_trusted):
                return state
            if not (written := await self._cache.write_tail(state, is_trusted=is_trusted)):
                self.request_snapshot()
                return state
            state = written

    async def repeat_entry_writes(self, jobs: JobRunner, is_loaded: Callable[[], bool]) -> None:
        async def write_new_entries() -> None:
            if self._reader.state and is_loaded():
                await self.write_entries(self._reader.state)

        await jobs.run_job("registry_cache", write_new_entries, _TAIL_INTERVAL_S)

    async def repeat_snapshots(self, jobs: JobRunner) -> None:
        await jobs.run_job(
            "registry_snapshots",
            self._write_due_snapshot,
            _SNAPSHOT_CHECK_INTERVAL_S,
            is_assigned=lambda: True,
        )

    async def _write_due_snapshot(self) -> None:
        reader = self._reader
        # Only a copy that has read the log's end can tell that the cache's entries are wrong.
        seen_at = reader.damage_seen_at
        is_repair = seen_at is not None and reader.has_read_log_since(seen_at)
        if not (is_repair or self._needs_snapshot):
            return
        if (trust_hash := reader.snapshot_trust_hash) is None:
            trust_hash = self._compute_trust_hash()
        try:
            await self._cache.write_snapshot(trust_hash, is_repair=is_repair)
            if is_repair:
                reader.damage_seen_at = None
            await reader.read_cache()
        finally:
            self._needs_snapshot = False
