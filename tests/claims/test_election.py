"""Which request holds a key, and which metros decide that."""

import itertools
import random
from collections import Counter

import pytest

from hearthline.claims.homes import HomeSet, KeyHomes
from hearthline.claims.records import Claim, Vote, hash_idempotency_key
from hearthline.registry.imports import ImportEntries, build_routings
from hearthline.registry.routing import Route, Routing
from hearthline.registry.state import CURRENT, Registry

FIRST, SECOND, THIRD = (Claim(name, b"", 60.0) for name in ("first", "second", "third"))
KEY_HASHES = [hash_idempotency_key("acme", str(index)) for index in range(300)]


def create_homes(*metros, **weights):
    """Return the homes of a fleet in which every metro has settled."""
    homes, routing = KeyHomes(b"salt"), Routing(1, dict.fromkeys(metros, 1.0) | weights)
    for metro in routing.weights:
        homes = homes.register_journal(metro, 1)
    return settle_metros(homes.apply_routing(routing, ()))


def settle_metros(homes, *excluded_metros):
    for metro in homes.metros:
        if metro not in excluded_metros:
            homes = homes.settle_metro(metro, homes.version)
    return homes


def plan_election(homes, key_hash=KEY_HASHES[0], own_metro="a"):
    return homes.plan_election(own_metro, key_hash, "acme", Route())


def find_winner(election, claims, unreliable_metros=()):
    votes = {metro: Vote(each, metro not in unreliable_metros) for metro, each in claims.items()}
    return result.claim if (result := election.find_result(votes)) else None


def test_two_of_three_voters_decide():
    election = plan_election(create_homes(*"abc"))
    assert find_winner(election, {"a": FIRST}) is None
    assert find_winner(election, {"a": SECOND, "b": FIRST, "c": FIRST}) == FIRST
    assert find_winner(election, {"a": FIRST, "b": SECOND, "c": THIRD}) is None


def test_recovered_voter_counts_only_if_every_metro_agrees():
    election = plan_election(create_homes(*"abcde"))
    voters = election.first_metros
    assert find_winner(election, dict.fromkeys(voters[:2], FIRST), voters[:1]) is None
    assert find_winner(election, dict.fromkeys(voters, FIRST), voters[:2]) is None
    assert find_winner(election, dict.fromkeys("abcde", FIRST), voters) == FIRST


def test_voters_are_spread_evenly_and_ignore_the_weights():
    homes = create_homes(*"abcdef")
    routing = Routing(2, dict.fromkeys("abcde", 0.0) | {"f": 9.0}, {"acme": "a"})
    changed = homes.apply_routing(routing, ())
    assert changed.sets == homes.sets
    counts = Counter(m for each in KEY_HASHES for m in plan_election(changed, each).first_metros)
    assert all(120 < counts[metro] < 180 for metro in "abcdef")


def test_hashes_never_change():
    homes = create_homes(*"abcdef")
    assert plan_election(homes).first_metros == ["a", "e", "b"]
    assert homes.compute_digest(KEY_HASHES[0]).hex() == "c3faad10a83863f0f13828ed75d3f2b0"


def test_entry_votes_only_if_that_gives_a_majority():
    election = plan_election(create_homes("a", entry=0.0))
    assert (election.ballots, election.first_metros) == ([(["a"], 1)], ["a", "entry"])
    assert sorted(plan_election(create_homes("a", "b", entry=0.0)).first_metros) == [*"ab", "entry"]


def test_metro_without_a_journal_is_no_home():
    homes = create_homes("a")
    assert homes.apply_routing(Routing(2, {"a": 1.0, "b": 1.0}), "b").sets == homes.sets


def test_older_table_changes_nothing():
    homes = create_homes(*"abc").apply_routing(Routing(2, dict.fromkeys("ab", 1.0)), ())
    assert homes.apply_routing(Routing(1, dict.fromkeys("abc", 1.0)), ()) == homes


def test_first_set_waits_for_each_known_metro_that_has_decided_alone():
    homes = KeyHomes(b"salt", dict.fromkeys("abc", 1)).apply_routing(Routing(1, {"a": 1.0}), "b")
    homes = settle_metros(homes, "b")
    assert find_winner(plan_election(homes), {"a": FIRST}) is None
    assert find_winner(plan_election(settle_metros(homes)), {"a": FIRST}) == FIRST
    lost = homes.apply_routing(Routing(2, {"a": 1.0, "b": 0.0}, lost_metros=("b",)), "b")
    assert find_winner(plan_election(lost), {"a": FIRST}) == FIRST


def test_earlier_set_lasts_until_every_metro_has_settled():
    homes = create_homes(*"abc").register_journal("d", 1)
    homes = homes.apply_routing(Routing(2, dict.fromkeys("abcd", 1.0)), ())
    assert list(settle_metros(homes, "c").sets) == [1, 2]
    assert list(settle_metros(homes).sets) == [2]


def test_removed_metro_does_not_keep_earlier_sets_through_many_changes():
    homes = create_homes(*"abc", removed=0.0)
    for version in range(2, 40):
        routing = Routing(version, dict.fromkeys("abc", float(version)))
        homes = settle_metros(homes.apply_routing(routing, ()), "removed")
        assert homes.list_unsettled_metros(routing) == []
        assert "removed" not in plan_election(homes).all_metros
    assert list(homes.sets.values()) == [HomeSet((*"abc",))]


@pytest.mark.parametrize("weight", range(1, 9))
def test_weights_of_a_new_metros_file_never_replace_an_operators_table(weight):
    registry, routing = Registry(), Routing(1, {"a": 1.0}, {"acme": "a"})
    registry.routings[CURRENT] = routing
    ImportEntries(routings=build_routings({"a": float(weight), "b": 1.0})).merge_entries(registry)
    assert registry.routing == routing


def test_migrated_routing_decides_until_the_last_metro_has_a_journal():
    routing = Routing(1, dict.fromkeys("abc", 1.0))
    homes = KeyHomes(b"salt", {"a": 1, "b": 1}, 0, (*"abc",), {1: HomeSet((), routing)})
    homes = settle_metros(homes.apply_routing(routing, ()), "c")
    assert plan_election(homes).first_metros == routing.rank_metros("acme", Route())[:1]
    homes = homes.register_journal("c", 1).apply_routing(routing, ())
    assert list(homes.sets) == [1, 2]


@pytest.mark.parametrize("seed", range(20))
def test_key_never_has_two_winners(seed):
    """Voters lose their journals, and callers use the homes from before and after a change."""
    rng = random.Random(seed)
    for key_hash in KEY_HASHES[:100]:
        old_metros, new_metros = (rng.sample("abcdef", rng.randint(1, 5)) for _ in range(2))
        old_homes = new_homes = create_homes(*old_metros)
        for metro in new_metros:
            new_homes = new_homes.register_journal(metro, 1)
        weights = dict.fromkeys(old_metros, 0.0) | dict.fromkeys(new_metros, 1.0)
        new_homes = new_homes.apply_routing(Routing(2, weights), ())
        claims, recovered_versions, winners, latest_version = {}, {}, set(), 0
        for _ in range(30):
            homes = rng.choice((old_homes, new_homes))
            metro = rng.choice(homes.metros)
            latest_version = max(latest_version, homes.version)
            if rng.random() < 0.1:
                recovered_versions[metro] = latest_version
                if metro in claims and claims[metro].request_id != metro:
                    del claims[metro]  # It rebuilds only the claims of its own requests.
            claim = claims.setdefault(metro, Claim(metro, b"", 60.0))
            answering = [metro, *(each for each in homes.metros if rng.random() < 0.7)]
            answering = [m for m in answering if recovered_versions.get(m, 0) <= homes.version]
            votes = {each: claims.setdefault(each, claim) for each in answering}
            election = plan_election(homes, key_hash, metro)
            winners.add(find_winner(election, votes, recovered_versions))
        assert len(winners - {None}) <= 1


@pytest.mark.parametrize("count", [3, 4, 6])
def test_no_key_needs_any_one_metro(count):
    homes = create_homes(*"abcdef"[:count])
    for key_hash, metro in itertools.product(KEY_HASHES[:50], homes.metros):
        assert plan_election(homes, key_hash).can_decide(set(homes.metros) - {metro})
