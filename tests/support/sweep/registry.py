"""The sweep's operations on the registry: its log, the metros' caches and pending revocations."""

import asyncio
import contextlib
from unittest import mock

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry import cache
from hearthline.registry.changes import AddKey, RevokeKey, UpdateTenant
from hearthline.registry.entries import Position, encode_entry
from hearthline.registry.key_proofs import derive_public_key
from hearthline.store.interface import StoreUnavailableError
from hearthline.testbed.scenario import Metro, Tenant
from hearthline.testbed.simulator.credentials import ROOT_SIGNING_KEY
from hearthline.testbed.simulator.objects import MemoryObjectStore
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.registry import dump_tables, read_log
from tests.support.simulation.restores import check_key, commit_change
from tests.support.simulator import METRO
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS
from tests.support.sweep.money import add_admin_key
from tests.support.sweep.runner import Operation

API_KEY = "the-key"
ROUTER = METRO_ROUTERS[1]

_MAX_TRY_COUNT = 60


class RegistryOperation(Operation):
    """Afterwards every router has the log's content, also one that starts without the store.

    The log's objects are not destroyed here: `tests/registry/test_repair.py` has their repair.
    """

    call_pattern = r"objects write registry|journal \w+ .*registry|router \w*(registry|revocation)"
    late_delay_s = 30.0

    async def run_command(self, router_id, command):
        """Act as the operator's command, and return whether it has reported success."""

        async def call_router():
            with contextlib.suppress(ObjectStoreUnavailableError, StoreUnavailableError):
                router.router.registry.check_loaded()
                await command(router.router.registry)
                results.append(True)
                return
            results.append(False)

        for _ in range(_MAX_TRY_COUNT if self.fleet.retries_calls else 1):
            router, results = self.fleet.cluster.routers[router_id], []
            process = router.process
            if not process.has_exited:
                process.start_task(call_router())
            while not (results or process.has_exited):
                await asyncio.sleep(0.01)
            if any(results):
                return True
            await asyncio.sleep(1)
        assert not self.fleet.retries_calls, "the command never succeeds"
        return False

    def list_statuses(self, api_key, router_ids=()):
        """Return the statuses that the running routers give the key."""
        routers = self.fleet.cluster.routers
        running_ids = [
            each for each in router_ids or routers if not routers[each].process.has_exited
        ]
        return {check_key(self.fleet.cluster, each, api_key) for each in running_ids}

    async def add_key(self):
        addition = AddKey(
            "tenant", hash_secret(API_KEY), public_key=derive_public_key(API_KEY).hex()
        )
        await commit_change(self.fleet.cluster, ROUTER, addition)
        await asyncio.sleep(2)
        assert self.list_statuses(API_KEY) == {200}

    def check_keys(self):
        """Compare the routers' answers with the model."""
        raise NotImplementedError

    async def check_copies(self):
        cluster = self.fleet.cluster
        log = await read_log(MemoryObjectStore(cluster.object_service.database))
        for router_id, each in cluster.routers.items():
            registry = each.router.registry
            assert registry.is_loaded, f"{router_id} has no registry"
            assert registry.log.position == log.position, f"{router_id} has another position"
            assert dump_tables(registry.current) == dump_tables(log.current), f"{router_id} differs"
        assert self.list_statuses("other") == {200}, "another tenant's key does not work"
        self.check_keys()

    async def check_result(self):
        await self.check_copies()
        service = self.fleet.cluster.object_service
        service.state = ProcessState.DEAD
        for router_id in self.fleet.cluster.routers:
            self.fleet.restart_router(router_id)
        await asyncio.sleep(10)
        await self.check_copies()
        service.state = ProcessState.RUNNING
        await asyncio.sleep(5)


class CreateAndDeleteKey(RegistryOperation):
    """A tenant's own calls. The late write of the creation must not undo the delete."""

    api_key = None
    is_deleted = False

    async def call_api(self, method, path, body=None):
        path = f"organization/projects/{self.project_id}/{path}"
        return await self.fleet.call_like_sdk(ROUTER, method, path, body, tenant="admin")

    async def prepare(self):
        await add_admin_key(self.fleet.cluster)
        call = self.fleet.call_until_success
        page = await call(ROUTER, "GET", "organization/projects", tenant="admin")
        self.project_id = page["data"][0]["id"]

    async def run(self):
        reply = await self.call_api("POST", "service_accounts", {"name": "a"})
        if reply.status != 200:
            assert not self.fleet.retries_calls, f"the creation gives {reply.status}"
            return
        key = reply.body["api_key"]
        assert 401 not in self.list_statuses(key["value"]), "a new key is refused for good"
        reply = await self.call_api("DELETE", f"service_accounts/{reply.body['id']}")
        self.api_key, self.is_deleted = key["value"], reply.status in (200, 404)
        assert self.is_deleted or not self.fleet.retries_calls, f"the delete gives {reply.status}"
        if reply.status == 200:
            assert 200 not in self.list_statuses(self.api_key), "a deleted key works"

    def check_keys(self):
        if self.api_key:
            statuses = self.list_statuses(self.api_key)
            assert statuses == {401} or (statuses == {200} and not self.is_deleted), statuses


class RevokeKeyInLog(RegistryOperation):
    """`key revoke`: an entry through one router, which each metro then confirms."""

    has_concurrent_call = True

    async def prepare(self):
        await self.add_key()

    async def run(self):
        async def append_entry(registry):
            await registry.log.append_changes(
                ROOT_SIGNING_KEY, lambda _: [RevokeKey(hash_secret(API_KEY))]
            )
            self.number = registry.log.position.number

        self.is_revoked = await self.run_command(ENTRY_ROUTER, append_entry)
        for router_ids in (METRO_ROUTERS, [ENTRY_ROUTER]) if self.is_revoked else ():
            if await self.run_command(router_ids[-1], lambda r: r.synchronize_metro(self.number)):
                assert 200 not in self.list_statuses(API_KEY, router_ids), "a revoked key works"

    async def run_concurrently(self):
        await commit_change(self.fleet.cluster, METRO_ROUTERS[0], UpdateTenant("tenant", weight=2))

    def check_keys(self):
        statuses = self.list_statuses(API_KEY)
        assert statuses == {401} or (statuses == {200} and not self.is_revoked), statuses


class RevokeKeyDuringOutage(RevokeKeyInLog):
    """One metro takes the revocation without the store, and later appends it to the log."""

    has_concurrent_call = False
    settle_s = 10.0

    async def run(self):
        service = self.fleet.cluster.object_service
        service.state = ProcessState.DEAD
        entry = encode_entry(
            [RevokeKey(hash_secret(API_KEY))], Position(), ROOT_SIGNING_KEY, b"", 0
        )
        self.is_revoked = await self.run_command(ROUTER, lambda r: r.revocations.revoke_key(entry))
        if self.is_revoked:
            assert 200 not in self.list_statuses(API_KEY, METRO_ROUTERS), "a revoked key works"
        service.state = ProcessState.RUNNING


class WriteSnapshot(RegistryOperation):
    """Enough changes for two snapshots of each cache, the second of which deletes the first."""

    call_pattern = r"journal write .*registry"
    scenario_fields = (
        ("metros", (Metro(METRO, nodes=1, routers=2),)),
        ("tenants", (Tenant("tenant"), Tenant("other"))),
    )
    max_calls_per_label = 18
    settle_s = 2.0

    async def prepare(self):
        await self.add_key()

    async def run(self):
        async def append_entry(registry):
            await registry.log.append_changes(ROOT_SIGNING_KEY, lambda _: changes)

        self.fleet.retries_calls = True
        with mock.patch.object(cache, "MIN_TAIL_BYTES", 0):
            for changes in [UpdateTenant("tenant", weight=2)], [RevokeKey(hash_secret(API_KEY))]:  # noqa: B007
                await self.run_command(ROUTER, append_entry)
                await asyncio.sleep(3)

    def check_keys(self):
        assert self.list_statuses(API_KEY) == {401}
