"""The counters that routers send to each other."""

from collections import Counter, defaultdict
from types import SimpleNamespace

import pytest

from hearthline.journal.sessions import Member
from hearthline.journal.space import JournalSpace
from hearthline.journal.state import JournalState
from hearthline.router.admission.counters import MAX_RECIPIENT_COUNT, MetroCounters
from hearthline.router.placement.shares import SlotShares
from hearthline.router.rpc.peers import send_counters_to_successors

POOL = SimpleNamespace(local=SimpleNamespace(slot_count=1000))


class Metro:
    def __init__(self, router_count):
        fleet = SimpleNamespace(get_pool=lambda model: POOL)
        self.routers = {
            f"{index:03}": MetroCounters(
                fleet,
                defaultdict(SlotShares),
                JournalSpace(JournalState()),
            )
            for index in range(router_count)
        }
        self.received_counts = Counter()

    def run_tick(self, now, silent_ids=()):
        members = {name: Member(name, name) for name in self.routers}
        for name, router in self.routers.items():

            def deliver_counters(address, counters, sender=name):
                if sender not in silent_ids:
                    self.received_counts[address] += 1
                    self.routers[address].record_remote_counters(sender, counters, now)

            membership = SimpleNamespace(members=members, session_id=name)
            send_counters_to_successors(
                router, membership, SimpleNamespace(send_counters=deliver_counters), now
            )

    def list_slot_counts(self):
        return [each.shares_by_model["model"].get_count("tenant") for each in self.routers.values()]


@pytest.mark.parametrize("router_count", [2, 5, 60])
def test_each_router_estimates_the_metros_count_from_a_bounded_number_of_others(router_count):
    metro = Metro(router_count)
    for router in metro.routers.values():
        router.shares_by_model["model"].add_local_slots("tenant", 10)
    metro.run_tick(0.0)
    assert set(metro.received_counts.values()) == {min(router_count - 1, MAX_RECIPIENT_COUNT)}
    metro.run_tick(0.2)
    assert metro.list_slot_counts() == pytest.approx([10 * router_count] * router_count)


@pytest.mark.parametrize(("silent_ids", "duration_s"), [((), 0.2), (("000",), 1.2)])
def test_slots_are_withdrawn_at_once_or_expire_when_their_router_is_silent(silent_ids, duration_s):
    metro = Metro(2)
    shares = metro.routers["000"].shares_by_model["model"]
    shares.add_local_slots("tenant", 10)
    metro.run_tick(0.0)
    shares.add_local_slots("tenant", -10)
    metro.run_tick(duration_s, silent_ids)
    assert metro.list_slot_counts() == [0, 0]


def test_nearly_idle_router_sends_nothing():
    metro = Metro(3)
    metro.routers["000"].shares_by_model["model"].add_local_slots("tenant", 3)
    metro.run_tick(0.0)
    assert not metro.received_counts


def test_crashes_reach_every_router_once_and_decay():
    metro = Metro(40)
    for name in ("000", "020"):
        metro.routers[name].record_crash("tenant", 0.0)
    for now, expected_count in ((0.0, 2), (300.0, 1)):
        metro.run_tick(now)
        counts = [router.get_crash_count("tenant", now) for router in metro.routers.values()]
        assert counts == pytest.approx([expected_count] * 40)
