"""A router computes a popular system prompt on idle GPUs that are too slow to become holders."""

import asyncio
import json

from msgspec.structs import replace

from hearthline.protocol.grants import decompress_payload
from hearthline.protocol.messages import Grant
from hearthline.router import prefix_copies
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.scenario import GpuClass, Metro
from hearthline.testbed.workload.bodies import plan_requests
from hearthline.testbed.workload.trace import TraceRow
from tests.support.simulation.blame import report_crash
from tests.support.simulator import METRO, create_cluster, run_requests

FAST = GpuClass("fast", 0.25, 4, 10_000, 50, 0.05, 50, 40)
SLOW = replace(FAST, name="slow", share=0.75, prefill_tokens_per_s=2000)
PREFIX_TOKENS = 5000


def create_metro(*other_metros):
    """The 3 fast GPUs have 12 slots. A slow one needs 2.5 s for the prefix, beyond the deadline."""
    metros = (Metro(METRO, nodes=12, routers=1), *other_metros)
    return create_cluster(metros=metros, gpu_classes=(FAST, SLOW))


def create_requests(interval_ms=150, count=150, prefix="p"):
    """Each holds a slot for 2.5 s, so the default needs 17 slots."""
    rows = [
        TraceRow(interval_ms * index, METRO, "tenant", "", 5200, 100, True, prefix, PREFIX_TOKENS)
        for index in range(count)
    ]
    return plan_requests(rows, seed=1)


def list_copies(run):
    return [each for each in run.history.engine_runs if not each.label]


def count_late_refusals(run):
    return sum(get_status(record) != "completed" for record in run.history.requests[-50:])


def test_slow_gpus_become_holders_and_nothing_is_billed_or_leaked():
    run = run_requests(create_metro(), create_requests())
    assert count_late_refusals(run) == 0
    copies = list_copies(run)
    assert 3 <= len(copies) == len({each.node_id for each in copies})
    assert len(run.audit.traces) <= len(run.history.requests)
    assert (run.violations, run.leaks) == ([], {})


def test_copy_has_only_the_system_prompt_and_stays_in_its_metro():
    cluster, bodies = create_metro(Metro("boulder", nodes=12, routers=1)), []

    def record_body(link, message):
        if type(message) is Grant:
            body = decompress_payload(message.body) if message.is_compressed else message.body
            bodies.append(json.loads(body))

    cluster.fabric.observers.append(record_body)
    run = run_requests(cluster, create_requests(count=60))
    assert {each.node_id.split("-")[0] for each in list_copies(run)} == {METRO}
    expected = {
        "model": bodies[0]["model"],
        "cache_salt": bodies[0]["cache_salt"],
        "messages": [bodies[0]["messages"][0], {"role": "user", "content": "."}],
        "max_tokens": 1,
    }
    copies = [body for body in bodies if "fake_label" not in body]
    assert copies == [expected] * len(list_copies(run))


def test_unstored_request_is_never_copied(monkeypatch):
    cluster = create_metro()
    (service,) = (each.router.service for each in cluster.routers.values())
    submit = service.submit
    monkeypatch.setattr(service, "submit", lambda each: submit(replace(each, is_stored=False)))
    run = run_requests(cluster, create_requests())
    assert not list_copies(run)
    assert count_late_refusals(run) > 10


def test_nothing_is_copied_while_the_holders_have_room():
    assert not list_copies(run_requests(create_metro(), create_requests(1500, count=20)))


def test_crash_during_a_copy_stops_the_copies_of_its_tenant():
    cluster = create_metro()

    async def crash_at_each_copy():
        for _ in range(250):
            await asyncio.sleep(0.1)
            for engine in (home.engines[0] for home in cluster.homes.values()):
                if any(not output.record.label for output in engine.outputs.values()):
                    report_crash(engine)
                    engine.start()

    run = run_requests(cluster, create_requests(), crash_at_each_copy)
    assert 1 <= len(list_copies(run)) <= prefix_copies.MAX_TENANT_COPY_COUNT
    assert any(get_status(record) == "completed" for record in run.history.requests[-20:])
    assert (run.violations, run.leaks) == ([], {})


def test_overdue_copy_is_cancelled(monkeypatch):
    monkeypatch.setattr(prefix_copies, "COPY_TIMEOUT_S", 0.5)
    run = run_requests(create_metro(), create_requests(count=60))
    assert {each.is_cancelled for each in list_copies(run)} == {True}
    assert (run.violations, run.leaks) == ([], {})
