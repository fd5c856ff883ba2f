"""The CPU and memory of each role, which show whether the harness or the system is saturated."""

import asyncio
import contextlib
import os
import time
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass

import psutil

from hearthline.testbed.cluster.processes import ProcessTable
from hearthline.testbed.load import worker

_ROUTER_SAMPLE_INTERVAL_S = 0.25
"""Bounds the CPU time that goes uncounted when a router is killed."""
_FULL_SAMPLE_INTERVAL_S = 5.0


@dataclass(frozen=True, slots=True)
class RoleUsage:
    process_count: int
    cpu_s: float
    cores: float
    busiest_process_cores: float
    peak_process_rss_mb: float


@dataclass(frozen=True, slots=True)
class ResourceUsage:
    """Usage over the scored part of a run. The role `harness` includes the link emulator."""

    roles: dict[str, RoleUsage]
    machine_core_count: int
    machine_busy_cores: float
    """Everything on the machine, other programs included."""


@dataclass(slots=True)
class _ProcessUsage:
    role: str
    initial_cpu_s: float
    cpu_s: float = 0.0
    peak_rss_bytes: int = 0


async def measure_resources(table: ProcessTable, start_at: float, end_at: float) -> ResourceUsage:
    """Sample this process and its descendants between two wall times."""
    await asyncio.sleep(start_at - time.time())
    sampler = _Sampler(table)
    initial_busy_s, sampled_at = _read_machine_busy_time(), time.time()
    await asyncio.to_thread(sampler.sample_all, is_baseline=True)
    while (remaining_s := end_at - time.time()) > 0:
        await asyncio.sleep(min(remaining_s, _ROUTER_SAMPLE_INTERVAL_S))
        sampler.sample_routers()
        if end_at - 1 > time.time() > sampled_at + _FULL_SAMPLE_INTERVAL_S:
            sampled_at = time.time()
            await asyncio.to_thread(sampler.sample_all)
    busy_cores = (_read_machine_busy_time() - initial_busy_s) / (end_at - start_at)
    await asyncio.to_thread(sampler.sample_all)
    roles = sampler.summarize_roles(end_at - start_at)
    return ResourceUsage(roles, psutil.cpu_count() or 1, round(busy_cores, 2))


class _Sampler:
    def __init__(self, table: ProcessTable) -> None:
        self._table = table
        self._usages: dict[psutil.Process, _ProcessUsage] = {}

    def sample_all(self, *, is_baseline: bool = False) -> None:
        harness = psutil.Process()
        self._sample_processes([harness, *harness.children(recursive=True)], is_baseline)

    def sample_routers(self) -> None:
        routers = [process for process, usage in self._usages.items() if usage.role == "router"]
        self._sample_processes(routers, is_baseline=False)

    def summarize_roles(self, duration_s: float) -> dict[str, RoleUsage]:
        by_role: defaultdict[str, list[_ProcessUsage]] = defaultdict(list)
        for usage in self._usages.values():
            by_role[usage.role].append(usage)
        return {role: _summarize_usages(by_role[role], duration_s) for role in sorted(by_role)}

    def _sample_processes(self, processes: Iterable[psutil.Process], is_baseline: bool) -> None:
        for process in processes:
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                cpu_s = sum(process.cpu_times()[:2])
                if process not in self._usages:
                    role = self._find_role(process)
                    self._usages[process] = _ProcessUsage(role, cpu_s if is_baseline else 0.0)
                usage = self._usages[process]
                usage.cpu_s = max(usage.cpu_s, cpu_s - usage.initial_cpu_s)
                usage.peak_rss_bytes = max(usage.peak_rss_bytes, process.memory_info().rss)

    def _find_role(self, process: psutil.Process) -> str:
        if leader := self._table.find_process(os.getpgid(process.pid)):
            return leader.spec.role
        return "load_generator" if worker.__name__ in process.cmdline() else "harness"


def _summarize_usages(usages: list[_ProcessUsage], duration_s: float) -> RoleUsage:
    cpu_s = sum(usage.cpu_s for usage in usages)
    return RoleUsage(
        process_count=len(usages),
        cpu_s=round(cpu_s, 2),
        cores=round(cpu_s / duration_s, 2),
        busiest_process_cores=round(max(usage.cpu_s for usage in usages) / duration_s, 2),
        peak_process_rss_mb=round(max(usage.peak_rss_bytes for usage in usages) / 1e6, 1),
    )


def _read_machine_busy_time() -> float:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.irq + times.softirq
