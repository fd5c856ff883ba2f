"""What is stored of a conversation, and each change to it.

A change may be applied again to its own result, because a write's reply can be lost. It returns
the document itself if there is nothing to write.
"""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import create_invalid_request_error
from hearthline.router import failures

MAX_ITEM_BYTES = 4 << 20
"""The limit on the items with their IDs. A document then fits a link's frame uncompressed."""
MAX_ITEM_COUNT = 8192

MAX_RUNNING_TURNS = 16
MAX_KEY_COUNT = 1024
"""A repeat of an older idempotency key is recognized only by its items' IDs."""

_TOO_MANY_TURNS = Failure(
    429,
    "rate_limit_exceeded",
    f"The conversation already has {MAX_RUNNING_TURNS} responses in progress.",
    "conversation",
)


class Item(msgspec.Struct, frozen=True, array_like=True, gc=False):
    item_id: str
    json: bytes
    response_id: str = ""
    """The response whose turn has added the item, and which has a copy of it."""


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
    """The responses that have failed or were refused. A delete must erase their text."""
    addition_digests: dict[bytes, bytes] = {}
    """The digest of each addition's items, by the hash of its idempotency key, oldest first."""

    @property
    def size_bytes(self) -> int:
        return _count_bytes(self.items)

    def has_capacity(self, items: Sequence[Item]) -> bool:
        has_count = len(self.items) + len(items) <= MAX_ITEM_COUNT
        return has_count and self.size_bytes + _count_bytes(items) <= MAX_ITEM_BYTES

    def list_response_ids(self) -> tuple[str, ...]:
        added_ids = (item.response_id for item in self.items if item.response_id)
        return tuple(dict.fromkeys([*added_ids, *self.pending_ids, *self.unused_ids]))

    def append_items(self, items: Sequence[Item]) -> "Document":
        new_ids = {item.item_id for item in items}
        if not items or any(item.item_id in new_ids for item in self.items):
            return self
        if not self.has_capacity(items):
            raise create_size_error()
        return replace(self, items=(*self.items, *items))

    def append_keyed_items(
        self, items: Sequence[Item], key_hash: bytes, digest: bytes
    ) -> "Document":
        """A repeat adds nothing, also after a delete of its items."""
        if known_digest := self.addition_digests.get(key_hash):
            if known_digest != digest:
                raise RequestError(failures.KEY_REUSED)
            return self
        digests = [*self.addition_digests.items(), (key_hash, digest)][-MAX_KEY_COUNT:]
        return replace(self.append_items(items), addition_digests=dict(digests))

    def remove_item(self, item_id: str) -> "Document":
        items = tuple(item for item in self.items if item.item_id != item_id)
        return self if len(items) == len(self.items) else replace(self, items=items)

    def check_turn_limit(self) -> None:
        if len(self.pending_ids) >= MAX_RUNNING_TURNS:
            raise RequestError(_TOO_MANY_TURNS)
        if len(self.unused_ids) >= MAX_ITEM_COUNT:
            message = f"The conversation has had {MAX_ITEM_COUNT} failed turns. Start a new one."
            raise create_invalid_request_error(message, "conversation")

    def begin_turn(self, response_id: str) -> "Document":
        """Return the document with a pending turn, unless it has the turn's items already."""
        is_unused = response_id in self.unused_ids
        if response_id in self.list_response_ids() and not is_unused:
            return self
        document = self.remove_turn(response_id)
        document.check_turn_limit()
        return replace(document, pending_ids=(*self.pending_ids, response_id))

    def append_turn(self, response_id: str, items: Sequence[Item]) -> "Document":
        """Return the document with the turn's `items`.

        A turn whose `items` do not fit stays pending.
        """
        if not (response_id in self.pending_ids and self.has_capacity(items)):
            return self
        return replace(self.remove_turn(response_id), items=(*self.items, *items))

    def add_unused_turn(self, response_id: str) -> "Document":
        if response_id in self.list_response_ids():
            return self
        return replace(self, unused_ids=(*self.unused_ids, response_id))

    def skip_turn(self, response_id: str) -> "Document":
        if response_id not in self.pending_ids:
            return self
        return replace(self.remove_turn(response_id), unused_ids=(*self.unused_ids, response_id))

    def remove_turn(self, response_id: str) -> "Document":
        if response_id not in self.list_response_ids():
            return self
        return replace(
            self,
            items=tuple(item for item in self.items if item.response_id != response_id),
            pending_ids=_remove_id(self.pending_ids, response_id),
            unused_ids=_remove_id(self.unused_ids, response_id),
        )

    def mark_deleted(self) -> "Document":
        if self.is_deleted:
            return self
        return Document(self.created_at, {}, (), self.list_response_ids(), is_deleted=True)


def create_size_error() -> RequestError:
    message = (
        f"The conversation would exceed {MAX_ITEM_BYTES} bytes or {MAX_ITEM_COUNT} items. "
        "Delete items, or start a new one."
    )
    return create_invalid_request_error(message, "conversation", "context_length_exceeded")


def _count_bytes(items: Sequence[Item]) -> int:
    return sum(len(item.json) + len(item.item_id) + len(item.response_id) for item in items)


def _remove_id(response_ids: tuple[str, ...], removed_id: str) -> tuple[str, ...]:
    return tuple(each for each in response_ids if each != removed_id)
