"""Journal replicas that fail under load. tests/journal has the supervisor's finer cases."""

import pytest

from tests.support.bench import (
    LOOPBACK,
    assert_accepted_requests_completed,
    assert_service_recovered,
    run_bench,
    write_scenario,
)


def run_journal_events(directory, replica_count, duration_s, events):
    metros = [{"name": "m", "nodes": 3, "routers": 2, "journal_replicas": replica_count}]
    path = write_scenario(directory, 4, duration_s=duration_s, metros=metros, events=events)
    report, history = run_bench(path, *LOOPBACK, "--homes-per-process", 3)
    assert_accepted_requests_completed(report)
    assert_service_recovered(history)
    assert report["unexpected_exits"] == []
    return report


def test_five_replicas_lose_nothing_with_an_old_and_an_empty_disk(tmp_path):
    events = [
        {"at_s": 1, "action": "pause", "role": "journal_leader", "for_s": 1.5},
        {"at_s": 4, "action": "kill", "role": "journal_leader", "for_s": 1, "restart_disk": "old"},
        {
            "at_s": 6,
            "action": "kill",
            "role": "journal_leader",
            "for_s": 1,
            "restart_disk": "empty",
        },
    ]
    report = run_journal_events(tmp_path, 5, 12, events)
    assert report["restarted_streams"] == 0


@pytest.mark.exclusive
def test_three_replicas_recover_from_a_lost_majority_without_an_operator(tmp_path):
    events = [
        {"at_s": 1, "action": "kill", "role": "journal", "count": 3, "for_s": 2},
        {"at_s": 12, "action": "kill", "role": "journal", "for_s": 2},
        {"at_s": 12, "action": "kill", "role": "journal"},
    ]
    report = run_journal_events(tmp_path, 3, 24, events)
    assert all(figures["refusal_count"] for figures in report["per_event"])
    assert set(report["failure_codes"]) == {"journal_unavailable"}
