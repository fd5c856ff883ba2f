"""A TLS transport hides a second buffer, and reports a closed connection late."""

import asyncio
import socket
import time

import pytest

from hearthline.router.api import connection, response
from tests.support.api import API_KEY, build_text_events
from tests.support.api_calls import wait_for_handlers
from tests.support.tls_deliveries import (
    client,  # noqa: F401
    service,  # noqa: F401
)
from tests.support.waiting import wait_for_result


async def test_large_reply_that_the_client_does_not_read_is_no_delivery(
    api_server, client, service
):
    service.events = build_text_events("a" * 500_000)
    service.is_finished.set()
    assert await asyncio.to_thread(client.recv, 12) == b"HTTP/1.1 200"
    await asyncio.sleep(0.1)
    client.close()
    await wait_for_handlers(api_server)
    assert not service.receipts


async def test_drain_waits_until_the_end_of_a_reply_has_been_sent(
    api_server, client, service, monkeypatch
):
    monkeypatch.setattr(connection, "_DRAIN_IDLE_S", 0.0)
    service.events = build_text_events("a" * 60_000 + "END")
    service.is_finished.set()
    await wait_for_handlers(api_server)
    assert api_server.close_idle_connections()
    received = b""
    while b"END" not in received:
        received += await asyncio.to_thread(client.recv, 65536)
    await wait_for_result(lambda: not api_server.close_idle_connections(), 0.01)


async def finish_unread_stream(service):
    """Its text exceeds the kernel's buffers, and fits in the one below the TLS transport."""
    (stream,) = service.sinks
    stream.write_events(1, 2, ["a" * 55_000 + "END"])
    await asyncio.sleep(0.3)
    service.is_finished.set()


@pytest.mark.parametrize("client", ["?stream=true"], indirect=True)
async def test_drain_and_delivery_wait_until_the_end_of_a_reply_has_been_sent(
    api_server, client, service, monkeypatch
):
    monkeypatch.setattr(connection, "_DRAIN_IDLE_S", 0.0)
    await finish_unread_stream(service)
    received = b""
    await asyncio.sleep(0.1)
    assert api_server.close_idle_connections()
    assert not service.receipts
    while b"END" not in received:
        received += await asyncio.to_thread(client.recv, 65536)
    await wait_for_result(lambda: not api_server.close_idle_connections(), 0.01)
    assert service.receipts


@pytest.mark.parametrize("client", ["?stream=true"], indirect=True)
async def test_reply_whose_end_stays_below_the_tls_transport_is_no_delivery(
    api_server, client, service, monkeypatch
):
    monkeypatch.setattr(response, "WRITE_TIMEOUT_S", 0.1)
    await finish_unread_stream(service)
    await wait_for_handlers(api_server)
    assert not any(receipt.is_complete for receipt in service.receipts)


async def test_reply_to_a_client_that_closed_during_a_stall_is_no_delivery(
    api_server, client, service
):
    socket.socket.shutdown(client, socket.SHUT_WR)  # A FIN without `close_notify`.
    time.sleep(0.05)  # The loop must not read it.
    service.is_finished.set()
    await wait_for_handlers(api_server)
    assert not service.receipts


@pytest.mark.parametrize("client", ["?stream=true"], indirect=True)
@pytest.mark.parametrize(
    "max_token_count",
    [
        1000,
        pytest.param(
            250,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="K437: the router's buffers count as written",
            ),
        ),
    ],
)
async def test_unread_stream_counts_only_its_bounded_buffers(
    api_server, client, service, max_token_count
):
    (stream,) = service.sinks
    stream.write_events(1, 2, build_text_events(*["a" * 100] * 2000))
    await asyncio.sleep(0.3)
    assert 0 < stream.written_token_count < max_token_count


async def test_half_closed_call_without_a_delivery_gets_its_reply(port):
    with socket.create_connection(("127.0.0.1", port), timeout=20) as client:
        head = f"GET /v1/models HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {API_KEY}\r\n\r\n"
        client.sendall(head.encode())
        client.shutdown(socket.SHUT_WR)
        assert await asyncio.to_thread(client.recv, 12) == b"HTTP/1.1 200"
