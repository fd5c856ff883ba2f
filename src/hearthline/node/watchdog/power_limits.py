"""The power limits of the engines' NVIDIA GPUs, which bound their draw whatever the file says."""

import asyncio
import collections
import contextlib
import logging
import shutil
import subprocess
from collections.abc import Sequence

import psutil

from hearthline.node.config import NodeConfig
from hearthline.node.power import apply_power_limit
from hearthline.node.watchdog.processes import EngineProcess

_PROGRAM = "nvidia-smi"
_POLL_INTERVAL_S = 2.0
_QUERY_TIMEOUT_S = 10.0
_MIN_MODEL_MIB = 1024
_MAX_WATTS = 100_000.0
_logger = logging.getLogger(__name__)


async def watch_power_limits(config: NodeConfig, engines: Sequence[EngineProcess]) -> None:
    """Keep `limit_watts` of each record current, until cancelled. A failed query changes nothing.

    An engine's GPUs are those that its processes use or, while it has none, last used.
    """
    gpu_ids: list[set[str]] = [set() for _ in engines]
    last_error = ""
    while shutil.which(_PROGRAM):
        try:
            processes = await _query_rows("--query-compute-apps=gpu_uuid,pid,used_memory")
            rows = await _query_rows("--query-gpu=uuid,enforced.power.limit")
            limits = {row[0]: _parse_number(row[-1]) for row in rows}
        except OSError as error:
            if last_error != (last_error := repr(error)):
                _logger.warning("cannot read the GPUs' power limits", extra={"error": last_error})
        else:
            for index, engine in enumerate(engines):
                gpu_ids[index] = _list_used_gpus(engine, processes) or gpu_ids[index]
                limit_watts = sum(limits.get(gpu_id, 0.0) for gpu_id in sorted(gpu_ids[index]))
                _record_limit(config, index, engine, min(limit_watts, _MAX_WATTS))
        await asyncio.sleep(_POLL_INTERVAL_S)


def _record_limit(config: NodeConfig, index: int, engine: EngineProcess, watts: float) -> None:
    has_changed, engine.record.limit_watts = watts != engine.record.limit_watts, watts
    configured_watts = config.engines[index].resolve_active_watts()
    active_watts = apply_power_limit(config.engines[index], watts).resolve_active_watts()
    if has_changed and active_watts > configured_watts:
        _logger.warning(
            "the GPU's power limit exceeds idle_watts plus active_watts, and replaces their sum",
            extra={"gpu": index, "limit_watts": watts, "active_watts": configured_watts},
        )


def _list_used_gpus(engine: EngineProcess, processes: list[list[str]]) -> set[str]:
    """Return the GPUs with its model. An engine may also open a small context on every other."""
    process_ids = set()
    with contextlib.suppress(psutil.Error):
        if process := engine.process:
            process_ids = {str(each.pid) for each in (process, *process.children(recursive=True))}
    sizes_mib: dict[str, float] = collections.defaultdict(float)
    for row in processes:
        if row[1] in process_ids:
            sizes_mib[row[0]] += _parse_number(row[-1])
    large_ids = {gpu_id for gpu_id, size_mib in sizes_mib.items() if size_mib >= _MIN_MODEL_MIB}
    return large_ids or set(sorted(sizes_mib, key=sizes_mib.__getitem__)[-1:])


def _parse_number(text: str) -> float:
    """Return 0 for a value such as `[N/A]`."""
    return float(text) if text.replace(".", "", 1).isdecimal() else 0.0


async def _query_rows(query: str) -> list[list[str]]:
    """Return the rows that have a GPU and a value, or raise `OSError`."""
    child = await asyncio.create_subprocess_exec(
        *(_PROGRAM, query, "--format=csv,noheader,nounits"),
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    try:
        output, _ = await asyncio.wait_for(child.communicate(), _QUERY_TIMEOUT_S)
    finally:
        if child.returncode is None:
            child.kill()
    if child.returncode:
        raise OSError(f"{_PROGRAM} {query} exited with status {child.returncode}")
    lines = output.decode(errors="replace").splitlines()
    return [line.split(", ") for line in lines if ", " in line]
