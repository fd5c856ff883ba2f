"""More work than the homes or the journal can hold."""

import pytest

from tests.support.bench import (
    LOOPBACK,
    assert_accepted_requests_completed,
    assert_service_recovered,
    run_bench,
    write_scenario,
)


@pytest.mark.exclusive
def test_herd_and_overload_are_refused_and_never_queued(tmp_path):
    """The burst meets stale reports of an idle home, whose power has just returned."""
    path = write_scenario(
        tmp_path,
        3,
        bursts=({"at_s": 2, "count": 60}, {"at_s": 3, "count": 100, "over_s": 4, "tenant": "hot"}),
        duration_s=14,
        metros=[{"name": "m", "nodes": 4, "routers": 4, "journal_replicas": 1}],
        events=[{"at_s": 0, "action": "reclaim", "for_s": 1}],
    )
    report, history = run_bench(path, *LOOPBACK, "--homes-per-process", 4)
    assert_accepted_requests_completed(report)
    assert_service_recovered(history)
    assert report["per_second"][2]["busy"] > 0
    assert report["per_tenant"]["hot"]["busy"] > 0
    assert report["failed"] == 0


def test_full_journal_refuses_requests_until_outcomes_expire(tmp_path):
    path = write_scenario(
        tmp_path,
        2,
        bursts=({"at_s": 0, "count": 120, "over_s": 5},),
        duration_s=20,
        metros=[{"name": "m", "nodes": 10, "routers": 2, "journal_replicas": 1}],
        journal={"quota_bytes": 200_000, "retention_s": 5, "stored_retention_s": 5},
    )
    report, history = run_bench(path, *LOOPBACK, "--homes-per-process", 10)
    assert report["accepted"] == report["completed"]
    assert set(report["failure_codes"]) == {"journal_unavailable"}
    assert_service_recovered(history)
