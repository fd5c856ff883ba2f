"""Flex work keeps its order and its stated times, and a request that fits no GPU blocks none."""

import asyncio
import collections

import pytest
from msgspec.structs import replace

from hearthline.journal.records import Mode
from hearthline.node.scheduling.ledger import GrantRejectedError, SlotLedger
from hearthline.protocol.errors import Failure
from hearthline.router.admission import permits
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.policy import build_policy
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.outcomes import is_clean_800
from hearthline.testbed.scenario import GpuClass, Metro
from hearthline.testbed.simulator import cluster as cluster_module
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.background_requests import (
    create_uniform_metro,
    list_runs,
    read_records,
    submit_background,
)
from tests.support.expected_failures import check_setup, expect_failure_if
from tests.support.simulator import METRO, create_cluster, create_request, make_call

ROUTER_ID = f"{METRO}-router-0"


async def start_without_power(cluster):
    await cluster.wait_until_ready()
    await cluster.set_budget(next(iter(cluster.homes)), 0)
    await asyncio.sleep(3)


def test_adopted_requests_keep_their_order_among_those_of_the_adopter():
    cluster = create_uniform_metro(1, 2, slot_count=1)
    labels = [f"r{index}" for index in range(20)]

    async def stop_router():
        await start_without_power(cluster)
        for label, router_id in zip(labels, [*cluster.routers] * 10, strict=True):
            await submit_background(cluster, router_id, 5, label=label, is_flex=True)
            await asyncio.sleep(0.7)
        await cluster.drain("router", next(iter(cluster.routers)))
        await asyncio.sleep(20)
        await cluster.set_budget(next(iter(cluster.homes)), 10_000)
        await asyncio.sleep(30)

    cluster.scheduler.run(stop_router())
    assert [run.label for run in list_runs(cluster)] == labels


@pytest.mark.parametrize("offset_s", [0.0, 0.3, 0.6])
def test_adopted_request_does_not_start_after_its_deadline(offset_s):
    cluster = create_uniform_metro(1, 2, slot_count=1)
    owner_id, adopter_id = cluster.routers

    async def free_gpu_after_deadline():
        await cluster.wait_until_ready()
        await asyncio.sleep(offset_s)
        await submit_background(cluster, adopter_id, 300)
        await submit_background(cluster, owner_id, is_flex=True, deadline_ms=9700)
        await cluster.kill("router", owner_id)
        await asyncio.sleep(20)

    cluster.scheduler.run(free_gpu_after_deadline())
    assert len(list_runs(cluster)) == 1
    assert not read_records(cluster)


def test_request_with_a_rejected_grant_fails_at_its_deadline(monkeypatch):
    cluster = create_uniform_metro(1, 1)
    (router_id,), (home,) = cluster.routers, cluster.homes.values()

    def reject_grant(*arguments):
        cluster.runtime.spawn_task(cluster.set_budget(home.host.name, 0))
        monkeypatch.setattr(SlotLedger, "get_allowed_slots", lambda *_: [0])
        raise GrantRejectedError("interactive work has taken the GPU")

    async def fetch_outcome():
        await cluster.wait_until_ready()
        monkeypatch.setattr(SlotLedger, "consume_pull", reject_grant)
        record = await submit_background(cluster, router_id, is_flex=True, deadline_ms=5000)
        await asyncio.sleep(4)
        assert read_records(cluster)[record.request_id].attempt > 1
        return await make_call(cluster, record, "fetch", router_id, 4)

    assert cluster.scheduler.run(fetch_outcome()).error_code == "no_capacity"


def test_submissions_are_refused_in_time_during_a_journal_outage():
    cluster = create_uniform_metro(1, 1)
    (router_id,) = cluster.routers

    async def submit_during_outage():
        await cluster.wait_until_ready()
        for replica in cluster.journals[METRO].replicas.values():
            replica.host.is_partitioned = True
        await asyncio.sleep(0.2)
        calls = [submit_background(cluster, router_id, is_flex=True) for _ in range(20)]
        done, _ = await asyncio.wait(map(asyncio.ensure_future, calls), timeout=1.8)
        return [task.result().calls[0].error_code for task in done]

    assert cluster.scheduler.run(submit_during_outage()) == ["journal_unavailable"] * 20


@pytest.mark.parametrize("tenant_count", [1, 40])
def test_prompts_that_fit_no_usable_gpu_block_no_other(monkeypatch, tenant_count):
    build_node_config = cluster_module.build_node_config

    def build_config_with_context(plan, home, settings):
        config = build_node_config(plan, home, settings)
        context_tokens = 32_768 if home.node_id == next(iter(plan.homes)) else 3000
        return replace(config, engines=(replace(config.engines[0], context_tokens=context_tokens),))

    monkeypatch.setattr(cluster_module, "build_node_config", build_config_with_context)
    cluster = create_uniform_metro(2, 1)
    (router_id,) = cluster.routers

    async def submit_batch():
        await start_without_power(cluster)
        for index in range(40):
            tenant = f"tenant-{index % tenant_count}"
            await submit_background(cluster, router_id, 1, 6000, tenant, is_flex=True)
        for _ in range(5):
            await submit_background(cluster, router_id, 1, 100, "tenant-0", "short", is_flex=True)
        await submit_background(cluster, router_id, 1, 100, "other", "short", is_flex=True)
        await asyncio.sleep(10)

    cluster.scheduler.run(submit_batch())
    assert [run.label for run in list_runs(cluster)] == ["short"] * 6
    assert len(read_records(cluster)) == 40


def test_waiting_prompts_leave_the_memory_and_return_for_a_grant_or_an_outcome(monkeypatch):
    monkeypatch.setattr("hearthline.router.admission.permits._MAX_QUEUED_PROMPT_BYTES", 0)
    cluster = create_uniform_metro(1, 1)

    async def queue_and_run():
        await start_without_power(cluster)
        router = cluster.routers[ROUTER_ID].router
        records = [
            await submit_background(cluster, ROUTER_ID, 5, 3000, label=f"r{index}", is_flex=True)
            for index in range(4)
        ]
        assert not any(each.context.work.prompt.body for each in router.requests.by_id.values())
        assert router.memory.limit_bytes - router.memory.free_bytes == 4 * (16 << 10)
        assert (
            await make_call(cluster, records[0], "cancel", ROUTER_ID)
        ).error_code == "request_cancelled"
        await cluster.set_budget(next(iter(cluster.homes)), 10_000)
        await asyncio.sleep(20)
        assert router.memory.free_bytes == router.memory.limit_bytes

    cluster.scheduler.run(queue_and_run())
    assert [run.label for run in list_runs(cluster)] == ["r1", "r2", "r3"]
    assert not read_records(cluster)


def test_admitted_prompts_fit_in_1_gib():
    """Only the sizes are submitted, so that the test needs no such memory."""
    cluster, byte_count = create_cluster(), 4 << 20
    admission = cluster.routers[ROUTER_ID].router.requests._dependencies.admission
    body = b'{"messages":[{"role":"user","content":"a"}]}'
    prompt = build_prompt("tenant", {"messages": [{"role": "user", "content": "a"}]}, body)

    async def admit_requests():
        await cluster.wait_until_ready()
        now = cluster.routers[ROUTER_ID].router.runtime.get_time()
        options = {"byte_count": byte_count, "deadline_ms": None, "waited_s": 0}
        arguments = (
            MODEL,
            prompt,
            build_policy(Mode.BACKGROUND, is_flex=True),
            now,
        )
        return [
            admission.admit_request(f"t{index % 8}", *arguments, **options) for index in range(300)
        ]

    results = cluster.scheduler.run(admit_requests())
    admitted_count = sum(not isinstance(result, Failure) for result in results)
    assert 1.4 * admitted_count * byte_count < 1 << 30


@pytest.mark.parametrize(("answer_count", "is_failing"), [(10, False), (40, True)])
def test_admitted_answers_fit_in_the_memory(answer_count, is_failing, monkeypatch):
    """K1643. The memory is scaled down to 24 answers, and another tenant has one."""
    monkeypatch.setattr(permits, "_MAX_PROTECTED_OUTPUT_BYTES", 1000)
    monkeypatch.setattr(permits, "_OUTPUT_STEP_BYTES", 0)
    monkeypatch.setattr(permits, "_MEMORY_PER_OUTPUT_BYTE", 1900)
    cluster, used_bytes = create_uniform_metro(10, 1), []
    memory = cluster.routers[ROUTER_ID].router.memory

    async def run_answers():
        await cluster.wait_until_ready()
        await asyncio.sleep(3)
        await submit_background(cluster, ROUTER_ID, 1000, tenant="other", label="other")
        for index in range(answer_count):
            await submit_background(cluster, ROUTER_ID, 1000, label=f"r{index}")
        check_setup(len(read_records(cluster)) > answer_count, "every request to be admitted")
        while read_records(cluster):
            await asyncio.sleep(0.1)
            used_bytes.append(memory.limit_bytes - memory.free_bytes)
        await asyncio.sleep(40)

    cluster.scheduler.run(run_answers())
    assert max(used_bytes) < 1.3 * memory.limit_bytes
    statuses = collections.Counter((r.tenant, r.status) for r in list_written_usage(cluster, METRO))
    assert statuses["other", "completed"] == 1
    assert statuses["tenant", "completed"] >= min(answer_count, 20)
    assert bool(statuses["tenant", "no_capacity"]) == is_failing


def select_class_beside_flex_work(prompt_tokens, seed):
    """Return the class of the GPU that serves a chat while the fast one has flex work."""
    rates = {"fast": 14_000, "medium": 8500, "slow": 500, "slower": 400}
    classes = tuple(GpuClass(name, 0.25, 8, rate, 30, 0.0, 50, 25) for name, rate in rates.items())
    metros = (Metro(METRO, nodes=4, routers=1),)
    cluster = create_cluster(metros=metros, gpu_classes=classes, seed=seed)
    node_ids = {home.gpus[0].name: node_id for node_id, home in cluster.plan.homes.items()}

    async def submit_requests():
        await cluster.wait_until_ready()
        for name in "medium", "slow", "slower":
            await cluster.set_budget(node_ids[name], 0)
        await asyncio.sleep(3)
        await submit_background(cluster, ROUTER_ID, 600, is_flex=True)
        await asyncio.sleep(1)
        for name in "medium", "slow", "slower":
            await cluster.set_budget(node_ids[name], 10_000)
        await asyncio.sleep(10)
        chat = replace(create_request(0, 0, 1, prompt_tokens), label="chat")
        await cluster.create_client().replay([chat], cluster.runtime.get_wall_time())

    cluster.scheduler.run(submit_requests())
    (run,) = [each for each in list_runs(cluster) if each.label == "chat"]
    return cluster.plan.homes[run.node_id].gpus[0].name


def test_only_a_long_prompt_interrupts_flex_work_for_a_faster_gpu():
    """K1073. The medium GPU would probably, but not safely, start the long prompt in time."""
    assert {select_class_beside_flex_work(300, seed) for seed in range(8)} == {"medium"}
    assert {select_class_beside_flex_work(5000, seed) for seed in range(16)} == {"fast"}


@expect_failure_if("has_flex_work", "K1073: short prompts avoid flex work, and fill the fast GPU")
def test_long_prompt_starts_in_time_after_short_ones(has_flex_work):
    classes = (
        GpuClass("fast", 0.25, 8, 14_000, 30, 0.0, 50, 25),
        GpuClass("medium", 0.75, 8, 5000, 30, 0.0, 50, 25),
    )
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=1),), gpu_classes=classes)
    (fast_id,) = [i for i, home in cluster.plan.homes.items() if home.gpus[0].name == "fast"]
    chats = [create_request(index, 300 * index, 200, 300) for index in range(12)]

    async def submit_requests():
        await cluster.wait_until_ready()
        await cluster.set_budget(fast_id, 0)
        await asyncio.sleep(3)
        for index in range(24 if has_flex_work else 0):
            await submit_background(cluster, ROUTER_ID, 900, is_flex=True, label=f"flex{index}")
        await asyncio.sleep(2)
        await cluster.set_budget(fast_id, 10_000)
        await asyncio.sleep(10)
        requests = [*chats, create_request(len(chats), 4000, 1, 6000)]
        return await cluster.create_client().replay(requests, cluster.runtime.get_wall_time())

    *short_records, long_record = cluster.scheduler.run(submit_requests())
    check_setup(all(map(is_clean_800, short_records)), "clean short chats")
    assert is_clean_800(long_record)
