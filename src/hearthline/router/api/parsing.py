"""The parts of a creation request that Chat Completions and Responses share."""

from collections.abc import Iterator
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec import Meta

from hearthline.journal.models import Capability, Model
from hearthline.journal.records import Mode
from hearthline.protocol.engine_request import (
    ModelName,
    compute_logprob_token_limit,
    rebuild_request,
)
from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.protocol.validation import create_invalid_request_error, create_unsupported_error

_PART_CAPABILITIES: dict[str, Capability] = {
    "image_url": "image",
    "audio_url": "audio",
    "input_audio": "audio",
    "video_url": "video",
}

Label: TypeAlias = Annotated[str, Meta(max_length=512)]
Metadata: TypeAlias = Annotated[
    dict[Annotated[str, Meta(max_length=64)], Label], Meta(max_length=16)
]


class RouterOptions(msgspec.Struct, kw_only=True, gc=False):
    """The fields of both APIs that the router itself reads. Only `model` reaches a home."""

    model: ModelName
    stream: bool | None = None
    store: bool | None = None
    service_tier: Literal["auto", "default", "flex", "scale", "priority", "fast"] | None = None
    prompt_cache_key: Label | None = None


class ParsedRequest(msgspec.Struct, gc=False):
    """A creation request of either API."""

    options: RouterOptions
    chat_fields: dict[str, Any]
    """In the Chat Completions format, for `build_engine_request`."""
    is_background: bool = False
    include_usage: bool = False
    api_context: bytes = b""
    history: bytes = b""
    sent_messages: list[dict[str, Any]] | None = None
    """If `chat_fields` has merged them."""
    metro: str | None = None
    """Of the response that this request continues."""

    @property
    def mode(self) -> Mode:
        if self.is_background:
            return Mode.BACKGROUND
        return Mode.STREAMING if self.options.stream else Mode.BLOCKING


def build_engine_request(chat_fields: dict[str, Any], model: Model) -> dict[str, Any]:
    """Return the request for the engine, or raise a 400 that names what no home could serve."""
    request = rebuild_request(chat_fields, model.allowed_fields)
    if not request.get("tools") and chat_fields.get("tool_choice") not in (None, "auto", "none"):
        raise create_invalid_request_error("`tool_choice` demands a call without `tools`.", "tools")
    if model.capabilities is not None:
        for capability, param in _list_required_capabilities(request):
            if capability not in model.capabilities:
                advice = f"The model {request['model']!r} lacks the capability `{capability}`."
                raise create_unsupported_error(param, advice)
    if request.get("logprobs"):
        _limit_logprob_output(request)
    return request


def _list_required_capabilities(request: dict[str, Any]) -> Iterator[tuple[Capability, str]]:
    """Yield each capability that `request` needs, with the field that needs it."""
    if request.get("tools") and request.get("tool_choice") != "none":
        yield "tools", "tools"
    if "response_format" in request and request["response_format"]["type"] != "text":
        yield "structured_output", "response_format"
    if request.get("logprobs"):
        yield "logprobs", "logprobs"
    if request.get("reasoning_effort", "none") != "none":
        yield "reasoning", "reasoning_effort"
    if any(
        each not in (False, "none") for each in request.get("chat_template_kwargs", {}).values()
    ):
        yield "reasoning", "chat_template_kwargs"
    for index, message in enumerate(request["messages"]):
        if isinstance(parts := message.get("content"), list):
            for part in parts:
                if capability := _PART_CAPABILITIES.get(part["type"]):
                    yield capability, f"messages[{index}].content"


def _limit_logprob_output(request: dict[str, Any]) -> None:
    """Make sure that the token limit ends the generation before `MAX_OUTPUT_BYTES` fails it."""
    top_count = request.get("top_logprobs", 0)
    limit = compute_logprob_token_limit(top_count)
    param = "max_completion_tokens" if "max_completion_tokens" in request else "max_tokens"
    if request.setdefault(param, limit) > limit:
        message = (
            f"With `logprobs` and {top_count} `top_logprobs`, `{param}` must be at most {limit}, "
            f"because the output of one request is limited to {MAX_OUTPUT_BYTES} bytes."
        )
        raise create_invalid_request_error(message, param, "output_too_large")
