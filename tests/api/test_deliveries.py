"""Only text that was written to the client is reported as delivered."""

import asyncio

import pytest
from msgspec.structs import replace

from hearthline.journal.records import Receipt, UsageRecord
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.connection import ClientConnection
from tests.support.api import MESSAGES, MODEL, REQUEST_ID, ScriptedService

CHAT = "/v1/chat/completions"
REQUEST = {"model": MODEL, "messages": MESSAGES}


class UnbilledService(ScriptedService):
    async def fetch(self, tenant, request_id, wait_s=None, key_hash=""):
        outcome = await super().fetch(tenant, request_id, wait_s)
        return replace(outcome, adjustment=UsageRecord(request_id, tenant, MODEL, None, 0.0, ""))

    async def cancel(self, tenant, request_id, key_hash=""):
        return await self.fetch(tenant, request_id)


@pytest.fixture
def service():
    return UnbilledService()


async def wait_for_handlers(api_server):
    async with asyncio.timeout(20):
        while any(connection.is_serving for connection in api_server.accounts.connections):
            await asyncio.sleep(0.01)


@pytest.mark.parametrize(
    ("method", "path", "is_delivery"),
    [
        ("GET", f"{CHAT}/{REQUEST_ID}", True),
        ("GET", f"{CHAT}/{REQUEST_ID}?stream=true", True),
        ("POST", f"{CHAT}/{REQUEST_ID}/cancel", False),
        ("POST", f"/v1/responses/{REQUEST_ID}/cancel", True),
    ],
)
async def test_reply_is_a_delivery_if_it_has_the_text(
    http, api_server, service, method, path, is_delivery
):
    await (await http.post(CHAT, json=REQUEST)).read()
    body = await (await http.request(method, path)).read()
    await wait_for_handlers(api_server)
    assert (b"Hel" in body) == is_delivery
    assert [receipt.is_complete for receipt in service.receipts] == [True] * (1 + is_delivery)


async def test_fetch_that_gets_429_is_no_delivery(http, api_server, service, monkeypatch):
    def refuse_outcome(connection, byte_count):
        raise RequestError(failures.RATE_LIMITED)

    await (await http.post(CHAT, json=REQUEST)).read()
    monkeypatch.setattr(ClientConnection, "hold_outcome", refuse_outcome)
    assert (await http.get(f"{CHAT}/{REQUEST_ID}")).status == 429
    await wait_for_handlers(api_server)
    assert len(service.receipts) == 1


@pytest.mark.parametrize("is_streaming", [False, True])
async def test_call_that_the_router_breaks_has_no_receipt(http, api_server, service, is_streaming):
    service.interruption = RequestError(failures.JOURNAL_UNAVAILABLE)
    body = await (await http.post(CHAT, json=REQUEST | {"stream": is_streaming})).read()
    await wait_for_handlers(api_server)
    assert (b"journal_unavailable" in body, service.receipts) == (True, [])


async def test_stream_that_its_client_closes_has_a_partial_receipt(http, service):
    service.is_finished.clear()
    response = await http.post(CHAT, json=REQUEST | {"stream": True})
    await service.is_waiting.wait()
    response.close()
    async with asyncio.timeout(20):
        while not service.receipts:
            await asyncio.sleep(0.01)
    assert service.receipts == [Receipt(attempt=1)]
