"""The gRPC connections to a member: statuses, flow control, cancellations and revocations."""

import asyncio
import contextlib
import random

import pytest
from grpclib import GRPCError, Status

from hearthline.protocol.pki.authority import read_certificate
from hearthline.protocol.pki.credentials import create_server_context
from hearthline.replica.credentials import issue_journal_credentials
from hearthline.store.etcd import grpc
from hearthline.store.etcd.codec import TRANSACT_PATH
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.security import create_grpc_context
from hearthline.store.etcd.trust import load_trust_store
from hearthline.store.interface import StoreFullError, StoreUnavailableError
from tests.support.mock_etcd import serve_transactions
from tests.support.waiting import wait_for_result


@pytest.fixture
async def open_endpoint():
    async with contextlib.AsyncExitStack() as stack:

        async def open_mock_endpoint(handler, server_context=None, *arguments):
            url = await stack.enter_async_context(serve_transactions(handler, server_context))
            return stack.enter_context(contextlib.closing(Endpoint(url, *arguments or [None])))

        yield open_mock_endpoint


async def echo_message(call):
    return call.message


async def test_concurrent_calls_of_any_size_get_their_own_responses(open_endpoint, monkeypatch):
    monkeypatch.setattr(grpc, "_MAX_STREAM_ID", 41)
    rng = random.Random(0)

    async def echo_later(call):
        await asyncio.sleep(rng.random() / 50)
        return call.message

    endpoint = await open_endpoint(echo_later)
    sizes = [1, 16_379, 16_380, 65_536, 9 << 20, *(1 << rng.randrange(20) for _ in range(60))]
    messages = [rng.randbytes(size) for size in sizes]
    responses = [endpoint.send(TRANSACT_PATH, message) for message in messages]
    await responses[0]
    for index in rng.sample(range(5, len(sizes)), 15):
        responses[index].cancel()
    await asyncio.wait(responses)
    assert all(r.cancelled() or r.result() == m for r, m in zip(responses, messages, strict=True))


async def test_receive_window_is_renewed(open_endpoint, monkeypatch):
    monkeypatch.setattr(grpc, "_RECEIVE_WINDOW_BYTES", 100_000)
    endpoint = await open_endpoint(echo_message)
    for _ in range(20):
        assert len(await endpoint.call(TRANSACT_PATH, bytes(50_000), 10)) == 50_000


@pytest.mark.parametrize(
    ("status", "message", "error_type"),
    [
        (Status.RESOURCE_EXHAUSTED, "etcdserver: mvcc: database space exceeded", StoreFullError),
        (Status.RESOURCE_EXHAUSTED, "etcdserver: too many requests", StoreUnavailableError),
        (Status.UNAVAILABLE, "100% über", StoreUnavailableError),
    ],
)
async def test_error_states_its_status(open_endpoint, status, message, error_type):
    async def refuse_call(_):
        raise GRPCError(status, message)

    endpoint = await open_endpoint(refuse_call)
    for _ in range(2):
        with pytest.raises(StoreUnavailableError, match=f"{status.value}: {message}") as raised:
            await endpoint.send(TRANSACT_PATH, b"request")
        assert raised.type is error_type


@pytest.mark.parametrize(
    "greeting", [b"HTTP/1.1 400 Bad Request\r\n\r\n", bytes([0, 0, 4, 7, *[0] * 9])]
)
async def test_server_that_takes_no_call_fails_it_at_once(greeting):
    async def send_greeting(reader, writer):
        await reader.readuntil(b"request")
        writer.write(greeting)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            await reader.read()

    async with await asyncio.start_server(send_greeting, "127.0.0.1", 0) as server:
        endpoint = Endpoint("http://{}:{}".format(*server.sockets[0].getsockname()), None)
        with pytest.raises(StoreUnavailableError, match=r"not HTTP/2|is closing"):
            await endpoint.call(TRANSACT_PATH, b"request", 10)


async def test_silent_connection_is_replaced_and_finishes_its_other_calls(open_endpoint):
    transports, may_answer = [], asyncio.Event()

    async def stop_reading(call):
        transports.append(call.transport)
        if call.message == b"slow":
            call.transport.pause_reading()
            await may_answer.wait()
        return call.message

    endpoint = await open_endpoint(stop_reading)
    slow_response = endpoint.send(TRANSACT_PATH, b"slow")
    await wait_for_result(lambda: transports)
    await asyncio.sleep(0.1)
    with pytest.raises(StoreUnavailableError, match="no response"):
        await endpoint.call(TRANSACT_PATH, b"cancelled", 0.05)
    await asyncio.sleep(grpc.PROBE_TIMEOUT_S + 0.1)
    assert await endpoint.call(TRANSACT_PATH, b"next", 10) == b"next"
    may_answer.set()
    assert await slow_response == b"slow"
    transports[0].resume_reading()
    await wait_for_result(transports[0].is_closing)


async def test_revoked_member_gets_no_request_and_its_response_is_discarded(
    open_endpoint, tmp_path
):
    for name, hosts in (("replica", ["127.0.0.1"]), ("router", [])):
        issue_journal_credentials(tmp_path, tmp_path / name, name, "denver", hosts)
    trust, messages = load_trust_store(tmp_path / "router"), []

    async def revoke_during_call(call):
        messages.append(call.message)
        if call.message == b"second":
            trust.revoked_serial_numbers = {read_certificate(tmp_path / "replica").serial_number}
        return call.message

    server_context = create_server_context(tmp_path / "replica")
    client_context = create_grpc_context(tmp_path / "router")
    endpoint = await open_endpoint(revoke_during_call, server_context, client_context, trust)
    assert await endpoint.send(TRANSACT_PATH, b"first") == b"first"
    for message in (b"second", b"third"):
        with pytest.raises(StoreUnavailableError, match="revoked"):
            await endpoint.send(TRANSACT_PATH, message)
    assert messages == [b"first", b"second"]
