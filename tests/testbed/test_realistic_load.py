"""Conversations, tenants that differ in cost, and the clients' options."""

import random
import statistics

import pytest

from hearthline.testbed.engine_configs import build_agent_engine_config, build_fake_engine_config
from hearthline.testbed.report.figures import build_report
from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import replay_scenario
from hearthline.testbed.workload.mooncake import sample_conversation
from hearthline.testbed.workload.schedule import build_requests, build_rows
from tests.support.histories import create_plan


def test_conversations_match_the_summarized_trace():
    rng = random.Random(1)
    conversations = [sample_conversation(rng) for _ in range(20_000)]
    turns = [turn for conversation in conversations for turn in conversation]
    pairs = [(each[i - 1], each[i]) for each in conversations for i in range(1, len(each))]
    assert [
        len(pairs) / len(turns),
        statistics.fmean(turn.prompt_tokens for turn in turns),
        statistics.fmean(turn.output_tokens for turn in turns),
        statistics.median(later.prompt_tokens for _, later in pairs),
        statistics.median(later.prompt_tokens - earlier.prompt_tokens for earlier, later in pairs),
        statistics.median(later.offset_s - earlier.offset_s for earlier, later in pairs),
    ] == pytest.approx([0.273, 5825, 336, 6466, 472, 116], rel=0.05)


def test_conversations_arrive_at_the_configured_rate_from_the_start():
    scenario = create_plan(workload={"requests_per_s": 10, "profile": "mooncake"}).scenario
    assert len(build_rows(scenario)) == pytest.approx(2000, rel=0.07)


def test_tenant_adds_its_own_load_and_changes_no_other_row():
    tenant = {"name": "heavy", "requests_per_s": 50, "start_s": 10, "end_s": 20}
    tenant |= {"prompt_tokens": [1000, 3000], "output_tokens": 7, "background": True}
    alone, both = (
        create_plan(workload={"requests_per_s": 1}, tenants=tenants).scenario
        for tenants in ([], [tenant])
    )
    requests = build_requests(both)
    assert [each.row for each in requests if not each.is_background] == build_rows(alone)
    rows = [each.row for each in requests if each.is_background]
    assert len(rows) == pytest.approx(500, rel=0.15)
    assert {(row.tenant, row.output_tokens, row.is_streaming) for row in rows} == {
        ("heavy", 7, False)
    }
    assert all(
        1000 <= row.prompt_tokens <= 3000 and 10_000 <= row.arrival_ms < 20_000 for row in rows
    )


def test_agent_is_not_told_its_gpus_true_rates():
    plan = create_plan(metros=[{"name": "m", "nodes": 200}], engines={"rate_spread": 0.15})
    homes = plan.homes.values()
    factors = [build_fake_engine_config(plan.scenario, home, 0).speed_factor for home in homes]
    assert (min(factors), max(factors)) == pytest.approx((0.86, 1.14), abs=0.01)
    configs = [build_agent_engine_config(plan.scenario, home.gpus[0], "http://e") for home in homes]
    assert {config.prefill_tokens_per_s for config in configs} == {5000}


@pytest.mark.parametrize("key_share", [0, 1])
def test_refused_request_is_retried_after_the_routers_delay(key_share):
    plan = create_plan(
        duration_s=5,
        metros=[{"name": "m", "nodes": 1}],
        tenants=[{"name": "t", "requests_per_s": 12, "prompt_tokens": 100, "deadline_ms": 700}],
        clients={"max_retries": 2, "idempotency_key_share": key_share},
    )
    cluster = SimulatedCluster(plan, SimulationSettings())
    history = cluster.scheduler.run(replay_scenario(cluster, build_requests(plan.scenario), list))
    submission_counts = set()
    for record in history.requests:
        submits = [call for call in record.calls if call.kind == "submit"]
        submission_counts.add(len(submits))
        for refusal, retry in zip(submits[:-1], record.calls[1:], strict=False):
            delay_ms = 1000 * (retry.started_at - refusal.ended_at)
            assert delay_ms == pytest.approx(refusal.retry_after_ms, abs=1)
    assert max(submission_counts) == 3
    assert {record.deadline_ms for record in history.requests} == {700, None}
    assert build_report(plan, history)["violations"] == []
