"""Migrates a router's journal before any other part of the router can use it.

One router migrates at a time. Its write of `FORMAT_KEY` fences both the routers of earlier
releases and the previous migrator, and the others take over when its heartbeat stops.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable

from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.migrations import fence, journal, origin
from hearthline.migrations.migration import FORMAT_KEY, Migration, MigrationConflictError
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.store import keys
from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Result, StoreStatus, StoreUnavailableError, Transaction
from hearthline.store.keys import FORMAT_VERSION
from hearthline.store.values import Stored, encode_value

_HEARTBEAT_KEY = keys.PREFIX + b"migration"
_HEARTBEAT_INTERVAL_S = 1.0
_TAKEOVER_TIMEOUT_S = 4.0
_RETRY_INTERVAL_S = 0.2
_FORMAT_CHECK_INTERVAL_S = 5.0

_logger = logging.getLogger(__name__)


class JournalFormat(Stored, frozen=True):
    """The value of `FORMAT_KEY`. Every later release must store it in this encoding."""

    version: int
    migrator: str = ""
    """During a migration to `version`, a random name of the process that runs it."""


class NewerFormatError(ConfigError):
    """A later release has migrated the journal."""


class MigratedStore:
    """A `Store` that gives results only from a journal in the current format, while `run` runs.

    A restore can bring an old format back, so the format is checked for each cluster ID.
    """

    def __init__(self, migration: Migration) -> None:
        self._migration = migration
        self._file_steps = list(journal.FILE_STEPS)
        self.inner_store = migration.store
        self._name = ""
        """In `JournalFormat.migrator`, once this process has tried to migrate."""
        self._cluster_id: int | None = None
        """Of the journal that is known to be current."""
        self._is_current, self._needs_check = asyncio.Event(), asyncio.Event()
        self._refusal = "the journal's format has not been read"
        self._heartbeat = (0, 0), 0.0
        """The revisions of the migrator's keys, and when this router first saw them."""

    def transact(self, transaction: Transaction) -> Awaitable[Result]:
        if self._cluster_id is None:
            return asyncio.ensure_future(self._transact_after_check(transaction))
        reply = asyncio.ensure_future(self.inner_store.transact(transaction))
        checked: asyncio.Future[Result] = reply.get_loop().create_future()
        reply.add_done_callback(functools.partial(self._check_reply, checked))
        checked.add_done_callback(lambda _: reply.cancel())
        return checked

    async def get_status(self) -> StoreStatus:
        return await self.inner_store.get_status()

    async def reclaim_space(self) -> None:
        await self.inner_store.reclaim_space()

    async def close(self) -> None:
        await self.inner_store.close()

    async def run(self) -> None:
        """Raises `NewerFormatError`, after which the router must exit."""
        while True:
            try:
                self._needs_check.clear()
                await self._update_format()
            except (StoreUnavailableError, ObjectStoreUnavailableError) as error:
                self._set_refusal(error)
            if self._cluster_id is None:
                await asyncio.sleep(self._migration.runtime.add_jitter(_RETRY_INTERVAL_S))
                continue
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._needs_check.wait(), _FORMAT_CHECK_INTERVAL_S)

    async def _transact_after_check(self, transaction: Transaction) -> Result:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._is_current.wait(), TRANSACTION_TIMEOUT_S)
        if self._cluster_id is None:
            raise StoreUnavailableError(self._refusal)
        return await self.transact(transaction)

    def _check_reply(self, checked: asyncio.Future[Result], reply: asyncio.Future[Result]) -> None:
        if reply.cancelled():
            checked.cancel()
            return
        error = reply.exception()
        if not error and reply.result().cluster_id != self._cluster_id:
            self._set_cluster_id(None)
            error = StoreUnavailableError("the journal was restored or replaced")
        if checked.done():
            return
        if error:
            checked.set_exception(error)
        else:
            checked.set_result(reply.result())

    def _set_cluster_id(self, cluster_id: int | None) -> None:
        self._cluster_id = cluster_id
        if cluster_id is None:
            self._is_current.clear()
            self._needs_check.set()
        else:
            self._is_current.set()

    def _set_refusal(self, error: Exception) -> None:
        if self._cluster_id is None and str(error) != self._refusal:
            self._refusal = str(error)
            if type(error) not in (StoreUnavailableError, MigrationConflictError):
                _logger.warning("journal is refused", extra={"cause": self._refusal})

    async def _update_format(self) -> None:
        migration, reads = self._migration, [FORMAT_KEY, _HEARTBEAT_KEY]
        result = await self.inner_store.transact(Transaction(reads=reads, is_urgent=True))
        migration.cluster_id = result.cluster_id
        migration.format_revision = result.get_revision(FORMAT_KEY)
        entry = result.find_entry(FORMAT_KEY)
        stored = decode_entry(entry, JournalFormat) if entry else None
        if stored != JournalFormat(FORMAT_VERSION):
            self._set_cluster_id(None)
            if stored and stored.version > FORMAT_VERSION:
                raise NewerFormatError(
                    f"the journal has format {stored.version}, and this release reads formats up "
                    f"to {FORMAT_VERSION}; upgrade this router"
                )
            if (
                stored
                and stored.migrator not in ("", self._name)
                and self._is_migrator_alive(result)
            ):
                raise StoreUnavailableError("another router is migrating the journal")
            await self._migrate_journal()
        while self._file_steps:
            await self._file_steps[0](migration)
            del self._file_steps[0]
        self._set_cluster_id(result.cluster_id)

    def _is_migrator_alive(self, result: Result) -> bool:
        now = self._migration.runtime.get_time()
        revisions = result.get_revision(FORMAT_KEY), result.get_revision(_HEARTBEAT_KEY)
        if revisions != self._heartbeat[0]:
            self._heartbeat = revisions, now
        return now - self._heartbeat[1] < _TAKEOVER_TIMEOUT_S

    async def _migrate_journal(self) -> None:
        migration = self._migration
        has_old_entries = await fence.has_old_entries(migration)
        await fence.check_replicas(migration, needs_all=has_old_entries)
        if not has_old_entries:
            await self._write_format(replace(fence.plan_fence({}), deletes=[_HEARTBEAT_KEY]))
            return
        for check in journal.CHECKS:
            await check(migration)
        write = fence.plan_fence(await migration.read_entries(fence.FENCE_KEYS))
        puts = [*write.puts, *await origin.plan_generation(migration)]
        self._name = (
            self._name or f"{migration.router_id}.{migration.runtime.generate_secret(8).hex()}"
        )
        await self._write_format(replace(write, puts=puts), self._name)
        _logger.info("migrating the journal", extra={"format": FORMAT_VERSION})
        self._refusal = "this router is migrating the journal"
        heartbeat = Transaction(puts=[(_HEARTBEAT_KEY, encode_value(self._name))], is_urgent=True)
        # The migration writes every value again, so the history must be compacted meanwhile.
        calls = functools.partial(migration.transact, heartbeat), self.inner_store.reclaim_space
        tasks = [migration.runtime.spawn_task(_repeat_call(each)) for each in calls]
        try:
            for step in journal.STEPS:
                await step(migration)
        finally:
            for task in tasks:
                task.cancel()
        await self._write_format(Transaction(deletes=[_HEARTBEAT_KEY]))
        _logger.info("journal was migrated", extra={"format": FORMAT_VERSION})

    async def _write_format(self, write: Transaction, migrator: str = "") -> None:
        put = FORMAT_KEY, encode_value(JournalFormat(FORMAT_VERSION, migrator))
        result = await self._migration.transact(replace(write, puts=[*write.puts, put]))
        self._migration.format_revision = result.revision


async def _repeat_call(call: Callable[[], Awaitable[object]]) -> None:
    while True:
        await asyncio.sleep(_HEARTBEAT_INTERVAL_S)
        with contextlib.suppress(StoreUnavailableError):
            await call()
