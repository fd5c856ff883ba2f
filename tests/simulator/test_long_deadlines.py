"""Slow reads and long links refuse no request whose deadline allows for them (K2101)."""

import asyncio

import pytest

from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Links, Metro
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet

LONG_DEADLINE = {"Hearthline-Deadline-Ms": "30000"}
BODY = {"model": MODEL, "input": "x", "max_output_tokens": 16}


@pytest.mark.parametrize("router_id", [ENTRY_ROUTER, METRO_ROUTERS[0]])
@pytest.mark.parametrize(("fields", "headers"), [({"background": True}, {}), ({}, LONG_DEADLINE)])
def test_turn_is_accepted_after_a_slow_read_of_its_conversation(router_id, fields, headers):
    fleet = Fleet()

    async def run_steps():
        conversation = await fleet.call_until_success(router_id, "POST", "conversations", {})
        fleet.cluster.object_service.delay_range_s = 0.9, 0.9
        body = BODY | fields | {"conversation": conversation["id"]}
        return await fleet.call(router_id, "POST", "responses", body, headers=headers)

    assert fleet.run(run_steps).status == 200


def test_keyed_call_is_accepted_although_its_voters_are_far():
    names = "east", "north", "west"
    metros = Metro("entry", nodes=0, routers=1), *(Metro(n, nodes=2, routers=1) for n in names)
    fleet = Fleet(metros=metros, links=Links(rtt_ms=20, inter_metro_rtt_ms=320))

    async def run_steps():
        await asyncio.sleep(10)
        replies = [
            await fleet.call(
                ENTRY_ROUTER, "POST", "responses", BODY, key=key, headers=LONG_DEADLINE
            )
            for key in "abcdefgh"
        ]
        return {each.status for each in replies}

    assert fleet.run(run_steps) == {200}
