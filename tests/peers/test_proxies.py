"""The real proxies, in front of fake engines."""

import asyncio
import contextlib
import shutil
import subprocess
import time

import aiohttp
import pytest

from hearthline.config import ConfigError
from hearthline.testbed.cluster.ports import PortReservations
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.run_log import read_runs
from hearthline.testbed.fake_engine.server import serve_engine
from hearthline.testbed.fake_panel import FakePanelConfig, get_panel_url, serve_panels
from hearthline.testbed.peers.config import Backend, ProxyConfig, select_backends
from hearthline.testbed.peers.power import (
    PeerEngine,
    PeerHome,
    compute_slot_limits,
    enforce_budgets,
)
from hearthline.testbed.peers.proxies import (
    check_proxy_installed,
    prepare_proxy,
    wait_until_proxy_ready,
)
from hearthline.testbed.scenario import GpuClass
from tests.support.fake_engine import CHAT_PATH, build_chat_body, call_json, get_stats

ENDLESS_BODY = build_chat_body(stream=True, fake_output_tokens=30_000)

requires_haproxy = pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")


def create_engine(url, slots, *watts):
    return PeerEngine(url, GpuClass("gpu", 1, slots, 1000, 100, 0, *watts))


@pytest.fixture
async def stack():
    async with contextlib.AsyncExitStack() as exit_stack:
        yield exit_stack


async def start_proxy(stack, directory, policy, prefill_rates):
    """Start an engine for each rate and a proxy. Return its URL and the engines' URLs."""
    backends = []
    for index, rate in enumerate(prefill_rates):
        engine = FakeEngineConfig(
            listen="127.0.0.1:0", log_path=directory / f"{index}.jsonl", prefill_tokens_per_s=1e6
        )
        backends.append(Backend(await stack.enter_async_context(serve_engine(engine)), 8, rate))
    ports = stack.enter_context(contextlib.closing(PortReservations()))
    port, admin_port = ports.reserve_free_port(), ports.reserve_free_port()
    config = ProxyConfig("127.0.0.1", port, admin_port, directory, backends)
    process = stack.enter_context(subprocess.Popen(prepare_proxy(policy, config)))
    stack.callback(process.kill)
    await wait_until_proxy_ready(policy, config)
    return f"http://127.0.0.1:{port}{CHAT_PATH}", [backend.url for backend in backends]


@requires_haproxy
async def test_haproxy_gives_short_prompts_to_slow_engines_first(stack, tmp_path):
    url, engine_urls = await start_proxy(stack, tmp_path, "haproxy", [1000, 12_000, 12_000])
    session = await stack.enter_async_context(aiohttp.ClientSession())
    active_counts = []
    for _ in range(7):
        await stack.enter_async_context(session.post(url, json=ENDLESS_BODY))
        active_counts.append([(await get_stats(engine))["active"] for engine in engine_urls])
    assert active_counts[-2:] == [[4, 1, 1], [5, 1, 1]]


@requires_haproxy
async def test_haproxy_keeps_long_prompts_off_slow_engines(stack, tmp_path):
    url, engine_urls = await start_proxy(stack, tmp_path, "haproxy", [1000, 2000])
    session = await stack.enter_async_context(aiohttp.ClientSession())
    for _ in range(4):
        await stack.enter_async_context(session.post(url, json=ENDLESS_BODY | build_chat_body(600)))
    assert [(await get_stats(engine))["active"] for engine in engine_urls] == [0, 4]


@requires_haproxy
async def test_reclaim_behind_haproxy_diverts_requests_and_cuts_streams(stack, tmp_path):
    url, engine_urls = await start_proxy(stack, tmp_path, "haproxy", [1000, 9000])
    panels_url = await stack.enter_async_context(serve_panels(FakePanelConfig({"home": 450})))
    home = PeerHome(get_panel_url(panels_url, "home"), [create_engine(engine_urls[0], 8, 50, 50)])
    stack.callback(asyncio.create_task(enforce_budgets([home])).cancel)
    short_body = build_chat_body(max_tokens=1)

    async with aiohttp.request("POST", url, json=ENDLESS_BODY) as stream:
        noticed_at = time.time()
        await call_json("PUT", home.panel_url, {"budget_watts": 0})
        with pytest.raises(aiohttp.ClientPayloadError):
            await stream.read()
    assert (await call_json("POST", url, short_body))[0] == 200
    assert (await get_stats(engine_urls[1]))["started"] == 1
    stop = read_runs(tmp_path / "0.jsonl")[0].stop
    assert stop.reason == "aborted"
    assert 2.49 <= stop.time_s - noticed_at <= 3.0

    await call_json("PUT", home.panel_url, {"budget_watts": 450})
    started_count = (await get_stats(engine_urls[0]))["started"]
    while (await get_stats(engine_urls[0]))["started"] == started_count:
        assert (await call_json("POST", url, short_body))[0] == 200


@requires_haproxy
async def test_haproxy_serves_while_every_health_check_has_failed(stack, tmp_path):
    url, (engine_url,) = await start_proxy(stack, tmp_path, "haproxy", [9000])
    session = await stack.enter_async_context(aiohttp.ClientSession())
    statuses = []
    for slot_count in (0, 8):
        await session.put(f"{engine_url}/slot-limit", json={"slots": slot_count})
        async with session.post(url, json=build_chat_body(1)) as response:
            statuses.append(response.status)
    assert statuses == [503, 200]


@pytest.mark.parametrize(("backend_count", "expected_sizes"), [(49, [49, 49]), (51, [26, 25])])
def test_proxies_of_a_large_metro_divide_its_engines(backend_count, expected_sizes):
    backends = [Backend(str(index), 8, 1000 + index) for index in range(backend_count)]
    shards = [select_backends(backends, index, 2) for index in range(2)]
    assert [len(shard) for shard in shards] == expected_sizes
    assert {*shards[0], *shards[1]} == set(backends)


@requires_haproxy
async def test_haproxy_retries_a_refused_request_on_another_engine(stack, tmp_path):
    url, engine_urls = await start_proxy(stack, tmp_path, "haproxy", [9000, 9000])
    await call_json("PUT", f"{engine_urls[0]}/slot-limit", {"slots": 0})
    body = build_chat_body(16_000, max_tokens=1)
    assert [(await call_json("POST", url, body))[0] for _ in range(3)] == [200] * 3


async def test_sglang_router_forwards_the_length_and_label_in_metadata(stack, tmp_path):
    pytest.importorskip("sglang_router", reason="needs the extra `peers`")
    url, _ = await start_proxy(stack, tmp_path, "sglang-router", [1000])
    body = build_chat_body(metadata={"fake_output_tokens": "3", "user": "r1"})
    _, completion = await call_json("POST", url, body)
    assert completion["usage"]["completion_tokens"] == 3
    assert read_runs(tmp_path / "0.jsonl")[0].start.user == "r1"


def test_missing_program_says_how_to_install_it(monkeypatch):
    monkeypatch.setattr(shutil, "which", lambda *args, **kwargs: None)
    with pytest.raises(ConfigError, match="apt-get install haproxy"):
        check_proxy_installed("haproxy")


@pytest.mark.parametrize(
    ("budget_watts", "expected"),
    [(0, [0, 0]), (100, [0, 0]), (185, [2, 0]), (320, [4, 1]), (468, [4, 4]), (9000, [4, 4])],
)
def test_slot_limits_fit_the_budget(budget_watts, expected):
    engines = [create_engine("", 4, 50, 42), create_engine("", 4, 50, 50)]
    assert compute_slot_limits(engines, budget_watts) == expected
