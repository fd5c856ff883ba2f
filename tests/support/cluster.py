"""A blocking interface to a cluster of real processes, for synchronous and asynchronous tests."""

import asyncio
import contextlib
import json
import threading
import urllib.request
from collections.abc import Callable, Coroutine, Iterator
from pathlib import Path
from typing import Any

import openai
from msgspec.structs import replace

from hearthline.node.config import NodeConfig
from hearthline.testbed.cluster.description import ClusterDescription, NodeDescription
from hearthline.testbed.cluster.injector import ClusterInjector
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.local import (
    DEFAULT_SCENARIO,
    describe_cluster,
    resize_scenario,
    run_local_cluster,
)
from hearthline.testbed.cluster.processes import Process
from hearthline.testbed.cluster.settings import ClusterSettings, JournalKind
from hearthline.testbed.history import TargetRole
from hearthline.testbed.links import open_links
from hearthline.testbed.scenario import Metro, RestartDisk, Scenario

ConfigAdjuster = Callable[[str, Any], Any]

SINGLE_REPLICA = replace(
    DEFAULT_SCENARIO, metros=(Metro(name="local", nodes=1, routers=2, journal_replicas=1),)
)
"""For tests that need etcd but not its replication. Each idle replica uses a seventh of a core."""


class RunningCluster:
    def __init__(
        self,
        cluster: Cluster,
        description: ClusterDescription,
        injector: ClusterInjector,
        run_coroutine: Callable[[Coroutine[Any, Any, Any]], Any],
    ) -> None:
        self.description = description
        """The content of cluster.json. `wait_until_ready` refreshes its process IDs."""
        self.state_directory = cluster.state.path
        self._cluster = cluster
        self._injector = injector
        self._run_coroutine = run_coroutine

    def create_client(self, router_index: int = 0, tenant_index: int = 0) -> openai.OpenAI:
        """Return the stock SDK's client, without retries."""
        return openai.OpenAI(
            base_url=f"{self.description.routers[router_index].url}/v1",
            api_key=self.description.api_keys[tenant_index],
            max_retries=0,
        )

    def create_admin_client(self, router_index: int = 0, tenant_index: int = 0) -> openai.OpenAI:
        """Return a client that also has the tenant's admin key. It needs `has_accounts`."""
        admin_key = self.description.tenant_admin_keys[tenant_index]
        return self.create_client(router_index, tenant_index).with_options(admin_api_key=admin_key)

    def read_engine_stats(self, node: NodeDescription) -> list[dict[str, int]]:
        return [fetch_json(f"{engine.url}/stats") for engine in node.engines]

    def find_active_nodes(self) -> list[NodeDescription]:
        """Return the homes that are generating. Every engine must be running."""
        return [
            node
            for node in self.description.nodes
            if any(stats["active"] for stats in self.read_engine_stats(node))
        ]

    def set_power(self, node_id: str, watts: float) -> None:
        self._run_coroutine(self._injector.set_budget(node_id, watts))

    def set_panel_silent(self, node_id: str, is_silent: bool) -> None:
        self._run_coroutine(self._injector.set_panel_silent(node_id, is_silent))

    def find_router_process(self, router_id: str) -> Process:
        return self._cluster.table.select_processes(router_id, "router")[0]

    def find_standby_process(self, standby_id: str) -> Process:
        return self._cluster.table.select_processes(standby_id, "standby")[0]

    def wait_for_exit(self, process: Process, timeout_s: float) -> None:
        self._run_coroutine(self._cluster.table.wait_for_exits([process], timeout_s))
        assert process.exit_code == 0

    def kill_member(self, role: TargetRole, member_id: str) -> None:
        self._run_coroutine(self._injector.kill(role, member_id))

    def restart_member(
        self, role: TargetRole, member_id: str, disk: RestartDisk = "intact"
    ) -> None:
        """Start a killed member, without waiting for it. `old` is the disk of `save_disk`."""
        self._run_coroutine(self._injector.restart(role, member_id, disk))

    def pause_member(self, role: TargetRole, member_id: str) -> None:
        self._run_coroutine(self._injector.pause(role, member_id))

    def resume_member(self, role: TargetRole, member_id: str) -> None:
        self._run_coroutine(self._injector.resume(role, member_id))

    def save_disk(self, role: TargetRole, member_id: str) -> None:
        self._run_coroutine(self._injector.save_disk(role, member_id))

    def find_leader(self, metro: str = "local") -> str:
        return self._run_coroutine(self._injector.find_leader(metro))

    def wait_until_ready(self) -> None:
        """Wait until every member serves again. Fails if one ended other than by `kill_member`."""
        self._run_coroutine(self._cluster.wait_until_ready())
        self.description = self._run_coroutine(describe_cluster(self._cluster))


@contextlib.contextmanager
def start_cluster(
    state_directory: Path,
    journal: JournalKind = "sqlite",
    node_count: int | None = None,
    router_count: int | None = None,
    scenario: Scenario = DEFAULT_SCENARIO,
    adjust_config: ConfigAdjuster = lambda member_id, config: config,
    tenant_count: int = 2,
    has_accounts: bool = False,
) -> Iterator[RunningCluster]:
    """Run what `hearthline up --port 0` runs: by default 2 routers and 4 homes, but no price."""
    scenario = resize_scenario(scenario, node_count, router_count)
    settings = ClusterSettings(
        journal=journal,
        adjust_config=adjust_config,
        tenant_count=tenant_count,
        forks_servers=True,
        has_accounts=has_accounts,
    )
    stack = contextlib.AsyncExitStack()
    with _run_background_loop() as run_coroutine, open_links("none", []) as links:
        context = run_local_cluster(scenario, state_directory, settings, port=0)
        cluster, description = run_coroutine(stack.enter_async_context(context))
        try:
            injector = ClusterInjector(cluster, links)
            yield RunningCluster(cluster, description, injector, run_coroutine)
        finally:
            run_coroutine(stack.aclose())


def override_config(config_type: type, **changes: Any) -> ConfigAdjuster:
    """Return an `adjust_config` that replaces keys in every configuration of `config_type`."""
    return lambda member_id, config: (
        replace(config, **changes) if isinstance(config, config_type) else config
    )


def use_mock_engine(url: str, node_id: str = "local-node-0", **changes: Any) -> ConfigAdjuster:
    """Return an `adjust_config` that puts the server at `url` behind the agent of `node_id`.

    The server must answer `GET /health`. `changes` are keys of `EngineConfig`, such as `model`.
    """

    def adjust_config(member_id: str, config: Any) -> Any:
        if member_id != node_id or not isinstance(config, NodeConfig):
            return config
        keys = {"url": url, "pid_path": None, "active_requests_metric": None, **changes}
        return replace(config, engines=(replace(config.engines[0], **keys),), watchdog="off")

    return adjust_config


def fetch_json(url: str) -> Any:
    with urllib.request.urlopen(url, timeout=10) as response:
        return json.load(response)


@contextlib.contextmanager
def _run_background_loop() -> Iterator[Callable[[Coroutine[Any, Any, Any]], Any]]:
    loop, stopped = asyncio.new_event_loop(), asyncio.Event()

    def run_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(stopped.wait())

    thread = threading.Thread(target=run_loop, daemon=True)
    thread.start()
    try:
        yield lambda coroutine: asyncio.run_coroutine_threadsafe(coroutine, loop).result()
    finally:
        loop.call_soon_threadsafe(stopped.set)
        thread.join()
