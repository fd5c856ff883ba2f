"""The slots and caches that a node derives, and admission by the KV cache's capacity."""

import asyncio
import json
import os
import pwd
import socket
import sys
from asyncio import sleep
from pathlib import Path
from signal import SIGKILL
from unittest.mock import Mock

import psutil
import pytest

from hearthline.node.engines.adapters import create_adapter
from hearthline.node.engines.generic import CacheSettings
from hearthline.node.watchdog import managed_engine
from hearthline.node.watchdog.enforcer import CACHE_RESTART_DELAYS_S
from hearthline.protocol.messages import Decline, Priority, Pull, StopReason
from hearthline.runtime import Runtime
from tests.support.engine_calls import encode_response, serve_script
from tests.support.node import (
    FULL_WATTS,
    build_engine_config,
    build_node_config,
    run_in_virtual_time,
    with_home,
)
from tests.support.node_scheduling import FLEX
from tests.support.watchdog import create_managed_home

MANAGED = {"model_path": Path("model"), "active_watts": 300, "slots": 0}
WAITING_MOVE = {"priority": Priority.ACCEPTED, "keeps_turn": True}
SMALL_CACHE = {"slots": 8, "kv_cache_tokens": 20_000, "prefill_tokens_per_s": 1_000_000}


@pytest.mark.parametrize(
    ("cache_tokens", "data_type", "keys", "expected"),
    [
        (51_000, "auto", {}, 8),
        (102_000, "fp8", {}, 8),
        (280_000, "fp8", {}, 22),
        (430_000, "fp8", {}, 24),
        (17_000, "auto", {}, 2),
        (9000, "auto", {"context_tokens": 2048}, 4),
        (51_000, "auto", {"slots": 12}, 12),
        (430_000, "auto", {"arguments": ("--max-num-seqs=4",)}, 4),
        (430_000, "auto", {"model_path": None}, 4),
    ],
)
async def test_vllms_slots_follow_its_kv_cache(cache_tokens, data_type, keys, expected):
    labels = f'cache_dtype="{data_type}",kv_cache_size_tokens="{cache_tokens}"'
    replies = [
        json.dumps({"data": [{"id": "test-model"}]}),
        f"vllm:cache_config_info{{{labels}}} 1",
    ]

    async def respond(body, writer):
        writer.write(
            encode_response(404, b"") if body else encode_response(200, replies.pop(0).encode())
        )

    async with serve_script(respond) as url:
        adapter = create_adapter(build_engine_config(kind="vllm", url=url, **MANAGED | keys))
        assert (await adapter.fetch_limits()).slots == expected
    arguments = adapter.build_command().arguments
    assert int(arguments[arguments.index("--max-num-seqs") + 1]) >= expected
    assert adapter.kv_cache_tokens == cache_tokens


@pytest.mark.parametrize(
    ("kind", "text", "bit_counts"),
    [("vllm", "fp8", [8]), ("llama-server", "q8_0", [0, 8]), ("ollama", "q8_0", [0, 8])],
)
def test_catalogue_decides_about_an_8_bit_cache(kind, text, bit_counts):
    adapter = create_adapter(build_engine_config(kind=kind, **MANAGED))
    commands = {count: adapter.build_command(CacheSettings(count)) for count in (0, 8, 16)}
    assert [count for count in commands if text in str(commands[count])] == bit_counts


@pytest.mark.parametrize(
    ("ram_gib", "gpu_count", "has_gpu", "keys", "expected"),
    [
        (64, 1, True, {}, 28),
        (64, 2, True, {}, 14),
        (16, 1, True, {}, 0),
        (512, 1, True, {}, 48),
        (64, 1, False, {}, 0),
        (64, 1, True, {"ram_cache_gib": 0}, 0),
        (16, 1, False, {"ram_cache_gib": 6}, 6),
        (64, 1, True, {"kind": "llama-server"}, 0),
    ],
)
def test_ram_cache_is_a_share_of_the_machine(
    monkeypatch, ram_gib, gpu_count, has_gpu, keys, expected
):
    monkeypatch.setattr(managed_engine, "_NVIDIA_DEVICE", Mock(exists=lambda: has_gpu))
    monkeypatch.setattr(psutil, "virtual_memory", lambda: Mock(total=ram_gib << 30))
    monkeypatch.setattr(psutil, "disk_usage", lambda _: Mock(total=ram_gib << 29))
    engine = build_engine_config(**{"kind": "vllm"} | MANAGED | keys)
    node = build_node_config(engines=(engine,) * gpu_count)
    assert managed_engine.compute_ram_cache_gib(node, engine) == expected


async def test_record_of_a_start_has_no_value_of_the_homeowners_arguments(tmp_path, caplog):
    arguments = "--api-key", "secret1", "--hf-token=secret2"
    config = build_engine_config(kind="vllm", program="/bin/true", arguments=arguments, **MANAGED)
    user = pwd.getpwuid(os.geteuid()).pw_name
    node = build_node_config(engines=(config,), state_directory=tmp_path, engine_user=user)
    engine = managed_engine.ManagedEngine(node, config, Runtime())
    with caplog.at_level("INFO"):
        engine.start_process()
    engine.close(is_record_current=False)
    (command,) = (each.command for each in caplog.records if each.msg == "started an engine")
    assert command[-2:] == ["--api-key", "--hf-token"]
    assert "secret" not in " ".join(command)


async def test_engine_that_lacks_the_optional_caches_starts_without_them(tmp_path):
    program, log_path = tmp_path / "vllm", tmp_path / "starts"
    program.write_text(
        f"#!{sys.executable}\nimport sys, time\n"
        f"print(sys.argv, file=open({str(log_path)!r}, 'a'))\n"
        "sys.exit(1) if 'fp8' in sys.argv else time.sleep(60)\n"
    )
    program.chmod(0o755)
    config = build_engine_config(kind="vllm", program=str(program), ram_cache_gib=8, **MANAGED)
    user = pwd.getpwuid(os.geteuid()).pw_name
    node = build_node_config(engines=(config,), state_directory=tmp_path, engine_user=user)
    engine = managed_engine.ManagedEngine(node, config, Runtime())
    engine.record.kv_cache_bits = 8
    try:
        async with asyncio.timeout(30):
            while not log_path.exists() or len(starts := log_path.read_text().splitlines()) < 2:
                engine.find_process_id()
                engine.start_process()
                await sleep(0.05)
    finally:
        engine.close(is_record_current=False)
    assert [("fp8" in one, "--kv-offloading-size" in one) for one in starts] == [
        (True, True),
        (False, False),
    ]


@pytest.mark.parametrize("is_busy", [False, True])
@run_in_virtual_time(create_managed_home)
async def test_new_cache_setting_restarts_the_engine_after_a_delay(home, is_busy):
    (min_delay_s, max_delay_s), record = CACHE_RESTART_DELAYS_S, home.engine.record
    await home.set_budget(FULL_WATTS, 1)
    record.ready_at = record.loaded_at = home.runtime.get_time()
    home.engine.set_counts(is_busy, is_busy)
    record.kv_cache_bits = 8
    await sleep(min_delay_s + max_delay_s * is_busy)
    assert not home.engine.signals
    for _ in range(int(max_delay_s)):
        if not home.engine.signals:
            await sleep(1)
    assert home.engine.signals[0] == SIGKILL


async def start_stream(home, prompt_tokens, **fields):
    handle = home.router.start_attempt(prompt_tokens=prompt_tokens, time_left_ms=5000, **fields)
    await sleep(0.5)
    home.engine.calls[-1].emit_text()
    return handle


@with_home(engine_keys=SMALL_CACHE)
async def test_request_needs_space_in_the_kv_cache_beside_streams_and_holds(home):
    await start_stream(home, 6000)
    assert isinstance(home.router.reserve(6000), Pull)
    assert isinstance(home.router.reserve(2000), Decline)
    assert isinstance(home.router.reserve(1800), Pull)
    await sleep(3)
    assert isinstance(home.router.reserve(12_000), Decline)
    home.engine.calls[0].finish()
    await sleep(0.1)
    assert isinstance(home.router.reserve(16_000), Pull)


@with_home(engine_keys=SMALL_CACHE)
async def test_new_work_leaves_the_kv_cache_to_a_moved_request_that_waits(home):
    """K2100."""
    for _ in range(2):
        await start_stream(home, 1500)
    assert isinstance(home.router.reserve(14_000, **WAITING_MOVE), Decline)
    await sleep(0.8)
    assert isinstance(home.router.reserve(1000), Decline)
    await sleep(0.3)
    assert isinstance(home.router.reserve(1000), Pull)


@with_home(engine_keys=SMALL_CACHE)
async def test_small_request_passes_a_moved_one_that_waits_for_a_large_stream(home):
    await start_stream(home, 6000)
    assert isinstance(home.router.reserve(14_000, **WAITING_MOVE), Decline)
    assert isinstance(home.router.reserve(4000), Decline)
    assert isinstance(home.router.reserve(1000), Pull)


@with_home(engine_keys=SMALL_CACHE)
async def test_tenant_leaves_the_others_one_slots_kv_cache(home):
    """K2103."""
    assert isinstance(home.router.reserve(7000, tenant_key=1), Pull)
    assert isinstance(home.router.reserve(7000, tenant_key=1), Decline)
    assert isinstance(home.router.reserve(6000, tenant_key=1), Pull)
    assert isinstance(home.router.reserve(200, tenant_key=1), Decline)
    assert isinstance(home.router.reserve(200, tenant_key=2), Pull)


@with_home(engine_keys=SMALL_CACHE)
async def test_long_answer_reserves_twice_its_length(home):
    await start_stream(home, 1000)
    home.engine.calls[0].listener.handle_text("a", 7000)
    assert isinstance(home.router.reserve(3000), Decline)
    assert isinstance(home.router.reserve(2900), Pull)


@with_home(engine_keys=SMALL_CACHE)
async def test_flex_work_gives_up_its_kv_cache(home):
    flex_handle = home.router.reserve(**FLEX).handle
    home.router.grant(flex_handle, prompt_tokens=10_000)
    await sleep(0.5)
    home.engine.calls[0].emit_text()
    await start_stream(home, 1000)
    assert not home.router.get_stop_reasons(flex_handle)
    await start_stream(home, 4000)
    assert home.router.get_stop_reasons(flex_handle) == [StopReason.PREEMPTED]


@with_home(gpu_count=16)
async def test_home_may_have_16_gpus(home):
    home.router.start_attempt(gpu_index=15)
    assert [state.used_slots for state in home.router.get_states()] == [0] * 15 + [1]


@pytest.mark.parametrize("is_taken_before_start", [True, False])
async def test_engine_does_not_run_while_another_process_has_its_port(
    tmp_path, is_taken_before_start
):
    (program := tmp_path / "vllm").write_text("#!/bin/sh\nexec sleep 60\n")
    program.chmod(0o755)
    with socket.socket() as other_server:
        other_server.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{other_server.getsockname()[1]}"
        config = build_engine_config(kind="vllm", program=str(program), url=url, **MANAGED)
        user = pwd.getpwuid(os.geteuid()).pw_name
        node = build_node_config(engines=(config,), state_directory=tmp_path, engine_user=user)
        engine = managed_engine.ManagedEngine(node, config, Runtime())
        if is_taken_before_start:
            other_server.listen()
        engine.start_process()
        assert (engine.find_process_id() is None) == is_taken_before_start
        other_server.listen()
        engine.record.ready_at = Runtime().get_time()  # The other server has passed the check.
        assert engine.find_process_id() is None
        engine.close(is_record_current=False)
    assert b"another process serves" in engine.record.process_error
