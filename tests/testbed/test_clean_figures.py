"""The figures of what a stock client sees and of what the GPUs did, and the checks beside them."""

import pytest

from hearthline.testbed.history import BudgetChange, History
from hearthline.testbed.report.figures import build_report
from hearthline.testbed.report.page import render_page
from tests.support.histories import (
    GPU_CLASS,
    NODE_ID,
    create_error,
    create_plan,
    create_record,
    create_refusal,
    create_run,
    create_stream,
)


def score_records(requests, runs=(), **scenario_keys):
    return build_report(create_plan(**scenario_keys), History(0.0, requests, list(runs)))


def create_served(at_s, delay_s=0.1, **fields):
    stream = create_stream(started_at=at_s, first_token_at=at_s + delay_s)
    return create_record(stream, scheduled_at=at_s, sent_at=at_s, **fields)


@pytest.mark.parametrize(
    "calls",
    [
        [
            create_stream(end=4, result="broken"),
            create_stream(start=4, kind="resume", requested_sequence=4),
        ],
        [
            create_stream("b", end=4, result="error", error_code="attempt_abandoned"),
            create_stream(attempt=2, kind="resume"),
        ],
        [create_stream(result="broken", text=[], events=[], first_token_at=None), create_stream()],
    ],
    ids=["resumed", "restarted", "resubmitted"],
)
def test_stream_that_a_stock_sdk_sees_fail_is_a_miss(calls):
    report = score_records(
        [create_record(*calls), create_served(10), create_served(10, 99, is_flex=True)]
    )
    keys = "ttft_800_share", "clean_800_share", "cut_stream_share"
    assert [report[key] for key in keys] == [1, 0.5, 0.5]


def test_time_during_and_after_a_reclaim_is_scored_separately():
    requests = [*map(create_served, (5, 10, 32, 33)), create_served(50, 0.9)]
    report = score_records(
        requests, events=[{"at_s": 10, "action": "reclaim", "count": 2, "over_s": 40}]
    )
    phases = [report[name] for name in ("during_reclaim", "after_reclaim")]
    assert [(each["offered"], each["clean_800_share"]) for each in phases] == [(2, 1), (2, 0.5)]
    assert (report["clean_800_share"], report["lowest_clean_800_share"]) == (0.8, 0.5)


def test_feasible_share_and_long_follow_ups_depend_on_the_previous_prompt():
    lengths = [
        (3000, 0, 0.1),
        (4000, 0, 1),
        (8000, 7000, 0.1),
        (9000, 7001, 1),
        (16_000, 13_000, 1),
    ]
    requests = [
        create_served(10, delay_s, prompt_tokens=prompt, previous_prompt_tokens=previous)
        for prompt, previous, delay_s in lengths
    ]
    report = score_records(requests, engines={"cache_restore_s_per_1k_tokens": 0.01})
    keys = "feasible_share", "long_follow_up_800_share", "reusable_prompt_share"
    assert [report[key] for key in keys] == [0.6, 0.5, 27_001 / 40_000]


@pytest.mark.parametrize(
    ("node_id", "expected"), [(NODE_ID, [1, 1, 0, 0]), ("m-node-1", [2, 0, 0.32, 0.25])]
)
def test_resubmitted_prefill_on_one_gpu_is_no_new_attempt_and_no_waste(node_id, expected):
    runs = [
        create_run(
            10,
            10.1,
            run="b",
            node_id=node_id,
            is_cancelled=True,
            prefilled_tokens=32,
            prefill_s=0.1,
        ),
        create_run(10.2, 11, cached_tokens=32, prefilled_tokens=100, prefill_s=0.2, decode_s=0.1),
    ]
    flex = score_records([create_served(10, is_flex=True)], runs)["flex"]
    keys = (
        "attempts_per_request",
        "resubmitted_prefills",
        "cached_prompt_share",
        "wasted_gpu_time_share",
    )
    assert [flex[key] for key in keys] == expected
    assert (flex["gpu_time_share"], flex["output_tokens_per_s"]) == (0.4 / 800, 10 / 200)


@pytest.mark.parametrize(
    ("fields", "start_times_s", "is_late"),
    [
        ({}, (10.1, 12), True),
        ({"deadline_ms": 5000, "requested_deadline_ms": 800}, (10.1, 12), True),
        ({"is_flex": True}, (10.1, 12), False),
        ({"is_flex": True, "is_streaming": False}, (11.5, 12), True),
    ],
)
def test_only_flex_work_may_run_again_after_its_deadline(fields, start_times_s, is_late):
    runs = [create_run(at, at + 0.1, run=tag) for at, tag in zip(start_times_s, "ba", strict=True)]
    report = score_records([create_served(10, **fields)], runs)
    assert report["violation_counts"] == ({"P4 late_start": 1} if is_late else {})


@pytest.mark.parametrize(("run_at", "expected"), [(9.01, {"P4 busy_but_accepted": 1}), (10.05, {})])
def test_refusal_with_a_key_must_not_reach_an_engine_before_its_retry(run_at, expected):
    refusal = create_error("submit", 429, "fleet_busy", started_at=9, ended_at=9.05)
    record = create_record(refusal, create_stream(), has_idempotency_key=True)
    assert score_records([record], [create_run(run_at)])["violation_counts"] == expected


@pytest.mark.parametrize(("active_watts", "expected"), [(100, {}), (101, {"P3 over_budget": 1})])
def test_one_run_draws_the_active_watts(active_watts, expected):
    plan = create_plan(gpu_classes=[GPU_CLASS | {"active_watts": active_watts}])
    history = History(0.0, [], [create_run()], [BudgetChange(NODE_ID, 1, 150)])
    assert build_report(plan, history)["violation_counts"] == expected


def test_page_has_failure_codes_event_figures_and_first_tokens_despite_refusals():
    failed = create_record(create_stream(end=4, result="error", error_code="no_capacity"))
    requests = [failed, create_served(10), *(create_refusal() for _ in range(9))]
    page = render_page(score_records(requests, events=[{"at_s": 10, "action": "reclaim"}]))
    assert "<td>no_capacity</td><td>1</td>" in page
    assert "target_count = 1" in page
    assert "<dt>First token p99</dt><dd>100 ms</dd>" in page
