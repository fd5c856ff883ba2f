"""Audits of a model's versions."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.registry.models import Canary
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.home import SimulatedAgent
from tests.support.simulation.audits import corrupt_home, truncate_answer
from tests.support.simulator import METRO, create_cluster

SHORT_CANARY = Canary("Describe the tides.", pattern=r"^\w+\.0 ?$")
WRONG_CANARY = Canary("Describe the tides.", pattern="^never")


@pytest.mark.parametrize(
    ("version_canaries", "expected_result"),
    [
        ({"v2": (SHORT_CANARY,)}, "served"),
        ({"v1": (SHORT_CANARY,)}, "quarantined"),
        ({"v2": (WRONG_CANARY,)}, "withheld"),
    ],
)
def test_homes_with_other_answers_serve_only_with_their_versions_canaries(
    monkeypatch, version_canaries, expected_result
):
    updated_ids = [f"{METRO}-node-{index}" for index in range(3)]
    create_agent = SimulatedAgent.__init__

    def create_updated_agent(self, fabric, config, home, probes):
        if config.node_id in updated_ids:
            engines = tuple(replace(engine, model_version="v2") for engine in config.engines)
            config = replace(config, engines=engines)
        create_agent(self, fabric, config, home, probes)

    monkeypatch.setattr(SimulatedAgent, "__init__", create_updated_agent)
    cluster = create_cluster(audits=True, metros=(Metro(METRO, nodes=8, routers=1),))

    async def switch_homes():
        await cluster.wait_until_ready()
        (router,) = (server.router for server in cluster.routers.values())
        entry = replace(router.catalogue.entries[MODEL], version_canaries=version_canaries)
        router.catalogue.set_entries({MODEL: entry})
        router.auditor.apply_changes()
        for node_id in updated_ids:
            corrupt_home(cluster.homes[node_id], truncate_answer)
        await asyncio.sleep(90)
        gpus = router.auditor.list_audited_gpus()
        withheld_ids = {gpu.node.node_id for gpu in gpus if gpu.is_withheld}
        quarantined_ids = set(router.auditor.quarantines.by_home)
        assert quarantined_ids == set(updated_ids * (expected_result == "quarantined"))
        assert withheld_ids - quarantined_ids == set(updated_ids * (expected_result == "withheld"))
        assert not router.auditor.suspended_models

    cluster.scheduler.run(switch_homes())
