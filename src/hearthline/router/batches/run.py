"""One router's work on one batch, from its claim until the batch ends or another router takes it.

A commit writes new results as parts, and then lists them in the state, by compare-and-swap with
this feeder's epoch. Only then are they billed. So a feeder that was replaced, however long it was
paused, can add no result and bill no line.
"""

import asyncio
import bisect
import contextlib
import functools
import math
import zlib
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import report_damage
from hearthline.journal.outcomes import MAX_OPEN_BILL_S
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router.batches import ids
from hearthline.router.batches.api_keys import restore_key_proof
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.input_blocks import (
    BlockCache,
    group_blocks,
    list_lost_lines,
    split_block,
)
from hearthline.router.batches.lanes import LaneFeeder
from hearthline.router.batches.lines import InputValidator, Line, LineSplitter, parse_line
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.records import (
    INPUT_DELETED,
    PART_BYTES,
    BatchError,
    BatchState,
    Block,
    Ending,
    FileRecord,
    PartId,
    Parts,
    QueueEntry,
    Status,
)
from hearthline.router.batches.results import LineResponse, ResultBuffer, is_bit_set
from hearthline.router.batches.runner import InvalidKeyError, LineRunner, LineSource
from hearthline.router.batches.store import (
    BatchStore,
    MissingPartError,
    QueuedBatch,
    read_ahead,
)
from hearthline.router.batches.window import LaneKey, LineMemory
from hearthline.router.tenant_slots import TenantSlots
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError, OutageError
from hearthline.store.interface import Store

MAX_RESULT_BYTES = 2 << 30
"""Once a batch's result files have this size, no further line starts."""

_MIN_COMMIT_INTERVAL_S = 1.0
_MAX_COMMIT_INTERVAL_S = 30.0
_COMMIT_INTERVAL_PER_PART_S = 0.01
"""The interval grows with the parts, so that a slow batch has a few thousand at most."""
_REFRESH_INTERVAL_S = 10.0
"""How often the state is read without results to commit. A cancel also wakes the feeder."""
_RETRY_INTERVAL_S = 1.0
_RECEIPT_TIMEOUT_S = 3.0
_RECEIPTS_PER_STEP = 16
_MAX_REJECTED_BYTES = 4 * PART_BYTES
"""The limit on the uncommitted results of a batch that rejects its lines."""
_EMPTY_FILE = BatchError("empty_file", "The input file has no requests.")
_INPUT_DAMAGED = BatchError("input_file_damaged", "The stored input is damaged. Upload it again.")
_BATCH_DAMAGED = BatchError("batch_damaged", "The stored batch is damaged. Create it again.")
_OUTPUT_TOO_LARGE = BatchError(
    "output_too_large", f"The line has not run: the results exceed {MAX_RESULT_BYTES} bytes."
)
_UNRUN_LINE_ERRORS = {
    Status.CANCELLED: BatchError("batch_cancelled", "The batch was cancelled before this line."),
    Status.EXPIRED: BatchError("batch_expired", "The completion window ended before this line."),
}
_T = TypeVar("_T")


class _BatchLostError(Exception):
    """Another feeder has claimed the batch."""


@dataclass(frozen=True, slots=True)
class RunContext:
    """What the batches of one router share."""

    metro: str
    runtime: Runtime
    journal: Store
    store: BatchStore
    runner: LineRunner
    memory: LineMemory
    pacer: CpuPacer
    bulk_pacer: CpuPacer
    validation_slots: TenantSlots
    rejection_slots: TenantSlots
    blocks: BlockCache


class BatchRun:
    """Validates one batch, runs its unanswered lines, and commits and bills their results."""

    def __init__(self, context: RunContext, queued: QueuedBatch) -> None:
        self.unanswered_count = 0
        """The lines of a validated input that had no result at the last commit."""
        self._context = context
        self._store = context.store
        self._queued = queued
        self._tenant = queued.tenant
        self._results = ResultBuffer(queued.key)
        self._held_bytes = 0
        self._unbilled_ids: tuple[str, ...] = ()
        self._is_stopping = False
        self._read_at = context.runtime.get_time()
        self._wakeup = asyncio.Event()

    def wake(self) -> None:
        """Read the state again, which a client has changed."""
        self._wakeup.set()

    def stop(self) -> None:
        """Commit the finished lines, and leave the batch to another router."""
        self._is_stopping = True
        self.wake()

    async def run(self) -> None:
        try:
            if await self._claim_batch():
                await self._advance_batch()
        except _BatchLostError:
            for kind in self._results.lines:  # The files may be gone, but for this feeder's parts.
                await self._retry_call(self._check_result_data, kind)
        finally:
            self._hold_bytes(-self._held_bytes)
            self._context.blocks.remove_blocks(self._queued)

    async def _claim_batch(self) -> bool:
        context, key = self._context, self._queued.key
        if not (entry := await self._read_entry()):
            return False
        proof = await restore_key_proof(entry, context.journal, context.runtime)
        batch_id = ids.BATCH_IDS.format_id(key, context.metro)
        self._source = LineSource(self._tenant, proof, batch_id, entry.batch.endpoint, entry.rates)
        self._input_parts, wall_time = entry.input_parts, context.runtime.get_wall_time()
        await self._store.start_batch(self._tenant, entry.batch, wall_time)
        ending = Ending(Status.FAILED, wall_time, await self._store.read_time_s())
        failed = BatchState(replace(entry.batch, errors=(_BATCH_DAMAGED,)), ending=ending)
        feeder_token = context.runtime.generate_secret(ids.TOKEN_BYTES)

        def claim(state: BatchState) -> BatchState:
            is_repeat = state.feeder_token == feeder_token
            return replace(state, epoch=state.epoch + (not is_repeat), feeder_token=feeder_token)

        if state := await self._store.update_state(self._tenant, key, claim, failed):
            self._set_state(state)
            self._unbilled_ids = state.unbilled_ids
        return state is not None

    async def _read_entry(self) -> QueueEntry | None:
        """A damaged entry has lost its API key, so its batch can only end."""
        with contextlib.suppress(DamagedDataError):
            return await self._store.read_queue_entry(self._queued)
        with contextlib.suppress(DamagedDataError):
            if state := await self._store.read_state(self._tenant, self._queued.key):
                return QueueEntry(state.batch, NO_KEY)
        await self._store.delete_queue_entry(self._queued)
        return None

    async def _advance_batch(self) -> None:
        await self._bill_results()
        if not self._state.ending:
            try:
                errors = await self._process_input()
            except MissingPartError:
                errors = [INPUT_DELETED]
            except DamagedDataError:
                errors = [_INPUT_DAMAGED]
            except InvalidKeyError as error:
                errors = [error.batch_error]
            if self._is_stopping:
                return
            await self._decide_ending(errors)
        if not self._state.is_finished:
            await self._finalize_batch()
        assert self._state.ending
        timeout_s = self._state.ending.archive_s + MAX_OPEN_BILL_S
        while self._unbilled_ids and await self._retry_call(self._store.read_time_s) < timeout_s:
            await asyncio.sleep(_RETRY_INTERVAL_S)
            await self._bill_results()
        await self._retry_call(self._store.delete_queue_entry, self._queued)

    async def _process_input(self) -> list[BatchError]:
        """Return the errors that fail the batch."""
        if self._source.key is NO_KEY:
            return [_BATCH_DAMAGED]
        errors = [] if self._state.blocks else await self._validate_batch()
        if self._state.blocks:
            await self._supervise_work(self._feed_lines())
        return errors

    async def _validate_batch(self) -> list[BatchError]:
        """Validate the input, and return its errors.

        The return frees the validator's several MiB.
        """
        validator = InputValidator(self._source.endpoint)
        if not await self._supervise_work(self._validate_input(validator)):
            return []
        if validator.errors or not validator.line_count:
            return validator.errors or [_EMPTY_FILE]
        await self._update_state(functools.partial(self._record_validation, validator))
        return []

    async def _supervise_work(self, work: Coroutine[Any, Any, None]) -> bool:
        """Commit the results of `work`. Return False after a cancel, the expiry or `stop`."""
        task = asyncio.create_task(work)
        task.add_done_callback(lambda _: self.wake())
        try:
            while not task.done() and await self._should_continue():
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._wakeup.wait(), self._compute_interval_s())
                is_due = self._context.runtime.get_time() > self._read_at + _REFRESH_INTERVAL_S
                if is_due or self._wakeup.is_set() or self._results.indexes or self._unbilled_ids:
                    self._wakeup.clear()
                    await self._commit_results()
        finally:
            task.cancel()
            await asyncio.wait([task])
        if self._results.indexes:
            await self._commit_results()
        if not task.cancelled():
            task.result()
        return not task.cancelled()

    async def _should_continue(self) -> bool:
        """Return whether work on the batch goes on.

        A validation always finishes, because even a cancelled line needs its result.
        """
        if self._state.ending:
            return True
        if not self._state.blocks:
            return not self._is_stopping
        batch = self._state.batch
        is_expired = await self._retry_call(self._store.read_time_s) >= batch.expires_archive_s
        return not (self._is_stopping or is_expired or batch.status is Status.CANCELLING)

    def _compute_interval_s(self) -> float:
        parts = self._state.result_parts.values()
        interval_s = _COMMIT_INTERVAL_PER_PART_S * sum(sum(each.counts.values()) for each in parts)
        return min(max(_MIN_COMMIT_INTERVAL_S, interval_s), _MAX_COMMIT_INTERVAL_S)

    async def _validate_input(self, validator: InputValidator) -> None:
        size_bytes = ids.parse_size_bytes(self._state.batch.input_file_key)
        numbers, splitter = range(math.ceil(size_bytes / PART_BYTES)), LineSplitter()

        async def read_part(number: int) -> tuple[int, bytes]:
            location = self._tenant, self._queued.input_data_key, (part_id := PartId(0, number))
            data = await self._retry_call(self._store.read_part, *location)
            if not self._input_parts.is_intact(part_id, data):
                raise report_damage(f"{self._queued.input_data_key}/{number}", "a wrong checksum")
            return number, data

        async with (
            self._context.validation_slots.hold_slot(self._tenant),
            contextlib.aclosing(read_ahead(read_part, numbers)) as parts,
        ):
            async for number, data in parts:
                await self._context.bulk_pacer.wait_for_slice()
                for line in splitter.split_lines(data, is_last=number == numbers[-1]):
                    await self._context.bulk_pacer.wait_for_slice()
                    if not validator.check_line(line):
                        return

    def _record_validation(self, validator: InputValidator, state: BatchState) -> BatchState:
        batch = replace(state.batch, line_count=validator.line_count, model=validator.model)
        if batch.status is Status.VALIDATING:
            batch = batch.enter_status(Status.IN_PROGRESS, self._context.runtime.get_wall_time())
        bitmap = bytes(math.ceil(batch.line_count / 8))
        return replace(
            state,
            batch=batch,
            blocks=tuple(validator.blocks),
            block_checksums=validator.block_checksums,
            answered_bitmap=bitmap,
        )

    async def _feed_lines(self) -> None:
        context, batch, bitmap = self._context, self._state.batch, self._state.answered_bitmap
        indexes = (index for index in range(batch.line_count) if not is_bit_set(bitmap, index))
        feeder = LaneFeeder(self._source, self, context.runner, context.memory, context.pacer)
        try:
            await feeder.feed_lines(batch.model, indexes)
        except* (MissingPartError, InvalidKeyError) as errors:
            raise errors.exceptions[0] from None

    def estimate_line_bytes(self, index: int) -> int:
        """Return the mean size in the line's block, for its body and for its prompt."""
        block = self._find_block(index)
        return 2 * (block.end_offset - block.start_offset) // block.request_count

    async def run_line(
        self, index: int, run_body: Callable[[bytes], Awaitable[LineResponse | LaneKey]]
    ) -> LaneKey | None:
        number, custom_id, body = await self._load_request(index)
        result: LineResponse | LaneKey | BatchError = _OUTPUT_TOO_LARGE
        if custom_id is None:
            result = _INPUT_DAMAGED
        elif sum(each.size_bytes for each in self._state.result_parts.values()) < MAX_RESULT_BYTES:
            result = await run_body(body)
        if isinstance(result, LaneKey):
            return result
        self._add_result(index, number, custom_id, result)
        return None

    async def _load_request(self, index: int) -> tuple[int, str | None, bytes]:
        """Return a line's number, `custom_id` and body. The result refers to no block."""
        block = self._find_block(index)

        async def read_block() -> list[Line]:
            return (await self._read_blocks([block]))[0]

        lines = await self._context.blocks.load_block((self._queued, block.first_index), read_block)
        if not (line := lines[index - block.first_index]).data:
            return line.number, None, b""
        request = parse_line(line.data)
        return line.number, request.custom_id, bytes(request.body)

    def _find_block(self, index: int) -> Block:
        blocks = self._state.blocks
        return blocks[bisect.bisect(blocks, index, key=lambda each: each.first_index) - 1]

    async def _read_blocks(self, blocks: list[Block]) -> list[list[Line]]:
        """Return each block's lines. Those of a damaged block have no data."""
        start, end, data_key = (
            blocks[0].start_offset,
            blocks[-1].end_offset,
            self._queued.input_data_key,
        )
        data = await self._retry_call(
            self._store.read_upload_range, self._tenant, data_key, start, end
        )
        results = []
        for block in blocks:
            block_data = data[block.start_offset - start : block.end_offset - start]
            checksum = self._state.block_checksums.get(block.first_index)
            if not (lines := split_block(block, block_data, checksum)):
                report_damage(data_key, f"the lines from {block.first_line_number} have changed")
            results.append(lines or list_lost_lines(block))
        return results

    def _add_result(
        self, index: int, line_number: int, custom_id: str | None, result: LineResponse | BatchError
    ) -> None:
        self._hold_bytes(self._results.add_result(index, line_number, custom_id, result))
        if self._results.size_bytes >= PART_BYTES:
            self.wake()

    def _hold_bytes(self, change: int) -> None:
        self._held_bytes += change
        self._context.memory.add_bytes(self._tenant, change)

    async def _commit_results(self) -> None:
        """Store the buffered results, and read the state again."""
        results, self._results = self._results, ResultBuffer(self._queued.key)
        result_parts = dict(self._state.result_parts)
        for kind, lines in results.lines.items():
            if lines:
                result_parts[kind] = await self._write_parts(kind, b"".join(lines))
        totals = results.add_to_totals(self._state.batch.totals)
        bitmap = results.add_to_bitmap(self._state.answered_bitmap)
        unbilled_ids = (*self._unbilled_ids, *results.completed_ids)
        await self._update_state(
            lambda state: replace(
                state,
                batch=replace(state.batch, totals=totals),
                answered_bitmap=bitmap,
                result_parts=result_parts,
                unbilled_ids=unbilled_ids,
            )
        )
        self._hold_bytes(-results.size_bytes)
        self._unbilled_ids = unbilled_ids
        await self._bill_results()

    async def _write_parts(self, kind: FileKind, data: bytes) -> Parts:
        """Return all parts of the file, which ends with `data`."""
        parts, epoch = self._state.result_parts.get(kind, Parts()), self._state.epoch
        data_key = ids.format_result_data_key(self._queued.key, kind)
        first_number, count = parts.counts.get(epoch, 0), math.ceil(len(data) / PART_BYTES)

        async def write_part(index: int) -> int:
            part = (
                PartId(epoch, first_number + index),
                data[index * PART_BYTES : (index + 1) * PART_BYTES],
            )
            await self._retry_call(self._store.write_part, self._tenant, data_key, *part)
            return zlib.crc32(part[1])

        return parts.add_parts(epoch, len(data), await map_concurrently(write_part, range(count)))

    async def _bill_results(self) -> None:
        """Commit the receipts of the stored results.

        A metro that is down delays only its own receipts.
        """
        unbilled_ids = dict.fromkeys(self._unbilled_ids)

        async def commit_receipt(request_id: str) -> None:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_RECEIPT_TIMEOUT_S):
                    if await self._context.runner.commit_receipt(self._source, request_id):
                        del unbilled_ids[request_id]

        async with asyncio.TaskGroup() as group:
            for index, request_id in enumerate(self._unbilled_ids, 1):
                group.create_task(commit_receipt(request_id))
                if not index % _RECEIPTS_PER_STEP:
                    await asyncio.sleep(0)
        self._unbilled_ids = tuple(unbilled_ids)

    async def _decide_ending(self, errors: list[BatchError]) -> None:
        archive_s = await self._retry_call(self._store.read_time_s)
        wall_time = self._context.runtime.get_wall_time()
        is_complete = self._state.blocks and not self.unanswered_count

        def add_ending(state: BatchState) -> BatchState:
            if state.ending:
                return state
            batch = replace(state.batch, errors=tuple(errors))
            status = Status.COMPLETED if is_complete else Status.EXPIRED
            if batch.status is Status.CANCELLING:
                status = Status.CANCELLED
            elif errors:
                status = Status.FAILED
            elif is_complete:
                batch = batch.enter_status(Status.FINALIZING, wall_time)
            return replace(state, batch=batch, ending=Ending(status, wall_time, archive_s))

        await self._update_state(add_ending)

    async def _finalize_batch(self) -> None:
        ending = self._state.ending
        assert ending
        self._hold_bytes(-self._held_bytes)
        error = _UNRUN_LINE_ERRORS.get(ending.status)
        if ending.status is Status.FAILED and self._state.blocks:
            error = self._state.batch.errors[0]
        if error:
            await self._supervise_work(self._reject_lines(error))
        file_keys = {}
        for kind in self._results.lines:
            if parts := self._state.result_parts.get(kind):
                file_keys[kind] = await self._create_result_file(kind, parts, ending)
            else:
                await self._retry_call(self._check_result_data, kind)
        wall_time = self._context.runtime.get_wall_time()

        def finish(state: BatchState) -> BatchState:
            batch = replace(state.batch, result_file_keys=file_keys)
            batch = batch.enter_status(ending.status, wall_time)
            return replace(
                state, batch=batch, blocks=(), block_checksums={}, unbilled_ids=self._unbilled_ids
            )

        await self._update_state(finish)

    async def _reject_lines(self, error: BatchError) -> None:
        """Give each unanswered line `error`. That needs nothing that a waiting line holds."""
        bitmap = self._state.answered_bitmap

        def list_unanswered(block: Block) -> list[int]:
            indexes = range(block.first_index, block.first_index + block.request_count)
            return [index for index in indexes if not is_bit_set(bitmap, index)]

        async def read_group(blocks: list[Block]) -> list[tuple[Block, list[Line]]]:
            try:
                return list(zip(blocks, await self._read_blocks(blocks), strict=True))
            except MissingPartError:
                return [(block, list_lost_lines(block)) for block in blocks]

        groups = group_blocks([block for block in self._state.blocks if list_unanswered(block)])
        async with (
            self._context.rejection_slots.hold_slot(self._tenant),
            contextlib.aclosing(read_ahead(read_group, groups)) as results,
        ):
            async for blocks in results:
                for block, lines in blocks:
                    for index in list_unanswered(block):
                        await self._context.bulk_pacer.wait_for_slice()
                        line = lines[index - block.first_index]
                        custom_id = parse_line(line.data).custom_id if line.data else None
                        self._add_result(index, line.number, custom_id, error)
                while self._held_bytes > _MAX_REJECTED_BYTES:
                    await asyncio.sleep(_RETRY_INTERVAL_S / 20)

    async def _create_result_file(self, kind: FileKind, parts: Parts, ending: Ending) -> str:
        data_key = ids.format_result_data_key(self._queued.key, kind)
        retention_s = self._state.batch.output_retention_s
        file = FileRecord(
            ids.format_file_key(ending.wall_time, data_key, parts.size_bytes),
            f"{self._source.batch_id}_{'output' if kind is FileKind.OUTPUT else 'error'}.jsonl",
            parts,
            retention_s,
            ending.archive_s + retention_s,
        )
        await self._retry_call(self._store.create_file, self._tenant, file)
        return file.key

    async def _check_result_data(self, kind: FileKind) -> None:
        data_key = ids.format_result_data_key(self._queued.key, kind)
        await self._store.create_check(self._tenant, data_key, await self._store.read_time_s())

    async def _update_state(self, update: Callable[[BatchState], BatchState]) -> None:
        def update_own_state(state: BatchState) -> BatchState:
            if state.feeder_token != self._state.feeder_token:
                raise _BatchLostError
            return update(state)

        location = self._tenant, self._queued.key
        arguments = update_own_state, self._state  # The last write also replaces a damaged state.
        state = await self._retry_call(self._store.update_state, *location, *arguments)
        if not state:
            raise _BatchLostError
        self._set_state(state)

    def _set_state(self, state: BatchState) -> None:
        self._state, self._read_at = state, self._context.runtime.get_time()
        totals = state.batch.totals
        self.unanswered_count = (
            state.batch.line_count - totals.completed_count - totals.failed_count
        )

    async def _retry_call(self, call: Callable[..., Awaitable[_T]], *arguments: object) -> _T:
        """Wait for the end of an outage. The results stay in memory, within `LineMemory`."""
        while True:
            with contextlib.suppress(OutageError):
                return await call(*arguments)
            await asyncio.sleep(self._context.runtime.add_jitter(_RETRY_INTERVAL_S))
