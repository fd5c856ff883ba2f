"""Does for a local cluster's homes what systemd does for real ones, once there is a release."""

import asyncio
import dataclasses
import time
from collections.abc import Callable
from functools import partial

from hearthline.release.plan import PLAN_COPY_FILE
from hearthline.testbed.cluster.entry_points import run_subcommand
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.processes import Process, ProcessRole, ProcessSpec

_PLAN_POLL_INTERVAL_S = 0.25
_EXIT_POLL_INTERVAL_S = 0.05
_RESTART_DELAYS_S: dict[ProcessRole, float] = {"agent": 1.0, "watchdog": 0.1, "updater": 1.0}
"""The units' `RestartSec`."""


async def run_home_services(
    cluster: Cluster, handle_restart: Callable[[Process], None] = lambda process: None
) -> None:
    """Start an updater for each home, and restart the homes' processes, until cancelled."""
    while not (cluster.state.path / PLAN_COPY_FILE).exists():
        await asyncio.sleep(_PLAN_POLL_INTERVAL_S)
    table, home_ids = cluster.table, cluster.layout.homes
    for spec in cluster.specs:
        if spec.role == "agent" and spec.member_id in home_ids:
            table.start_process(_prepare_updater(cluster, spec))
    services = {
        (process.spec.member_id, process.spec.role): process
        for process in table.processes
        if process.spec.role in _RESTART_DELAYS_S and process.spec.member_id in home_ids
    }
    restart_times: dict[Process, float] = {}
    while True:
        for key, process in services.items():
            process.is_exit_expected = True
            if process.exit_code is not None:
                now, delay_s = time.monotonic(), _RESTART_DELAYS_S[process.spec.role]
                if now >= restart_times.setdefault(process, now + delay_s):
                    del restart_times[process]
                    services[key] = table.start_process(process.spec)
                    services[key].is_exit_expected = True
                    handle_restart(services[key])
        await asyncio.sleep(_EXIT_POLL_INTERVAL_S)
        table.reap_processes()


def _prepare_updater(cluster: Cluster, agent: ProcessSpec) -> ProcessSpec:
    directory = agent.log_path.parent
    metro = cluster.layout.metros[cluster.layout.homes[agent.member_id].home.metro]
    flags = [f"--enrolment-address={router.enrolment_address}" for router in metro.routers[:2]]
    main = partial(run_subcommand, "node", "updater", f"--config={directory / 'node.toml'}", *flags)
    return dataclasses.replace(agent, role="updater", main=main, log_path=directory / "updater.log")
