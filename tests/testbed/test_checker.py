"""Each kind of violation is planted in a history, beside the nearest history that is legal."""

import random

import pytest

from hearthline.testbed.checker import check_history
from hearthline.testbed.history import BudgetChange, EventSpan, FaultRecord, History, TextSpan
from tests.support.histories import (
    NODE_ID,
    create_check,
    create_error,
    create_plan,
    create_record,
    create_refusal,
    create_run,
    create_stream,
)


def find_kinds(*requests, runs=(), budgets=(), faults=(), plan=None, is_simulated=False):
    history = History(
        0.0,
        list(requests),
        list(runs),
        [BudgetChange(NODE_ID, *budget) for budget in budgets],
        [
            FaultRecord(action, role, target_id, at, at, *disk)
            for at, action, role, target_id, *disk in faults
        ],
        is_simulated=is_simulated,
    )
    violations = check_history(plan or create_plan(), history)
    return sorted(f"{violation.promise} {violation.kind}" for violation in violations)


def create_resume(run, start, end, attempt=1, **fields):
    requested = {"requested_attempt": attempt, "requested_sequence": start}
    return create_stream(run, start, end, attempt, kind="resume", **requested | fields)


BROKEN = create_stream(end=4, result="broken")
ABANDONED = create_stream(end=4, result="error", error_code="attempt_abandoned", next_attempt=2)
FAILED = create_stream(end=4, result="error", error_code="no_capacity")
STILL_PENDING = create_error("fetch", 409, "request_pending", ended_at=101.0)
UNAVAILABLE = create_error("check", 503, "journal_unavailable", ended_at=101.0)


@pytest.mark.parametrize(
    "calls",
    [
        [create_stream(), create_check()],
        [BROKEN, create_resume("a", 4, 10), create_check()],
        [BROKEN, create_resume("a", 4, 7, result="broken"), create_resume("a", 7, 10)],
        [create_stream(result="broken"), create_resume("a", 10, 10, text=[], events=[])],
        [ABANDONED, create_resume("b", 0, 10, attempt=2), create_check("b")],
        [FAILED, create_error("check", 503, "no_capacity", is_retry_forbidden=True)],
        [create_stream(end=4, result="error", error_code="journal_unavailable"), create_check()],
        [create_stream(), UNAVAILABLE, UNAVAILABLE, UNAVAILABLE, create_check()],
        [create_stream(), create_error("check", 410, "request_expired", ended_at=90_000.0)],
    ],
)
def test_legal_histories_have_no_violation(calls):
    assert find_kinds(create_record(*calls), runs=[create_run()]) == []


@pytest.mark.parametrize(
    ("expected", "calls"),
    [
        ("P1 lost_request", [create_stream(), create_error("check", 404, "request_not_found")]),
        ("P1 lost_request", [BROKEN, create_error("resume", 410, "request_expired")]),
        ("P1 no_outcome", [BROKEN, STILL_PENDING]),
        ("P1 conflicting_outcomes", [FAILED, create_check()]),
        ("P1 conflicting_outcomes", [FAILED, create_error("check", 504, "request_timeout")]),
        (
            "P1 conflicting_outcomes",
            [create_stream(), create_error("check", 502, "new_code", is_retry_forbidden=True)],
        ),
        (
            "P1 uncommitted_outcome",
            [create_stream(), create_error("check", 409, "request_pending")],
        ),
        ("P1 unreadable_outcome", [create_stream(), UNAVAILABLE, UNAVAILABLE, UNAVAILABLE]),
        ("P2 spliced_text", [create_stream(text=[TextSpan("a", 0, 4), TextSpan("b", 4, 6)])]),
        ("P2 spliced_text", [BROKEN, create_resume("b", 4, 10)]),
        ("P2 gap_or_repeat", [create_stream(text=[TextSpan("a", 0, 4), TextSpan("a", 5, 6)])]),
        ("P2 gap_or_repeat", [create_stream(text=[TextSpan("a", 1, 10)])]),
        ("P2 gap_or_repeat", [BROKEN, create_resume("a", 4, 10, text=[TextSpan("a", 3, 6)])]),
        ("P2 malformed_text", [create_stream(text=[TextSpan("", 0, 1)])]),
        ("P2 wrong_length", [create_stream(end=9)]),
        ("P2 wrong_length", [create_stream(text=[])]),
        ("P2 wrong_length", [create_stream(), create_check(token_count=11)]),
        ("P2 different_completion", [create_stream(), create_check("b")]),
        ("P2 abandoned_attempt_completed", [ABANDONED, create_check("a")]),
        ("P2 mixed_attempts", [create_stream(events=[EventSpan(1, 0, 4), EventSpan(2, 4, 6)])]),
        ("P2 mixed_attempts", [BROKEN, create_resume("a", 4, 10, events=[EventSpan(2, 4, 6)])]),
        ("P2 wrong_sequence", [create_stream(events=[EventSpan(1, 0, 4), EventSpan(1, 5, 6)])]),
        ("P2 wrong_sequence", [create_stream(events=[EventSpan(1, 1, 10)])]),
        ("P2 wrong_id", [create_stream(foreign_id="id1")]),
        ("P2 wrong_answer", [create_stream("other")]),
    ],
)
def test_planted_bug_is_found(expected, calls):
    runs = [create_run(), create_run(run="other", label="r1")]
    assert find_kinds(create_record(*calls), runs=runs) == [expected]


def kill_replicas(at, *indices):
    return [(at, "kill", "journal", f"m-journal-{index}") for index in indices]


def restart_replicas(at, *indices, disk="intact"):
    return [(at, "restart", "journal", f"m-journal-{index}", disk) for index in indices]


@pytest.mark.parametrize(
    ("faults", "is_excused"),
    [
        (kill_replicas(10, 0), False),
        (kill_replicas(10, 0, 1), True),
        (kill_replicas(10, 0, 1) + restart_replicas(20, 0), False),
        (kill_replicas(10, 0, 1) + restart_replicas(90, 0), True),
        (kill_replicas(10, 0, 1) + restart_replicas(20, 0, disk="empty"), True),
        (kill_replicas(5, 0) + restart_replicas(6, 0, disk="empty") + kill_replicas(20, 1), False),
        ([*kill_replicas(10, 0), (10, "partition", "journal", "m-journal-1")], True),
        ([*kill_replicas(10, 0), (10, "degrade_link", "journal", "m-journal-1")], False),
        ([(10, "kill", "router", "m-router-0")], False),
        ([(10, "kill", "router", "m-router-0"), (10, "pause", "router", "m-router-1")], True),
    ],
)
def test_missing_outcome_is_excused_only_without_a_majority_or_a_router(faults, is_excused):
    kinds = find_kinds(create_record(BROKEN, STILL_PENDING), faults=faults)
    assert kinds == ([] if is_excused else ["P1 no_outcome"])


def test_lost_request_is_excused_only_if_a_majority_lost_their_disks():
    record = create_record(create_stream(), create_error("check", 404, "x", ended_at=50.0))
    outage = kill_replicas(20, 0, 1)
    assert find_kinds(record, faults=outage + restart_replicas(30, 0, 1)) == ["P1 lost_request"]
    assert find_kinds(record, faults=outage + restart_replicas(30, 0, 1, disk="empty")) == []


@pytest.mark.parametrize(
    ("budgets", "intervals", "is_legal"),
    [
        ([(20, 0)], [(10, 22.99)], True),
        ([(20, 0)], [(10, 23.01)], False),
        ([(20, 50)], [(30, 31)], False),
        ([(20, 150)], [(10, 40)] * 2, True),
        ([(20, 150)], [(10, 40)] * 3, False),
        ([(20, 100)], [(10, 30), (30, 40)], True),
        ([(20, 0), (30, 250)], [(30.01, 40)], True),
        ([(20, 0), (30, 250)], [(29.9, 40)], False),
        ([(20, 0), (22, 250)], [(10, 40)], True),
        ([(20, 100), (22, 0)], [(10, 24.9)], True),
        ([(20, 100), (22, 0)], [(10, 24.9), (10, 23.1)], False),
    ],
)
def test_draw_must_fit_the_highest_budget_of_the_last_3_s(budgets, intervals, is_legal):
    runs = [create_run(*interval, label=f"r{index}") for index, interval in enumerate(intervals)]
    assert set(find_kinds(runs=runs, budgets=budgets)) == (
        set() if is_legal else {"P3 over_budget"}
    )


def test_draw_counts_the_idle_watts_of_both_gpus():
    plan = create_plan(metros=[{"name": "m", "nodes": 1, "dual_gpu_share": 1}])
    runs = [create_run(30, 40)]
    assert find_kinds(runs=runs, budgets=[(20, 150)], plan=plan) == []
    assert find_kinds(runs=runs, budgets=[(20, 149)], plan=plan) == ["P3 over_budget"]


@pytest.mark.parametrize(
    ("role", "stopped_at", "expected"),
    [("node", 30.4, []), ("node", 30.6, ["P3 over_budget"]), ("agent", 30.4, ["P3 over_budget"])],
)
def test_only_a_frozen_home_is_excused(role, stopped_at, expected):
    faults = [(21, "pause", role, NODE_ID), (30, "resume", role, NODE_ID)]
    assert (
        find_kinds(runs=[create_run(10, stopped_at)], budgets=[(20, 0)], faults=faults) == expected
    )


def test_work_beyond_the_slots_is_found():
    assert find_kinds(runs=[create_run(was_queued=True)]) == ["P3 over_slots"]


def test_power_check_agrees_with_sampling_every_instant():
    rng = random.Random(1)
    verdicts = set()
    for _ in range(300):
        budgets = [(at, rng.choice([0, 100, 150, 250])) for at in sorted(rng.sample(range(20), 3))]
        intervals = [sorted(rng.sample(range(25), 2)) for _ in range(rng.randint(1, 3))]

        def get_budget(at, budgets=budgets):
            return [250, *(watts for since, watts in budgets if since <= at)][-1]

        is_broken = any(
            active and 50 + 50 * active > max(get_budget(at + 0.5 - age) for age in range(4))
            for at in range(25)
            for active in [sum(start <= at < end for start, end in intervals)]
        )
        runs = [create_run(*interval) for interval in intervals]
        assert bool(find_kinds(runs=runs, budgets=budgets)) == is_broken, (budgets, intervals)
        verdicts.add(is_broken)
    assert verdicts == {True, False}


ROUTER_PAUSE = [(9, "pause", "router", "m-router-0"), (12, "resume", "router", "m-router-0")]


def test_busy_reply_must_come_within_800_ms():
    assert find_kinds(create_refusal()) == []
    assert find_kinds(create_refusal(ended_at=12.1)) == ["P4 late_busy"]
    assert find_kinds(create_refusal(ended_at=12.1), faults=ROUTER_PAUSE) == []


@pytest.mark.parametrize(("ended_at", "is_late"), [(10.5, False), (11.6, True)])
def test_503_in_place_of_a_busy_reply_is_timed_like_one(ended_at, is_late):
    call = create_error("submit", 503, "router_stalled", ended_at=ended_at)
    record = create_record(call, request_id=None, acknowledged_at=None)
    assert find_kinds(record) == ["P4 late_busy"] * is_late


@pytest.mark.parametrize(("ended_at", "is_late"), [(11.9, False), (12.1, True)])
def test_503_of_the_journal_may_add_only_one_commit_timeout(ended_at, is_late):
    call = create_error("submit", 503, "journal_unavailable", ended_at=ended_at)
    record = create_record(call, request_id=None, acknowledged_at=None)
    assert find_kinds(record) == ["P4 late_unavailable"] * is_late


def test_long_deadline_does_not_excuse_a_late_busy_reply():
    record = create_refusal(ended_at=11.1, prompt_tokens=16_000, deadline_ms=None)
    assert find_kinds(record) == ["P4 late_busy"]


def test_refused_request_must_not_run():
    assert find_kinds(create_refusal(), runs=[create_run()]) == ["P4 busy_but_accepted"]


@pytest.mark.parametrize(("status", "code"), [(429, "fleet_busy"), (503, "router_stalled")])
@pytest.mark.parametrize(("run_label", "is_accepted"), [("r0", False), ("r0/1", True)])
def test_refused_resubmission_must_not_run(status, code, run_label, is_accepted):
    calls = (
        create_error("submit", 503, "journal_unavailable", ended_at=10.1),
        create_stream(result="unreachable", http_status=0, text=[], events=[], ended_at=10.1),
        create_error("submit", status, code, ended_at=10.2),
    )
    record = create_record(*calls, request_id=None, acknowledged_at=None)
    kinds = find_kinds(record, runs=[create_run(label=run_label)])
    assert kinds == ["P4 busy_but_accepted"] * is_accepted


def test_first_attempt_must_get_a_slot_by_its_deadline():
    late_runs = [create_run(12, 13)]
    record = create_record(create_stream())
    assert find_kinds(record, runs=late_runs) == ["P4 late_start"]
    assert find_kinds(record, runs=late_runs, faults=[(5, "degrade_link", "node", NODE_ID)]) == []
    assert find_kinds(create_record(create_stream(attempt=2)), runs=late_runs) == []
    assert find_kinds(create_record(create_stream(), deadline_ms=2500), runs=late_runs) == []


def test_queue_in_the_engine_of_a_proxy_is_judged_by_its_wait():
    record = create_record(create_stream(events=[]), request_id=None, acknowledged_at=None)
    run = create_run(was_queued=True)
    assert find_kinds(record, runs=[run]) == []
    run.intervals = [(12, 13)]
    assert find_kinds(record, runs=[run]) == ["P4 late_start"]


def test_healthy_router_must_reply():
    call = create_stream(result="broken", http_status=0, text=[], events=[], ended_at=13.8)
    record = create_record(call, request_id=None, acknowledged_at=None)
    assert find_kinds(record) == ["P4 no_reply"]
    assert find_kinds(record, faults=ROUTER_PAUSE) == []


@pytest.mark.parametrize(
    ("status", "code", "limit_s"), [(429, "fleet_busy", 0.8), (503, "journal_unavailable", 1.8)]
)
@pytest.mark.parametrize(("faults", "read_at"), [([], 10), (ROUTER_PAUSE, 12)])
@pytest.mark.parametrize("excess_s", [0, 0.01])
def test_simulated_refusal_has_the_promised_limit(status, code, limit_s, faults, read_at, excess_s):
    call = create_error("submit", status, code, ended_at=read_at + limit_s + excess_s)
    record = create_record(call, request_id=None, acknowledged_at=None)
    assert bool(find_kinds(record, faults=faults, is_simulated=True)) == bool(excess_s)


def test_pause_does_not_excuse_a_refusal_long_after_the_resume():
    assert find_kinds(create_refusal(ended_at=14.1), faults=ROUTER_PAUSE) == ["P4 late_busy"]


@pytest.mark.parametrize("faults", [[], [(10.5, "partition", "node", NODE_ID)]])
@pytest.mark.parametrize(
    ("overlap_s", "is_simulated", "was_cancel_ignored", "is_legal"),
    [
        (0, True, False, True),
        (0.01, True, False, False),
        (2, True, True, True),
        (0.2, False, False, True),
        (0.3, False, False, False),
    ],
)
def test_attempts_overlap_only_after_an_ignored_cancel(
    faults, overlap_s, is_simulated, was_cancel_ignored, is_legal
):
    record = create_record(ABANDONED, create_resume("b", 0, 10, attempt=2))
    runs = [
        create_run(end=12 + overlap_s, was_cancel_ignored=was_cancel_ignored),
        create_run(12, 20, run="b", node_id="m-node-1"),
    ]
    kinds = find_kinds(record, runs=runs, faults=faults, is_simulated=is_simulated)
    assert kinds == ([] if is_legal else ["P2 duplicate_generation"])


OVERDUE = create_error("submit", 503, "journal_unavailable", ended_at=10.8)
REFUSED = create_error("submit", 429, "fleet_busy", ended_at=10.8)
RETRY = create_stream("b", started_at=11.0, first_token_at=11.1, ended_at=20.0)


@pytest.mark.parametrize(
    ("calls", "stop_times", "has_key", "is_legal"),
    [
        ([OVERDUE, RETRY], [12.9], True, True),
        ([OVERDUE, RETRY], [13.1], True, False),
        ([OVERDUE, RETRY], [12.9], False, False),
        ([OVERDUE, RETRY], [12.9, 12.9], True, False),
        ([OVERDUE, OVERDUE, RETRY], [12.9, 12.9], True, True),
        ([REFUSED, RETRY], [12.9], True, False),
        ([create_stream("a0", end=4, result="broken"), RETRY], [12.9], True, False),
        ([RETRY], [12.9], True, False),
    ],
)
def test_call_that_loses_its_key_may_start_one_short_unseen_run(
    calls, stop_times, has_key, is_legal
):
    runs = [create_run(end=end, run=f"a{index}") for index, end in enumerate(stop_times)]
    runs.append(create_run(11.05, 20, run="b", node_id="m-node-1"))
    kinds = find_kinds(create_record(*calls, has_idempotency_key=has_key), runs=runs)
    assert ("P2 duplicate_generation" not in kinds) == is_legal
