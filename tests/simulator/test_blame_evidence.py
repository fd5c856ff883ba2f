"""One home's crash or refusal neither strands nor fails a valid request."""

import asyncio
import math

import pytest
from msgspec.structs import replace

from hearthline.node.engines.llama.server import LlamaServerAdapter
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.messages import StopReason
from hearthline.router.requests.state import REFUSAL_CONFIRMATION_TIMEOUT_S
from hearthline.testbed.scenario import Metro
from tests.support.background_requests import create_uniform_metro, submit_background
from tests.support.expected_failures import expect_failure_if
from tests.support.simulation.blame import intercept_runs, report_crash, submit_labelled_request
from tests.support.simulator import METRO, create_cluster, create_request, make_call, submit_request

ROUTER_ID = f"{METRO}-router-0"


def test_request_returns_to_its_restarted_home_while_the_other_is_full():
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), (crashing_id, _) = cluster.routers, cluster.homes
    crashing_engine, busy_engine = (home.engines[0] for home in cluster.homes.values())

    async def run_script():
        await cluster.wait_until_ready()
        fleet = cluster.routers[router_id].router.fleet
        fleet.set_withheld(crashing_id, "test", True)
        while len(busy_engine.outputs) < busy_engine.config.slots:
            await submit_request(cluster, router_id, 7000, is_background=True)
            await asyncio.sleep(0.3)
        fleet.set_withheld(crashing_id, "test", False)
        record = await submit_request(cluster, router_id, 300, is_background=True)
        await asyncio.sleep(1)
        report_crash(crashing_engine)
        await asyncio.sleep(2)
        crashing_engine.start()
        return await make_call(cluster, record, "fetch", router_id, 60)

    assert cluster.scheduler.run(run_script()).result == "completed"


def test_one_refusal_is_not_final_while_the_other_agent_restarts(monkeypatch):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), (refusing_id, healthy_id) = cluster.routers, cluster.homes

    def refuse_run(engine, label, connection):
        if is_refused := engine in cluster.homes[refusing_id].engines:
            connection.refuse(StopReason.INVALID_REQUEST, "refused by the test")
        return is_refused

    intercept_runs(monkeypatch, refuse_run)

    async def run_script():
        await cluster.wait_until_ready()
        cluster.agents[healthy_id].kill()
        cluster.scheduler.main_process.call_later(3, cluster.agents[healthy_id].start)
        await asyncio.sleep(1)
        record = await submit_request(cluster, router_id, 10, is_background=True)
        return await make_call(cluster, record, "fetch", router_id, 60)

    assert cluster.scheduler.run(run_script()).result == "completed"


@pytest.mark.parametrize("downtime_s", [8, 1000])
def test_one_refusal_is_not_final_at_a_router_that_starts_in_the_others_outage(
    monkeypatch, downtime_s
):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    (router_id,), (refusing_id, healthy_id) = cluster.routers, cluster.homes

    def refuse_run(engine, label, connection):
        if is_refused := engine in cluster.homes[refusing_id].engines:
            connection.refuse(StopReason.INVALID_REQUEST, "refused by the test")
        return is_refused

    intercept_runs(monkeypatch, refuse_run)

    async def fetch_result(wait_s):
        record = await submit_request(cluster, router_id, 10, is_background=True)
        call = await make_call(cluster, record, "fetch", router_id, wait_s)
        return call.error_code or call.result

    async def run_script():
        await cluster.wait_until_ready()
        await asyncio.sleep(3)
        cluster.agents[healthy_id].kill()
        cluster.scheduler.main_process.call_later(downtime_s, cluster.agents[healthy_id].start)
        await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(5)
        return await fetch_result(60), await fetch_result(2)

    expected = "completed" if downtime_s < REFUSAL_CONFIRMATION_TIMEOUT_S else "invalid_request"
    assert cluster.scheduler.run(run_script()) == (expected, expected)


def test_unrelated_crash_before_an_adoption_does_not_fail_the_request():
    cluster = create_cluster(metros=(Metro(METRO, nodes=3, routers=2),))
    owner_id, adopter_id = cluster.routers
    engines = [home.engines[0] for home in cluster.homes.values()]

    async def wait_for_engine(min_token_count):
        async with asyncio.timeout(60):
            while True:
                for engine in engines:
                    outputs = engine.outputs.values()
                    if any(each.record.token_count >= min_token_count for each in outputs):
                        return engine
                await asyncio.sleep(0.05)

    async def run_script():
        await cluster.wait_until_ready()
        record = await submit_request(cluster, owner_id, 600, is_background=True)
        report_crash(await wait_for_engine(1))
        engine = await wait_for_engine(250)
        await cluster.kill("router", owner_id)
        report_crash(engine)
        await asyncio.sleep(10)
        return await make_call(cluster, record, "fetch", adopter_id, 60)

    assert cluster.scheduler.run(run_script()).result == "completed"


def create_two_homes():
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=1),))
    return cluster, *cluster.routers, *cluster.homes


def stop_runs(monkeypatch, cluster, home_id, reason, *, until_s=math.inf):
    """The home ends each run with `reason` until `until_s`. Returns the run counts."""
    ends_at = cluster.runtime.get_time() + until_s

    def stop_run(engine, label, connection):
        is_stopped = label == "r0" and engine in cluster.homes[home_id].engines
        if is_stopped := is_stopped and cluster.runtime.get_time() < ends_at:
            connection.refuse(reason, "stopped by the test")
        return is_stopped

    return intercept_runs(monkeypatch, stop_run)


async def occupy_home(cluster, router_id, free_id, busy_id, output_tokens, *, slot_count=None):
    (engine,), fleet = cluster.homes[busy_id].engines, cluster.routers[router_id].router.fleet
    await cluster.wait_until_ready()
    fleet.set_withheld(free_id, "test", True)
    while len(engine.outputs) < (slot_count or engine.config.slots):
        await submit_labelled_request(cluster, router_id, create_request(1, 0, output_tokens))
        await asyncio.sleep(0.3)
    fleet.set_withheld(free_id, "test", False)


def test_flex_request_returns_to_its_restarted_home_while_the_other_has_a_stream(monkeypatch):
    cluster, router_id, crashing_id, busy_id = create_two_homes()
    stop_runs(monkeypatch, cluster, crashing_id, StopReason.ENGINE_CRASHED, until_s=10)

    async def run_script():
        await occupy_home(cluster, router_id, crashing_id, busy_id, 7000, slot_count=1)
        record = await submit_labelled_request(
            cluster, router_id, replace(create_request(), is_flex=True)
        )
        return await make_call(cluster, record, "fetch", router_id, 30)

    assert cluster.scheduler.run(run_script()).result == "completed"


def test_home_that_always_crashes_fails_no_request_while_the_other_is_full(monkeypatch):
    cluster, router_id, crashing_id, busy_id = create_two_homes()
    run_counts = stop_runs(monkeypatch, cluster, crashing_id, StopReason.ENGINE_CRASHED)

    async def run_script():
        await occupy_home(cluster, router_id, crashing_id, busy_id, 3000)
        record = await submit_request(cluster, router_id, 10, is_background=True)
        return await make_call(cluster, record, "fetch", router_id, 600)

    assert cluster.scheduler.run(run_script()).result == "completed"
    assert run_counts["r0"] == 3


def test_refusal_does_not_stand_because_the_busy_home_restarts_at_its_timeout(monkeypatch):
    cluster, router_id, refusing_id, busy_id = create_two_homes()
    stop_runs(monkeypatch, cluster, refusing_id, StopReason.INVALID_REQUEST)

    async def run_script():
        await occupy_home(cluster, router_id, refusing_id, busy_id, 7000)
        record = await submit_request(cluster, router_id, 10, is_background=True)
        await asyncio.sleep(REFUSAL_CONFIRMATION_TIMEOUT_S - 2)
        cluster.agents[busy_id].kill()
        await asyncio.sleep(4)
        cluster.agents[busy_id].start()
        return await make_call(cluster, record, "fetch", router_id, 600)

    assert cluster.scheduler.run(run_script()).result == "completed"


def test_refusal_is_final_at_once_after_the_other_home_has_left(monkeypatch):
    cluster, router_id, refusing_id, absent_id = create_two_homes()
    stop_runs(monkeypatch, cluster, refusing_id, StopReason.INVALID_REQUEST)

    async def run_script():
        await cluster.wait_until_ready()
        cluster.agents[absent_id].kill()
        await asyncio.sleep(REFUSAL_CONFIRMATION_TIMEOUT_S + 1)
        record = await submit_request(cluster, router_id, 10, is_background=True)
        return await make_call(cluster, record, "fetch", router_id, 1)

    assert cluster.scheduler.run(run_script()).error_code == "invalid_request"


@pytest.mark.parametrize("refusal_s", [5, 200])
def test_only_home_is_asked_again_after_it_refused_a_request_that_had_output(
    monkeypatch, refusal_s
):
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=2),))
    (owner_id, adopter_id), (home_id,) = cluster.routers, cluster.homes

    async def run_script():
        await cluster.wait_until_ready()
        record = await submit_request(cluster, owner_id, 600, is_background=True)
        await asyncio.sleep(2)
        stop_runs(monkeypatch, cluster, home_id, StopReason.INVALID_REQUEST, until_s=refusal_s)
        (output,) = cluster.homes[home_id].engines[0].outputs.values()
        output.connection.refuse(StopReason.ENGINE_FAILED, "stopped by the test")
        if refusal_s > 150:
            await asyncio.sleep(150)
            await cluster.kill("router", owner_id)
        return await make_call(cluster, record, "fetch", adopter_id, 120)

    assert cluster.scheduler.run(run_script()).result == "completed"


@expect_failure_if("has_second_refusal", "K40: two refusals resemble those of an invalid request")
def test_valid_request_completes_although_its_first_homes_refuse(monkeypatch, has_second_refusal):
    cluster, refusing_engines = create_cluster(), set()

    def refuse_run(engine, label, connection):
        if len(refusing_engines) < 1 + has_second_refusal:
            refusing_engines.add(engine)
        if engine in refusing_engines:
            connection.refuse(StopReason.INVALID_REQUEST, "refused by the test")
        return engine in refusing_engines

    async def submit_valid_request():
        await cluster.wait_until_ready()
        return await submit_request(cluster, ROUTER_ID)

    intercept_runs(monkeypatch, refuse_run)
    (call,) = cluster.scheduler.run(submit_valid_request()).calls
    assert (call.error_code, call.result) == (None, "completed")


@pytest.mark.parametrize("has_media", [False, True])
def test_refusal_of_a_text_only_engine_is_checked_on_another_kind(monkeypatch, has_media):
    """With media, so is that of llama-server (K2423)."""
    cluster = create_cluster()
    capabilities = LlamaServerAdapter.default_capabilities if has_media else frozenset()
    if has_media:
        monkeypatch.setattr(
            "hearthline.protocol.capabilities.list_required_capabilities",
            lambda *arguments: [(Capability.IMAGE, "messages[0].content")],
        )
    capable_id = min(
        cluster.homes, key=lambda k: cluster.homes[k].engines[0].config.prefill_tokens_per_s
    )

    def refuse_run(engine, label, connection):
        if is_refused := engine not in cluster.homes[capable_id].engines:
            connection.refuse(StopReason.INVALID_REQUEST, "it has a control token")
        return is_refused

    async def submit_requests():
        await cluster.wait_until_ready()
        await asyncio.sleep(5)
        fleet = cluster.routers[ROUTER_ID].router.fleet
        for node in (node for node in fleet.nodes.values() if node.node_id != capable_id):
            for gpu in node.gpus:
                gpu.kind = gpu.kind._replace(capabilities=capabilities)
            fleet.update_node(node)
        return [await submit_request(cluster, ROUTER_ID) for _ in range(3)]

    intercept_runs(monkeypatch, refuse_run)
    records = cluster.scheduler.run(submit_requests())
    assert [record.calls[0].result for record in records] == ["completed"] * 3


@pytest.mark.parametrize("reason", [StopReason.INVALID_REQUEST, StopReason.CONTEXT_OVERFLOW])
def test_two_homes_that_refuse_everything_fail_no_valid_request(monkeypatch, reason):
    cluster = create_uniform_metro(6, 1, slot_count=1)
    broken_engines = [home.engines[0] for home in cluster.homes.values()][:2]

    def refuse_run(engine, label, connection):
        if engine in broken_engines:
            connection.refuse(reason, "refused by the test")
        return engine in broken_engines

    async def submit_requests():
        await cluster.wait_until_ready()
        fleet = cluster.routers[ROUTER_ID].router.fleet
        for node_id in list(cluster.homes)[:2]:
            fleet.set_withheld(node_id, "test", True)
        for index in range(16):  # The other homes complete requests, and then fill up.
            await submit_background(cluster, ROUTER_ID, 20 if index < 8 else 600)
            await asyncio.sleep(0.2)
        for node_id in cluster.homes:
            fleet.set_withheld(node_id, "test", False)
        await asyncio.sleep(5)
        return [(await submit_request(cluster, ROUTER_ID, 5)).calls[0].result for _ in range(10)]

    intercept_runs(monkeypatch, refuse_run)
    assert cluster.scheduler.run(submit_requests()) == ["completed"] * 10


@pytest.mark.parametrize("crashing_router_index", [0, 1])
def test_crashes_that_other_requests_are_proven_to_cause_count_against_no_stream(
    monkeypatch, crashing_router_index
):
    """Three requests of another tenant each crash the engine of one valid stream."""
    cluster = create_uniform_metro(3, 2)
    crashing_router_id = list(cluster.routers)[crashing_router_index]
    fleet = cluster.routers[crashing_router_id].router.fleet

    def crash_engine(engine, label, connection):
        if is_crashing := label == "crashing":
            connection.refuse(StopReason.ENGINE_CRASHED, "killed by the test")
            report_crash(engine)
            cluster.scheduler.main_process.call_later(1, engine.start)
            for node_id in cluster.homes:
                fleet.set_withheld(node_id, "test", False)
        return is_crashing

    def find_stream_home():
        for node_id, home in cluster.homes.items():
            if any(output.record.token_count > 100 for output in home.engines[0].outputs.values()):
                return node_id
        return None

    async def submit_requests():
        await cluster.wait_until_ready()
        record = await submit_background(cluster, ROUTER_ID, 600)
        for _ in range(3):
            async with asyncio.timeout(60):
                while not (stream_home_id := find_stream_home()):
                    await asyncio.sleep(0.1)
            for node_id in cluster.homes:
                fleet.set_withheld(node_id, "test", node_id != stream_home_id)
            crashing = await submit_background(
                cluster, crashing_router_id, tenant="other", label="crashing"
            )
            assert crashing.request_id
            await asyncio.sleep(2)
        return await make_call(cluster, record, "fetch", ROUTER_ID, 60)

    intercept_runs(monkeypatch, crash_engine)
    assert cluster.scheduler.run(submit_requests()).result == "completed"
