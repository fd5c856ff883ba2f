"""How models write tool calls and reasoning. The grammar and the parser both read these tables."""

import json

import msgspec

ARGUMENTS_FIRST = '"arguments":'
_SPACES = ("\n", "", " ", "\n\n")


class ArgumentTags(msgspec.Struct, frozen=True):
    """The tags of arguments that a model writes one by one, with each string as raw text."""

    name_start: str
    name_end: str
    value_end: str
    padding: str
    """Precedes `value_end`, and is no part of the value."""
    end: str
    """Follows the last argument."""


class CallSyntax(msgspec.Struct, frozen=True):
    """A call is an opener, `name_template`, the arguments and a closer."""

    openers: tuple[str, ...]
    name_template: str
    """`NAME` stands for the function's name."""
    closers: tuple[str, ...]
    separator: str = ""
    """Replaces a closer and the next opener, if the calls form one list."""
    argument_tags: ArgumentTags | None = None
    """None if the arguments are one JSON object."""
    markers: tuple[str, ...] = ()
    """The parts of the other fields that may be special tokens."""
    is_opener_text: bool = False
    """Whether ordinary text may have an opener, so that only a tool's name starts a call."""
    allows_name_last: bool = False
    """Whether `ARGUMENTS_FIRST`, the arguments and `format_last_name` may follow an opener."""

    def format_name(self, name: str) -> str:
        if '"NAME"' in self.name_template:
            name = json.dumps(name, ensure_ascii=False)[1:-1]
        return self.name_template.replace("NAME", name)


def format_last_name(name: str) -> str:
    return f', "name": {json.dumps(name, ensure_ascii=False)}'


class ReasoningTags(msgspec.Struct, frozen=True):
    start: str
    end: str


_JSON_NAME = '"name": "NAME", "arguments":'

HERMES = CallSyntax(
    openers=tuple(f"<tool_call>{space}{{" for space in _SPACES),
    name_template=_JSON_NAME,
    closers=tuple(f"}}{space}</tool_call>" for space in _SPACES),
    markers=("<tool_call>", "</tool_call>"),
    allows_name_last=True,
)
"""Also of Qwen2.5, Qwen3 and Granite 4."""
QWEN_XML = CallSyntax(
    # Qwen3-Coder often omits the first tag.
    openers=(*(f"<tool_call>{space}<function=" for space in _SPACES), "<function="),
    name_template="NAME>",
    closers=(*(f"{space}</tool_call>" for space in _SPACES), ""),
    argument_tags=ArgumentTags("<parameter=", ">\n", "</parameter>", "\n", "</function>"),
    markers=("<tool_call>", "</tool_call>"),
)
MISTRAL_LIST = CallSyntax(
    openers=("[TOOL_CALLS][{", "[TOOL_CALLS] [{"),
    name_template=_JSON_NAME,
    closers=("}]",),
    separator="}, {",
    markers=("[TOOL_CALLS]",),
    allows_name_last=True,
)
"""Of Mistral 7B, NeMo and Ministral 8B."""
MISTRAL = CallSyntax(
    openers=("[TOOL_CALLS]",),
    name_template="NAME[ARGS]",
    closers=("",),
    markers=("[TOOL_CALLS]", "[ARGS]"),
)
"""Of Mistral Small 3.2 and later models."""
BARE_JSON = CallSyntax(
    openers=("{", '{"type": "function", '),
    name_template='"name": "NAME", "parameters":',
    closers=("}",),
    separator="}; {",
    is_opener_text=True,
)
"""Of Llama 3.1 to 3.3. A forced call has it too if the model's own syntax is unknown."""

CALL_SYNTAXES = (HERMES, QWEN_XML, MISTRAL_LIST, MISTRAL, BARE_JSON)
REASONING_TAGS = (ReasoningTags("<think>", "</think>"), ReasoningTags("[THINK]", "[/THINK]"))
SILENT_MARKERS = ("<|python_tag|>", "<|eom_id|>")
"""Special tokens of Llama 3 that may precede and follow a call. They are no part of the text."""
MARKERS = (
    *dict.fromkeys(marker for syntax in CALL_SYNTAXES for marker in syntax.markers),
    *(marker for tags in REASONING_TAGS for marker in (tags.start, tags.end)),
    *SILENT_MARKERS,
)
