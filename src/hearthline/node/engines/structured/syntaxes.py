"""How models write tool calls and reasoning. The grammar and the parser both read these tables."""

import json
import re
import string

import msgspec

ARGUMENTS_FIRST = '"arguments":'
NAME_CHARACTERS = frozenset(string.ascii_letters + string.digits + "_.-")
"""The characters of a function's name that no tool has."""
MARKER_PATTERN = re.compile(r"<[^<>\s]+>|\[/?[A-Z_]+\]|\uff5c\w+\uff5c")
"""Matches the text that may be a special token."""
_INNER_MARKER_PATTERN = re.compile(r"\uff5c\w+\uff5c")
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
    json_name_end: str = ""
    """The one of `name_ends` that precedes JSON, if each other one precedes a string."""
    has_cdata: bool = False
    """Whether a string may be an XML CDATA section."""

    def list_value_ends(self, next_tag: str) -> list[str]:
        """Return the texts that end a value before `next_tag`. Elsewhere `value_end` is text."""
        spaces = dict.fromkeys((*self.separators, *_SPACES))
        return [self.value_end + space + next_tag for space in spaces]


class Literals(msgspec.Struct, frozen=True):
    """A notation of arguments that differs from JSON in its strings and its unquoted names."""

    brackets: str
    """Enclose the arguments."""
    assignment: str
    """Follows an unquoted name."""
    quotes: tuple[str, ...]
    is_python: bool
    """Whether strings have escapes, and nested names are strings. Otherwise names are sorted."""


class CallSyntax(msgspec.Struct, frozen=True):
    """How a model writes a call: an opener, `name_template`, the arguments and a closer."""

    openers: tuple[str, ...]
    name_template: str
    """`NAME` stands for the function's name."""
    closers: tuple[str, ...]
    separator: str = ""
    """Replaces a closer and the next opener, if the calls form one list."""
    argument_tags: ArgumentTags | None = None
    literals: Literals | None = None
    """The notation of values. Without it and `argument_tags`, the arguments are one JSON object."""
    name_ends: tuple[str, ...] = ("",)
    """One of them follows `name_template`."""
    is_opener_text: bool = False
    """Whether ordinary text may have an opener, so that only a tool's name starts a call."""
    allows_name_last: bool = False
    """Whether `ARGUMENTS_FIRST`, the arguments and `format_last_name` may follow an opener."""
    end_markers: tuple[str, ...] = ()
    """The special tokens that end an answer, besides the tokenizer's EOS token."""
    reasoning_prefix: str = ""
    """The whitespace that the model may write before the tag that starts its reasoning."""

    def format_name(self, name: str) -> str:
        if '"NAME"' in self.name_template:
            name = json.dumps(name, ensure_ascii=False)[1:-1]
        bracket = self.literals.brackets[0] if self.literals else ""
        return self.name_template.replace("NAME", name) + bracket


def format_last_name(name: str) -> str:
    return f', "name": {json.dumps(name, ensure_ascii=False)}'


class Framing(msgspec.Struct, frozen=True):
    """What encloses the text of an answer."""

    text_headers: tuple[str, ...] = ()
    """If there are any, an answer is a series of messages, which are texts or calls."""
    separator: str = ""
    """Precedes each message but the first."""
    end_markers: tuple[str, ...] = ()
    """The special tokens that end an answer. A message may have several, in this order."""


class ReasoningTags(msgspec.Struct, frozen=True):
    start: str
    end: str


def list_markers(value: object) -> list[str]:
    """Return the parts that may be special tokens, of a string or of those in a table."""
    if isinstance(value, str):
        return MARKER_PATTERN.findall(value) + _INNER_MARKER_PATTERN.findall(value)
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.astuple(value)
    members = value if isinstance(value, tuple) else ()
    return list(dict.fromkeys(marker for member in members for marker in list_markers(member)))


PYTHON_LITERALS = Literals("()", "=", ('"', "'", '"""', "'''"), is_python=True)
_JSON_NAME = '"name": "NAME", "arguments":'

HERMES = CallSyntax(
    openers=tuple(f"<tool_call>{space}{{" for space in _SPACES),
    name_template=_JSON_NAME,
    closers=tuple(f"}}{space}</tool_call>" for space in _SPACES),
    allows_name_last=True,
)
"""The syntax of Hermes, Qwen2.5, Qwen3 and Granite 4."""
QWEN_XML = CallSyntax(
    # Qwen3-Coder often omits the first tag.
    openers=(*(f"<tool_call>{space}<function=" for space in _SPACES), "<function="),
    name_template="NAME>",
    closers=(*(f"{space}</tool_call>" for space in _SPACES), ""),
    argument_tags=ArgumentTags("<parameter=", (">\n",), "</parameter>", "\n", "</function>"),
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
    ),
    is_opener_text=True,
    end_markers=("<|observation|>", "<|user|>"),
    reasoning_prefix="\n",
)
"""The syntax of GLM-4.5 and GLM-4.6, which write line breaks between tags, and of later models."""
MISTRAL_LIST = CallSyntax(
    openers=("[TOOL_CALLS][{", "[TOOL_CALLS] [{"),
    name_template=_JSON_NAME,
    closers=("}]",),
    separator="}, {",
    allows_name_last=True,
)
"""The syntax of Mistral 7B, NeMo and Ministral 8B."""
MISTRAL = CallSyntax(openers=("[TOOL_CALLS]",), name_template="NAME[ARGS]", closers=("",))
"""The syntax of Mistral Small 3.2 and later models."""
BARE_JSON = CallSyntax(
    openers=("{", '{"type": "function", '),
    name_template='"name": "NAME", "parameters":',
    closers=("}",),
    separator="}; {",
    is_opener_text=True,
)
"""The syntax of Llama 3.1 to 3.3, and of a forced call if the model's own syntax is unknown."""
GEMMA = CallSyntax(
    openers=("<|tool_call>call:",),
    name_template="NAME",
    closers=("<tool_call|>",),
    literals=Literals("{}", ":", ('<|"|>',), is_python=False),
    end_markers=("<|tool_response>",),
)
"""The syntax of Gemma 4."""
FUNCTION_GEMMA = CallSyntax(
    openers=("<start_function_call>call:",),
    name_template="NAME",
    closers=("<end_function_call>",),
    literals=Literals("{}", ":", ("<escape>",), is_python=False),
    end_markers=("<start_function_response>",),
)
FUNCTOOLS = CallSyntax(("functools[{",), _JSON_NAME, ("}]",), "}, {", allows_name_last=True)
"""The syntax of Phi-4-mini with vLLM's template, which asks for another one than it renders."""
LFM = CallSyntax(
    openers=("<|tool_call_start|>[",),
    name_template="NAME",
    closers=("]<|tool_call_end|>",),
    separator=", ",
    literals=PYTHON_LITERALS,
)
HARMONY = CallSyntax(
    openers=tuple(
        f"{channel} to=functions."
        for channel in ("<|channel|>commentary", "<|channel|>analysis", "")
    ),
    name_template="NAME",
    name_ends=tuple(
        f"{channel}{content_type}<|message|>"
        for channel in ("", "<|channel|>commentary", "<|channel|>analysis")
        for content_type in (" <|constrain|>json", "<|constrain|>json", " json", " code", "")
    ),
    closers=("",),
)
"""The syntax of gpt-oss, whose template writes only one of the forms that the model does."""
HARMONY_TAGS = ReasoningTags("<|channel|>analysis<|message|>", "<|end|><|start|>assistant")
HARMONY_FRAMING = Framing(
    text_headers=tuple(
        f"<|channel|>{channel}<|message|>"
        for channel in ("final", "final <|constrain|>json", "commentary")
    ),
    separator=HARMONY_TAGS.end,
    end_markers=("<|return|>", "<|call|>"),
)

CALL_SYNTAXES = (HERMES, QWEN_XML, GLM, MISTRAL_LIST, MISTRAL, BARE_JSON, GEMMA, FUNCTION_GEMMA)
PROMPTED_SYNTAXES = (HERMES, LFM)
"""The syntaxes for a template that renders no calls.

One applies if the prompt or the tokenizer has its first marker.
"""
REASONING_TAGS = (
    ReasoningTags("<think>", "</think>"),
    ReasoningTags("[THINK]", "[/THINK]"),
    ReasoningTags("<|channel>thought", "<channel|>"),
    ReasoningTags("<seed:think>", "</seed:think>"),
    ReasoningTags("<|START_THINKING|>", "<|END_THINKING|>"),
    ReasoningTags("<|inner_prefix|>", "<|inner_suffix|>"),
)
SILENT_MARKERS = ("<|python_tag|>", "<|eom_id|>")
"""Special tokens of Llama 3 that may precede and follow a call. They are no part of the text."""
