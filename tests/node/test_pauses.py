"""Announced cuts, pauses, quiet hours and a stop all let running streams finish."""

import random
import signal
import time
import urllib.request
from asyncio import sleep

import pytest

from hearthline.config import load_config
from hearthline.node.agent import DRAIN_TIMEOUT_S
from hearthline.node.config import NodeConfig
from hearthline.node.interfaces import Announcement
from hearthline.node.pauses import PAUSED_BY_COMMAND, find_quiet_hours
from hearthline.node.state_files import AGENT_PID_FILE, find_process
from hearthline.node.status import format_status, read_status
from hearthline.protocol.messages import Confirm, Finish, StopReason
from tests.support.commands import run_hearthline
from tests.support.node import IDLE_WATTS, SLOT_WATTS, build_node_config, with_home
from tests.support.waiting import wait_until


async def run_streams(home, duration_s):
    for _ in range(round(duration_s)):
        for call in home.engine.get_open_calls():
            call.emit_text()
        await sleep(1)


@pytest.mark.parametrize(
    ("announcement", "allowed_slots"),
    [
        (Announcement(0, 30), 0),
        (Announcement(IDLE_WATTS + 2 * SLOT_WATTS, 30), 2),
        (Announcement(0, DRAIN_TIMEOUT_S + 1), 4),
    ],
)
@with_home()
async def test_announced_cut_limits_only_new_work(home, announcement, allowed_slots):
    home.router.start_attempt()
    home.panel.announcement = announcement
    await run_streams(home, 10)
    assert home.router.get_states()[0].allowed_slots == allowed_slots
    assert not home.engine.calls[0].is_cancelled
    home.panel.announcement = None
    await sleep(0.3)
    assert home.router.get_states()[0].allowed_slots == 4


@with_home()
async def test_announced_rise_allows_nothing(home):
    home.panel.budget_watts, home.panel.announcement = 0, Announcement(1000, 0)
    await sleep(0.3)
    assert home.router.get_states()[0].allowed_slots == 0


@with_home()
async def test_pause_moves_only_the_streams_that_outlast_the_drain_timeout(home):
    short, long = home.router.start_attempt(), home.router.start_attempt()
    home.agent.set_pause_reason("paused")
    assert home.router.get_states()[0].allowed_slots == 0
    await run_streams(home, DRAIN_TIMEOUT_S - 2)
    home.engine.calls[0].finish()
    await run_streams(home, 3)
    assert home.router.get_messages(short, Finish)
    assert home.router.get_stop_reasons(long) == [StopReason.RECLAIMED]
    home.agent.set_pause_reason(None)
    assert home.router.get_states()[0].allowed_slots == 4


@with_home()
async def test_drain_returns_when_the_last_output_is_confirmed(home):
    home.router.start_attempt("request")
    drain = home.runtime.spawn_task(home.agent.drain())
    await run_streams(home, 5)
    home.agent.set_pause_reason(None)
    home.engine.calls[0].finish()
    await sleep(0.5)
    assert (drain.done(), home.router.get_states()[0].allowed_slots) == (False, 0)
    home.router.deliver(Confirm("request", 1))
    await sleep(0.1)
    assert drain.done()


def test_quiet_hours_cover_their_minutes_and_the_minute_before():
    rng = random.Random(1)
    for _ in range(20):
        start, length = rng.randrange(1440), rng.randrange(1, 1441)
        end = (start + length) % 1440
        time_range = f"{start // 60}:{start % 60:02}-{end // 60:02}:{end % 60:02}"
        minutes = {m for m in range(1440) if find_quiet_hours([time_range], time.gmtime(60 * m))}
        assert minutes == {minute % 1440 for minute in range(start - 1, start + length)}


@pytest.mark.parametrize("time_range", ["22-07", "22:00", "25:00-07:00", "7:00-07:00", "1:60-2:00"])
def test_invalid_quiet_hours_are_refused(time_range):
    with pytest.raises(ValueError, match=f"`quiet_hours` has '{time_range}'"):
        build_node_config(quiet_hours=(time_range,))


def test_agent_survives_a_hangup_and_a_pause_and_finishes_its_stream_on_sigterm(create_cluster):
    cluster = create_cluster(node_count=1, router_count=1)
    config_path = cluster.state_directory / "local-node-0" / "node.toml"
    config = load_config(config_path, NodeConfig)
    agent = find_process(config.state_directory / AGENT_PID_FILE)
    client, messages = (
        cluster.create_client().with_options(max_retries=3),
        [{"role": "user", "content": "Hello"}],
    )
    model = client.models.list().data[0].id

    def run_node_command(name):
        return run_hearthline("node", name, "--config", config_path).stdout

    agent.send_signal(signal.SIGHUP)
    run_node_command("pause")
    wait_until(lambda: PAUSED_BY_COMMAND in format_status(read_status(config)))
    run_node_command("resume")
    wait_until(lambda: "8 allowed" in format_status(read_status(config)))
    stream = client.chat.completions.create(
        model=model, messages=messages, stream=True, extra_body={"fake_output_tokens": 500}
    )
    next(stream)
    update = b'{"next_budget_watts": 0, "next_budget_in_s": 30}'
    urllib.request.urlopen(urllib.request.Request(config.panel_url, update, method="PUT")).close()
    wait_until(lambda: "the panel announces 0 W" in format_status(read_status(config)))
    agent.send_signal(signal.SIGTERM)
    assert [*stream][-1].choices[0].finish_reason == "stop"
    wait_until(lambda: find_process(config.state_directory / AGENT_PID_FILE) is None)
