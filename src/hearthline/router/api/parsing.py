"""The parts of a creation request that Chat Completions and Responses share."""

from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec import Meta

from hearthline.journal.records import Mode
from hearthline.protocol.capabilities import extract_features
from hearthline.protocol.engine_request import (
    ModelName,
    compute_logprob_token_limit,
    rebuild_request,
)
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.validation import create_invalid_request_error, validate_fields
from hearthline.registry.models import Model
from hearthline.router.api.prompt_notes import Verbosity, add_prompt_notes
from hearthline.router.capabilities import check_capabilities

Label: TypeAlias = Annotated[str, Meta(max_length=512)]
Metadata: TypeAlias = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Label], Meta(max_length=16)
]


class _CacheOptions(msgspec.Struct, forbid_unknown_fields=True, gc=False):
    prewarm: bool | None = None
    mode: Any = None
    ttl: Any = None
    comparison_response_id: Any = None
    """Like `mode` and `ttl`, it is a hint."""


class RouterOptions(msgspec.Struct, kw_only=True, gc=False):
    """The fields of both APIs that the router itself reads. Only `model` reaches a home."""

    model: ModelName
    stream: bool | None = None
    store: bool | None = None
    service_tier: Literal["auto", "default", "flex", "scale", "priority", "fast"] | None = None
    prompt_cache_key: Label | None = None
    prompt_cache_options: _CacheOptions | None = None

    @property
    def is_prewarm(self) -> bool:
        return bool(self.prompt_cache_options and self.prompt_cache_options.prewarm)


class _PromptOptions(msgspec.Struct, gc=False):
    verbosity: Verbosity | None = None


class ParsedRequest(msgspec.Struct, gc=False):
    """A creation request of either API."""

    options: RouterOptions
    chat_fields: dict[str, Any]
    """The request in the Chat Completions format, for `build_engine_request`."""
    is_background: bool = False
    include_usage: bool = False
    api_context: bytes = b""
    conversation_state: bytes = b""
    sent_messages: list[dict[str, Any]] | None = None
    """If `chat_fields` has merged them."""
    metro: str | None = None
    """The metro of the response that this request continues."""

    @property
    def mode(self) -> Mode:
        if self.is_background:
            return Mode.BACKGROUND
        return Mode.STREAMING if self.options.stream else Mode.BLOCKING


def build_engine_request(chat_fields: dict[str, Any], model: Model) -> dict[str, Any]:
    """Return the request for the engine, or raise a 400 that names what no home could serve."""
    request = rebuild_request(chat_fields, model.allowed_fields, model.sampling)
    if model.capabilities is not None:
        check_capabilities(extract_features(request), request["model"], model)
    add_prompt_notes(request, validate_fields(chat_fields, _PromptOptions).verbosity)
    if request.get("logprobs"):
        is_renamed = chat_fields.get("max_completion_tokens") is not None
        _limit_logprob_output(request, "max_completion_tokens" if is_renamed else "max_tokens")
    return request


def limit_to_prefill(request: dict[str, Any]) -> None:
    """Leave the least output that every engine accepts, and all that affects the cached prompt."""
    for name in ("logprobs", "top_logprobs", "min_tokens", "stop", "response_format"):
        request.pop(name, None)
    if request.get("tool_choice", "none") != "none":
        request["tool_choice"] = "auto"
    request["max_tokens"] = 1


def _limit_logprob_output(request: dict[str, Any], param: str) -> None:
    """Make sure that the token limit ends the generation before `MAX_OUTPUT_BYTES` fails it."""
    top_count = request.get("top_logprobs", 0)
    limit = compute_logprob_token_limit(top_count)
    if request.setdefault("max_tokens", limit) > limit:
        message = (
            f"With `logprobs` and {top_count} `top_logprobs`, `{param}` must be at most {limit}, "
            f"because the output of one request is limited to {MAX_OUTPUT_BYTES} bytes."
        )
        raise create_invalid_request_error(message, param, "output_too_large")
