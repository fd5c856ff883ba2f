"""A key is decided again after crashes and recoveries have left its votes split."""

import asyncio
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from hearthline.archive.archive import Archive
from hearthline.archive.log import Log
from hearthline.claims.sweep import MIN_ARCHIVED_AGE_S
from hearthline.router.claims import maintenance
from hearthline.router.claims.copies import ClaimCopies
from hearthline.router.claims.creation import NewClaim
from hearthline.store import keys
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulation.forwarding import submit_once
from tests.support.simulation.keys import NEW_REQUESTS, REQUESTS, Fleet, keep_requests_in

FEW_REQUESTS = REQUESTS[:4]


async def crash_during_elections(fleet, *metros):
    """Each of `metros` commits requests, and its router dies before their elections end."""
    hosts = [fleet.cluster.hosts[f"{name}-router-0"] for name in fleet.names]
    for metro in metros:
        keep_requests_in(fleet, metro)
    with cut_routes(hosts[0], hosts[1:]), cut_routes(hosts[-1], hosts[:-1]):
        calls = asyncio.gather(*(fleet.submit(FEW_REQUESTS, metro) for metro in metros))
        await asyncio.sleep(0.25)
        for metro in metros:
            await fleet.cluster.restart("router", f"{metro}-router-0", "intact")
        await asyncio.sleep(5)
    await calls
    await asyncio.sleep(20)


def test_votes_of_refused_requests_are_freed_without_their_withdrawal(monkeypatch):
    fleet = Fleet(3)

    async def submit_everywhere():
        for metro in fleet.names:
            keep_requests_in(fleet, metro)
        with monkeypatch.context() as patch:
            patch.setattr(NewClaim, "withdraw", lambda _: None)
            calls = (fleet.submit(metro=metro) for metro in fleet.names)
            assert ("metro_unavailable",) * 3 in zip(*await asyncio.gather(*calls), strict=True)
        await fleet.submit()  # The repair may take longer than the request's deadline.
        await asyncio.sleep(1)
        assert await fleet.submit_new() == await fleet.submit(metro="west")

    fleet.run(submit_everywhere)


def test_one_of_three_adopted_requests_gets_the_key():
    fleet = Fleet(3)

    async def repeat_requests():
        await crash_during_elections(fleet, *fleet.names)
        assert fleet.count_completions() == 3 * len(FEW_REQUESTS)
        first_ids = await fleet.submit_new(FEW_REQUESTS)
        for metro in fleet.names:
            assert await fleet.submit(FEW_REQUESTS, metro) == first_ids

    fleet.run(repeat_requests)


@pytest.fixture
def without_catch_up(monkeypatch):
    """Keep recovered voters in the state that precedes their catch-up."""
    monkeypatch.setattr(ClaimCopies, "_follow_logs", AsyncMock())


@pytest.mark.usefixtures("without_catch_up")
@pytest.mark.parametrize("cause", ["recoveries", "change of voters"])
def test_adopted_repeat_does_not_block_the_request_that_has_won(cause):
    fleet = Fleet(3, None if cause == "recoveries" else 0)

    async def repeat_requests():
        if cause == "recoveries":
            await fleet.send_all_to("north")
        first_ids = await fleet.submit_new(FEW_REQUESTS, "north")
        if cause == "recoveries":
            await asyncio.gather(fleet.restore("east", {}), fleet.restore("west", {}))
        await fleet.send_all_to("east")
        await crash_during_elections(fleet, "east")
        assert fleet.count_completions() == 2 * len(FEW_REQUESTS)
        for metro in fleet.names:
            assert await fleet.submit(FEW_REQUESTS, metro) == first_ids

    fleet.run(repeat_requests)


@pytest.mark.usefixtures("without_catch_up")
def test_recovery_does_not_restore_the_claims_of_refused_requests():
    fleet = Fleet(3)

    async def repeat_requests():
        for metro in fleet.names:
            keep_requests_in(fleet, metro)
        await asyncio.gather(*(fleet.submit(metro=metro) for metro in fleet.names))
        first_ids = await fleet.submit_new()
        await asyncio.sleep(10)
        await asyncio.gather(*(fleet.restore(metro, {}) for metro in fleet.names))
        databases = [each.database for each in fleet.cluster.journals.values()]
        claim_keys = [k for each in databases for k in each.entries if k.startswith(keys.CLAIM)]
        assert len(claim_keys) == len(REQUESTS) < len(fleet.audit.traces)
        for metro in fleet.names:
            assert await fleet.submit(metro=metro) == first_ids

    fleet.run(repeat_requests)


@pytest.mark.parametrize("is_empty", [False, True])
def test_rebuild_reads_the_manifests_and_only_the_end_of_the_log(monkeypatch, is_empty):
    monkeypatch.setattr(maintenance, "SWEEP_DURATION_S", 10)
    fleet, read_numbers, find_entry = (
        Fleet(1, journal=Journal(retention_s=600, stored_retention_s=600)),
        [],
        Log.find_entry,
    )

    def record_read(log, number):
        read_numbers.append(number)
        return find_entry(log, number)

    async def repeat_requests():
        backup = {} if is_empty else fleet.take_backup("east")
        router = fleet.cluster.routers["east-router-0"].router
        router.ingress._claim_maintenance._sweeper._min_age_s = 5
        old_ids = await fleet.submit_new()
        for index in range(60):
            unkeyed_request = replace(REQUESTS[0], label=f"unkeyed-{index}")
            await submit_once(fleet.cluster, unkeyed_request, "east-router-0")
            await asyncio.sleep(2)
        recent_ids = await fleet.submit_new(NEW_REQUESTS)
        router.ingress._claim_maintenance._sweeper.sweep_slice = AsyncMock()
        await asyncio.sleep(4)
        rebuild_claims = maintenance.ClaimRebuild.run

        async def record_rebuild(*arguments):
            monkeypatch.setattr(Log, "find_entry", record_read)
            await rebuild_claims(*arguments)
            monkeypatch.setattr(Log, "find_entry", find_entry)

        monkeypatch.setattr(maintenance.ClaimRebuild, "run", record_rebuild)
        await fleet.restore("east", backup)
        assert 0 < len(read_numbers) < max(read_numbers) / 3
        assert await fleet.submit(REQUESTS + NEW_REQUESTS) == old_ids + recent_ids
        await asyncio.sleep(600)
        fleet.audit.forget_keys()
        assert await fleet.submit_new(REQUESTS[:1]) != old_ids[:1]

    fleet.run(repeat_requests)


def test_repeats_of_archived_keys_get_no_busy_reply_from_a_full_metro(monkeypatch):
    monkeypatch.setattr(maintenance, "SWEEP_DURATION_S", 10)
    fleet = Fleet(1)

    async def repeat_requests():
        first_ids = await fleet.submit_new() + await fleet.submit_new(NEW_REQUESTS)
        await asyncio.sleep(MIN_ARCHIVED_AGE_S + 20)
        assert await fleet.submit(REQUESTS + NEW_REQUESTS) == first_ids
        assert len(fleet.audit.traces) == len(first_ids)  # An adopter would run a repeat's record.

    fleet.run(repeat_requests)


def test_forwarded_repeat_of_an_archived_key_outlasts_the_deadline(monkeypatch):
    monkeypatch.setattr(maintenance, "SWEEP_DURATION_S", 10)
    fleet, read_outcome = Fleet(3), Archive.read_outcome

    async def read_slowly(*arguments):
        await asyncio.sleep(1)
        return await read_outcome(*arguments)

    async def repeat_requests():
        await fleet.send_all_to("north")
        first_ids = await fleet.submit_new(FEW_REQUESTS)
        await asyncio.sleep(MIN_ARCHIVED_AGE_S + 40)
        monkeypatch.setattr(Archive, "read_outcome", read_slowly)
        assert await fleet.submit(FEW_REQUESTS) == first_ids

    fleet.run(repeat_requests)


def test_elections_and_missing_votes_are_counted():
    fleet = Fleet(3)

    async def submit_requests():
        metrics = fleet.cluster.routers["east-router-0"].router.metrics
        await fleet.send_all_to("east")
        await fleet.submit_new()
        await fleet.kill("north")
        await fleet.kill("west")
        await fleet.submit(NEW_REQUESTS)
        assert metrics.key_elections.counts == {"won": 12, "lost": 0, "undecided": 12}
        assert metrics.missing_votes.counts.keys() == {"north", "west"}

    fleet.run(submit_requests)
