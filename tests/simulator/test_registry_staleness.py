"""Routers whose registry is new, restored or behind that of another metro."""

import asyncio
import contextlib
import random

import pytest
from msgspec.structs import replace

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.errors import RequestError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey, CreateTenant, RevokeHome, RevokeKey, SetRouting
from hearthline.registry.entries import encode_entry
from hearthline.registry.imports import ImportEntries
from hearthline.registry.key_proofs import KeyProof
from hearthline.registry.routing import Routing
from hearthline.registry.segments import get_entry_path
from hearthline.registry.state import CURRENT, ApiKey
from hearthline.router.submitter import Submitter
from hearthline.store import keys
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.network import cut_routes
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.journal_simulation import call_router, run_script
from tests.support.registry import create_signer_list, create_trust_list
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    submit_keyed,
    submit_once,
)
from tests.support.simulation.restores import (
    API_KEY,
    KEY_HASH,
    check_key,
    commit_change,
    replace_entries,
    sample_values,
)
from tests.support.simulator import METRO, create_cluster, submit_request

KEY_PROOF = KeyProof(KEY_HASH, api_key=API_KEY)


def set_store_state(cluster, state):
    cluster.object_service.state = state


def cut_off_store(cluster, *router_ids):
    async def fail_call(operation, path, apply):
        raise ObjectStoreUnavailableError("this router cannot reach the store")

    for router_id in router_ids:
        cluster.routers[router_id].router.objects._objects._run_call = fail_call


@pytest.mark.parametrize("are_others_partitioned", [False, True])
@pytest.mark.parametrize("outage_s", [0, 8])
def test_new_machine_never_accepts_a_key_that_was_revoked_after_the_backup(
    outage_s, are_others_partitioned
):
    cluster = create_cluster()
    restarted_id, *running_ids = cluster.routers
    database = cluster.journals[METRO].database

    async def run_steps():
        await commit_change(cluster, restarted_id, AddKey("tenant", KEY_HASH))
        backup = list(database.entries.values())
        await commit_change(cluster, restarted_id, RevokeKey(KEY_HASH))
        for router_id in running_ids:
            cluster.hosts[router_id].is_partitioned = are_others_partitioned
        set_store_state(cluster, ProcessState.DEAD)
        replace_entries(database, backup)
        await cluster.restart("router", restarted_id, "intact")
        statuses = await sample_values(lambda: check_key(cluster, restarted_id), outage_s)
        set_store_state(cluster, ProcessState.RUNNING)
        statuses |= await sample_values(lambda: check_key(cluster, restarted_id), 6)
        assert statuses == {503, 401}
        assert cluster.routers[restarted_id].router.service.is_ready

    run_script(cluster, run_steps)


@pytest.mark.parametrize("has_snapshot", [False, True])
@pytest.mark.parametrize("state", [ProcessState.DEAD, ProcessState.PAUSED])
def test_routers_that_restart_during_a_store_outage_serve_from_the_cache(
    monkeypatch, state, has_snapshot
):
    if has_snapshot:
        monkeypatch.setattr("hearthline.registry.cache.MIN_TAIL_BYTES", 0)
    cluster = create_cluster()
    router_id = next(iter(cluster.routers))

    async def run_steps():
        await commit_change(cluster, router_id, *(AddKey("tenant", hash_secret(k)) for k in "ab"))
        await asyncio.sleep(2)
        await commit_change(cluster, router_id, RevokeKey(hash_secret("b")))
        set_store_state(cluster, state)
        for each in cluster.routers:
            await cluster.restart("router", each, "intact")
        await asyncio.sleep(3)
        stored_keys = cluster.journals[METRO].database.entries
        assert any(key.startswith(keys.REGISTRY_SNAPSHOT) for key in stored_keys) == has_snapshot
        for each, simulated in cluster.routers.items():
            assert [check_key(cluster, each, key) for key in "abc"] == [200, 401, 503]
            assert simulated.router.catalogue.describe_unknown_model("new").status == 503
            assert (await submit_request(cluster, each)).calls[0].result == "completed"
        set_store_state(cluster, ProcessState.RUNNING)
        await asyncio.sleep(8)
        assert check_key(cluster, router_id, "c") == 401
        assert (
            cluster.routers[router_id].router.catalogue.describe_unknown_model("new").status == 404
        )

    run_script(cluster, run_steps)


def test_running_routers_serve_through_a_restore_during_a_store_outage():
    cluster = create_cluster()
    router_id, database = next(iter(cluster.routers)), cluster.journals[METRO].database

    async def run_steps():
        backup = list(database.entries.values())
        await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        set_store_state(cluster, ProcessState.PAUSED)
        replace_entries(database, backup)
        await asyncio.sleep(4)
        assert check_key(cluster, router_id) == 200
        assert cluster.routers[router_id].router.service.is_ready

    run_script(cluster, run_steps)


def test_confirmed_change_applies_on_a_router_that_cannot_reach_the_store():
    cluster = create_cluster()
    router_id, *other_ids = cluster.routers

    async def run_steps():
        cut_off_store(cluster, *other_ids)
        for change, status in ((AddKey("tenant", KEY_HASH), 200), (RevokeKey(KEY_HASH), 401)):
            await commit_change(cluster, router_id, change)
            assert {check_key(cluster, each) for each in other_ids} == {status}

    run_script(cluster, run_steps)


def test_metro_that_copies_a_long_log_never_refuses_a_valid_key_with_401():
    cluster, router_id = create_fleet(), "west-router-0"

    async def run_steps():
        await cluster.kill("router", router_id)
        for index in range(120):
            await commit_change(cluster, "east-router-0", AddKey("tenant", hash_secret(str(index))))
        cluster.object_service.delay_range_s = (0.5, 0.9)
        await cluster.restart("router", router_id, "intact")
        assert await sample_values(lambda: check_key(cluster, router_id, "119"), 15) == {503, 200}

    run_script(cluster, run_steps)


@pytest.mark.parametrize("seed", range(4))
def test_confirmed_changes_outlast_faults_of_the_store_and_restores(monkeypatch, seed):
    monkeypatch.setattr("hearthline.registry.cache.MIN_TAIL_BYTES", 2000)
    metros = tuple(Metro(name, nodes=1, routers=2) for name in "ab")
    cluster, rng, statuses = create_cluster(metros=metros, seed=seed), random.Random(seed), {}

    async def confirm_change(change):
        """Act as a command, which repeats its call until each metro has confirmed."""
        for metro in cluster.plan.metros.values():
            while True:
                router_id = rng.choice(metro.router_ids)
                with contextlib.suppress(
                    ObjectStoreUnavailableError, StoreUnavailableError, TimeoutError
                ):
                    async with asyncio.timeout(5):
                        await commit_change(cluster, router_id, change)
                    break
                await asyncio.sleep(0.2)

    async def change_keys(prefix):
        for api_key in (f"{prefix}{index}" for index in range(6)):
            await confirm_change(AddKey("tenant", hash_secret(api_key)))
            statuses[api_key] = 200
            await asyncio.sleep(rng.uniform(0, 2))
            if rng.random() < 0.6:
                del statuses[api_key]
                await confirm_change(RevokeKey(hash_secret(api_key)))
                statuses[api_key] = 401

    async def inject_faults():
        backups = {
            name: list(each.database.entries.values()) for name, each in cluster.journals.items()
        }
        while True:
            await asyncio.sleep(rng.uniform(2, 6))
            if (fault := rng.choice(("restore", "restart", "outage"))) == "restore":
                metro = rng.choice([*backups])
                replace_entries(cluster.journals[metro].database, backups[metro])
            if fault != "outage":
                await cluster.restart("router", rng.choice([*cluster.routers]), "intact")
            set_store_state(
                cluster, ProcessState.DEAD if rng.random() < 0.3 else ProcessState.RUNNING
            )

    def list_wrong_answers():
        return tuple(
            (router_id, api_key)
            for router_id, simulated in cluster.routers.items()
            for api_key, status in statuses.items()
            if simulated.router.membership.is_registry_current
            and check_key(cluster, router_id, api_key) not in (status, 503)
        )

    async def run_steps():
        cluster.object_service.fault_probability = 0.05
        faults, changes = (
            asyncio.create_task(inject_faults()),
            asyncio.gather(*map(change_keys, "xy")),
        )
        while not changes.done():
            assert list_wrong_answers() == ()
            await asyncio.sleep(0.05)
        faults.cancel()
        await changes
        set_store_state(cluster, ProcessState.RUNNING)
        cluster.object_service.fault_probability = 0
        await asyncio.sleep(25)
        for router_id in cluster.routers:
            assert {key: check_key(cluster, router_id, key) for key in statuses} == statuses
        assert len({each.router.registry.log.position for each in cluster.routers.values()}) == 1

    run_script(cluster, run_steps)


@pytest.mark.parametrize("has_signer_list", [False, True])
def test_key_that_a_router_adds_without_an_operator_is_refused_in_every_metro(has_signer_list):
    cluster, stolen_id = create_fleet(), "west-router-0"
    for simulated in cluster.routers.values() if has_signer_list else ():
        simulated.credentials.signer_list = create_signer_list()

    async def add_key(router):
        log, key = router.registry.log, router.registry.credentials.key
        addition = [CreateTenant("tenant"), AddKey("tenant", KEY_HASH)]
        for changes in (addition, [ImportEntries(api_keys={KEY_HASH: ApiKey("tenant")})]):
            data = encode_entry(changes, log.position, key, b"", 0.0)
            assert await router.objects.create_object(get_entry_path(log.position.number), data)
            await log.refresh()

    async def run_steps():
        await asyncio.sleep(5)
        await call_router(cluster, stolen_id, add_key)
        await asyncio.sleep(30)
        assert {check_key(cluster, router_id) for router_id in cluster.routers} == {401}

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


@pytest.mark.parametrize("outage_s", [0, 8])
def test_entry_with_a_new_journal_never_refuses_a_valid_key_permanently(outage_s):
    cluster = create_fleet()

    async def run_steps():
        await commit_change(cluster, "east-router-0", AddKey("tenant", KEY_HASH))
        await asyncio.sleep(6)
        await cluster.kill("router", ENTRY_ROUTER)
        replace_entries(cluster.journals["entry"].database, [])
        set_store_state(cluster, ProcessState.DEAD)
        await cluster.restart("router", ENTRY_ROUTER, "intact")
        statuses = await sample_values(lambda: check_key(cluster, ENTRY_ROUTER), outage_s)
        set_store_state(cluster, ProcessState.RUNNING)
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
        routing = cluster.routers[ENTRY_ROUTER].router.get_routing()
        for replica_id in cluster.journals["entry"].replicas:
            await cluster.kill("journal", replica_id)
        await asyncio.sleep(4)
        assert cluster.routers[ENTRY_ROUTER].router.service.is_ready
        assert check_key(cluster, ENTRY_ROUTER, "created during the outage") == 503
        await cluster.restart("router", ENTRY_ROUTER, "intact")
        router = cluster.routers[ENTRY_ROUTER].router
        router.registry.current.routings[CURRENT] = routing
        assert await sample_values(lambda: router.service.is_ready, 8) == {False}

    run_script(cluster, run_steps)


def test_owner_that_missed_a_new_key_lets_the_next_metro_serve(monkeypatch):
    submit = Submitter.submit
    monkeypatch.setattr(
        Submitter,
        "submit",
        lambda self, each: submit(self, replace(each, key=KEY_PROOF)),
    )
    cluster = create_fleet()  # A router binds `submit` when it is built.

    async def run_steps():
        cut_off_store(cluster, "east-router-0", "east-router-1")
        for router_id in (ENTRY_ROUTER, "west-router-0"):
            await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        for request in create_requests(8, output_tokens=2):
            assert (await submit_once(cluster, request)).calls[0].result == "completed"

    run_script(cluster, run_steps)


@pytest.mark.parametrize("method", ["describe", "fetch", "cancel", "delete"])
def test_metro_that_holds_a_request_checks_the_key_of_a_call_by_id(method):
    cluster = create_fleet()

    async def run_steps():
        owner_ids = ("east-router-0", "west-router-0")
        for router_id in (ENTRY_ROUTER, *owner_ids):
            await commit_change(cluster, router_id, AddKey("tenant", KEY_HASH))
        record = await submit_once(cluster, create_requests(1, output_tokens=2)[0])
        cut_off_store(cluster, ENTRY_ROUTER)
        for router_id in owner_ids:
            await commit_change(cluster, router_id, RevokeKey(KEY_HASH))
        await asyncio.sleep(1)
        assert check_key(cluster, ENTRY_ROUTER) == 200
        arguments = ("tenant", record.request_id, *[0] * (method == "fetch"))

        async def get_error_code(router):
            with pytest.raises(RequestError) as refusal:
                await getattr(router.service, method)(*arguments, key=KEY_PROOF)
            return refusal.value.failure.code

        assert await call_router(cluster, ENTRY_ROUTER, get_error_code) == "invalid_api_key"

    run_script(cluster, run_steps)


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
        await cluster.restart("router", last_id, "intact")
        assert await sample_values(lambda: check_key(cluster, last_id), 6) == {503, 401}
        registry = cluster.routers[last_id].router.registry.current
        assert ([*registry.revoked_keys], [*registry.revoked_homes]) == ([KEY_HASH], [home_id])

    run_script(cluster, run_steps)


def test_weights_in_the_file_of_a_new_isolated_metro_do_not_replace_the_fleets():
    cluster = create_cluster(metros=tuple(Metro(n, nodes=2, routers=1) for n in ("east", "north")))
    (east, north), routing = cluster.routers.values(), Routing(1, {"east": 1.0})
    north.kill()
    north._config = replace(north._config, forwarding_weights={"east": 1, "north": 0, "south": 0})

    async def run_steps():
        await commit_change(cluster, east.host.name, SetRouting(routing))
        with cut_routes(north.host, [east.host]):
            north.start()
            await asyncio.sleep(30)
        await asyncio.sleep(60)
        assert [each.router.registry.current.routing for each in (east, north)] == [routing] * 2
        records = await submit_keyed(cluster, create_requests(2, output_tokens=2), east.host.name)
        assert {record.calls[0].error_code for record in records} == {None}

    run_script(cluster, run_steps)


def test_snapshot_that_a_stolen_router_forged_ends_with_its_revocation():
    cluster = create_cluster()
    stolen_id, *other_ids = cluster.routers

    async def forge_snapshot(router):
        router.registry.current.add_key(KEY_HASH, ApiKey("tenant"))
        await router.registry._cache.write_snapshot(router.registry._compute_trust_hash())

    async def restart_others():
        for router_id in other_ids:
            await cluster.restart("router", router_id, "intact")
        await asyncio.sleep(3)
        return {check_key(cluster, router_id) for router_id in other_ids}

    async def run_steps():
        await call_router(cluster, stolen_id, forge_snapshot)
        await cluster.kill("router", stolen_id)
        assert await restart_others() == {200}
        content = create_trust_list(cluster.routers[stolen_id].credentials)
        for router_id in other_ids:
            cluster.routers[router_id].credentials.list_trust_lists = lambda: [content]
        await asyncio.sleep(8)
        assert {check_key(cluster, router_id) for router_id in other_ids} == {401}
        set_store_state(cluster, ProcessState.DEAD)
        assert await restart_others() == {503}

    run_script(cluster, run_steps)
