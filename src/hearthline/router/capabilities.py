"""Whether a request needs only what its model's catalogue entry allows."""

from collections.abc import Iterator
from typing import Any

from hearthline.protocol.validation import create_unsupported_error
from hearthline.registry.models import Capability, Model

_PART_CAPABILITIES: dict[str, Capability] = {
    "image_url": "image",
    "audio_url": "audio",
    "input_audio": "audio",
    "video_url": "video",
}


def check_capabilities(request: dict[str, Any], model: Model) -> None:
    """Raise a 400 that names the field of `request` for which `model` lacks the capability."""
    if model.capabilities is not None:
        for capability, param in _list_required_capabilities(request):
            if capability not in model.capabilities:
                advice = f"The model {request['model']!r} lacks the capability `{capability}`."
                raise create_unsupported_error(param, advice)


def _list_required_capabilities(request: dict[str, Any]) -> Iterator[tuple[Capability, str]]:
    """Yield each capability that the normalized `request` needs, with the field that needs it."""
    if request.get("tool_choice", "none") != "none":
        yield "tools", "tools"
    if "response_format" in request:
        yield "structured_output", "response_format"
    if "logprobs" in request:
        yield "logprobs", "logprobs"
    if request.get("chat_template_kwargs", {}).get("enable_thinking"):
        param = "reasoning_effort" if "reasoning_effort" in request else "chat_template_kwargs"
        yield "reasoning", param
    for index, message in enumerate(request["messages"]):
        if isinstance(parts := message.get("content"), list):
            for part in parts:
                if capability := _PART_CAPABILITIES.get(part["type"]):
                    yield capability, f"messages[{index}].content"
