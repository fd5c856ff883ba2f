"""Open bugs of the routers' reaction to a stalled journal."""

import asyncio
import contextlib

import pytest
from aiohttp import test_utils, web

from hearthline.store.etcd.endpoint import MIN_IDLE_CONNECTIONS
from hearthline.store.etcd.store import EtcdStore
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness.client import Witness

MAX_TRANSACTION_COUNT = 10


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K25: each retry opens a connection")
async def test_stalled_member_gets_no_more_connections_than_a_healthy_one(monkeypatch):
    monkeypatch.setattr(Witness, "run", lambda *_: asyncio.sleep(0))
    transports, has_recovered = set(), asyncio.Event()

    async def stall_response(request):
        transports.add(request.transport)
        await has_recovered.wait()
        return web.Response(status=503)

    application = web.Application()
    application.router.add_post("/v3/kv/txn", stall_response)
    async with test_utils.TestServer(application) as server:
        store = EtcdStore([f"http://{server.host}:{server.port}"], None, 1 << 30, Witness())
        for _ in range(MAX_TRANSACTION_COUNT):
            with contextlib.suppress(StoreUnavailableError):
                await store.transact(Transaction())
            if len(transports) > MIN_IDLE_CONNECTIONS:
                break
        has_recovered.set()
        await store.close()
    assert len(transports) <= MIN_IDLE_CONNECTIONS
