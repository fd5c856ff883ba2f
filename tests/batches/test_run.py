"""Feeders that are killed, paused and duplicated at random, on a simulated object store."""

import asyncio
import contextlib
import json
from unittest.mock import AsyncMock

import pytest

from hearthline.journal.state import JournalState
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router.batches import ids
from hearthline.router.batches.cleaner import BatchCleaner
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.input_blocks import BlockCache
from hearthline.router.batches.operations import BatchRequest, Operations, PartQuery
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.records import COMPLETION_WINDOW_S, MAX_RETENTION_S, Status
from hearthline.router.batches.results import LineResponse
from hearthline.router.batches.run import BatchRun, RunContext
from hearthline.router.batches.runner import InvalidKeyError
from hearthline.router.batches.store import BatchStore
from hearthline.router.batches.uploads import FileWriter
from hearthline.router.batches.window import LineMemory, Window
from hearthline.router.config import BatchLimits
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.memory_budget import MemoryBudget
from hearthline.router.tenant_slots import TenantSlots
from hearthline.storage_errors import DamagedDataError, OutageError
from hearthline.testbed.simulator.network import Host
from hearthline.testbed.simulator.objects import (
    MemoryObjectStore,
    SimulatedObjectService,
    SimulatedObjectStore,
)
from hearthline.testbed.simulator.scheduler import Process, Scheduler
from tests.support.batches import CHAT_PATH, build_line, encode_lines

TENANT, LINE_COUNT = "tenant", 150


class ClockedStore(BatchStore):
    def __init__(self, objects, world):
        super().__init__(objects, None, JournalState())
        self._archive_name, self._world = "metro", world

    async def read_time_s(self):
        return self._world.scheduler.now + self._world.skipped_s


class World:
    """It is also the feeders' `LineRunner`."""

    def __init__(self, seed):
        self.scheduler = Scheduler(seed)
        self.rng = self.scheduler.create_rng("test")
        self.service = SimulatedObjectService(self.scheduler)
        self.store = ClockedStore(MemoryObjectStore(self.service.database), self)
        self.runtime = self.scheduler.main_process.runtime
        self.operations = Operations(self.store, None, self.runtime, BatchLimits(100), print, dict)
        self.skipped_s = 0
        self.is_key_revoked = False
        self.billed_ids = set()
        self.feeders = []

    def resolve_model(self, name):
        return name

    def get_window(self, source, model, requirements):
        return Window(lambda: {"metro": 8}, lambda: self.scheduler.now)

    async def run_line(self, source, body, slot, resize_line):
        await asyncio.sleep(self.rng.random())
        if self.is_key_revoked:
            raise InvalidKeyError(source.key.key_hash)
        slot.record_acceptance()
        await asyncio.sleep(self.rng.random())
        request_id, body_text = self.rng.randbytes(8).hex(), body
        if json.loads(body)["fake_output_tokens"] == 0:
            return LineResponse(400, request_id, body_text)
        return LineResponse(
            200, request_id, body_text, b'{"prompt_tokens":1,"completion_tokens":2}'
        )

    async def commit_receipt(self, source, request_id):
        await asyncio.sleep(self.rng.random())
        if self.rng.random() < 0.9:
            self.billed_ids.add(request_id)
        return request_id in self.billed_ids

    async def upload_file(self, content):
        writer = FileWriter(TENANT, self.store, self.operations, self.runtime)
        await writer.write_data(content)
        return await writer.commit_file("input.jsonl", 3600)

    async def create_batch(self, lines):
        file = await self.upload_file(encode_lines(lines))
        request = BatchRequest(
            file.key, CHAT_PATH, None, 7200, KeyProof("hash", b"signature"), 64 * "a"
        )
        return await self.operations.create_batch(TENANT, request)

    def start_feeder(self, queued):
        self.feeders.append(process := Process(self.scheduler, "feeder"))
        store = ClockedStore(SimulatedObjectStore(self.service, Host("a", metro=""), process), self)
        pacer = CpuPacer(LoopLag(), process.time)
        slots = TenantSlots(1, 1)
        context = RunContext(
            "metro",
            process.runtime,
            None,
            store,
            self,
            LineMemory(MemoryBudget(256 << 20)),
            pacer,
            pacer,
            slots,
            slots,
            BlockCache(),
        )

        async def run_batch():
            with contextlib.suppress(OutageError):
                await BatchRun(context, queued).run()

        process.start_task(run_batch())

    async def read_rows(self, file_key):
        parts = (await self.operations.read_file(TENANT, file_key)).parts
        queries = [PartQuery(file_key, part_id) for part_id in parts.iterate_ids()]
        content = b"".join([await self.operations.read_part(TENANT, each) for each in queries])
        assert len(content) == parts.size_bytes == ids.parse_size_bytes(file_key)
        return list(map(json.loads, content.splitlines()))

    async def run_cleaner(self):
        for _ in range(2):
            await BatchCleaner(self.store).run_checks()

    def list_paths(self, directory=""):
        return [
            p for p in self.service.database.objects if p.startswith(f"batches/metro/{directory}")
        ]


async def run_faults(world, batch, ending):
    rng, ending_at = world.rng, world.scheduler.now + world.rng.uniform(-4, 12)
    world.service.fault_probability = rng.choice((0, 0.1))
    while queue := await world.store.list_queue():
        if world.feeders:
            rng.choice((world.feeders[-1].kill, world.feeders[-1].pause, tuple))()
            rng.choice(world.feeders).resume()
        world.start_feeder(queue[0])
        if world.scheduler.now > ending_at and ending is Status.EXPIRED:
            world.skipped_s = COMPLETION_WINDOW_S
        elif world.scheduler.now > ending_at and ending is Status.FAILED:
            world.is_key_revoked = True
        elif world.scheduler.now > ending_at and ending is Status.CANCELLED:
            with contextlib.suppress(RequestError):
                await world.operations.cancel_batch(TENANT, batch.key)
        await asyncio.sleep(rng.uniform(0, 4))
        await world.run_cleaner()


@pytest.mark.parametrize(
    "ending", [Status.COMPLETED, Status.CANCELLED, Status.EXPIRED, Status.FAILED]
)
@pytest.mark.parametrize("seed", range(12))
def test_each_line_has_one_result_and_one_bill_and_nothing_remains(seed, ending):
    world, lines = World(seed), [build_line(index, index % 20) for index in range(LINE_COUNT)]
    operations = world.operations

    async def run_test():
        batch = await world.create_batch(lines)
        await operations.delete_file(TENANT, batch.input_file_key)
        await run_faults(world, batch, ending)
        batch = await operations.read_batch(TENANT, batch.key)
        assert batch.status in (ending, Status.COMPLETED)
        rows = {kind: await world.read_rows(key) for kind, key in batch.result_file_keys.items()}
        outputs, errors = rows.get(FileKind.OUTPUT, []), rows.get(FileKind.ERRORS, [])
        assert (len(outputs), len(errors)) == (
            batch.totals.completed_count,
            batch.totals.failed_count,
        )
        bodies = {line["custom_id"]: line["body"] for line in lines}
        assert sorted(row["custom_id"] for row in outputs + errors) == sorted(bodies)
        assert all(row["response"]["body"] == bodies[row["custom_id"]] for row in outputs)
        for key in batch.result_file_keys.values():
            await operations.delete_file(TENANT, key)
        await world.run_cleaner()
        for feeder in world.feeders:
            feeder.resume()
        await asyncio.sleep(100)
        assert world.billed_ids == {row["response"]["request_id"] for row in outputs}
        assert await operations.read_batch(TENANT, batch.key) == batch
        for key in batch.result_file_keys.values():
            assert not await world.store.read_file(TENANT, key)
        await world.run_cleaner()
        assert not world.list_paths("data")
        for _ in range(2):  # The tombstone of an erasure lasts as long again.
            world.skipped_s += MAX_RETENTION_S + COMPLETION_WINDOW_S
            await world.run_cleaner()
        assert not world.list_paths()

    world.scheduler.run(run_test())


def test_file_lasts_until_its_expiry_and_an_abandoned_upload_is_erased():
    world = World(0)

    async def run_test():
        abandoned = FileWriter(TENANT, world.store, world.operations, world.runtime)
        await abandoned.write_data(bytes(1 << 20))
        await asyncio.sleep(100)
        file = await world.upload_file(b"{}")
        assert len(world.list_paths("data")) == 2
        await asyncio.sleep(3590)
        await world.run_cleaner()
        assert len(world.list_paths("data")) == 1
        assert await world.read_rows(file.key) == [{}]
        with pytest.raises(RequestError, match="took over"):
            await abandoned.commit_file("late.jsonl", 3600)
        await asyncio.sleep(20)
        assert not await world.store.read_file(TENANT, file.key)
        world.skipped_s = 3600
        await world.run_cleaner()
        assert not world.list_paths("data")
        world.skipped_s += MAX_RETENTION_S + 1
        await world.run_cleaner()
        assert not world.list_paths()

    world.scheduler.run(run_test())


def test_listing_that_lacks_a_file_erases_nothing(monkeypatch):
    world = World(0)

    async def run_test():
        file = await world.upload_file(b"{}")
        monkeypatch.setattr(world.store, "list_file_keys", AsyncMock(return_value=[]))
        await world.store.create_check(TENANT, ids.parse_data_key(file.key), 0)
        await world.run_cleaner()
        assert await world.read_rows(file.key) == [{}]

    world.scheduler.run(run_test())


def test_each_flipped_bit_of_a_record_is_detected():
    """K2261."""
    world = World(0)
    objects = world.service.database.objects

    async def run_test():
        batch = await world.create_batch([build_line(0)])
        (queued,) = await world.store.list_queue()
        reads = {
            "files": lambda: world.store.read_file(TENANT, batch.input_file_key),
            "states": lambda: world.store.read_state(TENANT, batch.key),
            "queue": lambda: world.store.read_queue_entry(queued),
            "claims": lambda: world.store.read_claim(TENANT, 64 * "a"),
        }
        for directory, read in reads.items():
            (path,), expected = world.list_paths(directory), await read()
            stored = objects[path]
            for index in range(len(stored.data)):
                data = bytearray(stored.data)
                data[index] ^= 1 << index % 8
                objects[path] = stored._replace(data=bytes(data))
                with contextlib.suppress(DamagedDataError):
                    assert await read() == expected, (directory, index)
            objects[path] = stored

    world.scheduler.run(run_test())
