import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.events import Chunk
from hearthline.protocol.framing import MAX_FRAME_BYTES, FrameDecoder, encode_frame
from hearthline.protocol.messages import Events, GpuState, Grant, Ping, Pull

seeded = settings(derandomize=True, max_examples=200, deadline=None)
handles = st.integers(0, 2**40)
events = st.lists(st.text() | st.builds(Chunk, st.binary()), max_size=4)
messages = st.one_of(
    st.builds(Ping, handles),
    st.builds(Events, handles, handles, events),
    st.builds(Grant, handles, st.text(), handles, st.binary(), st.booleans()),
    st.builds(Pull, handles, st.just(40), st.just(0), st.just([GpuState(1, 8, 0, 3000, 90)])),
)


def decode_all(*pieces):
    decoder = FrameDecoder()
    return [message for piece in pieces for message in decoder.decode_messages(piece)]


def frame_payload(value):
    payload = msgspec.msgpack.encode(value)
    return len(payload).to_bytes(4, "big") + payload


@seeded
@given(st.lists(messages, max_size=5), st.integers(1, 50))
def test_messages_survive_any_segmentation(sent, segment_size):
    data = b"".join(map(encode_frame, sent))
    segments = [data[i : i + segment_size] for i in range(0, len(data), segment_size)]
    assert decode_all(*segments) == sent


@seeded
@given(messages, st.data())
def test_corrupt_frame_gives_a_valid_message_or_a_protocol_error(message, data):
    frame = bytearray(encode_frame(message))
    for _ in range(data.draw(st.integers(1, 3))):
        frame[data.draw(st.integers(0, len(frame) - 1))] = data.draw(st.integers(0, 255))
    try:
        decoded = decode_all(bytes(frame))
    except ProtocolError as error:
        assert "frame" in str(error)
    else:
        assert decode_all(*map(encode_frame, decoded)) == decoded


def test_oversized_frame_is_refused_from_its_header():
    with pytest.raises(ProtocolError, match=f"limit is {MAX_FRAME_BYTES}"):
        decode_all((MAX_FRAME_BYTES + 1).to_bytes(4, "big"))


def test_deeply_nested_trailing_field_is_refused():
    payload = b"\x93\x05\x01" + b"\x91" * 100_000 + b"\x01"
    with pytest.raises(ProtocolError, match="invalid frame"):
        decode_all(len(payload).to_bytes(4, "big") + payload)


def test_state_outside_its_range_is_refused():
    with pytest.raises(ProtocolError, match="invalid frame"):
        decode_all(frame_payload([6, 1, [[0, 8, 0, 0, 90]]]))


def test_trailing_fields_of_a_newer_peer_are_ignored():
    fields = msgspec.to_builtins(Ping(7))
    assert decode_all(frame_payload([*fields, "added later"])) == [Ping(7)]


def test_ping_of_an_older_router_has_no_tenant_counts():
    assert decode_all(frame_payload([5, 7])) == [Ping(7)]
