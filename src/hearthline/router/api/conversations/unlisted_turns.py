"""Makes a conversation's delete reach the keyed turns that it has failed to list.

Such a turn was refused, but it runs for the repeat of its idempotency key, and stores its text.
"""

import asyncio
import collections
import logging
from http import HTTPStatus
from typing import NamedTuple

from msgspec.structs import replace

from hearthline.archive.conversation_objects import Action, ObjectCall
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router.api.conversations.document import Document
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

MAX_TURN_COUNT = 10_000

_RETRY_DELAY_S = 0.5
_TRANSIENT_STATUSES = HTTPStatus.SERVICE_UNAVAILABLE, HTTPStatus.TOO_MANY_REQUESTS
_logger = logging.getLogger(__name__)


class UnlistedTurn(NamedTuple):
    tenant: str
    conversation_id: str
    response_id: str
    key: KeyProof


class UnlistedTurns:
    """Lists each turn as unused once its conversation answers, or erases it if that is deleted."""

    def __init__(self, service: RequestService, runtime: Runtime) -> None:
        self._service = service
        self._runtime = runtime
        self._turns = collections.OrderedDict[str, UnlistedTurn]()
        """The turns by response ID, in the order of their next tries."""
        self._task: asyncio.Task[None] | None = None

    def add_turn(self, turn: UnlistedTurn) -> None:
        self._turns[turn.response_id] = turn
        if len(self._turns) > MAX_TURN_COUNT:
            response_id, _ = self._turns.popitem(last=False)
            _logger.warning("a turn stays unlisted", extra={"request_id": response_id})
        if not self._task or self._task.done():
            self._task = self._runtime.spawn_task(self._list_turns())

    async def _list_turns(self) -> None:
        while self._turns:
            _, turn = self._turns.popitem(last=False)
            try:
                is_done = await self._try_listing(turn)
            except RequestError as error:
                is_done = error.failure.status not in _TRANSIENT_STATUSES
            except DamagedObjectError:
                is_done = True
            if not is_done:
                self._turns[turn.response_id] = turn
                await asyncio.sleep(_RETRY_DELAY_S)

    async def _try_listing(self, turn: UnlistedTurn) -> bool:
        """Return False if another write has changed the conversation meanwhile."""
        service, (tenant, conversation_id, response_id, key) = self._service, turn
        read = await service.call_conversation(
            tenant, conversation_id, ObjectCall(Action.READ), key
        )
        document = decode_object(conversation_id, read.data, Document) if read.data else None
        if not document or document.is_deleted:
            await service.delete(tenant, response_id, key)
            return True
        if response_id in document.list_response_ids():
            return True
        unused_ids = (*document.unused_ids, response_id)
        changed = replace(document, unused_ids=unused_ids, revision=document.revision + 1)
        write = ObjectCall(Action.REPLACE, encode_object(changed), read.version)
        return (await service.call_conversation(tenant, conversation_id, write, key)).is_written
