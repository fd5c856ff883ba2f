"""An engine's counter of steps separates a silent generation from a hang."""

import json
from asyncio import sleep
from unittest.mock import AsyncMock, Mock, patch

import pytest

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.connection import EngineConnection
from hearthline.node.engines.structured.adapter import TemplateAdapter
from hearthline.protocol.messages import StopReason
from hearthline.router.requests.stalls import (
    STALL_TIMEOUT_S,
    TOOL_STALL_TIMEOUT_S,
    ProgressStatus,
    StallDetector,
)
from tests.support.engine_calls import TOOLS, build_request, encode_stream
from tests.support.expected_failures import expect_failure
from tests.support.node import build_engine_config, with_home

PREFILL = {"choices": [], "prompt_progress": {"total": 31, "processed": 31}}
UNUSED_TOOLS = {"tools": TOOLS, "tool_choice": "none"}
TEXT = {"choices": [{"delta": {"content": "Hi"}}]}
PROMPT_TOKENS = 4096
TOKENS_PER_S = 50


async def start_silent_call(home, monkeypatch, chunks, get_step_count, **fields):
    """Return the listener of a call for which the engine sends `chunks` and then nothing."""

    async def fetch_metrics(url, timeout_s):
        return f"llamacpp:n_decode_total {get_step_count()}\n".encode()

    monkeypatch.setattr("hearthline.node.engines.gauge.fetch_body", fetch_metrics)
    monkeypatch.setattr("hearthline.node.engines.health.fetch_body", AsyncMock())
    monkeypatch.setattr(EngineConnection, "send_request", AsyncMock())
    engine = HttpEngine(build_engine_config(kind="llama-server"), EngineRecord(), home.runtime)
    health, listener = engine.health, Mock()
    with patch.object(health.adapter, "fetch_limits", return_value=health.offered_limits):
        await health._inspect_engine()
    call = engine.start_call(json.dumps(build_request(**fields)).encode(), listener)
    call.connection.data_received(encode_stream(*chunks, end=b""))
    return listener


@pytest.mark.parametrize("fields", [{}, {"stop": "@"}, UNUSED_TOOLS])
@with_home()
async def test_silent_generation_is_no_stall_and_ends_with_usage(home, monkeypatch, fields):
    get_time = home.runtime.get_time
    listener = await start_silent_call(home, monkeypatch, [PREFILL, TEXT], get_time, **fields)
    for index in range(int(STALL_TIMEOUT_S) // 5 - 1):
        assert not listener.handle_finish.called or 5 * index > 0.75 * STALL_TIMEOUT_S
        listener.handle_progress.reset_mock()
        await sleep(5)
        assert listener.handle_progress.called or listener.handle_finish.called
    (chunk, usage), _ = listener.handle_finish.call_args
    assert chunk["choices"][0]["finish_reason"] == "length"
    assert usage == {"prompt_tokens": 31, "completion_tokens": 1}
    assert listener.handle_finish.call_count == 1
    assert not listener.handle_failure.called


@pytest.mark.parametrize("is_own_call_stuck", [False, True])
@pytest.mark.parametrize("fields", [{}, UNUSED_TOOLS])
@with_home()
async def test_hung_call_reports_no_progress(home, monkeypatch, fields, is_own_call_stuck):
    """Steps explain only the silence of a call whose prefill has ended."""
    chunks = [] if is_own_call_stuck else [PREFILL, TEXT]
    get_step_count = home.runtime.get_time if is_own_call_stuck else lambda: 7
    listener = await start_silent_call(home, monkeypatch, chunks, get_step_count, **fields)
    listener.reset_mock()
    await sleep(400)
    assert not listener.method_calls


@pytest.mark.parametrize(("kind", "timeout_s"), [(None, 295), ("vllm", 0)])
@with_home()
async def test_only_an_engine_that_parses_calls_may_buffer_one(home, monkeypatch, kind, timeout_s):
    monkeypatch.setattr(EngineConnection, "send_request", AsyncMock())
    monkeypatch.setattr(TemplateAdapter, "needs_preparation", Mock(return_value=False))
    engine = HttpEngine(build_engine_config(kind=kind), EngineRecord(), home.runtime)
    listener = Mock()
    engine.start_call(json.dumps(build_request(tools=TOOLS)).encode(), listener)
    for elapsed_s in range(0, int(TOOL_STALL_TIMEOUT_S), 5):
        listener.reset_mock()
        await sleep(5)
        if not timeout_s <= elapsed_s < timeout_s + 5 or not timeout_s:
            assert listener.handle_progress.called == (elapsed_s < timeout_s)
        assert not listener.handle_failure.called


@with_home()
async def test_unused_tools_do_not_prolong_ollamas_silence(home, monkeypatch):
    """It takes `tools` only with the `tool_choice` none."""
    monkeypatch.setattr(EngineConnection, "send_request", AsyncMock())
    engine = HttpEngine(build_engine_config(kind="ollama"), EngineRecord(), home.runtime)
    listener = Mock()
    engine.start_call(json.dumps(build_request(**UNUSED_TOOLS)).encode(), listener)
    await sleep(30)
    assert not listener.method_calls


@expect_failure("K30: it is taken for a tool call")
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


@pytest.mark.parametrize("has_default_batch_size", [False, True])
@with_home(engine_keys={"prefill_tokens_per_s": 2000})
async def test_slow_prefill_that_reports_each_batch_is_no_stall(home, has_default_batch_size):
    batch_tokens = 2048 if has_default_batch_size else 256
    handle = home.router.start_attempt(prompt_tokens=PROMPT_TOKENS, time_left_ms=300_000)
    for _ in range(PROMPT_TOKENS // batch_tokens):
        home.engine.calls[0].listener.handle_progress()
        await sleep(batch_tokens / TOKENS_PER_S)
        assert home.router.get_stop_reasons(handle) == []


@with_home(engine_keys={"prefill_tokens_per_s": 2000})
async def test_silent_prefill_of_a_slow_engine_ends_by_its_third_attempt(home):
    for _ in range(3):
        handle = home.router.start_attempt(prompt_tokens=PROMPT_TOKENS, time_left_ms=300_000)
        await sleep(PROMPT_TOKENS / TOKENS_PER_S)
    assert home.router.get_stop_reasons(handle) == []


@with_home(engine_keys={"prefill_tokens_per_s": 2000})
async def test_hung_prefill_is_noticed_sooner_once_a_prefill_has_been_on_time(home):
    home.router.start_attempt("first", prompt_tokens=200)
    await sleep(0.1)
    home.engine.calls[0].emit_text()
    home.engine.calls[0].finish({"prompt_tokens": 200, "completion_tokens": 1})
    await sleep(1)
    handle = home.router.start_attempt(prompt_tokens=PROMPT_TOKENS, time_left_ms=300_000)
    await sleep(25)
    assert home.router.get_stop_reasons(handle) == [StopReason.ENGINE_FAILED]


@pytest.mark.parametrize(
    ("predicted_s", "silent_s", "is_stalled"),
    [(3.6, 200, False), (0.5, 125, True), (60, 400, True)],
)
def test_router_waits_as_long_for_a_slow_prefill_as_a_new_gpu(predicted_s, silent_s, is_stalled):
    status = StallDetector(Mock(), 0.0, predicted_s).check_progress(0, silent_s)
    assert (status is ProgressStatus.STALLED) == is_stalled
