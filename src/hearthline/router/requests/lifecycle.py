"""The lifecycle of a request at the router that owns it.

`OwnedRequest` sequences the attempts and relays their events. Its `RecordWriter` commits each
step, and its `Mover` finds the node of each attempt after the first.

Invariants:
- An event is relayed only while the committed record names its attempt and node.
- Readers learn the outcome, and so the finish reason, only after its commit.
- An acknowledged attempt is cancelled at its node only after a commit that replaces it.
- A request is acknowledged only if no stall of the router has made its first grant late.
- A router that loses a write tells the node nothing, and its readers look for the new owner.
"""

import asyncio
import logging
import math
from collections.abc import Callable

from hearthline.journal.records import Mode, Outcome, Record, Work
from hearthline.journal.requests import DuplicateKeyError, OwnershipLostError, VersionedRecord
from hearthline.journal.store import BATCH_DELAY_S, QueueTimeoutError
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.messages import Adopt, Confirm, Grant, StopReason
from hearthline.router import failures
from hearthline.router.fleet.node_link import NodeLink
from hearthline.router.placement.reservations import Reservation
from hearthline.router.requests.attempt import Attempt, send_cancel
from hearthline.router.requests.context import RouterContext
from hearthline.router.requests.first_grant import FirstGrant
from hearthline.router.requests.interfaces import Cursor, Submission
from hearthline.router.requests.moves import Mover
from hearthline.router.requests.outcomes import Completion, Ending, Loss, build_outcome
from hearthline.router.requests.readers import (
    READER_TIMEOUT_S,
    Readers,
    Stream,
    find_cursor_conflict,
)
from hearthline.router.requests.record_writer import RecordWriter
from hearthline.router.requests.stalls import StallDetector, Verdict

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
        "_has_known_client",
        "_is_admitted",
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
        self._is_admitted = bool(current.revision)
        self._has_known_client = False
        """Whether this router has acknowledged the request, or has had a query for it."""

    @property
    def record(self) -> Record:
        return self._writer.current.record

    @property
    def may_be_final(self) -> bool:
        """Whether the journal may hold an outcome that this router has not learned of."""
        return self._writer.is_finalizing or not self._context.membership.is_session_certain

    async def run_new(
        self, submission: Submission, grant: FirstGrant, committed: asyncio.Future[None]
    ) -> None:
        """Create the record, and run the request until it has an outcome.

        `committed` gets the acknowledgement or the refusal. If the journal fails, a write that was
        sent is still settled: a request with an idempotency key then runs, and one without fails.
        """
        self._received_at = submission.received_at

        def refuse_request(error: Exception | None = None) -> None:
            if not committed.done():
                committed.set_exception(error or RequestError(failures.JOURNAL_UNAVAILABLE))
            if self._attempt and not self.info.idempotency_hash:
                self._withdraw_request()
                send_cancel(grant.offer.gpu.node, self.info.request_id, 1, 0)

        admit = self._admit_keyed if self.info.idempotency_hash else self._admit_unkeyed
        try:
            await admit(submission, grant, refuse_request)
            self._is_admitted = True
        except (DuplicateKeyError, RequestError) as error:
            self._withdraw_request()
            refuse_request(error.with_traceback(None))
        except QueueTimeoutError:
            pass
        finally:
            if not self._is_admitted:
                refuse_request()
                grant.offer.release()
        if not committed.done():
            self._has_known_client = True
            committed.set_result(None)
        if self._writer.current.revision:
            self._relay_events()
            await self._run_attempts(self._attempt)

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

    def register_client(self) -> None:
        """Note a query by ID or key. Raises `OwnershipLostError` if it has to be asked again.

        A repeat must not attach while the request can still be refused and lose its key.
        """
        if not self._is_admitted:
            raise OwnershipLostError
        self._has_known_client = True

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

    async def _admit_unkeyed(
        self, submission: Submission, grant: FirstGrant, refuse_request: Callable[[], None]
    ) -> None:
        """The commit overlaps the prefill."""
        runtime = self._context.runtime
        now = runtime.get_time()
        delay_s = min(BATCH_DELAY_S, (grant.offer.predict_first_token(now) - now) / 4)
        await grant.send(runtime, self._grant_offer, failures.ROUTER_STALLED)
        await self._writer.commit_creation(
            self._work, submission.body_hash, delay_s, refuse_request
        )

    async def _admit_keyed(
        self, submission: Submission, grant: FirstGrant, refuse_request: Callable[[], None]
    ) -> None:
        """The commit comes first, so that a repeat cannot start the work twice."""
        runtime, was_refused = self._context.runtime, False

        def handle_journal_stall() -> None:
            nonlocal was_refused
            was_refused = True
            refuse_request()

        await self._writer.commit_creation(
            self._work, submission.body_hash, 0.0, handle_journal_stall
        )
        now = runtime.get_time()
        has_stalled = self._context.loop_lag.has_stalled_since(submission.received_at, now)
        if was_refused or (now > grant.send_by and not has_stalled):
            self._grant_offer(grant.offer)  # A retry would wait for the same slow journal.
        else:
            await grant.send(runtime, self._grant_offer, failures.KEY_RELEASED)

    def _withdraw_request(self) -> None:
        self.fail(failures.NEVER_ACKNOWLEDGED)
        self._attempt = None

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

    def _grant_offer(self, offer: Reservation, max_overrun_ms: int | None = None) -> Attempt:
        node, info = offer.gpu.node, self.info
        is_streaming = info.mode is Mode.STREAMING
        now = self._context.runtime.get_time()
        attempt = self._start_attempt(node, offer.handle, offer.predict_first_token(now))
        body = self._work.prompt.body
        node.send_grant(
            Grant(
                offer.handle,
                info.request_id,
                self.record.attempt,
                body,
                is_streaming,
                max_overrun_ms=max_overrun_ms,
            )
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
        finished_at = context.runtime.get_wall_time()
        outcome, usage = build_outcome(
            self._work, record, ending, finished_at, has_known_client=self._has_known_client
        )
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
