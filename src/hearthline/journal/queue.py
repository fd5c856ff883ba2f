"""The queue of requests whose bills need an update, in the order of journal time.

Its three kinds of entries are all appended without a read: an outcome's, a router's batch of
deliveries, and a timer of open bills. Reading an entry twice changes no bill.
"""

import asyncio
import bisect
import math
from collections.abc import AsyncIterator, Awaitable, Iterable, Mapping, Sequence
from typing import NamedTuple, Protocol, TypeAlias

from hearthline.archive.closed_bills import ClosedBills
from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.log import KeyEvidence
from hearthline.billing.bills import (
    RESUME_HOLD_S,
    Bill,
    BillStep,
    Payment,
    advance_bill,
    compute_payment,
    compute_spend_change,
)
from hearthline.billing.spend import SpendChange
from hearthline.billing.usage import REFUSED_STATUS, Delivery, OutcomeSummary, UsageRecord
from hearthline.protocol.request_ids import parse_creation_time
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, Entry, KeyRange, Result, Transaction
from hearthline.store.values import Stored, encode_value

Put: TypeAlias = tuple[bytes, bytes]

BULK_KEY_COUNT = 1000
"""The most small values or deletes in one transaction. Their round trips bound a catch-up."""
TEXT_RETENTION_S = 60.0
"""The retention of a `store: false` text after its delivery."""

_NO_DELIVERY = Delivery()
_REQUESTS_PER_STEP = 100
"""About 2 ms of planning."""
_SPARSE_SHARE = 1 / 40
"""The share of a page up to which a read is sparse. The next read then spans twice the time."""
_FIRST_READ_S = 8
"""The span of the first read, in journal time.

It exceeds the interval at which an idle archiver advances its position, and the lag of a router's
journal time.
"""


class Transactor(Protocol):
    def transact(self, transaction: Transaction) -> Awaitable[Result]: ...


class NewOutcome(Stored, frozen=True):
    """What the queue's reader must know about an outcome without decoding it."""

    size_bytes: int
    """The size of the value of the `OUTCOME` key."""
    retention_s: float
    has_text_key: bool = False
    key: KeyEvidence | None = None
    committed_journal_s: float = math.inf
    """An upper bound on the journal time of the commit, from which `retention_s` counts."""


class StoredBill(Stored, frozen=True):
    bill: Bill
    new_outcome: NewOutcome | None = None
    """Set until the bill's first update."""
    timer_s: int = 0
    """The journal time of the queue's entry that leads to the bill's next update."""


class QueuePage(NamedTuple):
    keys: list[bytes]
    deliveries: dict[str, Delivery]
    """Each request's deliveries. They are empty if only an outcome's entry or a timer names it."""
    time_s: int
    """The time of the last entry. Every earlier delivery has been read, so timers use this time."""


class BillUpdate(Stored, frozen=True):
    """The effect of one `QueuePage` on the journal."""

    queue_keys: list[bytes] = []
    bills: dict[str, StoredBill | None] = {}
    """The changed ones by request ID, with None for one that is closed."""
    early_deliveries: dict[str, Delivery | None] = {}
    """The deliveries of unfinished requests, with None for one that a bill has taken over."""
    timers: dict[int, list[str]] = {}
    """Request IDs by journal time."""


class QueuedRequest(NamedTuple):
    """What the journal holds about a request of a `QueuePage`."""

    stored: StoredBill | None
    revision: int
    """The revision of `stored`."""
    early_delivery: Delivery | None
    is_unfinished: bool
    closed_bill: Bill | None = None
    """From the archive, for a delivery that finds neither a bill nor a record."""

    @property
    def is_new(self) -> bool:
        return bool(self.stored and self.stored.new_outcome)


class BillPlan(NamedTuple):
    update: BillUpdate
    usage: list[UsageRecord]
    payments: list[Payment]
    new_outcomes: dict[str, NewOutcome]
    text_expiries: dict[int, list[str]]
    """The new outcomes whose `TEXT` key no delivery has given an expiry, by journal time."""
    spend_changes: list[SpendChange]
    closed_bills: dict[str, Bill]


def format_time_key(prefix: bytes, time_s: float, name: str = "") -> bytes:
    return b"%b%016d/%b" % (prefix, time_s, name.encode(errors="surrogateescape"))


def encode_outcome_entry(request_id: str, time_s: float) -> Put:
    """Return an outcome's queue entry.

    The ID is in the key, so a corrupt value loses no outcome.
    """
    return format_time_key(keys.QUEUE, time_s, request_id), encode_value({})


def encode_deliveries(deliveries: Mapping[str, Delivery], time_s: float, name: str) -> Put:
    """Return a queue entry for at most `PAGE_SIZE` deliveries. `name` must be unique."""
    return format_time_key(keys.QUEUE, time_s, name), encode_value(deliveries)


async def read_queue_pages(
    store: Transactor, position_s: float, late_end_s: float, time_s: float, max_count: int
) -> AsyncIterator[QueuePage]:
    """Yield the entries that are due at `time_s`. The caller deletes each page's before the next.

    etcd visits every key of a range whatever the limit, deleted keys too until a compaction, and
    commits nothing meanwhile. So each read spans only the time that about fills a page. An entry
    that was committed long after `position_s` had passed it is found once it precedes `late_end_s`.
    """
    start_s, duration_s = max(0, math.floor(position_s) - _FIRST_READ_S), _FIRST_READ_S
    end_s, due_end_s = math.floor(position_s) + duration_s, math.floor(time_s) + 1
    late_end_s = min(start_s, math.floor(late_end_s))
    if late_end_s > 0 and (late_entries := await _read_entries(store, 0, late_end_s, limit=1)):
        start_s = parse_time_s(late_entries[0])
        end_s = start_s + duration_s
    while start_s < due_end_s:
        entries = await _read_entries(store, start_s, min(end_s, due_end_s), max_count)
        if entries:
            yield (page := _build_page(entries, max_count))
        if entries and (len(entries) == max_count or len(page.keys) < len(entries)):
            start_s, duration_s = page.time_s, page.time_s - parse_time_s(entries[0]) + 2
            duration_s = min(duration_s, _FIRST_READ_S)
        else:
            is_sparse = len(entries) <= _SPARSE_SHARE * max_count
            start_s, duration_s = end_s, 2 * duration_s if is_sparse else _FIRST_READ_S
        end_s = start_s + duration_s


async def read_queued_requests(
    store: Transactor, page: QueuePage, default_retention_s: float
) -> dict[str, QueuedRequest]:
    """Read the bills of the requests in `page`. `default_retention_s` is for a corrupt bill."""
    request_ids, requests = list(page.deliveries), {}
    found = await _read_request_keys(store, request_ids, (keys.BILL, keys.EARLY_DELIVERY))
    # One transaction, so that a request is seen either as unfinished or with its bill.
    unbilled_ids = [each for each in request_ids if keys.BILL + each.encode() not in found]
    found |= await _read_request_keys(store, unbilled_ids, (keys.BILL, keys.RECORD))
    async for request_id in _iterate_in_steps(request_ids):
        name = request_id.encode()
        bill, early = found.get(keys.BILL + name), found.get(keys.EARLY_DELIVERY + name)
        stored = decode_entry(bill, StoredBill) if bill else None
        if bill and not stored:
            stored = await _replace_corrupt_bill(store, bill, page, default_retention_s)
        delivery = (decode_entry(early, Delivery) or _NO_DELIVERY) if early else None
        revision = bill.revision if bill else ABSENT
        requests[request_id] = QueuedRequest(
            stored, revision, delivery, keys.RECORD + name in found
        )
    return requests


async def add_closed_bills(
    closed_bills: ClosedBills,
    page: QueuePage,
    requests: dict[str, QueuedRequest],
    max_created_at: float,
) -> None:
    """Set `closed_bill` in `requests`. A request after `max_created_at` is too young for one."""

    async def add_closed_bill(request_id: str) -> None:
        bill = await closed_bills.find_bill(request_id)
        requests[request_id] = requests[request_id]._replace(closed_bill=bill)

    late_ids = [
        request_id
        for request_id, each in requests.items()
        if not (each.stored or each.is_unfinished or page.deliveries[request_id].is_empty)
        and (parse_creation_time(request_id) or math.inf) <= max_created_at
    ]
    await map_concurrently(add_closed_bill, late_ids)


async def plan_bill_update(
    page: QueuePage, requests: Mapping[str, QueuedRequest], discarded_ids: Iterable[str]
) -> BillPlan:
    """Apply the deliveries of `page` to their bills.

    Those of `discarded_ids` close without a record.
    """
    plan = BillPlan(BillUpdate(page.keys, dict.fromkeys(discarded_ids)), [], [], {}, {}, [], {})
    async for request_id in _iterate_in_steps(requests):
        stored, _, early_delivery, is_unfinished, closed_bill = requests[request_id]
        delivery = (early_delivery or _NO_DELIVERY).merge(page.deliveries[request_id])
        if is_unfinished and not stored:
            if delivery != (early_delivery or _NO_DELIVERY):
                plan.update.early_deliveries[request_id] = delivery
        elif early_delivery is not None:
            plan.update.early_deliveries[request_id] = None
        if stored and request_id not in plan.update.bills:
            _plan_bill(plan, request_id, stored, delivery, page.time_s)
        elif closed_bill:
            step = advance_bill(closed_bill, delivery, page.time_s, is_archived=True)
            if step.closed_bill:
                _add_step(plan, request_id, closed_bill, delivery, step, is_new=False)
    return plan


def list_update_writes(update: BillUpdate, name: str) -> tuple[list[Put], list[bytes]]:
    """Return the puts and the deletes of `update`. No other update may have `name`."""
    values: dict[bytes, object] = {
        **{keys.BILL + key.encode(): each for key, each in update.bills.items()},
        **{keys.EARLY_DELIVERY + k.encode(): each for k, each in update.early_deliveries.items()},
        **dict.fromkeys(update.queue_keys),
    }
    puts = [
        encode_deliveries(dict.fromkeys(request_ids, _NO_DELIVERY), due_s, name)
        for due_s, request_ids in update.timers.items()
    ]
    puts += [(key, encode_value(value)) for key, value in values.items() if value is not None]
    return puts, [key for key, value in values.items() if value is None]


async def _iterate_in_steps(request_ids: Iterable[str]) -> AsyncIterator[str]:
    """Yield `request_ids`, and let the event loop serve streams before each step."""
    for index, request_id in enumerate(request_ids):
        if not index % _REQUESTS_PER_STEP:
            await asyncio.sleep(0)
        yield request_id


def _add_step(
    plan: BillPlan, request_id: str, bill: Bill, delivery: Delivery, step: BillStep, *, is_new: bool
) -> None:
    record = step.record
    # A batch's line can take several requests, and no client has the ID of a refused one.
    if record and (record.has_counts or not (record.batch_id or record.status == REFUSED_STATUS)):
        plan.usage.append(record)
        if payment := compute_payment(bill, record, delivery.summary):
            plan.payments.append(payment)
    if change := compute_spend_change(bill, step, is_new=is_new):
        plan.spend_changes.append(change)
    if step.closed_bill:
        plan.closed_bills[request_id] = step.closed_bill


def _plan_bill(
    plan: BillPlan, request_id: str, stored: StoredBill, delivery: Delivery, time_s: float
) -> None:
    step = advance_bill(stored.bill, delivery, time_s)
    _add_step(plan, request_id, stored.bill, delivery, step, is_new=bool(stored.new_outcome))
    bill, is_batch_line = step.bill, bool(stored.bill.summary.total.batch_id)
    if new_outcome := stored.new_outcome:
        plan.new_outcomes[request_id] = new_outcome
        if new_outcome.has_text_key and (is_batch_line or not delivery.is_complete):
            closes_s = stored.bill.closes_journal_s
            due_s = math.ceil(time_s + TEXT_RETENTION_S if is_batch_line else closes_s)
            plan.text_expiries.setdefault(due_s, []).append(request_id)
    if not bill:
        plan.update.bills[request_id] = None
        return
    timer_s, due_s = stored.timer_s, math.ceil(bill.due_journal_s)
    if timer_s <= time_s or due_s < timer_s:
        # A timer outlasts its bill, and most new bills are only a moment ahead of their delivery.
        timer_s = min(due_s, math.ceil(time_s + RESUME_HOLD_S)) if new_outcome else due_s
        plan.update.timers.setdefault(timer_s, []).append(request_id)
    if (updated := StoredBill(bill, timer_s=timer_s)) != stored:
        plan.update.bills[request_id] = updated


async def _replace_corrupt_bill(
    store: Transactor, entry: Entry, page: QueuePage, retention_s: float
) -> StoredBill:
    """Keep the value for the operator, and return a bill that yields no record."""
    name = entry.key.removeprefix(keys.BILL)
    copy = keys.CORRUPT + entry.key, entry.value
    write = Transaction(puts=[copy], reads=[keys.OUTCOME + name], is_quota_exempt=True)
    outcomes = (await store.transact(write)).entries
    usage = UsageRecord(name.decode(errors="replace"), "", "", None, 0.0, "")
    bill = Bill(OutcomeSummary(usage), page.time_s + TEXT_RETENTION_S, first_record=usage)
    if not outcomes:
        return StoredBill(bill)
    return StoredBill(bill, NewOutcome(len(outcomes[0].value), retention_s, has_text_key=True))


def _build_page(entries: Sequence[Entry], max_count: int) -> QueuePage:
    """Take the first `entries`, with up to `max_count` requests, but at least one entry.

    A page ends with a whole second if it can. Most deliveries share the second of their outcome,
    and in another page they would repeat its reads and writes.
    """
    if len(entries) == max_count:
        end_index = bisect.bisect_left(entries, parse_time_s(entries[-1]), key=parse_time_s)
        entries = entries[: end_index or None]
    queue_keys: list[bytes] = []
    deliveries: dict[str, Delivery] = {}
    for entry in entries:
        batch = decode_entry(entry, dict[str, Delivery])
        batch = batch or {entry.key.split(b"/", 2)[2].decode(errors="replace"): _NO_DELIVERY}
        if (
            queue_keys
            and len(deliveries) + sum(each not in deliveries for each in batch) > max_count
        ):
            break
        queue_keys.append(entry.key)
        for request_id, delivery in batch.items():
            deliveries[request_id] = deliveries.get(request_id, _NO_DELIVERY).merge(delivery)
    return QueuePage(queue_keys, deliveries, parse_time_s(entries[len(queue_keys) - 1]))


async def _read_request_keys(
    store: Transactor, request_ids: Sequence[str], prefixes: Sequence[bytes]
) -> dict[bytes, Entry]:
    async def read_keys(index: int) -> Result:
        names = [each.encode() for each in request_ids[index : index + BULK_KEY_COUNT]]
        reads = [each + name for name in names for each in prefixes]
        return await store.transact(Transaction(reads=reads, is_bulk=True))

    results = await map_concurrently(read_keys, range(0, len(request_ids), BULK_KEY_COUNT))
    return {entry.key: entry for result in results for entry in result.entries}


async def _read_entries(store: Transactor, start_s: int, end_s: int, limit: int) -> Sequence[Entry]:
    start, end = (format_time_key(keys.QUEUE, each) for each in (start_s, end_s))
    read = Transaction(reads=[KeyRange(start, end, limit)], is_bulk=True)
    return (await store.transact(read)).entries


def parse_time_s(entry: Entry) -> int:
    return int(entry.key.split(b"/")[1])
