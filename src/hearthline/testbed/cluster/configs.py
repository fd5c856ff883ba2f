"""The configuration of each member of a layout."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import TypeVar

from msgspec.structs import asdict, replace

from hearthline.journal.config import JournalConfig
from hearthline.node.config import NodeConfig
from hearthline.protocol.addresses import is_loopback_address, split_address
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.replica.config import ReplicaConfig, SupervisorConfig
from hearthline.router.config import (
    EnrolmentConfig,
    RouterConfig,
    StandbyPeer,
    TenantConfig,
    list_other_metros,
)
from hearthline.standby.table import MAX_PEER_COUNT
from hearthline.testbed.cluster.layout import (
    HomeGroupLayout,
    HomeLayout,
    Layout,
    MetroLayout,
    ReplicaLayout,
    RouterLayout,
)
from hearthline.testbed.cluster.object_store import prepare_client_config
from hearthline.testbed.cluster.settings import ClusterSettings
from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.engine_configs import (
    build_agent_engine_config,
    build_catalogue,
    build_fake_engine_config,
)
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_panel import FakePanelConfig, get_panel_url
from hearthline.testbed.peers.config import Backend, ProxyConfig, select_backends
from hearthline.testbed.peers.power import PeerEngine, PeerHome

_T = TypeVar("_T")


@dataclass(frozen=True, slots=True)
class ConfigBuilder:
    """Builds the configuration of each router, replica, home, engine, panel and proxy."""

    layout: Layout
    state: StateDirectory
    settings: ClusterSettings
    api_keys: Sequence[str]

    def build_router_config(self, metro: MetroLayout, router: RouterLayout) -> RouterConfig:
        directory = self.state.path / router.router_id
        limits = asdict(self.layout.plan.scenario.journal)
        if self.settings.uses_etcd:
            journal = JournalConfig(
                etcd_endpoints=tuple(f"https://{r.client_address}" for r in metro.replicas),
                credentials_directory=directory / "journal-credentials",
                **limits,
            )
        else:
            journal = JournalConfig(self.state.path / f"{metro.plan.name}.sqlite", **limits)
        weights = self.settings.tenant_weights
        sites = metro.plan.server_sites
        standby_id = metro.plan.standby_ids.get(site := sites[router.router_id])
        peers = [StandbyPeer(r.api_address) for r in metro.routers if sites[r.router_id] != site]
        config = RouterConfig(
            router_id=router.router_id,
            metro=metro.plan.name,
            credentials_directory=directory / "credentials",
            journal=journal,
            object_store=self.settings.object_store
            or prepare_client_config(self.state, self.layout.object_store),
            api_address=router.api_address,
            api_allows_plain_http=not is_loopback_address(router.api_address),
            standby_socket_path=self.get_standby_socket_path(standby_id) if standby_id else None,
            standby_peers=tuple(peers[:MAX_PEER_COUNT]) if standby_id else (),
            admin_address=router.admin_address,
            admin_tls=router.has_admin_tls,
            link_address=router.link_address,
            admin_token_hashes=(hash_secret(self.state.saved.admin_token),),
            enrolment=EnrolmentConfig(router.enrolment_address, self.state.path),
            tenants=tuple(
                TenantConfig(f"tenant-{number}", (hash_secret(key),), weights.get(number, 1.0))
                for number, key in enumerate(self.api_keys, start=1)
            ),
            metros=list_other_metros(
                metro.plan.name,
                {name: _list_link_addresses(each) for name, each in self.layout.metros.items()},
                metro.plan.neighbours,
            ),
            models=build_catalogue(self.layout.plan.scenario, has_price=self.settings.has_accounts),
            forwarding_weights=self.layout.plan.forwarding_weights,
            prefix_affinity=self.layout.plan.scenario.prefix_affinity,
            save_energy=self.layout.plan.scenario.save_energy,
            chunk_interval_ms=self.layout.plan.scenario.chunk_interval_ms,
        )
        return self._adjust_config(router.router_id, config)

    def build_replica_config(self, metro: MetroLayout, replica: ReplicaLayout) -> SupervisorConfig:
        config = SupervisorConfig(
            name=replica.replica_id,
            data_directory=self.state.get_data_directory(replica.replica_id),
            credentials_directory=self.state.path / replica.replica_id / "credentials",
            replicas=tuple(
                ReplicaConfig(r.replica_id, r.client_address, r.peer_address, r.supervisor_address)
                for r in metro.replicas
            ),
            object_store=self.settings.object_store
            or (None if self.layout.object_store else prepare_client_config(self.state, None)),
        )
        return self._adjust_config(replica.replica_id, config)

    def build_node_config(self, layout: HomeLayout, *, is_packed: bool) -> NodeConfig:
        home, scenario = layout.home, self.layout.plan.scenario
        engines = tuple(
            replace(
                build_agent_engine_config(
                    scenario, gpu, f"http://{layout.engine_addresses[index]}"
                ),
                pid_path=None if is_packed else self._get_pid_path(home.node_id, index),
                active_requests_metric="fake_engine_active_requests",
            )
            for index, gpu in enumerate(home.gpus)
        )
        config = NodeConfig(
            node_id=home.node_id,
            metro=home.metro,
            credentials_directory=self.state.path / home.node_id / "credentials",
            state_directory=self.state.packed_home_path / home.node_id
            if is_packed and self.state.packed_home_path
            else self.state.get_data_directory(home.node_id),
            routers=_list_link_addresses(self.layout.metros[home.metro]),
            panel_url=get_home_panel_url(layout),
            engines=engines,
            source_host=layout.endpoint.host,
            coalesce_ms=scenario.coalesce_ms,
            watchdog="off" if is_packed else "external",
            releases_directory=None if is_packed else self.state.path / home.node_id / "releases",
            hardware=home.gpus[0].name,
        )
        return self._adjust_config(home.node_id, config)

    def build_engine_configs(
        self, layout: HomeLayout, *, is_packed: bool
    ) -> list[FakeEngineConfig]:
        node_id, scenario = layout.home.node_id, self.layout.plan.scenario
        configs = (
            replace(
                build_fake_engine_config(scenario, layout.home, index),
                listen=address,
                log_path=self.state.get_engine_log_path(node_id, index),
                pid_path=None if is_packed else self._get_pid_path(node_id, index),
            )
            for index, address in enumerate(layout.engine_addresses)
        )
        return [self._adjust_config(node_id, config) for config in configs]

    def build_panel_config(self, group: HomeGroupLayout) -> FakePanelConfig:
        return FakePanelConfig(
            budget_watts={home.home.node_id: home.home.full_draw_watts for home in group.homes},
            listen=group.panel_address,
            log_path=self.state.get_panel_log_path(group.panel_id),
        )

    def build_proxy_config(self, metro: MetroLayout, router: RouterLayout) -> ProxyConfig:
        host, port = split_address(router.api_address)
        backends = [
            Backend(f"http://{address}", gpu.slots, gpu.prefill_tokens_per_s)
            for home in metro.homes
            for gpu, address in zip(home.home.gpus, home.engine_addresses, strict=True)
        ]
        return ProxyConfig(
            host=host,
            port=port,
            admin_port=split_address(router.admin_address)[1],
            directory=self.state.path / router.router_id,
            backends=select_backends(backends, metro.routers.index(router), len(metro.routers)),
        )

    def get_standby_socket_path(self, standby_id: str) -> Path:
        return self.state.path / standby_id / "standby.sock"

    def _get_pid_path(self, node_id: str, gpu_index: int) -> Path:
        return self.state.path / node_id / f"engine-{gpu_index}.pid"

    def _adjust_config(self, member_id: str, config: _T) -> _T:
        adjusted: _T = self.settings.adjust_config(member_id, config)
        return adjusted


def build_peer_home(layout: HomeLayout) -> PeerHome:
    engines = [
        PeerEngine(f"http://{address}", gpu)
        for gpu, address in zip(layout.home.gpus, layout.engine_addresses, strict=True)
    ]
    return PeerHome(get_home_panel_url(layout), engines)


def get_home_panel_url(layout: HomeLayout) -> str:
    return get_panel_url(f"http://{layout.panel_address}", layout.home.node_id)


def _list_link_addresses(metro: MetroLayout) -> tuple[str, ...]:
    return tuple(router.link_address for router in metro.routers)
