"""An unexpected exception in the journal's maintenance ends no router."""

import asyncio
from unittest.mock import Mock

import pytest

from hearthline.journal.batching import UsageBatcher
from hearthline.router import maintenance as journal_maintenance
from hearthline.testbed.scenario import Journal
from tests.support.journal_simulation import fetch_result, run_script
from tests.support.simulator import create_cluster, submit_request


@pytest.mark.parametrize("function_name", ["expire_texts", "batch_usage"])
def test_outcomes_expire_although_another_step_always_fails(monkeypatch, function_name):
    batch_usage = UsageBatcher.batch_usage

    async def raise_error(*arguments):
        raise ValueError("unexpected")

    async def fail_oldest_range(batcher, key_range):
        is_oldest = key_range.start.endswith(b"/")
        await (raise_error if is_oldest else batch_usage)(batcher, key_range)

    if function_name == "batch_usage":
        monkeypatch.setattr(UsageBatcher, function_name, fail_oldest_range)
    else:
        monkeypatch.setattr(journal_maintenance, function_name, raise_error)
    monkeypatch.setattr(journal_maintenance, "_logger", logger := Mock(), raising=False)
    cluster = create_cluster(journal=Journal(retention_s=8))
    router_id = next(iter(cluster.routers))

    async def check_expiry():
        request_id = (await submit_request(cluster, router_id)).request_id
        await asyncio.sleep(20)
        assert await fetch_result(cluster, router_id, request_id) == "request_expired"

    run_script(cluster, check_expiry)
    assert logger.exception.called
