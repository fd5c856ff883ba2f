"""A steady rate of deletes beside the erasure job, in virtual time."""

import asyncio
import random

from hearthline.archive import janitor
from hearthline.archive.archive import Archive
from hearthline.archive.markers import request_erasure
from hearthline.archive.segments import plan_segments
from hearthline.jobs import JobRunner
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.router.maintenance import ERASURE_INTERVAL_S
from hearthline.testbed.simulator.objects import MemoryObjectStore
from tests.support.records import build_id
from tests.support.virtual_loop import VirtualLoop

_SEGMENT_RECORD_COUNT = 600
"""Two seconds of a metro's outcomes."""
_DRAIN_TIMEOUT_S = 120


class _LossyStore(MemoryObjectStore):
    """Answers in 20 to 150 ms, unless the reply is lost.

    Half of those calls fail at once. The rest are repeated after 2 s, as `S3ObjectStore` does.
    """

    def __init__(self, database, loss_probability):
        super().__init__(database)
        self.finished_at = {}
        self._loss_probability, self._rng = loss_probability, random.Random(0)

    async def _run_call(self, operation, path, apply):
        await asyncio.sleep(self._rng.uniform(0.02, 0.15))
        result = apply()
        if operation == "delete":
            self.finished_at.setdefault(path.rpartition("/")[2], asyncio.get_running_loop().time())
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
        return [time_s - deleted_at[key] for key, time_s in objects.finished_at.items()]

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(run())
