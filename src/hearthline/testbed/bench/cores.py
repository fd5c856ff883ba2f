"""Gives the routers, the homes and the rest of a benchmark separate cores.

In production they are on different machines. On one machine, a router otherwise queues behind
hundreds of short home tasks although cores are idle. See journal/testbed-launcher.md, and
journal/herding.md for more routers than cores.
"""

import contextlib
import os
from collections.abc import Callable, Iterable, Sequence

import psutil

from hearthline.testbed.bench.resources import CoreGroups
from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.processes import ProcessSpec, ProcessTable
from hearthline.testbed.priorities import LOAD_WORKER_PRIORITY, set_realtime_priority

_HOME_ROLES = ("agent", "watchdog", "updater", "engine")
_HOME_CORE_SHARE = 0.71
"""The homes' share of the cores that are not the routers'."""
_PACKED_HOME_CORE_SHARE = 0.67
"""Homes that share processes need less, and in an overload etcd needs the difference."""
_MIN_ISOLATED_CORE_COUNT = 6
_MIN_OTHER_CORE_COUNT = 2
_MAX_EXCLUSIVE_ROUTER_CORE_SHARE = 1 / 3
"""Each router gets its own core, unless that takes more than this share of all cores."""
_SHARED_ROUTER_CORE_SHARE = 1 / 4
_JOURNAL_CORE_COUNT = 6
"""The journal's own cores, if there are more routers than cores.

The heartbeats and polls of 150 routers take about half of them.
"""
_MIN_SHARED_CORE_COUNT = 18


def isolate_cores(cluster: Cluster, load_worker_pids: Iterable[int]) -> CoreGroups:
    """Pin this process's descendants. Return the groups of cores that must not saturate.

    A router's own core is in no group, because its saturation is a result of the benchmark.
    """
    cores, routers = sorted(os.sched_getaffinity(0)), cluster.layout.routers
    if len(routers) > len(cores) >= _JOURNAL_CORE_COUNT + _MIN_SHARED_CORE_COUNT:
        for pid in load_worker_pids:
            # The routers that get a burst's first requests would otherwise delay its last ones.
            set_realtime_priority(pid, LOAD_WORKER_PRIORITY)
        return _isolate_journal(cluster.table, cores)
    if len(cores) < _MIN_ISOLATED_CORE_COUNT or len(routers) > len(cores):
        return {}
    has_exclusive_cores = len(routers) <= len(cores) * _MAX_EXCLUSIVE_ROUTER_CORE_SHARE
    router_core_count = (
        len(routers) if has_exclusive_cores else int(len(cores) * _SHARED_ROUTER_CORE_SHARE)
    )
    settings = cluster.settings
    home_share = _PACKED_HOME_CORE_SHARE if settings.homes_per_process > 1 else _HOME_CORE_SHARE
    groups = _divide_cores(cores, router_core_count, settings.home_core_share or home_share)
    if has_exclusive_cores and len(groups["others"]) <= len(routers):
        return {}  # The routers' idle time is then what etcd lacks when a replica returns.
    router_ids = [router.router_id for router in routers]
    router_cores: dict[str, Sequence[int]] = {}
    if cluster.settings.uses_proxies:  # A peer's proxy may use several threads.
        groups["others"] += groups.pop("routers")
    elif has_exclusive_cores:
        router_cores = {router_id: [groups["routers"].pop()] for router_id in router_ids}
        del groups["routers"]
    else:
        router_cores = dict.fromkeys(router_ids, groups["routers"])

    def select_cores(spec: ProcessSpec) -> Sequence[int]:
        is_home = spec.role in _HOME_ROLES
        return groups["homes"] if is_home else router_cores.get(spec.member_id, groups["others"])

    _pin_descendants(cluster.table, select_cores, groups["others"])
    return groups


def _divide_cores(
    cores: list[int], router_core_count: int, home_share: float
) -> dict[str, list[int]]:
    router_index = len(cores) - router_core_count
    other_index = min(int(router_index * home_share), router_index - _MIN_OTHER_CORE_COUNT)
    return {
        "homes": cores[:other_index],
        "others": cores[other_index:router_index],
        "routers": cores[router_index:],
    }


def _isolate_journal(table: ProcessTable, cores: Sequence[int]) -> CoreGroups:
    """Pin the journal's processes to cores of their own.

    The kernel gives all threads of a replica the CPU weight of one router, too little for it.
    """
    shared_cores, journal_cores = cores[:-_JOURNAL_CORE_COUNT], cores[-_JOURNAL_CORE_COUNT:]
    _pin_descendants(
        table, lambda spec: journal_cores if spec.role == "journal" else shared_cores, shared_cores
    )
    return {"journal": journal_cores, "others": shared_cores}


def _pin_descendants(
    table: ProcessTable,
    select_cores: Callable[[ProcessSpec], Sequence[int]],
    harness_cores: Sequence[int],
) -> None:
    table.select_cores = select_cores
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            leader = table.find_process(os.getpgid(process.pid))
            selected_cores = select_cores(leader.spec) if leader else harness_cores
            for thread in process.threads():
                os.sched_setaffinity(thread.id, selected_cores)
