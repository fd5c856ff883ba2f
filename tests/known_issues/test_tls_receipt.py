"""A TLS client that reads its whole reply and closes before the router's loop runs again."""

import asyncio
import contextlib
import ssl

import pytest

from hearthline.router.api.socket_wait import is_send_buffer_full
from tests.support.api_calls import wait_for_handlers
from tests.support.api_fixtures import api_server, catalogue, http, port  # noqa: F401
from tests.support.tls_deliveries import client, service  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K555: the close ends the last wait")
@pytest.mark.parametrize("client", ["?stream=true"], indirect=True)
async def test_reply_that_arrived_whole_counts_as_delivered(api_server, client, service):
    (stream,) = service.sinks
    while not is_send_buffer_full(stream._transport):
        stream.write_events(1, 2, ["a" * 2000])
        await asyncio.sleep(0.1)  # Above the kernel's delay of an acknowledgement.
    service.is_finished.set()
    await asyncio.sleep(0.1)
    received = b""
    while not received.endswith(b"\r\n0\r\n\r\n"):  # This blocks the router's loop.
        received += client.recv(65536) or pytest.fail("the reply was truncated")
    client.setblocking(False)
    with contextlib.suppress(ssl.SSLWantReadError):
        client.unwrap()  # Like curl, send `close_notify` without waiting for the answer.
    client.close()
    await wait_for_handlers(api_server)
    assert any(receipt.is_complete for receipt in service.receipts)
