"""The output of an attempt, as numbered events. One event becomes one SSE chunk.

A router rebuilds each chunk and the usage from the fields declared here. An engine's other fields,
such as llama-server's `timings`, can show what another tenant sent.
"""

from typing import Annotated, Any, Literal, TypeAlias

import msgspec

from hearthline.protocol.errors import ProtocolError

MAX_OUTPUT_BYTES = 4 << 20
"""Limit on the sum of `get_event_size` over one attempt."""

MAX_USAGE_BYTES = 4096

ENVELOPE_KEYS = frozenset({"id", "object", "created", "model", "usage", "error", "hearthline"})
"""Top-level keys that the router writes, and that a `Chunk` therefore never holds."""

CACHE_BLOCK_TOKENS = 128
"""A reply's `cached_tokens` is a multiple of this."""

_EVENT_OVERHEAD_BYTES = 8
_TokenCount = Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)]


class Chunk(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """An engine's chunk as a JSON object, without `ENVELOPE_KEYS`.

    `choices` has at most one element. The first event of an attempt is the only one whose delta
    has `role`, and the last is the only one with a `finish_reason`.
    """

    json: bytes


Event: TypeAlias = str | Chunk
"""A `str` is the common case: a chunk whose only content is `choices[0].delta.content`."""


class _Fields(msgspec.Struct, omit_defaults=True, gc=False):
    pass


class _FunctionDelta(_Fields):
    name: str | None = None
    arguments: str | None = None


class _ToolCallDelta(_Fields):
    index: int | None = None
    id: str | None = None
    type: str | None = None
    function: _FunctionDelta | None = None


class _Delta(_Fields):
    role: str | None = None
    content: str | None = None
    refusal: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[_ToolCallDelta] | None = None


class _TopLogprob(msgspec.Struct, gc=False):
    token: str = ""
    logprob: float | None = None
    bytes: list[int] | None = None


class _TokenLogprob(_TopLogprob):
    top_logprobs: list[_TopLogprob] | None = []


class _Logprobs(msgspec.Struct, gc=False):
    content: list[_TokenLogprob] | None = None
    refusal: list[_TokenLogprob] | None = None


class _Choice(msgspec.Struct, gc=False):
    index: Literal[0] = 0
    delta: _Delta = msgspec.field(default_factory=_Delta)
    logprobs: _Logprobs | msgspec.UnsetType | None = msgspec.UNSET
    finish_reason: str | None = None
    stop_reason: str | int | msgspec.UnsetType | None = msgspec.UNSET
    """The stop sequence or token that matched, as vLLM reports it."""


class _ChunkFields(_Fields):
    choices: Annotated[list[_Choice], msgspec.Meta(max_length=1)]
    system_fingerprint: str | None = None


class _PromptDetails(_Fields):
    cached_tokens: int | None = None


class _CompletionDetails(_Fields):
    reasoning_tokens: int | None = None


class _Usage(_Fields):
    prompt_tokens: _TokenCount = 0
    completion_tokens: _TokenCount = 0
    prompt_tokens_details: _PromptDetails | None = None
    completion_tokens_details: _CompletionDetails | None = None


class TokenCounts(msgspec.Struct, frozen=True):
    """The part of an engine's `usage` object that reaches the reply and the bill."""

    prompt_tokens: int = 0
    completion_tokens: int = 0
    cached_tokens: int = 0
    """Included in `prompt_tokens`."""
    reasoning_tokens: int = 0
    """Included in `completion_tokens`."""


class _ToolCall(msgspec.Struct, gc=False):
    """What a client has received of one tool call."""

    index: int
    id: str | None = None
    name: str | None = None
    ends_object: bool = False
    """Whether the arguments so far end with a closing brace."""


_decode_chunk = msgspec.json.Decoder(_ChunkFields).decode
_decode_members = msgspec.json.Decoder(dict[str, msgspec.Raw]).decode
_decode_usage = msgspec.json.Decoder(_Usage).decode
_encode_json = msgspec.json.Encoder().encode


def get_event_size(event: Event) -> int:
    """Return the bytes that `event` counts toward `MAX_OUTPUT_BYTES`."""
    return len(event.encode() if isinstance(event, str) else event.json) + _EVENT_OVERHEAD_BYTES


def get_message_text(message: dict[str, Any]) -> str:
    """Return the reasoning and the text of a message or a delta."""
    reasoning = message.get("reasoning") or message.get("reasoning_content") or ""
    return f"{reasoning}{message.get('content') or ''}{message.get('refusal') or ''}"


def validate_chunk(fields: dict[str, Any]) -> None:
    """Raise `ValueError` if `ChunkSanitizer` would refuse the type of one of a chunk's `fields`."""
    msgspec.convert(fields, _ChunkFields)


class ChunkSanitizer:
    """Rebuilds the chunks of one attempt, in order, into a form that all SDKs assemble alike.

    The result depends only on the chunks, so a router that adopts the attempt gets the same bytes.
    Tool calls are indexed from 0 without gaps, and each has its `id`, `type` and `name` once.
    """

    __slots__ = ("_call_count", "_calls", "_has_answer", "_has_role")

    def __init__(self) -> None:
        self._has_role = False
        self._has_answer = False
        self._call_count = 0
        self._calls: dict[int | str | None, _ToolCall] = {}
        """The calls by the engine's `index` and by `id`. None has the call of the last fragment."""

    def sanitize_chunk(self, chunk: Chunk, *, is_last: bool) -> Chunk:
        """Return `chunk` with only known fields and no line break, or raise `ProtocolError`."""
        try:
            fields = _decode_chunk(chunk.json)
            reserved_keys = ENVELOPE_KEYS.intersection(_decode_members(chunk.json))
        except (ValueError, RecursionError) as error:
            raise ProtocolError(f"invalid chunk: {error}") from error
        if reserved_keys:
            raise ProtocolError(f"chunk has the reserved keys {sorted(reserved_keys)}")
        if bool(fields.choices and fields.choices[0].finish_reason) != is_last:
            raise ProtocolError("finish_reason must be on the last event and on no other")
        for choice in fields.choices:
            delta = choice.delta
            delta.role = None if self._has_role else "assistant"
            self._has_role = True
            delta.tool_calls = delta.tool_calls or None
            for fragment in delta.tool_calls or ():
                self._normalize_tool_call(fragment)
            if delta.content or delta.refusal or delta.tool_calls:
                self._has_answer = True
            elif is_last and not self._has_answer:
                delta.content = ""  # Without any string, the SDKs assemble `content: null`.
        return Chunk(_encode_json(fields))

    def _normalize_tool_call(self, fragment: _ToolCallDelta) -> None:
        function = fragment.function = fragment.function or _FunctionDelta()
        call = self._find_continued_call(fragment, function)
        fragment.type = None
        if call is None:
            call = _ToolCall(self._call_count)
            self._call_count += 1
            fragment.type = "function"
            function.arguments = function.arguments or ""
        self._calls[None] = self._calls[fragment.index] = call
        fragment.index = call.index
        if call.id or not fragment.id:
            fragment.id = None
        else:
            call.id = fragment.id
            self._calls[call.id] = call
        if function.name in ("", call.name):
            function.name = None
        call.name = call.name or function.name
        if arguments := (function.arguments or "").rstrip():
            call.ends_object = arguments.endswith("}")

    def _find_continued_call(
        self, fragment: _ToolCallDelta, function: _FunctionDelta
    ) -> _ToolCall | None:
        """Return the call that `fragment` continues, or None for a new one.

        Some engines omit `index`, or give every call index 0, or repeat `id` and `name`.
        """
        if fragment.index is not None:
            call = self._calls.get(fragment.index)
        else:
            call = self._calls.get(fragment.id) or self._calls.get(None)
        if call is None or not (function.name and call.name):
            return call
        if fragment.id and call.id:
            return call if fragment.id == call.id else None
        if call.id and function.name == call.name and not function.arguments:
            return call  # An engine that sends IDs starts each call with one.
        if fragment.index is None and not call.id and function.name != call.name:
            return None
        starts_object = (function.arguments or "{").startswith("{")
        return None if call.ends_object and starts_object else call


def decode_usage(usage: bytes) -> TokenCounts:
    """Return the counts of a node's `usage` JSON object, or raise `ProtocolError`."""
    if len(usage) > MAX_USAGE_BYTES:
        raise ProtocolError(f"usage has {len(usage)} bytes, the limit is {MAX_USAGE_BYTES}")
    try:
        fields = _decode_usage(usage)
    except (ValueError, RecursionError) as error:
        raise ProtocolError(f"invalid usage: {error}") from error
    prompt, completion = fields.prompt_tokens_details, fields.completion_tokens_details
    cached_tokens = (prompt.cached_tokens or 0) if prompt else 0
    reasoning_tokens = (completion.reasoning_tokens or 0) if completion else 0
    return TokenCounts(
        fields.prompt_tokens,
        fields.completion_tokens,
        min(max(cached_tokens, 0), fields.prompt_tokens),
        min(max(reasoning_tokens, 0), fields.completion_tokens),
    )


def encode_usage(counts: TokenCounts) -> bytes:
    """Return the `usage` JSON object of a reply."""
    usage = {
        "prompt_tokens": counts.prompt_tokens,
        "completion_tokens": counts.completion_tokens,
        "total_tokens": counts.prompt_tokens + counts.completion_tokens,
        "prompt_tokens_details": {"cached_tokens": counts.cached_tokens},
    }
    if counts.reasoning_tokens:
        usage["completion_tokens_details"] = {"reasoning_tokens": counts.reasoning_tokens}
    return _encode_json(usage)


def sanitize_usage(usage: bytes) -> TokenCounts:
    """Return the counts of a node's `usage` JSON object that a tenant may see.

    An engine that ignores `cache_salt` reports the exact length of the prefix shared with any
    tenant's prompt. The agent limits that to what the same tenant sent, and the rounding here hides
    single tokens.
    """
    counts = decode_usage(usage)
    block_count = counts.cached_tokens // CACHE_BLOCK_TOKENS
    return msgspec.structs.replace(counts, cached_tokens=block_count * CACHE_BLOCK_TOKENS)
