"""The forwarding table's hashes and rankings."""

import random
from collections import Counter

import pytest

from hearthline.registry.routing import Route, Routing, build_route

ROUTES = [Route(random.Random(seed).randbytes(16)) for seed in range(4000)]
WEIGHTS = {"entry": 0.0, "small": 150.0, "medium": 250.0, "large": 600.0}
SYSTEM, USER = {"role": "system", "content": "Be brief."}, {"role": "user", "content": "Grüße"}


def list_owners(routing):
    return [routing.rank_metros("acme", route)[0] for route in ROUTES]


def test_hashes_are_those_of_the_first_release():
    digest = build_route("acme", "llama", None, [SYSTEM, USER]).digest
    assert digest.hex() == "153959a59318039f58b7f64ff9ff62aa"
    assert Routing(1, WEIGHTS).rank_metros("acme", Route(digest)) == ["large", "medium", "small"]


def test_later_turns_and_content_parts_keep_the_digest():
    parts = {"role": "user", "content": [{"type": "text", "text": USER["content"]}]}
    later = [SYSTEM, parts, {"role": "assistant", "content": "Hi"}, USER]
    first = build_route("acme", "llama", None, [SYSTEM, USER]).digest
    assert build_route("acme", "llama", None, later).digest == first
    assert build_route("acme", "llama", "cache-key", later).digest != first
    assert build_route("other", "llama", None, later).digest != first


def test_shares_follow_the_weights_and_a_change_moves_only_what_it_must():
    before = list_owners(Routing(1, WEIGHTS))
    assert Counter(before) == pytest.approx({"small": 600, "medium": 1000, "large": 2400}, rel=0.1)
    after = list_owners(Routing(2, WEIGHTS | {"small": 300.0}))
    assert {new for old, new in zip(before, after, strict=True) if old != new} == {"small"}


def test_fixed_metro_overrides_an_id_and_an_id_overrides_the_digest():
    routing = Routing(1, WEIGHTS, {"fixed": "small"})
    assert routing.rank_metros("fixed", Route(b"", "large")) == ["small"]
    assert routing.rank_metros("acme", Route(b"", "medium")) == ["medium"]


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
