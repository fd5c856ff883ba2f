"""One tenant's connections, bodies and queries leave the router to the others."""

import asyncio
import random
import time
import tracemalloc

import pytest

from hearthline.budget import SharedBudget
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api import accounts, connection, server
from hearthline.router.api.calls import MAX_READER_COUNT
from hearthline.runtime import Runtime
from tests.support.api import (
    API_KEY,
    MAX_HELD_BYTES,
    MESSAGES,
    MODEL,
    OTHER_API_KEY,
    REQUEST_ID,
    build_text_events,
)
from tests.support.api_calls import BODY, CHAT, REQUEST, encode_head, encode_post, read_status
from tests.support.expected_failures import expect_failure

OTHER_TENANT = {"Authorization": f"Bearer {OTHER_API_KEY}"}


FETCH = encode_head(line=f"GET {CHAT}/{REQUEST_ID}")


def count_held_bytes(api_server):
    return sum(api_server.accounts.memory.amounts.values())


@pytest.fixture(autouse=True)
def shorten_sweep_interval(monkeypatch):
    monkeypatch.setattr(server, "SWEEP_INTERVAL_S", 0.02)


async def wait_until(is_true):
    async with asyncio.timeout(20):
        while not is_true():
            await asyncio.sleep(0.005)


@pytest.mark.parametrize(("key", "status"), [("wrong", 401), (API_KEY, 429)])
async def test_refusal_precedes_the_body_and_keeps_the_connection(send_bytes, service, key, status):
    service.header_refusal = failures.FLEET_BUSY
    reader, writer = await send_bytes(encode_post(key=key)[: -len(BODY)])
    assert await read_status(reader) == status
    service.header_refusal = None
    writer.write(BODY + encode_post())
    assert await read_status(reader) == 200
    assert len(service.submissions) == 1


async def test_pipelined_calls_are_answered_in_order_however_they_are_split(send_bytes, api_server):
    smuggled = encode_head(f"Content-Length: {len(encode_post())}", key="wrong") + encode_post()
    calls = [
        (encode_post(), 200),
        (encode_post("Connection: Upgrade", "Upgrade: h2c"), 200),
        (b"\r\n" + encode_head(line="GET /healthz"), 200),
        (encode_head(line="GET /v1/unknown"), 404),
        (smuggled, 401),
    ]
    rng = random.Random(1)
    for _ in range(40):
        chosen = rng.choices(calls, k=5)
        data = b"".join(call for call, _ in chosen)
        cuts = sorted(rng.sample(range(len(data)), rng.choice([0, 3, 30])))
        reader, writer = await send_bytes(b"")
        for start, end in zip([0, *cuts], [*cuts, None], strict=True):
            writer.write(data[start:end])
            await asyncio.sleep(0)
        assert [await read_status(reader) for _ in chosen] == [status for _, status in chosen]
        writer.close()
    await wait_until(lambda: not api_server.list_connections())
    assert count_held_bytes(api_server) == 0


async def test_mutated_bytes_raise_nothing_and_leak_nothing(send_bytes, api_server, caplog):
    chunked = encode_head("Transfer-Encoding: chunked") + b"%x\r\n%b\r\n0\r\n\r\n" % (
        len(BODY),
        BODY,
    )
    rng = random.Random(1)
    for _ in range(300):
        data = bytearray(b"".join(rng.choices([encode_post("Expect: 100-continue"), chunked], k=2)))
        for _ in range(rng.randint(1, 3)):
            start = rng.randrange(len(data))
            data[start : start + rng.randrange(3)] = rng.choice(
                [b"", b"\r\n", b"\xff", b"9", b" ", b":"]
            )
        reader, writer = await send_bytes(data)
        writer.write_eof()
        await reader.read()
    await wait_until(lambda: not api_server.list_connections())
    assert (count_held_bytes(api_server), caplog.text) == (0, "")


async def test_expect_header_gets_100_only_if_the_call_is_admitted(send_bytes):
    reader, writer = await send_bytes(encode_post("Expect: 100-continue")[: -len(BODY)])
    assert await read_status(reader) == 100
    writer.write(BODY)
    assert await read_status(reader) == 200
    writer.write(encode_post("Expect: 100-continue", key="wrong")[: -len(BODY)])
    assert await read_status(reader) == 401


@pytest.mark.parametrize("data", [b"", b"GET / HT", encode_post(key="wrong")[:-1]])
async def test_silent_connection_is_closed(send_bytes, monkeypatch, data):
    monkeypatch.setattr(connection, "INPUT_TIMEOUT_S", 0.02)
    reader, _ = await send_bytes(data)
    assert b" 200 " not in await asyncio.wait_for(reader.read(), 20)


def test_only_unused_accounts_are_removed_beyond_their_limit(monkeypatch):
    monkeypatch.setattr(accounts, "MAX_ACCOUNT_COUNT", 10)
    table = accounts.Accounts(Runtime(get_time=lambda: 0.0), SharedBudget(100))
    before = {tenant: table.get_account(tenant) for tenant in ("holding", "charged", "unused")}
    table.memory.add_amount("holding", 1)
    before["charged"].bodies.charge_time(1.0, 0.0)
    for index in range(30):
        table.get_account(f"t{index}")
    assert [table.get_account(tenant) is before[tenant] for tenant in before] == [True, True, False]


async def test_stalled_uploads_leave_memory_for_another_tenant(send_bytes, api_server, http):
    readers = [(await send_bytes(encode_head("Content-Length: 1000000")))[0] for _ in range(60)]
    assert await read_status(readers[-1]) == 429
    assert MAX_HELD_BYTES / 3 < count_held_bytes(api_server) <= MAX_HELD_BYTES / 2
    assert (await http.post(CHAT, data=BODY.ljust(1_000_000), headers=OTHER_TENANT)).status == 200


async def test_unread_fetches_leave_memory_for_another_tenant(
    send_bytes, api_server, http, service, monkeypatch
):
    monkeypatch.setattr(accounts, "CPU_FRACTION", 1000)
    await http.post(CHAT, json=REQUEST)
    service.events = build_text_events("a", "x" * 13_000_000)
    readers = [(await send_bytes(FETCH))[0] for _ in range(4)]
    assert await read_status(readers[-1]) == 429
    assert 0 < count_held_bytes(api_server) <= MAX_HELD_BYTES / 2
    assert (await http.get(f"{CHAT}/{REQUEST_ID}", headers=OTHER_TENANT)).status == 200


async def test_readers_of_one_request_are_limited_until_they_leave(send_bytes, http, service):
    await http.post(CHAT, json=REQUEST)
    service.is_finished.clear()
    *readers, excess = [(await send_bytes(FETCH))[0] for _ in range(MAX_READER_COUNT + 1)]
    assert await read_status(excess) == 429
    service.is_finished.set()
    assert {await read_status(reader) for reader in readers} == {200}
    readers = [(await send_bytes(FETCH))[0] for _ in range(MAX_READER_COUNT + 10)]
    assert {await read_status(reader) for reader in readers} == {200}


@pytest.mark.parametrize("target", [f"http://test{CHAT}/req_1", f"{CHAT}/req%5F1"])
async def test_limit_on_readers_covers_equivalent_urls(send_bytes, http, service, target):
    await http.post(CHAT, json=REQUEST)
    service.is_finished.clear()
    for _ in range(MAX_READER_COUNT):
        await send_bytes(FETCH)
    reader, _ = await send_bytes(encode_head(line=f"GET {target}?stream=true"))
    assert await read_status(reader) == 429


async def test_queries_beyond_a_budget_delay_no_creation_and_no_other_tenant(
    send_bytes, http, monkeypatch
):
    monkeypatch.setattr(accounts, "CPU_FRACTION", 1e-6)
    await http.post(CHAT, json=REQUEST)
    reader, _ = await send_bytes(FETCH * 2)
    assert await read_status(reader) == 200
    second_fetch = asyncio.create_task(read_status(reader))
    assert (await http.post(CHAT, json=REQUEST)).status == 200
    assert (await http.get(f"{CHAT}/{REQUEST_ID}", headers=OTHER_TENANT)).status == 200
    assert second_fetch.cancel()


async def test_refusals_beyond_a_budget_are_late_but_arrive(send_bytes, monkeypatch):
    monkeypatch.setattr(accounts, "CPU_FRACTION", 1e-6)
    started_at = asyncio.get_running_loop().time()
    reader, _ = await send_bytes(encode_post(key="wrong") * 2)
    assert [await read_status(reader) for _ in range(2)] == [401, 401]
    assert asyncio.get_running_loop().time() - started_at > 0.7


async def test_throttled_busy_reply_is_due_within_800_ms(send_bytes, service, monkeypatch):
    """It checks the scheduled time, because a busy machine would delay the measured one."""
    enqueue_action, delays_s = accounts.CpuBudget.enqueue_action, []

    def record_delay(budget, action, overdue_at):
        delays_s.append(overdue_at - budget._get_time())
        enqueue_action(budget, action, overdue_at)

    monkeypatch.setattr(accounts.CpuBudget, "enqueue_action", record_delay)
    monkeypatch.setattr(accounts, "CPU_FRACTION", 1e-6)
    service.header_refusal = failures.FLEET_BUSY
    reader, _ = await send_bytes(encode_post() * 2)
    assert [await read_status(reader) for _ in range(2)] == [429, 429]
    assert max(delays_s) < 0.8


@pytest.mark.parametrize("refusal", [None, failures.DRAINING])
@pytest.mark.parametrize("is_streaming", [False, True])
async def test_draining_router_closes_each_connection(http, service, refusal, is_streaming):
    service.is_draining, service.header_refusal = True, refusal
    response = await http.post(CHAT, json=REQUEST | {"stream": is_streaming})
    assert response.headers["Connection"] == "close"


@pytest.mark.parametrize("refusal", [None, failures.RATE_LIMITED])
@pytest.mark.parametrize("is_streaming", [False, True])
async def test_every_reply_has_the_rate_limit_headers(http, service, refusal, is_streaming):
    service.header_refusal = refusal
    response = await http.post(CHAT, json=REQUEST | {"stream": is_streaming})
    assert response.headers["x-ratelimit-limit-requests"] == "60"
    assert ("retry-after-ms" in response.headers) == bool(refusal)


@pytest.mark.parametrize("is_limited", [False, True])
async def test_burst_is_served_whole_or_refused_as_soon_as_admission_has_seen_it(
    send_bytes, service, monkeypatch, is_limited
):
    monkeypatch.setattr(accounts, "MAX_STARTING_CREATIONS", 4)
    if is_limited:
        service.check_headers = lambda *_, **__: (
            failures.RATE_LIMITED if service.submissions else None
        )
    connections = [await send_bytes(b"") for _ in range(40)]
    for _, writer in connections:
        writer.write(encode_post())
    statuses = [await read_status(reader) for reader, _ in connections]
    assert statuses.count(200) == (4 if is_limited else 40)


async def test_large_bodies_beyond_a_budget_are_refused_for_their_tenant_only(http, monkeypatch):
    monkeypatch.setattr(accounts, "CPU_FRACTION", 1e-6)
    body = BODY.ljust(500_000)
    replies = [
        await http.post(CHAT, data=body, headers=headers) for headers in ({}, {}, OTHER_TENANT)
    ]
    assert [reply.status for reply in replies] == [200, 429, 200]


async def test_busy_replies_that_needed_a_body_lead_to_refusals_from_the_headers(
    http, service, monkeypatch
):
    monkeypatch.setattr(accounts, "CPU_FRACTION", 1e-6)
    service.refusal = failures.FLEET_BUSY
    await http.post(CHAT, json=REQUEST)
    service.refusal = None
    replies = [await http.post(CHAT, json=REQUEST, headers=each) for each in ({}, OTHER_TENANT)]
    assert [reply.status for reply in replies] == [429, 200]


@pytest.mark.parametrize("data", [b"\r\n" * 1000, b"\x16\x03\x01", b"GET /" + b"a" * 17_000])
async def test_input_that_cannot_be_a_request_gets_400_at_once(send_bytes, data):
    reader, _ = await send_bytes(data)
    assert await read_status(reader) == 400


async def test_idle_connections_keep_no_outcome_in_memory(send_bytes, http, service):
    await http.post(CHAT, json=REQUEST)
    service.events = build_text_events("a", "x" * 1_000_000)
    tracemalloc.start()
    try:
        for _ in range(10):
            assert await read_status((await send_bytes(FETCH))[0]) == 200
        assert tracemalloc.get_traced_memory()[0] < 4_000_000
    finally:
        tracemalloc.stop()


async def test_any_target_gets_one_response_and_no_server_error(send_bytes, http, caplog):
    await http.post(CHAT, json=REQUEST)
    rng, statuses = random.Random(1), set()
    prefixes = f"{CHAT}/{REQUEST_ID}", "/v1/models", "http://test/v1/models", "http://test", "/"
    suffixes = "/", "/cancel", "?", "&", "wait=", "0", "%ff", "%0d%0a", "%", "#", ":99999", ".."
    for _ in range(200):
        target = rng.choice(prefixes) + "".join(rng.choices(suffixes, k=rng.randrange(4)))
        line = f"{rng.choice(['GET', 'PUT', 'OPTIONS'])} {target}"
        reader, writer = await send_bytes(encode_head("Connection: close", line=line))
        response = await reader.read()
        writer.close()
        assert response.count(b"\r\n\r\n") == 1
        statuses.add(int(response.split()[1]))
    assert (statuses, caplog.text) == ({200, 400, 404, 405}, "")


async def test_waiting_repeat_does_not_delay_a_fetch(http, service):
    async def submit_request():
        body, headers = REQUEST, {"Idempotency-Key": "key"}
        async with http.post(CHAT, json=body, headers=headers) as response:
            response.raise_for_status()

    service.is_finished.clear()
    async with asyncio.TaskGroup() as group:
        for _ in range(2):
            service.is_waiting.clear()
            group.create_task(submit_request())
            await service.is_waiting.wait()
        started_at = time.monotonic()
        async with http.get(f"{CHAT}/{REQUEST_ID}?wait=0"):
            elapsed_s = time.monotonic() - started_at
        service.is_finished.set()
    assert elapsed_s < 0.2


@expect_failure("K508: repeats wait for query slots")
async def test_concurrent_repeats_get_their_busy_reply_within_800_ms(http, service):
    async def refuse_after_search(submission):
        await asyncio.sleep(0.5)
        raise RequestError(failures.FLEET_BUSY)

    async def measure_busy_reply_s():
        body, started_at = {"model": MODEL, "messages": MESSAGES}, time.monotonic()
        headers = {"Idempotency-Key": "key"}
        async with http.post("/v1/chat/completions", json=body, headers=headers) as response:
            return time.monotonic() - started_at if response.status == 429 else 0

    service.submit = refuse_after_search
    assert max(await asyncio.gather(*(measure_busy_reply_s() for _ in range(5)))) <= 0.8
