"""An unexpected exception in the journal's maintenance ends no router."""

import asyncio
from unittest.mock import Mock

from hearthline.router import maintenance as journal_maintenance
from hearthline.testbed.scenario import Journal
from tests.support.journal_simulation import fetch_result, run_script
from tests.support.simulator import create_cluster, submit_request


def test_outcomes_expire_although_another_step_always_fails(monkeypatch):
    monkeypatch.setattr(journal_maintenance, "expire_texts", Mock(side_effect=ValueError))
    monkeypatch.setattr(journal_maintenance, "_logger", logger := Mock(), raising=False)
    cluster = create_cluster(journal=Journal(retention_s=8, stored_retention_s=8))
    router_id = next(iter(cluster.routers))

    async def check_expiry():
        request_id = (await submit_request(cluster, router_id)).request_id
        await asyncio.sleep(20)
        assert await fetch_result(cluster, router_id, request_id) == "request_expired"

    run_script(cluster, check_expiry)
    assert logger.exception.called
