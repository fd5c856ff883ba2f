"""A home whose configured watts are below its GPU's power limit, with mocks of the drivers."""

import asyncio
import os
import subprocess
import tempfile
from asyncio import sleep
from pathlib import Path
from signal import SIGSTOP
from types import SimpleNamespace

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from hearthline.node.config import NodeConfig, load_node_config
from hearthline.node.engine_record import EngineRecord
from hearthline.node.status import read_status
from hearthline.node.watchdog import gpu_queries, power_limits
from tests.support.expected_failures import expect_failure
from tests.support.node import IDLE_WATTS, SLOT_WATTS, build_node_config
from tests.support.waiting import wait_until
from tests.support.watchdog import with_busy_home

SCRIPT = """#!/bin/sh
case $1 in
    --query-compute-apps=gpu_uuid,pid,used_memory) cat "{directory}/processes" ;;
    --query-gpu=uuid,enforced.power.limit) cat "{directory}/limits" ;;
    *) exit 2 ;;
esac
"""
BUSY_WATTS = 2 * IDLE_WATTS + 3 * SLOT_WATTS


@pytest.fixture
def set_gpus(tmp_path, monkeypatch):
    (program_path := tmp_path / "nvidia-smi").write_text(SCRIPT.format(directory=tmp_path))
    program_path.chmod(0o755)
    monkeypatch.setenv("PATH", f"{tmp_path}:{os.environ['PATH']}")

    def write_replies(**replies):
        for name, text in replies.items():
            (tmp_path / "new").write_text(text)
            (tmp_path / "new").replace(tmp_path / name)

    return write_replies


@pytest.fixture(params=[None, 65534], ids=["own user", "other user"])
def engine_process(request):
    try:
        child = subprocess.Popen(["cat"], stdin=subprocess.PIPE, user=request.param)
    except OSError:
        pytest.skip("changing the user needs root")
    with child:
        yield psutil.Process(child.pid)


@pytest.fixture
def public_directory():
    """Unlike `tmp_path`, another user can read it and its new files."""
    previous_mask = os.umask(0o022)
    with tempfile.TemporaryDirectory() as name:
        (directory := Path(name)).chmod(0o755)
        yield directory
    os.umask(previous_mask)


async def test_limit_is_the_sum_of_the_gpus_of_the_engines_processes(
    set_gpus, tmp_path, monkeypatch
):
    async def wait_for_limit(expected_watts):
        async with asyncio.timeout(60):
            while engine.record.limit_watts != expected_watts:
                await sleep(0.01)

    monkeypatch.setattr(power_limits, "_POLL_INTERVAL_S", 0.01)
    engine = SimpleNamespace(process=psutil.Process(), record=EngineRecord())
    with subprocess.Popen(["cat"], stdin=subprocess.PIPE) as worker:
        rows = [("a", os.getpid(), 9000), ("b", worker.pid, 4000), ("d", worker.pid, 4000)]
        rows += [("c", 1, 9000), ("c", worker.pid, 300)]
        processes = "".join(f"GPU-{name}, {pid}, {size_mib}\n" for name, pid, size_mib in rows)
        limits = "GPU-a, 350.00\nGPU-b, 200.50\nGPU-c, 450.00\nGPU-d, [N/A]\n"
        set_gpus(processes=processes, limits=limits)
        task = asyncio.create_task(power_limits.watch_power_limits(build_node_config(), [engine]))
        await wait_for_limit(550.5)
        (tmp_path / "limits").unlink()
        await sleep(0.2)
        assert engine.record.limit_watts == 550.5
        engine.process = None
        set_gpus(limits="GPU-a, 100.00\nGPU-b, 100.00\n")
        await wait_for_limit(200)
    task.cancel()


@pytest.mark.parametrize(
    ("memory_lines", "limit_file"),
    [
        ("drm-memory-vram:\t{0} KiB\ndrm-resident-vram:\t{0} KiB\n", "power1_cap"),
        ("drm-total-vram0:\t99999 MiB\ndrm-resident-vram0:\t{0} KiB\n", "power1_max"),
        ("drm-resident-system0:\t99999 MiB\ndrm-resident-local0:\t{0} KiB\n", "power1_max"),
    ],
    ids=["amdgpu", "xe", "i915"],
)
def test_limit_of_another_vendors_gpu_comes_from_the_kernel(
    engine_process, public_directory, monkeypatch, memory_lines, limit_file
):
    """It runs on the watchdog's event loop, which refuses some arguments of asyncio's (K2560)."""

    async def read_limit():
        engine = SimpleNamespace(process=engine_process, record=EngineRecord())
        task = asyncio.create_task(power_limits.watch_power_limits(build_node_config(), [engine]))
        async with asyncio.timeout(60):
            while not (engine.record.limit_watts or task.done()):
                await sleep(0.01)
        return task.result() if task.done() else engine.record.limit_watts

    monkeypatch.setattr(gpu_queries, "_PROCESSES_DIRECTORY", public_directory)
    monkeypatch.setattr(gpu_queries, "_DEVICES_DIRECTORY", public_directory)
    descriptor_directory = public_directory / str(engine_process.pid) / "fdinfo"
    descriptor_directory.mkdir(parents=True)
    (descriptor_directory / "0").write_text("pos:\t0\n")
    for index, (size_mib, limit_watts) in enumerate([(9000, 303), (600, 120)], start=1):
        gpu_id = f"0000:0{index}:00.0"
        text = f"pos:\t0\ndrm-pdev:\t{gpu_id}\n" + memory_lines.format(1024 * size_mib)
        (descriptor_directory / str(index)).write_text(text)
        (sensor_directory := public_directory / gpu_id / "hwmon" / "hwmon3").mkdir(parents=True)
        (sensor_directory / limit_file).write_text(f"{limit_watts}000000\n")
    assert uvloop.run(read_limit()) == 303


@pytest.mark.parametrize(("excess_watts", "expected_signals"), [(0, []), (1, [SIGSTOP])])
@with_busy_home
async def test_watchdog_counts_the_limit_instead_of_lower_watts(
    home, excess_watts, expected_signals
):
    home.engine.record.limit_watts = IDLE_WATTS + 3 * SLOT_WATTS + excess_watts
    await home.set_budget(BUSY_WATTS, 3)
    assert home.engine.signals == expected_signals


def test_home_offers_no_slot_while_its_gpus_limit_exceeds_the_budget(set_gpus, create_cluster):
    def enable_watchdog(member_id, config):
        return replace(config, watchdog="spawn") if isinstance(config, NodeConfig) else config

    def count_allowed_slots():
        return read_status(config).gpus[0].allowed_slots

    set_gpus(processes="", limits="")
    cluster = create_cluster(node_count=1, router_count=1, adjust_config=enable_watchdog)
    config = load_node_config(cluster.state_directory / "local-node-0" / "node.toml")
    cluster.set_power("local-node-0", 5000)
    wait_until(count_allowed_slots)
    set_gpus(processes=f"GPU-a, {int(config.engines[0].pid_path.read_text())}, [N/A]\n")
    set_gpus(limits="GPU-a, 5001.00\n")
    wait_until(lambda: not count_allowed_slots())
    cluster.set_power("local-node-0", 5001)
    wait_until(count_allowed_slots)
    assert cluster.create_client().chat.completions.create(
        model=config.engines[0].model, messages=[{"role": "user", "content": "Hi"}], max_tokens=2
    )


@expect_failure("K53: a GPU that reports no limit counts with its configured watts")
@with_busy_home
async def test_engine_with_too_low_watts_and_no_known_limit_stays_within_the_budget(home):
    true_watts = 2 * BUSY_WATTS
    await home.set_budget(true_watts - 1, 3)
    assert home.engine.signals == [SIGSTOP]
