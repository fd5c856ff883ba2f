"""Reads the usage of a simulated fleet from its stores, without a router."""

import math

from hearthline.archive.encoding import decode_object
from hearthline.archive.log import LogEntry
from hearthline.billing.bills import advance_bill
from hearthline.billing.usage import REFUSED_STATUS, Delivery, UsageRecord
from hearthline.journal.archive_position import ArchivePosition
from hearthline.journal.archiver import JournalUpdate
from hearthline.journal.queue import BillUpdate, StoredBill
from hearthline.store import keys
from hearthline.store.values import decode_value
from hearthline.testbed.simulator.cluster import SimulatedCluster


def list_written_usage(cluster: SimulatedCluster, metro: str) -> list[UsageRecord]:
    """Return the records that an export of `metro` would yield now."""
    return [record for entry in _read_log(cluster, metro).values() for record in entry.usage]


def predict_usage(cluster: SimulatedCluster) -> dict[str, list[UsageRecord]]:
    """Return each request's records once every bill has closed, without any further delivery."""
    usage: dict[str, list[UsageRecord]] = {}
    for metro, journal in cluster.journals.items():
        records, bills = list_written_usage(cluster, metro), {}
        deliveries: dict[str, Delivery] = {}
        for key, entry in journal.database.entries.items():
            name, batch = key.partition(b"/")[2].decode(errors="replace"), {}
            if key.startswith(keys.BILL):
                bills[name] = decode_value(entry.value, StoredBill)
            elif key.startswith(keys.EARLY_DELIVERY):
                batch = {name: decode_value(entry.value, Delivery)}
            elif key.startswith(keys.QUEUE):
                batch = decode_value(entry.value, dict[str, Delivery])
            for request_id, delivery in batch.items():
                deliveries[request_id] = deliveries.get(request_id, Delivery()).merge(delivery)
        update = _find_unapplied_update(cluster, metro)
        for request_id, early in update.early_deliveries.items():
            if early:
                deliveries[request_id] = deliveries.get(request_id, Delivery()).merge(early)
        for request_id, stored in (bills | update.bills).items():
            if not stored:
                continue
            delivery = deliveries.get(request_id, Delivery())
            record = advance_bill(stored.bill, delivery, math.inf).record
            if record and record.status != REFUSED_STATUS:
                records.append(record)
        for record in records:
            usage.setdefault(record.request_id, []).append(record)
    return usage


def _read_log(cluster: SimulatedCluster, metro: str) -> dict[int, LogEntry]:
    return {
        int(path.rpartition("/")[2]): decode_object(path, stored.data, LogEntry)
        for path, stored in sorted(cluster.object_service.database.objects.items())
        if path.startswith(f"log/{metro}/")
    }


def _find_unapplied_update(cluster: SimulatedCluster, metro: str) -> BillUpdate:
    """Return the update of the newest log entry, unless the journal has applied all of it."""
    stored = cluster.journals[metro].database.entries.get(keys.ARCHIVE_POSITION)
    number = decode_value(stored.value, ArchivePosition).next_number if stored else 0
    if not ((entry := _read_log(cluster, metro).get(number)) and entry.journal_update):
        return BillUpdate()
    return decode_object(metro, entry.journal_update, JournalUpdate).bills
