"""Writes each member's configuration and credentials, and lists the processes that use them.

The homes' processes, of which there may be thousands, share the fork server's imports. Routers and
replicas are new programs, unless `forks_servers` is set.
"""

import sys
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import tomli_w

from hearthline.config import Config, ConfigError
from hearthline.node.config import NodeConfig
from hearthline.protocol.link import Identity, Role
from hearthline.replica.config import REPLICA_COUNTS
from hearthline.replica.credentials import issue_journal_credentials
from hearthline.replica.programs import find_etcd
from hearthline.testbed.cluster import slow_disk
from hearthline.testbed.cluster.configs import ConfigBuilder, build_peer_home
from hearthline.testbed.cluster.entry_points import (
    HEARTHLINE_COMMAND,
    execute_program,
    run_service,
    run_subcommand,
    serve_engines,
    serve_nodes,
)
from hearthline.testbed.cluster.layout import (
    HomeGroupLayout,
    HomeLayout,
    MetroLayout,
    ReplicaLayout,
    RouterLayout,
)
from hearthline.testbed.cluster.processes import ProcessSpec
from hearthline.testbed.cluster.state import ROUTER_LOG_FILE
from hearthline.testbed.peers.power import enforce_budgets
from hearthline.testbed.peers.proxies import prepare_proxy


class Deployment:
    """Prepares the files of a layout's members, and returns the processes that run them."""

    def __init__(self, configs: ConfigBuilder) -> None:
        self._configs = configs
        self._state = configs.state
        self._authority = configs.state.authority
        self._settings = configs.settings
        self._signalled_ids = configs.layout.plan.list_signalled_ids()

    def prepare_metro(self, metro: MetroLayout) -> Iterator[ProcessSpec]:
        if self._settings.uses_etcd:
            if len(metro.replicas) not in REPLICA_COUNTS:
                raise ConfigError(
                    f"`journal_replicas` of {metro.plan.name} is {len(metro.replicas)}, "
                    f"expected one of {REPLICA_COUNTS}"
                )
            self._state.prepare_bootstrap(metro.plan.replica_ids)
            yield from (self.prepare_replica(metro, replica) for replica in metro.replicas)
        for site, standby_id in (
            () if self._settings.uses_proxies else metro.plan.standby_ids.items()
        ):
            yield self._prepare_standby(standby_id, metro.routers[site])
        yield from (self.prepare_router(metro, router) for router in metro.routers)
        for group in metro.home_groups:
            yield from self.prepare_home_group(group)

    def prepare_replica(self, metro: MetroLayout, replica: ReplicaLayout) -> ProcessSpec:
        member_id, config = replica.replica_id, self._configs.build_replica_config(metro, replica)
        path = self._write_config(member_id, "journal", config)
        find_etcd(config.etcd_command)
        if directory := config.credentials_directory:
            hosts = [replica.endpoint.host]
            issue_journal_credentials(
                self._state.path, directory, member_id, metro.plan.name, hosts
            )
        command = [*HEARTHLINE_COMMAND, "journal", "--config", str(path)]
        faults = (
            each for each in self._configs.layout.plan.faults if each.metro == metro.plan.name
        )
        if any(fault.event.action == "slow_disk" for fault in faults):
            delay_path = self._state.get_fsync_delay_path(member_id)
            command = [sys.executable, "-I", slow_disk.__file__, str(delay_path), *command]
        main = self._create_main(command)
        log_path, addresses = path.with_suffix(".log"), (replica.supervisor_address,)
        return ProcessSpec(member_id, "journal", replica.endpoint, main, log_path, addresses)

    def prepare_router(self, metro: MetroLayout, router: RouterLayout) -> ProcessSpec:
        member_id, policy = router.router_id, self._settings.policy
        log_path = self._create_member_directory(member_id) / ROUTER_LOG_FILE
        if self._settings.uses_proxies:
            command = prepare_proxy(policy, self._configs.build_proxy_config(metro, router))
        else:
            config = self._configs.build_router_config(metro, router)
            path = self._write_config(member_id, "router", config)
            command = [*HEARTHLINE_COMMAND, "router", "--config", str(path)]
            if policy == "sparrow":
                command = [
                    sys.executable,
                    "-P",
                    "-m",
                    "hearthline.testbed.peers.sparrow_router",
                    str(path),
                ]
            identity = Identity(Role.ROUTER, member_id, config.metro)
            hosts = [router.endpoint.host] * router.has_admin_tls
            self._authority.issue_credentials(config.credentials_directory, identity, hosts)
            if directory := config.journal.credentials_directory:
                issue_journal_credentials(self._state.path, directory, member_id, config.metro, [])
        main = self._create_main(command)
        addresses = (router.api_address,)
        return ProcessSpec(member_id, "router", router.endpoint, main, log_path, addresses)

    def prepare_home_group(self, group: HomeGroupLayout) -> Iterator[ProcessSpec]:
        path = self._write_config(group.panel_id, "panel", self._configs.build_panel_config(group))
        main = partial(run_subcommand, "fake-panel", "--config", str(path))
        log_path, addresses = path.with_suffix(".log"), (group.panel_address,)
        yield ProcessSpec(group.panel_id, "panel", group.endpoint, main, log_path, addresses)
        if self._settings.uses_proxies:
            main = partial(run_service, enforce_budgets, [*map(build_peer_home, group.homes)])
            log_path = path.with_name("budget-enforcer.log")
            yield ProcessSpec(group.panel_id, "agent", group.endpoint, main, log_path)

        pack_size, packed_homes = self._settings.homes_per_process, []
        for home in group.homes:
            self._create_member_directory(home.home.node_id)
            if pack_size == 1 or home.home.node_id in self._signalled_ids:
                yield from self._prepare_home(home)
            else:
                packed_homes.append(home)
        for start in range(0, len(packed_homes), pack_size):
            yield from self._prepare_pack(packed_homes[start : start + pack_size])

    def _prepare_standby(self, standby_id: str, neighbour: RouterLayout) -> ProcessSpec:
        log_path = self._create_member_directory(standby_id) / "standby.log"
        socket_path = self._configs.get_standby_socket_path(standby_id)
        main = self._create_main([*HEARTHLINE_COMMAND, "standby", "--socket", str(socket_path)])
        return ProcessSpec(standby_id, "standby", neighbour.endpoint, main, log_path)

    def _prepare_home(self, home: HomeLayout) -> Iterator[ProcessSpec]:
        node_id = home.home.node_id
        engines = self._configs.build_node_config(home, is_packed=False).engines
        for index, config in enumerate(self._configs.build_engine_configs(home, is_packed=False)):
            if any(engine.is_managed for engine in engines):
                break
            path = self._write_config(node_id, f"engine-{index}", config)
            main = partial(run_subcommand, "fake-engine", "--config", str(path))
            log_path = path.with_suffix(".log")
            yield ProcessSpec(node_id, "engine", home.endpoint, main, log_path, (config.listen,))
        if self._settings.uses_proxies:
            return
        node = self._prepare_node(home, is_packed=False)
        path = self._write_config(node_id, "node", node)
        if node.watchdog == "external":
            main = partial(run_subcommand, "node", "watchdog", "--config", str(path))
            log_path = path.with_name("watchdog.log")
            yield ProcessSpec(node_id, "watchdog", home.endpoint, main, log_path)
        main = partial(run_subcommand, "node", "--config", str(path))
        yield ProcessSpec(node_id, "agent", home.endpoint, main, path.with_suffix(".log"))

    def _prepare_pack(self, homes: Sequence[HomeLayout]) -> Iterator[ProcessSpec]:
        pack_id, endpoint = f"{homes[0].home.node_id}-pack", homes[0].endpoint
        directory = self._create_member_directory(pack_id)
        engines = [
            config
            for home in homes
            for config in self._configs.build_engine_configs(home, is_packed=True)
        ]
        main = partial(run_service, serve_engines, engines)
        addresses = tuple(config.listen for config in engines)
        yield ProcessSpec(pack_id, "engine", endpoint, main, directory / "engines.log", addresses)
        if not self._settings.uses_proxies:
            nodes = [self._prepare_node(home, is_packed=True) for home in homes]
            main = partial(run_service, serve_nodes, nodes)
            yield ProcessSpec(pack_id, "agent", endpoint, main, directory / "nodes.log")

    def _prepare_node(self, home: HomeLayout, *, is_packed: bool) -> NodeConfig:
        config = self._configs.build_node_config(home, is_packed=is_packed)
        identity = Identity(Role.NODE, config.node_id, config.metro)
        self._authority.issue_credentials(config.credentials_directory, identity)
        return config

    def _create_main(self, command: Sequence[str]) -> Callable[[], None]:
        prefix_length = len(HEARTHLINE_COMMAND)
        if self._settings.forks_servers and tuple(command[:prefix_length]) == HEARTHLINE_COMMAND:
            return partial(run_subcommand, *command[prefix_length:])
        return partial(execute_program, command)

    def _create_member_directory(self, member_id: str) -> Path:
        directory = self._state.path / member_id
        directory.mkdir(mode=0o700, exist_ok=True)
        return directory

    def _write_config(self, member_id: str, name: str, config: Config) -> Path:
        path = self._create_member_directory(member_id) / f"{name}.toml"
        table = _remove_nulls(msgspec.to_builtins(config, enc_hook=str))
        path.write_text(tomli_w.dumps(table), encoding="utf-8")
        return path


def _remove_nulls(value: Any) -> Any:
    """Leave out each key whose value is None, because TOML has no null."""
    if isinstance(value, dict):
        return {key: _remove_nulls(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_nulls(item) for item in value]
    return value
