"""Reduces the records that a restored journal yields again to what has not been exported yet.

A request has a first record and at most one adjustment, which ends its bill. Two histories of the
journal can divide the same total differently between the two.
"""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from hearthline.billing.usage import NEVER_FETCHED_STATUS, UsageRecord

_ADJUSTABLE_STATUSES = ("completed", NEVER_FETCHED_STATUS, "request_cancelled", "output_too_large")


def remove_repeats(
    records: Sequence[UsageRecord],
    exported: Iterable[UsageRecord],
    excesses: dict[str, UsageRecord],
) -> list[UsageRecord]:
    """Return the records to append, given the `exported` ones of the same requests.

    `excesses` is updated. By request ID, it has the counts by which the exported first record
    exceeds that of the restored journal, and which its adjustment would therefore repeat.
    """
    first_records, adjusted_ids = {}, set()
    for record in exported:
        if record.is_adjustment:
            adjusted_ids.add(record.request_id)
        else:
            first_records[record.request_id] = record
    new_records = []
    for record in records:
        request_id = record.request_id
        if request_id in adjusted_ids:
            continue
        if not (first := first_records.get(request_id)):
            new_records.append(record)
            continue
        if record.is_adjustment:
            remainder = record.add_counts(excesses.get(request_id) or first.clear_counts(""), -1)
        else:
            excess, remainder = first.add_counts(record, -1), record.add_counts(first, -1)
            if excess.has_counts and record.status in _ADJUSTABLE_STATUSES:
                excesses[request_id] = excess
        if remainder.has_counts:
            adjusted_ids.add(request_id)
            new_records.append(replace(remainder, is_adjustment=True))
    return new_records
