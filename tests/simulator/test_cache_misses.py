"""A prefix that the agent expects in the cache, but that the engine has evicted."""

from hearthline.testbed.scenario import Engines, GpuClass
from hearthline.testbed.workload.bodies import plan_requests
from hearthline.testbed.workload.trace import TraceRow
from tests.support.simulator import METRO, create_cluster, run_requests


def test_unexpected_cache_miss_is_not_moved_as_a_stall():
    gpu_class = GpuClass("uniform", 1, 4, 3000, 60, 0.05, 50, 40)
    cluster = create_cluster(gpu_classes=(gpu_class,), engines=Engines(cache_tokens=16))
    rows = [TraceRow(8000 * i, METRO, "tenant", "c", 12_000 + 100 * i, 20, True) for i in range(2)]
    run = run_requests(cluster, plan_requests(rows, seed=1))
    first, second = run.history.engine_runs
    assert (first.node_id, run.violations) == (second.node_id, [])
