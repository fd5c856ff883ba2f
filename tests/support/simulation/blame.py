"""Simulated requests that crash engines."""

import asyncio
from collections import Counter

import msgspec
from msgspec.structs import replace

from hearthline.protocol.messages import StopReason
from hearthline.testbed.history import Call, RequestRecord
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.scenario import GpuClass, Metro
from hearthline.testbed.simulator.engine import SimulatedEngine
from tests.support.background_requests import (
    create_uniform_metro,
    submit_background,
)
from tests.support.simulator import (
    METRO,
    create_cluster,
    create_request,
    make_call,
)


def create_bad_request(index, arrival_ms, tenant):
    request = create_request(index, arrival_ms, 20, 50)
    return replace(request, label=f"bad{index}", row=replace(request.row, tenant=tenant))


def intercept_runs(monkeypatch, handle_run):
    """`handle_run` returns whether it has dealt with the run. Returns the count of each label."""
    start_run, run_counts = SimulatedEngine.start_run, Counter()

    def start_intercepted_run(engine, body, connection):
        label = msgspec.json.decode(body).get("fake_label", "")
        run_counts[label] += 1
        if not handle_run(engine, label, connection):
            start_run(engine, body, connection)

    monkeypatch.setattr(SimulatedEngine, "start_run", start_intercepted_run)
    return run_counts


def report_crash(engine):
    """Classify the crash as an agent's HTTP client does, which the simulator replaces."""
    outputs = list(engine.outputs.values())
    has_prefill = not all(output.record.token_count for output in outputs)
    for output in outputs:
        has_other_cause = has_prefill and output.record.token_count
        reason = StopReason.SHARED_CRASH if has_other_cause else StopReason.ENGINE_CRASHED
        output.connection.refuse(reason, "killed by the test")
    engine.kill()


def split_records(run):
    assert (run.violations, run.leaks) == ([], {})
    bad = [record for record in run.history.requests if record.label.startswith("bad")]
    return bad, [record for record in run.history.requests if record not in bad]


async def submit_labelled_request(cluster, router_id, request, **options):
    call = Call("submit", router_id, cluster.runtime.get_wall_time())
    record = RequestRecord(request.label, METRO, "tenant", 1, 1, False, 0, 0, calls=[call])
    recorder = CallRecorder(record, call, cluster.runtime.get_wall_time)
    await cluster.transport.submit(
        router_id, request, request.label, recorder, is_background=True, **options
    )
    return record


GPU_CLASS = GpuClass("test", 1.0, 12, 8000, 30, 0.0, 50, 25)


def create_metro(node_count, **scenario_fields):
    metro = Metro(METRO, nodes=node_count, routers=1)
    return create_cluster(metros=(metro,), gpu_classes=(GPU_CLASS,), **scenario_fields)


def crash_only_usable_engine(delays_s, *, restores_power=False):
    """Return the call that fetches the valid request which each crash has hit."""
    cluster = create_uniform_metro(2, 1)
    (usable_id, other_id), (router_id,) = cluster.homes, cluster.routers
    (engine,) = cluster.homes[usable_id].engines

    async def crash_engine():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        record = await submit_background(cluster, router_id, 900)
        for delay_s in delays_s:
            await asyncio.sleep(delay_s)
            assert engine.outputs
            report_crash(engine)
            engine.start()
        if restores_power:
            await asyncio.sleep(60)
            await cluster.set_budget(other_id, 10_000)
        await asyncio.sleep(60)
        return await make_call(cluster, record, "fetch", router_id, 1)

    return cluster.scheduler.run(crash_engine())


def submit_crashing_requests(cluster, *, has_valid_requests):
    """Return the error code of the fourth. Another tenant's requests use the last router.

    Only the first engine of the first home is usable.
    """
    (usable_id, other_id), router_ids = cluster.homes, list(cluster.routers)
    router_id = router_ids[0]
    engine, *other_engines = cluster.homes[usable_id].engines
    start_run = engine.start_run

    def crash_bad_run(body, connection):
        if b"crashing" in body:
            connection.refuse(StopReason.ENGINE_CRASHED, "")
        else:
            start_run(body, connection)

    async def submit_requests():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        for other_engine in other_engines:
            other_engine.kill()
        for _ in range(3):
            assert (await submit_background(cluster, router_id, label="crashing")).request_id
            await asyncio.sleep(5)
            if has_valid_requests:
                assert (await submit_background(cluster, router_ids[-1], tenant="other")).request_id
        await asyncio.sleep(15)
        return await submit_background(cluster, router_id, label="crashing")

    engine.start_run = crash_bad_run
    return cluster.scheduler.run(submit_requests()).calls[0].error_code
