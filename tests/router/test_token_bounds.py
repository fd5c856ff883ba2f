"""The router refuses only a prompt that certainly exceeds the context."""

import pytest

from tests.support.router_parts import check_messages

RUSSIAN = "Правительство рассматривает предложения по изменению законодательства. "


@pytest.mark.parametrize(
    "text",
    [
        RUSSIAN * 900,
        "123456789," * 3500,
        " " * 200_000,
        "-" * 200_000,
        " responsibilities" * 15_000,
    ],
    ids=["russian", "digits", "spaces", "dashes", "long token"],
)
def test_prompt_with_a_high_estimate_is_left_to_the_engine(text):
    assert check_messages({"role": "user", "content": text}) is None


def test_reasoning_that_a_template_may_drop_is_not_counted():
    answer = {"role": "assistant", "content": "a", "reasoning": "word " * 50_000}
    assert check_messages(answer, {"role": "user", "content": "a"}) is None


@pytest.mark.parametrize(
    "text",
    [RUSSIAN * 3000, "word " * 30_000],
    ids=["russian", "words"],
)
def test_prompt_that_cannot_fit_is_refused(text):
    parts = [{"type": "text", "text": text}]
    assert check_messages({"role": "user", "content": parts}).code == "context_length_exceeded"
