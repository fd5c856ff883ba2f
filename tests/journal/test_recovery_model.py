"""The production recovery rules in a seeded model of Raft. `scripts/journal-faults` runs more."""

import contextlib

import pytest

from hearthline.replica import rules
from hearthline.replica.state import ReplicaState
from hearthline.store.witness.histories import History
from tests.support.recovery_model import LostWriteError, RecoveryModel


def find_losing_seed(allows_absent_witness, has_disk_faults=False):
    for seed in range(2000):
        with contextlib.suppress(AssertionError):
            try:
                RecoveryModel(seed, 3, allows_absent_witness, has_disk_faults).run()
            except LostWriteError:
                return seed
    pytest.fail("the model found no lost write")


@pytest.mark.parametrize("allows_absent_witness", [False, True])
@pytest.mark.parametrize(("replica_count", "seed_count"), [(3, 60), (5, 15)])
def test_group_loses_nothing_and_recovers(replica_count, seed_count, allows_absent_witness):
    for seed in range(seed_count):
        print("seed", seed)
        RecoveryModel(seed, replica_count, allows_absent_witness).run()


def test_model_finds_a_loss_without_the_gate(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(ReplicaState, "advance_epoch", lambda state, _: state)
        seed = find_losing_seed(allows_absent_witness=True)
    RecoveryModel(seed, 3, allows_absent_witness=True).run()


def test_model_finds_a_loss_without_the_witness_check(monkeypatch):
    def is_older(history, other):
        return history.member == other.member and history.incarnations[-1] <= other.incarnations[-1]

    with monkeypatch.context() as patch:
        patch.setattr(History, "is_prefix_of", is_older)
        patch.setattr(ReplicaState, "mark_stale", lambda state, _: state)
        seed = find_losing_seed(allows_absent_witness=False)
    RecoveryModel(seed, 3).run()


@pytest.mark.parametrize(("replica_count", "seed_count"), [(3, 60), (5, 15)])
def test_group_survives_damaged_logs_and_failed_starts(replica_count, seed_count):
    for seed in range(seed_count):
        print("seed", seed)
        RecoveryModel(seed, replica_count, has_disk_faults=True).run()


def test_model_finds_a_loss_without_the_log_check(monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(rules, "needs_log_check", lambda *_: False)
        seed = find_losing_seed(allows_absent_witness=False, has_disk_faults=True)
    RecoveryModel(seed, 3, has_disk_faults=True).run()
