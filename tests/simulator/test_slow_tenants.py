"""Requests that are slow to start do not make a GPU look slow to other tenants."""

import pytest
from msgspec.structs import replace

from hearthline.testbed.simulator.engine import SimulatedEngine
from tests.support.simulation.blame import create_bad_request, create_metro
from tests.support.simulator import create_request, run_requests


@pytest.mark.parametrize("is_flex", [False, True])
@pytest.mark.parametrize("prompt_tokens", [50, 2000])
def test_idle_gpu_takes_requests_between_another_tenants_slow_ones(
    monkeypatch, prompt_tokens, is_flex
):
    cluster = create_metro(1)
    start_run = SimulatedEngine.start_run

    def delay_run(engine, body, connection):
        delay_s = 3 if b'"bad' in body else 0
        cluster.scheduler.main_process.call_later(delay_s, start_run, engine, body, connection)

    monkeypatch.setattr(SimulatedEngine, "start_run", delay_run)
    requests = []
    for index in range(24):
        slow = create_bad_request(index, 8000 * index, "other")
        slow = replace(slow, row=replace(slow.row, prompt_tokens=prompt_tokens))
        requests.append(replace(slow, is_background=True, is_flex=is_flex))
        if index >= 20:
            requests.append(create_request(100 + index, 8000 * index + 6000, 5, prompt_tokens))
    records = run_requests(cluster, requests).history.requests
    others = [record for record in records if record.tenant == "tenant"]
    assert [record.calls[0].http_status for record in others] == [200] * 4
