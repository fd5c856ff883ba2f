"""A request that has got its 200 ends with an outcome, whatever happens to the routers."""

import asyncio
import logging

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import StopReason
from hearthline.router.requests import context, driver, events
from hearthline.router.requests.blame import Blame
from hearthline.router.requests.outcomes import was_refused
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.simulator.network import cut_routes
from tests.support.simulation.blame import intercept_runs
from tests.support.simulation.forwarding import (
    ENTRY_ROUTER,
    create_fleet,
    create_requests,
    submit_once,
)
from tests.support.simulator import create_cluster, create_request, run_requests


@pytest.mark.parametrize(
    "fields",
    [{}, {"is_background": True}, {"is_background": True, "is_flex": True}],
    ids=["stream", "background", "flex"],
)
def test_forwarded_request_is_acknowledged_only_once_its_owner_has_the_confirmation(fields):
    cluster, records = create_fleet(), []
    owners = [router.host for name, router in cluster.routers.items() if name != ENTRY_ROUTER]

    async def submit_at_arrival(request):
        await asyncio.sleep(request.row.arrival_ms / 1000)
        records.append(await submit_once(cluster, replace(request, **fields)))

    async def cut_entry():
        await asyncio.sleep(1)
        with cut_routes(cluster.hosts[ENTRY_ROUTER], owners):
            await asyncio.sleep(40)

    async def run_script():
        await asyncio.gather(cut_entry(), *map(submit_at_arrival, create_requests(50, 20, 10)))

    traces = run_requests(cluster, [], run_script).audit.traces
    request_ids = [each.request_id for each in records if each.calls[0].http_status == 200]
    assert 0 < len(request_ids) < len(traces)
    assert [each for each in request_ids if was_refused(traces[each].outcome)] == []


@pytest.mark.parametrize("failure_count", [1, 2])
@pytest.mark.parametrize("effect_type", [*driver._EFFECT_HANDLERS, None])
def test_exception_in_an_effect_strands_no_request(monkeypatch, effect_type, failure_count):
    """The request `r0` moves once, so that it has most effects."""
    failures_left = [failure_count]

    def inject_failure(function, is_target):
        def call_function(*arguments):
            if is_target(*arguments) and failures_left[0]:
                failures_left[0] -= 1
                if effect_type is events.Close:
                    function(*arguments)
                raise RecursionError
            return function(*arguments)

        return call_function

    if effect_type:
        get_target, handler = driver._EFFECT_HANDLERS[effect_type]
        faulty = inject_failure(handler, lambda part, *_: part.context.work.info.tenant == "faulty")
        monkeypatch.setitem(driver._EFFECT_HANDLERS, effect_type, (get_target, faulty))
    else:
        faulty = inject_failure(Blame.record_completion, lambda *a: a[2].info.tenant == "faulty")
        monkeypatch.setattr(Blame, "record_completion", faulty)
    monkeypatch.setattr(context._logger, "exception", logging.getLogger(__name__).debug)
    cluster = create_cluster()

    def fail_first_run(engine, label, connection):
        if is_failed := label.startswith("r0") and run_counts[label] == 1:
            connection.refuse(StopReason.ENGINE_FAILED, "failed by the test")
        return is_failed

    run_counts = intercept_runs(monkeypatch, fail_first_run)
    request = create_request(0, 1000, 20)
    requests = [create_request(index, 0, 200, 50) for index in range(1, 5)]
    requests.append(replace(request, row=replace(request.row, tenant="faulty")))
    run = run_requests(cluster, requests)
    assert run.leaks == {}
    assert all(trace.outcome for trace in run.audit.traces.values())
    others = [record for record in run.history.requests if record.tenant != "faulty"]
    assert [(get_status(each), each.calls[0].result) for each in others] == [("completed",) * 2] * 4
