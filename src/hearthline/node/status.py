"""The status file that the agent updates each second, and its rendering for the homeowner."""

import asyncio
import contextlib
import math
import os
import time
from collections.abc import Sequence
from typing import BinaryIO

import msgspec

from hearthline.config import ConfigError
from hearthline.node.agent import Agent
from hearthline.node.config import NodeConfig
from hearthline.node.engine_record import WAITING_FOR_POWER
from hearthline.node.engines.ollama.adapter import UNLOADED_MODEL_ERROR
from hearthline.node.power import compute_draw_watts
from hearthline.node.scheduling.gpu import Gpu
from hearthline.node.state_files import (
    AGENT_PID_FILE,
    GUARD_PID_FILE,
    OLD_GUARD_PID_FILE,
    find_process,
    is_locked,
    open_state_file,
)
from hearthline.node.tracked_engine import TrackedEngine
from hearthline.runtime import Runtime

_STATUS_FILE = "status.json"
_UPDATE_INTERVAL_S = 1.0
MAX_STATUS_AGE_S = 5.0
_FAILING_CALLS = "its calls fail or hang"


class GpuStatus(msgspec.Struct):
    model: str
    slots: int
    allowed_slots: int
    used_slots: int
    started_count: int
    prefill_tokens_per_s: int
    decode_tokens_per_s: int
    unavailable_reason: str | None
    has_failed: bool = False
    cache_tokens: int = 0
    """The learned size of the engine's prefix cache, or 0 before the first eviction."""
    completed_count: int = 0


class NodeStatus(msgspec.Struct):
    node_id: str
    updated_at: float
    budget_watts: float | None
    """None if the lease has lapsed."""
    draw_watts: float
    watchdog: str
    gpus: list[GpuStatus]
    linked_routers: list[str]
    link_errors: dict[str, str]
    pause_reason: str | None = None
    announced_watts: float | None = None
    profile: str = ""


async def publish_status(agent: Agent, engines: Sequence[TrackedEngine], runtime: Runtime) -> None:
    """Update the status file until cancelled."""
    # One write in place, padded with spaces: replacing the file would flush it to disk each time.
    with await _open_status_file(agent.config) as file:
        size_bytes = os.fstat(file.fileno()).st_size
        while True:
            content = msgspec.json.encode(_build_status(agent, engines, runtime))
            size_bytes = max(size_bytes, len(content))
            with contextlib.suppress(OSError):  # The disk may be full.
                os.pwrite(file.fileno(), content.ljust(size_bytes), 0)
            await asyncio.sleep(_UPDATE_INTERVAL_S)


async def _open_status_file(config: NodeConfig) -> BinaryIO:
    while True:
        with contextlib.suppress(ConfigError):  # The disk may have no free inode.
            return open_state_file(config.state_directory / _STATUS_FILE)
        await asyncio.sleep(_UPDATE_INTERVAL_S)


def read_status(config: NodeConfig) -> NodeStatus:
    """Return the running agent's status, or raise `ConfigError`."""
    directory = config.state_directory
    if not is_locked(directory / AGENT_PID_FILE):
        message = f"no agent of this user is running with the state_directory {directory}"
        for name in (GUARD_PID_FILE, OLD_GUARD_PID_FILE):
            if guard := find_process(directory / name):
                message += f"; a guard keeps an engine under the lease, until `kill {guard.pid}`"
        raise ConfigError(message)
    try:
        status = msgspec.json.decode((directory / _STATUS_FILE).read_bytes(), type=NodeStatus)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot read {directory / _STATUS_FILE}: {error}") from error
    if (age_s := time.time() - status.updated_at) > MAX_STATUS_AGE_S:
        raise ConfigError(f"the agent has not updated its status for {age_s:.0f} s")
    return status


def format_status(status: NodeStatus) -> str:
    lease = "lapsed: the panel does not answer"
    if status.budget_watts is not None:
        lease = f"{status.budget_watts:g} W"
    if status.announced_watts is not None:
        lease += f"; the panel announces {status.announced_watts:g} W"
    rows = [
        ("Home", status.node_id),
        ("Lease", lease),
        ("Draw", f"{status.draw_watts:g} W (estimated)"),
        ("Watchdog", status.watchdog),
    ]
    if status.profile:
        rows.append(("Profile", status.profile))
    if status.pause_reason:
        rows.append(("Paused", status.pause_reason))
    for index, gpu in enumerate(status.gpus):
        load = f"{gpu.used_slots} of {gpu.slots} slots in use, {gpu.allowed_slots} allowed"
        rates = f"prefill {gpu.prefill_tokens_per_s}, decode {gpu.decode_tokens_per_s} tokens/s"
        rows.append((f"GPU {index}", f"{gpu.model}: {load}; {gpu.started_count} started; {rates}"))
        if gpu.unavailable_reason:
            rows.append(("", f"unavailable: {gpu.unavailable_reason}"))
    rows.append(("Links", ", ".join(status.linked_routers) or "none"))
    rows += [("", f"{address}: {error}") for address, error in status.link_errors.items()]
    return "\n".join(f"{label:<10}{text}" for label, text in rows)


def _has_engine_failed(engine: TrackedEngine, *, is_paused: bool) -> bool:
    """Return whether the engine has a failure of its own.

    No engine starts or loads its model without power, or during a pause.
    """
    failure = engine.get_failure()
    if failure is None or failure.endswith(WAITING_FOR_POWER):
        return False
    return not (is_paused and failure.endswith(UNLOADED_MODEL_ERROR))


def _describe_blocking_calls(gpu: Gpu, now: float) -> str | None:
    if gpu.is_available(now):
        return None
    if gpu.is_ending_cancelled_prefill(now):
        return "the engine is finishing a cancelled prefill"
    return _FAILING_CALLS


def _build_status(agent: Agent, engines: Sequence[TrackedEngine], runtime: Runtime) -> NodeStatus:
    config, now = agent.config, runtime.get_time()
    states = agent.ledger.get_states(now)
    gpus = [
        GpuStatus(
            gpu.config.model,
            gpu.config.slots,
            state.allowed_slots,
            state.used_slots + state.flex_slots,
            gpu.started_count,
            state.prefill_tokens_per_s,
            state.decode_tokens_per_s,
            engine.get_unavailable_reason() or _describe_blocking_calls(gpu, now),
            has_failed=_has_engine_failed(engine, is_paused=bool(agent.pause_reason))
            or (gpu.is_healthy and _describe_blocking_calls(gpu, now) == _FAILING_CALLS),
            cache_tokens=state.cache_tokens,
            completed_count=gpu.completed_count,
        )
        for gpu, state, engine in zip(agent.ledger.gpus, states, engines, strict=True)
    ]
    peers = [connection.link.peer for connection in agent.links.connections.values()]
    return NodeStatus(
        config.node_id,
        runtime.get_wall_time(),
        agent.lease.get_newest_watts(now) if agent.lease.is_in_force(now) else None,
        compute_draw_watts(config.engines, [gpu.calls.charged_count for gpu in agent.ledger.gpus]),
        config.watchdog,
        gpus,
        sorted(f"{peer.metro}/{peer.name}" for peer in peers),
        agent.links.errors,
        agent.pause_reason,
        agent.ledger.announced_watts if agent.ledger.announced_watts < math.inf else None,
        config.profile,
    )
