"""Rebuilds the open bills that a recovered journal has lost, from the end of the archive's log.

Each change of a bill is in a log entry, so the last entry that names a bill has its state.
"""

import math
from collections.abc import Awaitable, Callable, Iterable

from msgspec.structs import replace

from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.archive.encoding import DamagedObjectError
from hearthline.billing.bills import RESUME_HOLD_S, Bill
from hearthline.billing.usage import LOST_STATUS, Delivery
from hearthline.journal.queue import (
    BillUpdate,
    QueuePage,
    StoredBill,
    Transactor,
    read_queued_requests,
)
from hearthline.store import keys

MAX_SCANNED_ENTRIES = 256
"""Bounds the duration of a recovery. A busy metro writes these in about eight minutes."""


async def list_open_bills(
    read_update: Callable[[int], Awaitable[tuple[BillUpdate, float]]],
    end_number: int,
    time_s: float,
) -> dict[str, Bill]:
    """Return the bills that are open after the entry before `end_number`, with new journal times.

    `read_update` returns an entry's update, and what its journal times lack of the new journal's.
    The scan ends at a damaged or deleted entry, because that may have closed an earlier one's bill.
    """

    async def try_read(number: int) -> tuple[BillUpdate, float] | None:
        try:
            return await read_update(number)
        except DamagedObjectError:
            return None

    bills: dict[str, Bill] = {}
    seen_ids: set[str] = set()
    numbers = range(end_number - 1, -1, -1)[:MAX_SCANNED_ENTRIES]
    for start in range(0, len(numbers), MAX_CONCURRENT_CALLS):
        group = numbers[start : start + MAX_CONCURRENT_CALLS]
        for result in await map_concurrently(try_read, group):
            if not result:
                return bills
            update, offset_s = result
            for request_id, stored in update.bills.items():
                if stored and request_id not in seen_ids:
                    bills[request_id] = _shift_bill(stored.bill, offset_s, time_s)
            seen_ids.update(update.bills)
    return bills


def list_record_keys(request_ids: Iterable[str]) -> list[bytes]:
    """Return the keys by which a backup holds requests as unfinished, although they have bills.

    Deleting them first keeps an adopter from replacing such a bill with that of a lost request.
    """
    prefixes = keys.RECORD, keys.WORK, keys.ABANDONED_OUTPUTS
    return [prefix + each.encode() for each in request_ids for prefix in prefixes]


async def plan_restoration(
    store: Transactor, bills: dict[str, Bill], stale_revision: int, time_s: float
) -> tuple[BillUpdate, list[bytes]]:
    """Return the update that writes `bills`, and the keys of the outcomes that it discards.

    It replaces a backup's bill up to `stale_revision`, and that of a request which counted as lost.
    The archive has the outcome of each.
    """
    due_s = math.ceil(time_s)
    page = QueuePage([], dict.fromkeys(bills, Delivery()), due_s)
    requests = await read_queued_requests(store, page, 0.0)
    request_ids = [
        request_id
        for request_id, each in requests.items()
        if (each.revision <= stale_revision or (each.stored and _is_lost(each.stored.bill)))
        and not _is_lost(bills[request_id])
    ]
    update = BillUpdate(
        bills={each: StoredBill(bills[each], timer_s=due_s) for each in request_ids},
        timers={due_s: request_ids} if request_ids else {},
    )
    names = [each.encode() for each in request_ids if requests[each].is_new]
    return update, [prefix + name for name in names for prefix in (keys.OUTCOME, keys.TEXT)]


def _is_lost(bill: Bill) -> bool:
    return bill.summary.total.status == LOST_STATUS


def _shift_bill(bill: Bill, offset_s: float, time_s: float) -> Bill:
    """No bill closes before the receipts that have waited for the recovery are read."""
    hold_ends_s = bill.hold_ends_journal_s
    return replace(
        bill,
        closes_journal_s=max(bill.closes_journal_s + offset_s, time_s + RESUME_HOLD_S),
        hold_ends_journal_s=None if hold_ends_s is None else hold_ends_s + offset_s,
    )
