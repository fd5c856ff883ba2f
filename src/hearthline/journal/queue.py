"""The queue of requests whose bills need an update, in the order of journal time.

Its three kinds of entries are all appended without a read: an outcome's, a router's batch of
deliveries, and a timer of open bills. Reading an entry twice changes no bill.
"""

import asyncio
import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple, TypeAlias

from hearthline.billing.bills import Bill, advance_bill
from hearthline.billing.usage import Delivery, UsageRecord
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, KeyRange, Store, Transaction
from hearthline.store.scans import PAGE_SIZE, SLICE_DURATION_S
from hearthline.store.values import Stored, encode_value

Put: TypeAlias = tuple[bytes, bytes]

_NO_DELIVERY = Delivery()


class NewOutcome(Stored, frozen=True):
    """What the queue's reader must know about an outcome without decoding it."""

    has_text_key: bool = False
    has_history: bool = False
    idempotency_hash: bytes = b""


class StoredBill(Stored, frozen=True):
    bill: Bill
    new_outcome: NewOutcome | None = None
    """Set until the bill's first update."""


class QueuePage(NamedTuple):
    keys: list[bytes]
    deliveries: dict[str, Delivery]
    """By request ID. It is empty for a request that only an outcome's entry or a timer names."""
    time_s: int
    """Of the last entry. Every earlier delivery has been read, so timers are judged by this."""
    next_start_s: int | None
    """Where the due entries continue."""


class BillUpdate(Stored, frozen=True):
    """The effect of one `QueuePage` on the journal."""

    queue_keys: list[bytes] = []
    usage: list[UsageRecord] = []
    bills: dict[str, Bill | None] = {}
    """The changed ones by request ID, with None for one that is closed."""
    early_deliveries: dict[str, Delivery | None] = {}
    """Of unfinished requests, with None for one that a bill has taken over."""
    timers: dict[int, list[str]] = {}
    """Request IDs by journal time."""


class BillPlan(NamedTuple):
    update: BillUpdate
    new_outcomes: dict[str, NewOutcome]
    undelivered_ids: list[str]
    """Of the new outcomes whose `TEXT` key no delivery has given an expiry yet."""


def format_time_key(prefix: bytes, time_s: float, name: str = "") -> bytes:
    return b"%b%016d/%b" % (prefix, time_s, name.encode(errors="surrogateescape"))


def encode_outcome_entry(request_id: str, time_s: float) -> Put:
    """The ID is in the key, so that a corrupt value does not lose the outcome."""
    return format_time_key(keys.QUEUE, time_s, request_id), encode_value({})


def encode_deliveries(deliveries: Mapping[str, Delivery], time_s: float, name: str) -> Put:
    """`name` must be unique. At most `PAGE_SIZE` deliveries fit one entry."""
    return format_time_key(keys.QUEUE, time_s, name), encode_value(deliveries)


async def find_queue_start(store: Store, time_s: float, start_s: int = 0) -> int | None:
    """Return the time of the oldest entry from `start_s` that is due at `time_s`.

    etcd visits every key of the range, so a backlog is read with `read_queue_page` instead.
    """
    if start_s > time_s:
        return None
    entries = await _read_entries(store, start_s, math.floor(time_s) + 1, limit=1)
    return _parse_time_s(entries[0]) if entries else None


async def read_queue_page(store: Store, start_s: int, time_s: float, max_count: int) -> QueuePage:
    """Read due entries from `start_s`, with up to `max_count` requests, but at least one entry."""
    end_s = math.floor(min(start_s + SLICE_DURATION_S, time_s + 1))
    entries = await _read_entries(store, start_s, end_s, max_count)
    queue_keys: list[bytes] = []
    deliveries: dict[str, Delivery] = {}
    for entry in entries:
        batch = decode_entry(entry, dict[str, Delivery])
        batch = batch or {entry.key.split(b"/", 2)[2].decode(errors="replace"): _NO_DELIVERY}
        if queue_keys and len(deliveries) + len(batch) > max_count:
            break
        queue_keys.append(entry.key)
        for request_id, delivery in batch.items():
            deliveries[request_id] = deliveries.get(request_id, _NO_DELIVERY).merge(delivery)
    last_s = _parse_time_s(entries[len(queue_keys) - 1]) if entries else start_s
    if len(queue_keys) < len(entries) or len(entries) == max_count:
        return QueuePage(queue_keys, deliveries, last_s, last_s)
    return QueuePage(queue_keys, deliveries, last_s, await find_queue_start(store, time_s, end_s))


async def plan_bill_update(store: Store, page: QueuePage) -> BillPlan:
    """Read the bills that `page` names. The plan is valid until any other update is applied."""
    plan, request_ids = BillPlan(BillUpdate(page.keys), {}, []), list(page.deliveries)
    for index in range(0, len(request_ids), PAGE_SIZE):
        chunk = request_ids[index : index + PAGE_SIZE]
        # One transaction, so that a request is seen either as unfinished or with its bill.
        prefixes = keys.BILL, keys.EARLY_DELIVERY, keys.RECORD
        reads = [prefix + request_id.encode() for request_id in chunk for prefix in prefixes]
        result = await store.transact(Transaction(reads=reads, is_bulk=True))
        entries = {entry.key: entry for entry in result.entries}
        corrupt_entries = [
            entry
            for request_id in chunk
            if (entry := _plan_request(plan, request_id, page, entries))
        ]
        await _save_corrupt_entries(store, corrupt_entries)
    return plan


def list_update_writes(update: BillUpdate, name: str) -> tuple[list[Put], list[bytes]]:
    """Return the puts and the deletes of `update`. No other update may have `name`."""
    bills = {key: bill and StoredBill(bill) for key, bill in update.bills.items()}
    values: dict[bytes, object] = {
        **{keys.BILL + key.encode(): each for key, each in bills.items()},
        **{keys.EARLY_DELIVERY + k.encode(): each for k, each in update.early_deliveries.items()},
        **dict.fromkeys(update.queue_keys),
    }
    puts = [(key, encode_value(value)) for key, value in values.items() if value is not None]
    for due_s, request_ids in update.timers.items():
        puts.append(encode_deliveries(dict.fromkeys(request_ids, _NO_DELIVERY), due_s, name))
    return puts, [key for key, value in values.items() if value is None]


def _plan_request(
    plan: BillPlan, request_id: str, page: QueuePage, entries: Mapping[bytes, Entry]
) -> Entry | None:
    """Add one request to `plan`. Return its bill's entry if that is corrupt."""
    update, name, delivery = plan.update, request_id.encode(), page.deliveries[request_id]
    early_entry, bill_entry = entries.get(keys.EARLY_DELIVERY + name), entries.get(keys.BILL + name)
    early_delivery = (decode_entry(early_entry, Delivery) if early_entry else None) or _NO_DELIVERY
    delivery = early_delivery.merge(delivery)
    if not bill_entry:  # If it has no record either, its bill is closed.
        if keys.RECORD + name in entries and delivery != early_delivery:
            update.early_deliveries[request_id] = delivery
        return None
    if early_entry:
        update.early_deliveries[request_id] = None
    if not (stored := decode_entry(bill_entry, StoredBill)):
        update.bills[request_id] = None
        plan.new_outcomes[request_id] = NewOutcome(has_text_key=True)
        plan.undelivered_ids.append(request_id)
        return bill_entry
    bill, record = advance_bill(stored.bill, delivery, page.time_s)
    if record:
        update.usage.append(record)
    if new_outcome := stored.new_outcome:
        plan.new_outcomes[request_id] = new_outcome
        if new_outcome.has_text_key and not delivery.is_complete:
            plan.undelivered_ids.append(request_id)
    if new_outcome or bill != stored.bill:
        update.bills[request_id] = bill
    if bill and (new_outcome or bill.due_journal_s != stored.bill.due_journal_s):
        update.timers.setdefault(math.ceil(bill.due_journal_s), []).append(request_id)
    return None


async def _save_corrupt_entries(store: Store, entries: Iterable[Entry]) -> None:
    copies = [(keys.CORRUPT + entry.key, entry.value) for entry in entries]
    writes = [Transaction(puts=[copy], is_quota_exempt=True) for copy in copies]
    await asyncio.gather(*map(store.transact, writes))


async def _read_entries(store: Store, start_s: int, end_s: int, limit: int) -> Sequence[Entry]:
    start, end = (format_time_key(keys.QUEUE, each) for each in (start_s, end_s))
    read = Transaction(reads=[KeyRange(start, end, limit)], is_bulk=True)
    return (await store.transact(read)).entries


def _parse_time_s(entry: Entry) -> int:
    return int(entry.key.split(b"/")[1])
