"""The one form in which engines get a request, so that no engine's defaults decide its meaning.

Every function changes a validated request in place, and changes a normalized one no further. The
result uses only fields that agents of release 0.8.0 pass on or refuse.
"""

import itertools
import math
from typing import Annotated, Any, TypeAlias

import msgspec
from msgspec import Meta

from hearthline.protocol.validation import create_invalid_request_error, create_unsupported_error

Temperature: TypeAlias = Annotated[float, Meta(ge=0, le=2)]
Probability: TypeAlias = Annotated[float, Meta(ge=0, le=1)]
TopK: TypeAlias = Annotated[int, Meta(ge=-1, le=1_000_000)]
Penalty: TypeAlias = Annotated[float, Meta(ge=-2, le=2)]
RepetitionPenalty: TypeAlias = Annotated[float, Meta(ge=0.01, le=10)]
_JsonObject: TypeAlias = dict[str, Any]

_NO_TOP_K = -1
"""The only value that turns `top_k` off on every engine."""
_ROLE_ALIASES = {"developer": "system", "function": "tool"}
_OMITTED_IF_FALSE = frozenset(
    {"tools", "stop", "logit_bias", "logprobs", "min_tokens", "ignore_eos"}
)


class Sampling(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """The values of the sampling fields that a request omits. The defaults are OpenAI's."""

    temperature: Temperature = 1.0
    """The sampling temperature."""
    top_p: Probability = 1.0
    """The cumulative probability to sample from."""
    top_k: TopK = _NO_TOP_K
    """The number of candidate tokens."""
    min_p: Probability = 0.0
    """The minimum relative probability."""
    repetition_penalty: RepetitionPenalty = 1.0
    """The multiplicative repetition penalty."""
    frequency_penalty: Penalty = 0.0
    """The penalty for each occurrence."""
    presence_penalty: Penalty = 0.0
    """The penalty for any occurrence."""


DEFAULT_SAMPLING = Sampling()


def normalize_request(request: _JsonObject, sampling: Sampling) -> None:
    """Raise a `RequestError` with status 400 for fields that contradict each other."""
    _remove_empty_fields(request)
    _normalize_sampling(request, sampling)
    _normalize_tools(request)
    _normalize_response_format(request)
    _normalize_reasoning(request)
    has_results = False
    for message in request["messages"]:
        is_plain = len(message) == 2 and isinstance(message.get("content"), str)
        if not is_plain or message["role"] in _ROLE_ALIASES:
            _normalize_message(message)
            has_results |= "tool_call_id" in message
    if has_results:
        _align_results_with_calls(request["messages"])
    _normalize_last_message(request)


def _remove_empty_fields(request: _JsonObject) -> None:
    if stop := request.get("stop"):  # An empty sequence would match at once.
        request["stop"] = list(filter(None, [stop] if isinstance(stop, str) else stop))
    for name in _OMITTED_IF_FALSE.intersection(request):
        if not request[name]:
            del request[name]
    if "logprobs" not in request and request.pop("top_logprobs", 0):
        message = "`top_logprobs` requires `logprobs` to be true."
        raise create_invalid_request_error(message, "top_logprobs")
    if "max_completion_tokens" in request:
        request["max_tokens"] = request.pop("max_completion_tokens")


def _normalize_sampling(request: _JsonObject, sampling: Sampling) -> None:
    if "repeat_penalty" in request:
        request.setdefault("repetition_penalty", request.pop("repeat_penalty"))
    for name, value in msgspec.structs.asdict(sampling).items():
        request.setdefault(name, value)
    if request["top_p"] == 0:  # It selects the most likely token, but vLLM refuses it.
        request.update(temperature=0.0, top_p=1.0)
    request["top_k"] = request["top_k"] or _NO_TOP_K
    if request.get("typical_p") == 1:
        del request["typical_p"]


def _normalize_tools(request: _JsonObject) -> None:
    if "tools" not in request:
        request.pop("parallel_tool_calls", None)
        if request.pop("tool_choice", "none") not in ("auto", "none"):
            message = "`tool_choice` demands a call without `tools`."
            raise create_invalid_request_error(message, "tools")
    elif isinstance(choice := request.setdefault("tool_choice", "auto"), dict):
        name = choice["function"]["name"]
        if all(tool["function"]["name"] != name for tool in request["tools"]):
            message = f"`tool_choice` names {name!r}, which is not in `tools`."
            raise create_invalid_request_error(message, "tool_choice")


def _normalize_response_format(request: _JsonObject) -> None:
    match request.get("response_format"):
        case None:
            pass
        case {"type": "text"}:
            del request["response_format"]
        case {"type": "json_schema", "json_schema": settings}:
            settings.setdefault("schema", {"type": "object"})
            settings["name"] = settings.get("name") or "response"
        case _:
            request["response_format"] = {"type": "json_object"}


def _normalize_reasoning(request: _JsonObject) -> None:
    """Set both switches that chat templates read. A switch overrides a contradictory level."""
    variables = request.pop("chat_template_kwargs", {})
    effort = request.pop("reasoning_effort", variables.get("reasoning_effort"))
    has_effort = effort != "none" if effort else None
    is_enabled = variables.get("enable_thinking", variables.get("thinking", has_effort))
    if is_enabled is not None:
        request["chat_template_kwargs"] = {"enable_thinking": is_enabled, "thinking": is_enabled}
        if has_effort == is_enabled:
            request["reasoning_effort"] = effort


def _normalize_message(message: _JsonObject) -> None:
    """Move the text of `message` into the fields that every chat template reads."""
    message["role"] = _ROLE_ALIASES.get(message["role"], message["role"])
    refusal = message.pop("refusal", None)
    content = message.get("content") or refusal
    for name in [name for name, value in message.items() if not value]:
        del message[name]
    if reasoning := message.get("reasoning") or message.get("reasoning_content"):
        message["reasoning"] = message["reasoning_content"] = reasoning
    for call in message.get("tool_calls", ()):
        call["function"]["arguments"] = _normalize_arguments(call["function"]["arguments"])
    if isinstance(content, list):
        content = _normalize_parts(content)
    message["content"] = content or (None if "tool_calls" in message else "")


def _normalize_parts(parts: list[_JsonObject]) -> str | list[_JsonObject]:
    parts = [{"type": "text", "text": p["refusal"]} if "refusal" in p else p for p in parts]
    if all(part["type"] == "text" for part in parts):
        return "\n".join(part["text"] for part in parts)
    return parts


def _normalize_arguments(arguments: str | _JsonObject) -> str:
    """Return JSON. Engines refuse other arguments, such as those that a token limit has ended."""
    if isinstance(arguments, str) and arguments:
        try:
            msgspec.json.decode(arguments, type=msgspec.Raw)
        except (ValueError, RecursionError):
            arguments = {"incomplete_arguments": arguments}
        else:
            return arguments
    return msgspec.json.encode(arguments or {}).decode()


def _align_results_with_calls(messages: list[_JsonObject]) -> None:
    """Put results and calls in one order, because most chat templates render no IDs.

    Consecutive results take the order of their calls. A message's calls then take the order of
    their results, which matters if one is late or missing.
    """
    calls_by_id: dict[object, list[tuple[int, _JsonObject]]] = {}
    """The unanswered calls of the newest message that has each ID, and their positions."""
    call_positions, result_positions = itertools.count(), dict[int, int]()
    ordered_messages: list[_JsonObject] = []
    for is_result, group in itertools.groupby(messages, lambda one: one["role"] == "tool"):
        run = list(group)
        if is_result:
            pairs = [
                (unanswered.pop(0), one)
                for one in run
                if (unanswered := calls_by_id.get(one.get("tool_call_id")))
            ]
            if len(pairs) == len(run):
                pairs.sort(key=lambda pair: pair[0][0])
                run = [one for _, one in pairs]
                for (_, call), _ in pairs:
                    result_positions[id(call)] = len(result_positions)
        for calls in (message.get("tool_calls", ()) for message in run):
            calls_by_id |= {call["id"]: [] for call in calls if call.get("id")}
            for call in filter(lambda call: call.get("id"), calls):
                calls_by_id[call["id"]].append((next(call_positions), call))
        ordered_messages += run
    messages[:] = ordered_messages
    for calls in filter(None, (message.get("tool_calls") for message in messages)):
        calls.sort(key=lambda call: result_positions.get(id(call), math.inf))


def _normalize_last_message(request: _JsonObject) -> None:
    """Make the last message the assistant's if and only if the answer continues it.

    After such a message, some engines start a new answer and others continue it. An empty message
    of the user makes all of them start a new one. It also separates a prefill from an answer
    before it, which llama-server would refuse.
    """
    messages = request["messages"]
    can_continue = messages[-1]["role"] == "assistant" and "tool_calls" not in messages[-1]
    is_prefill = request.pop("continue_final_message", None)
    if is_prefill is None:
        is_prefill = can_continue and not request.get("add_generation_prompt")
    if request.pop("add_generation_prompt", not is_prefill) == is_prefill:
        advice = "It must be the opposite of `continue_final_message`."
        raise create_unsupported_error("add_generation_prompt", advice)
    if is_prefill and not can_continue:
        message = (
            "`continue_final_message` requires a last message of the assistant, without tool calls."
        )
        raise create_invalid_request_error(message, "continue_final_message")
    while messages and messages[-1] == {"role": "assistant", "content": ""}:
        messages.pop()
        is_prefill = False
    if is_prefill:
        if len(messages) > 1 and messages[-2]["role"] == "assistant":
            messages.insert(-1, {"role": "user", "content": ""})
        request.update(continue_final_message=True, add_generation_prompt=False)
    elif not messages or messages[-1]["role"] == "assistant":
        messages.append({"role": "user", "content": ""})
