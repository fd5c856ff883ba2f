"""The agent's part of bugs that were found on real engines."""

import pytest

from hearthline.node.kinds.json_schema import SchemaChecker
from tests.support.engine_calls import adapt_request, read_recording


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K324: no `pattern` is checked")
def test_value_of_one_alternatives_grammar_does_not_pass_as_an_alternative_with_a_pattern():
    first = {"properties": {"amount": {"maximum": 1}}}
    second = {"properties": {"code": {"pattern": "^a$"}}}
    assert SchemaChecker({"anyOf": [first, second]}).find_violation({"amount": 2, "code": "b"})


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="K299: llama-server omits some entries",
)
def test_logprobs_have_an_entry_for_each_token():
    _, decoder = adapt_request("llama-server", logprobs=True)
    *chunks, last, _ = decoder.decode_chunks(read_recording("llama_multibyte_logprobs.sse"))
    entries = [chunk["choices"][0].get("logprobs") for chunk in chunks]
    entry_count = sum(len(logprobs["content"]) for logprobs in entries if logprobs)
    assert entry_count == last["usage"]["completion_tokens"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K328: the model never sees `name`")
def test_name_of_a_user_reaches_ollama():
    body, _ = adapt_request("ollama", messages=[{"role": "user", "name": "Ann", "content": "Hi"}])
    assert "Ann" in str(body)
