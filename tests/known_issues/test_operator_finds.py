"""Bugs in the operator's and homeowner's tools. `journal/bugs/` has a file for each ID."""

import contextlib
import math

import pytest

from hearthline.cli._usage_file import open_usage_file
from hearthline.cli._usage_totals import read_rows
from hearthline.config import ConfigError, load_config
from hearthline.journal.records import UsageRecord
from hearthline.router.admin.schema import UsagePage
from hearthline.router.config import TenantConfig


def build_page(metro, indexes, next_cursor=1):
    records = [
        UsageRecord(f"req_denver_{index:04}", "acme", "model", "home", 1.0, "completed", 5, 5)
        for index in indexes
    ]
    return UsagePage(metro, records, next_cursor, has_more=False, journal_id="1")


def append_page(path, page):
    with open_usage_file(path) as usage_file:
        usage_file.append_page(page)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K233: no check of a backup's metro")
def test_backup_of_another_metro_repeats_no_usage_record(tmp_path):
    append_page(path := tmp_path / "usage.jsonl", build_page("denver", [1]))
    with contextlib.suppress(ConfigError), open_usage_file(path) as usage_file:
        usage_file.reset_cursor("boulder")
        usage_file.append_page(build_page("boulder", [1]))
    assert len(list(read_rows(path))) == 1


def test_infinite_rate_limit_is_refused_or_not_stored():
    with contextlib.suppress(ConfigError):
        table = {"name": "acme", "key_hashes": [], "requests_per_s": math.inf}
        assert math.isfinite(load_config(None, TenantConfig, table).requests_per_s or 0)
