"""At the connection limit, idle connections are closed before working ones."""

import asyncio
import contextlib
import random
import socket

import pytest

from hearthline.router.api.connection_limit import ConnectionLimit
from tests.support.api import API_KEY, MAX_CONNECTION_COUNT, OTHER_API_KEY
from tests.support.api_calls import encode_head, encode_post, read_status
from tests.support.expected_failures import expect_failure
from tests.support.waiting import wait_for_result


async def start_calls(send_bytes, service, call_count, key=API_KEY):
    """Return the readers of calls whose handlers wait for `service.is_finished`."""
    readers = []
    for _ in range(call_count):
        service.is_waiting.clear()
        readers.append((await send_bytes(encode_post(key=key)))[0])
        await asyncio.wait_for(service.is_waiting.wait(), 20)
    return readers


@pytest.mark.parametrize("key", [OTHER_API_KEY, "wrong", None])
async def test_idle_connections_cut_no_running_call(send_bytes, service, api_server, key):
    service.is_finished.clear()
    readers = await start_calls(send_bytes, service, 3 * MAX_CONNECTION_COUNT // 4)
    for _ in range(MAX_CONNECTION_COUNT):
        reader, _ = await send_bytes(encode_head(line="GET /v1/models", key=key) if key else b"")
        if key:
            await read_status(reader)
            await asyncio.sleep(0.005)
    assert len(api_server.list_connections()) <= MAX_CONNECTION_COUNT
    service.is_finished.set()
    assert {await read_status(reader) for reader in readers} == {200}


async def test_silent_flood_leaves_a_tenant_its_idle_connection(send_bytes, api_server):
    reader, writer = await send_bytes(encode_post())
    assert await read_status(reader) == 200
    silent = [await send_bytes(b"") for _ in range(MAX_CONNECTION_COUNT + 20)]
    assert await silent[0][0].read() == b""
    assert len(api_server.list_connections()) <= MAX_CONNECTION_COUNT
    writer.write(encode_post())
    assert await read_status(reader) == 200


async def test_tenant_that_fills_the_router_is_refused_and_yields_to_another(send_bytes, service):
    service.is_finished.clear()
    readers = await start_calls(send_bytes, service, MAX_CONNECTION_COUNT - 2)
    assert await read_status((await send_bytes(encode_post()))[0]) == 429
    other_readers = await start_calls(send_bytes, service, 11, OTHER_API_KEY)
    service.is_finished.set()
    assert {await reader.read() for reader in readers[-10:]} == {b""}
    assert {await read_status(reader) for reader in readers[:-10] + other_readers} == {200}


class FakeConnection:
    source = ""

    def __init__(self, limit, aborted):
        self.limit, self.aborted, self.is_serving = limit, aborted, True

    def abort(self):
        self.aborted.append(self.limit.connections[self])
        self.limit.remove_connection(self)


@pytest.mark.parametrize("seed", range(5))
def test_only_a_much_smaller_tenants_call_closes_a_working_connection(seed):
    rng, limit, aborted, cut_count = random.Random(seed), ConnectionLimit(40), [], 0
    for step in range(3000):
        aborted.clear()
        limit.add_connection(connection := FakeConnection(limit, aborted))
        assert aborted in ([], [None]) and len(limit.connections) <= 40
        tenants, tenant = list(limit.connections.values()), str(rng.randrange(1 + step // 300))
        aborted.clear()
        if not limit.mark_working(connection, tenant):
            assert tenants.count(None) <= 2
        for victim in aborted:
            assert tenants.count(None) == 1 and tenants.count(victim) > tenants.count(tenant) + 1
            cut_count += 1
        if rng.random() < 0.3:
            limit.mark_idle(rng.choice(list(limit.connections)), is_anonymous=rng.random() < 0.5)
    assert cut_count


@pytest.mark.parametrize(
    "flood_host",
    ["127.0.0.2", pytest.param("127.0.0.1", marks=expect_failure("K50: both have one address"))],
)
async def test_new_connection_outlasts_a_flood_of_silent_ones(port, flood_host):
    with contextlib.ExitStack() as stack:

        async def open_connection(host="127.0.0.1"):
            reader, writer = await asyncio.open_connection("127.0.0.1", port, local_addr=(host, 0))
            stack.callback(writer.close)
            return reader, writer

        reader, writer = await open_connection()
        for _ in range(MAX_CONNECTION_COUNT + 20):
            await open_connection(flood_host)
        status_line = b""
        with contextlib.suppress(ConnectionError):
            writer.write(encode_post())
            status_line = await reader.readline()
    assert status_line.startswith(b"HTTP/1.1 200")


@expect_failure("K1905: one iteration of the event loop parses the heads of all connections")
async def test_flood_of_long_heads_takes_several_iterations(port, api_server, monkeypatch):
    head_counts, check_head = [0], api_server.gate.check_head

    def count_head(head):
        head_counts[-1] += 1
        return check_head(head)

    monkeypatch.setattr(api_server.gate, "check_head", count_head)
    with contextlib.ExitStack() as stack:
        clients = []
        for _ in range(MAX_CONNECTION_COUNT // 2):
            clients.append(stack.enter_context(socket.create_connection(("127.0.0.1", port))))
            await wait_for_result(lambda: len(api_server.list_connections()) == len(clients), 0.001)
        for client in clients:
            client.sendall(encode_head(f"A: {'a' * 15_000}", line="GET /v1/models"))
        while sum(head_counts) < len(clients):
            head_counts.append(0)
            await asyncio.sleep(0)
    assert max(head_counts) <= len(clients) // 4
