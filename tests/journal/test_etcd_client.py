"""Retries of `EtcdStore`, against mock members."""

import asyncio
import contextlib
import functools
import gc
import socket
import time
from types import SimpleNamespace

import pytest
from grpclib import GRPCError, Status
from msgspec.structs import replace

from hearthline.store.checksums import UNVERIFIED_PREFIX, add_checksum
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.schema import Method
from hearthline.store.etcd.store import MAX_TRY_TIMEOUT_S, EtcdStore
from hearthline.store.interface import (
    ABSENT,
    QueueTimeoutError,
    Result,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.witness.client import Witness
from tests.support.mock_etcd import serve_transactions

APPLIED = {"transaction": {"is_applied": True}}


def encode_response(responses, **header):
    response = Method.TRANSACT.response_type(header={"revision": 7, **header}, responses=responses)
    return response.SerializeToString()


def decode_request(request):
    return Method.TRANSACT.request_type.FromString(request.message)


@pytest.fixture(autouse=True)
def disable_witness(monkeypatch):
    """Its search for the supervisors would add tries."""
    monkeypatch.setattr(Witness, "run", lambda *_: asyncio.sleep(0))


@pytest.fixture
async def open_mock_store():
    """Return an async function of one handler for each member, which lists the members tried."""
    async with contextlib.AsyncExitStack() as stack:

        async def open_store(*handlers):
            urls, tried_indexes = [], []
            for index, handler in enumerate(handlers):

                async def record_try(request, index=index, handler=handler):
                    tried_indexes.append(index)
                    return await handler(request)

                urls.append(await stack.enter_async_context(serve_transactions(record_try)))
            store = EtcdStore(urls, None, 1 << 30, Witness())
            stack.push_async_callback(store.close)
            return store, tried_indexes

        yield open_store


async def succeed(request):
    return encode_response([APPLIED] * len(decode_request(request).success))


async def hang(_):
    await asyncio.Event().wait()


async def refuse(_):
    raise GRPCError(Status.UNAVAILABLE, "etcdserver: no leader")


async def disconnect(request):
    request.transport.abort()
    await hang(request)


async def send_other_message(_):
    return b"not etcd"


@pytest.mark.parametrize("failure", [hang, refuse, disconnect, send_other_message])
async def test_failed_member_is_tried_once_and_then_avoided(open_mock_store, failure, monkeypatch):
    # On a busy machine the healthy members could miss the shortest timeout, and count as failed.
    monkeypatch.setattr("hearthline.store.etcd.store.MIN_TRY_TIMEOUT_S", MAX_TRY_TIMEOUT_S)
    store, tried_indexes = await open_mock_store(failure, succeed, succeed)
    for _ in range(5):
        assert (await store.transact(Transaction())).revision == 7
    assert tried_indexes.count(0) == 1


async def test_try_that_timed_out_can_still_answer(open_mock_store):
    is_retried = asyncio.Event()

    async def succeed_after_retry(request):
        await is_retried.wait()
        return await succeed(request)

    async def hang_on_retry(request):
        is_retried.set()
        await hang(request)

    store, _ = await open_mock_store(succeed_after_retry, hang_on_retry)
    assert (await store.transact(Transaction())).is_applied


@pytest.mark.parametrize("has_new_leader", [False, True])
async def test_large_write_is_repeated_only_after_a_change_of_leader(
    open_mock_store, monkeypatch, has_new_leader
):
    async def fetch_status(store, endpoint):
        return SimpleNamespace(raft_term=int(has_new_leader))  # The store starts with term 0.

    async def answer_slowly(request):
        await asyncio.sleep(3)
        return await succeed(request)

    monkeypatch.setattr(EtcdStore, "_poll_status", lambda _: asyncio.sleep(0))
    monkeypatch.setattr(EtcdStore, "_fetch_voter_status", fetch_status)
    store, tried_indexes = await open_mock_store(answer_slowly, succeed)
    write = Transaction(puts=[(b"key", bytes(2_000_000))], needs_confirmation=False)
    assert (await store.transact(write)).is_applied
    assert tried_indexes == [0, 1][: 1 + has_new_leader]


async def test_long_stall_draws_few_tries(open_mock_store):
    store, tried_indexes = await open_mock_store(hang, hang, hang)
    with pytest.raises(StoreUnavailableError):
        await store.transact(Transaction())
    tried_indexes.clear()
    writes = []
    for _ in range(10):
        writes.append(asyncio.ensure_future(store.transact(Transaction())))
        await asyncio.sleep(0.1)
    await asyncio.gather(*writes, return_exceptions=True)
    assert len(tried_indexes) <= 15


async def test_lagging_member_gets_few_polls_however_many_batches_wait(open_mock_store):
    has_caught_up = asyncio.Event()

    async def commit_batch(request):
        return encode_response([APPLIED] * len(decode_request(request).success), member_id=1)

    async def confirm_batch(request):
        if not has_caught_up.is_set():
            raise GRPCError(Status.OUT_OF_RANGE, "required revision is a future revision")
        reads = [{"read": {}}] * len(decode_request(request).success)
        return encode_response(reads, member_id=2)

    store, tried_indexes = await open_mock_store(commit_batch, confirm_batch)
    writes, started_at = [], time.monotonic()
    for index in range(15):
        writes.append(store.transact(Transaction([(b"%d" % index, ABSENT)])))
        await asyncio.sleep(0.02)
    has_caught_up.set()
    poll_count = 10 + (time.monotonic() - started_at) / 0.05
    assert all(result.is_applied for result in await asyncio.gather(*writes))
    assert tried_indexes.count(1) <= 2 * len(writes) + poll_count


async def test_confirmation_after_a_failover_does_not_wait_for_the_former_leader(
    open_mock_store, monkeypatch
):
    monkeypatch.setattr("hearthline.store.etcd.store.MIN_TRY_TIMEOUT_S", MAX_TRY_TIMEOUT_S)
    failure_handlers = {}

    async def serve_member(member_id, request):
        operations = decode_request(request).success
        is_read = operations[0].HasField("read")
        if handler := failure_handlers.get((member_id, is_read)):
            await handler(request)
        responses = [{"read": {}} if is_read else APPLIED] * len(operations)
        return encode_response(responses, member_id=member_id)

    store, _ = await open_mock_store(*(functools.partial(serve_member, n) for n in (1, 2, 3)))
    write = Transaction([(b"key", ABSENT)])
    failure_handlers = {(3, True): hang}
    await store.transact(write)
    failure_handlers = {(1, False): refuse, (1, True): hang}
    store._get_try_timeout_s = lambda **_: 10.0  # As after the slow commit of an election.
    assert (await store.transact(write)).is_applied


async def test_stale_reads_that_wait_for_a_slow_member_share_a_call(open_mock_store):
    async def read_slowly(request):
        await asyncio.sleep(0.05)
        keys = [operation.read.key for operation in decode_request(request).success]
        entries = [{"key": key, "value": add_checksum(key, key.upper())} for key in keys]
        return encode_response([{"read": {"entries": [entry]}} for entry in entries])

    store, tried_indexes = await open_mock_store(*[read_slowly] * 3)
    keys, reads = [b"key-%d" % index for index in range(30)], []
    for key in keys:
        reads.append(store.transact(Transaction(reads=[key], may_be_stale=True)))
        await asyncio.sleep(0)
    values = [[entry.value for entry in each.entries] for each in await asyncio.gather(*reads)]
    assert values == [[key.upper()] for key in keys]
    assert len(tried_indexes) <= 9


async def test_outage_names_its_cause(open_mock_store):
    store, tried_indexes = await open_mock_store(refuse, refuse, refuse)
    with pytest.raises(StoreUnavailableError, match="no leader"):
        await store.transact(Transaction())
    assert len(tried_indexes) < 150


async def test_slow_cluster_gets_one_copy_of_a_batch(open_mock_store):
    async def succeed_slowly(request):
        await asyncio.sleep(MAX_TRY_TIMEOUT_S + 0.1)
        return await succeed(request)

    store, tried_indexes = await open_mock_store(*[succeed_slowly] * 3)
    await store.transact(Transaction())
    tried_indexes.clear()
    await store.transact(Transaction())
    assert len(tried_indexes) == 1


async def test_heartbeat_does_not_wait_for_a_backlog(open_mock_store):
    async def hang_on_deletes(request):
        is_backlog = b"backlog" in request.message
        return await (hang if is_backlog else succeed)(request)

    store, _ = await open_mock_store(hang_on_deletes)
    # Writes to one key need a batch each.
    backlog = asyncio.gather(
        *(store.transact(Transaction(deletes=[b"backlog"])) for _ in range(50)),
        return_exceptions=True,
    )
    await asyncio.sleep(0)
    assert (await store.transact(Transaction(is_urgent=True))).is_applied
    assert isinstance((await backlog)[-1], QueueTimeoutError)


async def test_stalled_member_gets_no_more_connections_than_a_healthy_one(open_mock_store):
    transports = set()

    async def record_and_hang(request):
        transports.add(request.transport)
        await hang(request)

    store, tried_indexes = await open_mock_store(record_and_hang)
    for _ in range(3):
        with pytest.raises(StoreUnavailableError):
            await store.transact(Transaction())
    assert len(tried_indexes) > 3 and len(transports) == 1


async def test_cancelled_request_leaves_its_handshake_for_the_next():
    connections = []
    server = await asyncio.start_server(lambda *pair: connections.append(pair), "127.0.0.1", 0)
    async with server:
        endpoint = Endpoint("http://{}:{}".format(*server.sockets[0].getsockname()), None)
        for iteration_count in (1, 2):
            response = endpoint.send("/cancelled", b"")
            for _ in range(iteration_count):
                await asyncio.sleep(0)
            response.cancel()
        await asyncio.sleep(0.1)
        ((reader, writer),) = connections
        endpoint.send("/next", b"").cancel()
        assert b"/cancelled" not in await reader.readuntil(b"/next")
        writer.close()
        await writer.wait_closed()


async def test_outage_leaves_no_reference_cycle_with_a_prompt():
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        store = EtcdStore(["http://{}:{}".format(*unused.getsockname())], None, 1 << 30, Witness())
        gc.collect()
        gc.freeze()  # Hides the errors that earlier tests still refer to.
        gc.disable()
        with contextlib.suppress(StoreUnavailableError):
            await store.transact(Transaction(puts=[(b"key", b"prompt")]))
        await store.close()
    leaked_errors = [item for item in gc.get_objects() if isinstance(item, StoreUnavailableError)]
    gc.enable()
    assert leaked_errors == []


async def test_replies_that_are_always_late_count_once_a_heartbeat_has_seen_one(open_mock_store):
    async def succeed_late(request):
        await asyncio.sleep(1.1)
        return await succeed(request)

    store, _ = await open_mock_store(*[succeed_late] * 3)
    with pytest.raises(StoreUnavailableError):
        await store.transact(Transaction(is_urgent=True))
    assert (await store.transact(Transaction(is_urgent=True))).is_applied
    assert (await store.transact(Transaction())).is_applied


INTACT = add_checksum(b"key", b"value")
DAMAGED = INTACT.replace(b"value", b"vblue")
READ = Transaction(reads=[b"key"])


def create_read_handler(value, cluster_id=0):
    """Return the handler of a member that stores `value` under `key`, or nothing if it is None."""
    entries = [{"key": b"key", "revision": 5, "value": value}] if value else []
    responses = [{"read": {"entries": entries}}]

    async def send_entries(request):
        is_local = decode_request(request).success[0].HasField("read")
        nested = [{"transaction": {"is_applied": True, "responses": responses}}, {}]
        header = {"cluster_id": cluster_id, "member_id": request.port}
        return encode_response(responses if is_local else nested, **header)

    return send_entries


@pytest.mark.parametrize(
    ("stored_values", "expected"),
    [
        ((DAMAGED, INTACT, INTACT), [b"value"]),
        ((None, INTACT, INTACT), [b"value"]),
        ((INTACT, None, None), []),
        ((INTACT, None, INTACT), [b"value"]),
        ((DAMAGED, INTACT, DAMAGED), [UNVERIFIED_PREFIX + DAMAGED]),
    ],
)
@pytest.mark.parametrize("read", [READ, replace(READ, is_bulk=True, as_of=Result(True, 7))])
async def test_result_is_the_one_that_two_members_give(
    open_mock_store, read, stored_values, expected
):
    store, _ = await open_mock_store(*map(create_read_handler, stored_values))
    assert [each.value for each in (await store.transact(read)).entries] == expected


@pytest.mark.parametrize(
    "other_handler",
    [refuse, hang, create_read_handler(INTACT), create_read_handler(None, cluster_id=1)],
    ids=["unavailable", "paused", "other data", "other cluster"],
)
async def test_absence_that_no_second_member_confirms_is_not_returned(
    open_mock_store, other_handler
):
    store, _ = await open_mock_store(create_read_handler(None), other_handler, refuse)
    with pytest.raises(StoreUnavailableError):
        await store.transact(READ)


async def test_plain_commit_waits_for_no_confirmation_of_its_batch(open_mock_store):
    async def hang_on_local_reads(request):
        if decode_request(request).success[0].HasField("read"):
            await hang(request)
        return await succeed(request)

    store, _ = await open_mock_store(*[hang_on_local_reads] * 3)
    read = store.transact(READ)
    for _ in range(2):
        await store.transact(Transaction([(b"id", 0)], [(b"id", b"")], needs_confirmation=False))
    assert not read.done()
    with pytest.raises(StoreUnavailableError):
        await read
