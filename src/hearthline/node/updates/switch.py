"""A switch: stop the agent, then the watchdog, and record the installation that they restart with.

The two share memory, so they never run different releases. The lease holds as at any other exit of
theirs (`watchdog.exits`). If the updater dies before the record, the old installation restarts.
"""

import asyncio
import contextlib
import fcntl
import time
from pathlib import Path

import psutil

from hearthline.config import ConfigError
from hearthline.node.agent import DRAIN_TIMEOUT_S, STOPPING_REASON
from hearthline.node.config import NodeConfig
from hearthline.node.state_files import find_process, is_locked
from hearthline.node.status import NodeStatus, read_status
from hearthline.node.updates.launch import Role, get_pid_path
from hearthline.node.updates.state import SWITCH_LOCK_FILE, UpdateState, save_state

_AGENT_EXIT_TIMEOUT_S = DRAIN_TIMEOUT_S + 15.0
_HUNG_AGENT_EXIT_TIMEOUT_S = 5.0
_WATCHDOG_EXIT_TIMEOUT_S = 45.0
_POLL_INTERVAL_S = 0.05


def try_read_status(config: NodeConfig) -> NodeStatus | None:
    try:
        return read_status(config)
    except ConfigError:
        return None


async def switch_installation(config: NodeConfig, directory: Path, state: UpdateState) -> None:
    """Stop the agent and the watchdog, and record `state`.

    After an `OSError`, the old installation restarts.
    """
    with (directory / SWITCH_LOCK_FILE).open("ab") as lock_file:
        await asyncio.to_thread(fcntl.flock, lock_file, fcntl.LOCK_EX)
        status = try_read_status(config)
        # After an updater's death the agent may be draining. A second signal would cut its streams.
        is_stopping = status is not None and status.pause_reason == STOPPING_REASON
        timeout_s = _AGENT_EXIT_TIMEOUT_S if status else _HUNG_AGENT_EXIT_TIMEOUT_S
        await _stop_process(config, "agent", timeout_s, should_signal=not is_stopping)
        await _stop_process(config, "watchdog", _WATCHDOG_EXIT_TIMEOUT_S, should_signal=True)
        await asyncio.to_thread(save_state, directory, state)


async def _stop_process(
    config: NodeConfig, role: Role, timeout_s: float, *, should_signal: bool
) -> None:
    path, kill_at = get_pid_path(config, role), time.monotonic() + timeout_s
    process = find_process(path)
    with contextlib.suppress(psutil.NoSuchProcess):
        if process and should_signal:
            process.terminate()
        while is_locked(path):
            if time.monotonic() > kill_at:
                if not process:
                    raise OSError(f"{path} is locked, and does not name a process")
                process.kill()
            await asyncio.sleep(_POLL_INTERVAL_S)
