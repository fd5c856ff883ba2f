"""What a step of the journal's migration can do: read old entries, and replace them atomically.

Every key of formats 1 and 2 starts with a lower-case letter, and no key of format 3 does. A step
deletes the old entries that it converts, so after a crash it simply runs again.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

from hearthline.migrations.old_values import remove_old_checksum
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.registry.publisher import RouterCredentials
from hearthline.runtime import Runtime
from hearthline.store.interface import (
    ABSENT,
    MAX_TRANSACTION_OPERATIONS,
    Entry,
    KeyRange,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.scans import PAGE_SIZE

FORMAT_KEY = b"FORMAT"
"""The `JournalFormat`. It has no prefix, because every later release must find it."""
OLD_KEYS = KeyRange(b"a", b"{", 1)

_PAGE_BYTES = 1 << 20
"""The size at which pages and transactions aim. One entry or `Change` may be larger."""
_CONCURRENT_CALL_COUNT = 64
_CALL_ATTEMPT_COUNT = 6


class MigrationConflictError(StoreUnavailableError):
    """Another router has taken over, the journal was restored, or an old entry has changed."""


class Change(NamedTuple):
    """Writes that apply together, and only if `old_entries` are unchanged. Those are deleted."""

    puts: Sequence[tuple[bytes, bytes]] = ()
    old_entries: Sequence[Entry] = ()
    conditions: Sequence[tuple[bytes, int]] = ()
    """Conditions on keys that the change does not replace."""


@dataclass(slots=True)
class Migration:
    store: Store
    objects: ObjectStore
    runtime: Runtime
    metro: str
    retention_s: float
    """The router's `journal.retention_s`, which applied to every outcome of the old formats."""
    router_id: str
    state_directory: Path
    """The directory of this router's own files."""
    credentials: RouterCredentials
    has_default_retention: bool = False
    """Whether the router's file omits `retention_s`, whose default was shorter."""
    other_metros: Sequence[str] = ()
    cluster_id: int = 0
    format_revision: int = ABSENT
    """The revision of this router's write of `FORMAT_KEY`, which fences each of its later writes.
    """

    async def transact(self, transaction: Transaction) -> Result:
        """Run `transaction`, unless this router has lost the migration or a condition fails."""
        conditions = [(FORMAT_KEY, self.format_revision), *transaction.conditions]
        result = await self.store.transact(
            Transaction(
                conditions,
                transaction.puts,
                transaction.deletes,
                transaction.reads,
                is_quota_exempt=True,
                is_bulk=not transaction.is_urgent,
                is_urgent=transaction.is_urgent,
            )
        )
        if not result.is_applied or result.cluster_id != self.cluster_id:
            raise MigrationConflictError("the journal changed during its migration")
        return result

    async def read_entries(self, reads: Sequence[bytes | KeyRange]) -> dict[bytes, Entry]:
        """Return the old entries that exist, by key and without their checksums."""
        result = await self.transact(Transaction(reads=reads))
        return {
            each.key: Entry(each.key, remove_old_checksum(each.key, each.value), each.revision)
            for each in result.entries
        }

    async def read_entry(self, key: bytes) -> Entry | None:
        return (await self.read_entries([key])).get(key)

    async def read_pages(self, prefix: bytes | KeyRange) -> AsyncIterator[list[Entry]]:
        """Yield the old entries under `prefix` in key order, about `_PAGE_BYTES` at a time."""
        page = select_prefix(prefix, 1) if isinstance(prefix, bytes) else prefix
        while entries := list((await self.read_entries([page])).values()):
            yield entries
            entry_bytes = sum(len(each.value) + 1 for each in entries) / len(entries)
            limit = min(PAGE_SIZE, 2 * page.limit, math.ceil(_PAGE_BYTES / entry_bytes))
            page = KeyRange(entries[-1].key + b"\0", page.end, limit)

    async def apply_changes(self, changes: Iterable[Change]) -> None:
        """Commit `changes` in their order, in as few transactions as their size allows."""
        group: list[Change] = []
        byte_count = operation_count = 0
        for change in changes:
            change_bytes = sum(len(key) + len(value) for key, value in change.puts)
            byte_count += change_bytes
            operation_count += sum(map(len, change))
            if byte_count > _PAGE_BYTES or operation_count >= MAX_TRANSACTION_OPERATIONS:
                await self._commit_changes(group)
                group, byte_count, operation_count = [], change_bytes, sum(map(len, change))
            group.append(change)
        await self._commit_changes(group)

    async def delete_entries(self, prefix: bytes) -> None:
        async for entries in self.read_pages(prefix):
            await self.apply_changes([Change(old_entries=entries)])

    async def _commit_changes(self, changes: Sequence[Change]) -> None:
        puts = dict(put for each in changes for put in each.puts)
        revisions = {entry.key: entry.revision for each in changes for entry in each.old_entries}
        conditions = revisions | dict(c for each in changes for c in each.conditions)
        if puts or revisions:
            await self.transact(Transaction([*conditions.items()], [*puts.items()], [*revisions]))


async def call_concurrently(calls: Iterable[Callable[[], Awaitable[object]]]) -> None:
    """Make idempotent calls to the object store. One failure does not restart a long step."""

    async def repeat_call(call: Callable[[], Awaitable[object]]) -> object:
        for _ in range(_CALL_ATTEMPT_COUNT - 1):
            with contextlib.suppress(ObjectStoreUnavailableError):
                return await call()
        return await call()

    remaining = iter(calls)
    while page := list(itertools.islice(remaining, _CONCURRENT_CALL_COUNT)):
        await asyncio.gather(*map(repeat_call, page))
