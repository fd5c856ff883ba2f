"""Migrates a router's journal, so that no other part of the router sees an old entry.

One router migrates at a time. Its write of `FORMAT_KEY` fences both the routers of earlier
releases and the previous migrator, and the others take over when its heartbeat stops.
Routers serve while the finished requests are converted. A read of one has it converted at once.
"""

import asyncio
import contextlib
import functools
import logging
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.migrations import fence, journal, origin
from hearthline.migrations.migration import FORMAT_KEY, Migration, MigrationConflictError
from hearthline.migrations.outcomes import OutcomeConverter
from hearthline.storage_errors import StorageError
from hearthline.store import keys
from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Result, StoreStatus, StoreUnavailableError, Transaction
from hearthline.store.keys import FORMAT_VERSION
from hearthline.store.values import Stored, encode_value

_HEARTBEAT_INTERVAL_S = 1.0
_TAKEOVER_TIMEOUT_S = 4.0
_RETRY_INTERVAL_S = 0.2
_FORMAT_CHECK_INTERVAL_S = 5.0
_CONVERSION_ATTEMPT_COUNT = 3

_logger = logging.getLogger(__name__)


class JournalFormat(Stored, frozen=True):
    """The value of `FORMAT_KEY`. Every later release must store it in this encoding."""

    version: int
    migrator: str = ""
    """A random name of the process that is migrating the journal to `version`, if any."""
    usable_cluster_id: int | None = None
    """The cluster in which only the background steps remain. A backup of it is not usable."""


class NewerFormatError(ConfigError):
    """A later release has migrated the journal."""


class MigratedStore:
    """A `Store` that gives results only from a journal in the current format, while `run` runs.

    A restore can bring an old format back, so the format is checked for each cluster ID.
    """

    def __init__(self, migration: Migration) -> None:
        self._migration = migration
        self._finished_file_steps: list[journal.Step] = []
        self.inner_store = migration.store
        self._name = ""
        """The name of this process in `JournalFormat.migrator`, once it has tried to migrate."""
        self._cluster_id: int | None = None
        """The cluster ID of the journal that is known to be usable."""
        self._converter: OutcomeConverter | None = None
        """Set while that journal may have old outcomes."""
        self._is_current, self._needs_check = asyncio.Event(), asyncio.Event()
        self._refusal = "the journal's format has not been read"
        self._heartbeat = (0, 0), 0.0
        """The revisions of the migrator's keys, and when this router first saw them."""

    def transact(self, transaction: Transaction) -> Awaitable[Result]:
        if self._cluster_id is None:
            return asyncio.ensure_future(self._transact_after_check(transaction))
        if self._converter and (name := _find_outcome_name(transaction)):
            return asyncio.ensure_future(self._read_outcome(self._converter, name, transaction))
        return self._send_transaction(transaction)

    def _send_transaction(self, transaction: Transaction) -> Awaitable[Result]:
        reply = asyncio.ensure_future(self.inner_store.transact(transaction))
        checked: asyncio.Future[Result] = reply.get_loop().create_future()
        reply.add_done_callback(functools.partial(self._check_reply, checked))
        checked.add_done_callback(lambda _: reply.cancel())
        return checked

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        self.inner_store.call_before_batch(callback, max_delay_s)

    async def get_status(self) -> StoreStatus:
        return await self.inner_store.get_status()

    async def reclaim_space(self) -> None:
        await self.inner_store.reclaim_space()

    async def close(self) -> None:
        await self.inner_store.close()

    async def run(self) -> None:
        """Keep the format current. Raises `NewerFormatError`, after which the router must exit."""
        while True:
            try:
                self._needs_check.clear()
                await self._update_format()
            except StorageError as error:
                self._set_refusal(error)
            if self._cluster_id is None or self._converter:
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

    async def _read_outcome(
        self, converter: OutcomeConverter, name: bytes, read: Transaction
    ) -> Result:
        """Convert the outcome `name`, and then run `read`.

        A conversion conflicts with another of the same outcome, and with a new migrator.
        """
        for _ in range(_CONVERSION_ATTEMPT_COUNT):
            with contextlib.suppress(MigrationConflictError):
                if self._converter:
                    await converter.migrate_outcome(name)
                return await self._send_transaction(replace(read, as_of=None))
            await asyncio.sleep(_RETRY_INTERVAL_S)
        raise StoreUnavailableError("the outcome is being migrated")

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
        migration, reads = self._migration, [FORMAT_KEY, keys.MIGRATION]
        result = await self.inner_store.transact(Transaction(reads=reads, is_urgent=True))
        entry = result.find_entry(FORMAT_KEY)
        stored = decode_entry(entry, JournalFormat) if entry else None
        if stored and stored.version > FORMAT_VERSION:
            self._set_cluster_id(None)
            raise NewerFormatError(
                f"the journal has format {stored.version}, and this release reads formats up "
                f"to {FORMAT_VERSION}; upgrade this router"
            )
        is_current = stored == JournalFormat(FORMAT_VERSION)
        is_usable = is_current or bool(stored and stored.usable_cluster_id == result.cluster_id)
        if not is_usable or result.cluster_id != migration.cluster_id:
            self._set_cluster_id(None)
            self._converter = None
        migration.cluster_id = result.cluster_id
        migration.format_revision = result.get_revision(FORMAT_KEY)
        if not is_current:
            if is_usable:
                await self._start_serving()
            if (
                stored
                and stored.migrator not in ("", self._name)
                and self._is_migrator_alive(result)
            ):
                raise StoreUnavailableError("another router is migrating the journal")
            await self._migrate_journal(stored if is_usable else None)
        elif result.find_entry(keys.MIGRATION):  # It would stop the archiver for good.
            await migration.transact(Transaction(deletes=[keys.MIGRATION]))
        self._converter = None
        await self._run_file_steps(journal.BLOCKING_FILE_STEPS + journal.FINAL_FILE_STEPS)
        self._set_cluster_id(result.cluster_id)

    async def _start_serving(self) -> None:
        await self._run_file_steps(journal.BLOCKING_FILE_STEPS)
        self._converter = self._converter or await OutcomeConverter.open(self._migration)
        self._set_cluster_id(self._migration.cluster_id)

    async def _run_file_steps(self, steps: Sequence[journal.Step]) -> None:
        for step in steps:
            if step not in self._finished_file_steps:
                await step(self._migration)
                self._finished_file_steps.append(step)

    def _is_migrator_alive(self, result: Result) -> bool:
        now = self._migration.runtime.get_time()
        revisions = result.get_revision(FORMAT_KEY), result.get_revision(keys.MIGRATION)
        if revisions != self._heartbeat[0]:
            self._heartbeat = revisions, now
        return now - self._heartbeat[1] < _TAKEOVER_TIMEOUT_S

    async def _migrate_journal(self, usable: JournalFormat | None) -> None:
        """Run the migration. If the stored format is `usable`, only the background steps remain."""
        migration = self._migration
        self._name = (
            self._name or f"{migration.router_id}.{migration.runtime.generate_secret(8).hex()}"
        )
        heartbeat = Transaction(puts=[(keys.MIGRATION, encode_value(self._name))], is_urgent=True)
        usable_format = JournalFormat(FORMAT_VERSION, self._name, migration.cluster_id)
        if not (usable or await self._write_fence()):
            return
        if usable and usable != usable_format:
            await self._write_format(heartbeat, usable_format)
        # The migration writes every value again, so the history must be compacted meanwhile.
        calls = functools.partial(migration.transact, heartbeat), self.inner_store.reclaim_space
        tasks = [migration.runtime.spawn_task(_repeat_call(each)) for each in calls]
        try:
            for step in () if usable else journal.BLOCKING_STEPS:
                await step(migration)
            # A backup's requests must be older than the first session, which registers the restore.
            if not (usable or await origin.is_restored(migration)):
                await self._write_format(heartbeat, usable_format)
                await self._start_serving()
                _logger.info("serving while the journal's outcomes are migrated")
            for step in journal.BACKGROUND_STEPS:
                await step(migration)
        finally:
            for task in tasks:
                task.cancel()
        await self._write_format(Transaction(deletes=[keys.MIGRATION]))
        _logger.info("journal was migrated", extra={"format": FORMAT_VERSION})

    async def _write_fence(self) -> bool:
        """Return whether the journal has anything to migrate. If not, it is now current."""
        migration = self._migration
        has_old_entries = await fence.has_old_entries(migration)
        await fence.check_replicas(migration, needs_all=has_old_entries)
        if not has_old_entries:
            await self._write_format(replace(fence.plan_fence({}), deletes=[keys.MIGRATION]))
            return False
        for check in journal.CHECKS:
            await check(migration)
        write = fence.plan_fence(await migration.read_entries(fence.FENCE_KEYS))
        puts = [*write.puts, *await origin.plan_generation(migration)]
        await self._write_format(
            replace(write, puts=puts), JournalFormat(FORMAT_VERSION, self._name)
        )
        _logger.info("migrating the journal", extra={"format": FORMAT_VERSION})
        self._refusal = "this router is migrating the journal"
        return True

    async def _write_format(self, write: Transaction, value: JournalFormat | None = None) -> None:
        put = FORMAT_KEY, encode_value(value or JournalFormat(FORMAT_VERSION))
        result = await self._migration.transact(replace(write, puts=[*write.puts, put]))
        self._migration.format_revision = result.revision


def _find_outcome_name(transaction: Transaction) -> bytes | None:
    """Return the request ID of the outcome that `transaction` reads first, if any."""
    key = next(iter(transaction.reads), None)
    if isinstance(key, bytes) and key.startswith(keys.OUTCOME):
        return key.removeprefix(keys.OUTCOME)
    return None


async def _repeat_call(call: Callable[[], Awaitable[object]]) -> None:
    while True:
        await asyncio.sleep(_HEARTBEAT_INTERVAL_S)
        with contextlib.suppress(StoreUnavailableError):
            await call()
