"""llama-server runs nothing for a prompt of 0 tokens, and keeps the slot's previous state."""

import contextlib

import pytest

from hearthline.node.engines.chunks import EngineError
from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import (
    adapt_request,
    build_request,
    create_llama_adapter,
    encode_stream,
    run_request,
)

EMPTY_PREFILL = {"role": "assistant", "content": ""}
EMPTY_MESSAGES = pytest.mark.parametrize(
    "message",
    # A template without role markers renders the second as no token too.
    [EMPTY_PREFILL, {"role": "user", "content": ""}],
    ids=["assistant", "user"],
)


@EMPTY_MESSAGES
def test_empty_prompt_does_not_unlock_the_cache(message):
    adapter = create_llama_adapter()
    for _ in range(4):
        with contextlib.suppress(EngineError):
            request = build_request(messages=[dict(message)], cache_salt="a")
            _, decoder = adapter.adapt_request(request)
            list(decoder.decode_chunks(b'data: {"choices": [{"finish_reason": "length"}]}\n\n'))
            decoder.close()
    assert not adapter.adapt_request(build_request(cache_salt="a"))[0]["cache_prompt"]


@EMPTY_MESSAGES
async def test_empty_prompt_reports_no_stale_usage(message):
    usage = {"prompt_tokens": 0, "completion_tokens": 41, "total_tokens": 41}
    stream = encode_stream(
        {"choices": [{"finish_reason": "length"}]}, {"choices": [], "usage": usage}
    )
    recorder = await run_request("llama-server", lambda _: stream, messages=[message])
    assert not recorder.finish
    assert recorder.failure[0] is StopReason.INVALID_REQUEST


@pytest.mark.parametrize("content", ["", None, []])
def test_empty_prefill_is_omitted(content):
    message = {"role": "user", "content": "Hi"}
    body, _ = adapt_request(
        "llama-server", messages=[message, EMPTY_PREFILL | {"content": content}]
    )
    assert body["messages"] == [message]


def test_finished_turn_before_an_empty_prefill_does_not_become_a_prefill():
    messages = [{"role": "assistant", "content": "Hi"}, dict(EMPTY_PREFILL)]
    assert adapt_request("llama-server", messages=messages)[0]["messages"][-1]["role"] == "user"
