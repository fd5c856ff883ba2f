"""Creates a simulated metro, and submits requests to it."""

import asyncio

from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import GpuClass, Metro
from tests.support.expected_failures import check_setup
from tests.support.simulator import METRO, create_cluster, submit_request

GPU_CLASS = GpuClass("test", 1.0, 12, 8000, 30, 0.0, 50, 25)


def create_metro(node_count, router_count):
    metro = Metro(METRO, nodes=node_count, routers=router_count)
    return create_cluster(metros=(metro,), gpu_classes=(GPU_CLASS,))


async def record_call(cluster, send_call, *arguments, **options):
    """Return the `RequestRecord` that `send_call(*arguments, recorder)` records."""
    get_wall_time = cluster.runtime.get_wall_time
    call = Call("submit", arguments[0], get_wall_time())
    record = RequestRecord("r0", METRO, "tenant", 1, 1, False, 0, 0, calls=[call])
    await send_call(*arguments, CallRecorder(record, call, get_wall_time), **options)
    return record


async def submit_background(cluster, router_id, request):
    submit = cluster.transport.submit
    return await record_call(cluster, submit, router_id, request, request.label, is_background=True)


async def start_request(cluster, router_id, request):
    """Return the ID. A refusal is a failure of the test's setup, so it is no `AssertionError`."""
    record = await submit_background(cluster, router_id, request)
    if error_code := get_error_code(record):
        raise RuntimeError(f"{request.label} was refused with {error_code}")
    return record.request_id


def get_error_code(record):
    return record.calls[0].error_code


async def complete_request(cluster, router_id):
    record = await submit_request(cluster, router_id)
    check_setup(record.calls[0].result == "completed", "the request to complete")
    await asyncio.sleep(3)
    return record
