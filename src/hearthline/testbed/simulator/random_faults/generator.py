"""The cluster, faults and requests of a seed.

Each seed enables only some kinds of fault, so that rare combinations still occur often.
"""

import random
from collections.abc import Iterator
from typing import TypeAlias

from hearthline.testbed.scenario import (
    Engines,
    Event,
    EventAction,
    EventRole,
    GpuClass,
    Links,
    Metro,
    Scenario,
    count_candidates,
)
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.workload.bodies import Request, plan_requests
from hearthline.testbed.workload.trace import TraceRow

DURATION_S = 15.0
"""Requests arrive and faults begin within this time."""

GPU_CLASSES = (
    GpuClass("slow", 0.5, 2, 3000, 30, 0.1, 50, 40),
    GpuClass("fast", 0.5, 6, 8000, 60, 0.05, 60, 50),
)

_FaultKind: TypeAlias = tuple[EventAction, EventRole]
_FAULT_KINDS: tuple[_FaultKind, ...] = (
    ("reclaim", "node"),
    ("kill", "agent"),
    ("pause", "agent"),
    *(
        (action, role)
        for action in ("kill", "pause", "partition", "degrade_link")
        for role in ("node", "router", "journal", "journal_leader")
    ),
)
_RELATED_KINDS: tuple[tuple[_FaultKind, ...], ...] = (
    (("kill", "router"), ("pause", "router"), ("partition", "router")),
    (("reclaim", "node"), ("pause", "agent"), ("kill", "agent")),
    (("reclaim", "node"), ("pause", "router"), ("kill", "router")),
    (("reclaim", "node"), ("pause", "journal_leader"), ("partition", "node")),
)
"""Faults whose handling interacts. Each seed enables one group."""
TENANT_NAMES = ("first", "second")


def draw_duration_s(rng: random.Random) -> float:
    """Return how long a fault lasts. Most end near a timeout of the system; a few outlast all."""
    low_s, high_s = rng.choices([(0, 0.6), (0.6, 3.5), (3.5, 12), (28, 70)], [3, 5, 3, 0.25])[0]
    return rng.uniform(low_s, high_s)


def generate_scenario(seed: int) -> Scenario:
    rng = random.Random(f"{seed} scenario")
    metros = tuple(
        Metro(name, rng.randint(2, 5), 0.3, rng.choice((1, 2, 2, 3, 3)), rng.choice((3, 3, 5)))
        for name in ("east", "west")[: rng.choice((1, 1, 1, 2))]
    )
    forwarding_rng = random.Random(f"{seed} forwarding")
    is_forwarding = len(metros) > 1 and forwarding_rng.random() < 0.5
    if is_forwarding:  # From three metros on, a majority decides an idempotency key.
        names = ("north", "south")[: forwarding_rng.randint(0, 2)]
        metros += tuple(Metro(name, 2, 0.3, forwarding_rng.randint(1, 2), 3) for name in names)
    return Scenario(
        name="random-faults",
        seed=seed,
        duration_s=DURATION_S,
        gpu_classes=GPU_CLASSES,
        metros=metros,
        links=Links((2, 60), (20, 40), inter_metro_rtt_ms=30),
        events=tuple(_generate_events(metros, rng)),
        engines=Engines(rng.choice((1.0, 1.0, 0.7)), rng.choice((0.0, 0.2)), 4096),
        coalesce_ms=rng.choice((0, 400)),
        forwarding=is_forwarding,
    )


def generate_settings(seed: int) -> SimulationSettings:
    rng = random.Random(f"{seed} settings")
    return SimulationSettings(
        token_interval_s=0.2,
        is_exhaustive=True,
        max_clock_skew_s=rng.choice((0.05, 120.0, 6 * 3600.0)),
        drain_timeout_s=rng.choice((0.3, 2.0, 30.0)),
    )


def generate_requests(scenario: Scenario) -> list[Request]:
    rng = random.Random(f"{scenario.seed} requests")
    rows = [
        TraceRow(
            arrival_ms=1000 * rng.uniform(0, DURATION_S),
            metro=rng.choice(scenario.metros).name,
            tenant=rng.choice(TENANT_NAMES),
            conversation="",
            prompt_tokens=rng.randint(1, rng.choice((200, 2500))),
            output_tokens=rng.randint(1, rng.choice((3, 60, 400))),
            is_streaming=rng.random() < 0.75,
        )
        for _ in range(rng.choice((30, 60, 120)))
    ]
    return plan_requests(sorted(rows, key=lambda row: row.arrival_ms), scenario.seed)


def _generate_events(metros: tuple[Metro, ...], rng: random.Random) -> Iterator[Event]:
    kinds = [*rng.choice(_RELATED_KINDS), *rng.sample(_FAULT_KINDS, rng.randint(0, 6))]
    at_s = rng.uniform(0, DURATION_S)
    for _ in range(rng.randint(2, 14)):
        # Half of the faults start while the system still handles the previous one.
        at_s = (at_s + rng.uniform(0, rng.choice((2.5, DURATION_S)))) % DURATION_S
        metro, (action, role) = rng.choice(metros), rng.choice(kinds)
        is_degradation = action == "degrade_link"
        yield Event(
            at_s=at_s,
            action=action,
            metro=metro.name,
            role=role,
            count=rng.choice((1, rng.randint(1, count_candidates(metro, role)))),
            over_s=rng.choice((0, rng.uniform(0, 4))),
            for_s=draw_duration_s(rng),
            budget_fraction=rng.choice((0, rng.random())) if action == "reclaim" else None,
            rtt_ms=rng.choice((80, 300, 900)) if is_degradation else None,
            loss=rng.choice((0, 0.03, 0.2)) if is_degradation else None,
            restart_disk=rng.choice(("intact", "empty")) if action == "kill" else None,
        )
