"""A chain's copy in the journal outlasts neither the delete nor the expiry of one of its turns."""

import asyncio

import pytest

from hearthline.store import keys
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Journal
from tests.support.expected_failures import expect_failure
from tests.support.simulator import METRO
from tests.support.sweep.conversations import SECRET, build_items
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS, Fleet

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def create_response(fleet, parent=None, router_id=ENTRY_ROUTER, **fields):
    body = {"model": MODEL, "input": "next" if parent else SECRET, "max_output_tokens": 16}
    body["previous_response_id"] = parent and parent["id"]
    return await fleet.call_like_sdk(router_id, "POST", "responses", body | fields)


def test_delete_whose_first_write_applies_late_ends_the_chain():
    fleet = Fleet()

    async def run_steps():
        root = (await create_response(fleet)).body
        parent = (await create_response(fleet, root)).body
        await asyncio.sleep(170)
        path = f"erasing/{METRO}/{root['id']}"
        fleet.cluster.object_service.database.write_object(path, b"erased\n", None)
        await fleet.wait_for_erasure(SECRET, 60)
        assert (await create_response(fleet, parent)).status == 400

    fleet.run(run_steps)


def test_turn_of_a_router_with_a_fast_clock_leaves_the_copy_at_its_expiry():
    fleet = Fleet(journal=Journal(retention_s=20, stored_retention_s=20))

    async def run_steps():
        for router_id in METRO_ROUTERS:
            fleet.cluster.routers[router_id].clock_offset_s = 3600
        parent = root = (await create_response(fleet)).body
        while (await fleet.call(ENTRY_ROUTER, "GET", f"responses/{root['id']}")).status == 200:
            reply = await create_response(fleet, parent)
            parent = reply.body if reply.status == 200 else parent
            await asyncio.sleep(2)
        assert (await create_response(fleet, parent)).status == 400

    fleet.run(run_steps)


def test_response_with_a_damaged_outcome_can_be_deleted_and_leaves_the_copy():
    fleet = Fleet()
    database = fleet.cluster.object_service.database

    async def run_steps():
        root = (await create_response(fleet)).body
        await asyncio.sleep(10)
        parent = (await create_response(fleet, root)).body
        await asyncio.sleep(170)
        path = min(each for each in database.objects if each.startswith("outcomes/"))
        stored = database.objects[path]
        database.write_object(path, b"?" + stored.data[1:], stored.version)
        assert (await fleet.call(ENTRY_ROUTER, "GET", f"responses/{root['id']}")).status == 503
        await fleet.call_until_success(ENTRY_ROUTER, "DELETE", f"responses/{root['id']}")
        assert (await create_response(fleet, parent)).status == 400

    fleet.run(run_steps)


@expect_failure("K1239: nothing ties a request's input to the conversation that it was read from")
def test_delete_of_a_conversation_erases_the_responses_that_were_sent_its_items():
    fleet = Fleet()

    async def run_steps():
        created = await fleet.call(ENTRY_ROUTER, "POST", "conversations", build_items(SECRET))
        path = f"conversations/{created.body['id']}"
        items = (await fleet.call(ENTRY_ROUTER, "GET", f"{path}/items")).body["data"]
        response = (await create_response(fleet, input=items)).body
        await fleet.call(ENTRY_ROUTER, "DELETE", path)
        assert (await fleet.call(ENTRY_ROUTER, "GET", f"responses/{response['id']}")).status == 410

    fleet.run(run_steps)


@expect_failure("K1013: a copy stays for ten minutes after its chain's last turn")
def test_idle_chain_leaves_the_journal_with_its_outcomes():
    fleet = Fleet()

    async def run_steps():
        await create_response(fleet, (await create_response(fleet)).body)
        await asyncio.sleep(170)
        entries = fleet.cluster.journals[METRO].database.entries
        assert not any(key.startswith(keys.CONVERSATION_COPY) for key in entries)

    fleet.run(run_steps)
