"""The router's lower bound on a prompt's tokens assumes at most 12 letters in a token."""

from tests.support.router_parts import check_messages
from tests.support.simulation.requests import expect_failure


@expect_failure("K147: the router has no tokenizer")
def test_prompt_that_repeats_a_long_token_is_left_to_the_engine():
    assert check_messages({"role": "user", "content": " responsibilities" * 15_000}) is None
