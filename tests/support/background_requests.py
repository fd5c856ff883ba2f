"""Background requests in a simulated metro, and their state in the journal."""

from msgspec.structs import replace

from hearthline.journal.records import Record
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import GpuClass, Metro
from tests.support.simulator import METRO, create_cluster, create_request


def create_uniform_metro(node_count, router_count, slot_count=12):
    """Each GPU generates 30 tokens/s for each request."""
    gpu_class = GpuClass("test", 1.0, slot_count, 8000, 30, 0.0, 50, 25)
    metro = Metro(METRO, nodes=node_count, routers=router_count)
    return create_cluster(metros=(metro,), gpu_classes=(gpu_class,))


async def submit_background(
    cluster, router_id, output_tokens=1, prompt_tokens=10, tenant="tenant", label="r0", **fields
):
    """`fields` are those of `Request`."""
    request = create_request(0, 0, output_tokens, prompt_tokens)
    request = replace(request, row=replace(request.row, tenant=tenant), **fields)
    get_wall_time = cluster.runtime.get_wall_time
    call = Call("submit", router_id, get_wall_time())
    record = RequestRecord(label, METRO, tenant, 1, 1, False, 0, 0, calls=[call])
    recorder = CallRecorder(record, call, get_wall_time)
    await cluster.transport.submit(router_id, request, label, recorder, is_background=True)
    call.ended_at = get_wall_time()
    return record


def read_records(cluster):
    """Return the record of each unfinished request, by its ID."""
    return {
        key.removeprefix(keys.RECORD).decode(): decode_entry(entry, Record)
        for key, entry in cluster.journals[METRO].database.entries.items()
        if key.startswith(keys.RECORD)
    }


def list_runs(cluster):
    """Return the engines' runs in the order of their starts."""
    engines = [engine for home in cluster.homes.values() for engine in home.engines]
    runs = [run for engine in engines for run in engine.records]
    return sorted(runs, key=lambda run: run.started_at)
