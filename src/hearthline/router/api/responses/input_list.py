"""The pages of a response's `input_items`, and of a conversation's items."""

from collections.abc import Mapping, Sequence
from typing import Annotated, Literal

import msgspec

from hearthline.journal.conversations import StoredTurn
from hearthline.journal.records import Outcome
from hearthline.protocol.validation import create_invalid_request_error
from hearthline.router.api.responses.tools import JsonObject


class ListQuery(msgspec.Struct):
    after: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=100)] = 20
    order: Literal["asc", "desc"] = "desc"


class _ItemId(msgspec.Struct):
    id: str = ""


def render_input_page(outcome: Outcome, query: ListQuery) -> JsonObject:
    """List the request's own items. Earlier answers are omitted, since only a fetch bills them."""
    turn = msgspec.json.decode(outcome.conversation_state, type=StoredTurn)
    response_id = outcome.info.request_id
    items_by_id = assign_input_ids(response_id, turn.input[turn.inherited_count :], keeps_ids=True)
    return render_page(items_by_id, query, response_id)


def assign_input_ids(
    response_id: str, items: Sequence[msgspec.Raw], *, keeps_ids: bool
) -> dict[str, bytes]:
    """Return `items` by unique IDs.

    Only a reference has an ID. A repeated one needs another, because `after` names items.
    """
    items_by_id: dict[str, bytes] = {}
    for index, item in enumerate(items):
        item_id = msgspec.json.decode(item, type=_ItemId).id if keeps_ids else ""
        is_unique = item_id and item_id not in items_by_id
        items_by_id[item_id if is_unique else f"in_{response_id}_{index}"] = bytes(item)
    return items_by_id


def render_page(
    items_by_id: Mapping[str, bytes],
    query: ListQuery,
    owner_id: str,
    removed_index: int | None = None,
) -> JsonObject:
    """`removed_index` is the index that `query.after` would have, if that item was deleted."""
    is_ascending = query.order == "asc"
    ordered_ids = list(items_by_id) if is_ascending else list(items_by_id)[::-1]
    if query.after and query.after in items_by_id:
        del ordered_ids[: ordered_ids.index(query.after) + 1]
    elif removed_index is not None:
        del ordered_ids[
            : removed_index if is_ascending else max(0, len(ordered_ids) - removed_index)
        ]
    elif query.after is not None:
        raise create_invalid_request_error(f"`after` is no item of {owner_id}.", "after")
    items = [render_item(items_by_id[each], each) for each in ordered_ids[: query.limit]]
    return render_list(items, has_more=len(ordered_ids) > query.limit)


def render_list(items: list[JsonObject], *, has_more: bool) -> JsonObject:
    return {
        "object": "list",
        "data": items,
        "first_id": items[0]["id"] if items else None,
        "last_id": items[-1]["id"] if items else None,
        "has_more": has_more,
    }


def render_item(encoded: bytes, item_id: str) -> JsonObject:
    """Expand the short forms that a request may use."""
    item = msgspec.json.decode(encoded)
    rendered = {"status": "completed", **item, "type": item.get("type") or "message", "id": item_id}
    if rendered["type"] == "item_reference":
        rendered["item_id"] = item["id"]
    elif rendered["type"] == "message" and isinstance(text := item["content"], str):
        is_output = item["role"] == "assistant"
        part = {"type": "output_text", "annotations": []} if is_output else {"type": "input_text"}
        rendered["content"] = [part | {"text": text}]
    return rendered
