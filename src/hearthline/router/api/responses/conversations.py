"""`previous_response_id` and `item_reference`, resolved from the outcomes of earlier responses.

A conversation needs each of its turns, so it ends when one is deleted or expires. The turns come
from their metro's copy of the conversation if it has them. See journal/stored-conversations.md.
"""

import functools
import math
from collections.abc import Iterable, Sequence
from contextlib import AbstractAsyncContextManager
from http import HTTPStatus
from typing import Any, Protocol

import msgspec

from hearthline.journal.conversations import StoredTurn
from hearthline.journal.records import Outcome
from hearthline.protocol.engine_request import MAX_MESSAGE_COUNT
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.request_ids import parse_metro
from hearthline.protocol.validation import create_invalid_request_error, validate_fields
from hearthline.router import failures
from hearthline.router.api.inputs import MAX_BODY_BYTES
from hearthline.router.api.parsing import Label
from hearthline.router.api.responses.items import parse_item_id
from hearthline.router.api.responses.rendering import (
    decode_context,
    render_outcome,
    render_partial_items,
)
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.concurrency import run_concurrently
from hearthline.router.requests.interfaces import PartialOutput

MAX_READ_BYTES = 4 * MAX_BODY_BYTES
"""The limit on the turns that one request reads, with the items that it does not refer to."""
MAX_ANNOTATION_COUNT = 64
"""Further annotations of a part are not stored."""
_ITEM_PARTS = "content", "output", "summary", "hearthline"
_SOURCE_BASE = 8
"""A turn names the ancestors whose distance has one digit other than 0 in this base."""
_SOURCE_DISTANCES = [
    digit * _SOURCE_BASE**power for power in range(4) for digit in range(1, _SOURCE_BASE)
]
_TURN_BYTES = 256
"""What a turn counts beyond its items."""
_MISSING_CAUSES = {
    failures.DELETED.code: "was deleted, or was created with `store: false`",
    failures.EXPIRED.code: "is past the retention period",
}


class TurnReader(Protocol):
    """One request's access to its tenant's responses."""

    def hold_read_slot(self) -> AbstractAsyncContextManager[None]: ...

    def check_budget(self) -> None: ...

    def get_wall_time(self) -> float: ...

    async def read_state(self, response_id: str) -> PartialOutput | Outcome: ...

    async def read_copy(self, response_id: str, root_id: str) -> bytes:
        """Return the conversation's copy in the metro of `response_id`, or nothing."""


class _Turn(msgspec.Struct, omit_defaults=True):
    """A response as a conversation needs it. A copy is a JSON object of these, by ID."""

    root_id: str = ""
    """Empty unless the turn is final and has its input, by which its delete finds the copy."""
    output: list[msgspec.Raw] | None = None
    """None if the response is missing."""
    abandoned_items: list[msgspec.Raw] = []
    """The items of attempts before a move. Only a reference gives them."""
    stored: StoredTurn | None = None
    """None if the response cannot be continued, or was read only for its output."""
    cause: str = ""
    """Why the response cannot be continued."""
    expires_at: float = 0.0
    """The wall time from which only the outcome can tell whether the turn still exists."""
    expires_journal_s: float | None = None
    """The same in its metro's journal time, by which that metro removes the copy."""

    @property
    def size_bytes(self) -> int:
        own_input = self.stored.input if self.stored else ()
        return _TURN_BYTES + sum(
            map(len, (*own_input, *(self.output or ()), *self.abandoned_items))
        )


class _ItemHead(msgspec.Struct):
    type: Any = None
    """Not validated until the item is translated."""
    id: str | None = None


class _Reference(msgspec.Struct):
    id: Label
    item_id: Label | None = None
    """The target of a reference that `input_items` has listed."""


_decode_copy = msgspec.json.Decoder(dict[str, _Turn]).decode
_decode_head = msgspec.json.Decoder(_ItemHead).decode


class Conversation:
    """The items of one request, with those that it refers to.

    Items stay encoded while responses are read: as objects, they can take 40 times their size.
    """

    def __init__(self, parent_id: str | None, items: list[JsonObject], reader: TurnReader) -> None:
        own_items = [_normalize_item(item, index) for index, item in enumerate(items)]
        reference_ids = [item["id"] for item in own_items if _is_reference(item)]
        self.has_references = bool(parent_id or reference_ids)
        source_ids = dict.fromkeys(filter(None, map(parse_item_id, reversed(reference_ids))))
        self._latest_ids = [parent_id] if parent_id else list(source_ids)[:2]
        """If the latest response is unfinished, the one before it names the root."""
        self.metro = parse_metro(self._latest_ids[0]) if self._latest_ids else None
        """The metro of the latest response that the request refers to."""
        self.root_id = ""
        """Known after `resolve_items`. Empty if the request starts a conversation."""
        self._parent_id = parent_id
        self.own_items = list(map(_encode_item, own_items))
        self.own_ids = [each if isinstance(each := item.get("id"), str) else None for item in items]
        """The IDs that the client has sent with `own_items`."""
        self._reader = reader
        self._turns: dict[str, _Turn] = {}
        self._ancestor_ids: list[str] = []
        """The parent first."""
        self._copies: dict[str | None, dict[str, _Turn]] = {}
        """The turns in each metro's copy."""
        self._read_bytes = 0

    async def resolve_items(self, earlier_items: Sequence[bytes] = ()) -> list[JsonObject]:
        """Return the whole conversation. It ends with one item for each item of the request."""
        if not (self.has_references or earlier_items):
            return list(map(msgspec.json.decode, self.own_items))
        for response_id in self._latest_ids:
            if not self.root_id:
                await self._read_turn(response_id, needs_input=bool(self._parent_id))
                self.root_id = self._turns[response_id].root_id
        items = [*map(msgspec.Raw, earlier_items), *await self._load_ancestors(), *self.own_items]
        return await self._resolve_references(items)

    def refuse_references(self, param: str) -> None:
        """Raise a 400 if the items have a reference.

        A stored conversation outlasts the source, and a delete of that would miss a copy.
        """
        if self.has_references:
            message = "A conversation cannot store an `item_reference`. Send the item itself."
            raise create_invalid_request_error(message, param)

    def encode_turn(self) -> bytes:
        """Return what a later turn needs besides this request's output."""
        ancestor_ids = self._ancestor_ids
        source_ids = [ancestor_ids[d - 1] for d in _SOURCE_DISTANCES if d <= len(ancestor_ids)]
        turn = StoredTurn(self.own_items, self._parent_id, source_ids, self.root_id)
        return msgspec.json.encode(turn)

    def encode_copies(self) -> dict[str, bytes]:
        """Return the new copy for each metro, by the ID of one of its turns."""
        copies: dict[str | None, dict[str, _Turn]] = {}
        for response_id, turn in self._turns.items():
            if turn.root_id and turn.root_id == self.root_id:
                copies.setdefault(parse_metro(response_id), {})[response_id] = turn
        return {next(iter(turns)): msgspec.json.encode(turns) for turns in copies.values()}

    def find_copy_expiry(self, response_id: str) -> float:
        """Return the journal time at which a turn in the metro of `response_id` first expires."""
        metro = parse_metro(response_id)
        turns = (turn for key, turn in self._turns.items() if parse_metro(key) == metro)
        times = (turn.expires_journal_s for turn in turns if turn.root_id == self.root_id)
        return min(filter(None, times), default=math.inf)

    async def _load_ancestors(self) -> list[msgspec.Raw]:
        """Return the inputs and outputs of the parent and its ancestors, oldest first."""
        response_ids = [self._parent_id] if self._parent_id else []
        visited_ids = set(response_ids)
        while response_ids:
            await self._load_turns(response_ids, needs_input=True)
            turns = filter(None, (self._turns[each].stored for each in response_ids))
            source_ids = {each: None for t in turns for each in (t.parent_id, *t.source_ids)}
            response_ids = [each for each in source_ids if each and each not in visited_ids]
            visited_ids.update(response_ids)
        items: list[msgspec.Raw] = []
        response_id = self._parent_id
        while response_id:
            turn = self._turns[response_id]
            if turn.cause or not turn.stored:
                raise _create_missing_response_error(response_id, turn.cause)
            self._ancestor_ids.append(response_id)
            items += reversed([*turn.stored.input, *(turn.output or ())])
            _check_size(0, len(items))
            response_id = turn.stored.parent_id
        return items[::-1]

    async def _resolve_references(self, items: list[msgspec.Raw]) -> list[JsonObject]:
        _check_size(0, len(items))
        heads = list(map(_decode_head, items))
        item_ids = [head.id or "" for head in heads if head.type == "item_reference"]
        source_ids = dict.fromkeys(filter(None, map(parse_item_id, item_ids)))
        await self._load_turns(source_ids, needs_input=False)
        items_by_id = {
            _decode_head(item).id: item
            for turn in map(self._turns.__getitem__, source_ids)
            for item in (*turn.abandoned_items, *(turn.output or ()))
        }
        for index, head in enumerate(heads):
            if head.type == "item_reference":
                if head.id not in items_by_id:
                    raise self._create_missing_item_error(head.id or "")
                items[index] = items_by_id[head.id]
        _check_size(sum(map(len, items)), len(items))
        self._reader.check_budget()
        return list(map(msgspec.json.decode, items))

    async def _load_turns(self, response_ids: Iterable[str], *, needs_input: bool) -> None:
        unread_ids = []
        for response_id in response_ids:
            if response_id not in self._turns:
                turn = (await self._load_copy(response_id)).get(response_id)
                is_retained = turn and self._reader.get_wall_time() < turn.expires_at
                if turn and is_retained and (turn.stored or not needs_input):
                    self._add_turn(response_id, turn)
                else:
                    unread_ids.append(response_id)
        read_turn = functools.partial(self._read_turn, needs_input=needs_input)
        await run_concurrently(read_turn, unread_ids)

    async def _load_copy(self, response_id: str) -> dict[str, _Turn]:
        """Return the copy in the metro of `response_id`."""
        if not (self.root_id and (metro := parse_metro(response_id))):
            return {}
        if metro not in self._copies:
            async with self._reader.hold_read_slot():
                content = await self._reader.read_copy(response_id, self.root_id)
            self._copies[metro] = _decode_copy(content) if content else {}
        return self._copies[metro]

    async def _read_turn(self, response_id: str, *, needs_input: bool) -> None:
        async with self._reader.hold_read_slot():
            try:
                turn = await _build_turn(await self._reader.read_state(response_id))
            except RequestError as error:
                if error.failure.status not in (HTTPStatus.NOT_FOUND, HTTPStatus.GONE):
                    raise
                turn = _Turn(cause=_MISSING_CAUSES.get(error.failure.code, "does not exist"))
            turn.stored = turn.stored if needs_input else None
            self._add_turn(response_id, turn)

    def _add_turn(self, response_id: str, turn: _Turn) -> None:
        self._turns[response_id] = turn
        self._read_bytes += turn.size_bytes
        if self._read_bytes > MAX_READ_BYTES:
            raise _create_size_error(f"The responses that it needs exceed {MAX_READ_BYTES} bytes")

    def _create_missing_item_error(self, item_id: str) -> RequestError:
        cause = "is not an output item of a response"
        if response_id := parse_item_id(item_id):
            turn = self._turns[response_id]
            cause = turn.cause if turn.output is None else "has lost it, or never had it"
            cause = f"belongs to a response that {cause}"
        message = f"The item {item_id!r} {cause}. Send the item itself instead of a reference."
        return RequestError(Failure(404, "item_not_found", message, "input"))


async def _build_turn(state: PartialOutput | Outcome) -> _Turn:
    info = state.info
    if not info.is_stored:
        return _Turn(cause=_MISSING_CAUSES[failures.DELETED.code])
    turn = _Turn()
    for each in state.abandoned_outputs:
        items = await render_partial_items(PartialOutput(info, each.attempt, each.events))
        turn.abandoned_items += map(_encode_item, items)
    if isinstance(state, PartialOutput):
        items, turn.cause = await render_partial_items(state), "is still in progress"
    elif state.failure:
        items, turn.cause = await render_partial_items(state), f"ended with `{state.failure.code}`"
    else:
        items = (await render_outcome(state))["output"]
        turn.cause = "" if state.conversation_state else "was stored without its input"
    if conversation_id := decode_context(info).conversation_id:
        turn.cause = f"is a turn of {conversation_id!r}, which only `conversation` continues"
    turn.output = list(map(_encode_item, items))
    if isinstance(state, Outcome) and state.conversation_state:
        turn.stored = msgspec.json.decode(state.conversation_state, type=StoredTurn)
        turn.root_id = turn.stored.root_id or info.request_id
        turn.expires_at = state.finished_at + state.retention_s
        if info.created_journal_s is not None:
            turn.expires_journal_s = info.created_journal_s + state.retention_s
    return turn


def _check_size(size_bytes: int, item_count: int) -> None:
    if size_bytes > MAX_BODY_BYTES or item_count > MAX_MESSAGE_COUNT:
        raise _create_size_error(f"It exceeds {MAX_BODY_BYTES} bytes or {MAX_MESSAGE_COUNT} items")


def _encode_item(item: JsonObject) -> msgspec.Raw:
    return msgspec.Raw(msgspec.json.encode(item))


def _is_reference(item: JsonObject) -> bool:
    return item.get("type") == "item_reference"


def _normalize_item(item: JsonObject, index: int) -> JsonObject:
    """Return `item` in its stored form.

    A reference may omit its type. Another item loses its `id`, since it may have been edited.
    """
    if _is_reference(item) or ("id" in item and "role" not in item and not item.get("type")):
        reference = validate_fields(item, _Reference, path=f"input[{index}]")
        return {"type": "item_reference", "id": reference.item_id or reference.id}
    return {key: value for key, value in _drop_unknown_structure(item).items() if key != "id"}


def _drop_unknown_structure(
    fields: JsonObject, nested_names: Sequence[str] = _ITEM_PARTS
) -> JsonObject:
    """Empty each array and object that no turn reads, which would cost each turn its decoding."""
    kept = fields
    for name, value in fields.items():
        if type(value) not in (list, dict) or not value:
            continue
        if name not in nested_names:
            value = type(value)()
        elif isinstance(value, dict):
            value = _drop_unknown_structure(value, ())
        else:
            names, parts = (
                ((), value[:MAX_ANNOTATION_COUNT])
                if name == "annotations"
                else (("annotations",), value)
            )
            value = [
                _drop_unknown_structure(each, names)
                if isinstance(each, dict)
                else []
                if isinstance(each, list)
                else each
                for each in parts
            ]
        kept = dict(kept) if kept is fields else kept
        kept[name] = value
    return kept


def _create_size_error(cause: str) -> RequestError:
    message = f"The conversation is too large. {cause}. Start a new one."
    return create_invalid_request_error(message, "input", "context_length_exceeded")


def _create_missing_response_error(response_id: str, cause: str) -> RequestError:
    message = (
        f"The conversation cannot be continued, because its response {response_id!r} {cause}. "
        "Start a new one, with the turns to keep in `input`."
    )
    param = "previous_response_id"
    return create_invalid_request_error(message, param, "previous_response_not_found")
