"""Bugs of the agent and the watchdog. `journal/bugs/` has a file for each ID."""

from asyncio import sleep
from signal import SIGCONT, SIGSTOP
from unittest.mock import Mock

import pytest

from hearthline.node.engine import HttpEngine
from hearthline.node.engine_record import EngineRecord
from hearthline.protocol.messages import Pull
from tests.node.test_learning import serve_short_requests
from tests.node.test_unseen_work import create_calls, with_idle_home
from tests.node.test_watchdog import with_busy_home
from tests.support.node import IDLE_WATTS, SLOT_WATTS, build_engine_config, with_home


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K179: tenants share one estimate")
@with_home()
async def test_requests_that_are_slow_by_themselves_do_not_repel_others(home):
    await serve_short_requests(home, 1.5, 30)
    assert isinstance(home.router.reserve(30), Pull)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K31: it waits for the full budget")
@with_busy_home
async def test_owners_engine_returns_under_a_lasting_partial_cut(home):
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 5)
    home.engine.set_counts(0, 0)
    await sleep(600)
    assert SIGCONT in home.engine.signals


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K30: it is taken for a tool call")
@with_home()
async def test_hung_request_with_tools_is_noticed_within_a_minute(home):
    engine, listener = HttpEngine(build_engine_config(), EngineRecord(), home.runtime), Mock()
    engine.send_request = Mock()
    tools = b'"tools": [{"type": "function", "function": {"name": "f"}}]'
    body = b'{"model": "m", "messages": [{"role": "user", "content": "Hi"}], %b}' % tools
    engine.start_call(body, listener)
    await sleep(60)
    listener.reset_mock()
    await sleep(5)
    assert not listener.handle_progress.called


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K277: the peak is no sum")
@with_idle_home
async def test_partial_cut_counts_abandoned_calls_that_did_not_overlap(home):
    calls = create_calls(home)
    for _ in range(3):
        calls.start_call(b"", Mock()).cancel()
        await sleep(1)
    await home.set_budget(2 * IDLE_WATTS + SLOT_WATTS, 2.9)
    assert home.engine.signals == [SIGSTOP]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K283: finished calls still count")
@with_idle_home
async def test_partial_cut_spares_a_stream_that_fits_beside_one_abandoned_call(home):
    calls = create_calls(home)
    cancelled_call, *other_calls = [calls.start_call(b"", Mock()) for _ in range(4)]
    cancelled_call.cancel()
    await sleep(1)
    for call in other_calls[1:]:
        call.inner_call.finish()
    await home.set_budget(2 * IDLE_WATTS + 2 * SLOT_WATTS, 2.9)
    assert not home.engine.signals
