"""What a router shares with others: the journal, the object store, the registry and its links."""

import functools
from collections.abc import Callable

from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.jobs import JobRunner
from hearthline.journal.archive_position import has_journal_archive
from hearthline.journal.checked_store import CheckedStore
from hearthline.journal.epochs import EpochStore
from hearthline.journal.metro_names import MetroNames
from hearthline.journal.requests import RequestJournal
from hearthline.journal.sessions import Member, Membership
from hearthline.migrations.migration import Migration
from hearthline.migrations.runner import MigratedStore
from hearthline.objects.identity import VerifiedObjectStore
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.link import Network
from hearthline.registry.publisher import RouterCredentials
from hearthline.registry.routing import Routing
from hearthline.router.admission.tenants import Tenants
from hearthline.router.config import RouterConfig
from hearthline.router.registry.follower import RegistryFollower
from hearthline.router.rpc.peers import Peers
from hearthline.router.store_access import StoreAccessMonitor
from hearthline.router.subsystems import Loop
from hearthline.runtime import Runtime
from hearthline.store.interface import Store


class Storage:
    def __init__(
        self,
        config: RouterConfig,
        runtime: Runtime,
        store: Store,
        objects: ObjectStore,
        network: Network,
        credentials: RouterCredentials,
    ) -> None:
        self.metro = config.metro
        self.runtime = runtime
        self.link_address = config.advertised_link_address or config.link_address
        self.session_end_listeners: list[Callable[[], None]] = []
        self.member_listeners: list[Callable[[], None]] = []
        """Called after a router of the metro has started or ended a session."""
        self.objects = VerifiedObjectStore(objects, store, runtime)
        self.objects.has_journal_archive = functools.partial(has_journal_archive, store)
        self.conversation_objects = ConversationObjects(
            self.objects, config.metro, config.conversation_limit_gib * 2**30, runtime
        )
        self.migrated_store = migrated_store = MigratedStore(
            Migration(
                store,
                self.objects,
                runtime,
                config.metro,
                config.journal.retention.outcome_s,
                config.router_id,
                config.journal.state_directory or config.credentials_directory,
                credentials,
                has_default_retention=config.journal.retention_s is None,
                other_metros=[each.name for each in config.metros],
            )
        )
        self.membership = membership = Membership(
            migrated_store,
            runtime,
            Member(config.router_id, self.link_address, has_objects=True),
            lambda: _call_listeners(self.session_end_listeners),
            lambda: _call_listeners(self.member_listeners),
            config.metro,
        )
        self.jobs = JobRunner(
            runtime.get_time, membership.get_poll_delay_s, lambda: membership.is_first_member
        )
        state = membership.journal_state
        state.metro, state.router_id = config.metro, config.router_id
        self.store = EpochStore(migrated_store, state)
        """For every writer but the heartbeat and the registry's cache, which precede a session."""
        self.peers = Peers(config.metro, network, runtime)
        self.registry = RegistryFollower(
            CheckedStore(migrated_store, state),
            self.objects,
            credentials,
            membership,
            self.peers,
            runtime,
        )
        self.tenants = Tenants(
            config.metro,
            self.registry,
            lambda: membership.is_journal_available,
            runtime.get_wall_time,
        )
        self.journal = RequestJournal(
            self.store, self.objects, state, config.journal.retention, runtime.get_wall_time
        )
        self.metro_names = MetroNames(config.metro, CheckedStore(self.store, state), self.objects)
        self.conversation_objects.list_metro_names = self.metro_names.list_names
        self.journal.get_tenant_retention_s = self._get_tenant_retention_s

    def list_loops(self) -> list[Loop]:
        access = StoreAccessMonitor(self.runtime, self.membership, self.objects)
        return [
            self.migrated_store.run(),
            self.registry.run(self.jobs),
            self.membership.run(),
            access.run(self.jobs),
        ]

    def get_routing(self) -> Routing | None:
        """Return the forwarding table, if the fleet has one."""
        return self.registry.current.routing

    def _get_tenant_retention_s(self, name: str) -> float | None:
        tenant = self.registry.current.tenants.get(name)
        return tenant.retention_s if tenant and tenant.retention_s else None


def _call_listeners(listeners: list[Callable[[], None]]) -> None:
    for listener in listeners:
        listener()
