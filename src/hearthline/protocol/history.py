"""The shapes of a conversation that a chat template may drop or refuse, and their rewrites.

Each shape is probed once. A request with a shape that the template lacks gets the first rewrite
that it renders completely, or a refusal (journal/exact-prompts.md). The agent applies them to
the engine's prompt, and the router to the one that it counts.
"""

import itertools
import json
import re
from collections.abc import Awaitable, Callable
from typing import Any, NamedTuple, TypeAlias

JsonObject: TypeAlias = dict[str, Any]
Messages: TypeAlias = list[JsonObject]
Rewrite: TypeAlias = Callable[[Messages], Messages]

FUNCTION_NAME = "probe_function"
"""The tool that samples call."""

_SAMPLE_TEXT = re.compile(r"probe_text_\d+_")
_EMPTY_QUESTION = {"role": "user", "content": ""}


class PromptError(Exception):
    """The model cannot be given the request's text unchanged."""


class Shape(NamedTuple):
    description: str
    is_present: Callable[[Messages], bool]
    samples: tuple[str, ...]
    """Each is an argument of `build_sample`."""
    rewrites: tuple[Rewrite, ...]


class MissingShape(NamedTuple):
    shape: Shape
    rewrite: Rewrite | None


def rewrite_history(messages: Messages, missing_shapes: tuple[MissingShape, ...]) -> Messages:
    """Return the messages in a form that the template renders, or raise `PromptError`."""
    for shape, rewrite in missing_shapes:
        if shape.is_present(messages):
            if not rewrite:
                raise PromptError(
                    f"`messages` has {shape.description}, which the model's chat template "
                    "does not render"
                )
            messages = rewrite(messages)
    return messages


async def find_missing_shapes(
    render_messages: Callable[[Messages], Awaitable[list[str]]], *, renders_results: bool
) -> tuple[MissingShape, ...]:
    """Probe each shape. `render_messages` returns the prompts without and with tools."""
    missing_shapes: tuple[MissingShape, ...] = ()

    async def is_rendered(samples: list[str], rewrite: Rewrite) -> bool:
        for sample in map(build_sample, samples):
            messages = rewrite(sample)
            for shape, later_rewrite in missing_shapes:
                if later_rewrite and shape.is_present(messages):
                    messages = later_rewrite(messages)
            texts = _SAMPLE_TEXT.findall(json.dumps(sample))
            if any(t not in prompt for prompt in await render_messages(messages) for t in texts):
                return False
        return True

    if not await is_rendered(["UAU"], list):
        return ()  # No rewrite could be verified.
    for shape in reversed(_SHAPES):  # A rewrite may rely on the shapes after its own.
        samples = [sample for sample in shape.samples if renders_results or "T" not in sample]
        if not await is_rendered(samples, list):
            rewrites = [each for each in shape.rewrites if await is_rendered(samples, each)]
            missing_shapes = (MissingShape(shape, next(iter(rewrites), None)), *missing_shapes)
    return missing_shapes


def build_sample(letters: str) -> Messages:
    """Return a message for each letter, in which every text is unique.

    The roles are S, U, A and T. C is a call, P two parallel calls, and X a call beside text.
    """
    texts = (f"probe_text_{index}_" for index in itertools.count())
    roles = {"S": "system", "U": "user", "T": "tool"}
    messages: Messages = []
    call_ids: list[str] = []
    for letter in letters:
        message: JsonObject = {"role": roles.get(letter, "assistant")}
        message["content"] = None if letter in "CP" else next(texts)
        if letter in "CPX":
            call_ids = [f"call{len(messages):04}{index}" for index in range(1 + (letter == "P"))]
            message["tool_calls"] = [_build_call(each, next(texts)) for each in call_ids]
        elif letter == "T":
            message |= {"name": FUNCTION_NAME, "tool_call_id": call_ids.pop(0)}
        messages.append(message)
    return messages


def _build_call(call_id: str, text: str) -> JsonObject:
    function = {"name": FUNCTION_NAME, "arguments": json.dumps({"probe_argument": text})}
    return {"id": call_id, "type": "function", "function": function}


def _merge_messages(messages: Messages) -> JsonObject:
    """Return one message with the content of all, and the other fields of the last."""
    contents = [message["content"] for message in messages if message["content"]]
    if all(isinstance(content, str) for content in contents):
        return messages[-1] | {"content": "\n\n".join(contents)}
    lists = ([{"type": "text", "text": c}] if isinstance(c, str) else c for c in contents)
    return messages[-1] | {"content": list(itertools.chain(*lists))}


def _list_roles(messages: Messages) -> list[str]:
    return ["call" if "tool_calls" in message else message["role"] for message in messages]


def _has_run(messages: Messages, role: str) -> bool:
    return (role, role) in itertools.pairwise(_list_roles(messages))


def _merge_runs(messages: Messages, role: str) -> Messages:
    result: Messages = []
    pairs = zip(_list_roles(messages), messages, strict=True)
    for run_role, run_pairs in itertools.groupby(pairs, key=lambda pair: pair[0]):
        run = [message for _, message in run_pairs]
        result += [_merge_messages(run)] if run_role == role else run
    return result


def _merge_system_messages(messages: Messages) -> Messages:
    instructions = [message for message in messages if message["role"] == "system"]
    others = [message for message in messages if message["role"] != "system"]
    if messages[-1]["role"] == "system" and others and others[-1]["role"] == "assistant":
        others.append(_EMPTY_QUESTION)  # A last message of the assistant would be a prefill.
    return [_merge_messages(instructions), *others]


def _move_instructions_to_user(messages: Messages) -> Messages:
    return [one | {"role": "user"} if one["role"] == "system" else one for one in messages]


def _split_texts_from_calls(messages: Messages, separator: tuple[JsonObject, ...] = ()) -> Messages:
    result: Messages = []
    for message in messages:
        if "tool_calls" in message and message["content"]:
            text_message = {"role": "assistant", "content": message["content"]}
            result += [text_message, *separator, message | {"content": None}]
        else:
            result.append(message)
    return result


def _split_parallel_calls(messages: Messages) -> Messages:
    """Give each call its own turn, before its result. Results are in the order of their calls."""
    result: Messages = []
    pending: Messages = []
    for message in messages:
        is_next_result = message["role"] == "tool" and result and result[-1]["role"] == "tool"
        count = len(pending) if message["role"] != "tool" else int(bool(is_next_result))
        result += pending[:count]
        del pending[:count]
        if calls := message.get("tool_calls"):
            pending = [{"role": "assistant", "content": None, "tool_calls": [c]} for c in calls[1:]]
        result.append(message | {"tool_calls": calls[:1]} if calls else message)
    return result + pending


def _move_calls_to_content(messages: Messages) -> Messages:
    """A template that ignores `tool_calls`, such as SmolLM3's, expects the model's own text."""
    result = []
    for message in map(dict, messages):
        if "tool_calls" in message and not isinstance(message["content"], list):
            texts = [message["content"]] if message["content"] else []
            for function in (call["function"] for call in message.pop("tool_calls")):
                name = json.dumps(function["name"], ensure_ascii=False)
                call = f'{{"name": {name}, "arguments": {function["arguments"]}}}'
                texts.append(f"<tool_call>\n{call}\n</tool_call>")
            message["content"] = "\n".join(texts)
        result.append(message)
    return result


_SHAPES = (
    Shape(
        "a system message after the first message",
        lambda messages: "system" in _list_roles(messages)[1:],
        ("SSU", "SUASU", "UASU", "SUS", "SUAS", "SUCTS"),
        (_merge_system_messages, _move_instructions_to_user),
    ),
    Shape(
        "a system message, and does not end with one of the user",
        lambda messages: "system" in (roles := _list_roles(messages)) and roles[-1] != "user",
        ("SUCT",),
        (_move_instructions_to_user,),
    ),
    Shape(
        "a system message",
        lambda messages: "system" in _list_roles(messages),
        ("SU", "SUAU"),
        (_move_instructions_to_user,),
    ),
    Shape(
        "text beside a tool call",
        lambda messages: any("tool_calls" in one and one["content"] for one in messages),
        ("UXT", "UXTAU"),
        (
            _split_texts_from_calls,
            lambda messages: _split_texts_from_calls(messages, (_EMPTY_QUESTION,)),
        ),
    ),
    Shape(
        "parallel tool calls",
        lambda messages: any(len(one.get("tool_calls", ())) > 1 for one in messages),
        ("UPTT", "UPTTAU"),
        (_split_parallel_calls,),
    ),
    Shape(
        "a tool call",
        lambda messages: "call" in _list_roles(messages),
        ("UCT", "UCTCT", "UCTAU"),
        (_move_calls_to_content,),
    ),
    Shape(
        "two consecutive messages of the assistant",
        lambda messages: _has_run(messages, "assistant"),
        ("UAAU",),
        (lambda messages: _merge_runs(messages, "assistant"),),
    ),
    Shape(
        "two consecutive messages of the user",
        lambda messages: _has_run(messages, "user"),
        ("UU", "UUAU"),
        (lambda messages: _merge_runs(messages, "user"),),
    ),
)
"""In the order in which their rewrites apply."""
