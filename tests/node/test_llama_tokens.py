"""Log probabilities that llama-server omits. The steps are those of b9222 with SmolLM2."""

from tests.support.engine_calls import STREAM_HEAD, adapt_request, encode_stream, read_recording
from tests.support.expected_failures import expect_failure


def build_step(token_count, token, content, own_text=None):
    """`own_text` is the last token's, if `token` includes earlier ones."""
    entry = {"id": 1, "token": token, "bytes": list(token.encode()), "logprob": -1}
    entry["top_logprobs"] = [entry | {"bytes": list(own_text or token.encode())}]
    choice = {"delta": {"content": content}, "logprobs": {"content": [entry]}}
    return {"choices": [choice], "timings": {"predicted_n": token_count}}


def list_logprobs(*steps):
    _, decoder = adapt_request("llama-server", logprobs=True)
    chunks = decoder.decode_chunks(encode_stream(*steps, end=b"").removeprefix(STREAM_HEAD))
    entries = [entry for chunk in chunks for entry in chunk["choices"][0]["logprobs"]["content"]]
    assert all(entry["top_logprobs"] == [] for entry in entries)
    return [(entry["token"], entry["logprob"]) for entry in entries]


def test_character_of_several_tokens_has_no_wrong_logprob():
    steps = build_step(2, "你", "你", own_text=b"\xa0"), build_step(4, " é", " é")
    assert list_logprobs(*steps) == [("你", -9999), (" é", -1)]


def test_logprobs_spell_content_that_the_parser_withheld():
    steps = build_step(1, " <", " "), build_step(6, " tag", "<tool_call> tag")
    assert list_logprobs(*steps) == [(" <", -1), ("tool_call>", -9999), (" tag", -1)]


@expect_failure("K299: llama-server omits some entries")
def test_logprobs_have_an_entry_for_each_token():
    _, decoder = adapt_request("llama-server", logprobs=True)
    *chunks, last, _ = decoder.decode_chunks(read_recording("llama_multibyte_logprobs.sse"))
    entries = [chunk["choices"][0].get("logprobs") for chunk in chunks]
    entry_count = sum(len(logprobs["content"]) for logprobs in entries if logprobs)
    assert entry_count == last["usage"]["completion_tokens"]
