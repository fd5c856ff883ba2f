"""A router that starts on a backup of format 1, in a fleet whose other metros have format 2."""

import asyncio

import pytest

from hearthline.journal.generation import encode_generation
from hearthline.journal.sessions import Member
from hearthline.registry.changes import AddKey, Registry
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from tests.support.journal_simulation import (
    call_router,
    replace_machine,
    restore_database,
    run_script,
)
from tests.support.simulation.forwarding import create_fleet
from tests.support.simulation.restores import (
    KEY_HASH,
    check_key,
    commit_change,
    sample_values,
)

ROUTER_ID = "west-router-0"


def start_on_format_1(cluster, metro="west", *, is_restored=True):
    database = cluster.journals[metro].database
    restore_database(database, {})
    generation = encode_generation(database.cluster_id, is_restored=is_restored)
    puts = [(keys.FORMAT_1_REGISTRY, encode_value(Registry())), generation]
    database.apply_transaction(Transaction(puts=puts))
    for name, simulated in cluster.routers.items():
        if name.startswith(metro):
            replace_machine(simulated)


def test_restored_metro_in_a_fleet_of_format_1_follows_no_later_switch():
    cluster = create_fleet()
    other_id = next(name for name in cluster.routers if not name.startswith("west"))

    async def run_steps():
        for metro in cluster.journals:
            start_on_format_1(cluster, metro, is_restored=metro == "west")
        await asyncio.sleep(20)
        await call_router(cluster, other_id, lambda router: router.registry.upgrade_format())
        await asyncio.sleep(20)
        assert keys.REGISTRY_HEAD not in cluster.journals["west"].database.entries

    run_script(cluster, run_steps)


@pytest.mark.parametrize("are_others_down", [False, True])
def test_restored_metro_gets_the_keys_of_the_fleet(are_others_down):
    cluster = create_fleet()
    others = [each for name, each in cluster.routers.items() if name != ROUTER_ID]

    async def run_steps():
        await commit_change(cluster, ROUTER_ID, AddKey("tenant", KEY_HASH))
        await asyncio.sleep(10)
        start_on_format_1(cluster)
        if are_others_down:
            for simulated in others:
                simulated.kill()
            await asyncio.sleep(20)
            for simulated in others:
                simulated.start()
            await asyncio.sleep(20)
        await asyncio.sleep(0.5)
        assert 401 not in await sample_values(lambda: check_key(cluster, ROUTER_ID), 8)
        assert check_key(cluster, ROUTER_ID) == 200

    run_script(cluster, run_steps)


@pytest.mark.parametrize("is_restored", [False, True])
def test_format_1_remains_without_a_restore_or_beside_an_older_router(is_restored):
    cluster = create_fleet()
    database = cluster.journals["west"].database
    heartbeat = Transaction(puts=[(keys.SESSION + b"a.1", encode_value(Member("a", "", True)))])

    async def run_steps():
        start_on_format_1(cluster, is_restored=is_restored)
        for _ in range(20 if is_restored else 0):
            database.apply_transaction(heartbeat)
            await asyncio.sleep(0.5)
        await asyncio.sleep(20)
        assert keys.REGISTRY_HEAD not in database.entries

    run_script(cluster, run_steps)


def test_router_that_has_not_read_its_journal_reports_no_format():
    cluster = create_fleet()
    journals = [journal for metro, journal in cluster.journals.items() if metro != "west"]
    hosts = [replica.host for journal in journals for replica in journal.list_voters()]

    async def run_steps():
        await commit_change(cluster, ROUTER_ID, AddKey("tenant", KEY_HASH))
        await asyncio.sleep(10)
        for host in hosts:
            host.is_partitioned = True
        for name, simulated in cluster.routers.items():
            if not name.startswith("west"):
                replace_machine(simulated)
        start_on_format_1(cluster)
        await asyncio.sleep(20)
        for host in hosts:
            host.is_partitioned = False
        await asyncio.sleep(20)
        assert check_key(cluster, ROUTER_ID) == 200

    run_script(cluster, run_steps)
