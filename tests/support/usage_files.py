"""Exported usage files, written without a journal."""

import json

from hearthline.billing.usage import UsageRecord
from hearthline.cli._usage_file import open_usage_file
from hearthline.cli._usage_totals import read_rows
from hearthline.router.admin.schema import UsagePage


def build_page(indexes, cursor, journal_id="1", **fields):
    records = [
        UsageRecord(f"req_denver_{index:04}", "acme", "model", "home", 1.0, "completed", 5, 5)
        for index in indexes
    ]
    return UsagePage("denver", records, cursor, has_more=False, journal_id=journal_id, **fields)


def append_page(path, page, is_acknowledging=True):
    with open_usage_file(path) as usage_file:
        usage_file.append_page(page, is_acknowledging=is_acknowledging)


def write_legacy_file(path, indexes, cursor):
    append_page(path, build_page(indexes, cursor))
    checkpoint = {"size_bytes": path.stat().st_size, "cursors": {"denver": cursor}}
    path.with_name(f"{path.name}.checkpoint").write_text(json.dumps(checkpoint))


def export_after_restore(path, page):
    """Return the warnings."""
    with open_usage_file(path) as usage_file:
        usage_file.reset_cursor(page.metro)
        usage_file.append_page(page)
        return "\n".join(usage_file.take_warnings())


def read_indexes(path):
    return [int(row.request_id[-4:]) for row in read_rows(path)]
