"""The scores of canaries, and the recounts of tokens."""

import asyncio

import pytest
from msgspec.structs import replace
from tokenizers import Tokenizer, models, pre_tokenizers

from hearthline.protocol.events import TokenCounts
from hearthline.registry.models import Canary, Model
from hearthline.router.audit.evidence import find_anomaly, has_diverged, score_text
from hearthline.router.audit.examiner import recount_answer
from hearthline.router.requests.token_counter import TokenCounter
from tests.support.router_parts import ANSWER, RECOUNT, REQUEST


@pytest.mark.parametrize(
    ("text", "expected_score"),
    [("a " * 100 + "z", 2), ("\n" + "b" * 50 + "z" * 70, 1), ("a" * 49 + "z" * 70, -1), ("", -1)],
)
def test_score_follows_the_longest_prefix_shared_with_any_recorded_answer(text, expected_score):
    canary = Canary("prompt", ("a" * 120, "b" * 120))
    assert score_text(canary, text) == expected_score
    is_cut_short = any(has_diverged(canary, text[:end]) for end in range(len(text)))
    assert is_cut_short == (expected_score < 0 and bool(text))


@pytest.mark.parametrize(
    ("changes", "expected_text"),
    [
        ({"claimed_counts": TokenCounts(2000, 101)}, "2000 prompt tokens"),
        ({"claimed_counts": TokenCounts(1030, 130)}, "130 completion tokens"),
        ({"request": REQUEST | {"max_tokens": 20}}, "at most 28"),
        ({"duration_s": 0.01}, "101 tokens in 10.0 ms"),
    ],
)
def test_impossible_count_or_rate_is_named(changes, expected_text):
    assert find_anomaly(Model(), ANSWER, RECOUNT) is None
    assert expected_text in find_anomaly(Model(), replace(ANSWER, **changes), RECOUNT)


def test_reasoning_model_may_count_tokens_that_it_does_not_send():
    answer = replace(ANSWER, claimed_counts=TokenCounts(1030, 700))
    assert find_anomaly(Model(capabilities=("reasoning",)), answer, RECOUNT) is None


async def test_worker_recounts_tokens_and_an_absent_tokenizer_gives_upper_bounds(tmp_path):
    tokenizer = Tokenizer(models.WordLevel({"word": 0}, unk_token="word"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.save(path := str(tmp_path / "tokenizer.json"))
    counter = TokenCounter()
    try:
        assert await recount_answer(counter, f"{path}.absent", ANSWER) == TokenCounts(5000, 500)
        assert await recount_answer(counter, path, ANSWER) == RECOUNT
        assert set(counter.failed_paths) == {f"{path}.absent"}
    finally:
        counter.close()
        await asyncio.sleep(0.05)
