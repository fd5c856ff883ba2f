"""Answers the queries that tie the responses of this metro to their conversations."""

from collections.abc import Awaitable, Callable

import msgspec
from msgspec.structs import replace

from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.journal.outcomes import build_unknown_info
from hearthline.journal.owed_turns import OwedTurn, OwedTurns, TurnContext, parse_conversation_id
from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.protocol.request_ids import parse_request_id
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router import failures
from hearthline.router.requests.interfaces import TurnCall, TurnStep
from hearthline.router.rpc.queries import Answer, Operation, Query


class TurnLookup:
    def __init__(
        self,
        resolve_query: Callable[[Query], Awaitable[Answer]],
        owed_turns: OwedTurns,
        objects: ConversationObjects,
    ) -> None:
        self.settle_turn: Callable[[OwedTurn], Awaitable[None]] | None = None
        """Serves `TurnStep.SETTLE`. The API sets it, because an append renders the items."""
        self._resolve_query = resolve_query
        self._owed_turns = owed_turns
        self._objects = objects

    async def answer_query(self, query: Query, call: TurnCall) -> Answer:
        tenant, request_id = query.tenant, query.request_id
        match call.step:
            case TurnStep.FIND:
                return await self._find_turn(tenant, request_id)
            case TurnStep.READ:
                return await self._read_turn(tenant, request_id, call.other_id)
            case TurnStep.ERASE:
                if query.key == NO_KEY:
                    _check_conversation(await self._find_turn(tenant, request_id), call.other_id)
                deletion = Query(Operation.DELETE, tenant, request_id, is_indirect=True)
                await self._resolve_query(deletion)
            case TurnStep.CONFIRM:
                await self._owed_turns.remove_turn(request_id)
            case TurnStep.LINK:
                await self._link_turn(tenant, request_id, call.other_id)
            case TurnStep.SETTLE:
                if not parse_request_id(call.other_id, tenant):
                    raise RequestError(failures.NOT_FOUND)
                if not self.settle_turn:
                    raise RequestError(failures.NOT_READY)
                conversation_id = request_id.replace("req_", "conv_", 1)
                await self.settle_turn(OwedTurn(tenant, conversation_id, call.other_id))
        return Answer(build_unknown_info(request_id, tenant), None)

    async def _find_turn(self, tenant: str, response_id: str) -> Answer:
        try:
            return await self._resolve_query(Query(Operation.POLL, tenant, response_id))
        except RequestError as error:
            if not (failures.is_absence(error) or failures.is_damage(error)):
                raise
            if not (conversation_id := await self._objects.read_turn_link(tenant, response_id)):
                raise
        context = msgspec.json.encode(TurnContext(conversation_id))
        info = replace(build_unknown_info(response_id, tenant), api_context=context)
        return Answer(info, Outcome(info, 1, None, 0.0, is_deleted=True))

    async def _link_turn(self, tenant: str, response_id: str, conversation_id: str) -> None:
        """The caller is believed only for a response that is gone, and has no link."""
        try:
            answer = await self._find_turn(tenant, response_id)
            conversation_id = _check_conversation(answer, conversation_id)
        except RequestError as error:
            is_gone = failures.is_absence(error) or failures.is_damage(error)
            if not is_gone or error.failure.code == failures.NOT_FOUND.code:
                raise
        await self._objects.create_turn_link(tenant, response_id, conversation_id)

    async def _read_turn(self, tenant: str, response_id: str, conversation_id: str) -> Answer:
        query = Query(Operation.POLL, tenant, response_id, is_indirect=True)
        try:
            answer = await self._resolve_query(query)
        except RequestError as error:
            if error.failure.code != failures.EXPIRED.code:
                raise
            if not (outcome := await self._owed_turns.read_retained_outcome(tenant, response_id)):
                raise
            answer = Answer(outcome.info, outcome)
        conversation_id = _check_conversation(answer, conversation_id)
        if answer.outcome and not answer.outcome.failure:
            await self._objects.create_turn_link(tenant, response_id, conversation_id)
        return answer


def _check_conversation(answer: Answer, conversation_id: str) -> str:
    """Return the turn's conversation, which must be in the metro of `conversation_id`.

    That metro needs no API key, and therefore reaches only the turns of its own conversations.
    """
    own_id = parse_conversation_id(answer.info)
    if not own_id or own_id.rpartition("_")[0] != conversation_id.rpartition("_")[0]:
        raise RequestError(failures.NOT_FOUND)
    return own_id
