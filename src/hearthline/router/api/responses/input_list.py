"""The pages of `GET /v1/responses/{id}/input_items`."""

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
    turn = msgspec.json.decode(outcome.history, type=StoredTurn)
    items_by_id: dict[str, msgspec.Raw] = {}
    for index, item in enumerate(turn.input[turn.inherited_count :]):
        # Only a reference has an ID. A repeated one needs another, because `after` names items.
        item_id = msgspec.json.decode(item, type=_ItemId).id
        is_unique = item_id and item_id not in items_by_id
        items_by_id[item_id if is_unique else f"in_{outcome.info.request_id}_{index}"] = item
    ordered_ids = list(items_by_id) if query.order == "asc" else list(reversed(items_by_id))
    if query.after is not None:
        if query.after not in items_by_id:
            message = f"`after` is no input item of the response {outcome.info.request_id}."
            raise create_invalid_request_error(message, "after")
        del ordered_ids[: ordered_ids.index(query.after) + 1]
    page_ids = ordered_ids[: query.limit]
    return {
        "object": "list",
        "data": [_render_item(msgspec.json.decode(items_by_id[each]), each) for each in page_ids],
        "first_id": page_ids[0] if page_ids else None,
        "last_id": page_ids[-1] if page_ids else None,
        "has_more": len(ordered_ids) > query.limit,
    }


def _render_item(item: JsonObject, item_id: str) -> JsonObject:
    """Expand the short forms that a request may use."""
    rendered = {"status": "completed", **item, "type": item.get("type") or "message", "id": item_id}
    if rendered["type"] == "item_reference":
        rendered["item_id"] = item["id"]
    elif rendered["type"] == "message" and isinstance(text := item["content"], str):
        is_output = item["role"] == "assistant"
        part = {"type": "output_text", "annotations": []} if is_output else {"type": "input_text"}
        rendered["content"] = [part | {"text": text}]
    return rendered
