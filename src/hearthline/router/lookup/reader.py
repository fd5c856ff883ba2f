"""Calls on an acknowledged request by its ID, whichever router or metro has it."""

import asyncio
import contextlib
from http import HTTPStatus

from msgspec.structs import replace

from hearthline.archive.conversation_objects import ObjectCall, ObjectReply
from hearthline.journal.conversations import ConversationCopy
from hearthline.journal.outcomes import build_unknown_info
from hearthline.journal.records import Outcome, Receipt, RequestInfo
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id, parse_metro
from hearthline.registry.key_proofs import NO_KEY, KeyProof
from hearthline.router import failures
from hearthline.router.admission.tenants import Tenants
from hearthline.router.lookup.resolver import Resolver
from hearthline.router.requests.dependencies import Dependencies
from hearthline.router.requests.interfaces import Cursor, PartialOutput, Sink, TurnCall, TurnStep
from hearthline.router.requests.outcomes import was_refused
from hearthline.router.requests.readers import find_cursor_conflict
from hearthline.router.rpc.queries import Answer, Operation, Query, build_continuation
from hearthline.storage_errors import StorageError

_CONTINUATIONS = (
    Operation.DESCRIBE,
    Operation.FOLLOW,
    Operation.FETCH,
    Operation.RECORD_RECEIPT,
    Operation.ABANDON,
    Operation.RELEASE,
)
_HISTORY_READS = (Operation.READ_OUTPUT, Operation.READ_CONVERSATION)
"""A batch's line needs them, also after the rotation of its key."""
_KEYLESS_STEPS = (TurnStep.READ, TurnStep.ERASE, TurnStep.SETTLE, TurnStep.LINK)
"""Each reaches only a turn whose conversation or response is in the caller's metro."""
_RELEASE_TIMEOUT_S = 15.0
_RETRY_DELAY_S = 0.25


class RequestReader:
    """Turns each call into a `Query` for the `Resolver`. `RequestService` documents the calls."""

    def __init__(
        self, metro: str, dependencies: Dependencies, tenants: Tenants, resolver: Resolver
    ) -> None:
        self.query_accepting_router = resolver.query_accepting_router
        self.answer_submitter = resolver.answer_peer
        """Acts as `answer_peer`, within a `SUBMIT` call whose key has been checked."""
        self._metro = metro
        self._runtime = dependencies.runtime
        self._membership = dependencies.membership
        self._tenants = tenants
        self._resolver = resolver

    async def answer_peer(self, query: Query, sink: Sink, peer_metro: str) -> Answer:
        """Answer another router's query, after checking one from another metro.

        A router of another metro may be stolen, or its registry may lack a revocation.
        """
        if peer_metro == self._metro:
            return await self._resolver.answer_peer(query, sink, peer_metro)
        try:
            if not await self._resolver.is_own_name(parse_metro(query.request_id) or ""):
                raise RequestError(failures.NOT_FOUND)
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
        if query.operation is Operation.CHECK_CLAIM:
            query = Query(
                Operation.DESCRIBE, query.tenant, query.request_id, keeps_hold=query.keeps_hold
            )
            return _redact_answer(await self._resolver.answer_peer(query, sink, peer_metro))
        call = query.turn_call
        if call and query.key == NO_KEY:
            if not (call.step in _KEYLESS_STEPS and await self._has_id(peer_metro, call.other_id)):
                raise RequestError(failures.INVALID_API_KEY)
            query = Query(Operation.POLL, query.tenant, query.request_id, turn_call=call)
            return await self._resolver.answer_peer(query, sink, peer_metro)
        has_other_call = query.conversation or query.turn_call
        is_continuation = (
            query.is_continuation and query.operation in _CONTINUATIONS and not has_other_call
        )
        try:
            self._tenants.check_key_proof(
                query.key,
                query.tenant,
                peer_metro,
                is_continuation=is_continuation,
                is_batch_line=query.operation in _HISTORY_READS and not query.turn_call,
            )
            if not (is_continuation or self._membership.is_registry_current):
                raise RequestError(failures.JOURNAL_UNAVAILABLE)
        except RequestError as error:
            raise failures.create_client_error(error.failure, self._runtime.add_jitter) from None
        return await self._resolver.answer_peer(query, sink, peer_metro)

    async def _has_id(self, metro: str, target_id: str) -> bool:
        """Return whether the ID has the present or an earlier name of `metro`."""
        if not (name := parse_metro(_convert_to_request_id(target_id))) or name == metro:
            return name == metro
        try:
            return await self._resolver.find_present_name(name) == metro
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None

    def list_pending_receipts(self) -> list[str]:
        """Return the request IDs of the receipts that an exit of this process would lose."""
        return self._resolver.receipts.list_pending_ids()

    def report_delivery(self, info: RequestInfo, receipt: Receipt, key: KeyProof) -> None:
        self._resolver.receipts.send_receipt(info, receipt, key)

    async def describe(
        self,
        tenant: str,
        request_id: str,
        cursor: Cursor | None = None,
        key: KeyProof = NO_KEY,
        *,
        is_poll: bool = False,
        is_continuation: bool = False,
        returns_failure: bool = False,
    ) -> RequestInfo | Outcome:
        operation = Operation.POLL if is_poll else Operation.DESCRIBE
        query = Query(
            operation,
            tenant,
            request_id,
            cursor,
            key=key,
            is_continuation=is_continuation,
            keeps_hold=True,
        )
        answer = await self._resolver.resolve_query(query)
        if cursor and answer.outcome:
            if not answer.outcome.failure:
                _check_cursor(cursor, answer.outcome)
            elif not returns_failure:
                raise RequestError(answer.outcome.failure)
        return answer.outcome or answer.info

    async def describe_accepted(self, info: RequestInfo, key: KeyProof) -> RequestInfo | Outcome:
        """Act as `describe`, for the call that has just submitted the request."""
        query = build_continuation(Operation.DESCRIBE, info, key)
        answer = await self._resolver.resolve_query(query)
        return answer.outcome or answer.info

    async def release_request(self, info: RequestInfo, key: KeyProof) -> None:
        query = build_continuation(Operation.RELEASE, info, key)
        try:
            async with asyncio.timeout(_RELEASE_TIMEOUT_S):
                outcome = (await self._retry_query(query)).outcome
        except (RequestError, TimeoutError):
            failure = failures.CREATION_UNCONFIRMED
            raise failures.create_client_error(failure, self._runtime.add_jitter) from None
        if outcome and was_refused(outcome):
            raise failures.create_client_error(failures.OWNER_UNREACHABLE, self._runtime.add_jitter)

    async def _retry_query(self, query: Query) -> Answer:
        """Repeat `query` after each 503, until the caller's timeout."""
        while True:
            try:
                return await self._resolver.resolve_query(query, is_new_call=False)
            except RequestError as error:
                if error.failure.status != HTTPStatus.SERVICE_UNAVAILABLE:
                    raise
            await asyncio.sleep(self._runtime.add_jitter(_RETRY_DELAY_S))

    async def check_claim(
        self, tenant: str, request_id: str, *, keeps_hold: bool
    ) -> RequestInfo | Outcome:
        """Act as `describe`, for a router that only got a proof. See `Operation.CHECK_CLAIM`."""
        query = Query(Operation.CHECK_CLAIM, tenant, request_id, keeps_hold=keeps_hold)
        answer = await self._resolver.resolve_query(query)
        return answer.outcome or answer.info

    async def read_output(
        self, tenant: str, request_id: str, key: KeyProof = NO_KEY
    ) -> PartialOutput | Outcome:
        query = Query(Operation.READ_OUTPUT, tenant, request_id, key=key)
        answer = await self._resolver.resolve_query(query)
        return answer.outcome or answer.output or PartialOutput(answer.info, 0, [])

    async def read_conversation(
        self, tenant: str, response_id: str, copy: ConversationCopy, key: KeyProof
    ) -> bytes:
        query = Query(Operation.READ_CONVERSATION, tenant, response_id, key=key, conversation=copy)
        return (await self._resolver.resolve_query(query)).conversation

    def write_conversation(
        self, tenant: str, response_id: str, copy: ConversationCopy, key: KeyProof
    ) -> None:
        query = Query(Operation.WRITE_CONVERSATION, tenant, response_id, key=key, conversation=copy)
        self._runtime.spawn_task(self._try_query(query))

    def create_conversation_id(self, tenant: str) -> str:
        now, secret = self._runtime.get_wall_time(), self._runtime.generate_secret(SECRET_BYTES)
        return format_request_id(self._metro, now, secret, tenant).replace("req_", "conv_", 1)

    async def call_conversation(
        self, tenant: str, conversation_id: str, call: ObjectCall, key: KeyProof
    ) -> ObjectReply:
        if not conversation_id.startswith("conv_"):
            raise RequestError(failures.NOT_FOUND)
        request_id = _convert_to_request_id(conversation_id)
        query = Query(Operation.CALL_CONVERSATION, tenant, request_id, key=key, object_call=call)
        if not (reply := (await self._resolver.resolve_query(query)).object_reply):
            raise RequestError(failures.METRO_UNAVAILABLE)
        return reply

    async def call_turn(
        self, tenant: str, target_id: str, call: TurnCall, key: KeyProof
    ) -> RequestInfo | Outcome:
        is_erasure = call.step is TurnStep.ERASE
        query = Query(
            Operation.DELETE if is_erasure else Operation.POLL,
            tenant,
            _convert_to_request_id(target_id) if call.step is TurnStep.SETTLE else target_id,
            key=key,
            is_indirect=is_erasure,
            turn_call=call,
        )
        answer = await self._resolver.resolve_query(query)
        return answer.outcome or answer.info

    def is_in_lost_metro(self, target_id: str) -> bool:
        return self._resolver.is_in_lost_metro(_convert_to_request_id(target_id))

    async def is_lost_with_metro(self, target_id: str) -> bool:
        return await self._resolver.is_lost_with_metro(_convert_to_request_id(target_id))

    async def follow(
        self, tenant: str, request_id: str, cursor: Cursor, sink: Sink, key: KeyProof
    ) -> Outcome:
        try:
            outcome = await self._resolve_outcome(
                Query(Operation.FOLLOW, tenant, request_id, cursor, key=key, is_continuation=True),
                sink,
                is_new_call=False,
            )
            if not outcome.failure:
                _check_cursor(cursor, outcome)
        except RequestError as error:
            failure = replace(error.failure, request_id=request_id, attempt=cursor.attempt)
            raise RequestError(failure) from None
        return outcome

    async def fetch(
        self, tenant: str, request_id: str, wait_s: float | None, key: KeyProof = NO_KEY
    ) -> Outcome:
        return await self._resolve_outcome(
            Query(Operation.FETCH, tenant, request_id, wait_s=wait_s, key=key)
        )

    async def cancel(self, tenant: str, request_id: str, key: KeyProof = NO_KEY) -> Outcome:
        return await self._resolve_outcome(Query(Operation.CANCEL, tenant, request_id, key=key))

    async def delete(self, tenant: str, request_id: str, key: KeyProof = NO_KEY) -> None:
        await self._resolver.resolve_query(Query(Operation.DELETE, tenant, request_id, key=key))

    async def fetch_for_submitter(self, info: RequestInfo, key: KeyProof) -> Outcome:
        """Wait for the outcome. If this is cancelled, abandon a request that has no key."""
        query = build_continuation(Operation.FETCH, info, key)
        try:
            return await self._resolve_outcome(query, is_new_call=False)
        except asyncio.CancelledError:
            if not info.idempotency_hash:
                self.report_delivery(info, Receipt(), key)
                # If this fails, the owner cancels the request after `READER_TIMEOUT_S`.
                abandon = build_continuation(Operation.ABANDON, info, key)
                self._runtime.spawn_task(self._try_query(abandon))
            raise

    async def _try_query(self, query: Query) -> None:
        with contextlib.suppress(RequestError):
            await self._resolver.resolve_query(query, is_new_call=False)

    async def _resolve_outcome(
        self, query: Query, sink: Sink | None = None, *, is_new_call: bool = True
    ) -> Outcome:
        answer = await self._resolver.resolve_query(query, sink, is_new_call=is_new_call)
        assert answer.outcome, f"{query.operation.name} was answered without an outcome"
        return answer.outcome


def _convert_to_request_id(target_id: str) -> str:
    """A conversation's ID is a request's with another prefix."""
    return f"req_{target_id.removeprefix('conv_')}" if target_id.startswith("conv_") else target_id


def _redact_answer(answer: Answer) -> Answer:
    """Keep only what `Repeats.open_repeat` reads."""
    info = build_unknown_info(answer.info.request_id, answer.info.tenant)
    info = replace(info, idempotency_hash=answer.info.idempotency_hash)
    if not answer.outcome:
        return Answer(info, None)
    failure = failures.NEVER_ACKNOWLEDGED if was_refused(answer.outcome) else None
    return Answer(info, Outcome(info, 1, None, answer.outcome.finished_at, failure=failure))


def _check_cursor(cursor: Cursor, outcome: Outcome) -> None:
    request_id, was_restarted = outcome.info.request_id, outcome.was_restarted
    if failure := find_cursor_conflict(
        cursor, request_id, outcome.attempt, was_restarted=was_restarted
    ):
        raise RequestError(failure)
