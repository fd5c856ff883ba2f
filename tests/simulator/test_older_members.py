"""A metro in which a router of release 0.9.0 has had a session."""

import asyncio

import pytest

from hearthline.journal.sessions import Member
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro, Tenant
from tests.support.simulator import METRO
from tests.support.sweep.fleet import METRO_ROUTERS, Fleet


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_erasure_keeps_a_segments_length_for_an_old_router_without_a_session(is_upgraded):
    """K2526."""
    fleet = Fleet(metros=(Metro(METRO, nodes=1, routers=2),), tenants=(Tenant("tenant"),))
    body = {"model": MODEL, "input": "private", "max_output_tokens": 16}

    def measure_segment_bytes():
        objects = fleet.cluster.object_service.database.objects
        return sum(len(each.data) for path, each in objects.items() if path.startswith("outcomes/"))

    async def run_steps():
        for has_objects in (None, True) if is_upgraded else (None,):
            put = keys.SESSION + b"~", encode_value(Member("old", "old:1", has_objects))
            fleet.cluster.journals[METRO].database.apply_transaction(Transaction(puts=[put]))
            await asyncio.sleep(10)
        reply = await fleet.call_until_success(METRO_ROUTERS[0], "POST", "responses", body)
        await asyncio.sleep(10)
        size_bytes = measure_segment_bytes()
        await fleet.call_until_success(METRO_ROUTERS[0], "DELETE", f"responses/{reply['id']}")
        await fleet.wait_for_erasure("private")
        assert (measure_segment_bytes() < size_bytes) == is_upgraded

    fleet.run(run_steps)
