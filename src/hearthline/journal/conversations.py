"""The stored turns of conversations, and the copy that spares a follow-up the archive.

Only its own outcome stores a turn. A metro also keeps one disposable copy of its turns of each
active conversation, under the ID of the first turn, which is the conversation's root. A delete of
any turn removes that copy. See journal/stored-conversations.md.
"""

import asyncio
import collections
import math
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from hearthline.journal.clock import ExpiryTime
from hearthline.journal.epochs import end_older_epochs
from hearthline.journal.generation import predates_restore
from hearthline.journal.queue import Put, format_time_key, parse_time_s
from hearthline.journal.records import Outcome
from hearthline.journal.state import JournalState
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, BATCH_DELAY_S, KeyRange, Store, Transaction
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import decode_value, encode_value

COPY_RETENTION_S = 600.0
"""The lifetime of a copy from its latest write.

A delete blocks its conversation's copy for as long.
"""
MAX_COPY_AGE_S = COPY_RETENTION_S / 4
"""The limit on the time between the reads of a copy's turns and its write.

No delete's block can expire in between.
"""
MAX_COPIED_BYTES = 128 << 20
"""The limit on the copies that one router has written.

A tenant may hold as much as remains free.
"""

_EXPIRY_MARGIN_S = 10.0
"""A copy is removed this long before one of its turns expires, because removals lag."""
_ENTRY_BYTES = 256
"""The keys of a copy, and its accounting."""


class StoredTurn(msgspec.Struct, omit_defaults=True):
    """The format of `Outcome.conversation_state`, as JSON."""

    input: list[msgspec.Raw]
    """The request's own items. References to other responses are not resolved."""
    parent_id: str | None = None
    source_ids: Sequence[str] = ()
    """Some of the earlier turns, from which a few rounds of parallel reads reach all."""
    root_id: str = ""
    """Empty for the root itself."""
    inherited_count: int = 0
    """How many leading items of `input` are earlier turns. Only a migrated turn has any."""


class ConversationCopy(msgspec.Struct, frozen=True):
    root_id: str
    content: bytes = b""
    expires_journal_s: float = math.inf
    """When the first of its turns expires."""


class _WrittenCopy(NamedTuple):
    tenant: str
    size_bytes: int
    expires_journal_s: float


class ConversationCopies:
    """Reads, writes and erases the journal's copy of each active conversation.

    The content of a copy is opaque here. The caller checks that the tenant owns `root_id`.
    """

    def __init__(self, store: Store, state: JournalState) -> None:
        self._store = store
        self._state = state
        self._written = collections.OrderedDict[str, _WrittenCopy]()
        """The copies that this router has written, by root ID, oldest first."""
        self._bytes_by_tenant = collections.Counter[str]()
        self._total_bytes = 0

    async def read_copy(self, tenant: str, root_id: str) -> bytes:
        """Return nothing if a recovery may have lost a removal."""
        key, block_key = keys.CONVERSATION_COPY + root_id.encode(), _get_tenant_block_key(tenant)
        reads = key, block_key, keys.GENERATION
        result = await self._store.transact(Transaction(reads=reads, is_bulk=True, tenant=tenant))
        entry = None if result.find_entry(block_key) else result.find_entry(key)
        if not entry or predates_restore(entry, result):
            return b""
        return decode_entry(entry, bytes) or b""

    async def write_copy(
        self, tenant: str, root_id: str, content: bytes, expires_journal_s: float = math.inf
    ) -> None:
        """Replace the copy, unless a turn was just deleted or `tenant` has used its share."""
        value, name = encode_value(content), root_id.encode()
        due_s = expires_journal_s - _EXPIRY_MARGIN_S
        if due_s > self._state.time_s and self._reserve_bytes(
            tenant, root_id, len(value) + _ENTRY_BYTES
        ):
            write = Transaction(
                conditions=[
                    (keys.CONVERSATION_BLOCK + name, ABSENT),
                    (_get_tenant_block_key(tenant), ABSENT),
                ],
                puts=self._encode_puts(keys.CONVERSATION_COPY + name, value, due_s),
                max_delay_s=BATCH_DELAY_S,
                tenant=tenant,
            )
            await self._store.transact(write)

    async def erase_copy(self, outcome: Outcome) -> None:
        """Remove the copy that may hold `outcome`, and keep turns in flight from rewriting it."""
        if not outcome.conversation_state:
            return
        turn = msgspec.json.decode(outcome.conversation_state, type=StoredTurn)
        name = (turn.root_id or outcome.info.request_id).encode()
        write = Transaction(
            puts=self._encode_puts(keys.CONVERSATION_BLOCK + name, encode_value(None)),
            deletes=[keys.CONVERSATION_COPY + name],
            is_quota_exempt=True,
        )
        await self._store.transact(write)

    async def erase_copy_of_record(self, record: bytes) -> None:
        """Act as `erase_copy`, for an outcome in its archived form."""
        await self.erase_copy(decode_value(record, Outcome))

    async def erase_tenant_copies(self, tenant: str) -> None:
        """Block all of the tenant's copies until they have expired, if a turn's root is unknown."""
        puts = self._encode_puts(_get_tenant_block_key(tenant), encode_value(None))
        await self._store.transact(Transaction(puts=puts, is_quota_exempt=True))

    def _encode_puts(self, key: bytes, value: bytes, max_due_s: float = math.inf) -> list[Put]:
        due_s = math.ceil(min(self._state.time_s + COPY_RETENTION_S, max_due_s))
        expiry_key = format_time_key(keys.CONVERSATION_EXPIRY, due_s, key.decode())
        return [(key, value), (expiry_key, encode_value(key))]

    def _reserve_bytes(self, tenant: str, root_id: str, size_bytes: int) -> bool:
        time_s, written = self._state.time_s, self._written
        while written and next(iter(written.values())).expires_journal_s <= time_s:
            self._release_bytes(next(iter(written)))
        growth_bytes = size_bytes - (written[root_id].size_bytes if root_id in written else 0)
        free_bytes = MAX_COPIED_BYTES - self._total_bytes - growth_bytes
        if self._bytes_by_tenant[tenant] + growth_bytes > free_bytes:
            return False
        if root_id in written:
            self._release_bytes(root_id)
        written[root_id] = _WrittenCopy(tenant, size_bytes, time_s + COPY_RETENTION_S)
        self._bytes_by_tenant[tenant] += size_bytes
        self._total_bytes += size_bytes
        return True

    def _release_bytes(self, root_id: str) -> None:
        tenant, size_bytes, _ = self._written.pop(root_id)
        self._total_bytes -= size_bytes
        if remaining_bytes := self._bytes_by_tenant.pop(tenant) - size_bytes:
            self._bytes_by_tenant[tenant] = remaining_bytes


def _get_tenant_block_key(tenant: str) -> bytes:
    return b"%btenant/%b" % (keys.CONVERSATION_BLOCK, tenant.encode())


async def expire_copies(store: Store, time: ExpiryTime) -> None:
    """Delete the copies and blocks that are due, unless they have been written again."""
    end = format_time_key(keys.CONVERSATION_EXPIRY, math.floor(time.latest_s) + 1)
    async for page in read_pages(store, KeyRange(keys.CONVERSATION_EXPIRY, end, PAGE_SIZE)):
        due_entries = [each for each in page if time.is_due(parse_time_s(each), each.revision)]
        revision = max((each.revision for each in due_entries), default=ABSENT)
        if revision and not await end_older_epochs(store, revision, time.unwritten_s):
            return
        deletes = [
            Transaction([(key, entry.revision)], deletes=[key], is_bulk=True)
            for entry in due_entries
            if (key := decode_entry(entry, bytes))
        ]
        await asyncio.gather(*map(store.transact, deletes))
        if entry_keys := [each.key for each in due_entries]:
            await store.transact(Transaction(deletes=entry_keys, is_bulk=True))
