import asyncio
import logging
import math

from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.journal_simulation import fetch_result, run_script
from tests.support.simulator import METRO, create_cluster, submit_request


def test_infinite_retention_keeps_outcomes_and_writes_their_usage(caplog):
    cluster = create_cluster(journal=Journal(retention_s=math.inf))
    first_id, second_id, _ = cluster.routers

    async def check_service():
        request_id = (await submit_request(cluster, first_id, idempotency_key="key")).request_id
        await asyncio.sleep(300)
        assert await fetch_result(cluster, second_id, request_id) == "completed"
        repeated = await submit_request(cluster, second_id, idempotency_key="key")
        assert repeated.request_id == request_id
        assert list_written_usage(cluster, METRO)

    run_script(cluster, check_service)
    assert not [each for each in caplog.records if each.levelno >= logging.ERROR]
