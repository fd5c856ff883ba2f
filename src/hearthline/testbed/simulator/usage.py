"""Reads the usage of a simulated fleet from its stores, without a router."""

import math

from hearthline.billing.bills import advance_bill
from hearthline.billing.usage import Delivery, UsageRecord
from hearthline.journal.batches import decode_usage_batch
from hearthline.journal.queue import StoredBill
from hearthline.store import keys
from hearthline.store.values import decode_value
from hearthline.testbed.simulator.cluster import SimulatedCluster


def list_written_usage(cluster: SimulatedCluster, metro: str) -> list[UsageRecord]:
    """Return the records that an export of `metro` would yield now."""
    entries = sorted(cluster.journals[metro].database.entries.items())
    batches = (
        decode_usage_batch(each) for key, each in entries if key.startswith(keys.USAGE_BATCH)
    )
    return [record for batch in batches if batch for record in batch.records]


def predict_usage(cluster: SimulatedCluster) -> dict[str, list[UsageRecord]]:
    """Return each request's records once every bill has closed, without any further delivery."""
    usage: dict[str, list[UsageRecord]] = {}
    for metro, journal in cluster.journals.items():
        records, bills = list_written_usage(cluster, metro), {}
        deliveries: dict[str, Delivery] = {}
        for key, entry in journal.database.entries.items():
            name, batch = key.partition(b"/")[2].decode(errors="replace"), {}
            if key.startswith(keys.BILL):
                bills[name] = decode_value(entry.value, StoredBill).bill
            elif key.startswith(keys.EARLY_DELIVERY):
                batch = {name: decode_value(entry.value, Delivery)}
            elif key.startswith(keys.QUEUE):
                batch = decode_value(entry.value, dict[str, Delivery])
            for request_id, delivery in batch.items():
                deliveries[request_id] = deliveries.get(request_id, Delivery()).merge(delivery)
        for request_id, bill in bills.items():
            if record := advance_bill(
                bill, deliveries.get(request_id, Delivery()), math.inf
            ).record:
                records.append(record)
        for record in records:
            usage.setdefault(record.request_id, []).append(record)
    return usage
