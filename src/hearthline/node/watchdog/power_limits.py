"""The power limits of the engines' GPUs, which bound their draw whatever the file says."""

import asyncio
import collections
import contextlib
import logging
from collections.abc import Sequence

import psutil

from hearthline.node.config import NodeConfig
from hearthline.node.power import apply_power_limit
from hearthline.node.watchdog.gpu_queries import GpuUse, list_gpu_queries
from hearthline.node.watchdog.processes import EngineProcess

_POLL_INTERVAL_S = 2.0
_MIN_MODEL_MIB = 1024
_MAX_WATTS = 100_000.0
_logger = logging.getLogger(__name__)


async def watch_power_limits(config: NodeConfig, engines: Sequence[EngineProcess]) -> None:
    """Keep `limit_watts` of each record current, until cancelled. A failed query changes nothing.

    An engine's GPUs are those that its processes use or, while it has none, last used.
    """
    gpu_ids: list[set[str]] = [set() for _ in engines]
    limits: dict[str, float] = {}
    last_errors = dict.fromkeys(list_gpu_queries(), "")
    while last_errors:
        processes, uses = list(map(_list_processes, engines)), []
        for query, last_error in last_errors.items():
            try:
                new_uses, new_limits = await query([each for tree in processes for each in tree])
            except OSError as error:
                last_errors[query] = repr(error)
                if repr(error) != last_error:
                    _logger.warning("cannot read a GPU's power limit", extra={"error": repr(error)})
            else:
                last_errors[query] = ""
                uses += new_uses
                limits |= new_limits
        for index, engine in enumerate(engines):
            gpu_ids[index] = _list_used_gpus(processes[index], uses) or gpu_ids[index]
            if gpu_ids[index] or not any(last_errors.values()):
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


def _list_processes(engine: EngineProcess) -> list[psutil.Process]:
    with contextlib.suppress(psutil.Error):
        if process := engine.process:
            return [process, *process.children(recursive=True)]
    return []


def _list_used_gpus(processes: Sequence[psutil.Process], uses: Sequence[GpuUse]) -> set[str]:
    """Return the GPUs with an engine's model. It may also open a small context on every other."""
    process_ids = {process.pid for process in processes}
    sizes_mib: dict[str, float] = collections.defaultdict(float)
    for use in uses:
        if use.process_id in process_ids:
            sizes_mib[use.gpu_id] += use.size_mib
    large_ids = {gpu_id for gpu_id, size_mib in sizes_mib.items() if size_mib >= _MIN_MODEL_MIB}
    return large_ids or set(sorted(sizes_mib, key=sizes_mib.__getitem__)[-1:])
