"""The lifecycle of a request at the router that owns it.

`OwnedRequest` sequences the attempts and relays their events. Its `RecordWriter` commits each
step, and its `Mover` finds the node of each attempt after the first.

Invariants:
- An event is relayed only while the committed record names its attempt and node.
- Readers learn the outcome, and so the finish reason, only after its commit.
- An acknowledged attempt is cancelled at its node only after a commit that replaces it.
- A router that loses a write tells the node nothing, and its readers look for the new owner.
"""

import asyncio
import logging
import math

from hearthline.journal.records import Mode, Outcome, Record, Work
from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError, VersionedRecord
from hearthline.journal.store import BATCH_DELAY_S, QueueTimeoutError
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Adopt, Confirm, Grant, StopReason
from hearthline.router import failures
from hearthline.router.attempt import Attempt, send_cancel
from hearthline.router.context import RouterContext
from hearthline.router.moves import Mover
from hearthline.router.node_link import NodeLink
from hearthline.router.outcomes import Completion, Ending, Loss, build_outcome
from hearthline.router.readers import READER_TIMEOUT_S, Readers, Stream, find_cursor_conflict
from hearthline.router.record_writer import RecordWriter
from hearthline.router.reservations import Reservation
from hearthline.router.service import Cursor
from hearthline.router.stalls import StallDetector, Verdict

REQUEST_TIMEOUT_S = 3600.0

_ADOPTION_LINK_TIMEOUT_S = 2.0
_LINK_POLL_INTERVAL_S = 0.1

_logger = logging.getLogger(__name__)


class OwnedRequest:
    __slots__ = (
        "_attempt",
        "_client_left_at",
        "_context",
        "_failure",
        "_may_be_visible",
        "_mover",
        "_received_at",
        "_stall_detector",
        "_was_hedged",
        "_work",
        "_writer",
        "info",
        "readers",
    )

    def __init__(self, context: RouterContext, work: Work, current: VersionedRecord) -> None:
        """A revision of 0 in `current` means that the record is not committed yet."""
        self.info = work.info
        self.readers = Readers()
        self._context = context
        self._work = work
        self._writer = RecordWriter(context, current, self.readers)
        self._mover = Mover(context, work, self._writer)
        self._attempt: Attempt | None = None
        self._stall_detector: StallDetector | None = None
        self._was_hedged = False
        self._may_be_visible = False
        """Whether a client may have seen an event of the record's attempt."""
        self._failure: Failure | None = None
        self._received_at: float | None = None
        self._client_left_at = math.inf

    @property
    def record(self) -> Record:
        return self._writer.current.record

    @property
    def may_be_final(self) -> bool:
        """Whether the journal may hold an outcome that this router has not learned of."""
        return self._writer.is_finalizing or not self._context.membership.is_session_certain

    async def run_new(
        self,
        offer: Reservation,
        body_hash: bytes,
        received_at: float,
        committed: asyncio.Future[None],
    ) -> None:
        """Create the record, and run the request until it has an outcome.

        `committed` gets the result of the first write. After a refusal a write that was sent is
        still settled: a request with an idempotency key then runs, and one without fails.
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

        # The commit overlaps the prefill, except where a repeat must not start work twice.
        max_delay_s = 0.0
        if not is_keyed:
            now = self._context.runtime.get_time()
            max_delay_s = min(BATCH_DELAY_S, (offer.predict_first_token(now) - now) / 4)
            self._grant_offer(offer)
        try:
            await self._writer.commit_creation(self._work, body_hash, max_delay_s, refuse_request)
        except DuplicateKeyError as error:
            refuse_request(error)
            return
        except QueueTimeoutError:
            return
        finally:
            if not self._writer.current.revision:
                refuse_request()
                offer.release()
        if not committed.done():
            committed.set_result(None)
        self._relay_events()
        await self._run_attempts(self._grant_offer(offer) if is_keyed else self._attempt)

    async def run_adopted(self) -> None:
        """Continue a dead session's request, with its running attempt if the node still has it."""
        record, revision = self.record, self._writer.current.revision
        if record.node_id is None:
            await self._mover.cancel_previous_attempt()
            await self._run_attempts(await self._start_next_attempt())
            return
        self._may_be_visible = True
        if node := await self._wait_for_link(record.node_id):
            handle = node.allocate_handle()
            self._start_attempt(node, handle, math.inf)
            node.link.send(Adopt(handle, self.info.request_id, record.attempt, revision))
        await self._run_attempts(self._attempt)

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
            del waiter  # Its exception refers to this frame, which would make a reference cycle.

    def fail(self, failure: Failure) -> None:
        """Make `failure` the outcome, unless the request has already ended."""
        self._failure = self._failure or failure
        if self._attempt:
            self._attempt.end(self._failure)

    def disown(self) -> None:
        """Redirect the readers, and leave the attempt for the next owner to adopt."""
        if self._attempt:
            self._attempt.end(Loss("disowned"))
            self._attempt = None
        self.readers.fail_readers(OwnershipLostError)

    def handle_tick(self, now: float, wall_time: float) -> None:
        if self._client_left_at < now and not self._context.membership.is_session_certain:
            self._client_left_at = now  # Without the journal, no other router can find the owner.
        if wall_time - self.info.created_at > REQUEST_TIMEOUT_S:
            self.fail(failures.TIMED_OUT)
        elif now - self._client_left_at > READER_TIMEOUT_S and self._lacks_required_reader():
            self.fail(failures.CLIENT_GONE)
        elif self._attempt and self._stall_detector:
            verdict = self._stall_detector.check_progress(len(self._attempt.events), now)
            if verdict is Verdict.STALLED:
                self._attempt.end(Loss("stalled", "the node sent no event in time"))
            elif verdict is Verdict.SUSPECT and self._take_hedge():
                self._attempt.end(Loss("slow", "the first token was much later than predicted"))

    async def _run_attempts(self, attempt: Attempt | None) -> None:
        """Wait for `attempt`, and replace each lost one until the request has an outcome."""
        while isinstance(ending := await self._wait_for_ending(attempt), Loss):
            await self._abandon_attempt(ending)
            attempt = await self._start_next_attempt()
        await self._finalize_request(ending)

    async def _wait_for_ending(self, attempt: Attempt | None) -> Ending:
        """Return the request's completion or failure, or a `Loss` if it has to move."""
        ending: Ending = self._failure or Loss("link_closed", "no link to the node")
        if attempt and (detector := self._stall_detector):
            ending = await attempt.ending
            detector.record_ending(ending, self.info.tenant, self._context.runtime.get_time())
        if not isinstance(ending, Loss):
            return ending
        self._attempt = None
        return self._failure or self._mover.handle_loss(ending, attempt) or ending

    async def _abandon_attempt(self, loss: Loss) -> None:
        lost = self.record
        await self._writer.commit_abandonment(loss, may_be_visible=self._may_be_visible)
        self._may_be_visible = False
        self.readers.fail_streams(self._find_conflict)
        self._context.metrics.moves.labels(loss.cause).inc()
        fields = {"request_id": self.info.request_id, "attempt": lost.attempt, "node": lost.node_id}
        _logger.info("attempt abandoned", extra={**fields, "cause": loss.cause})
        # With any other reason, the node has reported that the attempt no longer runs.
        if loss.stop_reason in (None, StopReason.SUPERSEDED):
            await self._mover.cancel_previous_attempt()

    async def _start_next_attempt(self) -> Attempt | None:
        """Return None only if the request has failed."""
        if offer := await self._mover.place_attempt(lambda: self._failure is not None):
            return self._grant_offer(offer)
        self.fail(failures.NO_CAPACITY)
        return None

    def _grant_offer(self, offer: Reservation) -> Attempt:
        node, info = offer.gpu.node, self.info
        is_streaming = info.mode is Mode.STREAMING
        now = self._context.runtime.get_time()
        attempt = self._start_attempt(node, offer.handle, offer.predict_first_token(now))
        body = self._work.prompt.body
        node.send_grant(
            Grant(offer.handle, info.request_id, self.record.attempt, body, is_streaming)
        )
        return attempt

    def _start_attempt(self, node: NodeLink, handle: int, predicted_at: float) -> Attempt:
        now = self._context.runtime.get_time()
        self._stall_detector = StallDetector(node, now, predicted_at)
        self._attempt = attempt = Attempt(node, handle, self._handle_first_event)
        if self._failure:
            attempt.end(self._failure)
        return attempt

    def _handle_first_event(self) -> None:
        self._relay_events()
        now = self._context.runtime.get_time()
        if self._stall_detector:
            self._stall_detector.record_first_event(now)
        if self._received_at is not None and self.info.mode is Mode.STREAMING:
            self._context.metrics.first_token.observe(now - self._received_at)
            self._received_at = None

    def _relay_events(self) -> None:
        """Start the relay if its conditions hold. Call this whenever one of them becomes true."""
        attempt, current, streams = self._attempt, self._writer.current, self.readers.streams
        if attempt and attempt.events and current.revision and streams:
            self._may_be_visible = True
            attempt.relay_to(streams, current.record.attempt)

    async def _finalize_request(self, ending: Completion | Failure) -> None:
        context, record, request_id = self._context, self.record, self.info.request_id
        outcome, usage = build_outcome(self._work, record, ending, context.runtime.get_wall_time())
        revision = await self._writer.commit_outcome(outcome, usage)
        self.readers.finish_readers(outcome)
        context.metrics.outcomes.labels(usage.status).inc()
        if node := context.fleet.nodes.get(record.node_id or ""):
            if outcome.failure:
                send_cancel(node, request_id, record.attempt, revision)
            else:
                node.link.defer(Confirm(request_id, record.attempt))

    async def _wait_for_link(self, node_id: str) -> NodeLink | None:
        """A router that has just started or woken may claim a request before its home redials."""
        nodes, runtime = self._context.fleet.nodes, self._context.runtime
        timeout_at = runtime.get_time() + _ADOPTION_LINK_TIMEOUT_S
        while node_id not in nodes and runtime.get_time() < timeout_at:
            await asyncio.sleep(_LINK_POLL_INTERVAL_S)
        return nodes.get(node_id)

    def _find_conflict(self, cursor: Cursor) -> Failure | None:
        record = self.record
        return find_cursor_conflict(
            cursor, self.info.request_id, record.attempt, was_restarted=record.was_restarted
        )

    def _lacks_required_reader(self) -> bool:
        is_foreground = self.info.mode is not Mode.BACKGROUND and not self.info.idempotency_hash
        return is_foreground and self.record.attempt == 1 and not self.readers

    def _take_hedge(self) -> bool:
        context = self._context
        if self._was_hedged or self._may_be_visible or context.fleet.is_mostly_silent:
            return False
        self._was_hedged = len(context.fleet.nodes) > 1 and context.hedge_budget.take_hedge()
        return self._was_hedged
