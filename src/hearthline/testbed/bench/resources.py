"""The CPU and memory of each role, which show whether the harness or the system is saturated."""

import asyncio
import contextlib
import itertools
import os
import statistics
import time
from collections.abc import Callable, Collection, Container, Iterable, Mapping
from dataclasses import dataclass, field
from pathlib import Path
from typing import TypeAlias

import psutil

from hearthline.testbed.bench.ticker import SATURATED_LOAD
from hearthline.testbed.cluster import slow_disk
from hearthline.testbed.cluster.processes import ProcessTable
from hearthline.testbed.grouping import group_by, sum_by_key
from hearthline.testbed.load import worker

CoreGroups: TypeAlias = Mapping[str, Collection[int]]

_SERVER_SAMPLE_INTERVAL_S = 0.25
"""Bounds the CPU time that goes uncounted when a server is killed."""
_FULL_SAMPLE_INTERVAL_S = 5.0
_MACHINE_SAMPLE_INTERVAL_S = 1.0
_PEAK_INTERVAL_S = 1.0
_MAX_SATURATED_SHARE = 0.02
_MAX_RUNNABLE_SHARE = 0.9
"""A process of many homes that is runnable for longer delays their replies to the routers."""
_HOME_ROLES = ("agent", "engine", "panel")
_CPU_STATES = ("user", "nice", "system", "softirq", "iowait", "steal", "idle")


@dataclass(frozen=True, slots=True)
class RoleUsage:
    process_count: int
    cpu_s: float
    cores: float
    busiest_process_cores: float
    peak_process_rss_mb: float
    longest_run_queue_share: float
    """The largest share of the time that one main thread was runnable and had no core."""
    peak_process_cores: float = 0.0
    """The most that one process used over a second, or over 5 s if it is a home's or a client's."""
    peak_runnable_share: float = 0.0
    """Like `peak_process_cores`, but the time that the process waited for a core counts too."""


@dataclass(frozen=True, slots=True)
class CoreGroupUsage:
    core_count: int
    busy_cores: float
    peak_busy_cores: float
    """Over one second."""
    saturated_share: float
    """The share of seconds in which the group was at least `SATURATED_LOAD` busy."""


@dataclass(frozen=True, slots=True)
class ResourceUsage:
    """Usage over the scored part of a run. The role `harness` includes the link emulator."""

    roles: dict[str, RoleUsage]
    machine_core_count: int
    machine_busy_cores: float
    """Everything on the machine, other programs included."""
    machine_saturated_share: float
    """The share of seconds in which the machine was at least `SATURATED_LOAD` busy."""
    machine_stolen_cores: float = 0.0
    """The part of `machine_busy_cores` in which a hypervisor withheld a runnable core."""
    server_cpu_s: dict[str, float] = field(default_factory=dict)
    """The CPU time of each kind of server: `router`, `entry`, `standby`, `etcd` and `supervisor`.
    """
    machine_state_cores: dict[str, float] = field(default_factory=dict)
    """The machine's cores by the kernel's state. `softirq` is mostly the network."""
    core_groups: dict[str, CoreGroupUsage] = field(default_factory=dict)
    """The cores to which processes were pinned. One group's idle cores do not help another."""

    @property
    def invalid_reason(self) -> str | None:
        return self._describe_saturated_cores() or self._describe_saturated_process()

    def _describe_saturated_process(self) -> str | None:
        for role, usage in self.roles.items():
            if role in _HOME_ROLES and usage.peak_runnable_share > _MAX_RUNNABLE_SHARE:
                return (
                    f"one {role} process was runnable for {usage.peak_runnable_share:.0%} of an "
                    f"interval, the limit is {_MAX_RUNNABLE_SHARE:.0%}; lower --homes-per-process"
                )
        return None

    def _describe_saturated_cores(self) -> str | None:
        shares = {"the machine's CPUs": self.machine_saturated_share} | {
            f"the {usage.core_count} cores of the {name}": usage.saturated_share
            for name, usage in self.core_groups.items()
        }
        subject, share = max(shares.items(), key=lambda item: item[1])
        if share <= _MAX_SATURATED_SHARE:
            return None
        return (
            f"{subject} were saturated for {share:.0%} of the run, "
            f"the limit is {_MAX_SATURATED_SHARE:.0%}"
        )


@dataclass(slots=True)
class _ProcessUsage:
    role: str
    server_part: str | None
    initial_cpu_s: float
    initial_run_queue_s: float
    cpu_s: float = 0.0
    run_queue_s: float = 0.0
    peak_rss_bytes: int = 0
    peak_cores: float = 0.0
    peak_runnable_share: float = 0.0
    interval_start: tuple[float, float, float] | None = None
    """The monotonic time, `cpu_s` and `run_queue_s` at the start of the peaks' latest interval."""

    def update_peaks(self, now: float) -> None:
        sample = now, self.cpu_s, self.run_queue_s
        started_at, cpu_s, run_queue_s = self.interval_start = self.interval_start or sample
        if (duration_s := now - started_at) >= _PEAK_INTERVAL_S:
            cores = (self.cpu_s - cpu_s) / duration_s
            runnable_share = cores + (self.run_queue_s - run_queue_s) / duration_s
            self.peak_cores = max(self.peak_cores, cores)
            self.peak_runnable_share = max(self.peak_runnable_share, runnable_share)
            self.interval_start = sample


async def measure_resources(
    table: ProcessTable,
    start_at: float,
    end_at: float,
    entry_ids: Container[str] = (),
    core_groups: CoreGroups | None = None,
) -> ResourceUsage:
    """Sample this process and its descendants between two wall times."""
    await asyncio.sleep(start_at - time.time())
    sampler = _Sampler(table, entry_ids)
    await asyncio.to_thread(sampler.sample_all, is_baseline=True)
    initial_times_s = _read_state_times()
    loads, *_ = await asyncio.gather(
        _sample_core_loads(end_at),
        _repeat_until(end_at, _SERVER_SAMPLE_INTERVAL_S, sampler.sample_servers),
        _repeat_until(end_at, _FULL_SAMPLE_INTERVAL_S, sampler.sample_all),
    )
    machine = _summarize_loads(loads, os.sched_getaffinity(0))
    state_cores = {
        state: round((time_s - initial_times_s[state]) / (end_at - start_at), 2)
        for state, time_s in _read_state_times().items()
    }
    return ResourceUsage(
        roles=sampler.summarize_roles(end_at - start_at),
        machine_core_count=machine.core_count,
        machine_busy_cores=machine.busy_cores,
        machine_saturated_share=machine.saturated_share,
        machine_stolen_cores=state_cores["steal"],
        machine_state_cores=state_cores,
        server_cpu_s=sampler.sum_server_cpu_s(),
        core_groups={
            name: _summarize_loads(loads, cores) for name, cores in (core_groups or {}).items()
        },
    )


async def _repeat_until(end_at: float, interval_s: float, sample: Callable[[], None]) -> None:
    """Call `sample` in a thread after each interval, and for the last time at `end_at`."""
    is_last = False
    while not is_last:
        remaining_s = end_at - time.time()
        is_last = remaining_s < 1.5 * interval_s
        await asyncio.sleep(remaining_s if is_last else interval_s)
        await asyncio.to_thread(sample)


async def _sample_core_loads(end_at: float) -> list[dict[int, float]]:
    """Return the busy share of each core that this process may use, for each interval."""
    cores, idle_times = os.sched_getaffinity(0), []

    def sample_idle_times() -> None:
        times = psutil.cpu_times(percpu=True)
        idle_times.append((time.monotonic(), {i: times[i].idle + times[i].iowait for i in cores}))

    sample_idle_times()
    await _repeat_until(end_at, _MACHINE_SAMPLE_INTERVAL_S, sample_idle_times)
    return [
        {core: 1 - (idle_s[core] - earlier_idle_s[core]) / (now - earlier) for core in cores}
        for (earlier, earlier_idle_s), (now, idle_s) in itertools.pairwise(idle_times)
    ]


def _summarize_loads(core_loads: list[dict[int, float]], cores: Collection[int]) -> CoreGroupUsage:
    loads = [statistics.fmean(interval[core] for core in cores) for interval in core_loads]
    return CoreGroupUsage(
        core_count=len(cores),
        busy_cores=round(statistics.fmean(loads) * len(cores), 2),
        peak_busy_cores=round(max(loads) * len(cores), 2),
        saturated_share=statistics.fmean(load >= SATURATED_LOAD for load in loads),
    )


class _Sampler:
    def __init__(self, table: ProcessTable, entry_ids: Container[str]) -> None:
        self._table = table
        self._entry_ids = entry_ids
        self._usages: dict[psutil.Process, _ProcessUsage] = {}

    def sample_all(self, *, is_baseline: bool = False) -> None:
        harness = psutil.Process()
        self._sample_processes([harness, *harness.children(recursive=True)], is_baseline)

    def sample_servers(self) -> None:
        usages = list(self._usages.items())  # `sample_all` may add to it in another thread.
        servers = [p for p, usage in usages if usage.server_part or usage.role == "load_balancer"]
        self._sample_processes(servers, is_baseline=False)

    def sum_server_cpu_s(self) -> dict[str, float]:
        usages = self._usages.values()
        return sum_by_key({each.server_part: each.cpu_s} for each in usages if each.server_part)

    def summarize_roles(self, duration_s: float) -> dict[str, RoleUsage]:
        by_role = group_by(self._usages.values(), lambda usage: usage.role)
        return {role: _summarize_usages(by_role[role], duration_s) for role in sorted(by_role)}

    def _sample_processes(self, processes: Iterable[psutil.Process], is_baseline: bool) -> None:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                cpu_s, run_queue_s = sum(process.cpu_times()[:2]), _read_run_queue_time(process.pid)
                if process not in self._usages:
                    initial_times = (cpu_s, run_queue_s) if is_baseline else (0.0, 0.0)
                    role, part = self._find_role(process), self._find_server_part(process)
                    self._usages[process] = _ProcessUsage(role, part, *initial_times)
                usage = self._usages[process]
                usage.cpu_s = max(usage.cpu_s, cpu_s - usage.initial_cpu_s)
                usage.run_queue_s = max(usage.run_queue_s, run_queue_s - usage.initial_run_queue_s)
                usage.update_peaks(time.monotonic())
                usage.peak_rss_bytes = max(usage.peak_rss_bytes, process.memory_info().rss)

    def _find_role(self, process: psutil.Process) -> str:
        if leader := self._table.find_process(os.getpgid(process.pid)):
            return leader.spec.role
        return "load_generator" if worker.__name__ in process.cmdline() else "harness"

    def _find_server_part(self, process: psutil.Process) -> str | None:
        leader = self._table.find_process(os.getpgid(process.pid))
        if not leader or leader.spec.role not in ("router", "journal", "standby"):
            return None
        if leader.spec.role == "standby":
            return "standby"
        if leader.spec.role == "router":
            return "entry" if leader.spec.member_id in self._entry_ids else "router"
        if process.pid == leader.pid:
            return "supervisor"
        return None if slow_disk.__file__ in process.cmdline() else "etcd"


def _summarize_usages(usages: list[_ProcessUsage], duration_s: float) -> RoleUsage:
    cpu_s = sum(usage.cpu_s for usage in usages)
    return RoleUsage(
        process_count=len(usages),
        cpu_s=round(cpu_s, 2),
        cores=round(cpu_s / duration_s, 2),
        busiest_process_cores=round(max(usage.cpu_s for usage in usages) / duration_s, 2),
        peak_process_rss_mb=round(max(usage.peak_rss_bytes for usage in usages) / 1e6, 1),
        longest_run_queue_share=round(max(usage.run_queue_s for usage in usages) / duration_s, 3),
        peak_process_cores=round(max(usage.peak_cores for usage in usages), 2),
        peak_runnable_share=round(max(usage.peak_runnable_share for usage in usages), 2),
    )


def _read_state_times() -> dict[str, float]:
    """Return each state's sum over the cores that this process may use."""
    core_times, cores = psutil.cpu_times(percpu=True), os.sched_getaffinity(0)
    return {state: sum(getattr(core_times[i], state) for i in cores) for state in _CPU_STATES}


def _read_run_queue_time(pid: int) -> float:
    """Return 0 on a kernel without scheduler statistics."""
    with contextlib.suppress(FileNotFoundError):
        return int(Path(f"/proc/{pid}/schedstat").read_text().split()[1]) / 1e9
    return 0.0
