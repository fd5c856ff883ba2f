"""The turns whose answers would take a document beyond what a link's frame can carry.

Such a turn is a document of its own, and its conversation has a stub in place of its items. The
conversation lists it in `overflow_ids` before it is written, so that every delete finds it.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.conversations.document import Document, Item, TurnState
from hearthline.router.api.conversations.store import DocumentStore


async def append_overflow(
    store: DocumentStore, response_id: str, items: Sequence[Item]
) -> Document:
    overflow = Document(0, items=tuple(items), parent=(store.conversation_id, response_id))
    await store.open_overflow(response_id).create_unless_present(overflow)
    return await store.update_document(lambda each: each.append_stub(response_id))


async def expand_stubs(store: DocumentStore, document: Document) -> Document:
    """Return `document` with all its items. The result is only for reading."""
    if all(each.json for each in document.items):
        return document
    items: list[Item] = []
    new_indexes: list[int] = []
    removed_indexes: dict[bytes, int] = {}
    for item in document.items:
        new_indexes.append(len(items))
        if item.json:
            items.append(item)
            continue
        try:
            overflow = await store.open_overflow(item.response_id).load_document(
                allows_deleted=True
            )
        except RequestError as error:
            raise RequestError(
                failures.ARCHIVE_DAMAGED if failures.is_absence(error) else error.failure
            ) from None
        removed_indexes |= {key: len(items) + i for key, i in overflow.removed_indexes.items()}
        items += overflow.items
    new_indexes.append(len(items))
    removed_indexes |= {key: new_indexes[i] for key, i in document.removed_indexes.items()}
    return replace(
        document,
        items=tuple(items),
        removed_indexes=removed_indexes,
        overflow_ids=document.list_overflow_ids(),
    )


async def erase_overflows(store: DocumentStore, document: Document) -> None:
    """Replace the overflows of the turns that are ERASING with tombstones."""
    for response_id in document.overflow_ids:
        if document.get_turn_state(response_id) is TurnState.ERASING:
            await store.open_overflow(response_id).discard_document()


async def erase_orphan(store: DocumentStore, conversation_id: str, response_id: str) -> None:
    """Erase the overflow of `store` if a router of release 0.9.0 has deleted its turn."""
    try:
        state = (await store.open_document(conversation_id).load_document()).get_turn_state(
            response_id
        )
    except RequestError as error:
        if not failures.is_absence(error):
            raise
        state = TurnState.ERASED
    if state not in (TurnState.PENDING, TurnState.APPENDED):
        await store.discard_document()
