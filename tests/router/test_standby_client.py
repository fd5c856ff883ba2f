"""What a router tells a standby that reads late, or restarts."""

import asyncio
import contextlib
import mmap
import os
import random
import socket
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hearthline.protocol.batching import Batcher
from hearthline.router.api.channel import Channel
from hearthline.router.api.event_stream import EventStream
from hearthline.router.api.response import ResponseWriter
from hearthline.router.api.standby import StandbyClient
from hearthline.router.failures import DRAINING
from hearthline.router.requests.interfaces import Cursor
from hearthline.runtime import Runtime
from hearthline.standby.table import (
    HEARTBEAT,
    SLOT_BYTES,
    SLOT_INDEX,
    ResumeCall,
    SlotWriter,
    decode_slot,
    open_socket_address,
)


class FakeChannel:
    is_closing = False

    def __init__(self):
        self.socket = socket.socket()
        self.name = str(os.fstat(self.socket.fileno()).st_ino)


class FakeStandby:
    def __init__(self, listener):
        self.connection = listener.accept()[0]
        self.table = socket.recv_fds(self.connection, 100, 1)[1][0]
        self.connection.setblocking(False)
        self.names = {}

    def read_packets(self):
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, descriptors, _, _ = socket.recv_fds(self.connection, 100, 1)
                self.names.pop(index := SLOT_INDEX.unpack(packet)[0], None)
                for descriptor in descriptors:
                    self.names[index] = str(os.fstat(descriptor).st_ino)
                    os.close(descriptor)

    def list_streams(self):
        """Return the name of each socket that it would resume, with the stream's path."""
        slots = {i: os.pread(self.table, SLOT_BYTES, i * SLOT_BYTES) for i in self.names}
        streams = {self.names[index]: decode_slot(slot, 1) for index, slot in slots.items()}
        return {name: stream[0].path for name, stream in streams.items() if stream}

    def close(self):
        self.connection.close()
        os.close(self.table)


@pytest.mark.parametrize("seed", range(5))
def test_socket_is_never_paired_with_another_connections_stream(tmp_path, seed):
    rng, path, channels = random.Random(seed), tmp_path / "standby.sock", []
    with socket.socket(type=socket.SOCK_SEQPACKET, family=socket.AF_UNIX) as listener:
        with open_socket_address(path) as address:
            listener.bind(address)
        listener.listen()
        client = StandbyClient(path, "127.0.0.1:1", 1000)
        for _ in range(3):
            client.maintain_connection()
            with contextlib.closing(FakeStandby(listener)) as standby:
                # Without reads, the socket's buffer fills after a few hundred packets.
                for _ in range(rng.choice([20, 700])):
                    if channels and rng.random() < 0.48:
                        client.release_channel(
                            channel := channels.pop(rng.randrange(len(channels)))
                        )
                        channel.socket.close()
                    else:
                        channels.append(channel := FakeChannel())
                        call = ResumeCall(channel.name, {}, -1, None, True)
                        client.protect_stream(channel, call).record_write(1, b"", 0)
                for _ in range(5):
                    standby.read_packets()
                    assert all(name == path for name, path in standby.list_streams().items())
                    client.maintain_connection()
                assert set(standby.names.values()) == {channel.name for channel in channels}
    client.maintain_connection()
    for channel in channels:
        channel.socket.close()


async def test_each_checkpoint_precedes_its_write():
    table, offsets = mmap.mmap(-1, SLOT_BYTES), []
    (slot := SlotWriter(table, 0)).start_stream(ResumeCall("/", {}, -1, None, True))
    channel = SimpleNamespace(
        written_bytes=0, is_closing=False, is_congested=False, has_batched_output=False
    )

    def write(data):
        channel.written_bytes += len(data)
        offsets.append(decode_slot(table[:], channel.written_bytes)[1].frame_bytes)

    channel.write = write
    gate = Mock(encode_response=lambda call, head, *_: head, service=Mock(is_draining=False))
    writer = ResponseWriter(channel, gate, Mock(head=Mock(is_keep_alive=True)))
    renderer = Mock(render_start=lambda: b"a\n\n", render_events=lambda *_: b"bc\n\n")
    renderer.partial_token_count = None
    stream = EventStream(writer, {}, renderer, Cursor(attempt=1), Runtime(), slot)
    stream.write_events(1, 0, ["token"])
    stream.close()
    assert offsets == [0, 3, 7]


async def test_batched_writes_keep_the_checkpoint_of_the_last_sent_one():
    """K2201."""

    class BatchingChannel(Channel):
        handle_input = handle_input_end = hold_backlog = handle_all_acknowledged = Mock()
        handle_end = record_acknowledgement = is_reset_by_client = Mock()

    table, sent, batcher = mmap.mmap(-1, SLOT_BYTES), bytearray(), Batcher()
    (slot := SlotWriter(table, 0)).start_stream(ResumeCall("/", {}, -1, None, True))
    channel = BatchingChannel(None, batcher)
    channel._transport = SimpleNamespace(is_closing=lambda: False, write=sent.extend)
    gate = Mock(encode_response=lambda call, head, *_: head, service=Mock(is_draining=False))
    writer = ResponseWriter(channel, gate, Mock(head=Mock(is_keep_alive=True)))
    renderer = Mock(render_start=lambda: b"a\n\n", render_events=lambda *_: b"bc\n\n")
    renderer.partial_token_count = None
    stream = EventStream(writer, {}, renderer, Cursor(attempt=1), Runtime(), slot)
    batcher.is_active = True
    for sequence in range(20):
        stream.write_events(1, sequence, ["token"])
    stream.close()
    assert decode_slot(table[:], len(sent))[1].frame_bytes == 3
    await asyncio.sleep(0)
    assert decode_slot(table[:], len(sent))[1].frame_bytes == 3 + 20 * 4


@pytest.mark.parametrize(("heartbeat_age_s", "is_handed_over"), [(0, True), (20, False)])
def test_stream_is_handed_only_to_a_standby_that_runs(tmp_path, heartbeat_age_s, is_handed_over):
    """K1213."""
    with socket.socket(type=socket.SOCK_SEQPACKET, family=socket.AF_UNIX) as listener:
        with open_socket_address(path := tmp_path / "standby.sock") as address:
            listener.bind(address)
        listener.listen()
        client, channel = StandbyClient(path, "127.0.0.1:1", 1), FakeChannel()
        client.maintain_connection()
        with contextlib.closing(FakeStandby(listener)) as standby, channel.socket:
            channel.abort = Mock()
            client.protect_stream(channel, ResumeCall("/", {}, -1, None, True))
            os.pwrite(
                standby.table, HEARTBEAT.pack(time.monotonic() - heartbeat_age_s), 2 * SLOT_BYTES
            )
            client.announce_exit()
            assert client.hand_over(channel, DRAINING) == is_handed_over
        client.maintain_connection()
        client._socket.close()
