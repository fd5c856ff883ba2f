"""Gives the routers, the homes and the rest of a benchmark separate cores.

In production they are on different machines. On one machine, a router otherwise queues behind
hundreds of short home tasks although cores are idle. See journal/testbed-launcher.md.
"""

import contextlib
import os
from collections.abc import Sequence

import psutil

from hearthline.testbed.cluster.launcher import Cluster
from hearthline.testbed.cluster.processes import ProcessSpec

_HOME_ROLES = ("agent", "watchdog", "engine")
_HOME_CORE_SHARE = 0.6
_PACKED_HOME_CORE_SHARE = 0.47
"""Homes that share processes need less, and in an overload etcd needs the difference."""
_MIN_SERVER_CORES_PER_ROUTER = 2
"""With fewer, the routers need the homes' idle time more than they need isolation."""


def isolate_cores(cluster: Cluster) -> int:
    """Pin this process's descendants. Return the homes' core count, or 0 if nothing is pinned."""
    cores, routers = sorted(os.sched_getaffinity(0)), cluster.layout.routers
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

    cluster.table.select_cores = select_cores
    for process in psutil.Process().children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
            leader = cluster.table.find_process(os.getpgid(process.pid))
            selected_cores = select_cores(leader.spec) if leader else server_cores
            for thread in process.threads():
                os.sched_setaffinity(thread.id, selected_cores)
    return home_core_count
