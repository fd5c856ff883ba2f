"""A refused request whose record may still commit is not sent to a second metro."""

import asyncio

import pytest

from hearthline.store import keys
from hearthline.testbed.scenario import Metro
from tests.support.simulation.failover import measure_overlap_s
from tests.support.simulation.forwarding import create_requests, set_weights, submit_once
from tests.support.simulator import create_cluster


@pytest.mark.parametrize("router_id", ["east-router-0", "west-router-0"])
def test_request_runs_once_if_its_refused_record_is_adopted(router_id):
    metros = (Metro("east", nodes=3, routers=2), Metro("west", nodes=3, routers=1))
    cluster, killed_names = create_cluster(metros=metros, forwarding=True), []
    database = cluster.journals["east"].database

    def kill_owner_at_creation(sender, transaction, result):
        if not killed_names and any(key.startswith(keys.WORK) for key, _ in transaction.puts):
            killed_names.append(sender.name)
            cluster.scheduler.main_process.call_soon(sender.kill)

    async def submit_to_full_journal():
        await cluster.wait_until_ready()
        await set_weights(cluster, east=1000.0, west=0.001)
        await asyncio.sleep(3)
        quota_bytes, database.quota_bytes, database.is_quota_hard = database.quota_bytes, 1, True
        (request,) = create_requests(1, output_tokens=3000)
        call = asyncio.create_task(submit_once(cluster, request, router_id, is_background=True))
        await asyncio.sleep(0.5)
        database.quota_bytes = quota_bytes
        overlap_s = await measure_overlap_s(cluster, 15)
        await call
        return overlap_s

    cluster.journals["east"].observers.append(kill_owner_at_creation)
    assert cluster.scheduler.run(submit_to_full_journal()) == 0
    assert killed_names
