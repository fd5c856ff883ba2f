"""The life of a request at the router that owns it.

Invariants:
- An event is relayed only while the committed record names its attempt and node.
- Readers learn the outcome, and so the finish reason, only after its commit.
- An attempt is cancelled at its node only after a commit that replaces it.
- A journal write is repeated until it is known to have committed or lost. A router that loses
  tells the node nothing, and its readers look for the new owner.
"""

import asyncio
import functools
import logging
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from msgspec.structs import replace

from hearthline.journal.records import Mode, Outcome, Record, Work, extend_history
from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError, VersionedRecord
from hearthline.journal.store import BATCH_DELAY_S, StoreUnavailableError
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Adopt, Confirm, Grant, Priority, StopReason
from hearthline.router import failures
from hearthline.router.attempt import Attempt, Completion, Ending, Loss, cancel_attempt, send_cancel
from hearthline.router.context import RouterContext
from hearthline.router.demand import Demand, compute_deadline_s
from hearthline.router.node_link import NodeLink
from hearthline.router.outcomes import build_outcome, find_final_failure
from hearthline.router.readers import Readers, Stream, find_cursor_conflict, write_new_events
from hearthline.router.reservations import Reservation
from hearthline.router.service import Cursor
from hearthline.router.stalls import StallDetector, Verdict

MAX_STARTED_ATTEMPTS = 5
MOVE_TIMEOUT_S = 60.0
REQUEST_TIMEOUT_S = 3600.0
READER_TIMEOUT_S = 30.0
"""How long a request outlives its client, and how long a client waits for a stalled commit."""

_ADOPTION_LINK_TIMEOUT_S = 2.0
_RETRY_DELAY_S = 0.1

_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class OwnedRequest:
    def __init__(self, context: RouterContext, work: Work, current: VersionedRecord) -> None:
        """A revision of 0 in `current` means that the record is not committed yet."""
        self.info = work.info
        self.readers = Readers()
        self._context = context
        self._work = work
        self._current = current
        self._attempt: Attempt | None = None
        self._stall_detector: StallDetector | None = None
        self._was_hedged = False
        self._is_finalizing = False
        self._may_be_visible = False
        """Whether a client may have seen an event of the record's attempt."""
        self._failure: Failure | None = None
        self._received_at: float | None = None
        self._client_left_at = math.inf
        self._move_timeout_at = math.inf
        self._min_context_tokens = 0

    @property
    def record(self) -> Record:
        return self._current.record

    @property
    def may_be_final(self) -> bool:
        """Whether the journal may hold an outcome that this router has not learned of."""
        return self._is_finalizing or not self._context.membership.is_session_certain

    async def run_new(
        self,
        offer: Reservation,
        body_hash: bytes,
        received_at: float,
        committed: asyncio.Future[None],
    ) -> None:
        """Create the record and see the request through.

        `committed` gets the result of the first write. After a refusal the write is still
        settled: a request with an idempotency key then runs, and one without fails.
        """
        self._received_at = received_at
        is_keyed = bool(self.info.idempotency_hash)

        def refuse_request(error: Exception | None = None) -> None:
            if not committed.done():
                committed.set_exception(error or RequestError(failures.JOURNAL_UNAVAILABLE))
            if not is_keyed and self._attempt:
                self.fail(failures.NEVER_ACKNOWLEDGED)
                self._attempt = None
                send_cancel(offer.gpu.node, self.info.request_id, 1, 0)

        # The commit hides behind the prefill, except where a repeat must not start work twice.
        max_delay_s = 0.0
        if not is_keyed:
            now = self._context.runtime.get_time()
            max_delay_s = min(BATCH_DELAY_S, (offer.predict_first_token(now) - now) / 4)
            self._grant_offer(offer)
        create = functools.partial(
            self._context.journal.create, self._work, self.record, body_hash, max_delay_s
        )
        try:
            self._current = await self._repeat_write(create, refuse_request)
        except DuplicateKeyError as error:
            refuse_request(error)
            return
        finally:
            if not self._current.revision:
                refuse_request()
                offer.release()
        if not committed.done():
            committed.set_result(None)
        await self._supervise(self._grant_offer(offer) if is_keyed else self._attempt)

    async def run_adopted(self) -> None:
        """Continue a dead session's request, with its running attempt if the node still has it."""
        record, revision = self.record, self._current.revision
        if record.node_id is None:
            await self._cancel_previous_attempt()
            await self._supervise(await self._place_attempt())
            return
        self._may_be_visible = True
        if node := await self._wait_for_link(record.node_id):
            handle = node.allocate_handle()
            self._start_attempt(node, handle, math.inf)
            node.link.send(Adopt(handle, self.info.request_id, record.attempt, revision))
        await self._supervise(self._attempt)

    def check_cursor(self, cursor: Cursor) -> None:
        is_ahead = (cursor.attempt or 0) > self.record.attempt
        if is_ahead and not self._context.membership.is_session_certain:
            raise RequestError(failures.JOURNAL_UNAVAILABLE)
        if failure := self._find_conflict(cursor):
            raise RequestError(failure)

    async def wait_for_outcome(self, stream: Stream | None) -> Outcome:
        """Raises `OwnershipLostError` if another router has to be asked."""
        if stream:
            self.check_cursor(stream.cursor)
        waiter = self.readers.add_reader(stream)
        self._relay_events()
        try:
            return await waiter
        except asyncio.CancelledError:
            self._client_left_at = self._context.runtime.get_time()
            raise
        finally:
            self.readers.remove_reader(waiter)

    def fail(self, failure: Failure) -> None:
        """Make `failure` the outcome, unless the request has already ended."""
        self._failure = self._failure or failure
        if self._attempt:
            self._attempt.end(self._failure)

    def disown(self) -> None:
        """Send the readers elsewhere, and leave the attempt for the next owner to adopt."""
        if self._attempt:
            self._attempt.end(Loss("disowned"))
            self._attempt = None
        self.readers.fail_readers(OwnershipLostError)

    def handle_tick(self, now: float, wall_time: float) -> None:
        if self._client_left_at < now and not self._context.membership.is_session_certain:
            self._client_left_at = now  # Without the journal, no other router can find the owner.
        if wall_time - self.info.created_at > REQUEST_TIMEOUT_S:
            self.fail(failures.TIMED_OUT)
        elif now - self._client_left_at > READER_TIMEOUT_S and self._is_disposable():
            self.fail(failures.CLIENT_GONE)
        elif self._attempt and self._stall_detector:
            verdict = self._stall_detector.judge_attempt(len(self._attempt.events), now)
            if verdict is Verdict.STALLED:
                self._attempt.end(Loss("stalled", "the node sent no event in time"))
            elif verdict is Verdict.SUSPECT and self._take_hedge():
                self._attempt.end(Loss("slow", "the first token was much later than predicted"))

    async def _supervise(self, attempt: Attempt | None) -> None:
        while True:
            ending: Ending = self._failure or Loss("link_closed", "no link to the node")
            if attempt and (detector := self._stall_detector):
                ending = await attempt.ending
                detector.record_ending(ending, self.info.tenant, self._context.runtime.get_time())
            if isinstance(ending, Loss):
                self._attempt = None
                ending = self._failure or self._review_loss(ending, attempt) or ending
            if not isinstance(ending, Loss):
                await self._finalize(ending)
                return
            await self._abandon_attempt(ending)
            attempt = await self._place_attempt()

    def _review_loss(self, loss: Loss, attempt: Attempt | None) -> Failure | None:
        """Return the failure to end with, or None if the request should move."""
        if loss.stop_reason is StopReason.REJECTED:
            return None
        pool = self._context.fleet.get_pool(self.info.model)
        if attempt and pool and loss.stop_reason is StopReason.CONTEXT_OVERFLOW:
            context_tokens = max(gpu.info.context_tokens for gpu in attempt.node.gpus)
            if self._min_context_tokens <= context_tokens < pool.max_context_tokens:
                self._min_context_tokens = context_tokens + 1
                return None
        if failure := find_final_failure(loss):
            return failure
        if self.record.started_count >= MAX_STARTED_ATTEMPTS:
            return failures.describe_exhausted_attempts(
                self.record.started_count, f"{loss.cause} {loss.message}"
            )
        return None

    async def _abandon_attempt(self, loss: Loss) -> None:
        old = self.record
        was_rejected = loss.stop_reason is StopReason.REJECTED
        was_restarted = old.was_restarted or self._may_be_visible
        started_count = old.started_count - was_rejected
        history = extend_history(old, loss.cause, self._context.runtime.get_wall_time())
        record = Record(
            old.owner, old.attempt + 1, None, started_count, was_restarted, old.node_id, history
        )
        await self._update_record(record, self._end_broken_streams)
        self._may_be_visible = False
        self.readers.fail_streams(self._find_conflict)
        self._context.metrics.moves.labels(loss.cause).inc()
        fields = {"request_id": self.info.request_id, "attempt": old.attempt, "node": old.node_id}
        _logger.info("attempt abandoned", extra={**fields, "cause": loss.cause})
        if not was_rejected:
            self._move_timeout_at = math.inf
        if loss.stop_reason in (None, StopReason.SUPERSEDED):
            await self._cancel_previous_attempt()

    async def _cancel_previous_attempt(self) -> None:
        record = self.record
        if node := self._context.fleet.nodes.get(record.previous_node_id or ""):
            request_id, revision = self.info.request_id, self._current.revision
            await cancel_attempt(node, request_id, record.attempt - 1, revision)

    async def _place_attempt(self) -> Attempt | None:
        """Find a node for the record's attempt. Returns None only after `fail`."""
        runtime, prompt, info = self._context.runtime, self._work.prompt, self.info
        self._move_timeout_at = min(self._move_timeout_at, runtime.get_time() + MOVE_TIMEOUT_S)
        stretch = 1.0
        while not self._failure:
            now = runtime.get_time()
            if now > self._move_timeout_at:
                self.fail(failures.NO_CAPACITY)
                break
            pool = self._context.fleet.get_pool(info.model)
            deadline_at = now + stretch * compute_deadline_s(pool, prompt.token_count, info.mode)
            is_interactive = info.mode is Mode.STREAMING and stretch < 4
            demand = Demand(
                info.model,
                prompt,
                now,
                deadline_at,
                Priority.ACCEPTED,
                is_interactive,
                min_context_tokens=self._min_context_tokens,
            )
            if offer := await self._context.placer.find_offer(demand):
                attempt = await self._commit_offer(offer)
                # Waiting for the journal is not a lack of capacity, if the grant is rejected.
                self._move_timeout_at += max(0.0, runtime.get_time() - deadline_at)
                return attempt
            # Accepted work prefers a late start to a failure, so each round accepts slower GPUs.
            stretch = min(2 * stretch, 16.0)
            await asyncio.sleep(runtime.add_jitter(_RETRY_DELAY_S))
        return None

    async def _commit_offer(self, offer: Reservation) -> Attempt:
        record = replace(
            self.record,
            node_id=offer.gpu.node.node_id,
            started_count=self.record.started_count + 1,
            previous_node_id=None,
        )
        try:
            await self._update_record(record)
        except BaseException:
            offer.release()
            raise
        return self._grant_offer(offer)

    def _grant_offer(self, offer: Reservation) -> Attempt:
        node, info = offer.gpu.node, self.info
        is_streaming = info.mode is Mode.STREAMING
        now = self._context.runtime.get_time()
        attempt = self._start_attempt(node, offer.handle, offer.predict_first_token(now))
        body = self._work.prompt.body
        node.link.send(
            Grant(offer.handle, info.request_id, self.record.attempt, body, is_streaming)
        )
        return attempt

    def _start_attempt(self, node: NodeLink, handle: int, predicted_at: float) -> Attempt:
        now = self._context.runtime.get_time()
        self._stall_detector = StallDetector(node, now, predicted_at)
        self._attempt = attempt = Attempt(node, handle, self._handle_events)
        if self._failure:
            attempt.end(self._failure)
        return attempt

    def _handle_events(self) -> None:
        detector = self._stall_detector
        if detector and not detector.has_started:
            now = self._context.runtime.get_time()
            detector.record_first_event(now)
            if self._received_at is not None and self.info.mode is Mode.STREAMING:
                self._context.metrics.first_token.observe(now - self._received_at)
                self._received_at = None
        self._relay_events()

    def _relay_events(self) -> None:
        attempt, current = self._attempt, self._current
        if attempt and attempt.events and current.revision:
            for stream in self.readers.streams:
                self._may_be_visible = True
                write_new_events(stream.cursor, stream.sink, current.record.attempt, attempt.events)

    async def _finalize(self, ending: Completion | Failure) -> None:
        context, record, request_id = self._context, self.record, self.info.request_id
        outcome, usage = build_outcome(self._work, record, ending, context.runtime.get_wall_time())
        finalize = functools.partial(context.journal.finalize, self._current, outcome, usage)
        self._is_finalizing = True
        revision = await self._repeat_write(finalize)
        self.readers.finish_readers(outcome)
        context.metrics.outcomes.labels(usage.status).inc()
        if node := context.fleet.nodes.get(record.node_id or ""):
            if outcome.failure:
                send_cancel(node, request_id, record.attempt, revision)
            else:
                node.link.defer(Confirm(request_id, record.attempt))

    async def _update_record(
        self, record: Record, handle_stall: Callable[[], None] | None = None
    ) -> None:
        update = functools.partial(self._context.journal.update, self._current, record)
        self._current = await self._repeat_write(update, handle_stall)

    async def _repeat_write(
        self, write: Callable[[], Awaitable[_T]], handle_stall: Callable[[], None] | None = None
    ) -> _T:
        runtime = self._context.runtime
        started_at = runtime.get_time()
        should_try = True
        while True:
            if should_try:
                try:
                    return await write()
                except StoreUnavailableError:
                    pass
            if handle_stall:
                handle_stall()
            if runtime.get_time() - started_at > READER_TIMEOUT_S:
                self.readers.fail_readers(lambda: RequestError(failures.JOURNAL_UNAVAILABLE))
            await asyncio.sleep(runtime.add_jitter(2 * _RETRY_DELAY_S))
            # The heartbeat probes a failed journal, so that thousands of requests need not.
            should_try = self._context.membership.is_journal_available

    async def _wait_for_link(self, node_id: str) -> NodeLink | None:
        """A router that has just started or woken may claim a request before its home redials."""
        nodes, runtime = self._context.fleet.nodes, self._context.runtime
        timeout_at = runtime.get_time() + _ADOPTION_LINK_TIMEOUT_S
        while node_id not in nodes and runtime.get_time() < timeout_at:
            await asyncio.sleep(_RETRY_DELAY_S)
        return nodes.get(node_id)

    def _end_broken_streams(self) -> None:
        failure = failures.JOURNAL_UNAVAILABLE
        self.readers.fail_streams(lambda cursor: failure if cursor.attempt else None)

    def _find_conflict(self, cursor: Cursor) -> Failure | None:
        record = self.record
        return find_cursor_conflict(
            cursor, self.info.request_id, record.attempt, was_restarted=record.was_restarted
        )

    def _is_disposable(self) -> bool:
        is_foreground = self.info.mode is not Mode.BACKGROUND and not self.info.idempotency_hash
        return is_foreground and self.record.attempt == 1 and not self.readers

    def _take_hedge(self) -> bool:
        context = self._context
        if self._was_hedged or self._may_be_visible or context.fleet.is_mostly_silent:
            return False
        self._was_hedged = len(context.fleet.nodes) > 1 and context.hedge_budget.take_hedge()
        return self._was_hedged
