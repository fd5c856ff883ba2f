"""Which processes use which GPUs, and those GPUs' power limits, from each vendor's driver.

Each query runs in a child process, so a driver that hangs cannot block the watchdog.
"""

import asyncio
import contextlib
import os
import re
import shutil
import subprocess
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import NamedTuple, TypeAlias

import psutil

_NVIDIA_PROGRAM = "nvidia-smi"
_QUERY_TIMEOUT_S = 10.0
_PROCESSES_DIRECTORY = Path("/proc")
_DEVICES_DIRECTORY = Path("/sys/bus/pci/devices")
_LIMIT_FILES = ("power1_cap", "power1_max")
"""AMD's and Intel's, in microwatts."""
_DRM_LINE = re.compile(
    r"(?P<file>.*/(?P<process_id>\d+)/fdinfo/\d+):drm-(pdev:\s*(?P<gpu_id>[\da-f:.]+)"
    r"|(memory|resident)-(vram|local)\d*:\s*(?P<size>\d+) (?P<unit>KiB|MiB))"
)


class GpuUse(NamedTuple):
    gpu_id: str
    process_id: int
    size_mib: float


GpuReport: TypeAlias = tuple[list[GpuUse], dict[str, float]]
"""The uses, and the limits in watts by GPU."""
GpuQuery: TypeAlias = Callable[[Sequence[psutil.Process]], Awaitable[GpuReport]]
"""Covers at least the given processes, or raises `OSError`."""


def list_gpu_queries() -> list[GpuQuery]:
    queries: list[GpuQuery] = [_query_nvidia] if shutil.which(_NVIDIA_PROGRAM) else []
    return queries + [_query_drm] * bool(_list_limit_paths("*"))


async def _query_nvidia(processes: Sequence[psutil.Process]) -> GpuReport:
    async def query_rows(query: str) -> list[list[str]]:
        lines = await _run_program(_NVIDIA_PROGRAM, query, "--format=csv,noheader,nounits")
        return [line.split(", ") for line in lines if ", " in line]

    rows = await query_rows("--query-compute-apps=gpu_uuid,pid,used_memory")
    uses = [GpuUse(row[0], int(_parse_number(row[1])), _parse_number(row[-1])) for row in rows]
    rows = await query_rows("--query-gpu=uuid,enforced.power.limit")
    return uses, {row[0]: _parse_number(row[-1]) for row in rows}


async def _query_drm(processes: Sequence[psutil.Process]) -> GpuReport:
    """Read the kernel's DRM client usage stats, and the hwmon files of the GPUs in them."""
    uses, limits = [], {}
    for process in processes:
        with contextlib.suppress(psutil.NoSuchProcess):
            uses += await _list_drm_uses(process)
    for gpu_id in {use.gpu_id for use in uses}:
        if paths := _list_limit_paths(gpu_id):
            lines = await _run_program("cat", *map(str, paths), max_status=1)
            limits[gpu_id] = max(map(_parse_number, lines), default=0.0) / 1e6
    return uses, limits


async def _list_drm_uses(process: psutil.Process) -> list[GpuUse]:
    """Only a process's own user can read its descriptors without `CAP_SYS_PTRACE`."""
    user_id, group_id = process.uids().real, process.gids().real
    directory = _PROCESSES_DIRECTORY / str(process.pid) / "fdinfo"
    command = ["grep", "-r", "^drm-", str(directory)]
    if user_id != os.geteuid():  # uvloop cannot start a process as another user.
        command[:0] = "setpriv", f"--reuid={user_id}", f"--regid={group_id}", "--keep-groups"
    lines = await _run_program(*command, max_status=2)
    matches = [match for line in lines if (match := _DRM_LINE.fullmatch(line))]
    gpu_ids = {match["file"]: match["gpu_id"] for match in matches if match["gpu_id"]}
    sizes_mib = {
        match["file"]: int(match["size"]) / (1024 if match["unit"] == "KiB" else 1)
        for match in matches
        if match["size"] and match["file"] in gpu_ids
    }
    return [GpuUse(gpu_ids[file], process.pid, size) for file, size in sizes_mib.items()]


def _list_limit_paths(gpu_pattern: str) -> list[Path]:
    patterns = (f"{gpu_pattern}/hwmon/*/{name}" for name in _LIMIT_FILES)
    return [path for pattern in patterns for path in _DEVICES_DIRECTORY.glob(pattern)]


def _parse_number(text: str) -> float:
    """Return 0 for a value such as `[N/A]`."""
    return float(text) if text.replace(".", "", 1).isdecimal() else 0.0


async def _run_program(*command: str, max_status: int = 0) -> list[str]:
    """Return the lines of its output, or raise `OSError`."""
    child = await asyncio.create_subprocess_exec(
        *command,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    try:
        output, _ = await asyncio.wait_for(child.communicate(), _QUERY_TIMEOUT_S)
    finally:
        if child.returncode is None:
            child.kill()
    if child.returncode not in range(max_status + 1):
        raise OSError(f"{command[0]} {command[1]} exited with status {child.returncode}")
    return output.decode(errors="replace").splitlines()
