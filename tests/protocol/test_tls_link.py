"""The input of a link on real sockets, whether it is polled or not."""

import asyncio
import contextlib
import random
import ssl
import threading
import time

import pytest
import uvloop

from hearthline.process import create_loop
from hearthline.protocol.batching import Batcher
from hearthline.protocol.framing import encode_frame
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import Grant, Ping
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.tls_link import MAX_POLLED_BYTES, TlsLink
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations

RECORD_OVERHEAD_BYTES = 22


class RecordingHandler:
    def __init__(self, link):
        self.link, self.messages, self.close_reasons = link, [], []
        self.handle_message, self.handle_close = self.messages.append, self.close_reasons.append


class Pair:
    """The two ends of one link."""

    def __init__(self, directory):
        authority = Authority.create(directory)
        for role in (Role.NODE, Role.ROUTER):
            authority.issue_credentials(directory / role, Identity(role, role, "denver"))
        self.batcher = Batcher()
        self.node_network = TlsNetwork(directory / Role.NODE, batcher=self.batcher)
        self.router_network = TlsNetwork(directory / Role.ROUTER, batcher=self.batcher)
        self.home = self.router = None

    def accept_link(self, link):
        handler = RecordingHandler(link)
        setattr(self, "router" if link.peer.role is Role.NODE else "home", handler)
        return handler

    async def wait_until(self, predicate, *, should_poll=False):
        async with asyncio.timeout(10):
            while not predicate():
                await asyncio.sleep(0.001)
                if should_poll:
                    self.router_network.poll_links()

    def run_script(self, script):
        async def run_on_link():
            with contextlib.closing(PortReservations()) as ports:
                address = f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
                with contextlib.closing(self.router_network.listen(address, self.accept_link)):
                    await self.node_network.dial(address, self.accept_link)
                    await self.wait_until(lambda: self.router)
                    await script()
                    await self.node_network.abort_connections()
                    await self.router_network.abort_connections()

        uvloop.run(run_on_link(), loop_factory=create_loop)


@pytest.fixture
def pair(tmp_path):
    return Pair(tmp_path)


def test_dial_that_times_out_in_a_stall_leaves_no_link(pair, monkeypatch):
    """The stall follows `connection_made`, and lets the router's thread answer."""
    connection_made = TlsLink.connection_made

    def stall_dialer(link, transport):
        connection_made(link, transport)
        if threading.current_thread() is not router_thread:
            time.sleep(0.6)

    async def dial_with_timeout(address):
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(0.5):
                await pair.node_network.dial(address, pair.accept_link)

    async def run_router():
        with contextlib.closing(PortReservations()) as ports:
            address = f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
            with contextlib.closing(pair.router_network.listen(address, pair.accept_link)):
                await asyncio.to_thread(uvloop.run, dial_with_timeout(address))
                await pair.router_network.abort_connections()

    router_thread = threading.current_thread()
    monkeypatch.setattr(TlsLink, "connection_made", stall_dialer)
    uvloop.run(run_router(), loop_factory=create_loop)
    assert pair.home is None


def test_polled_link_delivers_only_at_a_poll(pair):
    async def send_ping():
        pair.router.link.set_polled(True)
        pair.home.link.send(Ping(1))
        await asyncio.sleep(0.05)
        assert pair.router.messages == []
        pair.router_network.poll_links()
        assert pair.router.messages == [Ping(1)]
        pair.home.link.send(Ping(2))
        pair.router.link.set_polled(False)
        await pair.wait_until(lambda: pair.router.messages == [Ping(1), Ping(2)])

    pair.run_script(send_ping)


def test_one_poll_suffices_for_a_large_message(pair):
    async def send_grant():
        pair.router.link.set_polled(True)
        pair.home.link.send(grant := Grant(1, "id", 1, bytes(100 * MAX_POLLED_BYTES), True))
        await asyncio.sleep(0.05)
        pair.router_network.poll_links()
        await pair.wait_until(lambda: pair.router.messages == [grant])

    pair.run_script(send_grant)


@pytest.mark.parametrize("seed", range(12))
def test_messages_keep_their_order_and_precede_the_close_across_mode_changes(pair, seed):
    rng, expected, is_aborted = random.Random(seed), [], seed % 2

    async def send_messages():
        for handle in range(200):
            size_bytes = rng.choice((10, 10, 10, 1000, MAX_POLLED_BYTES, 70_000))
            expected.append(Grant(handle, "id", 1, rng.randbytes(size_bytes), True))
            pair.batcher.is_active = seed >= 6 and rng.random() < 0.8
            pair.home.link.send(expected[-1])
            pair.router.link.set_polled(rng.random() < 0.8)
            if rng.random() < 0.3:
                pair.router_network.poll_links()
            if rng.random() < 0.3:
                await asyncio.sleep(0)
        if is_aborted:
            await pair.wait_until(lambda: pair.router.messages == expected, should_poll=True)
            pair.router.link.set_polled(True)
            await pair.node_network.abort_connections()
        else:
            pair.router.link.send(Ping(1))  # Unread input must not reset the connection.
            pair.home.link.close("done")
        await pair.wait_until(lambda: pair.router.close_reasons, should_poll=True)
        await pair.wait_until(lambda: not pair.router_network.links)

    pair.run_script(send_messages)
    assert pair.router.messages == expected
    reason = "connection lost: end of stream" if is_aborted else "closed by peer: done"
    assert pair.router.close_reasons == [reason]


def test_batched_messages_share_a_record_and_precede_the_end_of_the_stream(pair):
    async def send_pings():
        pair.batcher.is_active, earlier_bytes = True, pair.router.link.received_byte_count
        for ping_id in range(10):
            pair.home.link.send(Ping(ping_id))
        await pair.node_network.abort_connections()
        await pair.wait_until(lambda: pair.router.close_reasons)
        record_bytes = pair.router.link.received_byte_count - earlier_bytes
        assert record_bytes == 10 * len(encode_frame(Ping(1))) + RECORD_OVERHEAD_BYTES

    pair.run_script(send_pings)
    assert pair.router.messages == [Ping(ping_id) for ping_id in range(10)]


def test_bytes_that_are_not_tls_close_a_polled_link(pair):
    async def send_garbage():
        pair.router.link.set_polled(True)
        (transport,) = pair.node_network.links.values()
        transport.write(b"\x17\x03\x03\x00\x20" + bytes(32))
        await pair.wait_until(lambda: pair.router.close_reasons, should_poll=True)
        await pair.wait_until(lambda: pair.home.close_reasons)

    pair.run_script(send_garbage)
    assert "BAD_RECORD_MAC" in pair.router.close_reasons[0]


def test_dial_raises_the_verification_error_of_another_authority(pair, tmp_path):
    pair.node_network = Pair(tmp_path / "other").node_network
    with pytest.raises(ssl.SSLCertVerificationError):
        pair.run_script(pytest.fail)
    assert pair.home is pair.router is None


@pytest.mark.parametrize("slice_bytes", [1, 7, 100, 5000, 40_000])
def test_record_is_delivered_with_its_last_byte(pair, slice_bytes):
    async def feed_slices():
        for size_bytes in (10, 3000, 20_000, 10):
            grant = Grant(1, "id", 1, bytes(size_bytes), True)
            data = pair.home.link._tls.encrypt(encode_frame(grant))
            for start in range(0, len(data), slice_bytes):
                pair.router.link.data_received(data[start : start + slice_bytes])
                pair.router.link.decode_input()  # K1930: as a poll does with a watched link.
            assert pair.router.messages.pop() == grant

    pair.run_script(feed_slices)
