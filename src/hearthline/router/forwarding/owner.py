"""A router's duties as the owner of requests that may have entered elsewhere."""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from hearthline.journal.records import Mode, Outcome
from hearthline.journal.requests import OwnershipLostError
from hearthline.protocol.errors import RequestError
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.forwarding.targets import list_gpu_limits
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.metros.calls import (
    GET_STATUS,
    SUBMIT,
    Confirmation,
    ForwardedSubmission,
    RepeatNotice,
    RouterReport,
    RouterStatus,
    SubmissionAnswer,
    SubmissionEnd,
    SubmissionItem,
    SubmissionResponse,
)
from hearthline.router.metros.load import LoadMeter
from hearthline.router.metros.proximity import HomeDistance
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import Cursor, RequestHandle, Submission
from hearthline.router.rpc.methods import IncomingCall, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.router.rpc.queries import Operation, Query, RelaySink
from hearthline.router.submission.local import LocalSubmitter

_MAX_JOURNAL_SILENCE_S = 0.25


def is_submission_overdue(submission: Submission, age_s: float) -> bool:
    """Return whether it is too late to start a forwarded submission that has waited `age_s`."""
    due_s = max(TARGET_FIRST_TOKEN_S, (submission.deadline_ms or 0) / 1000)
    return age_s > due_s and not submission.is_flex


class Owner:
    """Runs submissions in this metro, and tells other metros how well that goes."""

    def __init__(
        self,
        metro: str,
        dependencies: Dependencies,
        tenants: Tenants,
        peers: Peers,
        local: LocalSubmitter,
        reader: RequestReader,
        get_store_identity: Callable[[], bytes],
    ) -> None:
        self._get_store_identity = get_store_identity
        self.load_meter = LoadMeter()
        self._dependencies = dependencies
        self._home_distance = HomeDistance(metro)
        self._tenants = tenants
        self._local = local
        self._reader = reader
        self._clock_id = int.from_bytes(dependencies.runtime.generate_secret(7))
        peers.register_handler(GET_STATUS, self._get_status)
        peers.register_stream_handler(SUBMIT, self._serve_submission)

    def check_journal_progress(self) -> None:
        """Refuse a submission that another metro can take, while no write commits here.

        A failed journal is known only after a timeout, and each request before that would fail.
        """
        now = self._dependencies.runtime.get_time()
        silence_s = self._dependencies.commit_lag.measure_silence_s(now)
        loop_lag = self._dependencies.fleet.loop_lag
        if silence_s > _MAX_JOURNAL_SILENCE_S and not loop_lag.has_stalled_since(
            now - silence_s, now
        ):
            raise RequestError(failures.JOURNAL_PAUSED)

    async def submit_request(
        self,
        submission: Submission,
        handle_repeat: Callable[[], None] = lambda: None,
    ) -> RequestHandle:
        """Run a request in this metro."""
        if submission.is_flex:
            return await self._local.submit(submission)
        meter, get_time = self.load_meter, self._dependencies.runtime.get_time
        started_at = get_time()
        try:
            handle = await self._local.submit(submission, handle_repeat)
        except RequestError as error:
            pool = self._dependencies.fleet.get_pool(submission.model)
            occupancy = pool.reference.get_occupancy(get_time()) if pool else 1.0
            meter.record_refusal(submission, error.failure, occupancy, get_time())
            raise
        except asyncio.CancelledError:
            meter.record_answer(get_time() - started_at, get_time())
            raise
        meter.record_acceptance(submission.model, (now := get_time()) - started_at, now)
        return handle

    async def _serve_submission(
        self, forwarded: ForwardedSubmission, call: IncomingCall[SubmissionItem]
    ) -> SubmissionResponse:
        """Serve one forwarded submission.

        A request without a key runs only once its forwarder has the answer, and so one ID.
        """
        answer = await self._answer_submission(forwarded, call)
        if not (info := answer.info) or answer.is_repeat:
            return answer
        if info.idempotency_hash and info.mode is Mode.BACKGROUND:
            return answer

        async def query_request(operation: Operation, cursor: Cursor | None) -> Outcome | None:
            query = Query(operation, info.tenant, info.request_id, cursor, is_from_submitter=True)
            sink = RelaySink(call, cursor)
            try:
                return (await self._reader.answer_submitter(query, sink, call.caller_metro)).outcome
            except OwnershipLostError:
                raise PeerUnavailableError from None

        if info.idempotency_hash:
            call.send_item(answer)
        else:
            await call.deliver_item(answer)
            if info.mode is not Mode.BLOCKING:
                await query_request(Operation.DESCRIBE, None)
                call.send_item(Confirmation())
        if info.mode is Mode.STREAMING:
            return SubmissionEnd(await query_request(Operation.FOLLOW, Cursor(is_fresh=True)))
        if info.mode is not Mode.BLOCKING:
            return SubmissionEnd(None)
        try:
            return SubmissionEnd(await query_request(Operation.FETCH, None))
        except RequestError as error:
            if error.failure.code != failures.PENDING.code:
                raise
        await call.deliver_item(Confirmation())  # A turn's completion awaits a live caller.
        return SubmissionEnd(await query_request(Operation.FETCH, None))

    async def _answer_submission(
        self, forwarded: ForwardedSubmission, call: IncomingCall[SubmissionItem]
    ) -> SubmissionAnswer:
        """Run a forwarded submission in this metro. It is never forwarded again."""
        # The caller's estimate of this router's clock is too high after a suspension.
        received_at = min(forwarded.submission.received_at, self._dependencies.runtime.get_time())
        submission = replace(
            forwarded.submission,
            received_at=received_at,
            needs_confirmation=True,
            is_forwarded=True,
        )
        try:
            self._check_submission(submission, forwarded.clock_id, call.caller_metro)
            if forwarded.has_alternative:
                self.check_journal_progress()
            handle = await self.submit_request(submission, lambda: call.send_item(RepeatNotice()))
        except RequestError as error:
            return SubmissionAnswer(self._build_report(), error.failure)
        has_outcome = isinstance(handle.state, Outcome)
        return SubmissionAnswer(
            self._build_report(), None, handle.info, handle.is_repeat, has_outcome
        )

    def _check_submission(self, submission: Submission, clock_id: int, caller_metro: str) -> None:
        if clock_id != self._clock_id:
            raise RequestError(failures.NOT_READY)
        self._tenants.check_key_proof(
            submission.key,
            submission.tenant,
            caller_metro,
            is_batch_line=bool(submission.batch_id) and submission.is_flex,
        )
        age_s = self._dependencies.runtime.get_time() - submission.received_at
        if is_submission_overdue(submission, age_s):
            raise RequestError(failures.ROUTER_STALLED)

    async def _get_status(self, _: None) -> RouterStatus:
        members = self._dependencies.membership.members.values()
        models = self._local.list_served_models()
        return RouterStatus(
            self._build_report(),
            self._dependencies.readiness.is_ready,
            models,
            sorted({member.link_address for member in members}),
            self._home_distance.measure_rtt_s(
                self._dependencies.fleet.nodes.values(), self._dependencies.runtime.get_time()
            ),
            {model: self._dependencies.fleet.count_slots(model) for model in models},
            self._dependencies.membership.is_session_certain,
            self._get_store_identity(),
            {each: list_gpu_limits(self._dependencies.fleet.get_pool(each)) for each in models},
        )

    def _build_report(self) -> RouterReport:
        now = self._dependencies.runtime.get_time()
        load = self.load_meter.compute_load(now, self._dependencies.fleet.loop_lag.mean_lag_s)
        return RouterReport(self._clock_id, now, load, self._dependencies.readiness.is_ready)
