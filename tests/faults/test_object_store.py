"""Streams, with or without a key, do not depend on the object store."""

import json

from tests.support.bench import (
    LOOPBACK,
    assert_accepted_requests_completed,
    run_bench,
    write_scenario,
)
from tests.support.commands import run_hearthline

METROS = [{"name": "m", "nodes": 5, "routers": 2, "journal_replicas": 1}]


def write_outage_scenario(directory, action, outage_s):
    """Each router restarts during the outage, and the store returns before the last fetches."""
    events = [
        {"at_s": 1, "action": action, "role": "object_store", "for_s": outage_s},
        {"at_s": 2, "action": "drain", "role": "router", "share": 1, "over_s": 20, "for_s": 1},
    ]
    clients = {"idempotency_key_share": 0.5, "max_retries": 2}
    keys = {"duration_s": outage_s + 3, "metros": METROS, "events": events, "clients": clients}
    return write_scenario(directory, 3, **keys)


def test_requests_complete_while_the_store_is_silent(tmp_path):
    path = write_outage_scenario(tmp_path, "pause", 20)
    report, history = run_bench(path, *LOOPBACK, "--homes-per-process", 5)
    assert_accepted_requests_completed(report)
    assert report["accepted"] == len(history.requests)
    assert report["unexpected_exits"] == []


def test_simulated_requests_complete_through_a_long_outage(tmp_path):
    path, report_path = write_outage_scenario(tmp_path, "kill", 300), tmp_path / "report.json"
    result = run_hearthline("simulate", path, "--report", report_path)
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads(report_path.read_text())
    assert_accepted_requests_completed(report)
    assert report["accepted"] == report["offered"] > 800
