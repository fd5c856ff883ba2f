"""Routers that crash, hang and restart under load."""

from tests.support.bench import (
    LOOPBACK,
    assert_accepted_requests_completed,
    run_bench,
    write_scenario,
)


def test_running_attempts_are_adopted_and_not_regenerated(tmp_path):
    events = [
        {"at_s": 2, "action": "kill", "role": "router", "for_s": 1},
        {"at_s": 7, "action": "pause", "role": "router", "for_s": 4},
        {"at_s": 12, "action": "drain", "role": "router", "share": 1, "over_s": 12, "for_s": 1},
    ]
    metros = [{"name": "m", "nodes": 5, "routers": 3, "journal_replicas": 1}]
    path = write_scenario(tmp_path, 6, duration_s=21, metros=metros, events=events)
    report, _ = run_bench(path, *LOOPBACK, "--homes-per-process", 5)
    assert_accepted_requests_completed(report)
    assert sum(figures["interrupted_streams"] for figures in report["per_event"]) > 0
    assert sum(figures["adoption_count"] for figures in report["per_event"]) > 0
    assert [figures["regenerated_streams"] for figures in report["per_event"]] == [0, 0, 0]
    assert report["restarted_streams"] == 0
    assert report["unexpected_exits"] == []
