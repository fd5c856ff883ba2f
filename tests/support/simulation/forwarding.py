"""A simulated fleet that forwards between metros."""

import asyncio
import contextlib

from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.registry.changes import SetRouting
from hearthline.registry.routing import Routing
from hearthline.router.failures import FLEET_BUSY
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import Links, Metro
from hearthline.testbed.simulator.scheduler import ProcessState
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.trace import TraceRow
from tests.support.simulation.restores import commit_change
from tests.support.simulator import create_cluster

ENTRY_ROUTER = "entry-router-0"


def create_fleet(*events, **fields):
    metros = (
        Metro("entry", nodes=0, routers=1),
        Metro("east", nodes=8, routers=2),
        Metro("west", nodes=4, routers=1),
    )
    links = Links(rtt_ms=(10, 30), uplink_mbit=20, inter_metro_rtt_ms=60)
    return create_cluster(metros=metros, forwarding=True, links=links, events=events, **fields)


def create_requests(count, interval_ms=250, output_tokens=40):
    rows = [
        TraceRow(interval_ms * index, "entry", "tenant", "", 200, output_tokens, True)
        for index in range(count)
    ]
    return [Request(f"r{index}", row, text_key=str(index)) for index, row in enumerate(rows)]


async def submit_once(cluster, request, router_id=ENTRY_ROUTER, **options):
    get_wall_time = cluster.runtime.get_wall_time
    call = Call("submit", router_id, get_wall_time())
    record = RequestRecord(request.label, "entry", "tenant", 200, 40, True, 0, 0, calls=[call])
    with contextlib.suppress(ConnectionError):
        recorder = CallRecorder(record, call, get_wall_time)
        await cluster.transport.submit(router_id, request, request.label, recorder, **options)
    call.ended_at = get_wall_time()
    return record


async def submit_keyed(cluster, requests, router_id=ENTRY_ROUTER):
    calls = (submit_once(cluster, r, router_id, idempotency_key=r.label) for r in requests)
    return await asyncio.gather(*calls)


async def set_routing(cluster, routing):
    """Append `routing` to the registry as its next version, and wait until live routers have it."""
    running = {
        router_id: each
        for router_id, each in cluster.routers.items()
        if each.process.state is ProcessState.RUNNING and not each.host.is_partitioned
    }
    current = (each.router.get_routing() for each in running.values())
    version = 1 + max((each.version for each in current if each), default=0)
    await commit_change(cluster, next(iter(running)), SetRouting(replace(routing, version=version)))
    while not all(
        (r := each.router.get_routing()) and r.version == version for each in running.values()
    ):
        await asyncio.sleep(0.05)


async def set_weights(cluster, **weights):
    entry_weights = {"entry": 0.0} if ENTRY_ROUTER in cluster.routers else {}
    await set_routing(cluster, Routing(1, entry_weights | weights))


def submit_to_busy_metros(rtt_ms, request_count=1, seed=1):
    """Return the client's calls, and how many submissions the metros refused."""
    cluster, submissions = create_fleet(seed=seed), []

    async def refuse(submission, *arguments, **options):
        submissions.append(submission)
        raise RequestError(FLEET_BUSY)

    async def submit_later(index, request):
        await asyncio.sleep(5 + 0.1 * index)
        return (await submit_once(cluster, request)).calls[0]

    async def submit_over_slow_links():
        await cluster.wait_until_ready()
        for router_id in sorted(cluster.routers.keys() - {ENTRY_ROUTER}):
            cluster.routers[router_id].router.local_submitter.submit = refuse
            await cluster.set_link(router_id, LinkState(rtt_ms=rtt_ms))
        requests = enumerate(create_requests(request_count))
        return await asyncio.gather(*(submit_later(*each) for each in requests))

    return cluster.scheduler.run(submit_over_slow_links()), len(submissions)
