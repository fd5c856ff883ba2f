"""What a model's chat template supports, as shown by the prompts that the engine renders."""

import json
from collections.abc import Awaitable, Callable

import msgspec

from hearthline.node.engines.structured.syntaxes import (
    CALL_SYNTAXES,
    REASONING_TAGS,
    SILENT_MARKERS,
    CallSyntax,
    ReasoningTags,
)
from hearthline.node.interfaces import JsonObject

_QUESTION = {"role": "user", "content": "probe_question"}
_FOLLOW_UP = {"role": "user", "content": "probe_follow_up"}
_ANSWER = {"role": "assistant", "content": "probe_answer"}
_FUNCTION_NAME, _ARGUMENT_NAME, _ARGUMENT_VALUE = "probe_function", "probe_argument", "probe_value"
_PARAMETERS = {
    "type": "object",
    "properties": {_ARGUMENT_NAME: {"type": "string", "description": "A"}},
    "required": [_ARGUMENT_NAME],
}
_FUNCTION = {"name": _FUNCTION_NAME, "description": "probe_purpose", "parameters": _PARAMETERS}
_TOOL_FIELDS = {"tools": [{"type": "function", "function": _FUNCTION}]}
_CALL = {"name": _FUNCTION_NAME, "arguments": json.dumps({_ARGUMENT_NAME: _ARGUMENT_VALUE})}
_CALL_MESSAGES: list[JsonObject] = [
    {
        "role": "assistant",
        "content": "",
        "tool_calls": [{"id": "call00001", "type": "function", "function": _CALL}],
    },
    {
        "role": "tool",
        "tool_call_id": "call00001",
        "name": _FUNCTION_NAME,
        "content": "probe_result",
    },
]


class TemplateProfile(msgspec.Struct, frozen=True):
    renders_names: bool = False
    renders_tools: bool = False
    renders_calls: bool = False
    renders_results: bool = False
    has_plain_answers: bool = False
    """Whether nothing but reasoning in `reasoning_tags` precedes the text of an answer."""
    call_syntax: CallSyntax | None = None
    reasoning_tags: ReasoningTags | None = None
    has_reasoning_switch: bool = False
    always_reasons: bool = False
    marker_ids: dict[str, int] = {}
    """The token of each marker that is one."""

    def can_reason(self) -> bool:
        return bool(self.has_reasoning_switch or self.reasoning_tags)


async def inspect_template(
    render_prompt: Callable[[JsonObject], Awaitable[str]],
    marker_ids: dict[str, int],
    template_text: str = "",
) -> TemplateProfile:
    """`render_prompt` raises `ValueError` if the template refuses a request."""

    async def render(*messages: JsonObject, **fields: object) -> str:
        try:
            return await render_prompt({"messages": list(messages), **fields})
        except ValueError:
            return ""

    prompt = await render(_QUESTION)
    conversation = await render(_QUESTION, _ANSWER, _FOLLOW_UP)
    with_call = await render(_QUESTION, *_CALL_MESSAGES, _ANSWER, _FOLLOW_UP, **_TOOL_FIELDS)
    prompts = [
        await render(_QUESTION, chat_template_kwargs=variables)
        for is_enabled, effort in ((True, "high"), (False, "low"))
        for variables in [
            {"enable_thinking": is_enabled, "thinking": is_enabled, "reasoning_effort": effort}
        ]
    ]
    evidence = "".join((template_text, prompt, with_call, *prompts, *marker_ids))
    tags = next((tags for tags in REASONING_TAGS if tags.start in evidence), None)
    has_switch = prompts[0] != prompts[1]
    ending = "" if has_switch else prompt.rstrip()

    def get_reply(text: str) -> str:
        """Return what follows the question, without whitespace and reasoning tags."""
        reply = "".join(text.partition(_QUESTION["content"])[2].split())
        return reply.replace(tags.start, "").replace(tags.end, "") if tags else reply

    header = get_reply(prompt)
    has_plain_answers = bool(prompt and (tags or not has_switch)) and (
        get_reply(conversation).startswith(header + _ANSWER["content"])
    )
    call_text = get_reply(with_call).removeprefix(header).removeprefix(SILENT_MARKERS[0])
    return TemplateProfile(
        renders_names="probe_name" in await render(_QUESTION | {"name": "probe_name"}),
        renders_tools="probe_purpose" in await render(_QUESTION, **_TOOL_FIELDS),
        renders_calls=_ARGUMENT_VALUE in with_call,
        renders_results="probe_result" in with_call,
        has_plain_answers=has_plain_answers,
        call_syntax=_find_call_syntax(call_text) if has_plain_answers else None,
        reasoning_tags=None if tags and ending.endswith(tags.end) else tags,
        has_reasoning_switch=has_switch,
        always_reasons=bool(tags and ending.endswith(tags.start)),
        marker_ids=marker_ids,
    )


def _find_call_syntax(call_text: str) -> CallSyntax | None:
    call_text = call_text.replace("[CALL_ID]call00001", "")  # Mistral's models may omit it.
    for syntax in CALL_SYNTAXES:
        argument = f'{{"{_ARGUMENT_NAME}"'
        if tags := syntax.argument_tags:
            argument = tags.name_start + _ARGUMENT_NAME + tags.name_ends[0] + _ARGUMENT_VALUE
        starts = (one + syntax.format_name(_FUNCTION_NAME) + argument for one in syntax.openers)
        if any(call_text.startswith("".join(start.split())) for start in starts):
            return syntax
    return None
