"""The watchdog and the calls of an agent that is gone, in virtual time."""

import math
from asyncio import sleep
from signal import SIGCONT, SIGKILL, SIGSTOP

import pytest

from hearthline.node.state_files import lock_pid_file
from hearthline.node.watchdog.orphaned_calls import release_orphaned_calls
from tests.support.node import FULL_WATTS
from tests.support.watchdog import with_busy_home


def start_release(home, pid_path, active_count):
    """The gauge fails if `active_count` is None, and times out if it is infinite."""

    async def fetch_active_count(timeout_s):
        await sleep(timeout_s if active_count == math.inf else 0.001)
        return None if active_count == math.inf else active_count

    home.is_agent_alive, home.engine.fetch_active_count = False, fetch_active_count
    home.runtime.spawn_task(release_orphaned_calls(home.engine, pid_path, home.runtime))


@pytest.mark.parametrize(
    ("active_count", "cut_delay_s", "expected_signals"),
    [
        (None, 0, [SIGSTOP, SIGCONT]),
        (None, 130, [SIGSTOP, SIGCONT]),
        (0, 0, [SIGSTOP, SIGCONT]),
        (0, 130, []),
        (1, 130, [SIGSTOP, SIGKILL]),
        (math.inf, 130, [SIGSTOP, SIGCONT, SIGKILL]),
    ],
)
@with_busy_home
async def test_cut_after_an_exit_in_a_prefill_kills_only_a_busy_engine(
    home, tmp_path, active_count, cut_delay_s, expected_signals
):
    (tmp_path / "agent.pid").touch()
    home.engine.record.hidden_work_until = math.inf
    start_release(home, tmp_path / "agent.pid", active_count)
    await sleep(cut_delay_s)
    await home.set_budget(0, 2.9)
    assert home.engine.signals == expected_signals[:1]
    await home.set_budget(FULL_WATTS, 10)
    assert home.engine.signals == expected_signals


@pytest.mark.parametrize("is_file_deleted", [False, True])
@with_busy_home
async def test_calls_of_a_live_agent_stay_charged(home, tmp_path, is_file_deleted):
    with lock_pid_file(pid_path := tmp_path / "agent.pid"):
        if is_file_deleted:
            pid_path.unlink()
        start_release(home, pid_path, 0)
        await sleep(10)
    assert home.engine.record.charged_count == home.engine.record.uncancelled_count == 3
