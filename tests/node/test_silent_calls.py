"""An engine's counter of steps separates a silent generation from a hang."""

import json
from asyncio import sleep
from unittest.mock import AsyncMock, Mock, patch

import pytest

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.connection import EngineConnection
from hearthline.node.engines.structured.adapter import TemplateAdapter
from hearthline.router.requests.stalls import STALL_TIMEOUT_S, TOOL_STALL_TIMEOUT_S
from tests.support.engine_calls import TOOLS, build_request, encode_stream
from tests.support.node import build_engine_config, with_home

PREFILL = {"choices": [], "prompt_progress": {"total": 31, "processed": 31}}
TEXT = {"choices": [{"delta": {"content": "Hi"}}]}


@pytest.fixture(autouse=True)
def skip_preparation(monkeypatch):
    """The engine parses the calls. The schema worker's thread cannot follow a simulated clock."""
    monkeypatch.setattr(TemplateAdapter, "needs_preparation", Mock(return_value=False))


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


@pytest.mark.parametrize(
    ("fields", "router_timeout_s"),
    [
        ({}, STALL_TIMEOUT_S),
        ({"stop": "@"}, STALL_TIMEOUT_S),
        ({"tools": TOOLS}, TOOL_STALL_TIMEOUT_S),
    ],
)
@with_home()
async def test_silent_generation_is_no_stall_and_ends_with_usage(
    home, monkeypatch, fields, router_timeout_s
):
    get_time = home.runtime.get_time
    listener = await start_silent_call(home, monkeypatch, [PREFILL, TEXT], get_time, **fields)
    for index in range(int(router_timeout_s) // 5 - 1):
        assert not listener.handle_finish.called or 5 * index > 0.75 * router_timeout_s
        listener.handle_progress.reset_mock()
        await sleep(5)
        assert listener.handle_progress.called or listener.handle_finish.called
    (chunk, usage), _ = listener.handle_finish.call_args
    assert chunk["choices"][0]["finish_reason"] == "length"
    assert usage == {"prompt_tokens": 31, "completion_tokens": 1}
    assert listener.handle_finish.call_count == 1
    assert not listener.handle_failure.called


@pytest.mark.parametrize("is_own_call_stuck", [False, True])
@pytest.mark.parametrize(("fields", "timeout_s"), [({}, 0), ({"tools": TOOLS}, 40)])
@with_home()
async def test_hung_call_reports_no_progress(
    home, monkeypatch, fields, timeout_s, is_own_call_stuck
):
    """Steps explain only the silence of a call whose prefill has ended."""
    chunks = [] if is_own_call_stuck else [PREFILL, TEXT]
    get_step_count = home.runtime.get_time if is_own_call_stuck else lambda: 7
    listener = await start_silent_call(home, monkeypatch, chunks, get_step_count, **fields)
    await sleep(timeout_s)
    listener.reset_mock()
    await sleep(400)
    assert not listener.method_calls


async def start_tool_call(home, monkeypatch, kind, fetch_body):
    """Return the call and its listener, after an inspection that `fetch_body` answers."""
    for module in ("gauge", "health", "generic"):
        monkeypatch.setattr(f"hearthline.node.engines.{module}.fetch_body", fetch_body)
    monkeypatch.setattr(EngineConnection, "send_request", AsyncMock())
    config = build_engine_config(kind=kind, model="m")
    engine, listener = HttpEngine(config, EngineRecord(), home.runtime), Mock()
    monkeypatch.setattr(TemplateAdapter, "_inspect_template", AsyncMock(return_value=frozenset()))
    await engine.health._inspect_engine()
    return engine.start_call(json.dumps(build_request(tools=TOOLS)).encode(), listener), listener


async def has_progress(listener):
    listener.reset_mock()
    await sleep(5)
    return listener.handle_progress.called


@pytest.mark.parametrize("generation_s", [0, 100, 1000])
@with_home()
async def test_vllms_counter_separates_a_buffered_call_from_a_hang(home, monkeypatch, generation_s):
    hangs_at = home.runtime.get_time() + generation_s

    async def fetch_body(url, *_):
        token_count = min(home.runtime.get_time(), hangs_at)
        metrics = f'vllm:generation_tokens_total{{engine="0"}} {token_count}\n'.encode()
        return metrics if url.endswith("/metrics") else b'{"data": [{"id": "m"}]}'

    _, listener = await start_tool_call(home, monkeypatch, "vllm", fetch_body)
    for _ in range(min(generation_s, 295) // 5):
        assert await has_progress(listener)
    await sleep(31)
    assert not await has_progress(listener)
