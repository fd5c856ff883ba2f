"""Erases the conversations of deleted tenants, with their responses. Everything else expires."""

import contextlib

from msgspec.structs import replace

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.conversation_objects import ConversationObjects
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.jobs import JobRunner, process_items
from hearthline.protocol.errors import RequestError
from hearthline.registry.key_proofs import NO_KEY
from hearthline.router import failures
from hearthline.router.api.conversations.document import Document
from hearthline.router.registry.follower import RegistryFollower
from hearthline.router.requests.interfaces import RequestService, TurnCall, TurnStep
from hearthline.runtime import Runtime
from hearthline.storage_errors import OutageError

REPEAT_INTERVAL_S = 86_400.0
"""A creation that was in progress at the deletion can follow a tenant's first erasure."""

_INTERVAL_S = 15.0


class ConversationCleaner:
    def __init__(
        self,
        service: RequestService,
        runtime: Runtime,
        registry: RegistryFollower,
        objects: ConversationObjects,
    ) -> None:
        self._service = service
        self._get_time = runtime.get_time
        self._registry = registry
        self._objects = objects
        self._erased_tenants: set[str] = set()
        self._repeat_at = runtime.get_time() + REPEAT_INTERVAL_S

    async def run(self, jobs: JobRunner) -> None:
        await jobs.run_job("deleted_tenants", self._erase_tenants, _INTERVAL_S)

    async def _erase_tenants(self) -> None:
        if self._get_time() >= self._repeat_at:
            self._repeat_at = self._get_time() + REPEAT_INTERVAL_S
            self._erased_tenants.clear()
        deleted_tenants = self._registry.current.deleted_tenants
        if len(deleted_tenants) != len(self._erased_tenants):
            tenants = [each for each in deleted_tenants if each not in self._erased_tenants]
            await process_items(tenants, self._erase_tenant, concurrency=4)

    async def _erase_tenant(self, tenant: str) -> None:
        if not await self._objects.erase_tenant(tenant, self._erase_responses):
            raise OutageError("a metro has not erased the responses of the tenant's conversations")
        self._erased_tenants.add(tenant)

    async def _erase_responses(self, tenant: str, data: bytes) -> bytes | None:
        """Erase the responses of a document. Return a document of those that remain, if any."""
        # An object's name does not give its conversation's ID, and any of this metro will do.
        call = TurnCall(TurnStep.ERASE, self._service.create_conversation_id(tenant))

        async def erase_response(response_id: str) -> str | None:
            """Return `response_id` if the response may remain."""
            try:
                await self._service.call_turn(tenant, response_id, call, NO_KEY)
            except RequestError as error:
                return None if failures.is_absence(error) else response_id
            return None

        with contextlib.suppress(DamagedObjectError):
            document = decode_object(tenant, data, Document).mark_deleted()
            results = await map_concurrently(erase_response, document.list_erasing_ids())
            if remaining_ids := tuple(filter(None, results)):
                return encode_object(replace(document, pending_ids=remaining_ids))
        return None
