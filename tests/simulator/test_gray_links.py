"""Placement while every link turns gray, in virtual time."""

import asyncio
import statistics

import pytest
from msgspec.structs import replace

from hearthline.protocol.messages import Reserve
from hearthline.testbed.outcomes import get_status, get_ttft_ms
from hearthline.testbed.plan import LinkState
from hearthline.testbed.scenario import Event, GpuClass, Links, Metro
from tests.support.expected_failures import check_setup, expect_failure
from tests.support.simulation.bills import OWNER_ROUTER, submit
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

METROS = (Metro(METRO, nodes=40, routers=2),)
GRAY_AT_S = 2


def create_lossless_cluster(seed, rtt_ms=300):
    event = Event(GRAY_AT_S, "degrade_link", share=1, for_s=5, rtt_ms=rtt_ms, loss=0)
    return create_cluster(seed=seed, metros=METROS, links=Links(rtt_ms=30), events=(event,))


def create_onset_requests(prompt_tokens):
    """Return requests for the second in which most links are not yet known to be gray."""
    return [create_request(i, 1000 * GRAY_AT_S + 50 * i, 20, prompt_tokens) for i in range(1, 21)]


def run_with_lossy_links(seed):
    cluster = create_cluster(
        seed=seed,
        metros=METROS,
        events=(Event(GRAY_AT_S, "degrade_link", share=1, for_s=5),),
    )
    requests = [create_request(i, 30 * i, output_tokens=20, prompt_tokens=1500) for i in range(200)]
    return run_requests(cluster, requests)


@expect_failure("K86: 1.3% are refused on average")
def test_99_percent_are_accepted_while_every_link_turns_gray():
    """A lost segment can delay a pull beyond the 800 ms that a refusal may take."""
    for run in map(run_with_lossy_links, range(1, 9)):
        statuses = [get_status(record) for record in run.history.requests]
        assert statuses.count("busy") <= 0.01 * len(statuses)


def count_refused_long_prompts(seed):
    run = run_requests(create_lossless_cluster(seed), create_onset_requests(prompt_tokens=2000))
    accepted = [record for record in run.history.requests if get_status(record) != "busy"]
    check_setup({get_status(record) for record in accepted} == {"completed"}, "no failure")
    check_setup(all(get_ttft_ms(e) <= e.deadline_ms for e in accepted), "no late first token")
    return len(run.history.requests) - len(accepted)


@pytest.mark.parametrize("seed", [1, 2])
def test_long_prompts_are_accepted_while_links_turn_gray(seed):
    assert count_refused_long_prompts(seed) == 0


@expect_failure("K86: about one run in ten refuses one request")
def test_no_long_prompt_is_refused_while_links_turn_gray():
    assert not any(map(count_refused_long_prompts, range(100)))


def test_no_request_fails_or_runs_twice_while_every_link_turns_gray():
    completed_counts, busy_counts = [], []
    for run in map(run_with_lossy_links, range(1, 9)):
        assert (run.violations, run.leaks) == ([], {})
        statuses = [get_status(record) for record in run.history.requests]
        assert "failed" not in statuses
        assert len(run.history.engine_runs) <= 1.02 * statuses.count("completed")
        completed_counts.append(statuses[-60:].count("completed"))
        busy_counts.append(statuses.count("busy"))
    assert statistics.mean(busy_counts) <= 0.025 * len(statuses)
    assert min(completed_counts[:2]) > 45
    assert statistics.mean(completed_counts) > 55


@pytest.mark.parametrize("seed", [1, 2])
def test_unanswered_rounds_back_off(seed):
    cluster = create_lossless_cluster(seed)
    messages = []
    cluster.fabric.observers.append(lambda link, message: messages.append(message))
    requests = create_onset_requests(prompt_tokens=200)
    run = run_requests(cluster, requests)
    assert {get_status(record) for record in run.history.requests} == {"completed"}
    assert sum(isinstance(message, Reserve) for message in messages) <= 7 * len(requests)


@pytest.mark.parametrize("seed", [1, 2])
def test_default_deadline_stretches_once_most_links_are_gray(seed):
    requests = [create_request(i, 1000 * GRAY_AT_S + 100 * i, 20, 2000) for i in range(1, 41)]
    records = run_requests(create_lossless_cluster(seed), requests).history.requests[20:]
    assert set(map(get_status, records)) == {"completed"}
    # 800 ms, and three times the 240 ms by which the links exceed 60 ms.
    assert max(record.deadline_ms for record in records) == pytest.approx(1520, abs=10)
    assert max(map(get_ttft_ms, records)) < 1520


def test_refusal_does_not_wait_for_links_that_are_slower_than_800_ms():
    run = run_requests(create_lossless_cluster(1, rtt_ms=900), create_onset_requests(200))
    calls = [record.calls[0] for record in run.history.requests]
    assert {call.http_status for call in calls} == {429}
    assert max(call.ended_at - call.started_at for call in calls) < 0.81


def count_idle_refusals(seed, **link_fields):
    """Return how many of 30 requests an idle fleet refuses while every link turns gray."""
    event = Event(1, "degrade_link", share=1, for_s=5, **link_fields)
    metros = (Metro(METRO, nodes=20, routers=2),)
    cluster = create_cluster(seed=seed, metros=metros, events=(event,))
    run = run_requests(cluster, [create_request(i, 1000 + 100 * i, 2, 1500) for i in range(30)])
    return sum(each.calls[0].http_status == 429 for each in run.history.requests)


@pytest.mark.parametrize("seed", range(3))
def test_idle_fleet_refuses_nothing_when_every_link_turns_slow(seed):
    assert count_idle_refusals(seed, loss=0) == 0


def test_idle_fleet_refuses_nothing_in_most_runs_when_every_link_turns_gray():
    """K86 remains: in about one run of five, lost segments cause a refusal."""
    assert statistics.median(count_idle_refusals(seed) for seed in range(15)) == 0


def test_deadline_that_the_client_has_set_is_not_extended():
    cluster = create_lossless_cluster(1)
    requests = [replace(each, deadline_ms=800) for each in create_onset_requests(200)]
    records = run_requests(cluster, requests).history.requests
    assert {record.deadline_ms for record in records if record.request_id} == {800}


def list_late_starts_ms(records):
    accepted = [each for each in records if each.calls[0].first_token_at]
    return [get_ttft_ms(each) for each in accepted if get_ttft_ms(each) > each.deadline_ms]


@expect_failure("K58: a lost segment delays the grant of an accepted request")
def test_accepted_requests_start_in_time_on_lossy_links():
    event = Event(0, "degrade_link", share=1, rtt_ms=30, loss=0.2)
    cluster = create_cluster(links=Links(rtt_ms=30), events=(event,))
    run = run_requests(cluster, [create_request(i, 200 * i, 2) for i in range(40)])
    assert list_late_starts_ms(run.history.requests) == []


@pytest.mark.parametrize("rtt_ms", [55, 120])
def test_idle_distant_home_gets_the_requests_that_near_homes_decline(rtt_ms):
    """A search waits for a home whose link is healthy but slower than the metro's median."""
    cluster = create_cluster(
        metros=(Metro(METRO, nodes=3, dual_gpu_share=0, routers=1),),
        gpu_classes=(GpuClass("fast", 1.0, 4, 8000, 60, 0.05, 60, 50),),
        links=Links(rtt_ms=2, uplink_mbit=20),
    )

    async def fill_slots():
        await cluster.set_link(next(iter(cluster.homes)), LinkState(rtt_ms=rtt_ms))
        await cluster.wait_until_ready()
        statuses = []
        for index in range(10):
            await asyncio.sleep(0.5)
            options = {"token_count": 3000, "is_background": True, "is_streaming": False}
            record = await submit(cluster, OWNER_ROUTER, index, **options)
            statuses.append(record.calls[0].http_status)
        return statuses

    assert cluster.scheduler.run(fill_slots()) == [200] * 10
