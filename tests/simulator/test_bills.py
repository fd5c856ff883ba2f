"""A tenant pays at most for what it received or ordered, and exactly that if nothing broke."""

import asyncio
import contextlib
import random

import pytest

from hearthline.protocol.request_ids import parse_metro
from hearthline.store import keys
from hearthline.testbed.scenario import GpuClass, Metro
from hearthline.testbed.simulator.network import cut_routes
from hearthline.testbed.simulator.usage import list_written_usage, predict_usage
from tests.support.simulation.bills import (
    ENTRY_ROUTER,
    OWNER_ROUTER,
    TOKEN_COUNT,
    count_received_tokens,
    create_fleet,
    run_and_read_bills,
    stop_router,
    submit,
)
from tests.support.simulator import METRO, create_cluster, make_call


async def run_random_client(cluster, rng, index):
    """Return the record, and whether the client has ordered a background request."""
    await asyncio.sleep(rng.uniform(0, 3))
    router_ids, kind = (
        list(cluster.routers),
        rng.choice(["stream"] * 4 + ["blocking", "background"]),
    )
    record = await submit(
        cluster,
        rng.choice(router_ids),
        index,
        timeout_s=None if kind == "background" else rng.choice([None, rng.uniform(0.3, 6)]),
        is_streaming=kind == "stream",
        is_background=kind == "background",
        idempotency_key=rng.choice([None, f"key{index}"]),
    )
    for _ in range(rng.randint(0, 3) if record.request_id else 0):
        await asyncio.sleep(rng.choice([0, 0, 1, 8]) * rng.random())
        router_id = rng.choice(router_ids)
        match rng.choice(["resume", "resume", "fetch", "cancel", "delete", "describe"]):
            case "resume":
                timeout_s = rng.choice([None, rng.uniform(0.3, 2)])
                await make_call(cluster, record, "resume", router_id, None, 0, timeout_s=timeout_s)
            case "fetch":
                await make_call(cluster, record, "fetch", router_id, rng.choice([0, 20]))
            case "describe":
                router = cluster.routers[router_id]
                if not router.process.has_exited:
                    router.process.start_task(describe_request(router, record))
            case operation:
                await make_call(cluster, record, operation, router_id)
    return record, kind == "background" and record.request_id is not None


async def describe_request(router, record):
    """As a reference from another request does."""
    with contextlib.suppress(Exception):
        await router.router.service.describe(record.tenant, record.request_id)


async def inject_fault(cluster, rng, fault):
    await asyncio.sleep(rng.uniform(1, 7))
    router = rng.choice(list(cluster.routers.values()))
    if fault == "reclaim":
        for home in rng.sample(list(cluster.homes.values()), 3):
            home.panel.set_budget(0)
    elif fault == "partition":
        others = [each.host for each in cluster.routers.values() if each is not router]
        with cut_routes(router.host, others):
            await asyncio.sleep(10)
    elif fault:
        await stop_router(router, fault)
        await asyncio.sleep(3)
        router.start()


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("fault", [None, "drain", "reclaim", "partition", "kill"])
def test_bill_matches_what_random_clients_received(seed, fault):
    cluster, rng, results = create_fleet(seed), random.Random(f"{seed} {fault}"), []

    async def run_script():
        clients = [run_random_client(cluster, random.Random(rng.random()), i) for i in range(14)]
        results.extend((await asyncio.gather(inject_fault(cluster, rng, fault), *clients))[1:])

    bills, traces = run_and_read_bills(cluster, run_script)
    # One batch of the simulated engine can be on its way when a client disconnects.
    max_in_flight_tokens = 32
    for record, is_ordered in results:
        if not record.request_id:
            continue
        assert parse_metro(record.request_id) == METRO
        (_, billed_count), outcome = bills.pop(record.request_id), traces[record.request_id].outcome
        received_count = count_received_tokens(record)
        if not is_ordered:
            assert billed_count <= received_count + max_in_flight_tokens, record
        if not fault and is_ordered and not outcome.failure:
            assert billed_count == TOKEN_COUNT, record
        elif not fault:
            assert billed_count >= received_count, record
    assert [bill for bill in bills.values() if bill[1]] == []


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
@pytest.mark.parametrize("fault", ["kill", "partition"])
@pytest.mark.parametrize("is_streaming", [True, False])
def test_call_that_breaks_during_the_commit_of_its_outcome_is_free(router_id, fault, is_streaming):
    cluster, records = create_fleet(), []
    router = cluster.routers[router_id]

    async def break_router():
        router.host.is_partitioned = True
        await asyncio.sleep(20 * (fault == "partition"))
        router.kill()
        router.host.is_partitioned = False
        router.start()

    def observe_transaction(sender, transaction, result):
        if any(key.startswith(keys.OUTCOME) for key, _ in transaction.puts) and not breaks:
            router.host.is_partitioned = True
            breaks.append(cluster.scheduler.main_process.start_task(break_router()))

    async def run_script():
        records.append(await submit(cluster, router_id, is_streaming=is_streaming, timeout_s=60))

    breaks = []
    cluster.journals[METRO].observers.append(observe_transaction)
    bills, _ = run_and_read_bills(cluster, run_script)
    assert (records[0].calls[0].result != "completed", list(bills.values())) == (True, [(0, 0)])


@pytest.mark.parametrize("cut_s", [1, 3])
def test_forwarded_stream_that_a_partition_breaks_is_free(cut_s):
    cluster = create_fleet()
    owners = [router.host for name, router in cluster.routers.items() if name != ENTRY_ROUTER]

    async def cut_entry():
        await asyncio.sleep(cut_s)
        with cut_routes(cluster.hosts[ENTRY_ROUTER], owners):
            await asyncio.sleep(20)

    async def run_script():
        record, _ = await asyncio.gather(submit(cluster, ENTRY_ROUTER), cut_entry())
        assert record.calls[0].error_code == "metro_unavailable"

    assert list(run_and_read_bills(cluster, run_script)[0].values()) == [(0, 0)]


@pytest.mark.parametrize("is_flex", [False, True])
def test_stream_that_a_journal_outage_ends_with_an_error_is_free(is_flex):
    cluster = create_fleet()

    async def stop_journal():
        await asyncio.sleep(2)
        for replica_id in cluster.journals[METRO].replicas:
            await cluster.pause("journal", replica_id)
        await asyncio.sleep(50)
        for replica_id in cluster.journals[METRO].replicas:
            await cluster.resume("journal", replica_id)

    async def run_script():
        record, _ = await asyncio.gather(
            submit(cluster, OWNER_ROUTER, is_flex=is_flex), stop_journal()
        )
        assert record.calls[0].error_code == "journal_unavailable"

    assert list(run_and_read_bills(cluster, run_script)[0].values()) == [(0, 0)]


def test_repeat_whose_reply_fails_is_free():
    cluster = create_fleet()

    async def run_script():
        await submit(cluster, OWNER_ROUTER, timeout_s=1, is_streaming=False, idempotency_key="key")
        await asyncio.sleep(20)
        repeats = cluster.routers[OWNER_ROUTER].router.local_submitter.repeats
        open_repeat = repeats.open_repeat

        async def open_repeat_and_stall(*arguments):
            await open_repeat(*arguments)
            await asyncio.Future()

        repeats.open_repeat = open_repeat_and_stall
        await submit(cluster, OWNER_ROUTER, timeout_s=3, is_streaming=False, idempotency_key="key")

    assert list(run_and_read_bills(cluster, run_script)[0].values()) == [(0, 0)]


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
def test_stream_that_is_closed_before_its_first_token_pays_for_the_prompt(router_id):
    cluster = create_fleet()

    async def run_script():
        record = await submit(cluster, router_id, timeout_s=0.3, prompt_tokens=4000)
        assert (record.calls[0].http_status, count_received_tokens(record)) == (200, 0)

    ((prompt_tokens, token_count),) = run_and_read_bills(cluster, run_script)[0].values()
    assert (prompt_tokens >= 4000, token_count) == (True, 0)


@pytest.mark.parametrize("fault", ["drain", "kill"])
@pytest.mark.parametrize("ending", ["completion", "cancel", "background"])
def test_change_of_owner_keeps_what_a_client_has_received_or_ordered(fault, ending):
    cluster, records, other_id = create_fleet(), [], f"{METRO}-router-1"
    owner = cluster.routers[OWNER_ROUTER]

    async def run_script():
        options = {"is_background": ending == "background", "timeout_s": 1.5, "token_count": 1200}
        records.append(await submit(cluster, OWNER_ROUTER, **options))
        await asyncio.sleep(1)
        await stop_router(owner, fault)
        await asyncio.sleep(4)
        owner.start()
        if ending == "cancel":
            await make_call(cluster, records[0], "cancel", other_id)

    bills, traces = run_and_read_bills(cluster, run_script)
    ((_, token_count),), (trace,) = bills.values(), traces.values()
    assert len({record.owner for _, record in trace.records}) == 2
    expected_count = 1200 if ending == "background" else count_received_tokens(records[0])
    assert token_count == expected_count > 0


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
@pytest.mark.parametrize("ending", ["closed", "fetched", "broken"])
def test_stream_of_a_moved_request_is_billed_only_if_its_client_closed_it(router_id, ending):
    cluster, records = create_fleet(), []

    async def reclaim_power():
        await asyncio.sleep(2)
        (home,) = (each for each in cluster.homes.values() if each.engines[0].outputs)
        home.panel.set_budget(0)

    async def run_script():
        timeout_s = None if ending == "broken" else 1.5
        submission = submit(cluster, router_id, timeout_s=timeout_s, token_count=900)
        records.append((await asyncio.gather(submission, reclaim_power()))[0])
        if ending == "fetched":
            await make_call(cluster, records[0], "fetch", router_id, 30)

    bills, traces = run_and_read_bills(cluster, run_script)
    ((prompt_tokens, token_count),), (trace,) = bills.values(), traces.values()
    received_count = count_received_tokens(records[0])
    assert (trace.outcome.attempt, received_count > 0) == (2, True)
    assert (received_count == 900) == (ending == "fetched")
    expected = (False, 0) if ending == "broken" else (True, received_count)
    assert (prompt_tokens > 0, token_count) == expected


@pytest.mark.parametrize("key", [None, "key"])
def test_forwarded_background_response_is_billed_without_a_fetch(key):
    cluster = create_fleet()

    async def run_script():
        await submit(cluster, ENTRY_ROUTER, is_background=True, idempotency_key=key)

    ((_, token_count),) = run_and_read_bills(cluster, run_script)[0].values()
    assert token_count == TOKEN_COUNT


def test_router_that_stops_right_after_a_delivery_reports_it():
    cluster = create_fleet()
    entry = cluster.routers[ENTRY_ROUTER]
    service = entry.router.service
    report_delivery = service.report_delivery

    def report_and_stop(*arguments):
        report_delivery(*arguments)
        entry.process.start_task(entry.router.stop())

    async def run_script():
        service.report_delivery = report_and_stop
        await submit(cluster, ENTRY_ROUTER)
        await asyncio.sleep(3)
        entry.kill()
        entry.start()

    ((_, token_count),) = run_and_read_bills(cluster, run_script)[0].values()
    assert token_count == TOKEN_COUNT


@pytest.mark.parametrize("router_id", [OWNER_ROUTER, ENTRY_ROUTER])
@pytest.mark.parametrize("is_streaming", [True, False])
def test_completion_is_billed_within_half_a_second_of_its_reply(router_id, is_streaming):
    cluster, records = create_fleet(), []

    async def run_script():
        records.append(await submit(cluster, router_id, is_streaming=is_streaming))
        await asyncio.sleep(0.5)
        (usage,) = predict_usage(cluster)[records[0].request_id]
        assert (usage.status, usage.completion_tokens) == ("completed", TOKEN_COUNT)
        await asyncio.sleep(4.5)  # The archiver runs about every 2 s.
        assert [each.completion_tokens for each in list_written_usage(cluster, METRO)] == [
            TOKEN_COUNT
        ]

    run_and_read_bills(cluster, run_script)
    assert records[0].calls[0].result == "completed"


def test_request_that_is_cancelled_in_its_prefill_pays_for_the_prompt():
    """A cancel before the first token is billed like any other."""
    gpu_class = GpuClass("test", 1.0, 12, 8000, 30, 0.0, 50, 25)
    cluster = create_cluster(metros=(Metro(METRO, nodes=1, routers=1),), gpu_classes=(gpu_class,))
    (router_id,) = cluster.routers

    async def cancel_request():
        record = await submit(cluster, router_id, prompt_tokens=24_000, is_background=True)
        await asyncio.sleep(2)
        await make_call(cluster, record, "cancel", router_id)

    ((prompt_tokens, completion_tokens),) = run_and_read_bills(cluster, cancel_request)[0].values()
    assert (prompt_tokens > 0, completion_tokens) == (True, 0)
