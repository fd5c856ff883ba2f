"""The homeowner's ways to keep a home idle: `hearthline node pause`, and quiet hours."""

import asyncio
import time
from collections.abc import Sequence

from hearthline.config import ConfigError
from hearthline.node.agent import DRAIN_TIMEOUT_S, Agent
from hearthline.node.config import DAY_S, NodeConfig, parse_time_range
from hearthline.runtime import Runtime

PAUSED_BY_COMMAND = "paused until `hearthline node resume`"

_PAUSE_FILE = "paused"
_CHECK_INTERVAL_S = 1.0


def set_paused(config: NodeConfig, is_paused: bool) -> None:
    """Create or remove the pause file, which outlives the agent. Raises `ConfigError`."""
    path = config.state_directory / _PAUSE_FILE
    try:
        if is_paused:
            # Not `mkdir`: a directory that root created would be unusable for the agent's user.
            path.touch()
        else:
            path.unlink(missing_ok=True)
    except OSError as error:
        raise ConfigError(f"cannot change {path} in state_directory: {error.strerror}") from error


def find_quiet_hours(quiet_hours: Sequence[str], local_time: time.struct_time) -> str | None:
    """Return the range that includes `local_time` or starts within `DRAIN_TIMEOUT_S` of it."""
    now_s = 3600 * local_time.tm_hour + 60 * local_time.tm_min + local_time.tm_sec
    for time_range in quiet_hours:
        start_s, duration_s = parse_time_range(time_range)
        if (now_s + DRAIN_TIMEOUT_S - start_s) % DAY_S < DRAIN_TIMEOUT_S + duration_s:
            return time_range
    return None


def read_pause_reason(config: NodeConfig, wall_time: float) -> str | None:
    if (config.state_directory / _PAUSE_FILE).exists():
        return PAUSED_BY_COMMAND
    time_range = find_quiet_hours(config.quiet_hours, time.localtime(wall_time))
    return f"quiet hours {time_range}" if time_range else None


async def watch_pauses(agent: Agent, runtime: Runtime) -> None:
    """Keep the agent's pause reason current until cancelled."""
    while True:
        agent.set_pause_reason(read_pause_reason(agent.config, runtime.get_wall_time()))
        await asyncio.sleep(_CHECK_INTERVAL_S)
