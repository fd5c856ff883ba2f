"""How models write tool calls and reasoning. The grammar and the parser both read these tables."""

import json

import msgspec

ARGUMENTS_FIRST = '"arguments":'
_SPACES = ("\n", "", " ", "\n\n")


class ArgumentTags(msgspec.Struct, frozen=True):
    """The tags of arguments that a model writes one by one, with each string as raw text."""

    name_start: str
    name_ends: tuple[str, ...]
    """Each may separate a name from its value."""
    value_end: str
    padding: str
    """Precedes `value_end`, and is no part of the value."""
    end: str
    """Follows the last argument."""
    separators: tuple[str, ...] = ("\n",)
    """One of them precedes each `name_start`, and `end`."""
    markers: tuple[str, ...] = ()
    """The parts of the other fields that may be special tokens."""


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
    end_markers: tuple[str, ...] = ()
    """The special tokens that end an answer, besides the tokenizer's EOS token."""
    reasoning_prefix: str = ""
    """The whitespace that the model may write before the tag that starts its reasoning."""

    def list_extra_markers(self) -> tuple[str, ...]:
        """Return the markers that `MARKERS` lacks, because only this syntax needs them."""
        return (*(self.argument_tags.markers if self.argument_tags else ()), *self.end_markers)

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
    argument_tags=ArgumentTags("<parameter=", (">\n",), "</parameter>", "\n", "</function>"),
    markers=("<tool_call>", "</tool_call>"),
)
GLM = CallSyntax(
    openers=("<tool_call>", "<tool_call>\n"),
    name_template="NAME",
    closers=("",),
    argument_tags=ArgumentTags(
        name_start="<arg_key>",
        name_ends=("</arg_key><arg_value>", "</arg_key>\n<arg_value>"),
        value_end="</arg_value>",
        padding="",
        end="</tool_call>",
        separators=("", "\n"),
        markers=("<arg_key>", "</arg_key>", "<arg_value>", "</arg_value>"),
    ),
    markers=("<tool_call>", "</tool_call>"),
    is_opener_text=True,
    end_markers=("<|observation|>", "<|user|>"),
    reasoning_prefix="\n",
)
"""Of GLM-4.5 and GLM-4.6, which write line breaks between the tags, and of later models."""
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

CALL_SYNTAXES = (HERMES, QWEN_XML, GLM, MISTRAL_LIST, MISTRAL, BARE_JSON)
REASONING_TAGS = (ReasoningTags("<think>", "</think>"), ReasoningTags("[THINK]", "[/THINK]"))
SILENT_MARKERS = ("<|python_tag|>", "<|eom_id|>")
"""Special tokens of Llama 3 that may precede and follow a call. They are no part of the text."""
MARKERS = (
    *dict.fromkeys(marker for syntax in CALL_SYNTAXES for marker in syntax.markers),
    *(marker for tags in REASONING_TAGS for marker in (tags.start, tags.end)),
    *SILENT_MARKERS,
)
