"""One home's crash or refusal delays or fails a valid request."""

import asyncio

import pytest

from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from tests.simulator.test_blame import intercept_runs, report_crash
from tests.support.simulator import METRO, create_cluster, make_call, submit_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K313: it waits for the busy home")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K314: one refusal is final")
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K315: it counts as one at token 0")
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
