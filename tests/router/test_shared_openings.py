"""Conversations with a common opening are spread, and each keeps its route."""

import random
from types import SimpleNamespace

import pytest

from hearthline.registry.routing import build_route
from hearthline.router.forwarding import shared_openings
from hearthline.router.forwarding.shared_openings import SharedOpenings

EXAMPLE = [("system", "Summarize."), ("user", "A text"), ("assistant", "A summary")]
OPENINGS = {
    "example": EXAMPLE,
    "many examples": EXAMPLE + EXAMPLE[1:] * 20,
    "greeting": [("user", "Hi"), ("assistant", "Hello")],
    "greeting with varying answers": [("user", "Hi")],
}


class Router:
    def __init__(self):
        self.now = 0.0
        runtime = SimpleNamespace(get_time=lambda: self.now, rng=random.Random(0))
        self.openings = SharedOpenings(runtime)

    def select_digest(self, messages, key=None):
        self.now += 0.1
        fields = [{"role": role, "content": content} for role, content in messages]
        return self.openings.select_route(build_route("acme", "llama", None, fields), key).digest


def build_turn(opening, conversation, turn_count):
    roles = ("assistant", "user") if opening and opening[-1][0] == "user" else ("user", "assistant")
    return opening + [(roles[i % 2], f"{conversation}/{i}") for i in range(2 * turn_count - 1)]


@pytest.mark.parametrize("opening", OPENINGS.values(), ids=OPENINGS)
def test_each_conversation_gets_its_own_route_at_every_router(opening):
    routers = Router(), Router()
    for index in range(200):
        routers[index % 2].select_digest(build_turn(opening, f"earlier-{index}", 1))
    digests = [
        {routers[count % 2].select_digest(build_turn(opening, index, count)) for count in (1, 2, 5)}
        for index in range(50)
    ]
    assert {len(each) for each in digests} == {1}
    assert len(set.union(*digests)) == 50


def test_identical_requests_are_spread_and_a_repeat_follows_its_key():
    router = Router()
    assert len({router.select_digest(EXAMPLE[:2]) for _ in range(100)}) > 75
    assert router.select_digest(EXAMPLE[:2], "key") == router.select_digest(EXAMPLE[:2], "key")


def test_few_common_questions_after_an_opening_are_spread():
    router = Router()
    digests = {router.select_digest(build_turn(EXAMPLE, i % 40, 1)) for i in range(200)}
    assert len(digests) >= 40


def test_quick_agent_loop_with_regenerations_keeps_its_route():
    router = Router()
    turns = (build_turn([], "agent", count) for count in range(1, 300) for _ in range(3))
    assert len(set(map(router.select_digest, turns))) == 1


def test_rare_opening_keeps_one_route():
    router, digests = Router(), set()
    for index in range(40):
        digests.add(router.select_digest(build_turn(EXAMPLE, index, 1)))
        for other in range(1000):
            router.select_digest(build_turn([], (index, other), 1))
            router.now -= 0.099
    assert len(digests) == 1


def test_memory_is_bounded_and_keeps_a_shared_opening(monkeypatch):
    monkeypatch.setattr(shared_openings, "MAX_PREFIX_COUNT", 50)
    router = Router()
    digests = {router.select_digest(build_turn(EXAMPLE, index, 3)) for index in range(500)}
    assert len(digests) > 475
    assert len(router.openings._prefixes) == 50
