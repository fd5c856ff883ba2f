"""Gaps and forks in the log, late entries, and revocations without the object store."""

import asyncio
import logging

import pytest

from hearthline.journal.roster import Roster, StoredRoster
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, Author, CreateTenant, DrainHome, RevokeKey
from hearthline.registry.entries import Position, RelayRevocations, encode_entry
from hearthline.registry.home_changes import RedeemToken
from hearthline.registry.log import LogFailedError
from hearthline.registry.mirror import LogMirror
from hearthline.registry.segments import get_entry_path
from hearthline.registry.state import EnrolledHome, EnrolmentToken, Registry, RegistryError
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.credentials import ROOT_SIGNING_KEY
from hearthline.testbed.simulator.objects import MemoryObjectStore
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.journal_simulation import call_router, restore_database, run_script
from tests.support.registry import (
    OPERATOR_KEY,
    append_changes,
    create_router_credentials,
    read_log,
    start_log,
)
from tests.support.simulation.restores import KEY_HASH, check_key, commit_change
from tests.support.simulator import create_cluster


async def create_log(objects):
    log = await start_log(objects)
    for change in CreateTenant("a"), AddKey("a", KEY_HASH), RevokeKey(KEY_HASH), CreateTenant("b"):
        await append_changes(log, change)
    return log


async def test_new_reader_takes_no_gap_for_the_end():
    """K1389."""
    await create_log(objects := MemoryObjectStore())
    await objects.delete_object(get_entry_path(3))
    with pytest.raises(LogFailedError, match=get_entry_path(3)):
        await read_log(objects)


async def test_object_beyond_the_end_that_no_operator_has_signed_stops_nothing():
    log = await create_log(objects := MemoryObjectStore())
    forged = encode_entry([], Position(9), create_router_credentials().key, b"", 0)
    await objects.create_object(get_entry_path(9), forged)
    assert (await read_log(objects)).position == log.position


async def test_starting_router_restores_the_end_of_its_own_log_only():
    """K1386."""
    log, copies = await create_log(objects := MemoryObjectStore()), MemoryObjectStore()
    await LogMirror(log, objects, copies).copy_entries()
    for number in (3, 4):
        await objects.delete_object(get_entry_path(number))
    await LogMirror(log, objects, copies).restore_last_entries()
    assert (await read_log(objects)).position == log.position
    other_log = await start_log(other_objects := MemoryObjectStore())
    await LogMirror(other_log, other_objects, copies).restore_last_entries()
    assert (await read_log(other_objects)).position == other_log.position


async def test_command_without_an_effect_excludes_an_earlier_commands_late_write():
    """K1394."""
    log = await start_log(objects := MemoryObjectStore())
    await append_changes(log, DrainHome("garage", False))
    path = get_entry_path(log.position.number)
    late_entry = encode_entry([DrainHome("garage", True)], log.position, OPERATOR_KEY, b"", 0)
    await append_changes(log, DrainHome("garage", False))
    assert not await objects.create_object(path, late_entry)


@pytest.mark.parametrize("is_forged", [False, True])
async def test_router_relays_nothing_but_an_operators_revocations(is_forged):
    log, key = await create_log(MemoryObjectStore()), create_router_credentials().key
    change, signer = (RevokeKey(KEY_HASH), key) if is_forged else (CreateTenant("c"), OPERATOR_KEY)
    entry = encode_entry([change], Position(), signer, b"", 0)
    with pytest.raises(RegistryError):
        await append_changes(log, RelayRevocations(entry), key=key)


def test_home_that_has_enrolled_in_another_metro_loses_its_certificates():
    """K1541."""
    registry, peer = Registry(), Identity(Role.NODE, "garage", "east")
    registry.homes["garage"] = EnrolledHome("west")  # As an import leaves it (K1804).
    registry.check_certificate(peer)
    registry.homes["garage"] = EnrolledHome("east")
    registry.tokens[KEY_HASH] = EnrolmentToken("garage", "west", 1.0)
    RedeemToken(KEY_HASH, b"key").apply(registry, Author("router", ("router",), "west", 0.0))
    assert registry.is_replaced(peer)
    with pytest.raises(RegistryError, match="enrolled in west"):
        registry.check_certificate(peer)


def test_running_router_reports_a_lost_entry():
    """K1389."""
    cluster = create_cluster(metros=(Metro("east", 1),))
    registry = cluster.routers["east-router-0"].router.registry

    async def run_steps():
        await commit_change(cluster, "east-router-0", CreateTenant("a"))
        cluster.object_service.database.delete_object(get_entry_path(1))
        await asyncio.sleep(20)
        assert get_entry_path(1) in registry.find_problem()

    run_script(cluster, run_steps)


def test_metro_leaves_a_fork_and_keeps_its_revocations(monkeypatch):
    """K1391."""
    monkeypatch.setattr(logging.getLogger(LogFailedError.__module__), "disabled", True)
    cluster = create_cluster(metros=(Metro("east", 1), Metro("west", 1, routers=2)))
    database, west_ids = cluster.object_service.database, ("west-router-0", "west-router-1")
    east = cluster.routers["east-router-0"]

    async def run_steps():
        await commit_change(cluster, "east-router-0", AddKey("tenant", KEY_HASH))
        await asyncio.sleep(3)
        east.pause()
        number = east.router.registry.log.position.number
        for change in RevokeKey(KEY_HASH), CreateTenant("lost"):
            await commit_change(cluster, west_ids[0], change)
        mirrors = {}
        for router_id in west_ids:
            router = (simulated := cluster.routers[router_id]).router
            mirrors[router_id] = LogMirror(router.registry.log, router.objects, MemoryObjectStore())
            await call_router(cluster, router_id, lambda _, i=router_id: mirrors[i].copy_entries())
            simulated.pause()
        for lost_number in (number, number + 1):
            database.delete_object(get_entry_path(lost_number))
        east.resume()
        await asyncio.sleep(5)
        for name in "ab":
            await commit_change(cluster, "east-router-0", CreateTenant(name))
        position = east.router.registry.log.position
        for router_id in west_ids:
            cluster.routers[router_id].resume()
        await asyncio.sleep(15)
        for router_id, mirror in mirrors.items():
            repair = cluster.routers[router_id].router.registry.repair.leave_fork(position, mirror)
            changes = await call_router(cluster, router_id, lambda _, call=repair: call)
            assert changes == [CreateTenant("lost")]
        await commit_change(cluster, west_ids[1], CreateTenant("later"))
        cluster.routers[west_ids[0]].kill()
        cluster.routers[west_ids[0]].start()
        await asyncio.sleep(20)
        for router_id, simulated in cluster.routers.items():
            assert simulated.router.registry.log.position == east.router.registry.log.position
            assert not simulated.router.registry.find_problem()
            assert check_key(cluster, router_id) == 401

    run_script(cluster, run_steps)


def test_key_is_revoked_without_the_object_store_and_the_log_gets_that_later():
    """K1601."""
    cluster = create_cluster(metros=(Metro("east", 1, routers=3), Metro("west", 1)))
    entry = encode_entry([RevokeKey(KEY_HASH)], Position(), ROOT_SIGNING_KEY, b"", 0)
    east_ids = cluster.plan.metros["east"].router_ids

    async def run_steps():
        await commit_change(cluster, east_ids[0], AddKey("tenant", KEY_HASH))
        await asyncio.sleep(2)
        cluster.object_service.state = ProcessState.DEAD
        cluster.routers[east_ids[2]].pause()
        await call_router(cluster, east_ids[1], lambda r: r.registry.revocations.revoke_key(entry))
        cluster.routers[east_ids[2]].resume()
        assert [check_key(cluster, each) for each in east_ids] == [401, 401, 503]
        for router_id in east_ids:
            cluster.routers[router_id].kill()
            cluster.routers[router_id].start()
        await asyncio.sleep(10)
        assert {check_key(cluster, each) for each in east_ids} == {401}
        cluster.object_service.state = ProcessState.RUNNING
        for _ in range(500):
            await asyncio.sleep(0.02)
            assert {check_key(cluster, each) for each in east_ids} == {401}
        assert check_key(cluster, "west-router-0") == 401
        assert not cluster.routers[east_ids[0]].router.registry.pending_revocations

    run_script(cluster, run_steps)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
def test_revocation_without_the_object_store_outlasts_a_restore(has_backup, is_restarted):
    """K2400. Only the first router has a mirror, and the last misses the revocation."""
    cluster, copies = create_cluster(), MemoryObjectStore()
    entry = encode_entry([RevokeKey(KEY_HASH)], Position(), ROOT_SIGNING_KEY, b"", 0)
    first_id, second_id, last_id = cluster.routers

    def load_entries(router):
        return router.registry.revocations.load_entries(copies)

    async def run_steps():
        await call_router(cluster, first_id, load_entries)
        await commit_change(cluster, first_id, AddKey("tenant", KEY_HASH))
        await asyncio.sleep(2)
        (journal,) = cluster.journals.values()
        backup = dict(journal.database.entries) if has_backup else {}
        cluster.object_service.state = ProcessState.DEAD
        cluster.routers[last_id].pause()
        await call_router(cluster, second_id, lambda r: r.registry.revocations.revoke_key(entry))
        for router_id in cluster.routers if is_restarted else ():
            cluster.routers[router_id].kill()
        restore_database(journal.database, backup)
        if is_restarted:
            for router in cluster.routers.values():
                router.start()
            await asyncio.sleep(0.1)
            await call_router(cluster, first_id, load_entries)
        else:
            cluster.routers[last_id].resume()
        for _ in range(200):
            await asyncio.sleep(0.05)
            assert check_key(cluster, first_id) != 200
        assert 200 not in {check_key(cluster, each) for each in cluster.routers}
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(15)
        for router_id, simulated in cluster.routers.items():
            assert check_key(cluster, router_id) == 401
            assert not simulated.router.registry.pending_revocations
        await call_router(cluster, first_id, load_entries)
        assert not cluster.routers[first_id].router.registry.pending_revocations

    run_script(cluster, run_steps)


def test_router_without_its_journal_refuses_a_key_once_that_is_revoked(monkeypatch):
    """K2401. The router still reads the log."""
    cluster = create_cluster()
    first_id, cut_off_id, _ = cluster.routers
    api_keys = [f"hl-key{index}" for index in range(8)]

    async def fail_call(*_):
        await asyncio.sleep(0.1)
        raise StoreUnavailableError("cut off")

    async def lose_journal(router):
        roster = Roster(cut_off_id, router.config.link_address)
        await StoredRoster(router.store, roster).merge_copies()
        store = router.storage.migrated_store.inner_store
        monkeypatch.setattr(store, "transact", lambda _: asyncio.ensure_future(fail_call()))

    async def run_steps():
        key_hashes = list(map(hash_secret, api_keys))
        await commit_change(cluster, first_id, *(AddKey("tenant", each) for each in key_hashes))
        await call_router(cluster, cut_off_id, lose_journal)
        await asyncio.sleep(10)
        for api_key, key_hash in zip(api_keys, key_hashes, strict=True):
            assert check_key(cluster, cut_off_id, api_key) == 200
            await commit_change(cluster, first_id, RevokeKey(key_hash))
            assert check_key(cluster, cut_off_id, api_key) == 401

    run_script(cluster, run_steps)


@expect_failure("K2617: an unchanged roster is not stored in a new journal")
def test_router_without_its_journal_refuses_a_revoked_key_after_a_bootstrap(monkeypatch):
    cluster = create_cluster()
    first_id, cut_off_id, _ = cluster.routers
    api_keys = [f"hl-key{index}" for index in range(8)]

    async def fail_call(*_):
        await asyncio.sleep(0.1)
        raise StoreUnavailableError("cut off")

    async def replace_and_lose_journal(router):
        stored_roster = StoredRoster(router.store, Roster(cut_off_id, router.config.link_address))
        await stored_roster.merge_copies()
        (journal,) = cluster.journals.values()
        restore_database(journal.database, {})
        await asyncio.sleep(10)
        await stored_roster.merge_copies()
        store = router.storage.migrated_store.inner_store
        monkeypatch.setattr(store, "transact", lambda _: asyncio.ensure_future(fail_call()))

    async def run_steps():
        key_hashes = list(map(hash_secret, api_keys))
        await commit_change(cluster, first_id, *(AddKey("tenant", each) for each in key_hashes))
        await call_router(cluster, cut_off_id, replace_and_lose_journal)
        await asyncio.sleep(10)
        for api_key, key_hash in zip(api_keys, key_hashes, strict=True):
            check_setup(check_key(cluster, cut_off_id, api_key) == 200, "status 200 for api_key")
            await commit_change(cluster, first_id, RevokeKey(key_hash))
            assert check_key(cluster, cut_off_id, api_key) == 401

    run_script(cluster, run_steps)


def test_router_without_journal_and_store_accepts_no_key():
    """K1381."""
    cluster = create_cluster()
    first_id, cut_off_id, _ = cluster.routers

    async def run_steps():
        await commit_change(cluster, first_id, AddKey("tenant", KEY_HASH))
        cluster.routers[cut_off_id].host.is_partitioned = True
        await commit_change(cluster, first_id, RevokeKey(KEY_HASH))
        assert check_key(cluster, cut_off_id) == 503

    run_script(cluster, run_steps)


def test_pending_revocation_precedes_new_lists_and_its_refusal_is_reported(monkeypatch):
    """K1805."""
    cluster, router_id = create_cluster(metros=(Metro("east", 1, routers=1),)), "east-router-0"
    entry = encode_entry([RevokeKey(KEY_HASH)], Position(), ROOT_SIGNING_KEY, b"", 0)
    steps = []

    def refuse_relay(*_):
        steps.append("relay")
        raise RegistryError("the signer is revoked")

    async def publish_files():
        steps.append("publish")

    async def run_steps():
        await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        registry = cluster.routers[router_id].router.registry
        cluster.object_service.state = ProcessState.DEAD
        await call_router(cluster, router_id, lambda _: registry.revocations.revoke_key(entry))
        monkeypatch.setattr(RelayRevocations, "apply", refuse_relay)
        monkeypatch.setattr(registry.files, "publish_files", publish_files)
        cluster.object_service.state = ProcessState.RUNNING
        await asyncio.sleep(20)
        assert steps[0] == "relay" and "publish" in steps
        assert f"key revoke {KEY_HASH[:12]}" in registry.find_problem()

    run_script(cluster, run_steps)
