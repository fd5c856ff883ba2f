"""The steps that move a conversation's turns through the states of `document.py`.

A turn's outcome alone decides whether it belongs to its conversation, so any router can append it:

1. A turn is held until its conversation lists it as pending. So if that write fails, whether or not
   it has taken effect, the outcome is a refusal without any text.
2. A read returns only after it has appended every pending turn that has completed.
3. `jobs.py` takes the steps that a client's call has left undone.

So a turn that any call has reported as completed is in every later read, once.
See journal/conversations-api.md.
"""

import asyncio
import contextlib
import weakref
from collections.abc import Sequence
from http import HTTPStatus
from typing import TypeAlias, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.archive.concurrency import MAX_CONCURRENT_CALLS, map_concurrently
from hearthline.journal.conversations import StoredTurn
from hearthline.journal.records import Outcome, RequestInfo
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.key_proofs import NO_KEY, KeyProof
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.conversations.document import (
    MAX_ITEM_COUNT,
    Document,
    Item,
    TurnState,
)
from hearthline.router.api.conversations.overflow import (
    append_overflow,
    erase_orphan,
    erase_overflows,
    expand_stubs,
)
from hearthline.router.api.conversations.store import OVER_QUOTA, DocumentStore, UpdateQueue
from hearthline.router.api.handlers import authenticate, hold_state, prove_key
from hearthline.router.api.responses.input_list import assign_input_ids
from hearthline.router.api.responses.rendering import render_outcome
from hearthline.router.requests.deliveries import build_receipt
from hearthline.router.requests.interfaces import RequestService, TurnCall, TurnStep
from hearthline.router.requests.outcomes import was_refused
from hearthline.runtime import Runtime

APPEND_TIMEOUT_S = 10.0
"""How long a completion waits for its items to be added to its conversation."""
_FETCH_TIMEOUT_S = 2.0
"""As `APPEND_TIMEOUT_S`, for a fetch, which answers either way."""
_RETRY_DELAY_S = 0.5
_ERASURE_GROUP_SIZE = 4 * MAX_CONCURRENT_CALLS
"""The document records the progress of a delete after this many responses."""

_T = TypeVar("_T")
_TurnResult: TypeAlias = RequestInfo | Outcome | Failure
"""A response's state, or its metro's answer that it is absent or damaged."""


class Conversations:
    def __init__(self, service: RequestService, runtime: Runtime) -> None:
        self._service = service
        self._runtime = runtime
        self._queues = weakref.WeakValueDictionary[tuple[str, str], UpdateQueue]()

    def open_conversation(self, request: Request, conversation_id: str) -> "ConversationAccess":
        tenant = request.call.tenant or authenticate(self._service, request)
        return self._open(tenant, conversation_id, prove_key(self._service, request), request)

    def open_own_conversation(self, tenant: str, conversation_id: str) -> "ConversationAccess":
        """Open a conversation of this metro, without a client."""
        return self._open(tenant, conversation_id, NO_KEY, None)

    def _open(
        self, tenant: str, conversation_id: str, key: KeyProof, request: Request | None
    ) -> "ConversationAccess":
        service, runtime = self._service, self._runtime
        queue = self._queues.setdefault((tenant, conversation_id), UpdateQueue())
        call = request.call if request else None
        store = DocumentStore(service, runtime, tenant, conversation_id, key, call, queue)
        return ConversationAccess(service, runtime, tenant, key, request, store)


class ConversationAccess:
    """Reads and changes one conversation for one call or job. Each method raises `RequestError`."""

    def __init__(
        self,
        service: RequestService,
        runtime: Runtime,
        tenant: str,
        key: KeyProof,
        request: Request | None,
        store: DocumentStore,
    ) -> None:
        self.conversation_id = store.conversation_id
        self.store = store
        self._service = service
        self._runtime = runtime
        self._tenant = tenant
        self._key = key
        self._request = request

    async def read_document(self) -> Document:
        """Return the conversation with every turn that has completed.

        A turn stays pending while its metro is lost or its outcome is damaged. Either may pass.
        """
        document = await self.store.load_document()
        response_ids = await self._exclude_lost_ids(document.pending_ids)
        results = await map_concurrently(self._read_turn, response_ids)
        ended = await self._end_turns(dict(zip(response_ids, results, strict=True)))
        return await expand_stubs(self.store, ended or document)

    async def read_for_addition(self) -> Document:
        """Act as `read_document`, but refuse a tenant whose conversations may not grow."""
        document = await self.read_document()
        if self.store.is_over_quota:
            raise RequestError(OVER_QUOTA)
        if len(document.unused_ids) < MAX_ITEM_COUNT:
            return document
        oldest_ids = document.unused_ids[:MAX_CONCURRENT_CALLS]
        results = await map_concurrently(self._read_turn, oldest_ids)
        expired_ids = [i for i, each in zip(oldest_ids, results, strict=True) if _is_absent(each)]
        document = await self.store.update_document(lambda each: each.forget_turns(expired_ids))
        return await expand_stubs(self.store, document)

    async def append_turn(self, response_id: str, *, is_required: bool) -> None:
        """Append a completed turn now. Only `is_required` raises if that fails."""
        failure = failures.ARCHIVE_UNAVAILABLE
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(APPEND_TIMEOUT_S if is_required else _FETCH_TIMEOUT_S):
                while True:
                    try:
                        await self.settle_turn(response_id, expects_pending=is_required)
                        return
                    except RequestError as error:
                        failure = error.failure
                        if failures.is_absence(error) or failure.status == HTTPStatus.UNAUTHORIZED:
                            return
                    await asyncio.sleep(self._runtime.add_jitter(_RETRY_DELAY_S))
        if is_required:
            raise RequestError(failure)

    async def settle_turn(self, response_id: str, *, expects_pending: bool = False) -> None:
        """End a finished turn unless that has happened."""
        early_read = self._read_turn(response_id) if expects_pending else asyncio.sleep(0)
        loaded, early_result = await asyncio.gather(
            self.store.load_document(), early_read, return_exceptions=True
        )
        if _unwrap(loaded).get_turn_state(response_id) is not TurnState.PENDING:
            return
        result = _unwrap(early_result) or await self._read_turn(response_id)
        if not await self._end_turns({response_id: result}):
            # The outcome is damaged, or a restore has lost it.
            raise RequestError(
                result if isinstance(result, Failure) else failures.JOURNAL_UNAVAILABLE
            )

    async def delete_item(self, item_id: str) -> Document | None:
        """Delete the item, and then the response that has its text. Return None if it is absent."""
        document = await self.read_document()
        item = next((each for each in document.items if each.item_id == item_id), None)
        if item and item.response_id in document.overflow_ids:
            store = self.store.open_overflow(item.response_id)
            arguments = self._service, self._runtime, self._tenant, self._key, self._request
            await ConversationAccess(*arguments, store).delete_item(item_id)
        elif item:
            document = await self.store.update_document(lambda each: each.delete_item(item))
            await self._erase_responses([i for i in document.erasing_ids if i == item.response_id])
        elif document.erasing_ids and document.find_removed_index(item_id) is not None:
            await erase_overflows(self.store, document)  # It may repeat a failed delete.
            await self._erase_responses(document.erasing_ids)
        else:
            return None
        return document

    async def delete_turn(self, response_id: str) -> bool:
        """Remove the turn's items, and return whether there were any.

        From then on the response is erased even if this call ends.
        """
        try:
            document = await self.store.load_document()
            await self.store.update_document(lambda each: each.delete_turn(response_id))
        except RequestError as error:
            # No call can read the items of a damaged conversation.
            if not (failures.is_absence(error) or failures.is_damage(error)):
                raise
            return False
        return any(item.response_id == response_id for item in document.items)

    async def delete_conversation(self) -> None:
        """Delete the items, and then the responses. A repeat finds those that remain."""
        try:
            document = await self.store.load_document(allows_deleted=True)
        except RequestError as error:
            if not failures.is_damage(error):
                raise
            await self.store.discard_document()
            return
        if document.is_deleted and not document.list_erasing_ids():
            raise RequestError(self.store.describe_absence())
        document = await self.store.update_document(Document.mark_deleted, allows_deleted=True)
        await erase_overflows(self.store, document)
        await self._erase_responses(document.list_erasing_ids())

    async def continue_erasures(self, max_count: int) -> bool:
        """Erase up to `max_count` responses. Return whether no write that was sent owes more."""
        document = await self.store.load_document(allows_deleted=True)
        response_ids = document.list_erasing_ids()
        is_blocked = response_ids and not await self._exclude_lost_ids(response_ids)
        if not (is_blocked or document.is_deleted):
            # The write that follows an erasure marker may be late, and fails after this one.
            document = await self.store.update_document(replace, allows_deleted=True)
        await erase_overflows(self.store, document)
        response_ids = document.list_erasing_ids()
        due_ids = await self._exclude_lost_ids(response_ids)
        self._runtime.rng.shuffle(due_ids)  # Those that fail must not use up every pass.
        return await self._erase_responses(due_ids[:max_count]) == len(response_ids)

    async def link_turns(self) -> bool:
        """Have each appended turn linked. Return whether any may have lacked its link."""
        if (stored := await self.store.load_document()).parent:
            await erase_orphan(self.store, *stored.parent)
        if stored.has_links or stored.parent:
            return False
        response_ids = dict.fromkeys(each.response_id for each in stored.items if each.response_id)

        async def link_turn(response_id: str) -> None:
            try:
                await self._call_turn(TurnStep.LINK, response_id)
            except RequestError as error:
                if not (failures.is_absence(error) or failures.is_damage(error)):
                    raise

        def mark_linked(document: Document) -> Document:
            added_ids = (each.response_id for each in document.items if each.response_id)
            return replace(document, has_links=all(each in response_ids for each in added_ids))

        await map_concurrently(link_turn, response_ids)
        await self.store.update_document(mark_linked)
        return True

    async def _exclude_lost_ids(self, response_ids: Sequence[str]) -> list[str]:
        samples = {parse_metro(each): each for each in response_ids}
        is_lost = {name: await self._service.is_lost_with_metro(i) for name, i in samples.items()}
        return [each for each in response_ids if not is_lost[parse_metro(each)]]

    async def _erase_responses(self, response_ids: Sequence[str]) -> int:
        """Return how many were erased. A failure stops no other, and a lost metro causes none."""
        errors: list[RequestError] = []

        async def erase_response(response_id: str) -> bool:
            try:
                await self._call_turn(TurnStep.ERASE, response_id)
            except RequestError as error:
                if failures.is_absence(error):
                    return True
                if not await self._service.is_lost_with_metro(response_id):
                    errors.append(error)
                return False
            return True

        async def erase_group(group_ids: Sequence[str]) -> int:
            results = await map_concurrently(erase_response, group_ids)
            erased_ids = [i for i, is_erased in zip(group_ids, results, strict=True) if is_erased]
            if erased_ids:
                await self.store.update_document(
                    lambda each: each.finish_erasures(erased_ids), allows_deleted=True
                )
            return len(erased_ids)

        erased_count = 0
        for index in range(0, len(response_ids), _ERASURE_GROUP_SIZE):
            count = await erase_group(response_ids[index : index + _ERASURE_GROUP_SIZE])
            erased_count += count
            if errors and not count and self._request:
                break  # A client need not wait for each failure of an outage.
        if errors:
            raise errors[0]
        return erased_count

    async def _end_turns(self, results: dict[str, _TurnResult]) -> Document | None:
        """Write the ends of the turns that have one. Return None if none has."""
        items_by_id = {
            response_id: await _list_turn_items(result) if isinstance(result, Outcome) else []
            for response_id, result in results.items()
            if isinstance(result, Outcome) or _is_absent(result)
        }

        has_old_turn = any(
            isinstance(each, Outcome) and not (each.failure or each.info.is_turn)
            for each in results.values()
        )

        def end_turns(document: Document) -> Document:
            for response_id, items in items_by_id.items():
                document = document.end_turn(response_id, items)
            if document.has_links and has_old_turn:
                document = replace(document, has_links=False)
            return document

        if not items_by_id:
            return None
        document = await self.store.update_document(end_turns)
        for response_id, items in items_by_id.items():
            if items and document.get_turn_state(response_id) is TurnState.PENDING:
                document = await append_overflow(self.store, response_id, items)
        for response_id, result in results.items():
            if isinstance(result, Outcome) and not result.failure:
                self._confirm_turn(result, document.get_turn_state(response_id))
        return document

    def _confirm_turn(self, outcome: Outcome, state: TurnState) -> None:
        info = outcome.info
        if info.is_turn and self._request:
            self._runtime.spawn_task(self._remove_owed_turn(info.request_id))
        elif (
            not info.is_turn and state is TurnState.APPENDED and (receipt := build_receipt(outcome))
        ):
            # Release 0.9.0 accepted it, so its commit has not billed it.
            self._service.report_delivery(info, receipt, self._key)

    async def _remove_owed_turn(self, response_id: str) -> None:
        with contextlib.suppress(RequestError):  # It only saves the job a read.
            await self._call_turn(TurnStep.CONFIRM, response_id)

    async def _read_turn(self, response_id: str) -> _TurnResult:
        try:
            state = await self._call_turn(TurnStep.READ, response_id)
        except RequestError as error:
            if not (failures.is_absence(error) or failures.is_damage(error)):
                raise
            return error.failure
        if self._request:
            hold_state(self._request, state)
        return state

    async def _call_turn(self, step: TurnStep, response_id: str) -> RequestInfo | Outcome:
        call = TurnCall(step, self.conversation_id)
        return await self._service.call_turn(self._tenant, response_id, call, self._key)


def _is_absent(result: _TurnResult) -> bool:
    return isinstance(result, Failure) and failures.is_absence(RequestError(result))


def _unwrap(result: _T | BaseException) -> _T:
    if isinstance(result, BaseException):
        raise result
    return result


async def _list_turn_items(result: Outcome) -> list[Item] | None:
    """Return the argument of `Document.end_turn`."""
    if result.failure:
        return [] if was_refused(result) else None
    response_id = result.info.request_id
    own_input = msgspec.json.decode(result.conversation_state, type=StoredTurn).input
    items = [
        Item(item_id, item, response_id)
        for item_id, item in assign_input_ids(response_id, own_input, keeps_ids=False).items()
    ]
    output = (await render_outcome(result))["output"]
    return items + [Item(item["id"], msgspec.json.encode(item), response_id) for item in output]
