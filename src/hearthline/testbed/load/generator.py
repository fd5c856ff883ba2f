"""The load generator's parent: it splits the requests over worker processes."""

import asyncio
import bisect
import contextlib
import math
import os
import sys
import time
from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec

from hearthline.testbed.history import RequestRecord
from hearthline.testbed.load import worker
from hearthline.testbed.load.http import Target
from hearthline.testbed.load.worker import Counts, Job, Update
from hearthline.testbed.workload.bodies import Request

_TOKENS_PER_WORKER_S = 20_000
"""Keeps a worker near half a core even if every token is a chunk of its own."""
_REQUEST_COST_TOKENS = 20
_PEAK_WINDOW_S = 2
_BURST_WINDOW_MS = 10
_BURST_REQUESTS_PER_WORKER = 50
"""A worker sends about this many in `_BURST_WINDOW_MS`."""
_PROGRESS_INTERVAL_S = 1.0


@dataclass(frozen=True, slots=True)
class Progress:
    elapsed_s: float
    duration_s: float
    offered: int
    counts: Counts


class _Worker:
    def __init__(self, process: asyncio.subprocess.Process) -> None:
        assert process.stdin and process.stdout
        self.counts = Counts()
        self.pid = process.pid
        self._process = process
        self._stdin, self._stdout = process.stdin, process.stdout

    async def run_phase(self, command: object) -> Update:
        """Send `command` and read updates up to the last one of its phase."""
        self._stdin.write(msgspec.json.encode(command) + b"\n")
        while line := await self._stdout.readline():
            update = msgspec.json.decode(line, type=Update)
            self.counts = update.counts
            if update.is_phase_done:
                return update
        raise RuntimeError(f"a load worker exited with status {await self._process.wait()}")

    async def stop(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self._process.communicate()


class LoadGenerator:
    """Enter it, call `replay` and then `fetch_again`. `requests` are in order of arrival."""

    def __init__(
        self,
        requests: Sequence[Request],
        target: Target,
        worker_count: int | None = None,
        record_path: Path | None = None,
        fetch_every: int = 1,
    ) -> None:
        self._fetch_every = fetch_every
        self._record_path = str(record_path) if record_path else None
        self._requests = requests
        self._target = target
        self._worker_count = min(len(requests), worker_count or _count_workers(requests))
        self._workers: list[_Worker] = []

    async def __aenter__(self) -> Self:
        try:
            for _ in range(self._worker_count):
                process = await asyncio.create_subprocess_exec(
                    *(sys.executable, "-m", worker.__name__),
                    stdin=asyncio.subprocess.PIPE,
                    stdout=asyncio.subprocess.PIPE,
                    limit=worker.MAX_LINE_BYTES,
                    start_new_session=True,  # Ctrl-C reaches the parent only.
                )
                self._workers.append(_Worker(process))
            await self._run_phase(
                lambda index: Job(
                    self._target,
                    self._requests[index :: self._worker_count],
                    self._record_path,
                    self._fetch_every,
                )
            )
        except BaseException:
            await self.__aexit__()
            raise
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await asyncio.gather(*(each.stop() for each in self._workers))

    def list_worker_pids(self) -> list[int]:
        return [each.pid for each in self._workers]

    async def replay(
        self, started_at: float, on_progress: Callable[[Progress], object] = lambda progress: None
    ) -> None:
        """Return once every client has an outcome or has given up. `started_at` is a wall time."""
        phase = asyncio.create_task(self._run_phase(lambda index: started_at))
        try:
            while not phase.done():
                await asyncio.wait([phase], timeout=_PROGRESS_INTERVAL_S)
                on_progress(self._get_progress(time.time() - started_at))
            phase.result()
        finally:
            phase.cancel()

    async def fetch_again(self) -> list[RequestRecord]:
        """Fetch every acknowledged request by ID, and return the records of all requests."""
        updates = await self._run_phase(lambda index: None)
        records = [record for update in updates for record in update.records]
        return sorted(records, key=lambda record: record.scheduled_at)

    async def _run_phase(self, create_command: Callable[[int], object]) -> list[Update]:
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(each.run_phase(create_command(index)))
                for index, each in enumerate(self._workers)
            ]
        return [task.result() for task in tasks]

    def _get_progress(self, elapsed_s: float) -> Progress:
        columns = zip(
            *(msgspec.structs.astuple(each.counts) for each in self._workers), strict=True
        )
        return Progress(
            elapsed_s=elapsed_s,
            duration_s=self._requests[-1].row.arrival_ms / 1000,
            offered=bisect.bisect(
                self._requests, elapsed_s * 1000, key=lambda request: request.row.arrival_ms
            ),
            counts=Counts(*map(sum, columns)),
        )


def _count_workers(requests: Sequence[Request]) -> int:
    """Return enough workers for the peak token rate and burst, on at most half of the cores."""
    tokens_by_window: dict[float, int] = {}
    for request in requests:
        row = request.row
        window = row.arrival_ms // (_PEAK_WINDOW_S * 1000)
        cost = _REQUEST_COST_TOKENS + row.output_tokens * row.is_streaming
        tokens_by_window[window] = tokens_by_window.get(window, 0) + cost
    peak_tokens_per_s = max(tokens_by_window.values()) / _PEAK_WINDOW_S
    burst_size = max(Counter(r.row.arrival_ms // _BURST_WINDOW_MS for r in requests).values())
    worker_count = math.ceil(
        max(peak_tokens_per_s / _TOKENS_PER_WORKER_S, burst_size / _BURST_REQUESTS_PER_WORKER)
    )
    return max(1, min(worker_count, len(os.sched_getaffinity(0)) // 2))
