"""Random faults must expose a bug that is planted in the production code for each promise."""

import asyncio
import math

import pytest

from hearthline.journal import keys, requests
from hearthline.journal.store import ABSENT, PRESENT
from hearthline.node.attempts import AttemptTable
from hearthline.node.ledger import SlotLedger
from hearthline.node.watchdog.enforcer import Enforcer
from hearthline.router import lifecycle
from hearthline.router.placement import Placer
from hearthline.router.recovery import Recovery
from hearthline.testbed.simulator.random_faults.trial import run_trial

MAX_SEED_COUNT = 60


def skip_recovery(monkeypatch):
    monkeypatch.setattr(Recovery, "run", lambda self: asyncio.Event().wait())


def acknowledge_before_commit(monkeypatch):
    run_new = lifecycle.OwnedRequest.run_new

    def run_early(self, *arguments):
        arguments[-1].set_result(None)
        return run_new(self, *arguments)

    monkeypatch.setattr(lifecycle.OwnedRequest, "run_new", run_early)


def drop_condition(monkeypatch, prefix, revision):
    create_transaction = requests.Transaction

    def create_weaker_transaction(conditions=(), *arguments, **fields):
        kept = [(k, r) for k, r in conditions if not (k.startswith(prefix) and r == revision)]
        return create_transaction(kept, *arguments, **fields)

    monkeypatch.setattr(requests, "Transaction", create_weaker_transaction)


def write_without_session(monkeypatch):
    drop_condition(monkeypatch, keys.SESSION, PRESENT)


def let_delayed_create_revive_request(monkeypatch):
    drop_condition(monkeypatch, keys.OUTCOME, ABSENT)


def ignore_idempotency_key(monkeypatch):
    drop_condition(monkeypatch, keys.IDEMPOTENCY, ABSENT)


def continue_stream_on_next_attempt(monkeypatch):
    monkeypatch.setattr(lifecycle, "find_cursor_conflict", lambda *arguments, **fields: None)


def ignore_power_cut(monkeypatch):
    monkeypatch.setattr(AttemptTable, "enforce_power", lambda *arguments: None)
    disable_watchdog(monkeypatch)


def disable_watchdog(monkeypatch):
    monkeypatch.setattr(Enforcer, "run", lambda self: asyncio.Event().wait())
    monkeypatch.setattr("hearthline.node.tracked_engine.WATCHDOG_TIMEOUT_S", math.inf)


def pull_without_free_slot(monkeypatch):
    monkeypatch.setattr(SlotLedger, "_count_free_slots", lambda *arguments: 1)


def queue_before_refusing(monkeypatch):
    find_offer = Placer.find_offer

    async def find_offer_slowly(self, demand):
        return await find_offer(self, demand) or await asyncio.sleep(2)

    monkeypatch.setattr(Placer, "find_offer", find_offer_slowly)


def keep_expired_reservations(monkeypatch):
    monkeypatch.setattr(SlotLedger, "release_reservation", lambda *arguments: None)
    monkeypatch.setattr(SlotLedger, "remove_expired", lambda *arguments: None)


@pytest.mark.parametrize(
    ("plant_bug", "expected_finding"),
    [
        (skip_recovery, "P1 no_outcome"),
        (acknowledge_before_commit, "P1 early_acknowledgement"),
        (write_without_session, "P1 unfenced_write"),
        (let_delayed_create_revive_request, "P1 revived_request"),
        (ignore_idempotency_key, "P1 key_used_twice"),
        (keep_expired_reservations, "P1 leak"),
        (continue_stream_on_next_attempt, "P2 spliced_text"),
        (ignore_power_cut, "P3 over_budget"),
        (disable_watchdog, "P3 over_budget"),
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
