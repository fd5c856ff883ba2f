"""Stored outcomes: their encoding with their usage, and the two later changes to them.

Usage that depends on a delivery stays in the outcome, as `Outcome.adjustment`. The first delivery
removes it by compare-and-swap, and in the same transaction adds it to the request's `PendingUsage`.
If that is already in a batch, the adjustment becomes a second usage record.
"""

import asyncio
import weakref
from collections import OrderedDict
from collections.abc import Callable, Sequence
from typing import TypeAlias

from msgspec.structs import replace

from hearthline.journal import keys, packs
from hearthline.journal.clock import MAX_STEP_S
from hearthline.journal.config import DEFAULT_RETENTION_S
from hearthline.journal.corruption import decode_entry
from hearthline.journal.format_1_usage import DeferredUsage, bill_deferred_usage
from hearthline.journal.records import (
    NEVER_FETCHED_STATUS,
    Hold,
    Mode,
    Outcome,
    PendingUsage,
    RequestInfo,
    TextState,
    UsageRecord,
    encode_value,
)
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.journal.space import JournalSpace
from hearthline.journal.state import JournalState
from hearthline.journal.store import (
    ABSENT,
    Result,
    Store,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
)
from hearthline.protocol.errors import Failure

MAX_REMEMBERED_ERASURES = 100_000

_MAX_CONFLICT_COUNT = 50
_CONCURRENT_ERASURE_COUNT = 16

_Puts: TypeAlias = list[tuple[bytes, bytes]]
_Modify: TypeAlias = Callable[[Outcome, PendingUsage | None], tuple[Outcome, _Puts]]


def encode_outcome(
    outcome: Outcome,
    usage: UsageRecord | None,
    deferred_usage: UsageRecord | None,
    idempotency_hash: bytes,
    state: JournalState,
    *,
    is_delivered: bool,
) -> tuple[Outcome, _Puts]:
    """Return the outcome as it is stored, and the puts. The first is that of the `OUTCOME` key."""
    total, name = deferred_usage or usage, outcome.info.request_id.encode()
    assert total, "one of usage and deferred_usage is required"
    hold, text_state, text_puts = Hold.NONE, TextState.STORED, []
    if not state.has_format_2:
        usage = replace(total, key_id="", cached_tokens=0, gpu_ms=0)
        if deferred_usage:
            outcome = replace(outcome, is_usage_deferred=True)
            written_s = state.time_s + MAX_STEP_S + SESSION_TIMEOUT_S
            deferred = DeferredUsage(usage, idempotency_hash, written_journal_s=written_s)
            return outcome, [
                (keys.OUTCOME + name, encode_value(outcome)),
                (keys.FORMAT_1_DEFERRED_USAGE + name, encode_value(deferred)),
            ]
    elif deferred_usage or not (outcome.info.is_stored or is_delivered):
        if deferred_usage:
            hold = Hold.RESUME if usage else Hold.RETENTION
        usage = usage or total.clear_counts(NEVER_FETCHED_STATUS)
        adjustment = replace(total.add_counts(usage, sign=-1), is_adjustment=True)
        outcome = replace(outcome, adjustment=adjustment)
    value = encode_value(outcome)
    if state.has_format_2 and not outcome.info.is_stored:
        text_state = TextState.UNDELIVERED if outcome.adjustment else TextState.DELIVERED
        text_puts, value = [(keys.TEXT + name, value)], encode_value(_build_tombstone(outcome))
    is_packable = len(value) <= packs.MAX_PACKED_OUTCOME_BYTES
    pending = PendingUsage(
        usage or total,
        idempotency_hash,
        is_packable,
        state.time_s,
        hold,
        text_state,
        has_history=bool(outcome.history),
    )
    pending_put = keys.PENDING_USAGE + name, encode_value(pending, state.format_version or 1)
    return outcome, [(keys.OUTCOME + name, value), pending_put, *text_puts]


def build_unknown_info(request_id: str, tenant: str) -> RequestInfo:
    """Return a stand-in for the `RequestInfo` in a corrupt value."""
    return RequestInfo(request_id, tenant, "", 0.0, 0, Mode.BACKGROUND)


def build_corrupt_outcome(info: RequestInfo, finished_at: float = 0.0) -> Outcome:
    message = "The journal's data for this request is corrupt. Send the request again."
    failure = Failure(500, "internal_error", message, request_id=info.request_id)
    return Outcome(info, 1, None, finished_at, failure=failure)


class OutcomeStore:
    def __init__(
        self, store: Store, state: JournalState, retention_s: float = DEFAULT_RETENTION_S
    ) -> None:
        self.state = state
        self.space = JournalSpace(state, retention_s)
        self._store = store
        self._pack_locks = weakref.WeakValueDictionary[bytes, asyncio.Lock]()
        """By pack key: concurrent rewrites of one pack would only conflict."""
        self._erasures: OrderedDict[str, tuple[str, int]] = OrderedDict()
        """By request ID, oldest first: the tenant, and the cluster ID that has the erasure."""
        self._repeated_cluster_id = 0

    async def read_outcome(self, request_id: str, tenant: str) -> Outcome | None:
        """`tenant` must own `request_id`, because it stands in for that of a corrupt value."""
        result = await self._store.transact(_select_outcome(request_id, tenant))
        if not (stored := packs.find_outcome(result.entries, request_id)):
            return None
        outcome = decode_entry(stored, Outcome)
        if outcome and outcome.info.tenant:
            return _build_tombstone(outcome) if request_id in self._erasures else outcome
        return build_corrupt_outcome(build_unknown_info(request_id, tenant))

    async def record_delivery(self, outcome: Outcome, wall_time: float) -> bool:
        """Bill the adjustment of `outcome`, exactly once. Return False if the outcome is gone.

        The record gets `wall_time`, because the outcome's time may be in a closed billing period.
        """
        if outcome.is_usage_deferred:
            return await bill_deferred_usage(self._store, outcome.info.request_id, wall_time)

        def apply_adjustment(
            stored: Outcome, pending: PendingUsage | None
        ) -> tuple[Outcome, _Puts]:
            if not stored.adjustment:
                return stored, []
            delivery = PendingUsage(
                replace(stored.adjustment, finished_at=wall_time),
                written_journal_s=self.state.time_s,
                text_state=TextState.STORED if stored.info.is_stored else TextState.DELIVERED,
                is_delivery=True,
            )
            return replace(stored, adjustment=None), _encode_delivery(delivery, pending)

        return not outcome.adjustment or await self._rewrite_outcome(outcome.info, apply_adjustment)

    async def erase_outcome(self, outcome: Outcome) -> None:
        """Replace `outcome` with a tombstone, unless it has expired."""
        if not self.space.has_rewrite_space(outcome.info.tenant):
            raise StoreFullError("the tenant's deletes have used its share until a compaction")
        await self._erase_text(outcome.info)
        if len(self._erasures) > MAX_REMEMBERED_ERASURES:
            self._erasures.popitem(last=False)

    async def repeat_erasures(self) -> None:
        """Erase what this router erased before a restore, the latest first."""
        if (cluster_id := self.state.cluster_id) == self._repeated_cluster_id:
            return
        undone = [
            build_unknown_info(request_id, tenant)
            for request_id, (tenant, erased_id) in reversed(self._erasures.items())
            if erased_id != cluster_id
        ]
        for index in range(0, len(undone), _CONCURRENT_ERASURE_COUNT):
            group = undone[index : index + _CONCURRENT_ERASURE_COUNT]
            await asyncio.gather(*map(self._erase_text, group))
        self._repeated_cluster_id = cluster_id

    async def _erase_text(self, info: RequestInfo) -> None:
        def erase_text(stored: Outcome, pending: PendingUsage | None) -> tuple[Outcome, _Puts]:
            puts = []
            if pending and pending.hold is not Hold.NONE:  # No delivery can follow.
                key = keys.PENDING_USAGE + stored.info.request_id.encode()
                puts.append((key, encode_value(replace(pending, hold=Hold.NONE), version=2)))
            return _build_tombstone(stored), puts

        cluster_id = self.state.cluster_id
        await self._rewrite_outcome(info, erase_text)
        self._erasures[info.request_id] = info.tenant, cluster_id

    async def _rewrite_outcome(self, info: RequestInfo, modify: _Modify) -> bool:
        """Commit the result of the idempotent `modify`. Return False if it is absent or erased."""
        name = info.request_id.encode()
        pending_key = keys.PENDING_USAGE + name
        own_keys = [keys.TEXT + name, keys.OUTCOME + name, pending_key]
        read = Transaction(reads=own_keys, is_bulk=True, tenant=info.tenant)
        if (is_stored := await self._rewrite_holder(read, info, modify)) is not None:
            return is_stored
        read = _select_outcome(info.request_id, info.tenant, [pending_key])
        async with self._pack_locks.setdefault(packs.get_pack_key(info.request_id), asyncio.Lock()):
            return bool(await self._rewrite_holder(read, info, modify))

    async def _rewrite_holder(
        self, read: Transaction, info: RequestInfo, modify: _Modify
    ) -> bool | None:
        """Act as `_rewrite_outcome`, but return None if `read` does not find the outcome."""
        for _ in range(_MAX_CONFLICT_COUNT):
            result = await self._store.transact(read)
            if not (stored := packs.find_outcome(result.entries, info.request_id)):
                return None
            entry = result.find_entry(keys.PENDING_USAGE + info.request_id.encode())
            before = decode_entry(stored, Outcome) or build_corrupt_outcome(info)
            after, puts = modify(before, decode_entry(entry, PendingUsage) if entry else None)
            if after == before:
                return not before.is_deleted
            write = _plan_rewrite(result, after, puts)
            if (await self._store.transact(write)).is_applied:
                self._count_rewrite(before, after, len(stored.value), write)
                return True
        raise StoreUnavailableError(f"{_MAX_CONFLICT_COUNT} other rewrites of a pack came first")

    def _count_rewrite(
        self, before: Outcome, after: Outcome, stored_bytes: int, write: Transaction
    ) -> None:
        """The text of a `store: false` request stops counting with its delivery."""
        info, outcomes = before.info, self.space.outcomes
        if after.is_deleted:
            self.space.rewrites.add_bytes(info.tenant, sum(len(value) for _, value in write.puts))
        is_counted = info.is_stored or before.adjustment is not None
        if is_counted and (after.is_deleted or not (info.is_stored or after.adjustment)):
            freed_bytes = stored_bytes - len(encode_value(_build_tombstone(after))) * info.is_stored
            decay = outcomes.compute_decay(info.created_journal_s or 0.0)
            outcomes.add_bytes(info.tenant, -decay * freed_bytes)


def _encode_delivery(delivery: PendingUsage, original: PendingUsage | None) -> _Puts:
    """An unbatched `original` gives its counts to `delivery`, and remains only for the expiry."""
    key, puts = keys.PENDING_USAGE + delivery.usage.request_id.encode(), []
    if original:
        emptied = replace(original, usage=delivery.usage.clear_counts(original.usage.status))
        puts.append((key, encode_value(emptied, version=2)))
        total = replace(delivery.usage.add_counts(original.usage), is_adjustment=False)
        delivery = replace(delivery, usage=total)
    return [*puts, (key + b"/delivery", encode_value(delivery, version=2))]


def _select_outcome(request_id: str, tenant: str, other_keys: Sequence[bytes] = ()) -> Transaction:
    """Read the pack only if the outcome has no key of its own. The holder is the first entry."""
    text_key = keys.TEXT + request_id.encode()
    outcome_key, pack_key = packs.get_outcome_keys(request_id)
    return Transaction(
        [(text_key, ABSENT), (outcome_key, ABSENT)],
        reads=[pack_key, *other_keys],
        conflict_reads=[text_key, outcome_key, *other_keys],
        is_bulk=True,
        tenant=tenant,
    )


def _plan_rewrite(read: Result, outcome: Outcome, usage_puts: _Puts) -> Transaction:
    holder, request_id, value = read.entries[0], outcome.info.request_id, encode_value(outcome)
    if holder.key.startswith(keys.PACK):
        if (pack := packs.decode_pack(holder)) is None:
            return Transaction()
        value = encode_value(pack | {request_id: value})
    conditions, puts = [(holder.key, holder.revision)], [(holder.key, value), *usage_puts]
    if usage_puts:
        key = keys.PENDING_USAGE + request_id.encode()
        conditions.append((key, read.get_revision(key)))
    return Transaction(conditions, puts, is_quota_exempt=True, tenant=outcome.info.tenant)


def _build_tombstone(outcome: Outcome) -> Outcome:
    return Outcome(
        replace(outcome.info, api_context=b""),
        outcome.attempt,
        outcome.node_id,
        outcome.finished_at,
        is_deleted=True,
        abandoned_attempts=outcome.abandoned_attempts,
    )
