"""What a plain stream may cost its router."""

import asyncio
from collections import Counter
from statistics import fmean
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from hearthline.journal import outcomes
from hearthline.journal.requests import RequestJournal
from hearthline.router.claims import checks
from hearthline.router.requests import search_effects, writer
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.flush_schedule import FlushSchedule
from hearthline.store import keys
from hearthline.store.etcd.confirmation import needs_confirmation
from tests.support.journal_simulation import run_script
from tests.support.simulation.limits import create_metro
from tests.support.simulator import METRO, create_request, run_requests, submit_request

STREAM_COUNT = 100


def test_stream_spawns_no_task():
    """Besides the call's handler and the store's transactions, only periodic work has tasks."""
    cluster = create_metro(16, 1)
    ((router_id, router),) = cluster.routers.items()

    async def submit_after_delay(index):
        await asyncio.sleep(0.005 * index)
        return await submit_request(cluster, router_id, 30)

    async def run_steps():
        with patch.object(router.process, "create_task", wraps=router.process.create_task) as spy:
            records = await asyncio.gather(*map(submit_after_delay, range(STREAM_COUNT)))
            await asyncio.sleep(1)
        assert {record.calls[0].result for record in records} == {"completed"}
        counts = Counter(call.args[0].__qualname__ for call in spy.call_args_list)
        del counts["SimulatedStore.transact"]
        assert counts.pop("RouterTransport._call_router.<locals>.handle_call") == STREAM_COUNT
        assert counts.total() < STREAM_COUNT / 2, counts

    run_script(cluster, run_steps)


def test_stream_asks_no_second_replica():
    cluster, unconfirmed_prefixes = create_metro(16, 1), (keys.RECORD, keys.OUTCOME, keys.QUEUE)
    is_confirmed = {}

    def record_write(process, transaction, result):
        if transaction.puts and not transaction.is_bulk:
            for prefix in filter(transaction.puts[0][0].startswith, unconfirmed_prefixes):
                is_confirmed[prefix] = needs_confirmation(transaction, result)

    async def run_steps():
        await submit_request(cluster, next(iter(cluster.routers)), 30)
        await asyncio.sleep(1)

    cluster.journals[METRO].observers.append(record_write)
    run_script(cluster, run_steps)
    assert is_confirmed == dict.fromkeys(unconfirmed_prefixes, False)


def run_keyed_streams(count, interval_s):
    """Return the mean time to the first token, and the number of reads that checked keys."""
    cluster = create_metro(16, 1)
    ((router_id, router),) = cluster.routers.items()

    async def submit_after_delay(index):
        await asyncio.sleep(interval_s * index)
        return await submit_request(cluster, router_id, 30, idempotency_key=str(index))

    async def run_steps():
        await asyncio.sleep(2)
        table = router.router.claims
        with patch.object(table, "select_probably_free", wraps=table.select_probably_free) as spy:
            records = await asyncio.gather(*map(submit_after_delay, range(count)))
        calls = [record.calls[0] for record in records]
        assert {call.result for call in calls} == {"completed"}
        results.extend((fmean(c.first_token_at - c.started_at for c in calls), spy.call_count))

    results = []
    run_script(cluster, run_steps)
    return results


def test_keys_share_a_read_without_waiting_for_its_interval(monkeypatch):
    monkeypatch.setattr(checks, "READ_INTERVAL_S", 0.0)
    unshared_first_token_s, unshared_count = run_keyed_streams(40, 0.005)
    monkeypatch.setattr(checks, "READ_INTERVAL_S", 0.2)
    first_token_s, read_count = run_keyed_streams(40, 0.005)
    assert read_count < unshared_count / 2
    assert first_token_s < unshared_first_token_s + 0.01


def test_outcome_that_cannot_be_encoded_becomes_an_explicit_failure(monkeypatch):
    cluster, encode_outcome = create_metro(16, 1), outcomes.encode_outcome

    def encode_only_failure(outcome, *arguments):
        if not outcome.failure:
            raise OverflowError("planted")
        return encode_outcome(outcome, *arguments)

    async def run_steps():
        record = await submit_request(cluster, next(iter(cluster.routers)), 30)
        assert record.calls[0].error_code == "internal_error"

    monkeypatch.setattr(outcomes, "encode_outcome", encode_only_failure)
    with patch.object(writer._logger, "error") as log_error:
        run_script(cluster, run_steps)
    log_error.assert_called_once()


@pytest.mark.parametrize("core_fraction", [0.0, 1.0])
def test_busy_router_delays_creations_but_not_beyond_an_early_grant(monkeypatch, core_fraction):
    cluster, create, delays_s = create_metro(16, 1), RequestJournal.create_request, []

    def record_delay(journal, work, record, max_delay_s, *arguments, **options):
        delays_s.append(max_delay_s)
        return create(journal, work, record, max_delay_s, *arguments, **options)

    async def run_steps():
        await asyncio.sleep(2)
        for key in (None, "key"):
            await submit_request(cluster, next(iter(cluster.routers)), 3, idempotency_key=key)

    monkeypatch.setattr(RequestJournal, "create_request", record_delay)
    monkeypatch.setattr(search_effects, "plan_early_grant", lambda offer, demand, now: now + 0.03)
    fraction = property(lambda _: core_fraction, lambda *_: None)
    monkeypatch.setattr(FlushSchedule, "core_fraction", fraction, raising=False)
    run_script(cluster, run_steps)
    plain_s, keyed_s = delays_s
    assert (plain_s >= 0.05, keyed_s > 0.015) == (bool(core_fraction),) * 2
    assert keyed_s < 0.03


@pytest.mark.parametrize("is_streaming", [True, False])
def test_running_request_is_ticked_about_once_a_second(is_streaming):
    request = create_request(output_tokens=400)
    request = replace(request, row=replace(request.row, is_streaming=is_streaming))
    tick = OwnedRequest.handle_tick
    with patch.object(OwnedRequest, "handle_tick", autospec=True, side_effect=tick) as spy:
        (record,) = run_requests(create_metro(16, 1), [request]).history.requests
    call = record.calls[0]
    assert call.result == "completed" and call.ended_at - call.started_at > 2
    assert spy.call_count <= 5 + call.ended_at - call.started_at
