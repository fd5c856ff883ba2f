"""The report's figures for each event, and the choice of an earlier event's targets."""

import msgspec
import pytest

from hearthline.testbed.history import FaultRecord, History
from hearthline.testbed.report.figures import build_report
from tests.support.histories import (
    NODE_ID,
    create_error,
    create_plan,
    create_record,
    create_refusal,
    create_run,
    create_stream,
)


def measure_event(event, target_id, gray_share=0, **records):
    """Return the figures of `event`, which is applied at 10.5 s and undone at 20 s."""
    plan = create_plan(
        metros=[{"name": "m", "nodes": 1}],
        links={"gray_share": gray_share},
        events=[{"at_s": 10, "for_s": 10, **event}],
    )
    faults = [FaultRecord("set_budget", "node", target_id, at, at) for at in (10.5, 20)]
    return build_report(plan, History(0, faults=faults, **records))["per_event"][0]


@pytest.mark.parametrize(("budget_fraction", "expected_s"), [(0, 2.0), (0.4, 1.0), (1, 0.0)])
def test_stop_time_ends_when_the_work_fits_the_budget(budget_fraction, expected_s):
    runs = [create_run(9, 11.5), create_run(10.75, 12.5), create_run(23, 24)]
    event = {"action": "reclaim", "budget_fraction": budget_fraction}
    figures = measure_event(event, NODE_ID, engine_runs=runs)
    assert figures["stop_max_s"] == expected_s
    assert (figures["last_start_s"], figures["return_max_s"]) == (0.25, 3)


@pytest.mark.parametrize(
    ("action", "gray_share", "expected_s"),
    [("degrade_link", 0, 3), ("degrade_link", 1, None), ("reclaim", 1, 3)],
)
def test_return_time_omits_only_a_link_that_never_heals(action, gray_share, expected_s):
    runs = [create_run(23, 24)]
    figures = measure_event({"action": action}, NODE_ID, gray_share, engine_runs=runs)
    assert figures["return_max_s"] == expected_s


@pytest.mark.parametrize("run_count", [1, 2])
def test_resume_time_counts_from_the_later_of_the_fault_and_the_last_token(run_count):
    record = create_record(
        create_stream(end=4, result="broken", last_token_at=10.4),
        create_stream(start=4, kind="resume", requested_sequence=4, first_token_at=13.0),
    )
    runs = [create_run()] * run_count
    event = {"action": "kill", "role": "router"}
    figures = measure_event(event, "m-router-0", requests=[record], engine_runs=runs)
    assert (figures["interrupted_streams"], figures["resume_max_s"]) == (1, 2.5)
    assert figures["regenerated_streams"] == run_count - 1
    expected = (1, 2.5) if run_count == 1 else (0, None)
    assert (figures["adoption_count"], figures["adoption_max_s"]) == expected


def test_journal_has_recovered_after_its_last_refusal():
    refusals = [
        create_error("submit", 503, "journal_unavailable", started_at=at - 0.5, ended_at=at)
        for at in (5, 12, 22)
    ]
    record = create_record(*refusals, request_id=None, acknowledged_at=None)
    event = {"action": "kill", "role": "journal_leader"}
    figures = measure_event(event, "m-journal-0", requests=[record])
    assert (figures["refusal_count"], figures["refusal_max_ms"]) == (2, 500)
    assert figures["recovery_s"] == 2


def test_same_targets_are_those_of_the_previous_event():
    plan = create_plan(
        metros=[{"name": "m", "nodes": 100}],
        events=[
            {"at_s": 1, "action": "pause", "role": "agent", "count": 4},
            {"at_s": 2, "action": "reclaim", "same_targets": True},
            {"at_s": 3, "action": "partition", "same_targets": True, "share": 0.5},
        ],
    )
    target_ids = [fault.target_id for fault in plan.faults]
    assert target_ids[4:] == target_ids[:4] + target_ids[:2]


@pytest.mark.parametrize("earlier_events", [[], [{"at_s": 1, "action": "kill", "role": "router"}]])
def test_same_targets_needs_a_previous_event_on_the_same_kind_of_target(earlier_events):
    event = {"at_s": 2, "action": "reclaim", "same_targets": True}
    with pytest.raises(msgspec.ValidationError, match="same_targets"):
        create_plan(events=[*earlier_events, event])


def test_cut_stream_counts_for_the_latest_event_before_the_cut():
    events = [{"at_s": 8, "action": "reclaim"}, {"at_s": 10.5, "action": "kill", "role": "router"}]
    history = History(0, requests=[create_record(create_stream(end=4, result="broken"))])
    figures = build_report(create_plan(events=events), history)["per_event"]
    assert [each["window"]["cut_streams"] for each in figures] == [0, 1]


@pytest.mark.parametrize(("runs", "expected_count"), [([], 1), ([create_run(23, 24)], 0)])
def test_home_that_gets_no_work_again_is_counted(runs, expected_count):
    figures = measure_event({"action": "reclaim"}, NODE_ID, engine_runs=runs)
    assert figures["unreturned_count"] == expected_count


def create_served(at_s, tenant):
    stream = create_stream(started_at=at_s, first_token_at=at_s + 0.1)
    return create_record(stream, scheduled_at=at_s, tenant=tenant)


def create_busy(at_s, tenant, delay_s):
    return create_refusal(at_s + delay_s, scheduled_at=at_s, tenant=tenant)


def test_phases_of_a_burst_separate_the_tenants_within_their_share():
    bursts = [{"at_s": 5, "count": 9}, {"at_s": 10, "count": 9, "over_s": 18}]
    requests = [
        *(create_served(at_s, "hot") for at_s in range(10, 28)),
        *(create_busy(at_s, "hot", 0.01) for at_s in range(10, 30)),
        *(create_served(at_s, "quiet") for at_s in (11, 20)),
        create_busy(12, "quiet", 0.13),
    ]
    plan = create_plan(workload={"requests_per_s": 1, "bursts": bursts})
    (figures,) = build_report(plan, History(0, requests))["per_burst"]
    onset, sustained = figures["onset"], figures["sustained"]
    assert (onset["busy_p99_ms"], onset["within_share_on_time_share"]) == (130, 0.5)
    assert (sustained["busy_p99_ms"], sustained["within_share_on_time_share"]) == (10, 1)
    assert (figures["at_s"], figures["recovery_s"]) == (10, 1)
