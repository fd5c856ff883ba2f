"""A router's components, without its sockets. The simulator runs this class."""

import asyncio
import contextlib
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.link import Link, LinkHandler, Network, Role
from hearthline.protocol.messages import LINK_TIMEOUT_S, Ping
from hearthline.registry.publisher import RouterCredentials
from hearthline.router.admission.readiness import RouterPhase
from hearthline.router.config import RouterConfig
from hearthline.router.fleet.fleet import SessionReports
from hearthline.router.fleet.node_link import TICK_INTERVAL_S
from hearthline.router.metrics import JobCollector, Metrics
from hearthline.router.placement.placer import Placer
from hearthline.router.registry.files import build_seeds
from hearthline.router.rpc.peers import send_counters_to_successors
from hearthline.router.subsystems import Loop
from hearthline.router.subsystems.capacity import Capacity
from hearthline.router.subsystems.execution import Execution
from hearthline.router.subsystems.ingress import Ingress
from hearthline.router.subsystems.storage import Storage
from hearthline.runtime import Runtime
from hearthline.store.interface import Store

_KEEP_ALIVE_INTERVAL_S = LINK_TIMEOUT_S / 4
"""The ping interval while every tick is late.

Homes close a silent link, and a handshake costs a hundred pings.
"""
_RECEIPT_WAIT_S = 1.0
"""How long a stop waits for the receipts of delivered answers, which are otherwise not billed."""
_DRAIN_NOTICE_S = 7.0
"""The time between reporting unready and refusing work.

By default HAProxy needs 6 s to notice. A router without clients or recent requests skips it.
"""


class Router:
    """Builds a router's subsystems, runs their loops and its tick, and drains and stops them."""

    def __init__(
        self,
        config: RouterConfig,
        runtime: Runtime,
        store: Store,
        objects: ObjectStore,
        network: Network,
        credentials: RouterCredentials,
        create_placer: type[Placer] = Placer,
    ) -> None:
        self.config = config
        self.runtime = runtime
        self.metrics = Metrics()
        self.storage = storage = Storage(config, runtime, store, objects, network, credentials)
        self.capacity = capacity = Capacity(config, storage, create_placer)
        self.execution = execution = Execution(config, storage, capacity, self.metrics)
        self.ingress = ingress = Ingress(
            storage, capacity, execution, lambda: [each.name for each in self.config.metros]
        )
        self.metrics.registry.register(JobCollector(storage.jobs))
        storage.member_listeners.append(self._publish_directory)
        # The components that the ports and the simulator use.
        self.store, self.objects, self.journal = storage.store, storage.objects, storage.journal
        self.membership, self.peers = storage.membership, storage.peers
        self.registry, self.tenants = storage.registry, storage.tenants
        self.jobs = storage.jobs
        self.get_routing = storage.get_routing
        self.fleet, self.homes, self.placer = capacity.fleet, capacity.homes, capacity.placer
        self.catalogue, self.auditor = capacity.catalogue, capacity.auditor
        self.readiness, self.requests = capacity.readiness, execution.requests
        self.memory = capacity.memory
        self.claims, self.local_submitter = ingress.claims, ingress.local_submitter
        self.service = ingress.service
        self._poll_links = network.poll_links
        self._loops: list[asyncio.Task[None]] = []
        self.apply_config(config)

    def apply_config(self, config: RouterConfig) -> None:
        """Take over the keys that can change while the router runs."""
        self.config = replace(
            self.config,
            metros=config.metros,
            admin_tokens=config.admin_tokens,
            admin_token_hashes=config.admin_token_hashes,
        )
        self.registry.files.seeds = build_seeds(config)
        self.ingress.metros.set_addresses(
            {each.name: each.link_addresses for each in config.metros}
        )
        self.homes.set_neighbours([each.name for each in config.metros if each.is_neighbour])
        self._publish_directory()

    def start(self, *process_loops: Loop) -> None:
        """Start the background loops, among them `process_loops`, which a simulation lacks."""
        subsystems = self.storage, self.execution, self.capacity, self.ingress
        loops = [loop for each in subsystems for loop in each.list_loops()]
        loops += self._run_ticks(), *process_loops
        self._loops = [self.runtime.spawn_task(loop) for loop in loops]

    async def wait_for_crash(self) -> None:
        """Return or raise when a background loop does, after which the router must not go on."""
        ended, _ = await asyncio.wait(self._loops, return_when=asyncio.FIRST_COMPLETED)
        ended.pop().result()

    def accept_link(self, link: Link) -> LinkHandler:
        if link.peer.role is Role.ROUTER:
            return self.peers.accept_link(link, self.capacity.counters.record_remote_counters)
        node = self.fleet.accept_link(link)
        if link.peer.role is Role.NODE:
            self.homes.admit_link(link)
            self.readiness.record_new_link(link.peer.name)
        else:
            link.close(f"a certificate with the role {link.peer.role} cannot open a link")
        return node

    async def drain(self, close_idle_connections: Callable[[], bool] = bool) -> None:
        """Turn unready, refuse new requests once balancers have noticed, and finish the calls.

        Requests without a connected client are left for other routers to adopt.
        `close_idle_connections` returns whether the API still has a call in progress.
        """
        get_time, timeout_s = self.runtime.get_time, self.config.drain_timeout_s
        timeout_at = get_time() + timeout_s
        refuse_at = get_time() + min(_DRAIN_NOTICE_S, timeout_s / 2)
        self.readiness.enter_phase(RouterPhase.WITHDRAWN)
        while get_time() < refuse_at and (
            self._has_clients() or get_time() < self.readiness.submitted_at + _DRAIN_NOTICE_S
        ):
            await asyncio.sleep(TICK_INTERVAL_S / 4)
        self.readiness.enter_phase(RouterPhase.DRAINING)
        receipts = self.ingress.resolver.receipts
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_at - get_time()):
                while (has_calls := close_idle_connections() or self._has_clients()) or (
                    receipts.has_unshared_receipts
                ):
                    if not has_calls:
                        await receipts.share_receipts()
                    await asyncio.sleep(TICK_INTERVAL_S / 4)

    def _has_clients(self) -> bool:
        call_count = self.ingress.resolver.active_count + self.ingress.metros.submission_count
        return bool(call_count) or self.requests.has_clients()

    async def stop(self) -> None:
        """Hand the remaining requests to the other routers, and end their clients' calls."""
        self.readiness.enter_phase(RouterPhase.WITHDRAWN)
        await self.ingress.resolver.receipts.wait_for_receipts(_RECEIPT_WAIT_S)
        await self.ingress.holder.return_leases()
        self.readiness.enter_phase(RouterPhase.STOPPING)
        for loop in self._loops:
            loop.cancel()
        self.peers.close_links("the router is stopping")
        await self.membership.end_session()
        await self.runtime.cancel_tasks()
        self.fleet.close_links("the router is stopping")

    async def _run_ticks(self) -> None:
        pinged_at, session_reports = self.runtime.get_time(), SessionReports(self.membership)
        while True:
            slept_at = self.runtime.get_time()
            await self.fleet.poller.wait_for_tick(len(self.requests), self._poll_links)
            now = self.runtime.get_time()
            if now - slept_at > SESSION_TIMEOUT_S:
                self.readiness.resumed_at = now
            if now - slept_at > 2 * TICK_INTERVAL_S:
                # The loop was blocked: read what arrived before judging anyone late.
                if now - pinged_at > _KEEP_ALIVE_INTERVAL_S:
                    pinged_at = now
                    for node in self.fleet.nodes.values():
                        node.link.send(Ping(node.allocate_handle()))
                continue
            pinged_at = now
            self.fleet.handle_tick(now)
            self.homes.close_foreign_links()
            session_reports.publish_state(self.fleet.nodes.values(), now)
            self.placer.handle_tick()
            send_counters_to_successors(self.capacity.counters, self.membership, self.peers, now)
            self.peers.handle_tick()
            self.requests.handle_tick(now)
            self.execution.transfers.handle_tick(now)

    def _publish_directory(self) -> None:
        members = self.membership.members.values()
        router_ids = sorted({self.config.router_id, *(member.router_id for member in members)})
        self.fleet.set_partition(router_ids.index(self.config.router_id), len(router_ids))
        self.fleet.publish_directory(
            sorted({member.link_address for member in members}),
            {each.name: each.link_addresses for each in self.config.metros if each.is_neighbour},
        )
