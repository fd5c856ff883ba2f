"""A TLS connection that closes while the end of its reply is in the router's memory."""

import asyncio
import contextlib

import pytest

from hearthline.router.api import connection, server
from tests.support.api import build_text_events
from tests.support.api_calls import wait_for_handlers
from tests.support.api_fixtures import api_server, catalogue, http, port  # noqa: F401
from tests.support.tls_deliveries import client, service  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K550: the abort drops a buffer")
async def test_reply_that_counts_as_delivered_arrives(api_server, client, service, monkeypatch):
    monkeypatch.setattr(connection, "INPUT_TIMEOUT_S", 0.0)
    service.is_draining = True  # The reply gets `Connection: close`.
    service.events = build_text_events("a" * 60_000 + "END")
    service.is_finished.set()
    await wait_for_handlers(api_server)
    await asyncio.sleep(2 * server.SWEEP_INTERVAL_S)
    received = b""
    with contextlib.suppress(OSError):
        while data := await asyncio.to_thread(client.recv, 65536):
            received += data
    assert b"END" in received or not service.receipts
