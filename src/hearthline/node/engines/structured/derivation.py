"""Derives the syntax of a model that `syntaxes` does not list from the turns that it renders."""

import contextlib
import re
from os.path import commonprefix

import msgspec

from hearthline.node.engines.structured.parser import AnswerParser
from hearthline.node.engines.structured.plan import AnswerPlan, Schema
from hearthline.node.engines.structured.syntaxes import (
    MARKER_PATTERN,
    PYTHON_LITERALS,
    ArgumentTags,
    CallSyntax,
    Framing,
    ReasoningTags,
    list_markers,
)
from hearthline.protocol.history import FUNCTION_NAME

ARGUMENTS = {"probe_argument": "probe_value", "probe_option": "probe_setting"}
CHECK_ARGUMENTS = {
    "probe_argument": ' "a" <b> & \\\n c ',
    "probe_list": [1.5, True, None, {"key": "d"}],
    "probe_number": 7,
}
"""A derived syntax must read them unchanged, so a template that escapes its values has none."""

_JSON_ARGUMENTS = re.compile(r'\{\s*"probe_argument":\s*"probe_value",[^}]*\}')
_PYTHON_ARGUMENTS = re.compile(r"(?<=probe_function)\(probe_argument=[^)]*\)")
_TAGGED_ARGUMENTS = re.compile(
    r"probe_argument(.+?)probe_value(.+?)probe_option\1probe_setting", re.DOTALL
)


def remove_prefix(text: str, prefix: str) -> str | None:
    """Return the rest of `text`, or None. Whitespace within the prefix may differ."""
    match = re.match("".join(rf"\s*{re.escape(one)}" for one in "".join(prefix.split())), text)
    return text[match.end() :] if match else None


def derive_framing(header: str, text_header: str, text_end: str) -> Framing:
    """Return the framing of a turn.

    `header` ends the user's turn and starts the assistant's. `text_header` and `text_end` enclose
    the assistant's text.
    """
    markers = list_markers(text_end)
    if not text_header.strip():
        return Framing(end_markers=tuple(markers[:1]))
    end_markers = tuple(one for one in markers[:2] if one not in list_markers(header)[1:])
    return Framing((text_header.lstrip("\n"),), end_markers=end_markers)


def derive_tags(with_reasoning: str, call_text: str, text_header: str) -> ReasoningTags | None:
    """Return the text that a call's turn has around its reasoning."""
    start, _, rest = with_reasoning.partition("probe_reasoning")
    opener = call_text.partition(FUNCTION_NAME)[0].strip()
    end = rest.partition(FUNCTION_NAME)[0].strip().removesuffix(opener).strip()
    start, end = start.strip("\n"), end.partition(text_header.strip() or "\0")[0]
    return ReasoningTags(start, end) if list_markers(start) and list_markers(end) else None


def derive_call_syntax(
    call_text: str, two_calls_text: str, check_text: str, framing: Framing
) -> CallSyntax | None:
    """Return the syntax that the rendered calls show, if any.

    The first two texts have calls with `ARGUMENTS`, and `check_text` has `CHECK_ARGUMENTS`.
    """
    patterns = (_JSON_ARGUMENTS, _PYTHON_ARGUMENTS, _TAGGED_ARGUMENTS)
    match = next(filter(None, (pattern.search(call_text) for pattern in patterns)), None)
    if not match or FUNCTION_NAME not in call_text[: match.start()]:
        return None
    opener, _, head = call_text[: match.start()].partition(FUNCTION_NAME)
    end_marker = framing.end_markers[-1] if framing.end_markers else "\0"
    closer, has_end, _ = call_text[match.end() :].partition(end_marker)
    between = match.re.split(two_calls_text)[match.re.groups + 1 :]
    separator = between[0].partition(FUNCTION_NAME)[0] if len(between) > 1 else ""
    tags = None
    if match.re is _TAGGED_ARGUMENTS:
        if not (tags := _derive_argument_tags(head, match[1], match[2], closer, check_text)):
            return None
        head = head.removesuffix(tags.name_start).rstrip()
        closer, separator = (text.partition(tags.end)[2] for text in (closer, separator))
    if not has_end and (last_tag := MARKER_PATTERN.search(closer)):
        closers = {closer[: last_tag.start()], closer[: last_tag.end()]}  # It may be an end token.
    else:
        closers = {closer}
    closers = {variant.rstrip() for one in closers for variant in _list_variants(one)}
    closers |= {one.replace("\n", "") for one in closers}
    opener = opener.lstrip("\n") if framing.text_headers else opener.lstrip()
    if any(remove_prefix(separator, one + opener) == "" for one in closers):
        separator = ""
    syntax = CallSyntax(
        openers=_list_variants(opener),
        name_template="NAME" + _remove_indentation(head).replace(FUNCTION_NAME, "NAME").rstrip(),
        closers=tuple(sorted(closers)),
        separator=_remove_indentation(separator),
        argument_tags=tags,
        literals=PYTHON_LITERALS if match.re is _PYTHON_ARGUMENTS else None,
        is_opener_text=not list_markers(opener),
    )
    if "call0000" in opener + head or not (opener or framing.text_headers):
        return None
    # Templates write Python's literals less exactly than their models do.
    return syntax if syntax.literals or _reads_arguments(syntax, framing, check_text) else None


def _derive_argument_tags(
    head: str, name_end: str, between: str, closer: str, check_text: str
) -> ArgumentTags | None:
    """Return the tags around each argument, if the rendered call has any.

    `head` precedes the first name, `between` the second, and `closer` follows the last value.
    """
    ending = re.match(r"(\s*)(<[^<>]+>)", commonprefix([between, closer]))  # noqa: RUF071
    end = ending and re.match(r"\s*(<[^<>]+>)", closer[ending.end() :])
    if not (ending and end and head.endswith(name_start := between[ending.end() :].lstrip())):
        return None
    number = re.search(r"probe_number(.+?)7", check_text, re.DOTALL)
    json_name_end = number[1] if number and number[1] != name_end else ""
    name_ends = tuple(filter(None, (name_end, json_name_end)))
    tags = ArgumentTags(name_start, name_ends, ending[2], ending[1], end[1], ("", "\n"))
    return msgspec.structs.replace(
        tags, json_name_end=json_name_end, has_cdata="CDATA[" in check_text
    )


def _reads_arguments(syntax: CallSyntax, framing: Framing, check_text: str) -> bool:
    plan = AnswerPlan({FUNCTION_NAME: Schema({}, False)}, False, True, None, syntax, framing)
    types = {FUNCTION_NAME: {"probe_list": ["array"], "probe_number": ["number"]}}
    # The grammar would make the model write the head without indentation.
    before, name, rest = check_text.partition(FUNCTION_NAME)
    head, argument, rest = rest.partition("probe_argument")
    text = before + name + _remove_indentation(head) + argument + rest
    match AnswerParser(plan, types, "").parse_text(text, is_last=True):
        case {"tool_calls": [{"function": {"arguments": str(arguments)}}]}:
            with contextlib.suppress(ValueError):
                # llama-server joins the items of a list that a template prints without a filter.
                variants = (CHECK_ARGUMENTS, CHECK_ARGUMENTS | {"probe_list": "1.5True"})
                return msgspec.json.decode(arguments) in variants
    return False


def _remove_indentation(text: str) -> str:
    return re.sub(r"\s* {2}\s*", "", re.sub(r",\s+", ", ", text))


def _list_variants(text: str) -> tuple[str, ...]:
    """Return the spellings of `text` to accept.

    A model may write less whitespace than its template, or other whitespace after a tag.
    """
    compact = _remove_indentation(text)
    variants = [text, compact, re.sub(r'(?<=[":,]) (?=")', "", compact)]
    if (tag := MARKER_PATTERN.match(compact)) and (rest := compact[tag.end() :].lstrip()):
        variants += [tag[0] + space + rest for space in ("", " ", "\n")] * (not rest[0].isalpha())
    return tuple(dict.fromkeys(variants))
