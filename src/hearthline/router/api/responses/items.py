"""The output items of a response, built from an attempt's events."""

import abc
import re
from collections.abc import Iterable, Iterator
from typing import Any, TypeAlias

import msgspec

from hearthline.protocol.events import Event
from hearthline.router.api.completions import extend_name, get_tool_call_fragments
from hearthline.router.api.responses.tools import CustomArguments, ToolAlias
from hearthline.router.api.responses.translation import Context

StreamEvent: TypeAlias = tuple[str, dict[str, Any]]
"""The `type` of a Responses stream event, and its fields other than its position."""

_ITEM_ID = re.compile(r"[a-z]+_(req_.+)_[0-9]+_[0-9]+")


class _Item(abc.ABC):
    """An output item whose text arrives in fragments."""

    id_prefix: str
    event_prefix: str

    def __init__(self, attempt_id: str, output_index: int) -> None:
        self.item_id = f"{self.id_prefix}_{attempt_id}_{output_index}"
        self.output_index = output_index
        self._location: dict[str, Any] = {"item_id": self.item_id, "output_index": output_index}
        self.status: str | None = None
        """None until the item's first event has been sent."""
        self._fragments: list[str] = []

    @abc.abstractmethod
    def render(self, status: str) -> dict[str, Any]: ...

    def open(self) -> list[StreamEvent]:
        """Start the item's events, with one delta for the text that was held back."""
        held_text, self._fragments, self.status = self._get_text(), [], "in_progress"
        return [*self._create_opening_events(), *self.append(held_text)]

    def append(self, fragment: str) -> list[StreamEvent]:
        self._fragments.append(fragment)
        if not (self.status and fragment):
            return []
        return [(f"{self.event_prefix}.delta", {**self._location, "delta": fragment})]

    def close(self, status: str) -> list[StreamEvent]:
        events = [] if self.status else self.open()
        self.status = status
        return [*events, *self._create_closing_events(), self._create_item_event("done", status)]

    def _create_opening_events(self) -> Iterator[StreamEvent]:
        yield self._create_item_event("added", "in_progress")

    @abc.abstractmethod
    def _create_closing_events(self) -> Iterator[StreamEvent]: ...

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

    def _create_opening_events(self) -> Iterator[StreamEvent]:
        yield from super()._create_opening_events()
        yield "response.content_part.added", {**self._location, "part": self._render_part()}

    def _create_closing_events(self) -> Iterator[StreamEvent]:
        yield f"{self.event_prefix}.done", {**self._location, self.text_key: self._get_text()}
        yield "response.content_part.done", {**self._location, "part": self._render_part()}

    def render(self, status: str) -> dict[str, Any]:
        content = [] if status == "in_progress" else [self._render_part()]
        return {"id": self.item_id, "status": status, "content": content}


class _MessageItem(_TextItem):
    id_prefix = "msg"
    event_prefix = "response.output_text"
    is_continuation = False
    """A later request's input joins such an item to the message before it, with no separator."""

    def __init__(self, attempt_id: str, output_index: int) -> None:
        super().__init__(attempt_id, output_index)
        self._location["logprobs"] = []

    def render(self, status: str) -> dict[str, Any]:
        extension = {"hearthline": {"is_continuation": True}} if self.is_continuation else {}
        return {"type": "message", "role": "assistant", **super().render(status), **extension}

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


class _CallItem(_Item):
    """A call of a function or of a custom tool, whichever its name turns out to mean."""

    id_prefix = "fc"
    event_prefix = "response.function_call_arguments"
    call_id = function_name = ""
    tool = ToolAlias("", None, is_custom=False)
    _item_type, _text_key = "function_call", "arguments"

    def open(self) -> list[StreamEvent]:
        """Return the events that open the call.

        A custom call must be complete, because its input is a string inside the arguments.
        """
        if self.tool.is_custom:
            self.event_prefix = "response.custom_tool_call_input"
            self._item_type, self._text_key = "custom_tool_call", "input"
            self._fragments = [_extract_custom_input(self._get_text())]
        return super().open()

    def render(self, status: str) -> dict[str, Any]:
        return {
            "type": self._item_type,
            "id": self.item_id,
            "status": status,
            "call_id": self.call_id or self.item_id,
            "name": self.tool.name,
            **({"namespace": self.tool.namespace} if self.tool.namespace else {}),
            self._text_key: self._get_text(),
        }

    def _create_closing_events(self) -> Iterator[StreamEvent]:
        fields = {**self._location, "name": self.tool.name, self._text_key: self._get_text()}
        yield f"{self.event_prefix}.done", fields


class OutputBuilder:
    """Items in order of first appearance. Each is done before the next.

    The fragments of calls may interleave, so the first call stays open to the end, and holds back
    all later items. Thus no client runs a tool before the outcome is committed.
    """

    def __init__(self, request_id: str, attempt: int, context: Context) -> None:
        self.finish_reason: str | None = None
        self.held_item_count = 0
        """The items for which `add_events` has returned no event yet."""
        self._attempt_id = f"{request_id}_{attempt}"
        self._tool_aliases = context.tool_aliases or {}
        self._awaits_continuation = context.is_continuation
        self._is_prewarm = context.is_prewarm
        """Whether an empty answer has no item. Otherwise it is an empty message."""
        self._items: list[_Item] = []
        self._text_items: dict[type[_TextItem], _TextItem] = {}
        """The text items that are not closed."""
        self._calls: dict[int, _CallItem] = {}

    def add_events(self, events: Iterable[Event]) -> list[StreamEvent]:
        output: list[StreamEvent] = []
        for event in events:
            if isinstance(event, str):
                self._add_text(_MessageItem, event, output)
                continue
            for choice in msgspec.json.decode(event.json)["choices"]:
                self.finish_reason = choice.get("finish_reason")
                self._add_delta(choice.get("delta", {}), output)
                if self.finish_reason and not (self._items or self._is_prewarm):
                    self._append_text_item(_MessageItem)
        return output

    def open_held_items(self) -> list[StreamEvent]:
        """Return the output that is held back. No item is done, so no client runs a tool."""
        return [event for item in self._items if not item.status for event in item.open()]

    def close_items(self, status: str) -> list[StreamEvent]:
        unclosed = [item for item in self._items if item.status in (None, "in_progress")]
        return [event for item in unclosed for event in item.close(status)]

    def render_items(self) -> list[dict[str, Any]]:
        """Call `close_items` first."""
        return [item.render(str(item.status)) for item in self._items]

    def _add_delta(self, delta: dict[str, Any], output: list[StreamEvent]) -> None:
        reasoning = _get_string(delta, "reasoning") or _get_string(delta, "reasoning_content")
        self._add_text(_ReasoningItem, reasoning, output)
        self._add_text(_MessageItem, _get_string(delta, "content"), output)
        self._add_text(_RefusalItem, _get_string(delta, "refusal"), output)
        for index, fragment in get_tool_call_fragments(delta):
            if index not in self._calls:
                self._close_text_items(output)
                self._calls[index] = _CallItem(self._attempt_id, len(self._items))
                self._items.append(self._calls[index])
                self.held_item_count += 1
            self._add_call_fragment(self._calls[index], fragment, output)

    def _add_call_fragment(
        self, call: _CallItem, fragment: dict[str, Any], output: list[StreamEvent]
    ) -> None:
        """Add one delta to a tool call.

        A call is opened with its first arguments, because until then its name may grow.
        """
        function = fragment.get("function")
        call.call_id = call.call_id or _get_string(fragment, "id")
        name = call.function_name = extend_name(call.function_name, _get_string(function, "name"))
        call.tool = self._tool_aliases.get(name) or ToolAlias(name, None, is_custom=False)
        arguments = _get_string(function, "arguments")
        is_first = call is next(iter(self._calls.values()))
        if is_first and name and arguments and not (call.status or call.tool.is_custom):
            self.held_item_count -= 1
            output += call.open()
        output += call.append(arguments)

    def _add_text(self, item_type: type[_TextItem], text: str, output: list[StreamEvent]) -> None:
        if not text:
            return
        item = self._text_items.get(item_type)
        if item is None:
            self._close_text_items(output)
            item = self._text_items[item_type] = self._append_text_item(item_type)
            if self._calls:
                self.held_item_count += 1
            else:
                output += item.open()
        output += item.append(text)

    def _append_text_item(self, item_type: type[_TextItem]) -> _TextItem:
        self._items.append(item := item_type(self._attempt_id, len(self._items)))
        if isinstance(item, _MessageItem):
            item.is_continuation, self._awaits_continuation = self._awaits_continuation, False
        return item

    def _close_text_items(self, output: list[StreamEvent]) -> None:
        if self._text_items and not self._calls:
            output += self._text_items.popitem()[1].close("completed")


def parse_item_id(item_id: str) -> str | None:
    """Return the ID of the response that an output item belongs to."""
    match = _ITEM_ID.fullmatch(item_id)
    return match[1] if match else None


def _extract_custom_input(arguments: str) -> str:
    """Return the input in a custom tool's `arguments`, or else `arguments` itself.

    A model that ignores the function's schema has most likely written the input itself.
    """
    try:
        return msgspec.json.decode(arguments, type=CustomArguments).input
    except (msgspec.DecodeError, RecursionError):
        return arguments


def _get_string(fields: object, key: str) -> str:
    """Return `fields[key]`, or an empty string if the untrusted node sent any other type."""
    value = fields.get(key) if isinstance(fields, dict) else None
    return value if isinstance(value, str) else ""
