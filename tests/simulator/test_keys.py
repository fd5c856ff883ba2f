"""An idempotency key runs once in a fleet, wherever its calls go and whichever metro fails."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.claims.election import Election
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.claims import maintenance
from hearthline.router.failures import FLEET_BUSY, ROUTER_BUSY
from hearthline.router.submission.key_lookup import LookupBudget
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.network import cut_routes
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.expected_failures import expect_failure_if
from tests.support.simulation.forwarding import create_fleet, create_requests, submit_keyed
from tests.support.simulation.keys import NAMES, NEW_REQUESTS, REQUESTS, Fleet, keep_requests_in
from tests.support.simulator import make_call


@pytest.mark.parametrize("metro_count", [2, 3, 5])
def test_key_that_is_reused_with_another_first_message_is_refused(metro_count):
    fleet = Fleet(metro_count)

    async def reuse_keys():
        await fleet.submit_new()
        other_requests = [replace(each, text_key=each.label) for each in REQUESTS]
        assert set(await fleet.submit(other_requests)) == {"idempotency_key_reused"}
        await asyncio.sleep(1)

    fleet.run(reuse_keys)
    assert fleet.count_completions() == len(REQUESTS)


@pytest.mark.parametrize("metro_count", [2, 3, 5])
def test_key_runs_once_through_changes_of_weights(metro_count):
    fleet = Fleet(metro_count)

    async def repeat_requests():
        first_ids = await fleet.submit_new()
        for metro in fleet.names:
            await fleet.send_all_to(metro)
            assert await fleet.submit() == await fleet.submit(metro=metro) == first_ids

    fleet.run(repeat_requests)
    assert fleet.count_completions() == len(REQUESTS)


def submit_in_two_metros(fleet, delay_s):
    """Return the results of calls that east and north each run themselves, `delay_s` apart."""
    results = []

    async def submit_in(metro, start_delay_s):
        keep_requests_in(fleet, metro)
        await asyncio.sleep(start_delay_s)
        results.append(await fleet.submit(metro=metro))

    async def submit_twice():
        await asyncio.gather(submit_in("east", 0), submit_in("north", delay_s))
        await asyncio.sleep(1)

    fleet.run(submit_twice)
    return results


@pytest.mark.parametrize("delay_s", [0, 0.02, 0.05])
@pytest.mark.parametrize("metro_count", [2, 3, 5])
def test_concurrent_calls_in_two_metros_get_one_request(metro_count, delay_s):
    first_ids, second_ids = submit_in_two_metros(fleet := Fleet(metro_count), delay_s)
    assert first_ids == second_ids
    assert fleet.count_completions() == len(REQUESTS)
    assert delay_s or len(fleet.audit.traces) > len(REQUESTS)


def test_concurrent_calls_get_two_requests_without_the_votes(monkeypatch):
    monkeypatch.setattr(Election, "find_result", lambda _, votes: next(iter(votes.values()), None))
    first_ids, second_ids = submit_in_two_metros(Fleet(3), 0)
    assert first_ids != second_ids


@pytest.mark.parametrize("metro_count", [3, 5])
def test_keyed_requests_avoid_a_failed_metro(metro_count):
    fleet = Fleet(metro_count)

    async def submit_beside_failure():
        first_ids = await fleet.submit_new()
        await fleet.kill("north")
        await fleet.submit_new(NEW_REQUESTS)
        expected = ["metro_unavailable" if "north" in each else each for each in first_ids]
        assert await fleet.submit() == expected != first_ids

    fleet.run(submit_beside_failure)


def test_keyed_requests_avoid_a_busy_metro_and_their_repeats_follow():
    fleet = Fleet(5)

    async def submit_beside_busy_metro():
        requests = fleet.cluster.routers["north-router-0"].router.requests
        requests.submit_request = lambda *_: FLEET_BUSY
        first_ids = await fleet.submit_new()
        del requests.submit_request
        await asyncio.sleep(5)
        assert await fleet.submit() == first_ids

    fleet.run(submit_beside_busy_metro)


def test_key_whose_voters_are_down_uses_no_gpu_after_the_first_refusal():
    fleet = Fleet(3)

    async def submit_alone():
        await fleet.kill("north")
        await fleet.kill("west")
        for requests in (REQUESTS[:1], NEW_REQUESTS):
            assert set(await fleet.submit(requests)) == {"metro_unavailable"}
        for metro in ("north", "west"):
            fleet.cluster.routers[f"{metro}-router-0"].start()
        await asyncio.sleep(10)
        (trace,) = fleet.audit.traces.values()
        assert trace.outcome.failure.code == "request_not_acknowledged"
        await fleet.submit_new()

    fleet.run(submit_alone)


@pytest.mark.parametrize("metro_count", [2, 3, 5])
def test_key_of_a_lost_metro_does_not_run_again(metro_count):
    fleet = Fleet(metro_count)

    async def repeat_requests():
        first_ids = await fleet.submit_new()
        await fleet.kill("north")
        await fleet.set_weights(("north",), **dict.fromkeys(fleet.names, 1.0) | {"north": 0.0})
        expected = ["request_expired" if "north" in each else each for each in first_ids]
        assert await fleet.submit() == expected != first_ids
        await fleet.submit_new(NEW_REQUESTS)

    fleet.run(repeat_requests)


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize(
    ("metro_count", "restored_metros"),
    [(2, NAMES[:1]), (3, NAMES[:1]), (3, ("east", "west")), (5, ("east", "west", "south"))],
)
def test_restored_voters_never_let_a_key_run_again(metro_count, restored_metros, is_empty):
    fleet = Fleet(metro_count)

    async def repeat_requests():
        backups = {metro: {} if is_empty else fleet.take_backup(metro) for metro in restored_metros}
        await fleet.send_all_to("north")
        first_ids = await fleet.submit_new()
        await asyncio.gather(*(fleet.restore(*each) for each in backups.items()))
        await fleet.send_all_to("east")
        for metro in fleet.names:
            assert await fleet.submit(metro=metro) == first_ids
        await fleet.submit_new(NEW_REQUESTS)

    fleet.run(repeat_requests)


def test_restored_voter_counts_again_after_the_lifetime_of_a_claim(monkeypatch):
    monkeypatch.setattr(maintenance, "MAX_LIFETIME_S", 50)
    fleet = Fleet(3)

    async def submit_after_restore():
        await fleet.restore("west", fleet.take_backup("west"))
        await fleet.kill("north")
        assert set(await fleet.submit()) == {"metro_unavailable"}
        await asyncio.sleep(40)
        await fleet.submit_new(NEW_REQUESTS)

    fleet.run(submit_after_restore)


@pytest.mark.parametrize(("listed_count", "metro_count"), [(0, 2), (0, 5), (1, 3), (2, 5), (3, 5)])
def test_key_runs_once_while_metros_join(listed_count, metro_count):
    fleet = Fleet(metro_count, listed_count)

    async def repeat_requests():
        first_ids = await fleet.submit_new()
        await fleet.send_all_to(fleet.names[-1])
        assert fleet.get_homes().oldest_version < fleet.get_homes().version
        for metro in fleet.names:
            assert await fleet.submit(metro=metro) == first_ids
        await fleet.submit_new(NEW_REQUESTS)

    fleet.run(repeat_requests)


def test_refused_repeat_during_a_change_of_voters_does_not_block_its_key():
    fleet = Fleet(2, 0)

    async def repeat_requests():
        first_ids = await fleet.submit_new(metro="north")
        await fleet.send_all_to("east")
        await fleet.kill("north")
        assert set(await fleet.submit()) == {"metro_unavailable"}
        fleet.cluster.routers["north-router-0"].start()
        await asyncio.sleep(10)
        assert await fleet.submit() == first_ids

    fleet.run(repeat_requests)


def test_votes_that_three_metros_split_go_to_the_oldest_request():
    fleet = Fleet(3)

    async def submit_everywhere():
        for metro in fleet.names:
            keep_requests_in(fleet, metro)
        calls = (fleet.submit(metro=metro) for metro in fleet.names)
        results = zip(*await asyncio.gather(*calls), strict=True)
        winners = [{*each} - {"metro_unavailable"} for each in results]
        await asyncio.sleep(1)
        assert winners == [{each} for each in await fleet.submit_new(metro="west")]

    fleet.run(submit_everywhere)


def test_earlier_homes_are_dropped_soon_after_their_last_key_has_expired():
    fleet = Fleet(3, 1, journal=Journal(retention_s=20))

    async def add_metros():
        await fleet.submit_new()
        await fleet.send_all_to("west")
        assert len(fleet.get_homes().sets) == 2
        await asyncio.sleep(30)
        assert len(fleet.get_homes().sets) == 1
        await fleet.kill("east")
        await fleet.submit_new(NEW_REQUESTS, "west")

    fleet.run(add_metros)


def test_homes_that_no_key_used_are_dropped_although_settlements_were_delayed(monkeypatch):
    fleet, write_homes = Fleet(5, 3), maintenance.write_homes

    async def write_only_new_sets(objects, homes, object_version):
        is_new_set = homes.version > max(fleet.get_homes(name).version for name in fleet.names)
        return is_new_set and await write_homes(objects, homes, object_version)

    async def add_metros():
        monkeypatch.setattr(maintenance, "write_homes", write_only_new_sets)
        await fleet.set_weights(**dict.fromkeys(fleet.names[:4], 1.0))
        await fleet.set_weights(**dict.fromkeys(fleet.names, 1.0))
        first_ids = await fleet.submit_new()
        assert len(fleet.get_homes().sets) == 3
        monkeypatch.undo()
        await asyncio.sleep(15)
        assert [len(each.metros) for each in fleet.get_homes().sets.values()] == [5]
        assert await fleet.submit() == first_ids

    fleet.run(add_metros)


def test_metro_of_weight_0_settles_soon_after_its_last_key_has_expired():
    fleet = Fleet(2, journal=Journal(retention_s=60))

    def list_unsettled_metros():
        routing = fleet.cluster.routers["east-router-0"].router.get_routing()
        return fleet.get_homes().list_unsettled_metros(routing)

    async def drain_metro():
        await fleet.submit_new()
        await fleet.send_all_to("east")
        await asyncio.sleep(42)
        assert "north" in list_unsettled_metros()
        await asyncio.sleep(80)
        assert list_unsettled_metros() == []
        await fleet.kill("north")
        await fleet.submit_new(NEW_REQUESTS)

    fleet.run(drain_metro)


def test_earlier_homes_outlast_the_retention_while_a_request_runs():
    fleet = Fleet(3, 1, journal=Journal(retention_s=5))
    requests = create_requests(1, output_tokens=4000)

    async def add_metros():
        first_call = asyncio.create_task(fleet.submit_new(requests))
        await fleet.send_all_to("west")
        await asyncio.sleep(15)
        assert not first_call.done()
        assert len(fleet.get_homes().sets) == 2
        assert await fleet.submit(requests) == await first_call

    fleet.run(add_metros)


@pytest.mark.parametrize("is_down", [False, True])
def test_key_of_a_metro_outside_the_table_does_not_run_again(is_down):
    fleet = Fleet(2, 0)

    async def repeat_requests():
        first_ids = await fleet.submit_new(metro="north")
        if is_down:
            await fleet.kill("north")
        await fleet.set_weights(east=1.0)
        assert await fleet.submit() == (["metro_unavailable"] * 12 if is_down else first_ids)

    fleet.run(repeat_requests)


def test_metro_that_has_never_had_a_journal_blocks_no_key():
    fleet = Fleet(2, 0)

    async def submit_requests():
        await fleet.set_weights(east=1.0, north=1.0, future=0.0, later=1.0)
        await fleet.submit_new()

    fleet.run(submit_requests)


def test_metro_that_joins_on_an_empty_journal_keeps_its_keys_through_a_late_restore():
    fleet = Fleet(2, 0)

    async def repeat_requests():
        first_ids = await fleet.submit_new(metro="north")
        await asyncio.sleep(5)
        backup = fleet.take_backup("north")
        await fleet.restore("north", {})
        await fleet.send_all_to("east")
        await fleet.restore("north", backup)
        assert await fleet.submit() == first_ids

    fleet.run(repeat_requests)


@pytest.mark.parametrize("metro_count", [1, 3])
def test_keys_need_no_object_store_also_after_a_restart(metro_count):
    fleet = Fleet(metro_count)

    async def submit_during_outage():
        fleet.cluster.object_service.state = ProcessState.PAUSED
        await fleet.cluster.restart("router", "east-router-0", "intact")
        await asyncio.sleep(15)
        assert await fleet.submit_new() == await fleet.submit()

    fleet.run(submit_during_outage)


@pytest.mark.parametrize("metro_count", [1, 5])
def test_key_is_free_once_its_request_has_expired_but_not_after_a_delete(metro_count):
    fleet = Fleet(metro_count, journal=Journal(retention_s=30))

    async def reuse_key():
        (record,) = await submit_keyed(fleet.cluster, REQUESTS[:1], "east-router-0")
        await make_call(fleet.cluster, record, "delete", "east-router-0")
        assert await fleet.submit(REQUESTS[:1]) == ["request_deleted"]
        first_ids = await fleet.submit_new(REQUESTS[1:])
        await asyncio.sleep(60)
        fleet.audit.forget_keys()
        await fleet.send_all_to(fleet.names[-1])
        later_ids = await fleet.submit_new()
        assert not {record.request_id, *first_ids} & {*later_ids}
        assert await fleet.submit() == later_ids

    fleet.run(reuse_key)


def test_metro_that_cannot_reach_the_voters_acknowledges_nothing():
    fleet = Fleet(3)
    east, *others = (fleet.cluster.hosts[f"{name}-router-0"] for name in fleet.names)

    async def submit_on_both_sides():
        await fleet.submit_new(NEW_REQUESTS, "north")  # From now on, north polls the others.
        with cut_routes(east, others):
            await asyncio.sleep(3)
            assert set(await fleet.submit()) == {"metro_unavailable"}
            first_ids = await fleet.submit_new(metro="north")
        await asyncio.sleep(10)
        assert await fleet.submit() == first_ids

    fleet.run(submit_on_both_sides)


@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("metro_count", [1, 3])
def test_key_survives_the_loss_of_every_journal_after_its_request_was_archived(
    metro_count, is_empty
):
    fleet = Fleet(metro_count)

    async def repeat_requests():
        backups = {metro: {} if is_empty else fleet.take_backup(metro) for metro in fleet.names}
        first_ids = await fleet.submit_new()
        await asyncio.sleep(10)
        await asyncio.gather(*(fleet.restore(*each) for each in backups.items()))
        await fleet.send_all_to("east")
        assert await fleet.submit() == first_ids
        await fleet.submit_new(NEW_REQUESTS)

    fleet.run(repeat_requests)


async def start_keyed_requests(cluster, requests):
    """A refusal is a failure of the test's setup, so it is no `AssertionError`."""
    await cluster.wait_until_ready()
    records = await submit_keyed(cluster, requests)
    if not all(record.request_id for record in records):
        raise RuntimeError("a first request was refused")
    return records


@expect_failure_if("is_flood", "K60: an overloaded router has no lookup left for a repeat")
def test_repeat_attaches_in_an_overload(monkeypatch, is_flood):
    cluster, (request, *others) = create_fleet(), create_requests(61)
    others = [replace(each, row=replace(each.row, tenant="other")) for each in others]

    async def repeat_request():
        (first,) = await start_keyed_requests(cluster, [request])
        for simulated in cluster.routers.values():
            simulated.router.requests.submit_request = lambda *_: ROUTER_BUSY
        await submit_keyed(cluster, others)
        if is_flood:
            monkeypatch.setattr(LookupBudget, "take_budget", lambda _: False)
        cluster.hosts[await cluster.find_leader(parse_metro(first.request_id))].rtt_s = 0.09
        return await submit_keyed(cluster, [request])

    assert cluster.scheduler.run(repeat_request())[0].calls[0].http_status == 200
