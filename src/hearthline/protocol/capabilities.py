"""What a request needs beyond plain text chat, and so what a GPU must report to be given it."""

import enum
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec


class Capability(enum.StrEnum):
    """A part of the API that an engine can serve exactly. The values are sent on links."""

    TOOLS = enum.auto()
    TOOL_HISTORY = enum.auto()
    """Earlier tool calls or their results among the messages."""
    STRUCTURED_OUTPUT = enum.auto()
    TOOLS_WITH_FORMAT = enum.auto()
    """`tools` together with a `response_format`."""
    LOGPROBS = enum.auto()
    REASONING = enum.auto()
    IMAGE = enum.auto()
    AUDIO = enum.auto()
    VIDEO = enum.auto()
    ASSISTANT_PREFILL = enum.auto()
    """The answer continues the last message."""
    STOP = enum.auto()
    LOGIT_BIAS = enum.auto()
    """Changes of the logits that the prompt may determine, among them `repetition_penalty`."""
    MIN_TOKENS = enum.auto()
    IGNORE_EOS = enum.auto()
    TYPICAL_P = enum.auto()
    PENALTIES = enum.auto()
    """The penalties that count only generated tokens."""


CAPABILITIES_OF_0_8_0 = frozenset(
    {
        *(Capability.TOOLS, Capability.TOOL_HISTORY, Capability.STRUCTURED_OUTPUT),
        *(Capability.LOGPROBS, Capability.REASONING, Capability.ASSISTANT_PREFILL),
        *(Capability.IMAGE, Capability.AUDIO, Capability.VIDEO),
        *(Capability.STOP, Capability.LOGIT_BIAS, Capability.MIN_TOKENS),
        *(Capability.IGNORE_EOS, Capability.TYPICAL_P, Capability.PENALTIES),
    }
)
"""Assumed for an agent of that release, which reports none."""

_PART_CAPABILITIES = {
    "image_url": Capability.IMAGE,
    "audio_url": Capability.AUDIO,
    "input_audio": Capability.AUDIO,
    "video_url": Capability.VIDEO,
}
_FIELD_CAPABILITIES: dict[str, tuple[Capability, tuple[object, ...]]] = {
    "logprobs": (Capability.LOGPROBS, (False,)),
    "reasoning_effort": (Capability.REASONING, ("none",)),
    "continue_final_message": (Capability.ASSISTANT_PREFILL, (False,)),
    "stop": (Capability.STOP, ("", [])),
    "logit_bias": (Capability.LOGIT_BIAS, ({},)),
    "min_tokens": (Capability.MIN_TOKENS, (0,)),
    "ignore_eos": (Capability.IGNORE_EOS, (False,)),
    "typical_p": (Capability.TYPICAL_P, (1,)),
    "frequency_penalty": (Capability.PENALTIES, (0,)),
    "presence_penalty": (Capability.PENALTIES, (0,)),
    "repetition_penalty": (Capability.LOGIT_BIAS, (1,)),
    "repeat_penalty": (Capability.LOGIT_BIAS, (1,)),
}
"""Each field's required capability, and the values with which it needs none."""


class PromptFeatures(msgspec.Struct, frozen=True, omit_defaults=True, gc=False):
    """The facts about a request that routers need after parsing it. The journal stores them."""

    capabilities: tuple[Capability, ...] = ()
    capability_fields: tuple[str, ...] = ()
    """The first field that needs each of `capabilities`."""
    has_tools: bool = False
    """An engine may buffer a tool call, and so be silent for long."""
    media_count: int = 0
    message_count: int = 0
    max_tokens: int = 0
    """0 if the request sets no limit."""
    top_logprobs: int = 0
    is_prewarm: bool = False
    """The request only fills a cache. Its one token is neither returned nor billed."""

    @property
    def has_response_format(self) -> bool:
        return Capability.STRUCTURED_OUTPUT in self.capabilities

    def limit_tokens(self, token_count: int) -> int:
        return min(token_count, self.max_tokens or token_count)

    def get_field(self, capability: Capability) -> str:
        return self.capability_fields[self.capabilities.index(capability)]


def extract_features(request: dict[str, Any], defaults: Mapping[str, Any] = {}) -> PromptFeatures:
    """Describe `request`, a result of `rebuild_request`. `defaults` is the model's sampling."""
    fields: dict[Capability, str] = {}
    media_count = 0
    for capability, field in list_required_capabilities(request, defaults):
        fields.setdefault(capability, field)
        media_count += capability in _PART_CAPABILITIES.values()
    return PromptFeatures(
        tuple(fields),
        tuple(fields.values()),
        bool(request.get("tools")),
        media_count,
        len(request["messages"]),
        max(request.get("max_tokens") or 0, request.get("max_completion_tokens") or 0),
        request.get("top_logprobs") or 0,
    )


def list_required_capabilities(
    request: dict[str, Any], defaults: Mapping[str, Any]
) -> Iterator[tuple[Capability, str]]:
    """Yield each capability that a rebuilt `request` needs, with each field that needs it.

    A penalty in `defaults` is the operator's choice for the fleet's engines, each of which applies
    it by its own definition. Otherwise it would take all of llama-server's homes from a model.
    """
    if may_call_tools := request.get("tools") and request.get("tool_choice") != "none":
        yield Capability.TOOLS, "tools"
    if "response_format" in request and request["response_format"]["type"] != "text":
        yield Capability.STRUCTURED_OUTPUT, "response_format"
        if may_call_tools:
            yield Capability.TOOLS_WITH_FORMAT, "response_format"
    for name, value in request.items():
        if (entry := _FIELD_CAPABILITIES.get(name)) and value not in entry[1]:
            is_default = entry[0] is Capability.PENALTIES and value == defaults.get(name)
            yield Capability.LOGIT_BIAS if is_default else entry[0], name
    for value in request.get("chat_template_kwargs", {}).values():
        if value not in (False, "none"):
            yield Capability.REASONING, "chat_template_kwargs"
    for index, message in enumerate(request["messages"]):
        if message["role"] == "tool" or message.get("tool_calls"):
            yield Capability.TOOL_HISTORY, f"messages[{index}]"
        if isinstance(parts := message.get("content"), list):
            for part in parts:
                if capability := _PART_CAPABILITIES.get(part["type"]):
                    yield capability, f"messages[{index}].content"
