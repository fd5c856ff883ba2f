"""The Chat Completions request that an engine may receive.

A router rebuilds and normalizes each request from these fields, and the agent does so again. An
unknown field at the top level is refused unless a pattern allows it. Inside a message or a tool it
is dropped, because SDKs replay earlier replies together with their own annotations.
"""

import fnmatch
import re
from collections.abc import Sequence
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec import UNSET, Meta, UnsetType

from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.normalization import (
    DEFAULT_SAMPLING,
    Penalty,
    Probability,
    RepetitionPenalty,
    Sampling,
    Temperature,
    TopK,
    normalize_request,
)
from hearthline.protocol.validation import (
    create_invalid_request_error,
    create_unsupported_error,
    decode_object,
    validate_fields,
)

MAX_MESSAGE_COUNT = 4096
"""Bounds the time for which one request's validation and hashing block the event loop."""
MAX_TOOL_COUNT = 512
MAX_EXTRA_FIELD_COUNT = 32

ROUTER_FIELDS = frozenset(
    {
        *("stream", "stream_options", "store", "service_tier"),
        *("user", "metadata", "safety_identifier"),
        *("prompt_cache_key", "prompt_cache_options", "prompt_cache_retention"),
        *("prediction", "verbosity"),
    }
)
"""OpenAI's fields that the router consumes, or ignores as hints. They never reach an engine."""

FORBIDDEN_FIELDS = frozenset(
    {
        # More than one generation in a slot.
        *("n_cmpl", "best_of", "use_beam_search"),
        # Other requests, or the engine's own state.
        *("id_slot", "rid", "request_id", "priority", "keep_alive", "options", "lora_path"),
        # Unbounded memory, or work without output.
        *("repeat_last_n", "dry_penalty_last_n", "n_probs", "prompt_logprobs", "stream_interval"),
        # Code that the engine runs, or addresses that it connects to.
        *("chat_template", "logits_processors", "custom_logit_processor"),
        *("kv_transfer_params", "bootstrap_host", "bootstrap_port", "bootstrap_room"),
    }
)
"""Engines' fields that can harm a home or another tenant. No pattern allows them."""

_NEUTRAL_VALUES: dict[str, tuple[object, str]] = {
    "n": (1, "Send one request for each choice."),
    "modalities": (["text"], "Only text output is available."),
    "audio": (None, "Only text output is available."),
    "functions": ([], "Use `tools`."),
    "function_call": ("none", "Use `tool_choice`."),
    "moderation": (None, "There is no moderation model."),
    "web_search_options": (None, "There are no hosted tools."),
}
"""OpenAI's fields that may only be null or have this value, with the advice for any other."""

_LOGPROB_CHUNK_BYTES = 350
_TOP_LOGPROB_BYTES = 120
"""The bytes per alternative in an upper estimate of a chunk with log probabilities."""

_REMOTE_REFERENCE = re.compile(rb'"\$(?:ref|dynamicRef|recursiveRef)":"[^"#]')
"""Any reference but a fragment. A relative one also names another document."""
_MEDIA_URL = re.compile(r"data:[\w.+-]+/[\w.+-]+[;,]")

ModelName: TypeAlias = Annotated[str, Meta(min_length=1, max_length=200)]
TokenLimit: TypeAlias = Annotated[int, Meta(ge=1, lt=1 << 31)]
_Name: TypeAlias = Annotated[str, Meta(max_length=256)]
_StopSequence: TypeAlias = Annotated[str, Meta(max_length=1000)]
ReasoningEffort: TypeAlias = Literal["none", "minimal", "low", "medium", "high", "xhigh", "max"]
_TokenId: TypeAlias = Annotated[str, Meta(pattern=r"\A[0-9]{1,7}\Z")]
_LogitBias: TypeAlias = dict[_TokenId, Annotated[float, Meta(ge=-100, le=100)]]


class _Fields(msgspec.Struct, omit_defaults=True, gc=False):
    pass


class _Tagged(_Fields, tag_field="type"):
    pass


def check_media_url(url: str) -> None:
    if not _MEDIA_URL.match(url):
        raise ValueError("expected a `data:` URL with a media type, since no URL is fetched")


class _Media(_Fields):
    url: str
    detail: Literal["auto", "low", "high", "original"] | None = None

    def __post_init__(self) -> None:
        check_media_url(self.url)


class _Audio(_Fields):
    data: str
    format: Annotated[str, Meta(pattern=r"\A[a-z0-9]{1,10}\Z")]

    def __post_init__(self) -> None:
        if ":" in self.data or "." in self.data:
            raise ValueError("`data` must be base64, since no URL is fetched")


class _TextPart(_Tagged, tag="text"):
    text: str


class _RefusalPart(_Tagged, tag="refusal"):
    refusal: str


class _ImagePart(_Tagged, tag="image_url"):
    image_url: _Media | str

    def __post_init__(self) -> None:
        if isinstance(self.image_url, str):
            self.image_url = _Media(self.image_url)


class _AudioUrlPart(_Tagged, tag="audio_url"):
    audio_url: _Media


class _VideoPart(_Tagged, tag="video_url"):
    video_url: _Media


class _AudioPart(_Tagged, tag="input_audio"):
    input_audio: _Audio


_Part: TypeAlias = _TextPart | _RefusalPart | _ImagePart | _AudioUrlPart | _VideoPart | _AudioPart


class _FunctionName(_Fields):
    name: _Name


class _FunctionCall(_FunctionName):
    arguments: str | dict[str, Any]


class _ToolCall(_Tagged, tag="function"):
    function: _FunctionCall
    id: _Name | None = None


class _Message(_Fields):
    role: Literal["system", "developer", "user", "assistant", "tool", "function"]
    content: str | Annotated[list[_Part], Meta(max_length=1024)] | UnsetType | None = UNSET
    name: _Name | None = None
    tool_calls: Annotated[list[_ToolCall], Meta(max_length=MAX_TOOL_COUNT)] | None = None
    tool_call_id: _Name | None = None
    refusal: str | None = None
    reasoning: str | None = None
    reasoning_content: str | None = None
    function_call: dict[str, Any] | None = None
    audio: dict[str, Any] | None = None
    """Like `function_call`, it is refused unless it is null, as in a replayed reply."""


def _check_references(schema: dict[str, Any] | None) -> None:
    if schema and _REMOTE_REFERENCE.search(msgspec.json.encode(schema)):
        raise ValueError(
            "each `$ref` must point into the same schema and start with `#`, "
            "since no URL is fetched"
        )


class _Function(_FunctionName):
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None

    def __post_init__(self) -> None:
        if not self.name:
            raise ValueError("a tool's `name` is empty")
        _check_references(self.parameters)


class _Tool(_Tagged, tag="function"):
    function: _Function


class _ToolChoice(_Tagged, tag="function"):
    function: _FunctionName


class _JsonSchema(_Fields):
    name: _Name | None = None
    description: str | None = None
    schema: dict[str, Any] | None = None
    strict: bool | None = None

    def __post_init__(self) -> None:
        _check_references(self.schema)


class _ResponseFormat(_Fields, forbid_unknown_fields=True):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: _JsonSchema | None = None

    def __post_init__(self) -> None:
        if self.type == "json_schema" and self.json_schema is None:
            raise ValueError("the type `json_schema` requires the field `json_schema`")


class _TemplateArguments(_Fields, forbid_unknown_fields=True):
    enable_thinking: bool | None = None
    thinking: bool | None = None
    reasoning_effort: ReasoningEffort | None = None


class _EngineRequest(_Fields):
    model: ModelName
    messages: Annotated[list[_Message], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT + 2)]
    """Two more than a client may send, since the router may add a first and a last one."""
    max_tokens: TokenLimit | None = None
    max_completion_tokens: TokenLimit | None = None
    temperature: Temperature | None = None
    top_p: Probability | None = None
    frequency_penalty: Penalty | None = None
    presence_penalty: Penalty | None = None
    seed: Annotated[int, Meta(ge=-(1 << 63), le=(1 << 63) - 1)] | None = None
    stop: _StopSequence | Annotated[list[_StopSequence], Meta(max_length=16)] | None = None
    logit_bias: Annotated[_LogitBias, Meta(max_length=1024)] | None = None
    logprobs: bool | None = None
    top_logprobs: Annotated[int, Meta(ge=0, le=20)] | None = None
    tools: Annotated[list[_Tool], Meta(max_length=MAX_TOOL_COUNT)] | None = None
    tool_choice: Literal["auto", "none", "required"] | _ToolChoice | None = None
    parallel_tool_calls: bool | None = None
    response_format: _ResponseFormat | None = None
    reasoning_effort: ReasoningEffort | None = None
    # The rest are extensions that several engines share.
    top_k: TopK | None = None
    min_p: Probability | None = None
    typical_p: Probability | None = None
    repetition_penalty: RepetitionPenalty | None = None
    repeat_penalty: RepetitionPenalty | None = None
    min_tokens: Annotated[int, Meta(ge=0, lt=1 << 31)] | None = None
    ignore_eos: bool | None = None
    chat_template_kwargs: _TemplateArguments | None = None
    continue_final_message: bool | None = None
    add_generation_prompt: bool | None = None
    cache_salt: Annotated[str, Meta(max_length=1024)] | None = None


_KNOWN_FIELDS = ROUTER_FIELDS.union(_EngineRequest.__struct_fields__)


def rebuild_request(
    fields: dict[str, Any], allowed_patterns: Sequence[str], sampling: Sampling = DEFAULT_SAMPLING
) -> dict[str, Any]:
    """Return the engine's part of `fields`, normalized, or raise a `RequestError` with status 400.

    An unknown field passes unchanged if one of the shell-style `allowed_patterns` matches its name.
    """
    request = validate_fields(fields, _EngineRequest)
    for index, message in enumerate(request.messages):
        if message.content in (None, UNSET) and message.role != "assistant":
            param = f"messages[{index}].content"
            raise create_invalid_request_error(
                f"`{param}` is required unless the role is `assistant`.", param
            )
        if message.function_call is not None or message.audio is not None:
            name = "audio" if message.function_call is None else "function_call"
            advice = "Use `content` and `tool_calls`."
            raise create_unsupported_error(f"messages[{index}].{name}", advice)
    has_grammar = request.response_format and request.response_format.type != "text"
    if request.ignore_eos and (has_grammar or request.tools):
        # llama-server aborts when it has to sample past the end of a grammar.
        raise create_unsupported_error("ignore_eos", "It excludes `response_format` and `tools`.")
    rebuilt: dict[str, Any] = msgspec.to_builtins(request)
    normalize_request(rebuilt, sampling)
    extra_count = 0
    for name, value in fields.items():
        if name in _KNOWN_FIELDS:
            continue
        if name in _NEUTRAL_VALUES:
            neutral_value, advice = _NEUTRAL_VALUES[name]
            if value not in (None, neutral_value):
                raise create_unsupported_error(name, advice)
            continue
        _check_extra_field(name, allowed_patterns)
        rebuilt[name] = value
        extra_count += 1
        if extra_count > MAX_EXTRA_FIELD_COUNT:
            reason = f"The request has more than {MAX_EXTRA_FIELD_COUNT} engine-specific fields."
            raise create_invalid_request_error(reason)
    return rebuilt


def check_message(message: dict[str, Any], path: str) -> None:
    """Raise the 400 that a request with `message` would get. `path` names it in the error."""
    validate_fields(message, _Message, path=path)


def decode_granted_request(body: bytes) -> dict[str, Any]:
    """Decode and check a grant's body in the agent. Only routers know the catalogue's patterns."""
    return rebuild_request(decode_object(body), ("*",))


def list_extra_fields(request: dict[str, Any]) -> list[str]:
    """Return the engine-specific fields of a rebuilt `request`."""
    return [name for name in request if name not in _KNOWN_FIELDS]


def compute_logprob_token_limit(top_count: int) -> int:
    """Return the maximum and default `max_tokens` with `logprobs` and `top_count` alternatives."""
    return MAX_OUTPUT_BYTES // estimate_logprob_token_bytes(top_count)


def estimate_logprob_token_bytes(top_count: int) -> int:
    return _LOGPROB_CHUNK_BYTES + _TOP_LOGPROB_BYTES * max(top_count, 1)


def check_extra_fields(body: bytes, allowed_patterns: Sequence[str]) -> None:
    """Raise a `RequestError` if the rebuilt request `body` has a field that is not allowed."""
    for name in list_extra_fields(msgspec.json.decode(body, type=dict[str, msgspec.Raw])):
        _check_extra_field(name, allowed_patterns)


def _check_extra_field(name: str, allowed_patterns: Sequence[str]) -> None:
    param = name[:100]
    if name in FORBIDDEN_FIELDS:
        message = f"The field `{param}` is not allowed, because it affects other requests."
    elif name == param and any(fnmatch.fnmatchcase(name, pattern) for pattern in allowed_patterns):
        return
    else:
        message = f"Unknown field `{param}`. The model's catalogue entry does not allow it."
    raise create_invalid_request_error(message, param, "unknown_parameter")
