"""The store interface: an ordered key-value store with conditional transactions.

It has no leases and no watches. Sessions, expiry and recovery are built above it, once for every
store.
"""

from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Protocol, TypeAlias

import msgspec

from hearthline.storage_errors import OutageError

MAX_TRANSACTION_OPERATIONS = 2048
"""Limit on each of the conditions, the writes (puts and deletes) and the reads."""

MAX_TRANSACTION_BYTES = 8 << 20

TARGET_JOURNAL_BYTES = 250_000_000
"""The size above which space is freed sooner, because a restart takes time in proportion to it."""

LOOKUP_DELAY_S = 0.01
"""The `max_delay_s` of a read that a client waits for. It bounds the rate of a router's batches."""
BATCH_DELAY_S = 0.025
"""The `max_delay_s` of a transaction that no first token waits for. See journal/store.md."""
MAX_BATCH_DELAY_FACTOR = 3
"""Multiplies `BATCH_DELAY_S` for a write whose delay a long prefill or generation hides."""
BACKGROUND_DELAY_S = 0.1
"""The `max_delay_s` of a transaction that no client waits for. Under load it starts no batch."""

ABSENT = 0
"""The revision in a condition that the key does not exist."""

PRESENT = -1
"""The revision in a condition that the key exists, at any revision."""

Condition: TypeAlias = tuple[bytes, int]
"""A key and its expected revision, `ABSENT` or `PRESENT`."""


class StoreUnavailableError(OutageError):
    """No answer came in time. A transaction may have committed, and may still commit later."""


class QueueTimeoutError(StoreUnavailableError):
    """The transaction expired before it was sent, so it can never commit."""


class StoreFullError(StoreUnavailableError):
    """The quota or the disk is full. Transactions without puts still work."""


class Entry(msgspec.Struct, frozen=True, gc=False):
    key: bytes
    value: bytes
    revision: int
    """The revision of the transaction that last put the key."""


class KeyRange(msgspec.Struct, frozen=True, gc=False):
    """The first `limit` keys from `start` up to, but not including, `end`."""

    start: bytes
    end: bytes
    limit: int


class Transaction(msgspec.Struct, frozen=True):
    """If every condition holds, apply the writes atomically. No key may be written twice."""

    conditions: Sequence[Condition] = ()
    puts: Sequence[tuple[bytes, bytes]] = ()
    deletes: Sequence[bytes] = ()
    reads: Sequence[bytes | KeyRange] = ()
    """Read after the writes, if the conditions hold."""
    conflict_reads: Sequence[bytes | KeyRange] = ()
    """Read instead, if a condition fails."""
    max_delay_s: float = 0.0
    """How long a store may hold the transaction back, to commit it together with others."""
    is_quota_exempt: bool = False
    """Whether the puts apply above the quota too. Only a full disk or etcd file refuses them.

    Every write that an accepted request depends on is exempt, because only its outcome deletes its
    prompt: a store that prompts have filled would otherwise stay full.
    """
    is_bulk: bool = False
    """Whether it moves many keys or large values, which others should not queue behind."""
    is_urgent: bool = False
    """Whether it is a heartbeat, which must not queue behind other transactions."""
    tenant: str = ""
    """The tenant whose data it moves. Other tenants do not queue behind its large values."""
    needs_confirmation: bool = True
    """Whether a second replica must confirm that the conditions held, which takes a round trip.

    Reads and failed conditions are always confirmed. Only a plain stream's record, outcome and
    receipt clear this, because their conditions fail only for a repeated or late write, or for a
    router that was fenced.
    """
    as_of: "Result | None" = None
    """Lets a bulk read return any state from this result's on, which saves a commit."""
    may_be_stale: bool = False
    """Lets one replica answer a transaction with only `reads`, without waiting for a disk.

    It has the latest commit that this client has seen. No write and no answer may depend on it.
    """

    @property
    def has_writes(self) -> bool:
        return bool(self.puts or self.deletes)

    @property
    def is_bulk_read(self) -> bool:
        return self.is_bulk and not (self.conditions or self.puts or self.deletes)

    @property
    def needs_quota(self) -> bool:
        return bool(self.puts) and not self.is_quota_exempt


class Result(msgspec.Struct, frozen=True):
    is_applied: bool
    revision: int
    """The revision of the puts, if any were applied. Under one `cluster_id`, it only grows."""
    entries: Sequence[Entry] = ()
    """The existing keys among `reads` or `conflict_reads`, in the order requested."""
    cluster_id: int = 0
    """Changes with each bootstrap, restore and forced recovery, which can lose commits.

    Revisions and counters are comparable only under one cluster ID. It is unsigned, of 64 bits.
    """

    def find_entry(self, key: bytes) -> Entry | None:
        for entry in self.entries:
            if entry.key == key:
                return entry
        return None

    def get_revision(self, key: bytes) -> int:
        """Return the revision of a key that was read, or `ABSENT`."""
        return entry.revision if (entry := self.find_entry(key)) else ABSENT


class StoreStatus(msgspec.Struct, frozen=True):
    used_bytes: int
    """Space that cannot be reused, including history that awaits compaction."""
    quota_bytes: int
    supervisor_formats: Mapping[str, int] = {}
    """The `journal_format` of each replica's supervisor that answers, by URL."""


class Store(Protocol):
    def transact(self, transaction: Transaction) -> Awaitable[Result]:
        """Run `transaction` linearizably, even if it only reads.

        Raises `StoreUnavailableError` after a second without an answer, or after more while
        heartbeats are slow (`AnswerTimeout`). The store retries within that time, so a transaction
        may run more than once: a caller makes its writes conditional, and recognizes its own write
        in `conflict_reads`. Calls that overlap may take effect in any order.
        """

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        """Call `callback` now, or when a transaction with `max_delay_s` would leave its queue.

        Transactions that are built together cost less CPU time. `callback` must not raise.
        """

    async def get_status(self) -> StoreStatus:
        """Return the space in use, or raise `StoreUnavailableError`."""

    async def reclaim_space(self) -> None:
        """Compact history as needed, and accept puts again if a full store now has room.

        One router calls this every few seconds. May raise `StoreUnavailableError`.
        """

    async def close(self) -> None: ...


class StoreWrapper:
    """The base of a `Store` that adds to another's `transact`, and passes on all other calls."""

    _store: Store

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        self._store.call_before_batch(callback, max_delay_s)

    async def get_status(self) -> StoreStatus:
        return await self._store.get_status()

    async def reclaim_space(self) -> None:
        await self._store.reclaim_space()

    async def close(self) -> None:
        await self._store.close()


def check_condition(expected_revision: int, revision: int | None) -> bool:
    """Return whether a condition holds for a key at `revision`, which is None if it is absent."""
    return expected_revision in ((ABSENT,) if revision is None else (revision, PRESENT))


def select_prefix(prefix: bytes, limit: int, after: bytes | None = None) -> KeyRange:
    """Return the range of the keys that start with `prefix` and sort after the key `after`."""
    end = prefix[:-1] + bytes([prefix[-1] + 1])
    return KeyRange(after + b"\0" if after else prefix, end, limit)
