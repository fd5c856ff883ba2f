"""Translation of an engine's chunks and errors into calls of an `EngineListener`."""

import enum
import re
from typing import Annotated, Any, Literal

import msgspec

from hearthline.node.interfaces import EngineListener, JsonObject
from hearthline.protocol.events import ENVELOPE_KEYS, validate_chunk
from hearthline.protocol.messages import StopReason

_ENGINE_FAULT_STATUSES = frozenset({401, 403, 404, 405, 407, 408, 429})
"""4xx statuses that describe this engine's set-up or load, not the request."""
_FAILED_FINISH_REASONS = ("abort", "error")
_CONTEXT_OVERFLOW_CODES = ("exceed_context_size_error", "context_length_exceeded")
# Engines quote the request in their messages. So these match only the engine's own opening words.
_CONTEXT_OVERFLOW = re.compile(
    r"(the )?request (\(\d+ tokens\) )?exceeds the available context size"
    r"|the input length exceeds the context length"
    r"|this model's maximum context length is"
    r"|'max_tokens' or 'max_completion_tokens' is too large"
    r"|max_(completion_)?tokens=\d+ ?cannot be greater than max_model_len"
    r"|you passed \d+ input (tokens|characters)"
    r"|(the )?(decoder )?(prompt|input)( length)? \([a-z ]*\d+[a-z ]*\) (is longer than|exceeds)"
    r"|requested token count exceeds",
    re.I,
)
_MEMORY_EXHAUSTED = re.compile(
    r"((cuda|hip)( error:)? )?out of memory|model requires more system memory|failed to allocate"
    r"|compute error|context size has been exceeded",
    re.I,
)
"""The last is llama-server's message to every running call when a shared KV cache is full."""
_WORKER_EXIT_PATTERN = re.compile(
    r"model runner has unexpectedly stopped|llama runner process"
    r"|an error was encountered while running the model|error reading llm response|health resp:"
    r"|EngineCore encountered an issue|EngineDeadError"
)
_UNPARSABLE_OUTPUT = "Failed to parse input at pos"
"""llama-server ends its own answer with this at invalid UTF-8 or a malformed tool call."""
_PRIVATE_KEYS = ENVELOPE_KEYS | {"timings", "prompt_progress"}
"""llama-server's two additions count the tokens that a prompt shares with any other."""
_EMPTY_VALUES: tuple[Any, ...] = (None, "", [], {})
_STANDARD_CHOICE_KEYS = frozenset({"index", "delta", "finish_reason"})
_REASONING_KEYS = frozenset({"reasoning", "reasoning_content"})
_decode_object = msgspec.json.Decoder(JsonObject).decode


class Suspect(enum.Enum):
    """What a further check of the engine could show to be the cause of an `ENGINE_FAILED`."""

    NOTHING = enum.auto()
    CRASH = enum.auto()
    CRASH_OR_REQUEST = enum.auto()
    CRASH_OR_TRUNCATION = enum.auto()
    """Either the engine is broken, or it has ended the answer early because of its content."""


class EngineError(Exception):
    """The engine reported an error, or sent something invalid."""

    def __init__(
        self,
        message: str,
        reason: StopReason = StopReason.ENGINE_FAILED,
        suspect: Suspect = Suspect.NOTHING,
    ) -> None:
        super().__init__(message)
        self.reason = reason
        self.suspect = suspect


class TextDelta(msgspec.Struct, frozen=True, gc=False):
    """A chunk with one token of text and nothing else, which needs no validation."""

    key: str
    text: str

    def build_chunk(self) -> JsonObject:
        return {"choices": [{"index": 0, "delta": {self.key: self.text}, "finish_reason": None}]}


class _ContentDelta(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    content: Annotated[str, msgspec.Meta(min_length=1)]
    role: str | None = None
    reasoning_content: None = None
    tool_calls: None = None


class _ContentChoice(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    delta: _ContentDelta
    index: Literal[0] = 0
    finish_reason: None = None
    logprobs: None = None
    token_ids: None = None
    matched_stop: None = None


class _ContentChunk(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    """A chat's chunk that is a `TextDelta`, with the null fields of vLLM and SGLang."""

    choices: tuple[_ContentChoice]
    object: Literal["chat.completion.chunk"] | None = None
    id: str = ""
    created: int = 0
    model: str = ""
    usage: None = None


_decode_content_chunk = msgspec.json.Decoder(_ContentChunk).decode


def decode_chat_chunk(payload: bytes) -> JsonObject | TextDelta:
    try:
        return TextDelta("content", _decode_content_chunk(payload).choices[0].delta.content)
    except (ValueError, RecursionError):
        return decode_chunk(payload)


def decode_chunk(payload: bytes) -> JsonObject:
    try:
        return _decode_object(payload)
    except (ValueError, RecursionError) as error:
        raise EngineError(f"the engine sent an invalid chunk: {error}") from error


def classify_error(status: int, body: bytes) -> EngineError:
    """Decide whether an error response is the fault of the request or of the engine."""
    text = body.decode(errors="replace")
    try:
        fields = _decode_object(body)
    except (ValueError, RecursionError):
        fields = {}
    details = fields.get("error", fields)
    message = str(details.get("message", text) if isinstance(details, dict) else details)
    codes = (details.get("type"), details.get("code")) if isinstance(details, dict) else ()
    is_client_error = 400 <= status < 500 and status not in _ENGINE_FAULT_STATUSES
    description = f"the engine answered with status {status}: {message}"
    if not is_client_error and _MEMORY_EXHAUSTED.match(message):
        return EngineError(description, suspect=Suspect.CRASH)
    if not is_client_error and _WORKER_EXIT_PATTERN.match(message):
        return EngineError(description, StopReason.ENGINE_CRASHED)
    has_overflow_code = any(code in _CONTEXT_OVERFLOW_CODES for code in codes)
    # Some versions of vLLM answer a context overflow with 500.
    if (is_client_error or status == 500) and (
        has_overflow_code or _CONTEXT_OVERFLOW.match(message)
    ):
        return EngineError(message, StopReason.CONTEXT_OVERFLOW)
    if is_client_error:
        return EngineError(message, StopReason.INVALID_REQUEST)
    if status == 500 and message.startswith(_UNPARSABLE_OUTPUT):
        return EngineError(message, suspect=Suspect.CRASH_OR_TRUNCATION)
    if status in (500, 501):
        return EngineError(message or description, suspect=Suspect.CRASH_OR_REQUEST)
    return EngineError(description)


class ChunkTranslator:
    """Passes on output, and the last chunk only with the usage that may follow it.

    Consecutive tokens of plain text are joined, until another chunk or `flush_text` follows.

    Top-level fields of a chunk without output join the next chunk that has some, so that a role
    or a progress report never counts as the first token. A top-level field that repeats its last
    value, as `system_fingerprint` does, does not keep a token from being plain text.
    """

    def __init__(self, listener: EngineListener) -> None:
        self._listener = listener
        self._has_output = False
        self._texts: list[str] = []
        self._reasoning_count = 0
        """The deltas with reasoning. Each has one token, unless the engine has merged some."""
        self._pending_fields: JsonObject = {}
        self._seen_fields: JsonObject = {}
        self._last_choice: JsonObject | None = None
        self._usage: JsonObject | None = None

    def translate_chunk(self, fields: JsonObject | TextDelta) -> None:
        """Process one chunk, or raise `EngineError`."""
        if isinstance(fields, TextDelta):
            if self._pending_fields or self._last_choice or not self._has_output:
                self.translate_chunk(fields.build_chunk())
            elif fields.key == "content":
                self._texts.append(fields.text)
            else:
                self._reasoning_count += 1
                self._send_chunk(fields.build_chunk())
            return
        if "prompt_progress" in fields:
            self.flush_text()
            self._listener.handle_progress()
        choice = self._take_choice(fields)
        delta = choice["delta"]
        filled_keys = [key for key, value in delta.items() if value not in _EMPTY_VALUES]
        self._reasoning_count += not _REASONING_KEYS.isdisjoint(filled_keys)
        has_extension = any(
            choice[key] not in _EMPTY_VALUES for key in choice.keys() - _STANDARD_CHOICE_KEYS
        )
        has_new_fields = not fields.items() <= self._seen_fields.items()
        if has_new_fields:
            self._seen_fields = fields
        if self._last_choice is not None:
            if filled_keys:
                raise EngineError("the engine sent output after its finish reason")
            self._pending_fields |= fields
        elif reason := choice.get("finish_reason"):
            if not _REASONING_KEYS.isdisjoint(filled_keys):
                # With reasoning in the last chunk, Node's SDK announces each call twice.
                self._send_chunk({"choices": [choice | {"finish_reason": None}]})
                choice = {"index": 0, "delta": {}, "finish_reason": reason}
            self._last_choice = choice
            self._pending_fields |= fields
        elif not (filled_keys or has_extension or (has_new_fields and self._has_output)):
            if has_new_fields:
                self._pending_fields |= fields
        elif (
            filled_keys == ["content"]
            and type(delta["content"]) is str
            and not (has_extension or has_new_fields or self._pending_fields)
        ):
            self._texts.append(delta["content"])
            if not self._has_output:
                self._has_output = True
                self.flush_text()
        else:
            self._has_output = True
            self._send_chunk(self._pending_fields | fields | {"choices": [choice]})
            self._pending_fields = {}

    def flush_text(self) -> None:
        if texts := self._texts:
            self._texts = []
            self._listener.handle_text("".join(texts), len(texts))

    def finish_stream(self) -> None:
        """Pass on the last chunk, or raise `EngineError` if the engine has not sent one."""
        self.flush_text()
        if self._last_choice is None:
            raise EngineError("the stream ended without a finish reason", suspect=Suspect.CRASH)
        chunk = self._pending_fields | {"choices": [self._last_choice]}
        if self._reasoning_count:
            self._add_reasoning_count()
        self._listener.handle_finish(chunk, self._usage)

    def _send_chunk(self, chunk: JsonObject) -> None:
        self.flush_text()
        self._listener.handle_chunk(chunk)

    def _add_reasoning_count(self) -> None:
        """Complete the usage of an engine that has not counted the reasoning."""
        match self._usage:
            case {"completion_tokens_details": {"reasoning_tokens": int(count)}} if count:
                pass
            case {"completion_tokens": int(count)} if self._usage:
                details = self._usage.get("completion_tokens_details")
                counts = {"reasoning_tokens": min(count, self._reasoning_count)}
                details = details | counts if isinstance(details, dict) else counts
                self._usage["completion_tokens_details"] = details

    def _take_choice(self, fields: JsonObject) -> JsonObject:
        """Return the choice without its role, and leave in `fields` those that pass through."""
        if details := fields if fields.get("object") == "error" else fields.get("error"):
            code = details.get("code") if isinstance(details, dict) else None
            raise classify_error(
                code if isinstance(code, int) else 500, msgspec.json.encode(fields)
            )
        self._usage = fields.get("usage") or self._usage
        for key in _PRIVATE_KEYS.intersection(fields):
            del fields[key]
        choices = fields.pop("choices", None) or [{"index": 0}]
        if type(choices) is not list or len(choices) > 1 or type(choices[0]) is not dict:
            raise EngineError("the engine's choices are not a list of at most one object")
        choice: JsonObject = choices[0]
        if choice.get("index"):
            message = "the request makes the engine generate more than one choice"
            raise EngineError(message, StopReason.INVALID_REQUEST)
        delta = choice["delta"] = choice.get("delta") or {}
        if type(delta) is not dict:
            raise EngineError("the engine's delta is not an object")
        delta.pop("role", None)
        reason = choice.get("finish_reason")
        if reason is not None and (type(reason) is not str or reason in _FAILED_FINISH_REASONS):
            raise EngineError(f"the engine's finish_reason is {reason!r}")
        try:
            validate_chunk({**fields, "choices": choices})
        except ValueError as error:
            raise EngineError(f"the engine sent an invalid chunk: {error}") from error
        return choice
