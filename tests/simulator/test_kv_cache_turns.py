"""A moved request with a long prompt waits for KV cache beside another tenant's new chats."""

import asyncio

from msgspec.structs import replace

from hearthline.testbed.scenario import GpuClass, Metro
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

CUT_AT_S = 12


def create_chats(name, count, start_s, interval_s, output_tokens, prompt_tokens):
    times_ms = (1000 * (start_s + index * interval_s) for index in range(count))
    requests = [
        create_request(f"{name}{index}", at_ms, output_tokens, prompt_tokens)
        for index, at_ms in enumerate(times_ms)
    ]
    return [replace(each, row=replace(each.row, tenant="other")) for each in requests]


def move_long_prompt(
    home_count, prompt_tokens, other_requests, prefill_rate=20_000, cache_tokens=32_768
):
    """Return the history, and the seconds from the power cut until the long prompt restarts."""
    gpu_class = replace(
        GpuClass("gpu", 1, 16, prefill_rate, 50, 0.02, 50, 10), kv_cache_tokens=cache_tokens
    )
    metros = (Metro(METRO, nodes=home_count, routers=2),)
    cluster = create_cluster(metros=metros, gpu_classes=(gpu_class,), duration_s=60)

    async def cut_power():
        await asyncio.sleep(CUT_AT_S)
        owned = (
            r for each in cluster.routers.values() for r in each.router.requests.by_id.values()
        )
        (request,) = (each for each in owned if each.info.tenant == "tenant")
        for run in cluster.collect_history(0, [], []).engine_runs:
            for each in cluster.routers.values() if run.request_label == "rblocker0" else ():
                each.router.fleet.nodes[run.node_id].gpus[0].id_hash = 0  # It gets the first turn.
        await cluster.set_budget(request.state.record.node_id, 0)

    requests = [create_request("long", 0, 1000, prompt_tokens), *other_requests]
    requests.sort(key=lambda each: each.row.arrival_ms)
    history = run_requests(cluster, requests, cut_power).history
    started_at = max(run.started_at for run in history.engine_runs if run.request_label == "rlong")
    return history, started_at - history.started_at - CUT_AT_S


def test_moved_request_restarts_while_shorter_ones_keep_arriving():
    """K2100."""
    _, wait_s = move_long_prompt(3, 24_000, create_chats("chat", 120, 6, 0.3, 150, 1200))
    assert 0 < wait_s < 15


def test_new_prefills_do_not_overtake_a_moved_one_until_it_is_replaced():
    """K2204."""
    chats = create_chats("chat", 170, 4, 0.25, 150, 1200)
    _, wait_s = move_long_prompt(3, 24_000, chats, prefill_rate=10_000, cache_tokens=40_000)
    assert 0 < wait_s < 20


def test_turn_leaves_a_gpu_whose_long_answer_excludes_the_moved_request():
    """K2382."""
    blockers = create_chats("blocker", 1, 2, 0, 3000, 20_000)
    chats = create_chats("chat", 220, 6, 0.2, 150, 1200)
    _, wait_s = move_long_prompt(3, 24_000, blockers + chats, cache_tokens=40_000)
    assert 0 < wait_s < 25


def test_moved_request_that_waits_for_long_answers_blocks_only_one_gpu():
    """K2170."""
    answers = create_chats("answer", 12, 4, 0.5, 2000, 1500)
    chats = create_chats("chat", 30, CUT_AT_S + 5, 0.5, 20, 1000)
    history, wait_s = move_long_prompt(5, 30_000, answers + chats)
    statuses = {each.calls[0].http_status for each in history.requests if "chat" in each.label}
    assert wait_s > 20
    assert statuses == {200}
