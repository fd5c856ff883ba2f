"""What a model's chat template supports, as shown by the prompts that the engine renders."""

import json
from collections.abc import Awaitable, Callable

import msgspec

from hearthline.node.engines.structured import derivation
from hearthline.node.engines.structured.derivation import remove_prefix
from hearthline.node.engines.structured.syntaxes import (
    CALL_SYNTAXES,
    FUNCTOOLS,
    HARMONY,
    HARMONY_FRAMING,
    HARMONY_TAGS,
    PROMPTED_SYNTAXES,
    REASONING_TAGS,
    SILENT_MARKERS,
    CallSyntax,
    Framing,
    ReasoningTags,
    list_markers,
)
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.control_tokens import ControlTokens
from hearthline.protocol.history import (
    FUNCTION_NAME,
    Messages,
    MissingShape,
    build_sample,
    find_missing_shapes,
)

_QUESTION = {"role": "user", "content": "probe_question"}
_FOLLOW_UP = {"role": "user", "content": "probe_follow_up"}
_ANSWER = {"role": "assistant", "content": "probe_answer"}
_REASONING = dict.fromkeys(("reasoning", "reasoning_content"), "probe_reasoning")
_PROPERTIES = {name: {"type": "string", "description": "A"} for name in derivation.ARGUMENTS}
_FUNCTION = {
    "name": FUNCTION_NAME,
    "description": "probe_purpose",
    "parameters": {"type": "object", "properties": _PROPERTIES, "required": list(_PROPERTIES)},
}
_TOOL_FIELDS = {"tools": [{"type": "function", "function": _FUNCTION}]}


class TemplateProfile(msgspec.Struct, frozen=True):
    renders_names: bool = False
    renders_tools: bool = False
    renders_results: bool = False
    framing: Framing | None = None
    """None if the template's turns of the assistant do not start as its prompts end."""
    call_syntax: CallSyntax | None = None
    reasoning_tags: ReasoningTags | None = None
    has_reasoning_switch: bool = False
    reasons_by_default: bool = False
    always_reasons: bool = False
    marker_ids: dict[str, int] = {}
    """The token of each marker that is one."""
    missing_shapes: tuple[MissingShape, ...] = ()
    turn_tokens: ControlTokens = msgspec.field(default_factory=ControlTokens)
    """The control tokens that start and end turns."""

    def can_reason(self) -> bool:
        return bool(self.has_reasoning_switch or self.reasoning_tags)


async def inspect_template(
    render_prompt: Callable[[JsonObject], Awaitable[str]],
    marker_ids: dict[str, int],
    template_text: str = "",
    control_tokens: ControlTokens | None = None,
) -> TemplateProfile:
    """Render sample requests, and return what they show of the template.

    `render_prompt` raises `ValueError` if the template refuses a request.
    """

    async def render(*messages: JsonObject, **fields: object) -> str:
        try:
            return await render_prompt({"messages": list(messages), **fields})
        except ValueError:
            return ""

    async def render_calls(*arguments: JsonObject, **fields: str) -> str:
        return await render(_QUESTION, *_build_calls(arguments, fields), **_TOOL_FIELDS)

    prompt, with_tools = await render(_QUESTION), await render(_QUESTION, **_TOOL_FIELDS)
    conversation = await render(_QUESTION, _ANSWER, _FOLLOW_UP)
    with_call = await render_calls(derivation.ARGUMENTS)
    prompts = [
        await render(_QUESTION, chat_template_kwargs=variables)
        for is_enabled, effort in ((True, "high"), (False, "low"))
        for variables in [
            {"enable_thinking": is_enabled, "thinking": is_enabled, "reasoning_effort": effort}
        ]
    ]
    evidence = "".join((template_text, prompt, with_call, *prompts, *marker_ids))
    tags = listed = next((t for t in REASONING_TAGS if list_markers(t.start)[0] in evidence), None)
    has_switch = prompts[0] != prompts[1]
    ending = "" if has_switch else prompt.rstrip()

    def get_turns(text: str) -> str:
        """Return what follows the question, without the tags of `REASONING_TAGS`."""
        text = text.partition(_QUESTION["content"])[2]
        return text.replace(listed.start, "").replace(listed.end, "") if listed else text

    def get_reply(text: str) -> str:
        """Return the assistant's turn up to the next message's content, or "" without one."""
        reply = remove_prefix(get_turns(text), header) or ""
        return reply.partition("probe_result")[0].partition(_FOLLOW_UP["content"])[0]

    header, syntax, framing = get_turns(prompt), None, None
    text_header, has_answer, text_end = get_reply(conversation).partition(_ANSWER["content"])
    call_text = get_reply(with_call).replace("[CALL_ID]call00001", "")  # Mistral's is optional.
    if is_harmony := text_header.strip() in HARMONY_FRAMING.text_headers:
        syntax, framing, tags, has_switch = HARMONY, HARMONY_FRAMING, HARMONY_TAGS, True
    elif prompt and has_answer:
        framing = derivation.derive_framing(header, text_header, text_end)
        if not tags:
            with_reasoning = get_reply(await render_calls(derivation.ARGUMENTS, **_REASONING))
            tags = derivation.derive_tags(with_reasoning, call_text, text_header)
            if tags and framing.text_headers:
                framing = msgspec.structs.replace(framing, separator=tags.end)
                before, name, rest = call_text.partition(FUNCTION_NAME)
                call_text = before.rpartition(tags.end)[2] + name + rest
        if not (syntax := _find_call_syntax(call_text)):
            second_reply = get_reply(await render_calls(*[derivation.ARGUMENTS] * 2))
            check_reply = get_reply(await render_calls(derivation.CHECK_ARGUMENTS))
            syntax = derivation.derive_call_syntax(call_text, second_reply, check_reply, framing)
            if "functools[" in with_tools:
                syntax = FUNCTOOLS
            elif FUNCTION_NAME not in call_text:
                hints = with_tools + "".join(marker_ids)
                syntax = next((s for s in PROMPTED_SYNTAXES if list_markers(s)[0] in hints), None)
    is_closed = bool(tags and ending.endswith(tags.end) and not (framing and framing.separator))
    renders_tools, renders_results = "probe_purpose" in with_tools, "probe_result" in with_call

    async def render_variants(messages: Messages) -> list[str]:
        has_calls = any("tool_calls" in message for message in messages)
        variants: list[JsonObject] = [{}] * (not (has_calls and renders_tools)) + [
            _TOOL_FIELDS
        ] * renders_tools
        return [await render(*messages, **fields) for fields in variants]

    turns = await render(*build_sample("SUAU")) + conversation + with_call
    answer_markers = {*list_markers((syntax, tags))} - {*(syntax.end_markers if syntax else ())}
    answer_markers -= {*list_markers(framing and (framing.separator, framing.end_markers))}
    return TemplateProfile(
        renders_names="probe_name" in await render(_QUESTION | {"name": "probe_name"}),
        renders_tools=renders_tools,
        renders_results=renders_results,
        framing=framing,
        call_syntax=syntax,
        reasoning_tags=None if is_closed else tags,
        has_reasoning_switch=has_switch,
        reasons_by_default=has_switch and prompt != prompts[1],
        always_reasons=is_harmony or bool(tags and ending.endswith(tags.start)),
        marker_ids=marker_ids,
        missing_shapes=await find_missing_shapes(render_variants, renders_results=renders_results),
        turn_tokens=ControlTokens(
            control_tokens.find_tokens(turns) - answer_markers if control_tokens else ()
        ),
    )


def _build_calls(arguments: tuple[JsonObject, ...], fields: dict[str, str]) -> list[JsonObject]:
    """Return a message with `fields` and a call for each of `arguments`, and their results."""
    functions = ({"name": FUNCTION_NAME, "arguments": json.dumps(each)} for each in arguments)
    calls = [
        {"id": f"call0000{index}", "type": "function", "function": function}
        for index, function in enumerate(functions, 1)
    ]
    result = {"role": "tool", "name": FUNCTION_NAME, "content": "probe_result"}
    results = [result | {"tool_call_id": call["id"]} for call in calls]
    return [{"role": "assistant", "content": "", "tool_calls": calls, **fields}, *results]


def _find_call_syntax(call_text: str) -> CallSyntax | None:
    """Return the listed syntax whose whole start, up to the first value, matches."""
    call_text, key = call_text.lstrip().removeprefix(SILENT_MARKERS[0]), "probe_argument"
    for syntax in CALL_SYNTAXES:
        argument = f'{{"{key}": "'
        if tags := syntax.argument_tags:
            argument = tags.name_start + key + tags.name_ends[0]
        elif literals := syntax.literals:
            argument = key + literals.assignment + literals.quotes[0]
        head = syntax.format_name(FUNCTION_NAME) + argument + "probe_value"
        if any(remove_prefix(call_text, one + head) is not None for one in syntax.openers):
            return syntax
    return None
