"""The calls that an agent left charged. The watchdog releases them as the next agent would.

It writes the agent's fields of the record only while its lock keeps a new agent from starting.
"""

import asyncio
from pathlib import Path

from hearthline.node.engine_record import EngineRecord
from hearthline.node.state_files import exclude_process
from hearthline.node.time_budget import HIDDEN_WORK_TIMEOUT_S, ORPHAN_TIMEOUT_S
from hearthline.node.watchdog.enforcer import WatchedEngine
from hearthline.runtime import Runtime

_POLL_INTERVAL_S = 0.2
_GAUGE_REQUEST_TIMEOUT_S = 1.0


async def release_orphaned_calls(
    engine: WatchedEngine, agent_pid_path: Path, runtime: Runtime
) -> None:
    """Run until cancelled. Calls stay charged while the gauge shows work or times out."""
    record, busy_at = engine.record, runtime.get_time()
    while True:
        await asyncio.sleep(_POLL_INTERVAL_S)
        asked_at, agent_checked_at = runtime.get_time(), record.agent_checked_at
        if not (record.charged_count and _try_record_disconnect(record, agent_pid_path, asked_at)):
            busy_at = asked_at
            continue
        try:
            async with asyncio.timeout(_GAUGE_REQUEST_TIMEOUT_S):
                active_count = await engine.fetch_active_count(2 * _GAUGE_REQUEST_TIMEOUT_S)
        except TimeoutError:
            active_count = 1
        if active_count:
            busy_at = runtime.get_time()
        elif active_count == 0 or asked_at >= busy_at + ORPHAN_TIMEOUT_S:
            with exclude_process(agent_pid_path) as is_excluded:
                if is_excluded and record.agent_checked_at == agent_checked_at:
                    _release_calls(record, asked_at, is_verified=active_count == 0)


def _try_record_disconnect(record: EngineRecord, agent_pid_path: Path, now: float) -> bool:
    """Return whether the agent is gone. Its exit has then cancelled every call."""
    with exclude_process(agent_pid_path) as is_excluded:
        if is_excluded:
            record.uncancelled_count = 0
            record.hidden_work_until = min(record.hidden_work_until, now + HIDDEN_WORK_TIMEOUT_S)
        return is_excluded


def _release_calls(record: EngineRecord, asked_at: float, *, is_verified: bool) -> None:
    if is_verified:
        record.verified_at = max(record.verified_at, asked_at)
    else:
        record.add_unverified_calls(asked_at, record.charged_count)
    record.charged_count, record.cancelled_at = 0, 0.0
