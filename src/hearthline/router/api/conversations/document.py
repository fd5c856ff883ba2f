"""What is stored of a conversation, and each change to it.

The document has the state of each response that names it. Whoever causes an event writes the
change. The last column says where the next step is recorded, so that any router can take it.

| State    | Event                                | Next state | The next step is owed by         |
|----------|--------------------------------------|------------|----------------------------------|
| UNLISTED | accepted                             | PENDING    | the request, which is held until |
| UNLISTED | accepted as a prewarm                | UNUSED     | this write, or else refused      |
| UNUSED   | repeated with its idempotency key    | PENDING    |                                  |
| PENDING  | completed                            | APPENDED   | the outcome's `OwedTurn`         |
| PENDING  | failed                               | UNUSED     | the next read                    |
| PENDING  | refused, or absent from its metro    | UNLISTED   | the next read                    |
| any      | it, an item or everything is deleted | ERASING    | an erasure marker                |
| ERASING  | its metro has erased it              | ERASED     |                                  |

A turn whose outcome cannot be read keeps its state. ERASED is final, and so is a deleted document.
A change returns the document itself if there is nothing to write.
"""

import enum
import hashlib
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import create_invalid_request_error
from hearthline.router import failures
from hearthline.router.api.body_hashes import hash_body

MAX_ITEM_BYTES = 4 << 20
"""The limit on the items with their IDs, and with the inputs of the running turns."""
MAX_ITEM_COUNT = 8192
MAX_APPENDED_BYTES = 21 << 18
"""The limit for answers, whose size no turn knows when it begins.

The largest answer fits after the largest history, and the document still fits a link's frame.
A concurrent turn that exceeds it is stored separately. See `overflow.py`.
"""

MAX_RUNNING_TURNS = 16
MAX_KEY_COUNT = 1024
"""A repeat of an older idempotency key is recognized only by its items' IDs."""

_MAX_CHANGE_COUNT = 512
"""It exceeds the writes that one object can get within the timeout of a change."""
_MAX_REMOVED_COUNT = 256
_ID_HASH_BYTES = 8
_TOO_MANY_TURNS = Failure(
    429,
    "rate_limit_exceeded",
    f"The conversation already has {MAX_RUNNING_TURNS} responses in progress.",
    "conversation",
)


class TurnState(enum.Enum):
    UNLISTED = enum.auto()
    PENDING = enum.auto()
    APPENDED = enum.auto()
    UNUSED = enum.auto()
    """It adds no items, but a delete must erase its text."""
    ERASING = enum.auto()
    ERASED = enum.auto()


class Item(msgspec.Struct, frozen=True, array_like=True, gc=False):
    item_id: str
    json: bytes
    """Empty for the stub of a turn in `Document.overflow_ids`."""
    response_id: str = ""
    """The response whose turn has added the item, and which has a copy of it."""


class Size(msgspec.Struct, frozen=True, array_like=True, gc=False):
    item_count: int = 0
    size_bytes: int = 0


class Document(msgspec.Struct, frozen=True):
    created_at: int
    metadata: dict[str, str] = {}
    items: tuple[Item, ...] = ()
    pending_ids: tuple[str, ...] = ()
    """Accepted responses whose items are not in `items`. With `is_deleted`, those to erase."""
    is_deleted: bool = False
    revision: int = 0
    """Makes each write's content new, so that no version of the object returns."""
    unused_ids: tuple[str, ...] = ()
    addition_digests: dict[bytes, bytes] = {}
    """Two entries for each keyed addition, oldest first. See `append_keyed_items`."""
    erasing_ids: tuple[str, ...] = ()
    reserved_sizes: dict[str, Size] = {}
    """The size of each pending turn's input."""
    change_ids: tuple[bytes, ...] = ()
    """The latest changes that must not apply twice, and the hashes of the latest erased turns."""
    removed_indexes: dict[bytes, int] = {}
    """The index that each of the latest removed items would have, by the hash of its ID."""
    overflow_ids: tuple[str, ...] = ()
    """The turns that may have a document of their own. See `list_overflow_ids`."""
    parent: tuple[str, str] | None = None
    """For such a document, the IDs of its conversation and of its turn."""
    has_links: bool = False
    """Whether each appended turn's metro has its link. A write by release 0.9.0 resets it."""

    @property
    def size_bytes(self) -> int:
        return measure_items(self.items).size_bytes

    def get_turn_state(self, response_id: str) -> TurnState:
        if response_id in self.list_erasing_ids():
            return TurnState.ERASING
        if self.is_deleted or _hash_id(response_id) in self.change_ids:
            return TurnState.ERASED
        if response_id in self.pending_ids:
            return TurnState.PENDING
        if response_id in self.unused_ids:
            return TurnState.UNUSED
        is_appended = any(item.response_id == response_id for item in self.items)
        return TurnState.APPENDED if is_appended else TurnState.UNLISTED

    def list_erasing_ids(self) -> tuple[str, ...]:
        return self.pending_ids if self.is_deleted else self.erasing_ids

    def list_overflow_ids(self) -> tuple[str, ...]:
        """A write by release 0.9.0 drops `overflow_ids`, and keeps the stubs."""
        stub_ids = (item.response_id for item in self.items if not item.json)
        return tuple(dict.fromkeys([*self.overflow_ids, *stub_ids]))

    def find_removed_index(self, item_id: str) -> int | None:
        return self.removed_indexes.get(_hash_id(item_id))

    def apply_once(
        self, change_id: bytes, change: Callable[["Document"], "Document"]
    ) -> "Document":
        """Apply `change`, unless an earlier write has, whose reply was lost."""
        return self if change_id in self.change_ids else change(self)._record_changes([change_id])

    def append_items(self, items: Sequence[Item]) -> "Document":
        new_ids = {item.item_id for item in items}
        if not items or any(item.item_id in new_ids for item in self.items):
            return self
        self._check_capacity(measure_items(items))
        return replace(self, items=(*self.items, *items))

    def append_keyed_items(
        self, items: Sequence[Item], key_hash: bytes, body_hash: bytes, id_digest: bytes
    ) -> "Document":
        """A repeat adds nothing, also after a delete of its items.

        `key_hash` leads to a digest of the items' IDs. `body_hash` covers the key and the body as
        JSON, and leads to `id_digest`, from which those IDs are made.
        """
        if body_hash in self.addition_digests:
            return self
        digest = compute_digest(*(item.item_id.encode() for item in items))
        if known_digest := self.addition_digests.get(key_hash):
            if known_digest != digest:
                raise RequestError(failures.KEY_REUSED)
            return self
        entries = [*self.addition_digests.items(), (key_hash, digest), (body_hash, id_digest)]
        digests = dict(entries[-2 * MAX_KEY_COUNT :])
        return replace(self.append_items(items), addition_digests=digests)

    def check_new_turn(self, input_size: Size, is_in_lost_metro: Callable[[str], bool]) -> None:
        if sum(not is_in_lost_metro(each) for each in self.pending_ids) >= MAX_RUNNING_TURNS:
            raise RequestError(_TOO_MANY_TURNS)
        self._check_unused_count()
        self._check_capacity(input_size)

    def begin_turn(
        self, response_id: str, input_size: Size, is_in_lost_metro: Callable[[str], bool]
    ) -> "Document":
        if self.get_turn_state(response_id) not in (TurnState.UNLISTED, TurnState.UNUSED):
            return self
        document = self._unlist_turn(response_id)
        document.check_new_turn(input_size, is_in_lost_metro)
        return replace(
            document,
            pending_ids=(*self.pending_ids, response_id),
            reserved_sizes=self.reserved_sizes | {response_id: input_size},
        )

    def begin_prewarm(self, response_id: str) -> "Document":
        if self.get_turn_state(response_id) is not TurnState.UNLISTED:
            return self
        self._check_unused_count()
        return replace(self, unused_ids=(*self.unused_ids, response_id))

    def end_turn(self, response_id: str, items: Sequence[Item] | None) -> "Document":
        """Append a pending turn's `items`. They are None if it has failed, and empty if absent.

        A turn that does not fit stays pending until `append_stub`.
        """
        if self.get_turn_state(response_id) is not TurnState.PENDING:
            return self
        if response_id in self.overflow_ids:
            return self if items else self._begin_erasure(response_id)
        if items and self.size_bytes + measure_items(items).size_bytes > MAX_APPENDED_BYTES:
            return replace(self, overflow_ids=(*self.overflow_ids, response_id))
        document = self._unlist_turn(response_id)
        if items is None:
            return replace(document, unused_ids=(*self.unused_ids, response_id))
        return replace(document, items=(*self.items, *items))

    def append_stub(self, response_id: str) -> "Document":
        if self.get_turn_state(response_id) is not TurnState.PENDING:
            return self
        stub = Item("", b"", response_id)
        return replace(self._unlist_turn(response_id), items=(*self.items, stub))

    def forget_turns(self, response_ids: Collection[str]) -> "Document":
        """Unlist the unused turns whose responses have expired."""
        unused_ids = _remove_ids(self.unused_ids, response_ids)
        return self if unused_ids == self.unused_ids else replace(self, unused_ids=unused_ids)

    def delete_item(self, item: Item) -> "Document":
        document = self._remove_items(lambda each: each.item_id == item.item_id)
        return document._begin_erasure(item.response_id) if item.response_id else document

    def delete_turn(self, response_id: str) -> "Document":
        document = self._remove_items(lambda item: item.response_id == response_id)
        if document is not self:
            document = replace(document, overflow_ids=self.list_overflow_ids())
        return document._begin_erasure(response_id)

    def mark_deleted(self) -> "Document":
        if self.is_deleted:
            return self
        added_ids = (item.response_id for item in self.items if item.response_id)
        response_ids = [*added_ids, *self.pending_ids, *self.unused_ids, *self.erasing_ids]
        unique_ids = tuple(dict.fromkeys(response_ids))
        return Document(
            self.created_at, {}, (), unique_ids, True, overflow_ids=self.list_overflow_ids()
        )

    def finish_erasures(self, response_ids: Collection[str]) -> "Document":
        if not set(response_ids).intersection(self.list_erasing_ids()):
            return self
        document = replace(self, overflow_ids=_remove_ids(self.overflow_ids, response_ids))
        if self.is_deleted:
            return replace(document, pending_ids=_remove_ids(self.pending_ids, response_ids))
        document = replace(document, erasing_ids=_remove_ids(self.erasing_ids, response_ids))
        return document._record_changes(map(_hash_id, response_ids))

    def _begin_erasure(self, response_id: str) -> "Document":
        if self.get_turn_state(response_id) in (TurnState.ERASING, TurnState.ERASED):
            return self
        document = self._unlist_turn(response_id)
        return replace(document, erasing_ids=(*self.erasing_ids, response_id))

    def _unlist_turn(self, response_id: str) -> "Document":
        pending_ids = _remove_ids(self.pending_ids, [response_id])
        sizes = {key: size for key, size in self.reserved_sizes.items() if key in pending_ids}
        unused_ids = _remove_ids(self.unused_ids, [response_id])
        return replace(self, pending_ids=pending_ids, unused_ids=unused_ids, reserved_sizes=sizes)

    def _remove_items(self, is_removed: Callable[[Item], bool]) -> "Document":
        kept_items: list[Item] = []
        new_indexes, removed_indexes = [], {}
        for item in self.items:
            new_indexes.append(len(kept_items))
            if is_removed(item):
                removed_indexes[_hash_id(item.item_id)] = len(kept_items)
            else:
                kept_items.append(item)
        if not removed_indexes:
            return self
        earlier = {
            id_hash: new_indexes[index] if index < len(new_indexes) else len(kept_items)
            for id_hash, index in self.removed_indexes.items()
        }
        indexes = dict(list((earlier | removed_indexes).items())[-_MAX_REMOVED_COUNT:])
        return replace(self, items=tuple(kept_items), removed_indexes=indexes)

    def _record_changes(self, change_ids: Iterable[bytes]) -> "Document":
        return replace(self, change_ids=(*self.change_ids, *change_ids)[-_MAX_CHANGE_COUNT:])

    def _check_unused_count(self) -> None:
        if len(self.unused_ids) >= MAX_ITEM_COUNT:
            message = (
                f"The conversation has {MAX_ITEM_COUNT} failed responses that have not expired. "
                "Delete some, or start a new conversation."
            )
            raise create_invalid_request_error(message, "conversation")

    def _check_capacity(self, addition: Size) -> None:
        sizes = [measure_items(self.items), addition, *self.reserved_sizes.values()]
        has_count = sum(each.item_count for each in sizes) <= MAX_ITEM_COUNT
        if not has_count or sum(each.size_bytes for each in sizes) > MAX_ITEM_BYTES:
            raise _create_size_error()


def _create_size_error() -> RequestError:
    message = (
        f"With its running turns, the conversation would exceed {MAX_ITEM_BYTES} bytes or "
        f"{MAX_ITEM_COUNT} items. Delete items, or start a new one."
    )
    return create_invalid_request_error(message, "conversation", "context_length_exceeded")


def measure_items(items: Sequence[Item]) -> Size:
    size_bytes = sum(len(item.json) + len(item.item_id) + len(item.response_id) for item in items)
    return Size(len(items), size_bytes)


def compute_digest(*parts: bytes) -> bytes:
    return hashlib.blake2s(b"\n".join(parts), digest_size=16).digest()


def hash_call(fields: dict[str, Any], key: str) -> bytes:
    """Return a hash that is equal for bodies that are equal as JSON, with the same `key`."""
    hashes = hash_body("", fields)
    return compute_digest(key.encode(), hashes.canonical or hashes.literal)


def _hash_id(name: str) -> bytes:
    return compute_digest(name.encode(errors="replace"))[:_ID_HASH_BYTES]


def _remove_ids(response_ids: tuple[str, ...], removed_ids: Collection[str]) -> tuple[str, ...]:
    removed = set(removed_ids)
    return tuple(each for each in response_ids if each not in removed)
