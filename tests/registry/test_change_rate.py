"""The rate at which several routers append to the registry's log, and what it costs the store."""

import asyncio

from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import AddKey
from hearthline.testbed.scenario import Metro
from hearthline.testbed.simulator.credentials import ROOT_SIGNING_KEY
from tests.support.expected_failures import expect_failure_if
from tests.support.journal_simulation import call_router, run_script
from tests.support.simulator import create_cluster

DURATION_S = 10
MAX_READS_PER_S = 5500 / 600
"""What S3 guarantees for one prefix, divided among a large fleet's routers."""


def measure_changes(changes_per_s):
    """Return the share of the changes that was applied in time, and each router's reads per s."""
    cluster = create_cluster(metros=(Metro("east", 1, routers=3), Metro("west", 1, routers=3)))
    router_ids, read_paths, results = list(cluster.routers), [], []

    def record_call(process, operation, path):
        if operation == "get" and path.startswith("registry/"):
            read_paths.append(path)

    def add_key(index):
        changes = [AddKey("tenant", hash_secret(str(index)))]
        return call_router(
            cluster,
            router_ids[index % len(router_ids)],
            lambda router: router.registry.log.append_changes(ROOT_SIGNING_KEY, lambda _: changes),
        )

    async def run_steps():
        cluster.object_service.observers.append(record_call)
        tasks = []
        for index in range(changes_per_s * DURATION_S):
            tasks.append(asyncio.create_task(add_key(index)))
            await asyncio.sleep(1 / changes_per_s)
        reads_per_s = len(read_paths) / DURATION_S / len(router_ids)
        await asyncio.sleep(2)
        results.extend((sum(each.done() for each in tasks) / len(tasks), reads_per_s))
        await asyncio.gather(*tasks, return_exceptions=True)

    run_script(cluster, run_steps)
    return results


@expect_failure_if("is_frequent", "K1072: the log takes one entry at a time")
def test_log_keeps_up_with_changes(is_frequent):
    applied_share, _ = measure_changes(20 if is_frequent else 2)
    assert applied_share == 1


@expect_failure_if("is_frequent", "K1072: every router reads each entry from the store")
def test_reads_of_the_log_fit_in_one_prefix(is_frequent):
    _, reads_per_s = measure_changes(10 if is_frequent else 2)
    assert reads_per_s < MAX_READS_PER_S
