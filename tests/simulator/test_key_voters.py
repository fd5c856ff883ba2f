"""A key runs once with a standby metro, and whatever a metro that is not its voter does."""

import asyncio
import random
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from hearthline.archive.encoding import encode_object
from hearthline.claims.homes import HOMES_PATH, HomeSet
from hearthline.claims.rebuild import ClaimRebuild
from hearthline.claims.records import hash_idempotency_key
from hearthline.journal.archive_position import ArchiveNotReadyError
from hearthline.protocol.messages import Grant
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.routing import Route, Routing
from hearthline.router.claims.voting import KeyAddress, Voting
from hearthline.store import keys
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Journal
from tests.support.expected_failures import check_setup, expect_failure, expect_failure_if
from tests.support.journal_simulation import call_router
from tests.support.simulation.forwarding import create_requests, set_routing, submit_once
from tests.support.simulation.keys import NAMES, REQUESTS, Fleet, keep_requests_in
from tests.support.sweep.fleet import ENTRY_ROUTER
from tests.support.sweep.fleet import Fleet as HttpFleet


def count_runs(fleet):
    return len(fleet.cluster.collect_history(0, [], []).engine_runs)


def test_standby_metro_knows_the_keys_of_the_lost_one():
    """K1204."""
    fleet = Fleet(2, listed_count=0)

    async def run_steps():
        await fleet.send_all_to("east")
        await fleet.submit_new()
        await fleet.kill("east")
        await fleet.set_weights(lost_metros=("east",), east=0.0, north=1.0)
        assert set(await fleet.submit(metro="north")) == {"request_expired"}

    fleet.run(run_steps)


def test_another_metro_cannot_withdraw_the_claim_of_a_request_that_has_won():
    """K810."""
    fleet = Fleet(4)

    async def run_steps():
        await fleet.send_all_to("east")
        request_ids = await fleet.submit_new()
        for request, request_id in zip(REQUESTS, request_ids, strict=True):
            key = KeyAddress(hash_idempotency_key("tenant", request.label), "tenant", Route())
            voting = fleet.cluster.routers["north-router-0"].router.ingress._voting
            withdrawal = voting.withdraw_claims(key, None, (request_id,))
            await call_router(fleet.cluster, "north-router-0", lambda _, call=withdrawal: call)
        await fleet.kill("north")
        assert await fleet.submit() == request_ids

    fleet.run(run_steps)


@pytest.mark.parametrize(
    "fields",
    [
        {"salt": b"forged"},
        {"sets": {99: HomeSet(("north",))}, "routing_version": 99},
        {"sets": {99: HomeSet(("north",))}, "first_cluster_ids": {"north": 1}},
    ],
    ids=["salt", "table", "journals"],
)
def test_forged_list_of_voters_hides_no_claim(fields):
    """K810."""
    fleet = Fleet(3)

    async def run_steps():
        homes, database = fleet.get_homes(), fleet.cluster.object_service.database
        await fleet.kill("north")
        data = encode_object(replace(homes, **fields))
        database.write_object(HOMES_PATH, data, database.objects[HOMES_PATH].version)
        for _ in range(100):
            await asyncio.sleep(0.1)
            assert fleet.get_homes().salt == homes.salt
            assert homes.sets[homes.version] in fleet.get_homes().sets.values()

    fleet.run(run_steps)


def test_standby_metro_knows_the_keys_from_its_own_outage():
    """K1600."""
    fleet = Fleet(2, listed_count=0)

    async def run_steps():
        await fleet.send_all_to("east")
        await fleet.kill("north")
        await fleet.submit_new(REQUESTS[:2])
        fleet.cluster.routers["north-router-0"].start()
        await asyncio.sleep(30)
        await fleet.kill("east")
        await fleet.set_weights(lost_metros=("east",), east=0.0, north=1.0)
        assert set(await fleet.submit(REQUESTS[:2], "north")) == {"request_expired"}

    fleet.run(run_steps)


def forge_homes(fleet, **fields):
    database = fleet.cluster.object_service.database
    data = encode_object(replace(fleet.get_homes(), **fields))
    database.write_object(HOMES_PATH, data, database.objects[HOMES_PATH].version)


@pytest.mark.parametrize(
    "fields",
    [{"sets": {99: HomeSet(("north",))}}, {"independent_metros": ("north", "absent")}],
    ids=["set", "independent"],
)
def test_forged_list_of_voters_fails_no_key(fields):
    """K810."""
    fleet = Fleet(3)

    async def run_steps():
        await fleet.kill("north")
        forge_homes(fleet, **fields)
        await asyncio.sleep(10)
        await fleet.submit_new(REQUESTS[:2])

    fleet.run(run_steps)


def test_forged_version_delays_no_change_of_voters():
    """K810."""
    fleet = Fleet(4, listed_count=3)

    async def run_steps():
        forge_homes(fleet, routing_version=99)
        await fleet.set_weights(**dict.fromkeys(fleet.names, 1.0))
        await asyncio.sleep(10)
        assert (homes := fleet.get_homes()).sets[homes.version].metros == tuple(sorted(fleet.names))

    fleet.run(run_steps)


@expect_failure_if(
    "has_absent_metro", "K810: a metro cannot tell a forged set from that of a new metro's start"
)
def test_set_that_is_forged_during_a_change_of_the_table_fails_no_key(has_absent_metro):
    fleet = Fleet(3)

    async def run_steps():
        await fleet.submit_new(REQUESTS[2:])  # A set without claims would be dropped at once.
        absent_weights = {"absent": 0.0} if has_absent_metro else {}
        routing = Routing(1, dict.fromkeys(fleet.names, 2.0) | absent_weights)
        change = asyncio.create_task(set_routing(fleet.cluster, routing))
        sets = {98: HomeSet(("north",)), 99: HomeSet(tuple(sorted(fleet.names)))}
        while not change.done():
            forge_homes(fleet, sets=sets)
            await asyncio.sleep(0.01)
        await asyncio.sleep(5)
        forge_homes(fleet, sets=sets)
        await asyncio.sleep(10)
        await fleet.kill("north")
        await fleet.submit_new(REQUESTS[:2])

    fleet.run(run_steps)


@pytest.mark.parametrize("seed", range(3))
def test_metros_agree_on_the_voters_after_random_tables_and_outages(seed):
    fleet, rng = Fleet(5, listed_count=3, seed=seed), random.Random(seed)

    async def run_steps():
        await fleet.submit_new(REQUESTS[:2])
        for _ in range(8):
            router_id = f"{rng.choice(fleet.names[1:])}-router-0"
            await fleet.cluster.kill("router", router_id)
            for _ in range(rng.randint(1, 2)):
                names = ["east", *rng.sample(fleet.names[1:], rng.randint(1, 4))]
                await set_routing(fleet.cluster, Routing(1, dict.fromkeys(names, 1.0)))
                await asyncio.sleep(rng.choice([0, 0.3, 3]))
            fleet.cluster.routers[router_id].start()
            await asyncio.sleep(rng.choice([0, 4]))
        await asyncio.sleep(15)
        assert len(fleet.get_homes().sets) > 2
        assert all(fleet.get_homes(metro).sets == fleet.get_homes().sets for metro in fleet.names)

    fleet.run(run_steps)


def test_metro_that_has_missed_two_tables_keeps_the_voters_of_both():
    fleet = Fleet(5, listed_count=3)

    async def run_steps():
        await fleet.submit_new()
        await fleet.kill("west")
        for name in ("south", "inland"):
            await fleet.set_weights(**dict.fromkeys(("east", "north", "west", name), 1.0))
        fleet.cluster.routers["west-router-0"].start()
        await asyncio.sleep(20)
        assert len(fleet.get_homes().sets) >= 3
        assert fleet.get_homes("west").sets == fleet.get_homes().sets

    fleet.run(run_steps)


@pytest.mark.parametrize("drops_sets", [False, True])
def test_forged_settlements_drop_no_earlier_voters(drops_sets):
    """K810."""
    fleet = Fleet(4, listed_count=3)

    async def run_steps():
        await fleet.submit_new()
        await fleet.set_weights(**dict.fromkeys(fleet.names, 1.0))
        await asyncio.sleep(10)
        homes = fleet.get_homes()
        assert len(homes.sets) == 2
        sets = {homes.version: homes.sets[homes.version]} if drops_sets else homes.sets
        forge_homes(fleet, sets=sets, settled_versions=dict.fromkeys(homes.metros, homes.version))
        for _ in range(50):
            await asyncio.sleep(0.1)
            assert all(fleet.get_homes(metro).sets == homes.sets for metro in fleet.names)

    fleet.run(run_steps)


@pytest.mark.parametrize("seed", range(2))
def test_tie_with_one_voter_down_has_a_winner_and_one_generation_for_each_call(seed):
    """K1105."""
    fleet = Fleet(3, seed=seed)

    async def run_steps():
        await fleet.kill("west")
        for metro in ("east", "north"):
            keep_requests_in(fleet, metro)
        for request in REQUESTS:
            grant_count = len(grants)
            calls = (fleet.submit_new([request], metro) for metro in ("east", "north"))
            first_ids, second_ids = await asyncio.gather(*calls)
            assert first_ids == second_ids
            assert len(grants) - grant_count <= 2

    grants = []
    fleet.cluster.fabric.observers.append(lambda _, m: isinstance(m, Grant) and grants.append(m))
    fleet.run(run_steps)


@expect_failure("K1607: a keyed call is granted before its vote has ended")
def test_concurrent_calls_with_one_key_get_one_grant():
    fleet, grants = Fleet(3), []

    async def run_steps():
        for metro in ("east", "north"):
            keep_requests_in(fleet, metro)
        for request in REQUESTS:
            await asyncio.gather(*(fleet.submit_new([request], m) for m in ("east", "north")))
        assert len(grants) == len(REQUESTS)

    fleet.cluster.fabric.observers.append(lambda _, m: isinstance(m, Grant) and grants.append(m))
    fleet.run(run_steps)


def test_second_claim_of_a_call_is_granted_only_once_it_has_won():
    """K1105."""
    fleet, grants = Fleet(3), []

    async def run_steps():
        keep_requests_in(fleet, "east")
        submitter = fleet.cluster.routers["east-router-0"].router.local_submitter
        submit = submitter.submit
        submitter.submit = lambda each, *rest: submit(replace(each, may_have_started=True), *rest)
        await fleet.submit_new(REQUESTS[:1])
        assert len(grants) == 1
        for metro in ("north", "west"):
            fleet.cluster.routers[f"{metro}-router-0"].pause()
        assert await fleet.submit(REQUESTS[1:2]) == ["metro_unavailable"]
        assert len(grants) == 1

    fleet.cluster.fabric.observers.append(lambda _, m: isinstance(m, Grant) and grants.append(m))
    fleet.run(run_steps)


def test_call_whose_commit_is_overdue_goes_to_no_other_metro():
    fleet = Fleet(3)

    async def run_steps():
        await fleet.set_weights(east=1.0, north=1e-6, west=0.0)
        fleet.cluster.journals["east"].commit_delay_s = 0.45
        results = await fleet.submit([replace(REQUESTS[0], deadline_ms=400)], "west")
        fleet.cluster.journals["east"].commit_delay_s = 0.0
        await asyncio.sleep(5)
        assert results == ["journal_unavailable"]
        assert set(map(parse_metro, fleet.audit.traces)) == {"east"}

    fleet.run(run_steps)


def test_key_of_a_stored_response_is_free_after_its_retention():
    """K1502."""
    fleet = HttpFleet(journal=Journal(retention_s=20))

    async def run_steps():
        response_ids = []
        for text, delay_s in ("a", 5), ("a", 40), ("b", 0):
            body = {"model": MODEL, "input": text, "max_output_tokens": 16}
            reply = await fleet.call_until_success(ENTRY_ROUTER, "POST", "responses", body, key="k")
            response_ids.append(reply["id"])
            await asyncio.sleep(delay_s)
        assert response_ids[0] == response_ids[1] != response_ids[2]

    fleet.run(run_steps)


def test_copies_continue_after_a_restart_of_the_metro_that_owes_them():
    fleet = Fleet(2, listed_count=0)

    async def run_steps():
        await fleet.send_all_to("east")
        await fleet.kill("north")
        await fleet.submit_new()
        await asyncio.sleep(100)
        await fleet.kill("east")
        for metro in fleet.names:
            fleet.cluster.routers[f"{metro}-router-0"].start()
        await asyncio.sleep(30)
        await fleet.kill("east")
        await fleet.set_weights(lost_metros=("east",), east=0.0, north=1.0)
        assert set(await fleet.submit(metro="north")) == {"request_expired"}

    fleet.run(run_steps)


def lose_metros_in_turn(metro_count, restored_metros, lost_metros):
    """Return the results of repeats, after east's requests are lost with `lost_metros`."""
    fleet, results = Fleet(metro_count), []

    async def run_steps():
        await fleet.send_all_to("east")
        await fleet.submit_new()
        for metro in restored_metros:
            await fleet.restore(metro, {})
        for metro in lost_metros:
            await fleet.kill(metro)
        weights = {metro: float(metro not in lost_metros) for metro in fleet.names}
        await fleet.set_weights(lost_metros=lost_metros, **weights)
        results.extend(await fleet.submit(metro=fleet.names[-1]))

    fleet.run(run_steps)
    return set(results)


@pytest.mark.parametrize("metro_count", [2, 3, 5])
def test_voters_that_have_lost_their_journals_catch_up(metro_count):
    """K640."""
    assert lose_metros_in_turn(metro_count, NAMES[1:metro_count], ("east",)) == {"request_expired"}


@expect_failure("K640: only the lost metros had the claim")
def test_key_does_not_run_again_after_the_loss_of_all_its_voters():
    assert lose_metros_in_turn(4, (), NAMES[:3]) == {"request_expired"}


def test_recovered_voter_catches_up_with_a_metro_that_was_down_at_first():
    fleet = Fleet(3)

    async def run_steps():
        await fleet.send_all_to("east")
        await fleet.submit_new()
        await asyncio.sleep(5)
        await fleet.kill("east")
        for metro in ("north", "west"):
            await fleet.restore(metro, {})
        await asyncio.sleep(100)
        fleet.cluster.routers["east-router-0"].start()
        await asyncio.sleep(30)
        await fleet.kill("east")
        await fleet.set_weights(lost_metros=("east",), east=0.0, north=1.0, west=1.0)
        assert set(await fleet.submit(metro="north")) == {"request_expired"}

    fleet.run(run_steps)


def test_copy_does_not_prolong_a_key():
    fleet = Fleet(2, listed_count=0, journal=Journal(retention_s=60))

    async def run_steps():
        await fleet.send_all_to("east")
        await fleet.kill("north")
        first_ids = await fleet.submit_new(REQUESTS[:2])
        await asyncio.sleep(40)
        fleet.cluster.routers["north-router-0"].start()
        await asyncio.sleep(35)
        await fleet.kill("east")
        await fleet.set_weights(lost_metros=("east",), east=0.0, north=1.0)
        assert await fleet.submit_new(REQUESTS[:2], "north") != first_ids

    fleet.run(run_steps)


async def kill_router_at_creation(fleet, metro, request):
    """Submit `request` to `metro`, whose router dies as the record commits, before any vote."""
    router, observers = (
        fleet.cluster.routers[f"{metro}-router-0"],
        fleet.cluster.journals[metro].observers,
    )

    def kill_router(sender, transaction, result):
        if any(key.startswith(keys.WORK) for key, _ in transaction.puts):
            fleet.cluster.scheduler.main_process.call_soon(sender.kill)

    keep_requests_in(fleet, metro)
    observers.append(kill_router)
    check_setup(await fleet.submit([request], metro) == [None], "no reply")
    observers.remove(kill_router)
    return router


def test_adopter_does_not_run_a_request_that_has_lost_its_key():
    """K2190."""
    fleet = Fleet(3)

    async def run_steps():
        router = await kill_router_at_creation(fleet, "east", REQUESTS[0])
        keep_requests_in(fleet, "north")
        request_ids = await fleet.submit_new(REQUESTS[:1], "north")
        await asyncio.sleep(12)
        run_count = count_runs(fleet)
        router.start()
        await asyncio.sleep(20)
        assert (count_runs(fleet), fleet.count_completions()) == (run_count, 1)
        assert await fleet.submit(REQUESTS[:1]) == request_ids

    fleet.run(run_steps)


def test_adopter_wins_a_free_key_so_that_a_retry_elsewhere_attaches():
    fleet = Fleet(3)

    async def run_steps():
        (await kill_router_at_creation(fleet, "east", REQUESTS[0])).start()
        await asyncio.sleep(20)
        keep_requests_in(fleet, "north")
        (request_id,) = await fleet.submit_new(REQUESTS[:1], "north")
        assert (parse_metro(request_id), fleet.count_completions()) == ("east", 1)

    fleet.run(run_steps)


@pytest.mark.parametrize("down_metros", [("north",), ("north", "west")])
def test_adopter_completes_an_acknowledged_request_although_voters_are_down(down_metros):
    fleet, (request,) = Fleet(3), create_requests(1, output_tokens=900)

    async def run_steps():
        keep_requests_in(fleet, "east")
        record = await submit_once(
            fleet.cluster, request, "east-router-0", idempotency_key="key", is_background=True
        )
        check_setup(record.request_id, "an acknowledgement")
        for metro in (*down_metros, "east"):
            await fleet.kill(metro)
        await asyncio.sleep(12)
        fleet.cluster.routers["east-router-0"].start()
        await asyncio.sleep(60)
        assert fleet.count_completions() == 1

    fleet.run(run_steps)


def repeat_undecidable_key(monkeypatch):
    """Return a repeat's result. Two adopters get no vote, and the third voter was restored."""
    fleet = Fleet(3)

    async def run_steps():
        backup = fleet.take_backup("west")
        routers = [await kill_router_at_creation(fleet, m, REQUESTS[0]) for m in ("east", "north")]
        with monkeypatch.context() as patch:
            patch.setattr(Voting, "repeat_election", AsyncMock(return_value=None))
            for router in routers:
                router.start()
            await fleet.restore("west", backup)
            await asyncio.sleep(20)
        check_setup(fleet.count_completions() == 2, "two completions")
        results.extend(await fleet.submit(REQUESTS[:1]))

    results = []
    fleet.run(run_steps)
    return results[0]


def test_key_whose_winner_is_unknown_gets_a_final_error(monkeypatch):
    assert repeat_undecidable_key(monkeypatch) == "request_lost"


@expect_failure("K830: nothing records which request was acknowledged")
def test_repeat_attaches_although_two_requests_of_its_key_were_adopted(monkeypatch):
    assert parse_metro(repeat_undecidable_key(monkeypatch))


def test_metro_without_a_table_of_claims_starts_no_generation(monkeypatch):
    """K2191."""
    fleet = Fleet(3)

    async def wait_for_archive(*_):
        raise ArchiveNotReadyError("the journal has not caught up with its archive")

    async def run_steps():
        monkeypatch.setattr(ClaimRebuild, "run", wait_for_archive)
        await fleet.restore("east", fleet.take_backup("east"))
        fleet.cluster.journals["east"].reply_delay_s_by_host["east-router-0"] = 0.2
        keep_requests_in(fleet, "east")
        assert set(await fleet.submit(REQUESTS[:4])) == {"journal_unavailable"}
        assert count_runs(fleet) == 0

    fleet.run(run_steps)
