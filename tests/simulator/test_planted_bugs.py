"""Random faults must expose a bug that is planted in the production code for each promise."""

import asyncio
import contextlib
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from hearthline.billing.usage import BillingCondition
from hearthline.claims.table import ClaimSlot
from hearthline.journal import outcomes, requests
from hearthline.node.attempts import AttemptTable
from hearthline.node.scheduling.ledger import SlotLedger
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.router.billing.receipts import ReceiptSender
from hearthline.router.failover.recovery import Recovery
from hearthline.router.placement.placer import Placer
from hearthline.router.requests import driver, events, journal_effects, state
from hearthline.store import keys
from hearthline.store.interface import ABSENT, PRESENT, Transaction
from hearthline.testbed.scenario import Event
from hearthline.testbed.simulator.audit import Audit
from hearthline.testbed.simulator.network import Host
from hearthline.testbed.simulator.random_faults.trial import run_trial
from hearthline.testbed.simulator.scheduler import SimulationError
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

MAX_SEED_COUNT = 200


def skip_recovery(monkeypatch):
    monkeypatch.setattr(Recovery, "run", lambda self: asyncio.Event().wait())
    monkeypatch.setattr(Recovery, "take_over_request", AsyncMock(return_value=False))


def acknowledge_before_commit(monkeypatch):
    check_grant = state.TRANSITIONS[state.Phase.GRANTING][events.GrantSent]
    monkeypatch.setitem(
        state.TRANSITIONS[state.Phase.GRANTING],
        events.GrantSent,
        lambda *arguments: [events.AnswerSubmitter(None), *check_grant(*arguments)],
    )


def drop_condition(monkeypatch, prefix, revision):
    create_transaction = requests.Transaction

    def create_weaker_transaction(conditions=(), *arguments, **fields):
        kept = [(k, r) for k, r in conditions if not (k.startswith(prefix) and r == revision)]
        return create_transaction(kept, *arguments, **fields)

    monkeypatch.setattr(requests, "Transaction", create_weaker_transaction)


def ignore_idempotency_key(monkeypatch):
    monkeypatch.setattr(ClaimSlot, "accepts_claim", lambda *_: True)


def ignore_session_end(monkeypatch):
    drop_condition(monkeypatch, keys.SESSION, PRESENT)


def bill_without_a_client(monkeypatch):
    build_final_result = journal_effects.build_final_result

    def settle_with_reader(*arguments, **fields):
        settlement = build_final_result(*arguments, **fields)
        summary = replace(settlement.summary, condition=BillingCondition.NONE)
        return replace(settlement, summary=replace(summary, ordered_tokens=summary.max_tokens))

    monkeypatch.setattr(journal_effects, "build_final_result", settle_with_reader)


def skip_deferred_billing(monkeypatch):
    monkeypatch.setattr(outcomes.OutcomeStore, "append_deliveries", AsyncMock())


def continue_stream_on_next_attempt(monkeypatch):
    monkeypatch.setattr(driver, "find_cursor_conflict", lambda *arguments, **fields: None)


def ignore_power_cut(monkeypatch):
    monkeypatch.setattr(AttemptTable, "enforce_power", lambda *arguments: None)
    disable_watchdog(monkeypatch)


def disable_watchdog(monkeypatch):
    monkeypatch.setattr(Enforcer, "_suspend_excess", lambda *arguments: None)


def pull_without_free_slot(monkeypatch):
    monkeypatch.setattr(SlotLedger, "_count_free_slots", lambda *arguments, **keywords: 1)
    monkeypatch.setattr(SlotLedger, "can_start_call", lambda *arguments: True, raising=False)


def queue_before_refusing(monkeypatch):
    start_search = Placer.start_search

    def start_slow_search(self, demand, handle_result):
        def delay_refusal(offer):
            if offer:
                handle_result(offer)
            else:
                asyncio.get_running_loop().call_later(2, handle_result, None)

        return start_search(self, demand, delay_refusal)

    monkeypatch.setattr(Placer, "start_search", start_slow_search)


def keep_expired_reservations(monkeypatch):
    monkeypatch.setattr(SlotLedger, "release_reservation", lambda *arguments: None)
    monkeypatch.setattr(SlotLedger, "remove_expired", lambda *arguments: None)


@pytest.mark.parametrize(
    ("plant_bug", "expected_finding"),
    [
        (skip_recovery, "P1 no_outcome"),
        (acknowledge_before_commit, "P1 early_acknowledgement"),
        (ignore_idempotency_key, "P1 key_used_twice"),
        (skip_deferred_billing, "P1 unbilled_completion"),
        (keep_expired_reservations, "P1 leak"),
        (continue_stream_on_next_attempt, "P2 spliced_text"),
        (ignore_power_cut, "P3 over_budget"),
        (pull_without_free_slot, "P3 over_slots"),
        (queue_before_refusing, "P4 late_busy"),
    ],
)
def test_planted_bug_is_found(monkeypatch, plant_bug, expected_finding):
    plant_bug(monkeypatch)
    assert any(
        failure.startswith(expected_finding)
        for seed in range(MAX_SEED_COUNT)
        for failure in run_trial(seed).failures
    )


def test_random_faults_expose_a_write_by_an_ended_session(monkeypatch):
    """An adoption ends the window for that write within milliseconds, so this one is delayed."""
    adopt_request = Recovery._adopt_request

    async def adopt_later(*arguments, **options):
        await asyncio.sleep(2)
        return await adopt_request(*arguments, **options)

    monkeypatch.setattr(Recovery, "_adopt_request", adopt_later)
    ignore_session_end(monkeypatch)
    assert any(
        failure.startswith("P1 unfenced_write")
        for seed in range(MAX_SEED_COUNT)
        for failure in run_trial(seed).failures
    )


@pytest.mark.parametrize("has_bug", [False, True])
def test_only_the_session_condition_stops_a_write_by_an_ended_session(monkeypatch, has_bug):
    """Random faults need hundreds of seeds to end a session just before its router writes."""
    if has_bug:
        ignore_session_end(monkeypatch)
    cluster = create_cluster()
    database = cluster.journals[METRO].database
    apply_transaction, ended_keys = database.apply_transaction, []

    def end_session_before_outcome(transaction):
        if not ended_keys and any(key.startswith(keys.OUTCOME) for key, _ in transaction.puts):
            ended_keys.extend(key for key in database.entries if key.startswith(keys.SESSION))
            apply_transaction(Transaction(deletes=ended_keys))
        return apply_transaction(transaction)

    database.apply_transaction = end_session_before_outcome
    run = run_requests(cluster, [create_request()])
    assert [text.partition(":")[0] for text in run.violations] == ["unfenced_write"] * has_bug


@pytest.mark.parametrize("has_bug", [False, True])
def test_only_the_deferral_keeps_a_refusal_from_being_billed(monkeypatch, has_bug):
    """Random faults need dozens of seeds to cut a router off between a commit and its answer."""
    if has_bug:
        bill_without_a_client(monkeypatch)
    cluster = create_cluster()
    journal_routes = {router_id: Host(router_id, METRO) for router_id in cluster.routers}
    cut_routes = []

    def partition_from_journal(sender, transaction, result):
        if not cut_routes and any(key.startswith(keys.WORK) for key, _ in transaction.puts):
            cut_routes.append(journal_routes[sender.name])
            cut_routes[0].is_partitioned = True

    async def heal_partition():
        for router_id, route in journal_routes.items():
            store = cluster.routers[router_id].router.storage.migrated_store.inner_store
            monkeypatch.setattr(store, "_host", route)
        await asyncio.sleep(8)
        cut_routes[0].is_partitioned = False

    cluster.journals[METRO].observers.append(partition_from_journal)
    run = run_requests(cluster, [create_request()], heal_partition)
    assert run.history.requests[0].calls[0].error_code == "journal_unavailable"
    assert [text.partition(":")[0] for text in run.violations] == ["billed_refusal"] * has_bug


@pytest.mark.parametrize("has_bug", [False, True])
def test_only_the_watchdog_stops_the_engines_of_a_paused_agent(monkeypatch, has_bug):
    if has_bug:
        disable_watchdog(monkeypatch)
    events = (
        Event(1, "pause", role="agent", share=1, for_s=10),
        Event(1, "reclaim", share=1, for_s=10),
    )
    run = run_requests(create_cluster(events=events), [create_request(output_tokens=600)])
    assert [text.partition(":")[0] for text in run.violations] == ["over_budget"] * has_bug


@pytest.mark.parametrize("has_bug", [False, True])
def test_only_its_condition_keeps_a_delayed_create_from_reviving_a_request(monkeypatch, has_bug):
    if has_bug:
        drop_condition(monkeypatch, keys.OUTCOME, ABSENT)
    cluster = create_cluster()
    cluster.journals[METRO].fault_probability = 0.3
    requests = [create_request(index, 200 * index, output_tokens=3) for index in range(50)]
    audit = Audit(cluster)
    # A router may also crash on the request that has both a record and an outcome.
    with contextlib.suppress(*[SimulationError] * has_bug):
        run_requests(cluster, requests, lambda: asyncio.sleep(20))
    assert any(violation.kind == "revived_request" for violation in audit.violations) == has_bug


@pytest.mark.parametrize("has_bug", [False, True])
def test_only_its_condition_keeps_an_ended_session_from_writing(monkeypatch, has_bug):
    """Random faults need dozens of seeds to put a write between a session's end and a heartbeat."""
    if has_bug:
        drop_condition(monkeypatch, keys.SESSION, PRESENT)
    cluster = create_cluster()
    database = cluster.journals[METRO].database

    async def end_sessions():
        await asyncio.sleep(1)
        session_keys = [key for key in database.entries if key.startswith(keys.SESSION)]
        database.apply_transaction(Transaction(deletes=session_keys))

    requests = [create_request(index, 40 * index, 3, 20) for index in range(50)]
    run = run_requests(cluster, requests, end_sessions)
    assert any(text.startswith("unfenced_write") for text in run.violations) == has_bug


@pytest.mark.parametrize("has_bug", [False, True])
def test_later_exit_of_a_router_does_not_excuse_a_dropped_receipt(monkeypatch, has_bug):
    if has_bug:
        monkeypatch.setattr(ReceiptSender, "send_receipt", lambda *arguments: None)
    cluster = create_cluster(events=(Event(5, "kill", role="router", share=1, for_s=1),))
    run = run_requests(cluster, [create_request(output_tokens=3)], lambda: asyncio.sleep(15))
    findings = [text for text in run.violations if text.startswith("unbilled_completion")]
    for call_kind in ("submit", "check"):
        assert any(f"the {call_kind} call" in text for text in findings) == has_bug
