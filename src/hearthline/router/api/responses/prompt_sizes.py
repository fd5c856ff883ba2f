"""`POST /v1/responses/input_tokens` and `truncation: "auto"`. See journal/prompt-sizes.md."""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Iterator

import msgspec

from hearthline.journal.records import Outcome, Prompt, Work
from hearthline.protocol.capabilities import extract_features
from hearthline.protocol.errors import RequestError
from hearthline.protocol.image_sizes import list_pixel_counts
from hearthline.protocol.validation import create_unsupported_error
from hearthline.registry.models import Model
from hearthline.router.api.calls import Call
from hearthline.router.api.errors import TOKENIZER_UNAVAILABLE
from hearthline.router.api.parsing import ParsedRequest, build_engine_request
from hearthline.router.api.responses.tools import JsonObject
from hearthline.router.api.submissions import IMAGE_HEADER_LENGTH
from hearthline.router.catalogue import Catalogue
from hearthline.router.placement.media_sizes import MAX_ESTIMATE_RATIO, count_text_tokens
from hearthline.router.placement.prompts import MEDIA_TOKENS, build_prompt, estimate_text_tokens
from hearthline.router.requests.recount import count_marker_tokens
from hearthline.router.requests.token_counter import TokenCounter

COUNT_TIMEOUT_S = 5.0
"""The timeout of a count, with the start of the counter's process and the tokenizer's load."""

_TOKENIZER_BYTE_COST_S = 100e-9
_STEP_COUNT = 4
"""A truncation removes multiples of this fraction of the prompt's limit."""
_ANSWER_SHARE = 1 / 8
"""The share of the context left for the answer to a request without `max_output_tokens`."""
_MAX_ANSWER_SHARE = 1 / 2


class PromptSizes:
    """Counts a prompt's tokens, and truncates it to the context.

    Each feature has its own process, so that a large count delays no stream and no bill.
    """

    def __init__(self, catalogue: Catalogue) -> None:
        self._catalogue = catalogue
        self._query_counter = TokenCounter()
        self._truncation_counter = TokenCounter()

    def close(self) -> None:
        self._query_counter.close()
        self._truncation_counter.close()

    async def count_input_tokens(self, call: Call, parsed: ParsedRequest) -> int:
        model = self._catalogue.get_model(parsed.options.model)
        request = call.run_parser(lambda: build_engine_request(parsed.chat_fields, model))
        count = await _count_prompt(self._query_counter, call, model, request)
        if isinstance(count, str):
            advice = f"Its tokens cannot be counted, because {count}."
            raise create_unsupported_error("input", advice)
        return count

    async def truncate_messages(self, call: Call, parsed: ParsedRequest) -> None:
        """Remove the oldest messages of `parsed`, until its prompt and its answer fit."""
        model, fields = self._catalogue.get_model(parsed.options.model), parsed.chat_fields
        if not (context_tokens := self._catalogue.get_truncation_tokens(parsed.options.model)):
            return
        answer_tokens = fields.get("max_tokens") or _ANSWER_SHARE * context_tokens
        limit = context_tokens - int(min(answer_tokens, _MAX_ANSWER_SHARE * context_tokens))
        if await self._check_fit(call, model, fields, limit):
            return
        messages = fields["messages"]
        starts = call.run_parser(lambda: list(list_start_indexes(messages, limit / _STEP_COUNT)))
        low, high = 0, len(starts) - 1
        while low < high:
            middle = (low + high) // 2
            candidate = fields | {"messages": select_messages(messages, starts[middle])}
            if await self._check_fit(call, model, candidate, limit):
                high = middle
            else:
                low = middle + 1
        fields["messages"] = select_messages(messages, starts[low])

    def record_outcome(self, prompt: Prompt, min_pixel_count: int, outcome: Outcome) -> bool:
        """Learn the size of the media of a truncated `prompt`, which another metro may have run.

        Return whether it has overflowed, after which the next truncation drops more.
        """
        info, sizes = outcome.info, self._catalogue.media_sizes
        if outcome.usage:
            prompt_tokens = msgspec.json.decode(outcome.usage).get("prompt_tokens", 0)
            sizes.record_count(Work(info, prompt), prompt_tokens)
            if min_pixel_count:
                sizes.record_small_images(Work(info, prompt), prompt_tokens, min_pixel_count)
        if not (outcome.failure and outcome.failure.code == "context_length_exceeded"):
            return False
        with contextlib.suppress(RequestError):  # The model may have been removed.
            if context_tokens := self._catalogue.get_truncation_tokens(info.model):
                sizes.record_overflow(Work(info, prompt), context_tokens)
                return True
        return False

    async def _check_fit(self, call: Call, model: Model, fields: JsonObject, limit: int) -> bool:
        """Return whether the prompt has at most `limit` tokens.

        Without an exact count, assume the highest that the estimate allows.
        """
        request = call.run_parser(lambda: build_engine_request(fields, model))
        prompt = call.run_parser(lambda: build_prompt("", request, msgspec.json.encode(request)))
        marker_tokens = count_marker_tokens(prompt)
        if count_text_tokens(prompt) > MAX_ESTIMATE_RATIO * limit:
            return False
        if not prompt.features.media_count and len(prompt.body) + marker_tokens <= limit:
            return True  # A token has at least one byte.
        count = await _count_prompt(self._truncation_counter, call, model, request)
        if isinstance(count, str):
            name = self._catalogue.resolve_alias(request["model"])
            _, max_pixel_count = call.run_parser(lambda: measure_images(request["messages"]))
            sizes = self._catalogue.media_sizes
            count = sizes.estimate_max_tokens(call.tenant, name, prompt, max_pixel_count)
            count += marker_tokens
        return count <= limit


def measure_images(messages: list[JsonObject]) -> tuple[int, float]:
    """Return the least and the most pixels that a part of the media can have."""
    counts = list_pixel_counts(messages, IMAGE_HEADER_LENGTH)
    return (min(counts), max(counts)) if counts and all(counts) else (0, math.inf)


def list_start_indexes(messages: list[JsonObject], step_tokens: float) -> Iterator[int]:
    """Yield the indexes at which a truncated conversation may start, `step_tokens` apart.

    All but the last stay the same as the conversation grows, so its prefix stays cached.
    A tool's result is never separated from its call.
    """
    sizes = map(_estimate_message_tokens, messages)
    next_offset, last_index, can_start = step_tokens, 0, _find_possible_starts(messages)
    for index, offset in enumerate(itertools.accumulate(sizes, initial=0)):
        if index < len(messages) and can_start[index]:
            last_index = index
            if offset >= next_offset:
                next_offset = offset + step_tokens
                yield index
    yield last_index


def _estimate_message_tokens(message: JsonObject) -> int:
    """A small image has more tokens than its encoding would have as text."""
    parts = content if isinstance(content := message.get("content"), list) else ()
    media_tokens = MEDIA_TOKENS * sum(part.get("type") != "text" for part in parts)
    return media_tokens + estimate_text_tokens(msgspec.json.encode(message).decode())


def _find_possible_starts(messages: list[JsonObject]) -> list[bool]:
    """Return for each message whether every later result has its call from there on."""
    call_ids = {call["id"] for each in messages for call in each.get("tool_calls", ())}
    can_start, open_ids = [], set()
    for message in reversed(messages):
        if message.get("tool_call_id") in call_ids:
            open_ids.add(message["tool_call_id"])
        open_ids -= {call["id"] for call in message.get("tool_calls", ())}
        can_start.append(not open_ids and message["role"] != "tool")
    return can_start[::-1]


def select_messages(messages: list[JsonObject], start: int) -> list[JsonObject]:
    """Return `messages[start:]`, after the system message and the question that they answer."""
    earlier = messages[:start]
    instructions = [each for each in earlier if each["role"] == "system"]
    is_question = messages[start]["role"] == "user"
    questions = [] if is_question else [each for each in earlier if each["role"] == "user"]
    return [*instructions, *questions[-1:], *messages[start:]]


async def _count_prompt(
    counter: TokenCounter, call: Call, model: Model, request: JsonObject
) -> int | str:
    """Return the tokens of `request`, or the reason why they cannot be counted."""
    if not model.tokenizer_path:
        return "the catalogue has no tokenizer for the model"
    if extract_features(request).media_count:
        return "the size of an image depends on the engine"
    encoded = msgspec.json.encode(request)
    call.charge_time(estimated_s := len(encoded) * _TOKENIZER_BYTE_COST_S)

    def charge_excess(cpu_s: float) -> None:
        call.charge_time(max(0.0, cpu_s - estimated_s))

    try:
        async with asyncio.timeout(COUNT_TIMEOUT_S):
            count = await counter.count_prompt(
                model.tokenizer_path, encoded, call.tenant, charge_excess
            )
    except TimeoutError:
        count = None
    if count is None:
        raise RequestError(TOKENIZER_UNAVAILABLE)
    return count
