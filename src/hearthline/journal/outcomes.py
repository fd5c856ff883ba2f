"""Stored outcomes: their encoding with their usage, and their later deliveries and erasure."""

import asyncio
import functools
import itertools
import weakref
from collections.abc import Callable, Sequence
from typing import TypeAlias

from msgspec.structs import replace

from hearthline.journal import packs
from hearthline.journal.clock import MAX_STEP_S
from hearthline.journal.config import DEFAULT_RETENTION_S
from hearthline.journal.deliveries import (
    PendingValues,
    Puts,
    apply_receipt,
    encode_pending_usage,
    get_pending_keys,
)
from hearthline.journal.delivery_log import DeliveryLog
from hearthline.journal.erasure_log import Erasure, ErasureLogs
from hearthline.journal.format_1_usage import (
    DeferredUsage,
    bill_deferred_usage,
    read_deferred_usage,
    record_partial_delivery,
    schedule_deletion,
)
from hearthline.journal.records import (
    NEVER_FETCHED_STATUS,
    Hold,
    Mode,
    Outcome,
    PendingUsage,
    Receipt,
    RequestInfo,
    TextState,
    UsageRecord,
)
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.journal.space import JournalSpace
from hearthline.journal.state import JournalState
from hearthline.protocol.errors import Failure
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    ABSENT,
    Entry,
    Result,
    Store,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.operations import Operation, start_operation
from hearthline.store.values import encode_value

_MAX_CONFLICT_COUNT = 50
_CONCURRENT_ERASURE_COUNT = 16
_COMPLETE_RECEIPT = Receipt(is_complete=True)

_Modify: TypeAlias = Callable[[Outcome, PendingValues], tuple[Outcome, Puts]]


def encode_outcome(
    outcome: Outcome,
    usage: UsageRecord | None,
    deferred_usage: UsageRecord | None,
    idempotency_hash: bytes,
    state: JournalState,
    *,
    is_delivered: bool,
) -> tuple[Outcome, Puts]:
    """Return the outcome as it is stored, and the puts. The first is that of the `OUTCOME` key."""
    total, name = deferred_usage or usage, outcome.info.request_id.encode()
    assert total, "one of usage and deferred_usage is required"
    hold, text_state = Hold.NONE, TextState.STORED
    text_puts: Puts = []
    if not state.has_format_2:
        received_usage = _convert_to_format_1(usage) if usage else None
        usage = _convert_to_format_1(total)
        if bill := outcome.open_bill:
            bill = replace(bill, total=_convert_to_format_1(bill.total), is_deferred=True)
            outcome = replace(outcome, open_bill=bill)
        elif deferred_usage and not outcome.failure:
            outcome = replace(outcome, is_usage_deferred=True)
        if outcome.has_deferred_usage:
            written_s = state.time_s + MAX_STEP_S + SESSION_TIMEOUT_S
            deferred = DeferredUsage(
                usage,
                idempotency_hash,
                written_journal_s=written_s,
                received_usage=received_usage,
                open_bill=bill,
            )
            return outcome, [
                (keys.OUTCOME + name, encode_value(outcome)),
                (keys.FORMAT_1_DEFERRED_USAGE + name, encode_value(deferred)),
            ]
        if is_delivered:
            text_puts = schedule_deletion(outcome.info, state.time_s)
    elif deferred_usage or not (outcome.info.is_stored or is_delivered):
        if deferred_usage:
            hold = Hold.RESUME if usage else Hold.RETENTION
        usage = usage or total.clear_counts(NEVER_FETCHED_STATUS)
        adjustment = replace(total.add_counts(usage, sign=-1), is_adjustment=True)
        outcome = replace(outcome, adjustment=adjustment)
    if outcome.open_bill:
        hold = Hold.RESUME
    value = encode_value(outcome)
    if state.has_format_2 and not outcome.info.is_stored:
        text_state = TextState.UNDELIVERED if outcome.adjustment else TextState.DELIVERED
        tombstone = replace(_build_tombstone(outcome), open_bill_copy=outcome.open_bill)
        text_puts, value = [(keys.TEXT + name, value)], encode_value(tombstone)
    is_packable = len(value) <= packs.MAX_PACKED_OUTCOME_BYTES
    is_packable &= state.has_format_2 or outcome.info.is_stored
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


def _convert_to_format_1(usage: UsageRecord) -> UsageRecord:
    return replace(usage, key_id="", cached_tokens=0, gpu_ms=0)


def is_later_version(stored: Outcome | None, outcome: Outcome) -> bool:
    """Return whether `stored` is `outcome`, perhaps after a delivery or an erasure."""
    if stored and stored.is_deleted:
        return _build_tombstone(stored) == _build_tombstone(outcome)
    fields = {"adjustment": None, "open_bill": None, "writer_id": ""}
    return stored is not None and replace(stored, **fields) == replace(outcome, **fields)


def build_unknown_info(request_id: str, tenant: str) -> RequestInfo:
    """Return a stand-in for the `RequestInfo` in a corrupt value."""
    return RequestInfo(request_id, tenant, "", 0.0, 0, Mode.BACKGROUND)


def build_corrupt_outcome(info: RequestInfo, finished_at: float = 0.0) -> Outcome:
    message = "The journal's data for this request is corrupt. Send the request again."
    failure = Failure(500, "internal_error", message, request_id=info.request_id)
    return Outcome(info, 1, None, finished_at, failure=failure)


class OutcomeStore:
    def __init__(
        self,
        store: Store,
        state: JournalState,
        retention_s: float = DEFAULT_RETENTION_S,
        erasure_logs: ErasureLogs | None = None,
    ) -> None:
        self.state = state
        self.space = JournalSpace(state, retention_s)
        self._store = store
        self._pack_locks = weakref.WeakValueDictionary[bytes, asyncio.Lock]()
        """By pack key: concurrent rewrites of one pack would only conflict."""
        self.erasure_logs = erasure_logs or ErasureLogs()
        self.delivery_log = DeliveryLog(store, state, self.erasure_logs.deliveries)

    async def read_outcome(self, request_id: str, tenant: str) -> Outcome | None:
        """`tenant` must own `request_id`, because it stands in for that of a corrupt value."""
        result = await self._store.transact(_select_outcome(request_id, tenant))
        if not (stored := packs.find_outcome(result.entries, request_id)):
            return None
        if self.state.cluster_id not in (0, result.cluster_id):  # It may have been deleted since.
            raise StoreUnavailableError("the journal was restored after the last heartbeat")
        outcome = decode_entry(stored, Outcome)
        if outcome and outcome.info.tenant:
            is_erased = self.erasure_logs.has_erasure(request_id)
            is_erased |= self.delivery_log.needs_erasure(request_id)
            return _build_billable_tombstone(outcome) if is_erased else outcome
        return build_corrupt_outcome(build_unknown_info(request_id, tenant))

    async def record_delivery(
        self, outcome: Outcome, wall_time: float, receipt: Receipt = _COMPLETE_RECEIPT
    ) -> bool:
        """Bill what `receipt` adds, exactly once. Return False if the outcome is gone."""
        if outcome.has_deferred_usage:
            return await self._record_deferred_delivery(outcome, wall_time, receipt)
        if outcome.is_deleted:  # An earlier release's tombstone has no billing fields.
            await self._record_deferred_delivery(outcome, wall_time, receipt)
        info, cluster_id = outcome.info, self.state.cluster_id
        may_have_bill_copy = outcome.failure and receipt.token_count and not info.is_stored
        if outcome.awaits_receipt or outcome.is_deleted or may_have_bill_copy:
            modify = self._bind_receipt(receipt, wall_time)
            if not await self._rewrite_outcome(info, modify, is_receipt=True):
                return False
        self.delivery_log.record_receipt(info, receipt, cluster_id)
        return True

    async def _record_deferred_delivery(
        self, outcome: Outcome, wall_time: float, receipt: Receipt
    ) -> bool:
        if not outcome.has_deferred_usage:
            if not (deferred := await read_deferred_usage(self._store, outcome.info.request_id)):
                return False
            outcome = replace(outcome, open_bill=deferred.open_bill)
        if outcome.open_bill or not (receipt.is_complete or outcome.info.mode is Mode.BACKGROUND):
            await record_partial_delivery(self._store, outcome, receipt)
            if not (receipt.is_complete and receipt.token_count):
                return True
        puts = schedule_deletion(outcome.info, self.state.time_s) if receipt.is_complete else []
        return await bill_deferred_usage(self._store, outcome.info.request_id, wall_time, puts)

    def try_delivery(
        self, request_id: str, tenant: str, receipt: Receipt, wall_time: float
    ) -> asyncio.Future[bool]:
        """Act as `record_delivery` for an unpacked outcome, without a task. False asks for that."""
        read = _select_own_keys(request_id, tenant, is_bulk=not receipt.is_small)
        modify = self._bind_receipt(receipt, wall_time)
        return start_operation(self._store, self._try_delivery(read, request_id, receipt, modify))

    def _bind_receipt(self, receipt: Receipt, wall_time: float) -> _Modify:
        return functools.partial(
            apply_receipt, receipt=receipt, wall_time=wall_time, time_s=self.state.time_s
        )

    def _try_delivery(
        self, read: Transaction, request_id: str, receipt: Receipt, modify: _Modify
    ) -> Operation[bool]:
        result = yield read
        stored = packs.find_outcome(result.entries, request_id)
        before = _decode_with_bill(stored, result) if stored else None
        if not (stored and before) or before.has_deferred_usage or before.is_deleted:
            return False
        after, puts = modify(before, _find_pending_values(result, request_id))
        if after != before:
            write = _plan_rewrite(result, after, puts)
            if not (yield write).is_applied:
                return False
            self._count_rewrite(before, after, len(stored.value), write)
        self.delivery_log.record_receipt(before.info, receipt, result.cluster_id)
        return True

    async def erase_outcome(self, outcome: Outcome) -> Erasure:
        """Replace `outcome` with a tombstone, unless it has expired. The caller logs the result."""
        info = outcome.info
        if not (outcome.is_deleted or self.space.has_rewrite_space(info.tenant)):
            raise StoreFullError("the tenant's deletes have used its share until a compaction")
        erasure = Erasure(info.request_id, info.tenant, self.state.cluster_id)
        await self._erase_text(info)
        return erasure

    async def repeat_erasures(self) -> None:
        """Erase what was erased before a restore, the latest first."""
        for log in (self.erasure_logs.own, self.erasure_logs.copies):
            cluster_id = self.state.cluster_id
            if not cluster_id or log.counts_by_cluster[cluster_id] == len(log.entries):
                continue
            undone = [e for e in reversed(log.entries.values()) if e.cluster_id != cluster_id]
            for index in range(0, len(undone), _CONCURRENT_ERASURE_COUNT):
                batch = undone[index : index + _CONCURRENT_ERASURE_COUNT]
                results = await asyncio.gather(*map(self._repeat_erasure, batch))
                if done := list(itertools.compress(batch, results)):
                    await log.record_erasures([e._replace(cluster_id=cluster_id) for e in done])

    async def _repeat_erasure(self, erasure: Erasure) -> bool:
        """Return False while the request is unfinished, because its outcome is still to come."""
        read = Transaction(reads=[keys.RECORD + erasure.request_id.encode()])
        if (await self._store.transact(read)).entries:
            return False
        await self._erase_text(build_unknown_info(erasure.request_id, erasure.tenant))
        return True

    async def _erase_text(self, info: RequestInfo) -> None:
        def erase_text(stored: Outcome, pending: PendingValues) -> tuple[Outcome, Puts]:
            # The receipt of a delivery that preceded the delete may still be on its way.
            puts = []
            if pending.original and pending.original.hold is Hold.RETENTION:
                puts.append(encode_pending_usage(replace(pending.original, hold=Hold.RESUME)))
            return _build_billable_tombstone(stored), puts

        await self._rewrite_outcome(info, erase_text)

    async def _rewrite_outcome(
        self, info: RequestInfo, modify: _Modify, *, is_receipt: bool = False
    ) -> bool:
        """Commit the result of the idempotent `modify`. Return False if it is absent or erased."""
        read = _select_own_keys(info.request_id, info.tenant, is_bulk=True)
        if (is_stored := await self._rewrite_holder(read, info, modify, is_receipt)) is not None:
            return is_stored
        read = _select_outcome(info.request_id, info.tenant, get_pending_keys(info.request_id))
        async with self._pack_locks.setdefault(packs.get_pack_key(info.request_id), asyncio.Lock()):
            return bool(await self._rewrite_holder(read, info, modify, is_receipt))

    async def _rewrite_holder(
        self, read: Transaction, info: RequestInfo, modify: _Modify, is_receipt: bool
    ) -> bool | None:
        """Act as `_rewrite_outcome`, but return None if `read` does not find the outcome."""
        for _ in range(_MAX_CONFLICT_COUNT):
            result = await self._store.transact(read)
            if not (stored := packs.find_outcome(result.entries, info.request_id)):
                return None
            before = _decode_with_bill(stored, result) or build_corrupt_outcome(info)
            after, puts = modify(before, _find_pending_values(result, info.request_id))
            if after == before:
                return not before.is_deleted
            write = _plan_rewrite(result, after, puts)
            # Only these can copy the same bytes many times.
            if is_receipt and (stored.key.startswith(keys.PACK) or after.awaits_receipt):
                if not self.space.has_receipt_space(info.tenant):
                    raise StoreFullError("the tenant's receipts have used its share of rewrites")
                self.space.receipts.add_bytes(info.tenant, sum(len(v) for _, v in write.puts))
            if (await self._store.transact(write)).is_applied:
                self._count_rewrite(before, after, len(stored.value), write)
                return True
        raise StoreUnavailableError(f"{_MAX_CONFLICT_COUNT} other rewrites of a pack came first")

    def _count_rewrite(
        self, before: Outcome, after: Outcome, stored_bytes: int, write: Transaction
    ) -> None:
        """The text of a `store: false` request moves to `delivered_texts` with its delivery."""
        if before.is_deleted:
            return
        info, outcomes, texts = before.info, self.space.outcomes, self.space.delivered_texts
        if after.is_deleted:
            self.space.rewrites.add_bytes(info.tenant, sum(len(value) for _, value in write.puts))
        is_counted = info.is_stored or before.adjustment is not None
        if is_counted and (after.is_deleted or not (info.is_stored or after.adjustment)):
            freed_bytes = stored_bytes - len(encode_value(_build_tombstone(after))) * info.is_stored
            decay = outcomes.compute_decay(info.created_journal_s or 0.0)
            self.space.free_outcome(before.writer_id, info.tenant, round(decay * freed_bytes))
            if not after.is_deleted:
                texts.add_bytes(info.tenant, freed_bytes)
        elif after.is_deleted:
            decay = texts.compute_decay(info.created_journal_s or 0.0)
            texts.add_bytes(info.tenant, -decay * stored_bytes)


def _find_bill_copy(holder: Entry, result: Result) -> Outcome | None:
    """Return the unpacked tombstone under the `TEXT` key `holder`, if it has `open_bill_copy`."""
    if not holder.key.startswith(keys.TEXT):
        return None
    entry = result.find_entry(keys.OUTCOME + holder.key.removeprefix(keys.TEXT))
    tombstone = decode_entry(entry, Outcome) if entry else None
    return tombstone if tombstone and tombstone.open_bill_copy else None


def _decode_with_bill(holder: Entry, result: Result) -> Outcome | None:
    outcome = decode_entry(holder, Outcome)
    if outcome and not outcome.open_bill and (tombstone := _find_bill_copy(holder, result)):
        return replace(outcome, open_bill=tombstone.open_bill_copy)
    return outcome


def _find_pending_values(result: Result, request_id: str) -> PendingValues:
    entries = map(result.find_entry, get_pending_keys(request_id))
    return PendingValues(*[decode_entry(each, PendingUsage) if each else None for each in entries])


def _select_own_keys(request_id: str, tenant: str, *, is_bulk: bool) -> Transaction:
    name = request_id.encode()
    reads = [keys.TEXT + name, keys.OUTCOME + name, *get_pending_keys(request_id)]
    return Transaction(reads=reads, is_bulk=is_bulk, tenant=tenant)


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


def _plan_rewrite(read: Result, outcome: Outcome, usage_puts: Puts) -> Transaction:
    holder, request_id, value = read.entries[0], outcome.info.request_id, encode_value(outcome)
    if holder.key.startswith(keys.PACK):
        if (pack := packs.decode_pack(holder)) is None:
            return Transaction()
        value = encode_value(pack | {request_id: value})
    conditions, puts = [(holder.key, holder.revision)], [(holder.key, value), *usage_puts]
    if (
        tombstone := _find_bill_copy(holder, read)
    ) and tombstone.open_bill_copy != outcome.open_bill:
        key = keys.OUTCOME + request_id.encode()
        conditions.append((key, read.get_revision(key)))
        puts.append((key, encode_value(replace(tombstone, open_bill_copy=outcome.open_bill))))
    if usage_puts:
        conditions += [(key, read.get_revision(key)) for key in get_pending_keys(request_id)]
    return Transaction(conditions, puts, is_quota_exempt=True, tenant=outcome.info.tenant)


def _build_billable_tombstone(outcome: Outcome) -> Outcome:
    """Keep what a receipt needs."""
    tombstone = _build_tombstone(outcome)
    if outcome.adjustment and not outcome.failure:
        return replace(tombstone, adjustment=outcome.adjustment, usage=outcome.usage)
    return replace(
        tombstone, is_usage_deferred=outcome.is_usage_deferred, open_bill=outcome.open_bill
    )


def _build_tombstone(outcome: Outcome) -> Outcome:
    return Outcome(
        replace(outcome.info, api_context=b""),
        outcome.attempt,
        outcome.node_id,
        outcome.finished_at,
        is_deleted=True,
        abandoned_attempts=outcome.abandoned_attempts,
    )
