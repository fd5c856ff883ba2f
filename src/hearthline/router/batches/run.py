"""One router's work on one batch, from its claim until the batch ends or another router takes it.

A commit writes new results as parts, and then lists them in the state, by compare-and-swap with
this feeder's epoch. Only then are they billed. So a feeder that was replaced, however long it was
paused, can add no result and bill no line.
"""

import asyncio
import contextlib
import functools
import math
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.journal.outcomes import MAX_OPEN_BILL_S
from hearthline.router.batches import ids
from hearthline.router.batches.api_keys import restore_key_proof
from hearthline.router.batches.ids import FileKind
from hearthline.router.batches.lines import InputValidator, Line, LineSplitter, parse_line
from hearthline.router.batches.pacing import CpuPacer
from hearthline.router.batches.records import (
    PART_BYTES,
    BatchError,
    BatchState,
    Block,
    Ending,
    FileRecord,
    PartId,
    Parts,
    Status,
)
from hearthline.router.batches.results import LineResponse, ResultBuffer, is_bit_set
from hearthline.router.batches.runner import InvalidKeyError, LineRunner, LineSource
from hearthline.router.batches.store import (
    OUTAGE_ERRORS,
    BatchStore,
    MissingPartError,
    QueuedBatch,
    read_ahead,
)
from hearthline.router.batches.window import MIN_LINE_BYTES, LineMemory
from hearthline.router.tenant_slots import TenantSlots
from hearthline.runtime import Runtime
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
_MAX_WAITING_LINE_COUNT = 16
"""The limit on one batch's lines that wait ahead of its window."""
_EMPTY_FILE = BatchError("empty_file", "The input file has no requests.")
_INPUT_DELETED = BatchError("input_file_deleted", "The input file was deleted.")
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

    async def _claim_batch(self) -> bool:
        context, key = self._context, self._queued.key
        if not (entry := await self._store.read_queue_entry(self._queued)):
            return False
        proof = await restore_key_proof(entry, context.journal, context.runtime)
        batch_id = ids.BATCH_IDS.format_id(key, context.metro)
        self._source = LineSource(self._tenant, proof, batch_id, entry.batch.endpoint)
        await self._store.create_state(self._tenant, BatchState(entry.batch))
        feeder_token = context.runtime.generate_secret(ids.TOKEN_BYTES)

        def claim(state: BatchState) -> BatchState:
            is_repeat = state.feeder_token == feeder_token
            return replace(state, epoch=state.epoch + (not is_repeat), feeder_token=feeder_token)

        if state := await self._store.update_state(self._tenant, key, claim):
            self._set_state(state)
            self._unbilled_ids = state.unbilled_ids
        return state is not None

    async def _advance_batch(self) -> None:
        await self._bill_results()
        if not self._state.ending:
            try:
                errors = await self._process_input()
            except MissingPartError:
                errors = [_INPUT_DELETED]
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
            location = self._tenant, self._queued.input_data_key, PartId(0, number)
            return number, await self._retry_call(self._store.read_part, *location)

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
        return replace(state, batch=batch, blocks=tuple(validator.blocks), answered_bitmap=bitmap)

    async def _feed_lines(self) -> None:
        waiting_slots = asyncio.Semaphore(_MAX_WAITING_LINE_COUNT)
        try:
            async with asyncio.TaskGroup() as group:
                async for index, line in self._iterate_unanswered_lines():
                    await waiting_slots.acquire()
                    await self._context.pacer.wait_for_slice()
                    # The cache makes each call after the first do nothing.
                    release_slot = functools.cache(waiting_slots.release)
                    group.create_task(self._run_line(index, line, release_slot))
        except* (MissingPartError, InvalidKeyError) as errors:
            raise errors.exceptions[0] from None

    async def _iterate_unanswered_lines(self) -> AsyncIterator[tuple[int, Line]]:
        """Yield each line without a result, with its index.

        Each line holds memory until it is passed to `_add_result`.
        """
        bitmap = self._state.answered_bitmap
        for block in self._state.blocks:
            indexes = range(block.first_index, block.first_index + block.request_count)
            if all(is_bit_set(bitmap, index) for index in indexes):
                continue
            block_bytes = block.end_offset - block.start_offset + len(indexes) * MIN_LINE_BYTES
            await self._context.memory.acquire_bytes(self._tenant, block_bytes)
            self._held_bytes += block_bytes
            lines = zip(indexes, await self._read_block(block), strict=True)
            unanswered = [each for each in lines if not is_bit_set(bitmap, each[0])]
            self._hold_bytes(sum(_measure_line(line) for _, line in unanswered) - block_bytes)
            for each in unanswered:
                yield each

    async def _read_block(self, block: Block) -> list[Line]:
        location = self._tenant, self._queued.input_data_key, block.start_offset, block.end_offset
        data = await self._retry_call(self._store.read_upload_range, *location)
        return list(LineSplitter(block.first_line_number).split_lines(data, is_last=True))

    async def _run_line(self, index: int, line: Line, handle_start: Callable[[], None]) -> None:
        request = parse_line(line.data)
        custom_id, body = request.custom_id, bytes(request.body)
        del request  # It refers to a copy of the line.
        result: LineResponse | BatchError = _OUTPUT_TOO_LARGE
        if sum(each.size_bytes for each in self._state.result_parts.values()) < MAX_RESULT_BYTES:
            result = await self._context.runner.run_line(self._source, body, handle_start)
        handle_start()
        self._add_result(index, line, custom_id, result)

    def _add_result(
        self, index: int, line: Line, custom_id: str, result: LineResponse | BatchError
    ) -> None:
        size_bytes = self._results.add_result(index, line.number, custom_id, result)
        self._hold_bytes(size_bytes - _measure_line(line))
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

        async def write_part(index: int) -> None:
            part = (
                PartId(epoch, first_number + index),
                data[index * PART_BYTES : (index + 1) * PART_BYTES],
            )
            await self._retry_call(self._store.write_part, self._tenant, data_key, *part)

        await map_concurrently(write_part, range(count))
        return Parts(parts.size_bytes + len(data), {**parts.counts, epoch: first_number + count})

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
                if not index % _MAX_WAITING_LINE_COUNT:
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
            with contextlib.suppress(MissingPartError):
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
            return replace(state, batch=batch, blocks=(), unbilled_ids=self._unbilled_ids)

        await self._update_state(finish)

    async def _reject_lines(self, error: BatchError) -> None:
        async for index, line in self._iterate_unanswered_lines():
            await self._context.bulk_pacer.wait_for_slice()
            self._add_result(index, line, parse_line(line.data).custom_id, error)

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
        state = await self._retry_call(self._store.update_state, *location, update_own_state)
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
            with contextlib.suppress(*OUTAGE_ERRORS):
                return await call(*arguments)
            await asyncio.sleep(self._context.runtime.add_jitter(_RETRY_INTERVAL_S))


def _measure_line(line: Line) -> int:
    return len(line.data) + MIN_LINE_BYTES
