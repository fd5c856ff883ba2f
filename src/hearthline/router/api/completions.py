"""Assembly of a `chat.completion` object from an outcome's events.

The result depends only on the outcome, so every router returns the same bytes for one ID. Events
come from untrusted nodes: a field that changes its type between chunks is replaced.
"""

import itertools
from collections.abc import Iterable, Iterator
from typing import Any

import msgspec

from hearthline.journal.records import Outcome
from hearthline.protocol.events import Event

_IDENTIFYING_KEYS = frozenset({"role", "id", "type", "name"})
"""Strings that some engines repeat in every delta. All other strings are fragments."""


class _Text:
    """A string under construction. Repeated concatenation would take quadratic time."""

    __slots__ = ("fragments",)

    def __init__(self, fragment: str) -> None:
        self.fragments = [fragment]


_encoder = msgspec.json.Encoder(enc_hook=lambda text: "".join(text.fragments))


def join_text_events(events: Iterable[Event]) -> Iterator[Event]:
    """Replace each run of `str` events by its concatenation."""
    for event_type, run in itertools.groupby(events, type):
        if event_type is str:
            yield "".join(run)  # type: ignore[arg-type]
        else:
            yield from run


def get_tool_call_fragments(delta: dict[str, Any]) -> Iterator[tuple[int, dict[str, Any]]]:
    """Yield the index and the other fields of each well-formed fragment in `delta`."""
    fragments = delta.get("tool_calls")
    for position, fragment in enumerate(fragments if isinstance(fragments, list) else ()):
        if isinstance(fragment, dict):
            index = fragment.pop("index", None)
            yield (index if isinstance(index, int) else position), fragment


def encode_completion(outcome: Outcome) -> bytes:
    extra_fields: dict[str, Any] = {}
    choice: dict[str, Any] = {"logprobs": None, "finish_reason": None}
    message: dict[str, Any] = {"role": "assistant", "content": None}
    tool_calls: dict[int, dict[str, Any]] = {}
    for event in join_text_events(outcome.events):
        if isinstance(event, str):
            _merge_fields(message, {"content": event}, joins_text=True)
            continue
        chunk = msgspec.json.decode(event.json)
        for chunk_choice in chunk.pop("choices"):
            delta = chunk_choice.pop("delta", {})
            for index, fragment in get_tool_call_fragments(delta):
                _merge_fields(tool_calls.setdefault(index, {}), fragment, joins_text=True)
            delta.pop("tool_calls", None)
            _merge_fields(message, delta, joins_text=True)
            _merge_fields(choice, chunk_choice, joins_text=False)
        extra_fields.update((key, value) for key, value in chunk.items() if value is not None)
    if tool_calls:
        message["tool_calls"] = [tool_calls[index] for index in sorted(tool_calls)]
    info = outcome.info
    return _encoder.encode(
        {
            "id": info.request_id,
            "object": "chat.completion",
            "created": int(info.created_at),
            "model": info.model,
            "choices": [{**choice, "index": 0, "message": message}],
            "usage": msgspec.Raw(outcome.usage),
            **extra_fields,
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
            target[key] = current or value
        elif isinstance(current, _Text):
            current.fragments.append(value)
        else:
            target[key] = _Text(value)
