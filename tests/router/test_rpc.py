"""Calls between two routers, on real TLS sockets."""

import asyncio
import contextlib
import random
from unittest.mock import Mock

import msgspec
import pytest

from hearthline.protocol import framing
from hearthline.protocol.errors import RequestError
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.messages import NodeMessage, Ping
from hearthline.protocol.pki.authority import Authority
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.router import failures
from hearthline.router.rpc import peers
from hearthline.router.rpc.links import CalleeLink, CallerLink, WriteBatcher
from hearthline.router.rpc.methods import (
    Method,
    PeerReplyLostError,
    PeerUnavailableError,
    StreamMethod,
)
from hearthline.runtime import Runtime
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations

PAYLOAD = random.Random(0).randbytes(900_000)
REVERSE = Method("reverse", bytes, bytes)
COUNT = StreamMethod("count", int, int, str)


@pytest.fixture
async def routers(tmp_path, monkeypatch):
    """Yield a caller, a callee and the callee's address."""
    monkeypatch.setattr(peers, "_DIAL_TIMEOUT_S", 60)
    identity = Identity(Role.ROUTER, "router", "denver")
    Authority.create(tmp_path).issue_credentials(tmp_path / "router", identity)
    networks = [TlsNetwork(tmp_path / "router") for _ in range(2)]
    caller, callee = (peers.Peers("denver", network, Runtime()) for network in networks)
    with contextlib.closing(PortReservations()) as ports:
        address = f"{LOOPBACK_HOST}:{ports.reserve_free_port()}"
        listener = networks[1].listen(address, lambda link: callee.accept_link(link, print))
        with contextlib.closing(listener):
            yield caller, callee, address
            for network in networks:
                await network.abort_connections()


async def reverse_payload(payload):
    return payload[::-1]


async def test_burst_of_large_messages_keeps_the_link_open(routers):
    caller, callee, address = routers
    callee.register_handler(REVERSE, reverse_payload)
    results = await asyncio.gather(*(caller.call(address, REVERSE, PAYLOAD) for _ in range(60)))
    assert set(results) == {PAYLOAD[::-1]}


async def test_bulk_call_uses_a_connection_of_its_own(routers):
    (caller, callee, address), bulk = routers, Method("bulk", bytes, bytes, is_bulk=True)
    for method in (REVERSE, bulk):
        callee.register_handler(method, reverse_payload)
        assert await caller.call(address, method, b"ab") == b"ba"
    assert len(callee._links) == 2
    caller.close_links("the test has ended")
    async with asyncio.timeout(20):
        while any(each.is_open for each in callee._links):
            await asyncio.sleep(0.01)


async def test_items_precede_the_response(routers):
    (caller, callee, address), items = routers, []

    async def count_items(item_count, call):
        for index in range(item_count):
            call.send_item(index)
        return call.caller_metro

    callee.register_stream_handler(COUNT, count_items)
    assert await caller.call_stream(address, COUNT, 3, items.append) == "denver"
    assert items == [0, 1, 2]


async def test_batched_items_keep_their_order_and_need_no_later_message(routers):
    (caller, callee, address), items, has_all_items = routers, [], asyncio.Event()

    async def count_items(item_count, call):
        for index in range(item_count):
            (call.batch_item if index % 3 else call.send_item)(index)
        await has_all_items.wait()
        call.batch_item(item_count)
        return "end"

    def add_item(item):
        items.append(item)
        if len(items) == 6:
            has_all_items.set()

    callee.register_stream_handler(COUNT, count_items)
    assert await asyncio.wait_for(caller.call_stream(address, COUNT, 6, add_item), 10) == "end"
    assert items == list(range(7))


async def test_delivery_of_an_item_ends_once_the_caller_has_it(routers):
    (caller, callee, address), items = routers, []

    async def deliver_item(item, call):
        await call.deliver_item(item)
        return str(items)

    callee.register_stream_handler(COUNT, deliver_item)
    assert await caller.call_stream(address, COUNT, 7, items.append) == "[7]"


async def test_request_error_reaches_the_caller(routers):
    caller, callee, address = routers

    async def refuse_call(payload):
        raise RequestError(failures.DRAINING)

    callee.register_handler(REVERSE, refuse_call)
    with pytest.raises(RequestError) as caught:
        await caller.call(address, REVERSE, b"")
    assert caught.value.failure == failures.DRAINING


async def test_cancellation_reaches_the_handler(routers):
    (caller, callee, address), has_started, has_ended = routers, asyncio.Event(), asyncio.Event()

    async def wait_forever(payload):
        has_started.set()
        try:
            await asyncio.Future()
        finally:
            has_ended.set()

    callee.register_handler(REVERSE, wait_forever)
    call = asyncio.ensure_future(caller.call(address, REVERSE, b""))
    await has_started.wait()
    call.cancel()
    await asyncio.wait_for(has_ended.wait(), 10)


@pytest.mark.parametrize("method", [COUNT, Method("reverse", int, bytes)])
async def test_unknown_method_or_invalid_payload_fails_only_its_call(routers, method):
    caller, callee, address = routers
    callee.register_handler(REVERSE, reverse_payload)
    with pytest.raises(PeerUnavailableError):
        await caller.call(address, method, 1)
    assert not caller.is_unreachable(address)
    assert await caller.call(address, REVERSE, b"ab") == b"ba"


async def test_callee_of_another_release_is_down_and_has_executed_nothing(routers, monkeypatch):
    caller, _, address = routers
    monkeypatch.setattr(framing, "_decode_message", msgspec.msgpack.Decoder(NodeMessage).decode)
    with pytest.raises(PeerUnavailableError) as caught:
        await caller.call(address, REVERSE, b"")
    assert not isinstance(caught.value, PeerReplyLostError)
    assert caller.is_unreachable(address)


async def test_link_of_a_caller_of_another_release_is_closed(routers):
    caller, callee, address = routers
    callee.register_handler(REVERSE, reverse_payload)
    assert await caller.call(address, REVERSE, b"ab") == b"ba"
    caller._callers[address].link.send(Ping(0))
    with pytest.raises(PeerUnavailableError):
        await caller.call(address, REVERSE, b"")


async def test_link_stays_open_while_a_large_message_arrives():
    """K1501."""
    links = [Mock(received_byte_count=0) for _ in range(2)]
    ends = CallerLink(links[0], Mock()), CalleeLink(links[1], Runtime(), WriteBatcher(), None, {})
    for _ in range(40):
        for link, end in zip(links, ends, strict=True):
            link.received_byte_count += 1000
            end.handle_tick()
        assert not ends[0].is_silent
    assert not any(link.close.called for link in links)
    assert links[1].send.call_count > 30


async def test_stop_during_a_dial_fails_the_call_instead_of_cancelling_its_caller():
    """K1967."""
    runtime, network = Runtime(), Mock(dial=lambda *_: asyncio.sleep(60))
    call = asyncio.ensure_future(peers.Peers("denver", network, runtime).call("a:1", REVERSE, b""))
    await asyncio.sleep(0)
    await runtime.cancel_tasks()
    await asyncio.wait([call])
    assert not call.cancelled()
    assert isinstance(call.exception(), PeerUnavailableError)
