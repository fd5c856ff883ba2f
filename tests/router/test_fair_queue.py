"""The order in which moved and flex work is served."""

import random
from collections import Counter

from hearthline.journal.records import Prompt
from hearthline.protocol.messages import Priority
from hearthline.router.placement.demand import Demand
from hearthline.router.placement.fair_queue import FairQueue, Waiter


def create_queue():
    return FairQueue(lambda demand: demand.prompt.token_count)


def add_waiter(queue, tenant, token_count=1, started_at=0.0):
    prompt = Prompt(b"", token_count, [])
    waiter = Waiter(queue, Demand(tenant, "m", prompt, started_at, 0, Priority.FLEX, False), print)
    queue.add_waiter(waiter)
    return waiter


def test_tenants_get_equal_service_whatever_their_request_sizes_and_backlogs():
    queue, served_tokens = create_queue(), Counter()
    for tenant, token_count, count in (("large", 1000, 5000), ("small", 100, 1000)):
        for _ in range(count):
            add_waiter(queue, tenant, token_count)
    for _ in range(550):
        demand = queue.take_next().demand
        served_tokens[demand.tenant] += demand.prompt.token_count
    assert abs(served_tokens["large"] - served_tokens["small"]) <= 1000


def test_preempted_request_returns_to_the_front():
    queue = create_queue()
    add_waiter(queue, "tenant", started_at=5.0)
    preempted = add_waiter(queue, "tenant", started_at=1.0)
    assert queue.take_next() is preempted


def test_each_waiter_is_taken_once_unless_it_is_cancelled():
    rng, queue, waiting = random.Random(1), create_queue(), []
    for _ in range(5000):
        action = rng.choice(["add", "add", "cancel", "take"])
        if action == "add":
            waiting.append(add_waiter(queue, rng.choice("abc"), rng.randint(1, 9), rng.random()))
        elif action == "cancel" and waiting:
            waiting.pop(rng.randrange(len(waiting))).cancel()
        elif waiter := queue.take_next(lambda demand: demand.prompt.token_count < 8):
            assert waiter.demand.prompt.token_count < 8
            waiting.remove(waiter)
        assert len(queue) == len(waiting)
    assert set(iter(queue.take_next, None)) == set(waiting)
