"""Deletes beside the jobs that erase outcomes and files, in virtual time."""

import asyncio
import random

from hearthline.archive import janitor
from hearthline.archive.archive import Archive
from hearthline.archive.markers import request_erasure
from hearthline.archive.segments import plan_segments
from hearthline.jobs import JobRunner, process_items
from hearthline.journal.state import JournalState
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.router.batches import ids
from hearthline.router.batches.cleaner import BatchCleaner, pace_cleaner
from hearthline.router.batches.operations import Operations
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.records import MAX_RETENTION_S, FileRecord, PartId, Parts
from hearthline.router.batches.store import BatchStore
from hearthline.router.config import BatchLimits
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.maintenance import ERASURE_INTERVAL_S
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.records import build_id
from tests.support.virtual_loop import VirtualLoop

_SEGMENT_RECORD_COUNT = 600
"""Two seconds of a metro's outcomes."""
_DRAIN_TIMEOUT_S = 120
_MAX_RUNNING_CALLS = 256
"""As in `S3ObjectStore`."""


class _LossyStore(MemoryObjectStore):
    """Answers in 20 to 150 ms, unless the reply is lost.

    Half of those calls fail at once. The rest are repeated after 2 s, as `S3ObjectStore` does.
    """

    def __init__(self, database, loss_probability):
        super().__init__(database)
        self.finished_at = {}
        self._loss_probability, self._rng = loss_probability, random.Random(0)
        self._slots = asyncio.Semaphore(_MAX_RUNNING_CALLS)

    async def _run_call(self, operation, path, apply):
        async with self._slots:
            await asyncio.sleep(self._rng.uniform(0.02, 0.15))
        result = apply()
        if operation == "delete":
            self.finished_at.setdefault(path, asyncio.get_running_loop().time())
        if (draw := self._rng.random()) >= self._loss_probability:
            return result
        if draw < self._loss_probability / 2:
            raise ObjectStoreUnavailableError("the reply was lost")
        await asyncio.sleep(2)
        return await self._run_call(operation, path, apply)


def measure_erasure(rate, duration_s, loss_probability):
    """Return the time from each delete until its erasure has ended, for those that have."""

    async def run():
        loop, archive = asyncio.get_running_loop(), Archive(MemoryObjectStore(), "denver")
        request_ids = [build_id(index * 1000 // 300) for index in range(rate * duration_s)]
        for start in range(0, len(request_ids), _SEGMENT_RECORD_COUNT):
            values = dict.fromkeys(request_ids[start : start + _SEGMENT_RECORD_COUNT], b"secret")
            (segment,) = plan_segments([(key, 6, 10**6) for key in values], start)
            await archive.segments.create_segment(segment, values)
            await archive.index.add_locations(dict(segment.iterate_locations()), 10**6)
        random.Random(0).shuffle(request_ids)
        objects, deleted_at = _LossyStore(archive.objects.database, loss_probability), {}

        def run_pass():
            return janitor.erase_deleted_outcomes(Archive(objects, "denver"), "denver", 0.0, None)

        runner = JobRunner(loop.time, lambda delay_s: delay_s, lambda: True)
        job = asyncio.create_task(runner.run_job("erasure", run_pass, ERASURE_INTERVAL_S))
        for start in range(0, len(request_ids), rate):
            for request_id in request_ids[start : start + rate]:
                await request_erasure(archive.objects, request_id)
                deleted_at[request_id] = loop.time()
            await asyncio.sleep(1)
        await asyncio.sleep(_DRAIN_TIMEOUT_S)
        job.cancel()
        if len(objects.finished_at) == len(request_ids):
            assert not any(b"secret" in each.data for each in objects.database.objects.values())
        return [at - deleted_at[path.split("/")[-1]] for path, at in objects.finished_at.items()]

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(run())


class ClockedStore(BatchStore):
    def __init__(self, objects):
        super().__init__(objects, None, JournalState())
        self._archive_name = "denver"

    async def read_time_s(self):
        return asyncio.get_running_loop().time()


def measure_file_erasure(file_count, loss_probability, *, is_expiry):
    """Return the time until each file's data is gone, or at least ten minutes.

    The files of one tenant expire in the same second, or its client deletes 256 at a time and does
    not retry. A delete's time begins with its call.
    """

    async def run():
        loop, direct_objects = asyncio.get_running_loop(), MemoryObjectStore()
        direct_store, expires_s = ClockedStore(direct_objects), 1 if is_expiry else MAX_RETENTION_S
        data_keys = [f"{index:016x}{ids.FileKind.INPUT}" for index in range(file_count)]
        file_keys = [ids.format_file_key(0, each, 6) for each in data_keys]
        for data_key, file_key in zip(data_keys, file_keys, strict=True):
            await direct_store.write_part("acme", data_key, PartId(0, 0), b"secret")
            await direct_store.create_file("acme", FileRecord(file_key, "", Parts(6), 1, expires_s))
        objects = _LossyStore(direct_objects.database, loss_probability)
        # Other routers than the one with the job take the deletes.
        client_objects = _LossyStore(direct_objects.database, loss_probability)
        client_objects.finished_at = objects.finished_at
        operations = Operations(ClockedStore(client_objects), None, None, BatchLimits(1), id, dict)
        due_at = dict.fromkeys(data_keys, 1.0) if is_expiry else {}

        async def delete_file(file_key):
            due_at[ids.parse_data_key(file_key)] = loop.time()
            await operations.delete_file("acme", file_key)

        runner = JobRunner(loop.time, lambda delay_s: delay_s, lambda: True)
        paced_objects = pace_cleaner(objects, CpuPacer(LoopLag(), loop.time))
        job = asyncio.create_task(BatchCleaner(ClockedStore(paced_objects)).run(runner))
        failed_keys = await process_items(
            () if is_expiry else file_keys, delete_file, concurrency=256
        )
        for file_key in failed_keys:  # Its client has got an error.
            del due_at[ids.parse_data_key(file_key)]
        paths = {f"batches/denver/data/acme/{key}/0-0": at for key, at in due_at.items()}
        timeout_at = loop.time() + 5 * _DRAIN_TIMEOUT_S
        while loop.time() < timeout_at and not paths.keys() <= objects.finished_at.keys():
            await asyncio.sleep(5)
        job.cancel()
        return [objects.finished_at.get(path, loop.time()) - at for path, at in paths.items()]

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(run())
