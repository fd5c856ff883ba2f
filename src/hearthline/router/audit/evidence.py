"""What one answer shows about the home that gave it. journal/audits.md derives the limits."""

import itertools
import operator
import re
from collections.abc import Sequence
from typing import Any

import msgspec

from hearthline.protocol.events import Event, TokenCounts, get_message_text
from hearthline.protocol.normalization import DEFAULT_SAMPLING, Sampling
from hearthline.registry.models import Canary, Model

ENTRY_SCORE = 3
ROUTINE_SCORE = 2
FAIL_SCORE = -12
"""An examination adds canaries' scores until the sum reaches this, or one of the passing scores."""
SUSPECT_SCORE = -2
"""A busy GPU with this sum gets no new work until its examination ends."""
ANOMALY_SCORE = -4
"""Wrong text scores only -1, because rounding errors can cause it."""
CANARY_TOKENS = 32

_LONG_MATCH_LENGTH = 100
_MATCH_LENGTH = 50
"""Characters. Two honest engines diverge at the first token whose best candidates nearly tie."""
_MAX_SCORED_LENGTH = 1000
_COUNT_TOLERANCE = 1.15
_SPECIAL_TOKENS = 8
"""Allowance for the tokens without text around one message."""
_TEMPLATE_TOKENS = 300
"""Allowance for the system message that a chat template may add."""
_MIN_TIMED_TOKENS = 16
_PLAIN_FIELDS = frozenset(
    {"model", "messages", "cache_salt", "max_tokens", "seed", *Sampling.__struct_fields__}
)
_PENALTY_FIELDS = ("repetition_penalty", "frequency_penalty", "presence_penalty")
"""A penalty, or a field outside `_PLAIN_FIELDS`, adds tokens that a recount cannot see."""


class Answer(msgspec.Struct, frozen=True):
    request: dict[str, Any]
    text: str
    claimed_counts: TokenCounts
    duration_s: float
    """The time from the grant to the end, at the router.

    Delays can only make a home look slower.
    """


def extract_text(events: Sequence[Event]) -> str:
    """Return the reasoning and the content of sanitized `events`, in order."""
    texts = []
    for event in events:
        if isinstance(event, str):
            texts.append(event)
        else:
            choices = msgspec.json.decode(event.json)["choices"]
            texts += [get_message_text(choice["delta"]) for choice in choices]
    return "".join(texts)


def is_plain_request(request: dict[str, Any]) -> bool:
    """Return whether the token counts of `request` and its answer follow from their texts."""
    has_penalty = any(
        request.get(name) not in (None, getattr(DEFAULT_SAMPLING, name)) for name in _PENALTY_FIELDS
    )
    return (
        not has_penalty
        and request.keys() <= _PLAIN_FIELDS
        and all(
            len(message) == 2 and isinstance(message.get("content"), str)
            for message in request["messages"]
        )
    )


def score_text(canary: Canary, text: str) -> int:
    if canary.pattern:
        return ENTRY_SCORE if re.search(canary.pattern, text[:_MAX_SCORED_LENGTH]) else -1
    return max(_score_match(answer, text[:_MAX_SCORED_LENGTH]) for answer in canary.answers)


def has_diverged(canary: Canary, partial_text: str) -> bool:
    """Return whether no continuation of `partial_text` can pass."""
    if len(partial_text) < _MAX_SCORED_LENGTH:
        prefix = _remove_white_space(partial_text)
        if canary.pattern or any(
            _remove_white_space(text).startswith(prefix) for text in canary.answers
        ):
            return False
    return score_text(canary, partial_text) < 0


def _remove_white_space(text: str) -> str:
    """Remove all white space, because engines differ in what they keep around reasoning."""
    return "".join(text.split())


def _score_match(expected: str, actual: str) -> int:
    expected, actual = _remove_white_space(expected), _remove_white_space(actual)
    match_length = sum(itertools.takewhile(bool, map(operator.eq, expected, actual)))
    if match_length >= _LONG_MATCH_LENGTH:
        return 2
    return 1 if match_length >= min(len(expected), _MATCH_LENGTH) else -1


def find_anomaly(
    model: Model, answer: Answer, recount: TokenCounts, known_prompt_tokens: int | None = None
) -> str | None:
    """Return what is impossible about the counts or the speed of the `answer` to a plain request.

    `recount` has the tokens of the texts alone, or upper bounds on them.
    """
    request, claimed = answer.request, answer.claimed_counts
    overhead = _TEMPLATE_TOKENS + _SPECIAL_TOKENS * len(request["messages"])
    prompt_limit = _add_tolerance(known_prompt_tokens or recount.prompt_tokens + overhead)
    if claimed.prompt_tokens > prompt_limit:
        return f"claimed {claimed.prompt_tokens} prompt tokens, expected at most {prompt_limit}"
    limits = []
    if max_tokens := request.get("max_tokens"):
        limits.append(max_tokens + _SPECIAL_TOKENS)
    if "reasoning" not in (model.capabilities or ()):  # An engine may count unsent reasoning.
        limits.append(_add_tolerance(recount.completion_tokens))
    token_count = claimed.completion_tokens
    if limits and token_count > min(limits):
        return f"claimed {token_count} completion tokens, expected at most {min(limits)}"
    if token_count > max(_MIN_TIMED_TOKENS, model.max_tokens_per_s * answer.duration_s):
        return (
            f"sent {token_count} tokens in {1000 * answer.duration_s:.1f} ms, "
            f"above max_tokens_per_s of {model.max_tokens_per_s:g}"
        )
    return None


def _add_tolerance(token_count: int) -> int:
    return int(_COUNT_TOLERANCE * token_count) + _SPECIAL_TOKENS
