"""The node agent on real sockets and processes."""

import asyncio

from hearthline.config import ConfigError
from hearthline.node.agent import Agent
from hearthline.node.config import NodeConfig
from hearthline.node.engine import HttpEngine
from hearthline.node.gauge import create_gauge
from hearthline.node.panel import HttpPanel
from hearthline.node.state_files import AGENT_PID_FILE, lock_pid_file, map_engine_record
from hearthline.node.status import publish_status
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.node.watchdog.launcher import WatchdogLauncher
from hearthline.node.watchdog.main import get_pid_paths
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.runtime import Runtime, read_lease_clock


async def serve_node(config: NodeConfig) -> None:
    """Run one home's agent until cancelled. Many may share an event loop."""
    runtime, directory = Runtime(read_lease_clock), config.state_directory
    needs_watchdog = config.watchdog != "off"
    if needs_watchdog:
        get_pid_paths(config)
    try:
        network = TlsNetwork(config.credentials_directory, config.source_host)
    except (OSError, ValueError) as error:
        message = f"credentials_directory {config.credentials_directory} is unusable: {error}"
        raise ConfigError(message) from error
    with lock_pid_file(directory / AGENT_PID_FILE):
        records = [map_engine_record(directory, index) for index in range(len(config.engines))]
        engines = [
            TrackedEngine(
                HttpEngine(engine, runtime),
                record,
                create_gauge(engine),
                runtime,
                needs_watchdog=needs_watchdog,
            )
            for engine, record in zip(config.engines, records, strict=True)
        ]
        agent = Agent(config, runtime, network, HttpPanel(config.panel_url, runtime), engines)
        launcher = WatchdogLauncher(config, runtime) if config.watchdog == "spawn" else None
        agent.start()
        runtime.spawn_task(publish_status(agent, engines, runtime))
        if config.enrolment_addresses:
            # Imported here, so that the watchdog does not hold these libraries in memory too.
            from hearthline.node.enrolment import renew_credentials

            runtime.spawn_task(
                renew_credentials(config, runtime, agent.links, network.reload_credentials)
            )
        try:
            await (launcher.supervise() if launcher else asyncio.Event().wait())
        finally:
            await agent.stop()
            await runtime.cancel_tasks()
            await network.abort_connections()
            # Work that an engine has not stopped still needs the watchdog.
            if launcher and not any(record.charged_count for record in records):
                await launcher.stop()
