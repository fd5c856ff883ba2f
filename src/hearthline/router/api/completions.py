"""Assembly of a `chat.completion` object from an outcome's events.

The result depends only on the outcome, so every router returns the same bytes for one ID. Events
come from untrusted nodes: a field that changes its type between chunks is replaced.
"""

import asyncio
import itertools
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any, cast

import msgspec

from hearthline.journal.records import Outcome
from hearthline.protocol.events import Event

BATCH_EVENT_COUNT = 256
"""How many events are rendered before other streams get to run."""

_IDENTIFYING_KEYS = frozenset({"role", "id", "type", "name"})
"""Strings that some engines repeat in every delta. All other strings are fragments."""


class _Text:
    """A string under construction. Repeated concatenation would take quadratic time."""

    __slots__ = ("fragments",)

    def __init__(self, fragment: str) -> None:
        self.fragments = [fragment]


_encoder = msgspec.json.Encoder(enc_hook=lambda text: "".join(text.fragments))


async def iterate_batches(events: Sequence[Event]) -> AsyncIterator[list[Event]]:
    """Yield `events` with runs of text joined, and let other streams run between batches."""
    for start in range(0, len(events), BATCH_EVENT_COUNT):
        if start:
            await asyncio.sleep(0)
        batch: list[Event] = []
        for event_type, run in itertools.groupby(events[start : start + BATCH_EVENT_COUNT], type):
            group = list(run)
            batch += ["".join(cast(list[str], group))] if event_type is str else group
        yield batch


def get_tool_call_fragments(delta: dict[str, Any]) -> Iterator[tuple[int, dict[str, Any]]]:
    """Yield the index and the other fields of each well-formed fragment in `delta`."""
    fragments = delta.get("tool_calls")
    for position, fragment in enumerate(fragments if isinstance(fragments, list) else ()):
        if isinstance(fragment, dict):
            index = fragment.pop("index", None)
            yield (index if isinstance(index, int) else position), fragment


def extend_name(name: str, fragment: str) -> str:
    """Return a function's `name` with `fragment` added.

    Some engines stream a function's name in fragments, and others repeat it in every delta.
    """
    return name if fragment == name else name + fragment


class CompletionBuilder:
    def __init__(self) -> None:
        self.extra_fields: dict[str, Any] = {}
        self._choice: dict[str, Any] = {"logprobs": None, "finish_reason": None}
        self._message: dict[str, Any] = {"role": "assistant", "content": None}
        self._tool_calls: dict[int, dict[str, Any]] = {}

    def add_event(self, event: Event) -> None:
        if isinstance(event, str):
            _merge_fields(self._message, {"content": event}, joins_text=True)
            return
        chunk = msgspec.json.decode(event.json)
        for choice in chunk.pop("choices"):
            delta = choice.pop("delta", {})
            for index, fragment in get_tool_call_fragments(delta):
                _merge_fields(self._tool_calls.setdefault(index, {}), fragment, joins_text=True)
            delta.pop("tool_calls", None)
            _merge_fields(self._message, delta, joins_text=True)
            _merge_fields(self._choice, choice, joins_text=False)
        self.extra_fields.update(item for item in chunk.items() if item[1] is not None)

    def render_choice(self) -> dict[str, Any]:
        calls = [self._tool_calls[index] for index in sorted(self._tool_calls)]
        message = self._message | ({"tool_calls": calls} if calls else {})
        return {**self._choice, "index": 0, "message": message}

    def encode_message(self) -> bytes:
        return _encoder.encode(self.render_choice()["message"])


async def encode_completion(outcome: Outcome) -> bytes:
    builder = CompletionBuilder()
    async for batch in iterate_batches(outcome.events):
        for event in batch:
            builder.add_event(event)
    info = outcome.info
    return _encoder.encode(
        {
            "id": info.request_id,
            "object": "chat.completion",
            "created": int(info.created_at),
            "model": info.model,
            "choices": [builder.render_choice()],
            "usage": msgspec.Raw(outcome.usage),
            **builder.extra_fields,
            "hearthline": {"attempt": outcome.attempt},
        }
    )


def _merge_fields(target: dict[str, Any], source: dict[str, Any], *, joins_text: bool) -> None:
    """Extend lists, merge objects, and join strings if `joins_text`. Other values replace."""
    for key, value in source.items():
        current = target.get(key)
        if value is None:
            target.setdefault(key, None)
        elif isinstance(value, dict):
            if not isinstance(current, dict):
                current = target[key] = {}
            _merge_fields(current, value, joins_text=joins_text)
        elif isinstance(value, list) and isinstance(current, list):
            current.extend(value)
        elif not (joins_text and isinstance(value, str)):
            target[key] = value
        elif key in _IDENTIFYING_KEYS:
            is_name = key == "name" and isinstance(current, str)
            target[key] = extend_name(str(current), value) if is_name else current or value
        elif isinstance(current, _Text):
            current.fragments.append(value)
        else:
            target[key] = _Text(value)
