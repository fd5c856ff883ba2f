"""`hearthline fake-engine` as a process, under the signals that a watchdog sends."""

import asyncio
import json
import signal
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest

from hearthline.testbed.fake_engine.run_log import MAX_TIMER_DELAY_S, TICK_INTERVAL_S, read_runs
from tests.support.fake_engine import get_stats, open_chat, wait_for_stat

COMMAND = [sys.executable, "-m", "hearthline", "fake-engine"]
TOKENS_PER_S = 400


@pytest.fixture
async def engine(tmp_path):
    """An engine process that is decoding one long run."""
    config_path = tmp_path / "engine.toml"
    config_path.write_text('log_path = "engine.jsonl"\npid_path = "engine.pid"\n')
    flags = ["--listen=127.0.0.1:0", f"--decode-tokens-per-s={TOKENS_PER_S}"]
    command = [*COMMAND, f"--config={config_path}", *flags]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        try:
            url = json.loads(process.stderr.readline())["url"]
            _, writer = await open_chat(url, stream=True, fake_output_tokens=30_000)
            await wait_for_stat(url, "tokens", 100)
            yield SimpleNamespace(process=process, url=url, log_path=tmp_path / "engine.jsonl")
            writer.close()
        finally:
            process.kill()


async def test_suspension_shows_in_the_log_and_causes_no_burst(engine):
    engine.process.send_signal(signal.SIGSTOP)
    stopped_at = time.time()
    await asyncio.sleep(1.0)
    resumed_at = time.time()
    engine.process.send_signal(signal.SIGCONT)
    await wait_for_stat(engine.url, "tokens", (await get_stats(engine.url))["tokens"] + 100)
    engine.process.terminate()
    assert engine.process.wait() == 0
    (run,) = read_runs(engine.log_path)
    running_s = run.stop.time_s - run.start.time_s - (resumed_at - stopped_at)
    assert run.stop.token_count <= (running_s + MAX_TIMER_DELAY_S) * TOKENS_PER_S
    middle_s = (stopped_at + resumed_at) / 2
    assert not any(since_s < middle_s < until_s for since_s, until_s in run.intervals)
    assert run.intervals[0][0] < stopped_at
    assert run.intervals[-1][1] > resumed_at


async def test_token_rate_does_not_drift_with_timer_granularity(engine):
    """A step of 2.5 ms is no multiple of the loop's 1 ms timers."""
    await wait_for_stat(engine.url, "tokens", 400)
    engine.process.terminate()
    engine.process.wait()
    (run,) = read_runs(engine.log_path)
    computing_s = sum(until_s - since_s for since_s, until_s in run.intervals)
    assert run.stop.token_count == pytest.approx(computing_s * TOKENS_PER_S, rel=0.1)


async def test_log_survives_sigkill(engine, tmp_path):
    assert int((tmp_path / "engine.pid").read_text()) == engine.process.pid
    engine.process.kill()
    engine.process.wait()
    (run,) = read_runs(engine.log_path)
    assert run.stop is None
    assert run.start.time_s + TICK_INTERVAL_S / 2 < run.intervals[-1][1] < time.time()


def test_invalid_flag_value_is_named():
    result = subprocess.run([*COMMAND, "--slots=0"], capture_output=True, text=True)
    assert result.returncode == 2
    assert "$.slots" in result.stderr
