"""The power limits of the engines' NVIDIA GPUs, which bound their draw whatever the file says."""

import asyncio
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
            processes = await _query_numbers("--query-compute-apps=gpu_uuid,pid")
            limits = dict(await _query_numbers("--query-gpu=uuid,enforced.power.limit"))
        except OSError as error:
            if last_error != (last_error := repr(error)):
                _logger.warning("cannot read the GPUs' power limits", extra={"error": last_error})
        else:
            for index, engine in enumerate(engines):
                process_ids = _list_process_ids(engine)
                used_ids = {gpu_id for gpu_id, process_id in processes if process_id in process_ids}
                gpu_ids[index] = used_ids or gpu_ids[index]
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


def _list_process_ids(engine: EngineProcess) -> set[int]:
    with contextlib.suppress(psutil.Error):
        if process := engine.process:
            return {each.pid for each in (process, *process.children(recursive=True))}
    return set()


async def _query_numbers(query: str) -> list[tuple[str, float]]:
    """Return each row's GPU and number, or raise `OSError`. Rows such as `[N/A]` are left out."""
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
    rows = (line.partition(", ") for line in output.decode(errors="replace").splitlines())
    return [(name, float(text)) for name, _, text in rows if text.replace(".", "", 1).isdecimal()]
