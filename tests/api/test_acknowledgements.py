"""Only bytes that the client's TCP has acknowledged count as delivered, with or without TLS."""

import asyncio
import contextlib
import socket
import ssl
import struct
import time

import pytest

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import CREDENTIAL_FILE, Authority
from hearthline.router.api import channel, connection, server
from tests.support.api import API_KEY, REQUEST_ID, build_text_events
from tests.support.api_calls import CHAT, REQUEST, UnbilledService, encode_head, wait_for_handlers
from tests.support.expected_failures import expect_failure
from tests.support.waiting import wait_for_result

FETCH = f"GET {CHAT}/{REQUEST_ID}"
STREAM = f"{FETCH}?stream=true"
END_OF_BODY = b'"attempt":1}}'
TENANT = "tenant"
TCP_REPAIR = 19
RECEIVE_BUFFER_BYTES = 32 << 10
"""Linux doubles the requested size."""


@pytest.fixture
def service():
    return UnbilledService()


@pytest.fixture(params=["plain", "tls", "tls_batched"])
async def client(api_server, http, service, tmp_path, request, monkeypatch):
    """Return a blocking socket with small buffers. A fetch waits for `service.is_finished`."""
    monkeypatch.setattr(server, "SWEEP_INTERVAL_S", 0.02)
    api_server._sweep_timer.cancel()
    await api_server.start()
    await (await http.post(CHAT, json=REQUEST)).read()
    await wait_for_handlers(api_server)
    for state in (service.receipts, service.is_finished, service.is_waiting):
        state.clear()
    client = socket.socket()
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES // 2)
    api_server.gate.runtime.batcher.is_active = request.param == "tls_batched"
    if request.param != "plain":
        identity = Identity(role=Role.ROUTER, metro="metro", name="router")
        Authority.create(tmp_path / "authority").issue_credentials(tmp_path / "router", identity)
        api_server.ssl_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        api_server.ssl_context.load_cert_chain(tmp_path / "router" / CREDENTIAL_FILE)
        client_context = ssl.create_default_context()
        client_context.check_hostname, client_context.verify_mode = False, ssl.CERT_NONE
        client = client_context.wrap_socket(client)
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    address, loop = listener.getsockname(), asyncio.get_running_loop()
    with (
        client,
        contextlib.closing(await loop.create_server(api_server.create_connection, sock=listener)),
    ):
        client.settimeout(20)
        await asyncio.to_thread(client.connect, address)
        yield client


async def start_call(client, service, line, *headers):
    client.sendall(encode_head(*headers, line=line))
    await service.is_waiting.wait()


def read_until(client, ending):
    """Return what arrives up to `ending`, or up to the end of the connection."""
    received = b""
    with contextlib.suppress(OSError):
        while not received.endswith(ending) and (data := client.recv(65536)):
            received += data
    return received


def has_complete_receipt(service):
    return any(receipt.is_complete for receipt in service.receipts)


@pytest.mark.parametrize("text_bytes", [60_000, 500_000])
async def test_reply_that_the_client_does_not_read_is_no_delivery(
    api_server, client, service, text_bytes
):
    service.events = build_text_events("a" * text_bytes)
    service.is_finished.set()
    await start_call(client, service, FETCH)
    assert await asyncio.to_thread(client.recv, 12) == b"HTTP/1.1 200"
    await asyncio.sleep(0.2)
    client.close()
    await wait_for_handlers(api_server)
    assert not service.receipts


@pytest.mark.parametrize("line", [FETCH, STREAM])
async def test_drain_and_delivery_wait_for_the_end_of_a_reply(
    api_server, client, service, monkeypatch, line
):
    monkeypatch.setattr(connection, "_DRAIN_IDLE_S", 0.0)
    service.events = build_text_events("a" * 60_000)
    service.is_finished.set()
    await start_call(client, service, line)
    await asyncio.sleep(0.2)
    assert api_server.close_idle_connections()
    assert not service.receipts
    await asyncio.to_thread(read_until, client, END_OF_BODY if line == FETCH else b"\r\n0\r\n\r\n")
    await wait_for_result(lambda: not api_server.close_idle_connections(), 0.01)
    assert has_complete_receipt(service)


async def test_reply_whose_end_a_timeout_drops_is_no_delivery(
    api_server, client, service, monkeypatch
):
    monkeypatch.setattr(connection, "KEEP_ALIVE_TIMEOUT_S", 0.0)
    service.events = build_text_events("a" * 60_000 + "END")
    service.is_finished.set()
    await start_call(client, service, FETCH, "Connection: close")
    await wait_for_handlers(api_server)
    assert b"END" not in await asyncio.to_thread(read_until, client, END_OF_BODY)
    assert not service.receipts


@pytest.mark.parametrize("is_half_closed", [False, True])
async def test_closing_connection_waits_for_a_slow_reader(
    api_server, client, service, monkeypatch, is_half_closed
):
    monkeypatch.setattr(connection, "INPUT_TIMEOUT_S", 0.1)
    service.events = build_text_events("a" * 60_000 + "END")
    service.is_finished.set()
    await start_call(client, service, FETCH, "Connection: close")
    await asyncio.sleep(0.2)
    if is_half_closed:
        socket.socket.shutdown(client, socket.SHUT_WR)
    await asyncio.sleep(0.2)
    assert b"END" in await asyncio.to_thread(read_until, client, b"never")
    await wait_for_handlers(api_server)
    assert has_complete_receipt(service)


@pytest.mark.parametrize("headers", [(), ("Connection: close",)])
@pytest.mark.parametrize("text_bytes", [10, 30_000])
async def test_reply_that_is_read_and_closed_during_a_stall_is_a_delivery(
    api_server, client, service, headers, text_bytes
):
    service.events = build_text_events("a" * text_bytes)
    await start_call(client, service, STREAM, *headers)
    await asyncio.to_thread(read_until, client, b"\n\n\r\n")
    service.is_finished.set()
    await asyncio.sleep(0.001)
    assert b"[DONE]" in read_until(client, b"\r\n0\r\n\r\n")  # This blocks the router's loop.
    if isinstance(client, ssl.SSLSocket):
        client.setblocking(False)
        with contextlib.suppress(ssl.SSLWantReadError):
            client.unwrap()  # Like curl, send `close_notify` without waiting for the answer.
    client.close()
    await wait_for_handlers(api_server)
    assert has_complete_receipt(service)


def record_earlier_reset(api_server):
    api_server.gate.resets.record_reset(TENANT, api_server.gate.get_time())


async def read_and_reset(api_server, client, service, line):
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_QUICKACK, 0)

    def read_reply():
        read_until(client, END_OF_BODY if line == FETCH else b"\r\n0\r\n\r\n")
        client.close()

    service.is_finished.set()
    await asyncio.to_thread(read_reply)
    await wait_for_handlers(api_server)


@pytest.mark.parametrize("line", [FETCH, STREAM])
@pytest.mark.parametrize(
    ("headers", "delay_s"),
    [((), 0), ((), 1.0), (("Connection: close",), 0), (("Via: 1.1 hearthline-haproxy",), 0)],
)
async def test_reply_that_is_read_and_reset_before_its_acknowledgement_is_a_delivery(
    api_server, client, service, line, headers, delay_s, monkeypatch
):
    """K680 and K1520."""
    monkeypatch.setattr(channel, "_MAX_ACKNOWLEDGEMENT_DELAY_S", 0.8)
    if "haproxy" not in str(headers):
        record_earlier_reset(api_server)
    await start_call(client, service, line, *headers)
    await asyncio.sleep(delay_s)
    await read_and_reset(api_server, client, service, line)
    assert has_complete_receipt(service)


async def test_acknowledged_replies_do_not_end_the_checks_of_a_tenant(
    api_server, client, service, monkeypatch
):
    """K680: the client lets some replies end normally."""
    monkeypatch.setattr(channel, "_MAX_ACKNOWLEDGEMENT_DELAY_S", 10)
    record_earlier_reset(api_server)
    await start_call(client, service, FETCH)
    service.is_finished.set()
    await asyncio.to_thread(read_until, client, END_OF_BODY)
    await wait_for_result(lambda: has_complete_receipt(service))
    for state in (service.receipts, service.is_finished, service.is_waiting):
        state.clear()
    await start_call(client, service, FETCH)
    await read_and_reset(api_server, client, service, FETCH)
    assert has_complete_receipt(service)


async def lose_reply(api_server, client, service):
    """In repair mode a socket closes silently, and its kernel resets the next packet."""
    try:
        client.setsockopt(socket.IPPROTO_TCP, TCP_REPAIR, 1)
    except PermissionError:
        pytest.skip("TCP_REPAIR needs CAP_NET_ADMIN")
    client.close()
    await asyncio.sleep(0.2)
    service.is_finished.set()
    await wait_for_handlers(api_server)


@pytest.mark.parametrize("line", [FETCH, STREAM])
@pytest.mark.parametrize("has_earlier_reset", [False, True])
async def test_reply_that_a_network_resets_is_no_delivery(
    api_server, client, service, line, has_earlier_reset
):
    """K1721."""
    if has_earlier_reset:
        record_earlier_reset(api_server)
    await start_call(client, service, line)
    await asyncio.sleep(0.1)
    await lose_reply(api_server, client, service)
    assert not has_complete_receipt(service)
    assert line == STREAM or api_server.gate.resets.has_recent_reset(TENANT, time.monotonic())


@expect_failure("K680: a tenant's first reset in a day is taken for its network's")
@pytest.mark.parametrize("client", ["plain"], indirect=True)
async def test_first_reset_of_a_tenant_is_its_clients(api_server, client, service):
    await start_call(client, service, FETCH)
    assert api_server.list_connections()[-1].is_reset_by_client(0)


@expect_failure("K1721: a network that fails just before a reply looks like a client's reset")
@pytest.mark.parametrize("client", ["plain"], indirect=True)
async def test_reply_just_after_a_failure_of_the_network_is_no_delivery(
    api_server, client, service, monkeypatch
):
    monkeypatch.setattr(channel, "_MAX_UNCHECKED_SILENCE_S", 10)
    record_earlier_reset(api_server)
    await start_call(client, service, FETCH)
    await lose_reply(api_server, client, service)
    assert not has_complete_receipt(service)


@pytest.mark.parametrize("is_reset", [False, True])
async def test_reply_to_a_client_that_closed_during_a_stall_is_no_delivery(
    api_server, client, service, is_reset
):
    await start_call(client, service, FETCH)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", is_reset, 0))
    service.is_finished.set()
    client.close()
    time.sleep(0.05)  # The handler runs before the loop reads the close.
    await wait_for_handlers(api_server)
    assert not service.receipts


@pytest.mark.parametrize("is_timeout", [False, True])
async def test_unread_stream_counts_only_what_the_clients_kernel_holds(
    api_server, client, service, monkeypatch, is_timeout
):
    monkeypatch.setattr(channel, "WRITE_TIMEOUT_S", 0.3 if is_timeout else 30)
    await start_call(client, service, STREAM)
    (stream,) = service.sinks
    for sequence in range(2, 2000):
        stream.write_events(1, sequence, ["a" * 100])
    if not is_timeout:
        await asyncio.sleep(0.3)
        client.close()
    await wait_for_handlers(api_server)
    (receipt,) = service.receipts
    assert not receipt.is_complete
    assert 20 < receipt.token_count < RECEIVE_BUFFER_BYTES / 250  # A frame has more bytes.


async def test_pipelining_client_that_reads_nothing_holds_few_replies(api_server, client, service):
    service.events = build_text_events("a" * 400)
    service.is_finished.set()
    client.sendall(encode_head(line=FETCH) * 120)

    def count_replies():
        return max(len(each._unacknowledged) for each in api_server.list_connections())

    await wait_for_result(lambda: count_replies() >= channel.MAX_UNACKNOWLEDGED_REPLY_COUNT, 0.01)
    await asyncio.sleep(0.3)
    assert count_replies() <= channel.MAX_UNACKNOWLEDGED_REPLY_COUNT
    received = b""
    while received.count(END_OF_BODY) < 120:
        received += await asyncio.to_thread(client.recv, 65536)
    await wait_for_handlers(api_server)
    assert len(service.receipts) == 120


async def test_large_body_is_read_and_invalid_input_ends_the_connection(
    api_server, client, service
):
    service.is_finished.set()
    body = b'{"model":"m","messages":[{"role":"user","content":"%b"}]}' % (b"ab" * 300_000)
    await asyncio.to_thread(client.sendall, encode_head(f"Content-Length: {len(body)}") + body)
    assert b" 200 " in await asyncio.to_thread(read_until, client, END_OF_BODY)
    assert b"ab" * 300_000 in service.submissions[-1].prompt.body
    socket.socket.sendall(client, b"\x17\x03\x03\x00\x20" + bytes(32))
    await wait_for_result(lambda: len(api_server.list_connections()) == 1, 0.01)


async def test_half_closed_call_gets_a_reply_that_is_ready_at_once(port):
    with socket.create_connection(("127.0.0.1", port), timeout=20) as client:
        client.sendall(encode_head(line="GET /v1/models", key=API_KEY))
        client.shutdown(socket.SHUT_WR)
        assert await asyncio.to_thread(client.recv, 12) == b"HTTP/1.1 200"
