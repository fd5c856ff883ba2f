"""Open bugs after engine crashes. `journal/bugs/` has a file for each ID."""

import asyncio
from unittest.mock import Mock

import pytest

from hearthline.journal.records import Prompt, Record
from hearthline.protocol.capabilities import PromptFeatures
from hearthline.protocol.messages import CrashHistory, Grant, Priority, Pull, Stopped, StopReason
from hearthline.router.failures import ENGINE_CRASHED
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.blame import Blame
from hearthline.router.requests.events import AttemptLost, LossCause
from hearthline.router.requests.retries import RetryHistory
from hearthline.testbed.scenario import Metro
from tests.support.background_requests import create_uniform_metro
from tests.support.node import with_home
from tests.support.node_scheduling import FLEX
from tests.support.simulation.blame import (
    GPU_CLASS,
    crash_only_usable_engine,
    create_metro,
    report_crash,
    submit_crashing_requests,
)
from tests.support.simulator import METRO, create_cluster, submit_request


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K281: each runs alone on its GPU")
def test_requests_that_two_crashes_hit_restart_while_slots_are_free():
    cluster = create_metro(2)
    (crashed_id, other_id), (router_id,) = cluster.homes, cluster.routers

    async def crash_engines():
        await cluster.set_budget(other_id, 0)
        await cluster.wait_until_ready()
        for _ in range(6):
            await submit_request(cluster, router_id, 900, is_background=True)
        await cluster.set_budget(other_id, 1000)
        for home_id, delay_s in ((crashed_id, 3), (other_id, 8)):
            await asyncio.sleep(delay_s)
            (engine,) = cluster.homes[home_id].engines
            report_crash(engine)
            engine.start()
        await asyncio.sleep(10)
        return sum(len(home.engines[0].outputs) for home in cluster.homes.values())

    assert cluster.scheduler.run(crash_engines()) == 6


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K286: three requests preempt it")
@with_home()
async def test_flex_request_that_two_crashes_hit_is_not_preempted_beside_free_slots(home):
    handle = home.router.reserve(**FLEX, is_suspect=True).handle
    home.router.deliver(Grant(handle, "flex", 1, b"{}", False, crashes=CrashHistory(2, 100)))
    home.engine.calls[0].emit_text(token_count=10)
    home.router.start_attempt()
    await asyncio.sleep(0.5)
    assert home.router.get_messages(handle, Stopped) == []


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K481: the engine seems to work")
def test_late_crashes_of_the_only_usable_engine_are_not_blamed_on_a_request():
    assert crash_only_usable_engine([3, 15, 20]).error_code != "engine_crashed"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K519: the engine may be faulty")
def test_crashing_tenant_is_refused_although_the_only_usable_engine_completes_nothing():
    cluster = create_uniform_metro(2, 1)
    assert submit_crashing_requests(cluster, has_valid_requests=False) == "crash_limit_exceeded"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K553: each GPU needs a completion")
def test_crashing_tenant_is_refused_although_the_second_gpu_of_the_home_is_stopped():
    metro = Metro(METRO, nodes=2, dual_gpu_share=1.0)
    cluster = create_cluster(metros=(metro,), gpu_classes=(GPU_CLASS,))
    assert submit_crashing_requests(cluster, has_valid_requests=True) == "crash_limit_exceeded"


def judge_crashes(token_counts):
    """Return the next record or the failure, after a crash on a new home at each token count."""
    blame = Blame(Mock(get_pool=lambda model: None), Mock(get_crash_count=lambda tenant, now: 0))
    demand = Demand("tenant", "model", Prompt(b"", 10, []), 0, 0, Priority.NEW, False)
    retries = RetryHistory(Record("session", 1, None))
    for attempt, count in enumerate(token_counts, 1):
        loss = AttemptLost(LossCause.ENGINE_CRASHED, token_count=count)
        loss = blame.record_loss(
            loss, Mock(), Mock(prompt=Mock(features=PromptFeatures(has_tools=True))), demand, 0.0
        )
        record = Record("session", attempt, f"home-{attempt}")
        result = retries.decide_retry(record, loss, is_adopted=False)
    return result


async def buffer_tool_call(home, duration_s):
    for _ in range(duration_s):
        await asyncio.sleep(1)
        home.engine.calls[-1].listener.handle_progress()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K556: its token count stays 0")
@with_home()
async def test_buffered_call_without_text_survives_crashes_at_two_different_points(home):
    token_counts = []
    for duration_s in (4, 9):
        handle = home.router.start_attempt()
        await buffer_tool_call(home, duration_s)
        home.engine.calls[-1].listener.handle_failure(StopReason.ENGINE_CRASHED, "")
        home.engine.calls[-1].close()
        await asyncio.sleep(1)
        (stopped,) = home.router.get_messages(handle, Stopped)
        token_counts.append(stopped.token_count)
    assert judge_crashes(token_counts) is not ENGINE_CRASHED


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K556: its token count stays 0")
@with_home()
async def test_gpu_takes_new_work_while_a_suspect_buffers_a_long_call(home):
    home.router.start_attempt(is_suspect=True, crashes=CrashHistory(1, 0))
    await buffer_tool_call(home, 20)
    assert isinstance(home.router.reserve(), Pull)
