"""A simulated fleet that forwards between metros."""

import asyncio
import contextlib

from hearthline.protocol.errors import RequestError
from hearthline.registry.routing import ForwardingTable, Routing
from hearthline.router.failures import FLEET_BUSY
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import Links, Metro
from hearthline.testbed.workload.bodies import Request
from hearthline.testbed.workload.trace import TraceRow
from tests.support.journal_simulation import restore_database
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


def set_weights(cluster, router_id, version, **weights):
    routing = Routing(
        version, ({"entry": 0.0} if ENTRY_ROUTER in cluster.routers else {}) | weights
    )
    table = ForwardingTable({routing.compute_id(): routing})
    cluster.routers[router_id].router.forwarding.merge_table(table)


def submit_to_busy_metros(rtt_ms, request_count=1):
    """Return the client's calls, and how many submissions the metros refused."""
    cluster, submissions = create_fleet(), []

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


def repeat_keys_of_west(table, is_west_down=False):
    """Return the IDs from west before any table, and those of the repeats through east."""
    metros = (Metro("east", nodes=2, routers=1), Metro("west", nodes=2, routers=1))
    cluster, requests = create_cluster(metros=metros), create_requests(2, output_tokens=2)

    async def repeat_requests():
        await cluster.wait_until_ready()
        first = await submit_keyed(cluster, requests, "west-router-0")
        cluster.routers["east-router-0"].router.forwarding.merge_table(table)
        if is_west_down:
            await cluster.kill("router", "west-router-0")
        await asyncio.sleep(10)
        return first, await submit_keyed(cluster, requests, "east-router-0")

    records = cluster.scheduler.run(repeat_requests())
    return [[record.request_id for record in each] for each in records]


def repeat_keys_after_late_restore(*, is_empty, is_restarted, has_table=True, is_moved_late=False):
    """Return the IDs from west, and those of the repeats after a wrong journal and the backup."""
    metros = (Metro("east", nodes=2, routers=1), Metro("west", nodes=2, routers=1))
    cluster, requests = create_cluster(metros=metros), create_requests(2, output_tokens=2)
    database = cluster.journals["west"].database

    async def repeat_requests():
        await cluster.wait_until_ready()
        if has_table:
            set_weights(cluster, "east-router-0", 1, east=0.0, west=1.0)
        await asyncio.sleep(10)
        older_backup = dict(database.entries)
        first = await submit_keyed(cluster, requests, "west-router-0")
        if not is_moved_late:
            set_weights(cluster, "west-router-0", 2, east=1.0, west=0.0)
        await asyncio.sleep(5)
        backup = dict(database.entries)
        restore_database(database, {} if is_empty else older_backup)
        if is_restarted:
            await cluster.restart("router", "west-router-0", "intact")
        await asyncio.sleep(30)
        if is_moved_late:
            set_weights(cluster, "west-router-0", 2, east=1.0, west=0.0)
            await asyncio.sleep(15)
        restore_database(database, backup)
        await asyncio.sleep(15)
        return first, await submit_keyed(cluster, requests, "east-router-0")

    records = cluster.scheduler.run(repeat_requests())
    return [[record.request_id for record in each] for each in records]
