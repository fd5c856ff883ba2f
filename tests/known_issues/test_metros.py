"""Open bugs of idempotency keys in a fleet of several metros."""

import asyncio

from msgspec.structs import replace

from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.routing import ForwardingTable, Routing
from hearthline.router.failures import ROUTER_BUSY
from hearthline.testbed.plan import Plan
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    repeat_keys_after_late_restore,
    repeat_keys_of_west,
    submit_keyed,
)
from tests.support.simulation.requests import expect_failure


async def start_keyed_requests(cluster, requests):
    """A refusal is a failure of the test's setup, so it is no `AssertionError`."""
    await cluster.wait_until_ready()
    records = await submit_keyed(cluster, requests)
    if not all(record.request_id for record in records):
        raise RuntimeError("a first request was refused")
    return records


@expect_failure("K12: no metro is asked for the keys of a lost one")
def test_key_of_a_lost_metro_does_not_run_again():
    cluster, requests = create_fleet(), create_requests(8, output_tokens=2)
    routing = Routing(2, {"entry": 0.0, "east": 0.0, "west": 1.0}, lost_metros=("east",))

    async def repeat_requests():
        first = await start_keyed_requests(cluster, requests)
        table = ForwardingTable({routing.compute_id(): routing})
        cluster.routers[ENTRY_ROUTER].router.forwarding.merge_table(table)
        await asyncio.sleep(5)
        return first, await submit_keyed(cluster, requests)

    first, repeats = cluster.scheduler.run(repeat_requests())
    assert {each.request_id for each in repeats} <= {None, *(each.request_id for each in first)}


@expect_failure("K202: no owner waits for a metro that the table does not name")
def test_key_of_a_metro_outside_the_table_does_not_run_again():
    first_ids, repeat_ids = repeat_keys_of_west(
        ForwardingTable.from_seed({"east": 1.0}), is_west_down=True
    )
    assert set(repeat_ids) <= {None, *first_ids}


@expect_failure("K302: a metro without a journal cannot be told from one that is down")
def test_seed_with_a_new_entry_does_not_block_keys(monkeypatch):
    weights = {"entry": 0.0, "east": 8.0, "west": 4.0, "north": 0.0}
    monkeypatch.setattr(Plan, "forwarding_weights", weights)
    cluster = create_fleet()

    async def run_script():
        await cluster.wait_until_ready()
        return await submit_keyed(cluster, create_requests(4, output_tokens=2))

    assert {record.calls[0].http_status for record in cluster.scheduler.run(run_script())} == {200}


@expect_failure("K13: the first message decides which metro is asked for the key")
def test_key_that_is_reused_with_another_first_message_is_refused():
    cluster, requests = create_fleet(), create_requests(8, output_tokens=2)

    async def reuse_keys():
        await start_keyed_requests(cluster, requests)
        return await submit_keyed(cluster, [replace(r, text_key=r.label) for r in requests])

    assert {each.calls[0].http_status for each in cluster.scheduler.run(reuse_keys())} == {422}


@expect_failure("K60: an overloaded router refuses a repeat without waiting for its key's lookup")
def test_repeat_attaches_in_an_overload():
    cluster, (request, *others) = create_fleet(), create_requests(61)
    others = [replace(each, row=replace(each.row, tenant="other")) for each in others]

    async def repeat_request():
        (first,) = await start_keyed_requests(cluster, [request])
        for simulated in cluster.routers.values():
            simulated.router.requests.submit_request = lambda *_: ROUTER_BUSY
        await submit_keyed(cluster, others)
        cluster.hosts[await cluster.find_leader(parse_metro(first.request_id))].rtt_s = 0.09
        return await submit_keyed(cluster, [request])

    assert cluster.scheduler.run(repeat_request())[0].calls[0].http_status == 200


@expect_failure("K419: until a table names it, an emptied metro resembles a new one")
def test_metro_that_is_added_on_an_empty_journal_keeps_its_keys_through_a_late_restore():
    first_ids, repeat_ids = repeat_keys_after_late_restore(
        is_empty=True, is_restarted=True, has_table=False, is_moved_late=True
    )
    assert set(repeat_ids) <= {None, *first_ids}
