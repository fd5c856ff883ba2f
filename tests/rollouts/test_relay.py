"""The driver on simulated routers, with homes whose updaters are played by the test."""

import asyncio
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest

from hearthline.release.messages import CheckIn, HomeReport
from hearthline.release.plan import Plan, Profile, Rollout, SignedPlan
from hearthline.router.audit.examiner import InconclusiveError, ProbeFailedError
from hearthline.router.rollouts import driver, records
from hearthline.router.rollouts.gate import Measurement
from tests.support.simulator import create_cluster

PLAN = Plan(1, 0, {"p": Profile()}, (Rollout("p", {}, (1.0,), 1.0, 0, 5, 2),))


def test_directive_reaches_a_home_of_another_router_unless_the_state_is_damaged(monkeypatch):
    monkeypatch.setattr(driver, "verify_signed_plan", lambda signed, trust: PLAN)
    cluster, directives = create_cluster(), {}

    async def check_in(rollout_driver, node_id):
        while True:
            await asyncio.sleep(0.1)
            message = CheckIn(HomeReport(plan_version=1), directives.get(node_id), 1)
            directives[node_id] = (await rollout_driver.handle_check_in(node_id, message)).directive

    async def start_driver(router, node_id):
        rollout_driver = driver.RolloutDriver(router, None, AsyncMock(return_value={}))
        router.runtime.spawn_task(rollout_driver.run())
        router.runtime.spawn_task(check_in(rollout_driver, node_id))

    async def write_state(router, data):
        stored = await router.objects.get_object(records.STATE_PATH)
        assert await records.write_object(
            router.objects, records.STATE_PATH, data, stored and stored.version
        )

    async def run_steps():
        await cluster.wait_until_ready()
        first, second, _ = cluster.routers.values()
        state = msgspec.json.encode(records.FleetState(SignedPlan(b"", b"")))
        first.process.start_task(write_state(first.router, state))
        for server, node_id in ((first, "first"), (second, "second")):
            server.process.start_task(start_driver(server.router, node_id))
            await asyncio.sleep(20)
        assert [bool(each and each.installation_id) for each in directives.values()] == [True] * 2
        first.process.start_task(write_state(first.router, b"damaged"))
        await asyncio.sleep(5)
        assert list(directives.values()) == [None] * 2

    cluster.scheduler.run(run_steps())


@pytest.mark.parametrize(
    ("error", "expected"), [(InconclusiveError, set()), (ProbeFailedError, {1})]
)
async def test_probe_that_finds_no_power_counts_against_no_gpu(error, expected):
    router, measurement = Mock(), Measurement("1-a", 0)
    router.fleet.nodes = {"home": Mock(gpus=[Mock(index=1)])}
    router.auditor.examiner.time_request = AsyncMock(side_effect=error)
    await driver.RolloutDriver(router, None, AsyncMock())._probe_home("home", measurement, {})
    assert measurement.probed_indexes == expected
