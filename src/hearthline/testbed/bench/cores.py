"""Gives the routers, the homes and the rest of a benchmark separate cores.

In production they are on different machines. On one machine, a router otherwise queues behind
hundreds of short home tasks although cores are idle. See journal/testbed-launcher.md, and
journal/herding.md for more routers than cores.
"""

import contextlib
import os
from collections.abc import Callable, Iterable, Sequence

import psutil

from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.processes import ProcessSpec, ProcessTable
from hearthline.testbed.priorities import LOAD_WORKER_PRIORITY, set_realtime_priority

_HOME_ROLES = ("agent", "watchdog", "updater", "engine")
_HOME_CORE_SHARE = 0.6
_PACKED_HOME_CORE_SHARE = 0.47
"""Homes that share processes need less, and in an overload etcd needs the difference."""
_MIN_SERVER_CORES_PER_ROUTER = 2
"""The least cores per router for isolation.

With fewer, routers gain more from the homes' idle time.
"""
_JOURNAL_CORE_COUNT = 6
"""The journal's own cores, if there are more routers than cores.

The heartbeats and polls of 150 routers take about half of them.
"""
_MIN_SHARED_CORE_COUNT = 18


def isolate_cores(cluster: Cluster, load_worker_pids: Iterable[int]) -> int:
    """Pin this process's descendants. Return the number of cores that only homes use."""
    cores, routers = sorted(os.sched_getaffinity(0)), cluster.layout.routers
    if len(routers) > len(cores) >= _JOURNAL_CORE_COUNT + _MIN_SHARED_CORE_COUNT:
        _isolate_journal(cluster.table, cores)
        for pid in load_worker_pids:
            # The routers that get a burst's first requests would otherwise delay its last ones.
            set_realtime_priority(pid, LOAD_WORKER_PRIORITY)
        return 0
    is_packed = cluster.settings.homes_per_process > 1
    home_core_count = int(len(cores) * (_PACKED_HOME_CORE_SHARE if is_packed else _HOME_CORE_SHARE))
    home_cores, server_cores = cores[:home_core_count], cores[home_core_count:]
    if len(server_cores) < _MIN_SERVER_CORES_PER_ROUTER * (len(routers) + 1):
        return 0
    router_cores = {}
    if not cluster.settings.uses_proxies:  # A peer's proxy may use several threads.
        router_cores = {router.router_id: [server_cores.pop()] for router in routers}

    def select_cores(spec: ProcessSpec) -> Sequence[int]:
        is_home = spec.role in _HOME_ROLES
        return home_cores if is_home else router_cores.get(spec.member_id, server_cores)

    _pin_descendants(cluster.table, select_cores, server_cores)
    return home_core_count


def _isolate_journal(table: ProcessTable, cores: Sequence[int]) -> None:
    """Pin the journal's processes to cores of their own.

    The kernel gives all threads of a replica the CPU weight of one router, too little for it.
    """
    shared_cores, journal_cores = cores[:-_JOURNAL_CORE_COUNT], cores[-_JOURNAL_CORE_COUNT:]
    _pin_descendants(
        table, lambda spec: journal_cores if spec.role == "journal" else shared_cores, shared_cores
    )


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
