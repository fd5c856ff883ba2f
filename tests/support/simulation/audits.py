"""Simulated homes that cheat."""

import asyncio
import json

from hearthline.testbed.scenario import GpuClass, Tenant
from tests.support.simulator import create_cluster, create_request, run_requests

TENANTS = (Tenant("tenant"), Tenant("other"))


def truncate_answer(request):
    request["fake_output_tokens"] = 1


def inflate_customers_prompt(request):
    if "fake_label" in request:
        request["messages"][0]["content"] *= 9


def corrupt_home(home, edit_request):
    for engine in home.engines:

        def start_run(body, connection, start_run=engine.start_run):
            edit_request(request := json.loads(body))
            start_run(json.dumps(request).encode(), connection)

        engine.start_run = start_run


def find_fastest_home(cluster):
    return max(
        cluster.homes, key=lambda key: cluster.homes[key].engines[0].config.prefill_tokens_per_s
    )


def create_one_slot_cluster(seed):
    gpu_class = GpuClass("small", 1.0, 1, 3000, 50, 0.1, 50, 40)
    return create_cluster(audits=True, gpu_classes=(gpu_class,), seed=seed, duration_s=200)


def run_overload(is_bad_home_busy, seed=0):
    """Corrupt one of four homes whose only slots are held for 100 s.

    Return it, and each router's quarantined homes and withheld homes.
    """
    cluster = create_one_slot_cluster(seed)
    node_id, quarantined_ids, withheld_ids = next(iter(cluster.homes)), [], []

    def truncate_selected_answer(request):
        if "fake_label" not in request:
            # An earlier failure would be confirmed at once, on a home that is still free.
            other_homes = list(cluster.homes.values())[1:]
            if all(len(home.engines[0].outputs) for home in other_homes):
                truncate_answer(request)
        elif not is_bad_home_busy:
            request["metadata"]["fake_output_tokens"] = "20"

    async def corrupt_home_in_overload():
        await asyncio.sleep(5)
        corrupt_home(cluster.homes[node_id], truncate_selected_answer)
        await asyncio.sleep(70)
        for server in cluster.routers.values():
            quarantined_ids.append(sorted(server.router.auditor.quarantines.by_home))
            gpus = server.router.auditor.list_audited_gpus()
            withheld_ids.append([gpu.node.node_id for gpu in gpus if gpu.is_withheld])

    requests = [create_request(index, 12_000 + 730 * index, 5000, 100) for index in range(100)]
    run_requests(cluster, requests, corrupt_home_in_overload)
    return node_id, quarantined_ids, withheld_ids
