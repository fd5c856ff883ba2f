"""One process of the load generator. It exchanges JSON lines with its parent.

In: a `Job`, the start time, and any line to start the final fetches. Out: `Update`s. The end of
standard input, as when the parent dies, stops it.
"""

import asyncio
import gc
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from hearthline.process import run_process
from hearthline.runtime import Runtime
from hearthline.testbed.history import RequestRecord
from hearthline.testbed.load.client import RetryingClient
from hearthline.testbed.load.http import HttpTransport, Target
from hearthline.testbed.outcomes import get_status, is_clean_800
from hearthline.testbed.record_file import open_record_writer
from hearthline.testbed.workload.bodies import Request, build_body

MAX_LINE_BYTES = 1 << 31
_UPDATE_INTERVAL_S = 0.25


class Job(msgspec.Struct):
    target: Target
    requests: Sequence[Request]
    record_path: str | None = None
    """A file that gets each request's record as soon as its client has finished."""
    fetch_every: int = 1
    """The final fetches read one request in this many."""


class Counts(msgspec.Struct):
    """Finished requests, the warm-up included."""

    completed: int = 0
    failed: int = 0
    busy: int = 0
    streams: int = 0
    streams_within_target: int = 0

    def add_request(self, record: RequestRecord) -> None:
        status = get_status(record)
        setattr(self, status, getattr(self, status) + 1)
        if record.is_interactive_stream:
            self.streams += 1
            self.streams_within_target += is_clean_800(record)


class Update(msgspec.Struct):
    counts: Counts
    is_phase_done: bool = False
    """The phases are start-up, replay and the final fetches."""
    records: Sequence[RequestRecord] = ()


async def _serve_parent() -> None:
    reader = asyncio.StreamReader(MAX_LINE_BYTES)
    await asyncio.get_running_loop().connect_read_pipe(
        lambda: asyncio.StreamReaderProtocol(reader), sys.stdin
    )
    lines: asyncio.Queue[bytes] = asyncio.Queue()
    async with asyncio.TaskGroup() as group:
        job = group.create_task(_run_job(lines))
        async for line in reader:
            lines.put_nowait(line)
        job.cancel()


async def _run_job(lines: asyncio.Queue[bytes]) -> None:
    job = msgspec.json.decode(await lines.get(), type=Job)
    target = job.target
    router_ids = {metro: list(routers) for metro, routers in target.routers.items()}
    client = RetryingClient(HttpTransport(target), router_ids, Runtime(), target.has_request_ids)
    counts = Counts()
    build_body(job.requests[0], target.model, "")  # Builds the text pool before time counts.
    gc.freeze()
    _send_update(Update(counts, is_phase_done=True))

    started_at = float(await lines.get())
    with open_record_writer(Path(job.record_path) if job.record_path else None) as write_record:

        def finish_request(record: RequestRecord) -> None:
            counts.add_request(record)
            write_record(record)

        replay = asyncio.create_task(client.replay(job.requests, started_at, finish_request))
        while not replay.done():
            await asyncio.wait([replay], timeout=_UPDATE_INTERVAL_S)
            _send_update(Update(counts, is_phase_done=replay.done() and not replay.exception()))
            # Records only accumulate. A collection that visited them would pause for 100 ms.
            gc.collect()
            gc.freeze()
    records = replay.result()

    await lines.get()
    await client.fetch_again(records[:: job.fetch_every])
    _send_update(Update(counts, is_phase_done=True, records=records))


def _send_update(update: Update) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(update) + b"\n")
    sys.stdout.buffer.flush()


if __name__ == "__main__":
    run_process(_serve_parent())
