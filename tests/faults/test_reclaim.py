"""Power cuts under load, also in homes whose agent, panel or engine does not cooperate."""

import pytest

from tests.support.bench import (
    LOOPBACK,
    assert_accepted_requests_completed,
    run_bench,
    write_scenario,
)


def test_work_stops_in_time_and_moves(tmp_path):
    events = [
        {"at_s": 2, "action": "reclaim", "share": 0.5, "over_s": 1, "for_s": 4},
        {"at_s": 2, "action": "reclaim", "count": 1, "budget_fraction": 0.25, "for_s": 4},
        {"at_s": 8, "action": "silence_panel", "count": 2, "for_s": 4},
        {"at_s": 9, "action": "pause", "role": "agent", "for_s": 6},
        {"at_s": 9, "action": "reclaim", "same_targets": True, "for_s": 6},
        {"at_s": 13, "action": "kill", "role": "agent", "for_s": 4},
        {"at_s": 13, "action": "reclaim", "same_targets": True, "for_s": 4},
    ]
    metros = [{"name": "m", "nodes": 6}]
    path = write_scenario(tmp_path, 7, duration_s=16, metros=metros, events=events)
    report, _ = run_bench(path, *LOOPBACK)
    assert_accepted_requests_completed(report)
    assert report["moved"] > 0
    assert report["reachable_duplicate_generations"] == 0
    assert report["per_event"][0]["return_p50_s"] is not None
    assert report["unexpected_exits"] == []


@pytest.mark.parametrize("duration", [{}, {"for_s": 3}], ids=["lasting", "power returns"])
def test_engine_that_ignores_cancels_stops_in_time(tmp_path, duration):
    path = write_scenario(
        tmp_path,
        7,
        duration_s=4,
        metros=[{"name": "m", "nodes": 4, "journal_replicas": 1}],
        engines={"ignore_cancels_share": 1},
        events=[{"at_s": 3, "action": "reclaim", "share": 0.5, **duration}],
    )
    report, _ = run_bench(path, *LOOPBACK)
    assert_accepted_requests_completed(report)
    assert report["moved"] > 0
    assert report["duplicate_generations"] == 0
