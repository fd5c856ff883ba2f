"""A simulated fleet whose bills a test reads."""

import asyncio
import contextlib

from msgspec.structs import replace

from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import Journal, Links, Metro
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

ENTRY_ROUTER = "entry-router-0"
OWNER_ROUTER = f"{METRO}-router-0"
RETENTION_S = 100
TOKEN_COUNT = 240


def create_fleet(seed=1, **fields):
    return create_cluster(
        seed=seed,
        metros=(Metro("entry", nodes=0, routers=1), Metro(METRO, nodes=8, routers=2)),
        forwarding=True,
        links=Links(rtt_ms=(10, 30), uplink_mbit=20, inter_metro_rtt_ms=20),
        **{"journal": Journal(retention_s=RETENTION_S, stored_retention_s=RETENTION_S)} | fields,
    )


async def submit(cluster, router_id, index=0, *, timeout_s=None, is_streaming=True, **options):
    """Disconnect after `timeout_s`."""
    get_wall_time = cluster.runtime.get_wall_time
    token_count = options.pop("token_count", TOKEN_COUNT)
    request = create_request(index, 0, token_count, options.pop("prompt_tokens", 100))
    request = replace(request, row=replace(request.row, is_streaming=is_streaming))
    request = replace(request, is_flex=options.pop("is_flex", False))
    call = Call("submit", router_id, get_wall_time())
    record = RequestRecord(
        request.label, METRO, "tenant", 100, TOKEN_COUNT, True, 0, 0, calls=[call]
    )
    with contextlib.suppress(ConnectionError, TimeoutError):
        async with asyncio.timeout(timeout_s):
            recorder = CallRecorder(record, call, get_wall_time)
            await cluster.transport.submit(router_id, request, request.label, recorder, **options)
    call.ended_at = get_wall_time()
    return record


def run_and_read_bills(cluster, run_script):
    """Return the prompt and completion tokens by request ID, once every hold has ended."""

    async def run_until_expiry():
        await run_script()
        await asyncio.sleep(RETENTION_S + 90)

    run, bills = run_requests(cluster, [], run_until_expiry), {}
    assert run.audit.violations == []
    for usage in list_written_usage(cluster, METRO):
        prompt_tokens, token_count = bills.get(usage.request_id, (0, 0))
        bills[usage.request_id] = (
            prompt_tokens + usage.prompt_tokens,
            token_count + usage.completion_tokens,
        )
    assert bills.keys() == run.audit.traces.keys()
    return bills, run.audit.traces


def count_received_tokens(record):
    spans = [span for call in record.calls for span in call.text]
    return max((span.first_index + span.token_count for span in spans), default=0)


async def stop_router(router, fault):
    router.kill() if fault == "kill" else router.drain()
    while not router.process.has_exited:
        await asyncio.sleep(0.1)
