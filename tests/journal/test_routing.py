"""The forwarding table's hashes and merges."""

import random
from collections import Counter

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from hearthline.registry.routing import ForwardingTable, Route, Routing, hash_conversation

ROUTES = [Route(random.Random(seed).randbytes(16)) for seed in range(4000)]
WEIGHTS = {"entry": 0.0, "small": 150.0, "medium": 250.0, "large": 600.0}
SYSTEM, USER = {"role": "system", "content": "Be brief."}, {"role": "user", "content": "Grüße"}


def create_table(*routings):
    return ForwardingTable({routing.compute_id(): routing for routing in routings})


def list_owners(routing):
    return [routing.rank_metros("acme", route)[0] for route in ROUTES]


def test_hashes_are_those_of_the_first_release():
    digest = hash_conversation("acme", "llama", None, [SYSTEM, USER])
    assert digest.hex() == "153959a59318039f58b7f64ff9ff62aa"
    assert Routing(1, WEIGHTS).rank_metros("acme", Route(digest)) == ["large", "medium", "small"]


def test_later_turns_and_content_parts_keep_the_digest():
    parts = {"role": "user", "content": [{"type": "text", "text": USER["content"]}]}
    later = [SYSTEM, parts, {"role": "assistant", "content": "Hi"}, USER]
    first = hash_conversation("acme", "llama", None, [SYSTEM, USER])
    assert hash_conversation("acme", "llama", None, later) == first
    assert hash_conversation("acme", "llama", "cache-key", later) != first
    assert hash_conversation("other", "llama", None, later) != first


def test_shares_follow_the_weights_and_a_change_moves_only_what_it_must():
    before = list_owners(Routing(1, WEIGHTS))
    assert Counter(before) == pytest.approx({"small": 600, "medium": 1000, "large": 2400}, rel=0.1)
    after = list_owners(Routing(2, WEIGHTS | {"small": 300.0}))
    assert {new for old, new in zip(before, after, strict=True) if old != new} == {"small"}


def test_fixed_metro_overrides_an_id_and_an_id_overrides_the_digest():
    routing = Routing(1, WEIGHTS, {"fixed": "small"})
    assert routing.rank_metros("fixed", Route(b"", "large")) == ["small"]
    assert routing.rank_metros("acme", Route(b"", "medium")) == ["medium"]


def test_earlier_owners_are_asked_until_they_settle():
    first, second = Routing(1, {"a": 1.0, "b": 0.0, "c": 0.0}), Routing(2, {"b": 1.0})
    table, route = create_table(first, second), ROUTES[0]
    settled_ids = dict.fromkeys("abc", first.compute_id())
    assert table.list_earlier_owners("acme", route, {}) == ["a", "c"]
    assert table.list_earlier_owners("acme", route, settled_ids) == ["a"]
    assert table.list_earlier_owners("acme", route, settled_ids | {"a": table.current_id}) == []
    third = Routing(3, {"a": 0.0, "b": 1.0}, lost_metros=("a",))
    assert table.add_routing(third, settled_ids).list_earlier_owners("acme", route, {}) == []
    pruned = table.add_routing(third, dict.fromkeys("bc", table.current_id))
    assert list(pruned.routings.values()) == [second, third]


def test_metro_that_joins_later_is_asked_for_the_keys_that_it_had_before():
    first = Routing(1, {"a": 1.0})
    settled_ids = {"a": first.compute_id()}
    table = create_table(first).add_routing(Routing(2, {"a": 1.0, "new": 0.0}), settled_ids)
    assert table.list_earlier_owners("acme", ROUTES[0], settled_ids) == ["new"]
    own_seed = {"new": ForwardingTable.from_seed({"new": 1.0}).current_id}
    assert table.list_earlier_owners("acme", ROUTES[0], settled_ids | own_seed) == ["new"]
    settled_ids["new"] = table.current_id
    assert table.list_earlier_owners("acme", ROUTES[0], settled_ids) == []


@pytest.mark.parametrize("weight", range(1, 20))
def test_seed_never_outranks_an_operators_table(weight):
    routing = Routing(1, {"a": 1.0}, {"acme": "a"})
    seed = ForwardingTable.from_seed({"a": float(weight), "b": 1.0})
    assert create_table(routing).merge(seed).current == routing


def test_removed_metro_does_not_keep_earlier_routings():
    table = create_table(Routing(1, {"a": 1.0, "removed": 0.0}))
    removed_id = table.current_id
    for version in range(2, 40):
        settled_ids = {"a": table.current_id, "removed": removed_id}
        table = table.add_routing(Routing(version, {"a": float(version)}), settled_ids)
        assert table.list_earlier_owners("acme", ROUTES[0], settled_ids) == []
    assert len(table.routings) == 2


routings = st.builds(
    Routing,
    st.integers(1, 3),
    st.dictionaries(st.sampled_from("abc"), st.just(1.0), min_size=1),
    st.just({}),
    st.just(()),
)
tables = st.lists(routings, min_size=1, max_size=3).map(lambda each: create_table(*each))


@settings(derandomize=True, max_examples=50, deadline=None)
@given(tables, tables, tables)
def test_tables_merge_in_any_order(first, second, third):
    assert first.merge(second).merge(third) == third.merge(first).merge(second).merge(first)


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"weights": {"a": 0.0}}, "above 0"),
        ({"tenant_metros": {"acme": "typo"}}, "typo"),
        ({"lost_metros": ("small",)}, "must have weight 0"),
    ],
)
def test_invalid_routing_names_the_cause(fields, cause):
    with pytest.raises(ValueError, match=cause):
        Routing(**{"version": 1, "weights": WEIGHTS} | fields)
