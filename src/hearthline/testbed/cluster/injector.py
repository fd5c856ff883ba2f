"""The faults of a scenario, applied to real processes, disks, panels and links."""

import asyncio
import contextlib
import shutil
import signal
from pathlib import Path

import psutil

from hearthline.replica.operations import find_leader
from hearthline.testbed.cluster.configs import get_home_panel_url
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.network import convert_link
from hearthline.testbed.cluster.panels import update_panel
from hearthline.testbed.cluster.processes import Process, ProcessRole
from hearthline.testbed.fake_panel import PanelUpdate
from hearthline.testbed.history import TargetRole
from hearthline.testbed.links import LinkProfile, Links
from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import RestartDisk

_KILL_TIMEOUT_S = 10.0
_DRAIN_TIMEOUT_S = 90.0
# Engines are signalled last and continued first, so that no watchdog acts in between.
_PROCESS_ROLES: dict[TargetRole, tuple[ProcessRole, ...]] = {
    "node": ("watchdog", "agent", "engine"),
    "agent": ("agent",),
    "router": ("router",),
    "journal": ("journal",),
    "standby": ("standby",),
    "object_store": ("object_store",),
}


class ClusterInjector:
    """The `faults.FaultInjector` of a cluster of real processes."""

    def __init__(self, cluster: Cluster, links: Links) -> None:
        self._cluster = cluster
        self._table = cluster.table
        self._links = links
        self._profiles = {
            node_id: convert_link(home.link) for node_id, home in cluster.layout.plan.homes.items()
        }
        self._paused: set[Process] = set()

    async def find_leader(self, metro: str) -> str:
        config = self._cluster.build_journal_config(metro)
        leader_id = await find_leader(config) if self._cluster.settings.uses_etcd else None
        return leader_id or config.name

    async def set_budget(self, node_id: str, budget_watts: float) -> None:
        panel_url = get_home_panel_url(self._cluster.layout.homes[node_id])
        await update_panel(panel_url, PanelUpdate(budget_watts=budget_watts))

    async def announce_budget(self, node_id: str, budget_watts: float, delay_s: float) -> None:
        update = PanelUpdate(next_budget_watts=budget_watts, next_budget_in_s=delay_s)
        await update_panel(get_home_panel_url(self._cluster.layout.homes[node_id]), update)

    async def set_panel_silent(self, node_id: str, is_silent: bool) -> None:
        panel_url = get_home_panel_url(self._cluster.layout.homes[node_id])
        await update_panel(panel_url, PanelUpdate(silent=is_silent))

    async def set_link(self, target_id: str, link: LinkState) -> None:
        # Only a server that some fault degrades has a link with a profile.
        if (profile := convert_link(link)) != self._profiles.get(target_id, LinkProfile()):
            await asyncio.to_thread(self._links.set_profile, target_id, profile)
            self._profiles[target_id] = profile
        await asyncio.to_thread(self._links.set_partitioned, target_id, link.is_partitioned)

    async def set_fsync_delay(self, replica_id: str, delay_s: float) -> None:
        self._cluster.state.get_fsync_delay_path(replica_id).write_text(str(delay_s))

    async def kill(self, role: TargetRole, target_id: str) -> None:
        await self._stop_processes(role, target_id, signal.SIGKILL)

    async def drain(self, role: TargetRole, target_id: str) -> None:
        for process in self._select_processes(role, target_id):
            process.terminate_leader()
        await self.resume(role, target_id)

    async def restart(self, role: TargetRole, target_id: str, disk: RestartDisk) -> None:
        if role == "router":  # One that is still draining hands its requests over on SIGINT.
            await self._stop_processes(role, target_id, signal.SIGINT)
        else:  # A draining replica or standby chooses when to exit.
            draining = [p for p in self._select_processes(role, target_id) if p.is_exit_expected]
            await self._table.wait_for_exits(draining, _DRAIN_TIMEOUT_S)
        if disk != "intact":
            directory = self._cluster.state.get_data_directory(target_id)
            saved_directory = _get_saved_directory(directory) if disk == "old" else None
            await asyncio.to_thread(_replace_directory, directory, saved_directory)
        running = [process.spec for process in self._select_processes(role, target_id)]
        for spec in self._cluster.specs:
            is_target = spec.member_id == target_id and spec.role in _PROCESS_ROLES[role]
            if is_target and spec not in running:
                self._table.start_process(spec)

    async def pause(self, role: TargetRole, target_id: str) -> None:
        for process in self._select_processes(role, target_id):
            # An engine that its watchdog stopped must stay stopped after `resume`.
            if process.spec.role != "engine" or not _is_stopped(process.pid):
                process.send_signal(signal.SIGSTOP)
                self._paused.add(process)

    async def resume(self, role: TargetRole, target_id: str) -> None:
        for process in reversed(self._select_processes(role, target_id)):
            if process in self._paused:
                self._paused.remove(process)
                process.send_signal(signal.SIGCONT)

    async def save_disk(self, role: TargetRole, target_id: str) -> None:
        directory = self._cluster.state.get_data_directory(target_id)
        saved_directory = _get_saved_directory(directory)
        await asyncio.to_thread(_replace_directory, saved_directory, directory)

    async def _stop_processes(
        self, role: TargetRole, target_id: str, signal_number: signal.Signals
    ) -> None:
        processes = self._select_processes(role, target_id)
        for process in processes:
            process.send_signal(signal_number)
        await self._table.wait_for_exits(processes, _KILL_TIMEOUT_S)

    def _select_processes(self, role: TargetRole, target_id: str) -> list[Process]:
        return self._table.select_processes(target_id, *_PROCESS_ROLES[role])


def _is_stopped(pid: int) -> bool:
    return psutil.Process(pid).status() == psutil.STATUS_STOPPED


def _get_saved_directory(data_directory: Path) -> Path:
    return data_directory.with_name("old-data")


def _replace_directory(destination: Path, source: Path | None) -> None:
    """Make `destination` a copy of `source`, or remove it if there is no source.

    The owner of `source` may be running, because pausing it would be an unscripted fault. Sorted
    order copies etcd's database before its log, as a crash would leave them.
    """
    if destination.exists():
        shutil.rmtree(destination)
    if source is None:
        return
    for path in sorted(source.rglob("*")):
        copy = destination / path.relative_to(source)
        copy.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        with contextlib.suppress(FileNotFoundError):
            if path.is_file():
                shutil.copy(path, copy)
