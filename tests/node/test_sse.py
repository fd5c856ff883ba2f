"""The SSE decoder and the chunk translator on generated input."""

import json

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.node.engines.chunks import ChunkTranslator, EngineError
from hearthline.node.engines.sse import SseDecoder
from hearthline.node.output import Output, OutputTooLargeError
from hearthline.protocol.events import MAX_OUTPUT_BYTES, Chunk, ChunkSanitizer
from tests.support.expected_failures import expect_failure

FUZZ = settings(derandomize=True, max_examples=200, deadline=None, database=None)
READ_SIZES = st.lists(st.integers(1, 9), min_size=1, max_size=5)
LINE = st.text(st.characters(codec="utf-8", exclude_characters="\r\n"), max_size=8)
VALUE = st.sampled_from([None, "", "text", "stop", 0, 1.5, True, [], [1], {}, {"code": 400}])


def decode_in_pieces(stream, read_sizes):
    decoder, payloads, offset = SseDecoder(), [], 0
    while offset < len(stream):
        for size in read_sizes:
            if piece := stream[offset : offset + size]:
                payloads += decoder.decode_payloads(piece)
            offset += size
    return payloads


@FUZZ
@given(
    st.lists(st.lists(LINE, min_size=1, max_size=3), max_size=4),
    st.sampled_from(["\n", "\r\n", "\r"]),
    READ_SIZES,
)
def test_events_survive_any_line_ending_and_split(events, line_end, read_sizes):
    lines = []
    for data_lines in events:
        lines += [": comment", "", "event: message", *(f"data: {line}" for line in data_lines), ""]
    stream = "".join(line + line_end for line in lines).encode()
    expected = ["\n".join(data_lines).encode() for data_lines in events]
    assert decode_in_pieces(stream, read_sizes) == expected


@FUZZ
@given(st.lists(st.sampled_from([b"data:", b" ", b"\r", b"\n", b"x", b"\xff", b":"])), READ_SIZES)
def test_splits_never_change_what_arbitrary_bytes_decode_to(fragments, read_sizes):
    stream = b"".join(fragments)
    assert decode_in_pieces(stream, read_sizes) == decode_in_pieces(stream, [len(stream) + 1])


@pytest.mark.parametrize("piece", [b"x" * 65_536, b"data: " + b"x" * 65_536 + b"\n"], ids=len)
def test_endless_event_is_refused(piece):
    decoder = SseDecoder()
    with pytest.raises(OutputTooLargeError):
        for _ in range(MAX_OUTPUT_BYTES // 65_536 + 1):
            decoder.decode_payloads(piece)


def build_objects(**fields):
    return st.fixed_dictionaries({}, optional=fields)


DELTA = build_objects(role=st.just("assistant"), content=VALUE, tool_calls=VALUE)
CHOICE = build_objects(delta=DELTA | VALUE, finish_reason=VALUE, logprobs=VALUE)
CHUNK = build_objects(
    choices=st.lists(CHOICE, max_size=2) | VALUE, id=VALUE, usage=VALUE, hearthline=VALUE, x=VALUE
)


class OutputListener(Output):
    def handle_text(self, text, token_count):
        self.add_text(text)

    def handle_chunk(self, chunk):
        self.add_chunk(chunk)

    def handle_finish(self, chunk, usage):
        self.add_chunk(chunk)


@FUZZ
@given(st.lists(CHUNK, max_size=4))
def test_any_chunks_give_an_engine_error_or_events_that_a_router_accepts(chunks):
    output = OutputListener()
    translator = ChunkTranslator(output)
    try:
        for chunk in [*chunks, {"choices": [{"finish_reason": "stop"}]}]:
            translator.translate_chunk(json.loads(json.dumps(chunk)))
    except EngineError:
        return
    translator.finish_stream()
    for index, event in enumerate(output.events):
        if isinstance(event, Chunk):
            ChunkSanitizer().sanitize_chunk(event, is_last=index == len(output.events) - 1)
        assert (isinstance(event, Chunk) and b'"role"' in event.json) == (index == 0)


@expect_failure("K226: it equals a repeated name")
def test_calls_of_one_function_without_index_and_id_stay_separate():
    calls = [{"function": {"name": "get_time", "arguments": ""}}] * 2
    raw = json.dumps({"choices": [{"delta": {"tool_calls": calls}}]}).encode()
    chunk = json.loads(ChunkSanitizer().sanitize_chunk(Chunk(raw), is_last=False).json)
    assert [call["index"] for call in chunk["choices"][0]["delta"]["tool_calls"]] == [0, 1]
