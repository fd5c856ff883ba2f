"""Simulated references to earlier responses."""

import contextlib

from hearthline.journal.conversations import ConversationCopy
from hearthline.protocol.errors import RequestError
from hearthline.router.api.responses.conversations import Conversation
from tests.support.journal_simulation import call_router


class ServiceReader:
    """A `TurnReader` without the limits of a connection."""

    hold_read_slot = contextlib.nullcontext
    clock_skew_s = 0.0

    def __init__(self, router):
        self._service, self._runtime = router.service, router.runtime

    def check_budget(self):
        pass

    def get_wall_time(self):
        return self._runtime.get_wall_time() + self.clock_skew_s

    async def read_state(self, response_id):
        return await self._service.read_output(
            "tenant", response_id, self._service.prove_key("tenant")
        )

    async def read_copy(self, response_id, root_id):
        copy = ConversationCopy(root_id)
        return await self._service.read_conversation(
            "tenant", response_id, copy, self._service.prove_key("tenant")
        )


async def resolve_conversation(cluster, router_id, parent_id, items):
    """Return the `Conversation` and its items, or raise its `RequestError`."""

    async def resolve_items(router):
        conversation = Conversation(parent_id, items, ServiceReader(router))
        try:
            return conversation, await conversation.resolve_items()
        except RequestError as error:
            return error

    if isinstance(result := await call_router(cluster, router_id, resolve_items), RequestError):
        raise result
    return result


async def count_referenced_tokens(cluster, router, record):
    """Return the length of the text that a reference to the first attempt's message gives."""
    reference = {"type": "item_reference", "id": f"msg_{record.request_id}_1_0"}
    _, (item,) = await resolve_conversation(cluster, router.host.name, None, [reference])
    return len(item["content"][0]["text"].split())
