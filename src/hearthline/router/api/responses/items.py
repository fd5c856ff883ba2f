"""The output items of a response, built from an attempt's events."""

import abc
from collections.abc import Iterable, Iterator
from typing import Any, TypeAlias

import msgspec

from hearthline.protocol.events import Event
from hearthline.router.api.completions import get_tool_call_fragments

StreamEvent: TypeAlias = tuple[str, dict[str, Any]]
"""The `type` of a Responses stream event, and its fields other than its position."""


class _Item(abc.ABC):
    """An output item whose text arrives in fragments."""

    id_prefix: str
    event_prefix: str

    def __init__(self, attempt_id: str, output_index: int) -> None:
        self.item_id = f"{self.id_prefix}_{attempt_id}_{output_index}"
        self.output_index = output_index
        self._location: dict[str, Any] = {"item_id": self.item_id, "output_index": output_index}
        self._fragments: list[str] = []

    @abc.abstractmethod
    def render(self, status: str) -> dict[str, Any]: ...

    def open(self) -> Iterator[StreamEvent]:
        yield self._create_item_event("added", "in_progress")

    def append(self, fragment: str) -> StreamEvent:
        self._fragments.append(fragment)
        return f"{self.event_prefix}.delta", {**self._location, "delta": fragment}

    def close(self, status: str) -> Iterator[StreamEvent]:
        yield self._create_item_event("done", status)

    def _get_text(self) -> str:
        return "".join(self._fragments)

    def _create_item_event(self, change: str, status: str) -> StreamEvent:
        fields = {"output_index": self.output_index, "item": self.render(status)}
        return f"response.output_item.{change}", fields


class _TextItem(_Item):
    """An item with exactly one content part."""

    text_key = "text"

    def __init__(self, attempt_id: str, output_index: int) -> None:
        super().__init__(attempt_id, output_index)
        self._location["content_index"] = 0

    @abc.abstractmethod
    def _render_part(self) -> dict[str, Any]: ...

    def open(self) -> Iterator[StreamEvent]:
        yield from super().open()
        yield "response.content_part.added", {**self._location, "part": self._render_part()}

    def close(self, status: str) -> Iterator[StreamEvent]:
        yield f"{self.event_prefix}.done", {**self._location, self.text_key: self._get_text()}
        yield "response.content_part.done", {**self._location, "part": self._render_part()}
        yield from super().close(status)

    def render(self, status: str) -> dict[str, Any]:
        content = [] if status == "in_progress" else [self._render_part()]
        return {"id": self.item_id, "status": status, "content": content}


class _MessageItem(_TextItem):
    id_prefix = "msg"
    event_prefix = "response.output_text"

    def __init__(self, attempt_id: str, output_index: int) -> None:
        super().__init__(attempt_id, output_index)
        self._location["logprobs"] = []

    def render(self, status: str) -> dict[str, Any]:
        return {"type": "message", "role": "assistant", **super().render(status)}

    def _render_part(self) -> dict[str, Any]:
        return {"type": "output_text", "text": self._get_text(), "annotations": [], "logprobs": []}


class _RefusalItem(_TextItem):
    id_prefix = "msg"
    event_prefix = "response.refusal"
    text_key = "refusal"

    def render(self, status: str) -> dict[str, Any]:
        return {"type": "message", "role": "assistant", **super().render(status)}

    def _render_part(self) -> dict[str, Any]:
        return {"type": "refusal", "refusal": self._get_text()}


class _ReasoningItem(_TextItem):
    id_prefix = "rs"
    event_prefix = "response.reasoning_text"

    def render(self, status: str) -> dict[str, Any]:
        return {"type": "reasoning", "summary": [], **super().render(status)}

    def _render_part(self) -> dict[str, Any]:
        return {"type": "reasoning_text", "text": self._get_text()}


class _FunctionCallItem(_Item):
    id_prefix = "fc"
    event_prefix = "response.function_call_arguments"
    call_id = ""
    name = ""

    def render(self, status: str) -> dict[str, Any]:
        return {
            "type": "function_call",
            "id": self.item_id,
            "status": status,
            "call_id": self.call_id or self.item_id,
            "name": self.name,
            "arguments": self._get_text(),
        }

    def close(self, status: str) -> Iterator[StreamEvent]:
        fields = {**self._location, "name": self.name, "arguments": self._get_text()}
        yield f"{self.event_prefix}.done", fields
        yield from super().close(status)


class OutputBuilder:
    """Items in order of first appearance. All stay open to the end, as calls may interleave."""

    def __init__(self, request_id: str, attempt: int) -> None:
        self.finish_reason: str | None = None
        self._attempt_id = f"{request_id}_{attempt}"
        self._items: list[_Item] = []
        self._text_items: dict[type[_TextItem], _TextItem] = {}
        self._calls: dict[int, _FunctionCallItem] = {}

    def add_events(self, events: Iterable[Event]) -> list[StreamEvent]:
        output: list[StreamEvent] = []
        for event in events:
            if isinstance(event, str):
                self._add_text(_MessageItem, event, output)
                continue
            for choice in msgspec.json.decode(event.json)["choices"]:
                self.finish_reason = choice.get("finish_reason")
                self._add_delta(choice.get("delta", {}), output)
                if self.finish_reason and not self._items:
                    self._open_item(_MessageItem(self._attempt_id, 0), output)
        return output

    def close_items(self, status: str) -> list[StreamEvent]:
        return [event for item in self._items for event in item.close(status)]

    def render_items(self, status: str) -> list[dict[str, Any]]:
        return [item.render(status) for item in self._items]

    def _add_delta(self, delta: dict[str, Any], output: list[StreamEvent]) -> None:
        reasoning = _get_string(delta, "reasoning") or _get_string(delta, "reasoning_content")
        self._add_text(_ReasoningItem, reasoning, output)
        self._add_text(_MessageItem, _get_string(delta, "content"), output)
        self._add_text(_RefusalItem, _get_string(delta, "refusal"), output)
        for index, fragment in get_tool_call_fragments(delta):
            function = fragment.get("function")
            call = self._calls.get(index)
            if call is None:
                call = self._calls[index] = _FunctionCallItem(self._attempt_id, len(self._items))
                call.call_id = _get_string(fragment, "id")
                call.name = _get_string(function, "name")
                self._open_item(call, output)
            call.name = call.name or _get_string(function, "name")
            if arguments := _get_string(function, "arguments"):
                output.append(call.append(arguments))

    def _add_text(self, item_type: type[_TextItem], text: str, output: list[StreamEvent]) -> None:
        if not text:
            return
        item = self._text_items.get(item_type)
        if item is None:
            item = self._text_items[item_type] = item_type(self._attempt_id, len(self._items))
            self._open_item(item, output)
        output.append(item.append(text))

    def _open_item(self, item: _Item, output: list[StreamEvent]) -> None:
        self._items.append(item)
        output.extend(item.open())


def _get_string(fields: object, key: str) -> str:
    """Return `fields[key]`, or an empty string if the untrusted node sent any other type."""
    value = fields.get(key) if isinstance(fields, dict) else None
    return value if isinstance(value, str) else ""
