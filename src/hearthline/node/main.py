"""The node agent on real sockets and processes."""

import asyncio
import functools
import logging

from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.node.agent import RESTARTING_REASON, Agent
from hearthline.node.config import NodeConfig
from hearthline.node.directory_file import load_directories, save_directories
from hearthline.node.engine_record import AgentPhase, EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.llama.server import LlamaServerAdapter
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.home_calls import HomeCalls
from hearthline.node.interfaces import Panel
from hearthline.node.lease_relay import RelayedPanel
from hearthline.node.logs import LogBuffer, record_logs
from hearthline.node.panels.kinds import create_panel
from hearthline.node.pauses import watch_pauses
from hearthline.node.power import apply_power_limit, compute_spare_watts
from hearthline.node.scheduling.trial_power import TrialPower
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    compute_config_digest,
    lock_pid_file,
    map_engine_record,
)
from hearthline.node.status import publish_status
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.node.updates.state import load_state
from hearthline.node.watchdog.launcher import WatchdogLauncher
from hearthline.node.watchdog.main import check_engines
from hearthline.protocol.pki.trust import TrustStore
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.runtime import Runtime, read_lease_clock

_SAVE_RETRY_DELAY_S = 2.0
_LIMIT_CHECK_INTERVAL_S = 1.0

_logger = logging.getLogger(__name__)


async def serve_node(config: NodeConfig) -> None:
    """Run one home's agent until cancelled. Many may share an event loop."""
    check_engines(config)
    network = _create_network(config)
    with lock_pid_file(config.state_directory / AGENT_PID_FILE):
        records = [map_engine_record(config.state_directory, engine) for engine in config.engines]
        for record in records:
            record.has_agent_exited, record.agent_phase = False, AgentPhase.RUNNING
        runtime = Runtime()
        launcher = WatchdogLauncher(config, runtime) if config.watchdog == "spawn" else None
        if launcher:
            runtime.spawn_task(launcher.supervise())
        try:
            async with record_logs(config.state_directory, "agent") as logs:
                while True:
                    await _run_agent(config, records, network, logs)
                    network = _create_network(config)
                    _logger.info("restarting the agent to announce an engine's limits")
        finally:
            for record in records:
                record.has_agent_exited, record.agent_phase = True, AgentPhase.EXITED
            await runtime.cancel_tasks()
            if launcher:
                await launcher.stop()


async def _run_agent(
    config: NodeConfig, records: list[EngineRecord], network: TlsNetwork, logs: LogBuffer
) -> None:
    """Return once an engine's limits differ from those that the agent has told the routers."""
    runtime = Runtime(read_lease_clock)
    clients = [HttpEngine(*pair, runtime) for pair in zip(config.engines, records, strict=True)]
    agent, engines = _create_agent(config, records, clients, runtime, network)
    if config.releases_directory and (trial := load_state(config.releases_directory).trial):
        indexes = [i for i in trial.serving_gpu_indexes if i not in trial.failed_gpu_indexes]
        agent.ledger.trial = TrialPower(agent.ledger.gpus, indexes)
    runtime.spawn_task(watch_pauses(agent, runtime))
    agent.links.restore_directories(load_directories(config.state_directory))
    agent.home_calls = home_calls = HomeCalls(config, logs, runtime)
    runtime.spawn_task(home_calls.serve_earnings_requests())
    agent.start()
    runtime.spawn_task(save_directories(config.state_directory, agent.links.get_directories))
    runtime.spawn_task(publish_status(agent, engines, runtime))
    if config.enrolment_addresses:
        # Imported here, so that the watchdog does not hold these libraries in memory too.
        from hearthline.node.enrolment import renew_credentials

        runtime.spawn_task(renew_credentials(config, runtime, agent.links, network))
    try:
        changes = [runtime.spawn_task(client.health.has_other_limits.wait()) for client in clients]
        watts_change = runtime.spawn_task(_wait_for_other_watts(config, records, agent))
        await asyncio.wait([*changes, watts_change], return_when=asyncio.FIRST_COMPLETED)
        await agent.drain(RESTARTING_REASON)
    except asyncio.CancelledError:
        for record in records:
            record.agent_phase = AgentPhase.STOPPING
        await agent.drain()  # A second cancel ends this wait.
        raise
    finally:
        await agent.stop()
        await runtime.cancel_tasks()
        await network.abort_connections()


async def _wait_for_other_watts(
    config: NodeConfig, records: list[EngineRecord], agent: Agent
) -> None:
    """Return once a GPU's power limit changes the watts that `agent` must count."""
    while all(
        apply_power_limit(engine, record.limit_watts).active_watts == offered.active_watts
        for engine, record, offered in zip(
            config.engines, records, agent.config.engines, strict=True
        )
    ):
        await asyncio.sleep(_LIMIT_CHECK_INTERVAL_S)


def _create_agent(
    config: NodeConfig,
    records: list[EngineRecord],
    clients: list[HttpEngine],
    runtime: Runtime,
    network: TlsNetwork,
) -> tuple[Agent, list[TrackedEngine]]:
    def has_power(gpu_index: int) -> bool:
        if records[gpu_index].process_error:
            return False  # The watchdog could not stop the load.
        if agent.pause_reason:
            return False
        now = runtime.get_time()
        counts = [
            max(record.charged_count, record.has_hidden_work(now), index == gpu_index)
            for index, record in enumerate(records)
        ]
        budget_watts = agent.lease.get_newest_watts(now)
        return compute_spare_watts(offered_engines, counts, budget_watts) >= 0

    def can_cancel_prefill(client: HttpEngine) -> bool:
        """Return whether a prefill may be cancelled for another.

        Without a gauge the cancelled call keeps its power, which only a full budget covers.
        """
        adapter, counts = client.health.adapter, [engine.slots for engine in offered_engines]
        if adapter.defers_cancel or adapter.gauge:
            return not adapter.defers_cancel
        budget_watts = agent.lease.get_newest_watts(runtime.get_time())
        return compute_spare_watts(offered_engines, counts, budget_watts) >= 0

    def is_ollama(client: HttpEngine) -> bool:
        return isinstance(client.health.adapter, OllamaAdapter)

    def has_slot_caches(client: HttpEngine) -> bool:
        return isinstance(client.health.adapter, LlamaServerAdapter | OllamaAdapter)

    def get_kv_cache_tokens(client: HttpEngine) -> int:
        return client.health.adapter.kv_cache_tokens

    engines, offered_engines = [], []
    for index, client in enumerate(clients):
        client.health.has_power = functools.partial(has_power, index)
        client.health.has_watchdog = config.watchdog != "off"
        slots, context_tokens = client.health.offered_limits
        engine = apply_power_limit(config.engines[index], records[index].limit_watts)
        offered_engines.append(replace(engine, slots=slots, context_tokens=context_tokens))
        tracked_engine = TrackedEngine(
            client,
            records[index],
            client.health.adapter.gauge,
            runtime,
            needs_watchdog=config.watchdog != "off",
            config_digest=compute_config_digest(config),
        )
        tracked_engine.calls.can_cancel_prefill = functools.partial(can_cancel_prefill, client)
        tracked_engine.calls.is_ollama = functools.partial(is_ollama, client)
        tracked_engine.calls.has_slot_caches = functools.partial(has_slot_caches, client)
        tracked_engine.calls.get_kv_cache_tokens = functools.partial(get_kv_cache_tokens, client)
        engines.append(tracked_engine)
    panel: Panel = RelayedPanel(config.state_directory)
    if config.watchdog == "off":
        panel = create_panel(config, runtime)
    agent = Agent(replace(config, engines=tuple(offered_engines)), runtime, network, panel, engines)
    return agent, engines


def _create_network(config: NodeConfig) -> TlsNetwork:
    # Imported here, so that the watchdog does not hold `cryptography` in memory.
    from hearthline.protocol.pki.trust_cache import attach_revocation_cache

    try:
        network = TlsNetwork(config.credentials_directory, config.source_host)
    except (OSError, ValueError) as error:
        message = f"credentials_directory {config.credentials_directory} is unusable: {error}"
        raise ConfigError(message) from error
    attach_revocation_cache(network.trust, config.credentials_directory / "revoked.json")
    network.trust.listeners.append(functools.partial(_save_trust_list, network.trust))
    return network


def _save_trust_list(trust: TrustStore) -> None:
    """Repeat until it succeeds, because the running agent ignores a list that it already has."""
    try:
        trust.save_list()
    except OSError as error:
        _logger.warning("trust list not saved", extra={"error": str(error)})
        asyncio.get_running_loop().call_later(_SAVE_RETRY_DELAY_S, _save_trust_list, trust)
