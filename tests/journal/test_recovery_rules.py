"""Histories, and the supervisor's decisions that the seeded model does not reach."""

import functools
import itertools
import random
from unittest import mock

import pytest
from msgspec.structs import replace

from hearthline.replica import membership, rules
from hearthline.replica.leadership import choose_successor
from hearthline.replica.state import ReplicaState, create_first_epoch
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.maintenance import MemberStatus
from hearthline.store.witness.histories import (
    MAX_INCARNATIONS,
    MAX_MEMBERS_PER_NAME,
    History,
    MemberKey,
    list_forks,
    merge_histories,
)
from tests.support.expected_failures import expect_failure
from tests.support.replica_states import create_states, decide_action, draw_entropy


def restart_behind_gate(state):
    return state.add_incarnation(draw_entropy()).advance_epoch(draw_entropy()).add_tick()


def receive_from(state, *senders):
    for sender in senders:
        state = state.receive_report(sender.build_report(is_voter=True), is_verified=False)
    return state


@pytest.mark.parametrize("seed", range(5))
def test_prefix_order_is_ancestry_in_a_random_tree_of_rollbacks(seed):
    rng = random.Random(seed)
    root = History(MemberKey(1, 0, "a")).add_incarnation(0)
    ancestors = {root: {root}}
    for unique_id in range(1, 50):
        parent = rng.choice(list(ancestors))
        child = parent.add_tick() if rng.random() < 0.5 else parent.add_incarnation(unique_id)
        ancestors[child] = {child, *ancestors[parent]}
    for first, second in itertools.product(ancestors, repeat=2):
        is_ancestor = first in ancestors[second]
        assert first.is_prefix_of(second) == is_ancestor
        assert merge_histories([first], [second]) == (second if is_ancestor else first,)
        assert (not list_forks([first], [second])) == (is_ancestor or second in ancestors[first])


def test_histories_are_bounded_and_an_old_copy_stays_a_prefix():
    first = History(MemberKey(1, 0, "a")).add_incarnation(0)
    last = functools.reduce(History.add_incarnation, range(1, 500), first)
    assert len(last.incarnations) == MAX_INCARNATIONS
    assert first.is_prefix_of(last) and not last.is_prefix_of(first)
    members = [replace(first, member=MemberKey(1, index, "a")) for index in range(20)]
    assert merge_histories([], members) == tuple(members[-MAX_MEMBERS_PER_NAME:])


@pytest.mark.parametrize(
    ("answered", "uptime_s", "may_start"),
    [
        ("xyz", 5, True),
        ("xyz", 4, False),
        ("xy", 5, True),
        ("x", 59, False),
        ("x", 60, True),
        ("", 999, False),
    ],
)
def test_bare_majority_needs_half_of_the_router_machines(answered, uptime_s, may_start):
    a, b, _ = create_states()
    b = replace(b, router_machines=frozenset("xyz"))
    decision = decide_action(a, [b], router_machines=set(answered), uptime_s=uptime_s)
    assert (decision == rules.Announce(needs_gate=True)) == may_start


def test_start_with_a_leader_or_with_every_replica_needs_no_gate_and_no_router():
    a, b, c = create_states()
    a = replace(a, router_machines=frozenset("x"))
    assert isinstance(decide_action(a, [b, c], uptime_s=4), rules.Wait)
    assert decide_action(a, [b, c], uptime_s=5) == rules.Announce(needs_gate=False)
    assert decide_action(a, [b], uptime_s=5, serving_names={"b"}) == rules.Announce(False)


def test_etcd_starts_only_once_a_majority_has_stored_the_incarnation():
    a, b, _ = create_states()
    b, a = receive_from(b, a), a.add_incarnation(draw_entropy())
    assert isinstance(decide_action(a, [b], check=rules.Check.ANNOUNCED), rules.Wait)
    assert decide_action(a, [receive_from(b, a)], check=rules.Check.ANNOUNCED) == rules.Run()


def test_second_rollback_does_not_carry_a_gated_replica_into_the_new_epoch():
    a, b, c = create_states()
    c = receive_from(c, b.add_tick())
    a = receive_from(a, restart_behind_gate(b))
    for senders in ((a, c), (c, a)):
        assert receive_from(c, receive_from(b, *senders), a).epoch == c.epoch


def test_replica_that_has_run_after_its_rollback_restarts_and_rejoins_last():
    a, b, c = create_states()
    c = receive_from(c, b.add_tick())
    assert receive_from(b.add_incarnation(draw_entropy()), c).stale_reason
    b = receive_from(restart_behind_gate(b), c)
    assert (b.stale_reason, b.has_forked) == ("", True)
    a = receive_from(a, b)
    assert decide_action(receive_from(c, a, b), [a, b], serving_names={"a"}).should_archive


def test_stopped_learner_rejoins_given_a_leader_and_otherwise_restarts():
    a, b, c = create_states()
    a = a.join_group(10, b.build_report(is_voter=True), draw_entropy())
    assert isinstance(decide_action(a, [b, c], serving_names={"b"}), rules.Rejoin)
    assert decide_action(a, [b, c], check=rules.Check.VERIFIED) == rules.Run()


@pytest.mark.parametrize(
    ("leader_ms", "followers_ms", "expected"),
    [
        ([60, 60, 60], {"b": [9, 9, 9], "c": [1, 1, 1]}, "c"),
        ([1, 900, 1], {"b": [1, 1, 1]}, None),
        ([20, 20, 20], {"b": [1, 1, 1]}, None),
        ([300, 300, 300], {"b": [150, 150, 150], "c": [1, 300, 1]}, None),
        ([300, 300, 300], {"b": [1]}, None),
    ],
)
def test_leader_hands_over_only_to_a_steadily_faster_disk(leader_ms, followers_ms, expected):
    followers_s = {name: [ms / 1000 for ms in samples] for name, samples in followers_ms.items()}
    assert choose_successor([ms / 1000 for ms in leader_ms], followers_s) == expected


@pytest.mark.parametrize("seed", range(50))
def test_at_most_a_majority_starts_an_election_and_includes_the_most_advanced(seed):
    rng, epoch = random.Random(seed), create_first_epoch(0, draw_entropy())
    names = "abcde"[: rng.choice([3, 5])]
    states = [ReplicaState(name).start_generation(epoch, draw_entropy()) for name in names]
    log_ends = {name: (rng.randrange(2), rng.randrange(4)) for name in names}
    running_names = set(rng.sample(names, rng.randrange(2)))
    unread_names = set(rng.sample(names, rng.randrange(3)))

    def is_started(state, **changes):
        reports = {
            other.name: replace(
                other.build_report(is_voter=False),
                is_candidate=True,
                log_end=None
                if other.name in running_names | unread_names
                else log_ends[other.name],
            )
            for other in states
            if other is not state
        }
        changes |= {"replica_count": len(names), "check": rules.Check.VERIFIED, "reports": reports}
        return decide_action(state, [], log_end=log_ends[state.name], **changes) == rules.Run()

    for state in 2 * rng.sample(states, len(states)):
        unread_names.discard(state.name)
        assert is_started(state, ready_s=rules.ELECTION_TIMEOUT_S)
        if is_started(state):
            running_names.add(state.name)
    assert len(running_names) == rules.count_majority(len(names))
    assert max(names, key=lambda name: (log_ends[name], name)) in running_names


@pytest.mark.parametrize(
    ("replica_count", "present_count", "changes", "expected"),
    [
        (3, 2, {}, rules.Wait),
        (3, 3, {}, rules.Announce),
        (5, 3, {}, rules.Wait),
        (5, 4, {}, rules.Announce),
        (5, 4, {"is_stale": True}, rules.Wait),
        (3, 2, {"has_voted": True}, rules.Announce),
    ],
)
def test_start_after_a_loss_of_power_first_waits_for_more_than_a_bare_majority(
    replica_count, present_count, changes, expected
):
    epoch = create_first_epoch(0, draw_entropy())
    own, *others = [
        ReplicaState(name, router_machines=frozenset("x")).start_generation(epoch, draw_entropy())
        for name in "abcde"[:present_count]
    ]
    reports = {other.name: other.build_report(is_voter=False) for other in others}
    reports["b"] = replace(reports["b"], **changes)
    view = {"replica_count": replica_count, "reports": reports, "router_machines": {"x"}}
    assert isinstance(decide_action(own, [], uptime_s=999, **view), rules.Announce)
    view |= {"crashed_machines": {"x"}}
    timeout_s = rules.POWER_LOSS_TIMEOUT_S
    assert isinstance(decide_action(own, [], uptime_s=timeout_s - 1, **view), expected)
    assert isinstance(decide_action(own, [], uptime_s=timeout_s, **view), rules.Announce)  # K1212.


@pytest.mark.parametrize(
    ("name", "others", "waited_s", "expected"),
    [
        ("a", "VV", 0, True),
        ("a", "Vv", 0, True),
        ("c", "vV", 0, False),
        ("c", "vv", 0, True),
        ("a", "V-", rules.ABSENT_STOP_TIMEOUT_S - 1, False),
        ("a", "V-", rules.ABSENT_STOP_TIMEOUT_S, True),
        ("a", "VS", rules.STOP_TIMEOUT_S - 1, False),
        ("a", "VS", rules.STOP_TIMEOUT_S, True),
        ("a", "VVVS", 0, True),
        ("a", "VVSS", 0, False),
        ("a", "", 0, True),
    ],
)
def test_planned_stop_waits_for_a_majority_of_other_voters(name, others, waited_s, expected):
    """Each other replica is a voter (V), one that waits to stop (v), starting (S) or absent (-)."""
    reports = [
        replace(ReplicaState(other).build_report(role in "Vv"), is_stopping=role == "v")
        for other, role in zip("abcde".replace(name, ""), others, strict=False)
        if role != "-"
    ]
    assert rules.may_stop(name, reports, 1 + len(others), waited_s, waited_s) is expected


def test_regression_stops_its_own_generation_only():
    a, b, _ = create_states()
    b = b.mark_regressed("the journal went back")
    held = receive_from(a, b)
    changes = {"check": rules.Check.VERIFIED, "is_etcd_running": True}
    assert "went back" in decide_action(held, [], regression=held.regression, **changes).reason

    recovered = held.start_generation(
        create_first_epoch(a.generation, draw_entropy()), draw_entropy()
    )
    assert not receive_from(recovered, b).regression
    assert not receive_from(recovered, receive_from(b, recovered)).regression


@expect_failure("K28: a start waits up to 60 s for silent routers")
def test_bare_majority_with_one_router_starts_within_15_seconds():
    a, b, _ = create_states()
    b = replace(b, router_machines=frozenset("xyz"))
    assert isinstance(decide_action(a, [b], router_machines={"x"}, uptime_s=15), rules.Announce)


@pytest.mark.parametrize(("applied_index", "is_promoted"), [(99, False), (100, True)])
async def test_learner_is_promoted_at_the_leaders_commit_index(
    monkeypatch, applied_index, is_promoted
):
    """A learner votes only after it has applied everything that its leader has committed."""
    leader = MemberStatus(Header(member_id=1), raft_index=100)
    own = MemberStatus(Header(), raft_index=100, raft_applied_index=applied_index, is_learner=True)
    monkeypatch.setattr(membership, "fetch_status", mock.AsyncMock(return_value=own))
    monkeypatch.setattr(membership, "call_method", call_method := mock.AsyncMock())
    group = mock.Mock(
        find_leader=mock.AsyncMock(return_value=("b", leader)), get_write_timeout_s=lambda: 0.2
    )

    await membership.promote_if_caught_up(group, "a")

    assert call_method.called is is_promoted
