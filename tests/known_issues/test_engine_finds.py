"""The agent's part of bugs that were found on real engines."""

import pytest

from hearthline.node.kinds.json_schema import SchemaChecker
from hearthline.protocol.messages import StopReason
from hearthline.testbed.scenario import Metro
from tests.simulator.test_bills import (
    OWNER_ROUTER,
    count_received_tokens,
    run_and_read_bills,
    submit,
)
from tests.support.engine_calls import adapt_request, read_recording
from tests.support.failed_answers import fail_answers
from tests.support.simulator import METRO, create_cluster


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K289: a stream that stalls on every attempt is free"
)
def test_stream_that_stalls_after_output_is_not_free(monkeypatch):
    """Injects the suspected cause, which is not confirmed on llama-server."""
    cluster, records = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),)), []
    fail_answers(monkeypatch, StopReason.ENGINE_FAILED, lambda index: True)

    async def run_script():
        records.append(await submit(cluster, OWNER_ROUTER))

    bills, _ = run_and_read_bills(cluster, run_script)
    assert bills[records[0].request_id][1] == count_received_tokens(records[0])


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
