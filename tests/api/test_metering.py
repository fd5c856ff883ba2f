"""A call is charged what it has used, whatever its route, and is stopped when that runs out."""

import asyncio
import contextlib
import json
import socket

import pytest

from hearthline.budget import SharedBudget
from hearthline.protocol.errors import RequestError
from hearthline.router.api import channel, connection, inputs
from hearthline.router.api.accounts import CPU_FRACTION, MAX_DEBT_S, Accounts
from hearthline.router.api.calls import Call
from hearthline.router.api.messages import RequestHead
from hearthline.router.api.metering import MeteredCoroutine, meter_child_tasks
from hearthline.router.api.response import Response
from hearthline.router.api.responses.conversations import MAX_ANNOTATION_COUNT, Conversation
from hearthline.runtime import Runtime
from tests.support.api import API_KEY
from tests.support.api_calls import CHAT, REQUEST
from tests.support.expected_failures import expect_failure


class Clocks:
    def __init__(self):
        self.cpu_s = 0.0
        runtime = Runtime(get_time=lambda: 0.0, get_cpu_time=lambda: self.cpu_s)
        self.accounts = Accounts(runtime, SharedBudget(1 << 30))

    def create_call(self, tenant="tenant", *, is_query=False):
        call = Call(RequestHead(b"POST / HTTP/1.1\r\n\r\n"), tenant, self.accounts)
        call.is_query = is_query
        call.acquire_slots()
        return call

    async def use_cpu(self, duration_s):
        await asyncio.sleep(0)
        self.cpu_s += duration_s


@pytest.fixture
async def clocks():
    meter_child_tasks()
    yield Clocks()
    asyncio.get_running_loop().set_task_factory(None)


async def test_query_is_charged_for_its_own_tasks_and_not_for_its_waits(clocks):
    async def handle_call():
        await asyncio.gather(clocks.use_cpu(0.1), clocks.use_cpu(0.1))
        await clocks.use_cpu(0.1)

    call = clocks.create_call(is_query=True)
    await asyncio.gather(
        asyncio.create_task(MeteredCoroutine(handle_call(), call)), clocks.use_cpu(5)
    )
    call.release()
    assert call.account.queries.available_at == pytest.approx(0.2997 / CPU_FRACTION - 1)
    assert not call.is_over_body_budget


async def test_small_queries_keep_their_documented_rate(clocks):
    for _ in range(1250):
        (call := clocks.create_call(is_query=True)).charge_time(0.0004)
        call.release()
    assert call.account.queries.available_at == pytest.approx(0)


async def test_burst_stops_at_the_budget_but_one_call_finishes(clocks):
    async def handle_call(call):
        for _ in range(10):
            await asyncio.sleep(0)
            call.check_budget()
            clocks.cpu_s += 0.05

    calls = [clocks.create_call() for _ in range(64)]
    tasks = [asyncio.create_task(MeteredCoroutine(handle_call(each), each)) for each in calls]
    results = await asyncio.gather(*tasks, return_exceptions=True)
    assert results[0] is None
    assert all(isinstance(each, RequestError) for each in results[1:])
    assert clocks.cpu_s < 0.8


@pytest.mark.parametrize("is_submitted", [False, True])
async def test_only_a_submitted_request_has_free_time(clocks, is_submitted):
    for _ in range(100):
        (call := clocks.create_call()).charge_time(0.004)
        if is_submitted:
            call.record_submission()
        call.release()
    assert call.is_over_body_budget != is_submitted


async def test_bursts_of_several_tenants_do_not_fill_the_core(clocks):
    """K2291."""
    for _ in range(10):
        for tenant in "abcd":
            if not (call := clocks.create_call(tenant)).is_over_body_budget:
                call.charge_time(0.05)
                clocks.cpu_s += 0.05
    assert clocks.cpu_s < 0.5


async def test_debt_is_capped_and_heavy_tenants_share_one_budget(clocks):
    clocks.create_call("first").charge_time(1000)
    assert clocks.accounts.get_account("first").bodies.available_at == MAX_DEBT_S
    clocks.create_call("second").charge_time(0.4)
    (call := clocks.create_call("third")).charge_time(0.2)
    assert call.is_over_body_budget


def test_item_is_stored_without_structure_that_no_turn_reads():
    annotation = {"type": "url_citation", "url": "u", "nested": [[1]]}
    part = {"type": "output_text", "text": "a", "annotations": [annotation, [[1]]] * 100}
    item = {"role": "assistant", "content": [part | {"logprobs": [{}]}], "x": {"a": 1}, "y": 1}
    (stored,) = asyncio.run(Conversation(None, [item], None).resolve_items())
    annotations = [annotation | {"nested": []}, []] * (MAX_ANNOTATION_COUNT // 2)
    expected_part = part | {"annotations": annotations, "logprobs": []}
    assert stored == item | {"content": [expected_part], "x": {}}


@pytest.fixture
async def request_large_reply(api_server, port):
    """Add a route that charges nothing itself, and yield a function that calls it."""
    sockets = []

    async def send_large_reply(_):
        return Response(bytes(12 << 20))

    async def connect(method="GET"):
        sockets.append(client := socket.socket())
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        client.connect(("127.0.0.1", port))
        client.sendall(
            f"{method} /v1/x HTTP/1.1\r\nAuthorization: Bearer {API_KEY}\r\n\r\n".encode()
        )
        client.setblocking(False)
        return client, await asyncio.get_running_loop().sock_recv(client, 12)

    api_server.application.add_routes({"/v1/x": dict.fromkeys((b"GET", b"POST"), send_large_reply)})
    api_server.accounts.memory.free_amount = 200 << 20
    yield connect
    for client in sockets:
        client.close()


async def test_unread_replies_of_any_route_stay_within_the_memory(api_server, request_large_reply):
    heads = [(await request_large_reply())[1] for _ in range(4)]
    assert [each[-3:] for each in heads] == [b"200", b"200", b"429", b"429"]
    for _ in range(4):  # The reply to a POST cannot be refused, so its connection is closed.
        with contextlib.suppress(ConnectionResetError):
            await request_large_reply("POST")
    assert sum(each.is_congested for each in api_server.list_connections()) <= 3


async def test_slow_streams_stay_within_the_memory(api_server, service, send_bytes):
    service.events = ["x" * 60_000] * 200
    memory = api_server.accounts.memory
    memory.free_amount = 100 << 20
    body = json.dumps(REQUEST | {"stream": True})
    head = f"POST {CHAT} HTTP/1.1\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: {len(body)}"
    for _ in range(4):
        reader, writer = await send_bytes(f"{head}\r\n\r\n{body}".encode())
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        with contextlib.suppress(ConnectionResetError):
            await reader.readline()
    async with asyncio.timeout(10):
        while len(api_server.list_connections()) > 1:
            await asyncio.sleep(0.05)
    assert sum(memory.amounts.values()) > 12_000_000


async def test_steady_slow_reader_is_not_disconnected(request_large_reply, monkeypatch):
    monkeypatch.setattr(channel, "WRITE_TIMEOUT_S", 0.5)
    (client, _), loop = await request_large_reply(), asyncio.get_running_loop()
    for _ in range(60):
        assert await loop.sock_recv(client, 32 << 10)
        await asyncio.sleep(0.02)


async def test_small_upload_may_be_slow_while_it_makes_progress(send_bytes, monkeypatch):
    monkeypatch.setattr(connection, "INPUT_TIMEOUT_S", 1.0)
    head = (
        f"POST /v1/files HTTP/1.1\r\nAuthorization: Bearer {API_KEY}\r\nContent-Length: 25\r\n\r\n"
    )
    reader, writer = await send_bytes(head.encode())
    for _ in range(25):
        await asyncio.sleep(0.1)
        writer.write(b"x")
    assert b" 404 " in await reader.readline()  # This server has no such route.


@expect_failure("K2291: a body is decoded in one step, whatever its number of arrays and objects")
async def test_step_decodes_a_bounded_number_of_arrays(http, monkeypatch):
    array_counts, decode_object = [0], inputs.decode_object

    def count_arrays(body):
        array_counts.append(body.count(b"["))
        return decode_object(body)

    monkeypatch.setattr(inputs, "decode_object", count_arrays)
    await (await http.post(CHAT, json=REQUEST | {"metadata": [[[[]]]] * 100_000})).read()
    assert max(array_counts) <= 100_000
