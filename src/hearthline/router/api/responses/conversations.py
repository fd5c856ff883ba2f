"""`previous_response_id` and `item_reference`, resolved from the outcomes of earlier responses.

An outcome's `history` holds the request's own input and names the responses that it needs. Now and
then it is a snapshot, which holds the whole conversation and needs none. See
journal/stored-conversations.md.
"""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from http import HTTPStatus
from typing import Any, NamedTuple, TypeAlias

import msgspec

from hearthline.journal.records import Outcome
from hearthline.protocol.engine_request import MAX_MESSAGE_COUNT
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.protocol.validation import create_invalid_request_error, validate_fields
from hearthline.router.api.inputs import MAX_BODY_BYTES
from hearthline.router.api.parsing import Label
from hearthline.router.api.responses.items import parse_item_id
from hearthline.router.api.responses.rendering import render_outcome, render_partial_items
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.requests.interfaces import PartialOutput

MAX_SOURCE_COUNT = 8
"""A turn that needs more responses than this is stored as a snapshot."""
MAX_READ_COUNT = 64
"""Limit on the unrelated responses of one request. Each is read together with its sources."""
_SEQUENTIAL_LOAD_COUNT = 2
"""A chat's latest response, or the one before an unfinished one, leads to all its other items."""
_MAX_PREFETCH_BYTES = 2 * MAX_BODY_BYTES

ReadState: TypeAlias = Callable[[str], Awaitable[PartialOutput | Outcome]]

_MISSING_CAUSES = {
    "request_deleted": "was deleted, or was created with `store: false`",
    "request_expired": "is past the retention period",
}


class _History(msgspec.Struct, omit_defaults=True):
    """The stored format of `Outcome.history`, as JSON."""

    input: list[msgspec.Raw]
    """Only references and copies of output items have an `id`."""
    parent_id: str | None = None
    source_ids: Sequence[str] = ()
    """All responses that the conversation was read from, so that they can be read in parallel."""


class _ItemHead(msgspec.Struct):
    type: Any = None
    """Not validated until the item is translated."""
    id: str | None = None


class _Turn(NamedTuple):
    history: _History | None
    cause: str = ""
    """Why the response cannot be continued. Its `history` may still hold copies of items."""
    output: Sequence[msgspec.Raw] | None = None
    """None if the response's items may not be referred to."""
    created_at: float = 0.0
    is_running: bool = False
    abandoned_items: Sequence[msgspec.Raw] = ()
    """Of attempts before a move. Only a reference gives them."""
    created_journal_s: float | None = None


class _Reference(msgspec.Struct):
    id: Label


class Conversation:
    """The items of one request, with those that it refers to.

    Items stay encoded while responses are read: as objects, they can take 40 times their size.
    """

    def __init__(
        self,
        parent_id: str | None,
        items: list[JsonObject],
        read: ReadState,
        hold_read_slot: Callable[[], AbstractAsyncContextManager[None]] = nullcontext,
    ) -> None:
        self.source_ids: dict[str, None] = {}
        """The responses that `resolve_items` took items from, the latest first."""
        self._parent_id = parent_id
        own_items = [_normalize_item(item, index) for index, item in enumerate(items)]
        reference_ids = [item["id"] for item in own_items if _is_reference(item)]
        self.has_references = bool(parent_id or reference_ids)
        latest_id = parent_id or (parse_item_id(reference_ids[-1]) if reference_ids else None)
        self.metro = parse_metro(latest_id or "")
        """Of the latest response that the request refers to."""
        self._own_items = list(map(_encode_item, own_items))
        self._read_state = read
        self._turns: dict[str, _Turn] = {}
        self._reads: dict[str, _Turn | Failure] = {}
        """An error is raised only when its response is needed."""
        self._hold_read_slot = hold_read_slot
        self._prefetch_bytes = _MAX_PREFETCH_BYTES
        """What remains. At 0 or less, only the response that is needed next is read."""
        self._load_count = 0
        self._unresolved_items: list[msgspec.Raw] = []
        self._items_by_id: dict[str, tuple[str, msgspec.Raw]] = {}
        """Each with the ID of the response that holds it."""
        self._snapshot_items: list[msgspec.Raw] = []
        self._running_ids: dict[str, None] = {}
        """The unfinished responses to which `_snapshot_items` still refers."""

    async def resolve_items(self) -> list[JsonObject]:
        """Return the whole conversation. It ends with one item for each item of the request."""
        items, parent_id = self._own_items, self._parent_id
        while parent_id:
            turn = await self._load_turn(parent_id)
            if turn.cause or not turn.history:
                raise _create_missing_response_error(parent_id, turn.cause)
            self.source_ids[parent_id] = None
            items = [*turn.history.input, *(turn.output or ()), *items]
            parent_id = turn.history.parent_id
        resolved, size_bytes = [], 0
        self._unresolved_items = list(items)
        # A later response may hold a copy of an item whose own response has expired.
        while self._unresolved_items:
            resolved.append(await self._resolve_item(self._unresolved_items[-1]))
            self._unresolved_items.pop()
            size_bytes += len(resolved[-1])
            is_too_large = size_bytes > MAX_BODY_BYTES or len(resolved) > MAX_MESSAGE_COUNT
            if is_too_large and self.has_references:
                message = (
                    f"The conversation exceeds {MAX_BODY_BYTES} bytes or {MAX_MESSAGE_COUNT} "
                    "items. Start a new one."
                )
                raise create_invalid_request_error(message, "input", "context_length_exceeded")
        return list(map(msgspec.json.decode, reversed(resolved)))

    def encode_history(
        self,
        wall_time: float,
        max_source_age_s: float,
        metro: str | None,
        journal_time_s: float | None = None,
    ) -> bytes:
        """Return what a later turn needs besides this request's output, which `metro` stores.

        A source in another metro may expire or be lost before that output. `journal_time_s` is that
        of `metro`, if known. Unlike the wall clocks of two routers, it has no skew.
        """
        ages_s = [
            _compute_age_s(self._turns[each], wall_time, journal_time_s) for each in self.source_ids
        ]
        if (
            len(ages_s) > MAX_SOURCE_COUNT
            or max(ages_s, default=0) > max_source_age_s
            or any(parse_metro(each) != metro for each in self.source_ids)
        ):
            snapshot = _History(self._snapshot_items[::-1], None, (*self._running_ids,))
            return msgspec.json.encode(snapshot)
        return msgspec.json.encode(_History(self._own_items, self._parent_id, (*self.source_ids,)))

    async def _resolve_item(self, item: msgspec.Raw) -> msgspec.Raw:
        """A snapshot keeps a reference to an unfinished answer, whose text is not final."""
        resolved = stored = item
        if (head := _decode_head(item)).type == "item_reference":
            source_id, resolved = await self._find_item(head.id or "")
            self.source_ids[source_id] = None
            if self._turns[source_id].is_running:
                self._running_ids[source_id] = None
            else:
                stored = resolved
        self._snapshot_items.append(stored)
        return resolved

    async def _find_item(self, item_id: str) -> tuple[str, msgspec.Raw]:
        if item_id not in self._items_by_id:
            if not (response_id := parse_item_id(item_id)):
                raise _create_missing_item_error(item_id, "is not an output item of a response")
            turn = await self._load_turn(response_id)
            if item_id not in self._items_by_id:
                cause = turn.cause if turn.output is None else "has lost it, or never had it"
                raise _create_missing_item_error(item_id, f"belongs to a response that {cause}")
        return self._items_by_id[item_id]

    async def _load_turn(self, response_id: str) -> _Turn:
        if response_id in self._turns:
            return self._turns[response_id]
        self._load_count += 1
        if self._load_count > MAX_READ_COUNT:
            message = f"`input` refers to more than {MAX_READ_COUNT} unrelated responses."
            raise create_invalid_request_error(message, "input")
        response_ids = [response_id]
        if self._load_count == _SEQUENTIAL_LOAD_COUNT + 1:
            response_ids = self._list_unread_ids(response_id)
        await self._prefetch_turns(response_ids)
        turn = await self._add_turn(response_id)
        await self._prefetch_turns(
            each for key in response_ids for each in self._get_source_ids(key)
        )
        for source_id in self._get_source_ids(response_id):
            if source_id not in self._turns:
                await self._add_turn(source_id)
        return turn

    def _list_unread_ids(self, first_id: str) -> list[str]:
        """Return the responses that the remaining references name, within `MAX_READ_COUNT`."""
        response_ids = {first_id: None}
        for head in map(_decode_head, reversed(self._unresolved_items)):
            if head.type == "item_reference" and head.id not in self._items_by_id:
                response_id = parse_item_id(head.id or "")
                if response_id and response_id not in self._turns:
                    response_ids[response_id] = None
        return list(response_ids)[: MAX_READ_COUNT - _SEQUENTIAL_LOAD_COUNT]

    def _get_source_ids(self, response_id: str) -> Sequence[str]:
        turn = self._reads.get(response_id)
        return turn.history.source_ids if isinstance(turn, _Turn) and turn.history else ()

    async def _prefetch_turns(self, response_ids: Iterable[str]) -> None:
        unread_ids = [each for each in dict.fromkeys(response_ids) if each not in self._reads]
        reads = (self._store_read(each, is_prefetch=True) for each in unread_ids)
        for error in filter(None, await asyncio.gather(*reads, return_exceptions=True)):
            raise error

    async def _store_read(self, response_id: str, *, is_prefetch: bool) -> None:
        """Of an error, keep only the failure: its traceback would keep the outcome alive."""
        async with self._hold_read_slot():
            if is_prefetch and self._prefetch_bytes <= 0:
                return
            try:
                turn = self._reads[response_id] = await self._read_turn(response_id)
            except RequestError as error:
                self._reads[response_id], self._prefetch_bytes = error.failure, 0
                return
            items = turn.history.input if turn.history else ()
            self._prefetch_bytes -= sum(
                map(len, (*items, *(turn.output or ()), *turn.abandoned_items))
            )

    async def _add_turn(self, response_id: str) -> _Turn:
        if response_id not in self._reads:
            await self._store_read(response_id, is_prefetch=False)
        if isinstance(turn := self._reads[response_id], Failure):
            raise RequestError(turn)
        self._turns[response_id] = turn
        copies = turn.history.input if turn.history else ()
        for item in (*(turn.output or ()), *turn.abandoned_items, *copies):
            if (head := _decode_head(item)).id and head.type != "item_reference":
                self._items_by_id.setdefault(head.id, (response_id, item))
        return turn

    async def _read_turn(self, response_id: str) -> _Turn:
        try:
            state = await self._read_state(response_id)
        except RequestError as error:
            if error.failure.status not in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
                raise
            return _Turn(None, _MISSING_CAUSES.get(error.failure.code, "does not exist"))
        info = state.info
        if not info.is_stored:
            return _Turn(None, _MISSING_CAUSES["request_deleted"])
        abandoned_items: list[msgspec.Raw] = []
        for each in state.abandoned_outputs:
            items = await render_partial_items(PartialOutput(info, each.attempt, each.events))
            abandoned_items += map(_encode_item, items)
        return (await self._build_turn(state))._replace(
            abandoned_items=abandoned_items,
            created_journal_s=info.created_journal_s,
        )

    async def _build_turn(self, state: PartialOutput | Outcome) -> _Turn:
        info = state.info
        if isinstance(state, PartialOutput):
            output = list(map(_encode_item, await render_partial_items(state)))
            return _Turn(None, "is still in progress", output, info.created_at, is_running=True)
        history = msgspec.json.decode(state.history, type=_History) if state.history else None
        if state.failure:
            output = list(map(_encode_item, await render_partial_items(state)))
            return _Turn(history, f"ended with `{state.failure.code}`", output, info.created_at)
        output = list(map(_encode_item, (await render_outcome(state))["output"]))
        return _Turn(
            history, "" if history else "was stored without its input", output, info.created_at
        )


def _compute_age_s(turn: _Turn, wall_time: float, journal_time_s: float | None) -> float:
    age_s = abs(wall_time - turn.created_at)
    if journal_time_s is None or turn.created_journal_s is None:
        return age_s
    return max(age_s, journal_time_s - turn.created_journal_s)


def _encode_item(item: JsonObject) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(item))


def _decode_head(item: msgspec.Raw) -> _ItemHead:
    return msgspec.json.decode(item, type=_ItemHead)


def _is_reference(item: JsonObject) -> bool:
    return item.get("type") == "item_reference"


def _normalize_item(item: JsonObject, index: int) -> JsonObject:
    """A reference may omit its type. Another item loses its `id`, since it may have been edited."""
    if _is_reference(item) or ("id" in item and "role" not in item and not item.get("type")):
        item_id = validate_fields(item, _Reference, path=f"input[{index}]").id
        return {"type": "item_reference", "id": item_id}
    return {key: value for key, value in item.items() if key != "id"} if "id" in item else item


def _create_missing_response_error(response_id: str, cause: str) -> RequestError:
    message = (
        f"The conversation needs the response {response_id!r}, which {cause}. "
        "Send the earlier turns in `input`."
    )
    param = "previous_response_id"
    return create_invalid_request_error(message, param, "previous_response_not_found")


def _create_missing_item_error(item_id: str, cause: str) -> RequestError:
    message = f"The item {item_id!r} {cause}. Send the item itself instead of a reference."
    return RequestError(Failure(404, "item_not_found", message, "input"))
