"""What a cluster still holds. After its last request it must hold nothing."""

import asyncio

from hearthline.store import keys
from hearthline.testbed.simulator.cluster import SimulatedCluster

_POLL_INTERVAL_S = 1.1


def count_resources(cluster: SimulatedCluster) -> dict[str, int]:
    """Return the counts that are not 0, by a description of each."""
    counts: dict[str, int] = {}
    for metro, journal in cluster.journals.items():
        entries = journal.database.entries
        for prefix in (keys.RECORD, keys.WORK, keys.EARLY_DELIVERY, keys.ABANDONED_OUTPUTS):
            counts[f"{metro} {prefix.decode()} keys"] = sum(k.startswith(prefix) for k in entries)
        session_count = sum(key.startswith(keys.SESSION) for key in entries)
        router_count = len(cluster.plan.metros[metro].router_ids)
        counts[f"{metro} surplus sessions"] = session_count - router_count
    for router_id, simulated in cluster.routers.items():
        router = simulated.router
        counts[f"{router_id} requests"] = len(router.requests)
        counts[f"{router_id} receipts"] = len(router.service.list_pending_receipts())
        nodes = router.fleet.nodes.values()
        counts[f"{router_id} handles"] = sum(len(node.receivers) for node in nodes)
    for node_id, home in cluster.homes.items():
        counts[f"{node_id} engine runs"] = sum(len(engine.outputs) for engine in home.engines)
        for name, count in cluster.agents[node_id].agent.count_resources().items():
            counts[f"{node_id} {name}"] = count
    return {name: count for name, count in counts.items() if count}


async def wait_until_idle(cluster: SimulatedCluster, timeout_s: float) -> dict[str, int]:
    """Return `count_resources` as soon as it is empty, or after `timeout_s`."""
    timeout_at = cluster.scheduler.now + timeout_s
    while (counts := count_resources(cluster)) and cluster.scheduler.now < timeout_at:
        await asyncio.sleep(_POLL_INTERVAL_S)
    return counts
