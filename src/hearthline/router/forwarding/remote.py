"""The entering router's end of a forwarded request."""

import asyncio
import contextlib

from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.metros.calls import RepeatNotice, SubmissionAnswer, SubmissionItem
from hearthline.router.metros.metros import RemoteMetros, RemoteRouter
from hearthline.router.requests.interfaces import Cursor, Sink, Submission
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.rpc.methods import PeerReplyLostError, PeerUnavailableError
from hearthline.router.rpc.queries import Operation, RelayedEvents, build_continuation
from hearthline.runtime import Runtime

_REPEAT_TIMEOUT_S = 2.7
"""Added to the answer's timeout. Every call then has a reply within 3 s of its deadline."""


class ForwardedCall:
    """One `SUBMIT` call, which outlasts the wait for its answer."""

    def __init__(
        self,
        runtime: Runtime,
        metros: RemoteMetros,
        router: RemoteRouter,
        has_alternative: bool = False,
    ) -> None:
        create_future = asyncio.get_running_loop().create_future
        self.metro, self.address = router.metro, router.address
        self.confirmation: asyncio.Future[bool] = create_future()
        """False if the call has ended without one."""
        self._runtime = runtime
        self._metros = metros
        self._router = router
        self._has_alternative = has_alternative
        self._answer: asyncio.Future[SubmissionAnswer | PeerUnavailableError] = create_future()
        self._task: asyncio.Task[Outcome | Failure | None] | None = None
        self._timeout: asyncio.Timeout | None = None
        self._stream: tuple[Cursor, Sink] | None = None
        self._unread: list[RelayedEvents] = []
        """What arrives before `read_outcome`, which the submitter calls without delay."""

    async def submit(self, submission: Submission, timeout_s: float | None) -> SubmissionAnswer:
        """Return the other metro's answer, or raise `TimeoutError` or `PeerUnavailableError`."""
        self._task = self._runtime.spawn_task(self._run_call(submission))
        try:
            async with asyncio.timeout(timeout_s) as self._timeout:
                answer = await self._answer
        except (asyncio.CancelledError, TimeoutError):
            self.cancel()
            raise
        finally:
            self._timeout = None
        if isinstance(answer, PeerUnavailableError):
            raise type(answer)  # The traceback of `answer` would form a cycle with this call.
        return answer

    async def read_outcome(self, stream: tuple[Cursor, Sink] | None) -> Outcome | None:
        """Relay to `stream`, if any. Return None if the call carries no outcome, or no more."""
        task, self._task, self._stream = self._task, None, stream
        try:
            while stream and self._unread:
                self._unread.pop(0).write_to(*stream)
            result = await task if task else None
        finally:
            self._stream = None
        if isinstance(result, Failure):
            raise RequestError(result)
        return result

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    async def _run_call(self, submission: Submission) -> Outcome | Failure | None:
        unanswered: PeerUnavailableError = PeerReplyLostError()
        try:
            return await self._metros.submit(
                self._router, submission, self._handle_item, self._has_alternative
            )
        except PeerUnavailableError as error:
            unanswered = type(error)()  # Its traceback would keep the prompt.
        except RequestError as error:
            if error.failure.code != failures.JOURNAL_UNAVAILABLE.code:
                return error.failure
        finally:
            if not self._answer.done():
                self._answer.set_result(unanswered)
            if not self.confirmation.done():
                self.confirmation.set_result(False)
        return None

    def _handle_item(self, item: SubmissionItem) -> None:
        if isinstance(item, RelayedEvents):
            if self._stream:
                item.write_to(*self._stream)
            else:
                self._unread.append(item)
        elif isinstance(item, SubmissionAnswer):
            if not self._answer.done():
                self._answer.set_result(item)
        elif isinstance(item, RepeatNotice):
            timeout, self._timeout = self._timeout, None
            if timeout and (timeout_at := timeout.when()) and not timeout.expired():
                timeout.reschedule(timeout_at + _REPEAT_TIMEOUT_S)
        elif not self.confirmation.done():
            self.confirmation.set_result(True)


class RemoteHandle:
    """Reads from the call that submitted the request, and by ID if that has broken."""

    __slots__ = ("_call", "_key", "_reader", "_runtime", "info", "is_repeat", "state")

    def __init__(
        self,
        runtime: Runtime,
        reader: RequestReader,
        call: ForwardedCall,
        info: RequestInfo,
        is_repeat: bool,
        key: KeyProof,
    ) -> None:
        self.info = info
        self.state: RequestInfo | Outcome = info
        self.is_repeat = is_repeat
        self._runtime = runtime
        self._reader = reader
        self._call = call
        self._key = key

    async def confirm(self, timeout_s: float) -> bool:
        """Return whether an owner knows of the client, after which that may get its 200.

        An owner cancels, unbilled, a request that nobody confirms.
        """
        is_confirmed, info = False, self.info
        try:
            async with asyncio.timeout(timeout_s):
                if not await self._call.confirmation:
                    self.state = await self._reader.describe_accepted(info, self._key)
            is_confirmed = not (isinstance(self.state, Outcome) and was_refused(self.state))
        except (RequestError, TimeoutError):
            pass
        finally:
            if not is_confirmed:
                self.abandon()  # The receipt may have arrived.
        return is_confirmed

    def abandon(self) -> None:
        self._call.cancel()
        self._runtime.spawn_task(self._report_abandonment())

    async def stream_events(self, cursor: Cursor, sink: Sink) -> Outcome:
        if outcome := await self._call.read_outcome((cursor, sink)):
            return outcome
        return await self._reader.follow(
            self.info.tenant, self.info.request_id, cursor, sink, self._key
        )

    async def wait_for_outcome(self) -> Outcome:
        try:
            if outcome := await self._call.read_outcome(None):
                return outcome
        except asyncio.CancelledError:
            self._reader.report_delivery(self.info, Receipt(), self._key)
            self.abandon()
            raise
        return await self._reader.fetch_for_submitter(self.info, self._key)

    async def _report_abandonment(self) -> None:
        query, call = build_continuation(Operation.ABANDON, self.info, self._key), self._call
        with contextlib.suppress(RequestError):  # The request may never have been committed.
            await self._reader.query_accepting_router(call.metro, call.address, query, None)
