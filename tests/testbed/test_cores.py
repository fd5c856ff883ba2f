"""Which cores and priorities a benchmark gives its processes."""

from types import SimpleNamespace

import pytest

from hearthline.testbed.bench.cores import isolate_cores
from hearthline.testbed.cluster.settings import ClusterSettings

WORKER_PID = 1234


def create_cluster(monkeypatch, core_count, router_count, settings):
    monkeypatch.setattr("os.sched_getaffinity", lambda pid: set(range(core_count)))
    monkeypatch.setattr("psutil.Process.children", lambda process, recursive: [])
    routers = [SimpleNamespace(router_id=f"router-{index}") for index in range(router_count)]
    return SimpleNamespace(
        layout=SimpleNamespace(routers=routers), settings=settings, table=SimpleNamespace()
    )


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
    monkeypatch.setattr("os.sched_setscheduler", lambda pid, *_: realtime_pids.append(pid))
    cluster = create_cluster(monkeypatch, 32, router_count, ClusterSettings())
    isolate_cores(cluster, [WORKER_PID])
    for role, cores in expected_cores.items():
        spec = SimpleNamespace(role=role, member_id=f"{role}-0")
        assert cluster.table.select_cores(spec) == list(cores)
    assert realtime_pids == expected_realtime_pids


@pytest.mark.parametrize(
    ("core_count", "router_count", "expected_core_counts"),
    [
        (32, 5, {"homes": 18, "others": 9}),
        (8, 1, {"homes": 4, "others": 3}),
        (8, 5, {"homes": 4, "others": 2, "routers": 2}),
        (4, 1, {}),
    ],
)
def test_every_shared_core_is_in_a_checked_group(
    monkeypatch, core_count, router_count, expected_core_counts
):
    settings = ClusterSettings(homes_per_process=10)
    groups = isolate_cores(create_cluster(monkeypatch, core_count, router_count, settings), [])
    assert {name: len(cores) for name, cores in groups.items()} == expected_core_counts
