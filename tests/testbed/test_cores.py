"""Which cores and priorities a benchmark gives its processes."""

from types import SimpleNamespace

import pytest

from hearthline.testbed.bench.cores import isolate_cores
from hearthline.testbed.cluster.settings import ClusterSettings

WORKER_PID = 1234


@pytest.mark.parametrize(
    ("router_count", "expected_cores", "expected_realtime_pids"),
    [
        (5, {"agent": range(19), "journal": range(19, 27), "router": [31]}, []),
        (150, {"agent": range(26), "journal": range(26, 32), "router": range(26)}, [WORKER_PID]),
    ],
)
def test_journal_shares_no_core_with_routers_or_homes(
    monkeypatch, router_count, expected_cores, expected_realtime_pids
):
    realtime_pids = []
    monkeypatch.setattr("os.sched_getaffinity", lambda pid: set(range(32)))
    monkeypatch.setattr("os.sched_setscheduler", lambda pid, *_: realtime_pids.append(pid))
    monkeypatch.setattr("psutil.Process.children", lambda process, recursive: [])
    routers = [SimpleNamespace(router_id=f"router-{index}") for index in range(router_count)]
    cluster = SimpleNamespace(
        layout=SimpleNamespace(routers=routers), settings=ClusterSettings(), table=SimpleNamespace()
    )
    isolate_cores(cluster, [WORKER_PID])
    for role, cores in expected_cores.items():
        spec = SimpleNamespace(role=role, member_id=f"{role}-0")
        assert cluster.table.select_cores(spec) == list(cores)
    assert realtime_pids == expected_realtime_pids
