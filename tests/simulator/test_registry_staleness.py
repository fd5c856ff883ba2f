"""Routers whose registry is new, restored or behind that of another metro."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, RevokeHome, RevokeKey
from hearthline.router.config import TenantConfig
from hearthline.router.submitter import Submitter
from hearthline.testbed.scenario import Metro
from tests.support.journal_simulation import call_router, replace_machine, run_script
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    submit_once,
)
from tests.support.simulation.restores import (
    KEY_HASH,
    check_key,
    commit_change,
    replace_entries,
    sample_values,
)
from tests.support.simulator import METRO, create_cluster


def stop_replication(cluster):
    for simulated in cluster.routers.values():
        del simulated.router.peers.handlers["pull_registry"]


@pytest.mark.parametrize("can_write_back", [True, False])
def test_restarted_router_never_accepts_a_key_that_was_revoked_after_the_backup(can_write_back):
    """Its revocation log is lost, so only the other routers have the revocation."""
    cluster = create_cluster()
    restarted_id, *running_ids = cluster.routers
    database = cluster.journals[METRO].database

    async def run_steps():
        await commit_change(cluster, restarted_id, AddKey("tenant", KEY_HASH))
        backup = list(database.entries.values())
        await commit_change(cluster, restarted_id, RevokeKey(KEY_HASH))
        await asyncio.sleep(1)
        for router_id in () if can_write_back else running_ids:
            cluster.routers[router_id].router.registry._list_unwritten = list
        replace_entries(database, backup)
        replace_machine(cluster.routers[restarted_id])
        assert await sample_values(lambda: check_key(cluster, restarted_id), 6) == {503, 401}
        assert cluster.routers[restarted_id].router.service.is_ready

    run_script(cluster, run_steps)


def test_router_that_restarts_on_an_intact_journal_does_not_wait():
    cluster = create_cluster()
    router_id = next(iter(cluster.routers))

    async def run_steps():
        await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(0.5)
        assert check_key(cluster, router_id) == 200

    run_script(cluster, run_steps)


@pytest.mark.parametrize("partition_s", [0, 8])
def test_entry_with_a_new_journal_never_refuses_a_valid_key_permanently(partition_s):
    cluster = create_fleet()

    async def run_steps():
        await commit_change(cluster, "east-router-0", AddKey("tenant", KEY_HASH))
        await asyncio.sleep(6)
        others = [cluster.hosts[name] for name in cluster.routers if name != ENTRY_ROUTER]
        await cluster.kill("router", ENTRY_ROUTER)
        replace_entries(cluster.journals["entry"].database, [])
        for host in others:
            host.is_partitioned = bool(partition_s)
        await cluster.restart("router", ENTRY_ROUTER, "intact")
        statuses = await sample_values(lambda: check_key(cluster, ENTRY_ROUTER), partition_s)
        for host in others:
            host.is_partitioned = False
        statuses |= await sample_values(lambda: check_key(cluster, ENTRY_ROUTER), 8)
        assert statuses == {503, 200}
        assert check_key(cluster, ENTRY_ROUTER, "unknown") == 401

    run_script(cluster, run_steps)


def test_metro_that_was_down_has_the_changes_before_it_answers():
    cluster, router_id = create_fleet(), "west-router-0"

    async def run_steps():
        for each in ("east-router-0", router_id):
            await commit_change(cluster, each, AddKey("tenant", KEY_HASH))
        await cluster.kill("router", router_id)
        await commit_change(cluster, "east-router-0", AddKey("tenant", hash_secret("new"), True))
        await cluster.restart("router", router_id, "intact")

        def check_keys():
            return check_key(cluster, router_id), check_key(cluster, router_id, "new")

        assert await sample_values(check_keys, 3) - {(503, 503), (401, 503)} == {(401, 200)}

    run_script(cluster, run_steps)


def test_router_without_a_registry_is_not_ready():
    cluster = create_fleet()

    async def run_steps():
        table = cluster.routers[ENTRY_ROUTER].router.forwarding.table
        for replica_id in cluster.journals["entry"].replicas:
            await cluster.kill("journal", replica_id)
        await asyncio.sleep(4)
        assert cluster.routers[ENTRY_ROUTER].router.service.is_ready
        assert check_key(cluster, ENTRY_ROUTER, "created during the outage") == 503
        await cluster.restart("router", ENTRY_ROUTER, "intact")
        router = cluster.routers[ENTRY_ROUTER].router
        router.forwarding.merge_table(table)
        assert await sample_values(lambda: router.service.is_ready, 8) == {False}

    run_script(cluster, run_steps)


def test_owner_that_missed_a_new_key_lets_the_next_metro_serve(monkeypatch):
    cluster, submit = create_fleet(), Submitter.submit
    monkeypatch.setattr(
        Submitter,
        "submit",
        lambda self, each: submit(self, replace(each, key_hash=KEY_HASH)),
    )

    async def run_steps():
        stop_replication(cluster)
        for router_id in (ENTRY_ROUTER, "west-router-0"):
            await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        for request in create_requests(8, output_tokens=2):
            assert (await submit_once(cluster, request)).calls[0].result == "completed"

    run_script(cluster, run_steps)


@pytest.mark.parametrize("method", ["describe", "fetch", "cancel", "delete"])
def test_metro_that_holds_a_request_checks_the_key_of_a_call_by_id(method):
    cluster = create_fleet()

    async def run_steps():
        stop_replication(cluster)
        owner_ids = ("east-router-0", "west-router-0")
        for router_id in (ENTRY_ROUTER, *owner_ids):
            await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        record = await submit_once(cluster, create_requests(1, output_tokens=2)[0])
        for router_id in owner_ids:
            await commit_change(cluster, router_id, RevokeKey(KEY_HASH))
        await asyncio.sleep(1)
        assert check_key(cluster, ENTRY_ROUTER) == 200
        arguments = ("tenant", record.request_id, *[0] * (method == "fetch"))

        async def get_error_code(router):
            with pytest.raises(RequestError) as refusal:
                await getattr(router.service, method)(*arguments, key_hash=KEY_HASH)
            return refusal.value.failure.code

        assert await call_router(cluster, ENTRY_ROUTER, get_error_code) == "invalid_api_key"

    run_script(cluster, run_steps)


def test_key_stays_revoked_after_a_restore_while_the_router_that_knows_is_partitioned():
    cluster = create_cluster(metros=(Metro(METRO, nodes=4, routers=2),))
    (restarted_id, running_id), database = cluster.routers, cluster.journals[METRO].database

    async def restore_and_sample():
        await cluster.wait_until_ready()
        await commit_change(cluster, restarted_id, AddKey("tenant", KEY_HASH))
        backup = list(database.entries.values())
        await commit_change(cluster, restarted_id, RevokeKey(KEY_HASH))
        await asyncio.sleep(1)
        cluster.hosts[running_id].is_partitioned = True
        replace_entries(database, backup)
        await cluster.restart("router", restarted_id, "intact")
        return await sample_values(lambda: check_key(cluster, restarted_id), 10)

    assert 200 not in cluster.scheduler.run(restore_and_sample())


@pytest.mark.parametrize("is_backup_empty", [False, True])
def test_revocations_outlast_a_restore_and_a_restart_of_every_router(is_backup_empty):
    cluster = create_cluster()
    (first_id, second_id, last_id), home_id = cluster.routers, "garage"
    database = cluster.journals[METRO].database

    async def run_steps():
        await commit_change(cluster, first_id, AddKey("tenant", KEY_HASH))
        backup = [] if is_backup_empty else list(database.entries.values())
        for change in (RevokeKey(KEY_HASH), RevokeHome(home_id)):
            await commit_change(cluster, first_id, change)
        await asyncio.sleep(1)
        for router_id in cluster.routers:
            await cluster.kill("router", router_id)
        replace_entries(database, backup)
        await cluster.restart("router", second_id, "intact")
        replace_machine(cluster.routers[last_id])
        assert await sample_values(lambda: check_key(cluster, last_id), 6) == {503, 401}
        registry = cluster.routers[last_id].router.registry.current
        assert registry.api_keys[KEY_HASH].is_revoked
        assert registry.revoked_homes == {home_id}

    run_script(cluster, run_steps)


def test_entry_that_has_only_revoked_keys_waits_for_another_metro():
    cluster, revoked_hash = create_fleet(), hash_secret("revoked")

    async def run_steps():
        await commit_change(cluster, "east-router-0", AddKey("tenant", KEY_HASH))
        for change in (AddKey("tenant", revoked_hash), RevokeKey(revoked_hash)):
            await commit_change(cluster, ENTRY_ROUTER, change)
        await asyncio.sleep(6)
        await cluster.kill("router", ENTRY_ROUTER)
        replace_entries(cluster.journals["entry"].database, [])
        for router_id in cluster.routers:
            cluster.hosts[router_id].is_partitioned = router_id != ENTRY_ROUTER
        await cluster.restart("router", ENTRY_ROUTER, "intact")
        assert await sample_values(lambda: check_key(cluster, ENTRY_ROUTER), 15) == {503}

    run_script(cluster, run_steps)


@pytest.mark.parametrize("is_seeded_first", [True, False])
def test_rotation_in_another_metro_revokes_only_an_earlier_configured_key(is_seeded_first):
    cluster = create_cluster(metros=(Metro(METRO, nodes=2, routers=2), Metro("west", nodes=2)))
    seeded_id, rotating_id = f"{METRO}-router-1", "west-router-0"

    async def add_seed():
        registry = cluster.routers[seeded_id].router.registry
        registry.add_seeds([TenantConfig("tenant", (KEY_HASH,))])

    async def rotate_key():
        change = AddKey("tenant", hash_secret("new"), True, cluster.runtime.get_wall_time())
        await commit_change(cluster, rotating_id, change, cluster.runtime.get_wall_time())

    async def run_steps():
        stop_replication(cluster)
        for step in (add_seed, rotate_key) if is_seeded_first else (rotate_key, add_seed):
            await step()
            await asyncio.sleep(5)
        assert KEY_HASH not in cluster.routers[rotating_id].router.registry.current.api_keys
        for router_id in cluster.routers:
            await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(15)
        for router_id in cluster.routers:
            assert check_key(cluster, router_id) == (401 if is_seeded_first else 200)
            assert check_key(cluster, router_id, "new") == 200

    run_script(cluster, run_steps)
