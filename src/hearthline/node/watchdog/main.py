"""The watchdog on real processes."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from hearthline.config import ConfigError
from hearthline.node.agent import DRAIN_TIMEOUT_S
from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import AgentPhase
from hearthline.node.http import parse_endpoint
from hearthline.node.lease_relay import open_relay
from hearthline.node.logs import record_logs
from hearthline.node.panels.kinds import create_panel
from hearthline.node.pauses import read_pause_reason
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    WATCHDOG_PID_FILE,
    compute_config_digest,
    find_process,
    is_locked,
    list_record_paths,
    lock_pid_file,
    map_engine_record,
)
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.node.watchdog.exits import start_guard
from hearthline.node.watchdog.managed_engine import create_engine, find_engine_user
from hearthline.node.watchdog.orphaned_calls import release_orphaned_calls
from hearthline.node.watchdog.power_limits import watch_power_limits
from hearthline.node.watchdog.processes import EngineProcess
from hearthline.node.watchdog.removed_engines import ReducedPanel
from hearthline.runtime import Runtime, read_lease_clock

_FILE_CHECK_INTERVAL_S = 0.5
_AGENT_EXIT_TIMEOUT_S = DRAIN_TIMEOUT_S + 10.0
_AGENT_SIGNAL_TIMEOUT_S = 1.0
"""How much later than an external watchdog the agent may get the signal of a common stop."""
_EXIT_POLL_INTERVAL_S = 0.1
_logger = logging.getLogger(__name__)


def check_engines(config: NodeConfig) -> None:
    """Raise `ConfigError` unless the configured watchdog can ask the panel and stop each engine."""
    create_panel(config, Runtime())
    endpoints = [parse_endpoint(engine.url) for engine in config.engines]
    for index, engine in enumerate(config.engines):
        if endpoints.index(endpoints[index]) != index:
            raise ConfigError(f"engines[{index}].url {engine.url} belongs to another engine too")
        if engine.is_managed and config.watchdog == "off":
            raise ConfigError(f"engines[{index}].model_path needs a watchdog to run the engine")
        if engine.is_managed:
            find_engine_user(config)
        elif engine.pid_path is None and config.watchdog != "off":
            raise ConfigError(
                f"engines[{index}].pid_path is missing: the watchdog needs it to stop the engine"
            )


async def serve_watchdog(load_config: Callable[[], NodeConfig]) -> None:
    """Run one home's watchdog until cancelled. It loads the configuration again for each new agent.

    One that an agent spawned also returns once the agent is gone and no engine needs it.
    """
    config: NodeConfig | None = load_config()
    while config:
        check_engines(config)
        try:
            next_config = await _watch_home(config, load_config)
        finally:
            start_guard(config)  # The next configuration may lack an engine of this one.
        config = next_config


async def serve_watchdog_until_stopped(load_config: Callable[[], NodeConfig]) -> None:
    """Act as `serve_watchdog`, but at the first cancel wait for an agent that is stopping too.

    The watchdog's exit would end the calls that the agent lets finish. A second cancel ends the
    wait. A guard then takes over each owner's engine that needs one.
    """
    config = load_config()

    def reload_config() -> NodeConfig:
        nonlocal config
        check_engines(new_config := load_config())
        return (config := new_config)

    async def serve_with_logs() -> None:
        async with record_logs(config.state_directory, "watchdog"):
            await serve_watchdog(reload_config)

    serving = asyncio.create_task(serve_with_logs())
    try:
        await asyncio.shield(serving)
    except asyncio.CancelledError:
        await _wait_for_agent_exit(config, serving)
        raise
    finally:
        serving.cancel()
        await serving


async def _wait_for_agent_exit(config: NodeConfig, serving: asyncio.Task[None]) -> None:
    """Wait until a stopping agent has no more calls.

    A spawned watchdog is in the agent's process group, so it assumes that both got a signal.
    """
    records = [map_engine_record(config.state_directory, engine) for engine in config.engines]
    started_at = read_lease_clock()
    while is_locked(config.state_directory / AGENT_PID_FILE) and not serving.done():
        now = read_lease_clock()
        is_stopping = config.watchdog == "spawn" or any(
            record.agent_phase != AgentPhase.RUNNING for record in records
        )
        timeout_s = _AGENT_EXIT_TIMEOUT_S if is_stopping else _AGENT_SIGNAL_TIMEOUT_S
        if now > started_at + timeout_s or not any(each.uncancelled_count for each in records):
            return
        await asyncio.sleep(_EXIT_POLL_INTERVAL_S)


async def _watch_home(
    config: NodeConfig, load_config: Callable[[], NodeConfig]
) -> NodeConfig | None:
    """Return the configuration with which to start again, or None when the home is gone."""
    runtime, directory = Runtime(read_lease_clock), config.state_directory
    latest_config = config

    def reload_config() -> NodeConfig:
        """Reload the file, so a change of `quiet_hours` applies without an engine's restart."""
        nonlocal latest_config
        return (latest_config := load_config())

    def is_paused() -> bool:
        try:
            return read_pause_reason(latest_config, runtime.get_wall_time()) is not None
        except OSError:
            return False

    with contextlib.ExitStack() as stack:
        is_file_current = stack.enter_context(lock_pid_file(directory / WATCHDOG_PID_FILE))
        engines: list[EngineProcess] = []
        for engine_config in config.engines:
            engines.append(engine := create_engine(config, engine_config, runtime))
            engine.record.config_digest = compute_config_digest(config)
            stack.callback(lambda e: e.close(is_record_current=is_file_current()), engine)
        other_paths = list_record_paths(directory) - {engine.record.path for engine in engines}
        panel = ReducedPanel(create_panel(config, runtime), other_paths)
        relay_confirmation = stack.enter_context(open_relay(directory))
        enforcer = Enforcer(
            config,
            runtime,
            panel,
            engines,
            lambda: is_locked(directory / AGENT_PID_FILE),
            is_paused,
        )
        async with asyncio.TaskGroup() as group:
            coroutines = (
                enforcer.run(relay_confirmation),
                watch_power_limits(config, engines),
                *(release_orphaned_calls(e, directory / AGENT_PID_FILE, runtime) for e in engines),
            )
            tasks = list(map(group.create_task, coroutines))
            next_config = await _wait_for_change(config, reload_config, engines, is_file_current)
            for task in tasks:
                task.cancel()
    return next_config


def _has_killed_agent(engines: list[EngineProcess]) -> bool:
    """Return whether a running engine's agent, which is gone, has not exited cleanly."""
    return any(each.process and each.record.agent_phase != AgentPhase.EXITED for each in engines)


async def _wait_for_change(
    config: NodeConfig,
    load_config: Callable[[], NodeConfig],
    engines: list[EngineProcess],
    is_file_current: Callable[[], bool],
) -> NodeConfig | None:
    pid_path, known_agent = config.state_directory / AGENT_PID_FILE, None
    while True:
        await asyncio.sleep(_FILE_CHECK_INTERVAL_S)
        if not is_locked(pid_path):
            if config.watchdog == "spawn" and not _has_killed_agent(engines):
                return None
        elif not is_file_current():
            _logger.warning("state_directory was replaced", extra={"node": config.node_id})
            return config
        elif (agent := find_process(pid_path)) != known_agent:
            known_agent = agent
            try:
                check_engines(new_config := load_config())
            except ConfigError as error:
                _logger.error("keeping the old configuration", extra={"error": str(error)})
                continue
            if compute_config_digest(new_config) != compute_config_digest(config):
                _logger.warning("the configuration has changed", extra={"node": config.node_id})
                return new_config
