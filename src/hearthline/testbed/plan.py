"""The concrete fleet and faults that a scenario and its seed determine.

Each metro and each event draws from a random stream of its own, so adding an event changes
neither the homes nor the targets of earlier events.
"""

import math
import random
from collections.abc import Sequence
from dataclasses import dataclass

from hearthline.testbed.history import TargetRole
from hearthline.testbed.scenario import Event, GpuClass, Links, Scenario

OBJECT_STORE_ID = "object-store"


@dataclass(frozen=True, slots=True)
class LinkState:
    """The access link of a home, router or journal replica. The default is a perfect link."""

    rtt_ms: float = 0.0
    loss: float = 0.0
    uplink_mbit: float | None = None
    is_partitioned: bool = False


@dataclass(frozen=True, slots=True)
class Home:
    node_id: str
    metro: str
    gpus: tuple[GpuClass, ...]
    link: LinkState
    is_gray: bool
    ignores_cancels: bool

    @property
    def full_draw_watts(self) -> float:
        """The draw with every slot active, which is also the initial budget."""
        return sum(gpu.compute_draw_watts(gpu.slots) for gpu in self.gpus)


@dataclass(frozen=True, slots=True)
class MetroPlan:
    name: str
    homes: tuple[Home, ...]
    router_ids: tuple[str, ...]
    replica_ids: tuple[str, ...]
    neighbours: tuple[str, ...]
    """The adjacent ones, at most two, on a ring of the metros with homes in file order."""
    server_sites: dict[str, int]
    """The index of each router's and replica's site."""
    standby_ids: dict[int, str]
    """The standbys by the index of their site."""


@dataclass(frozen=True, slots=True)
class Fault:
    """One event applied to one target."""

    event: Event
    metro: str
    role: TargetRole
    target_id: str | None
    """None is the metro's journal leader at `start_s`."""
    start_s: float
    end_s: float | None


@dataclass(frozen=True, slots=True)
class Plan:
    scenario: Scenario
    metros: dict[str, MetroPlan]
    homes: dict[str, Home]
    faults: tuple[Fault, ...]

    @property
    def forwarding_weights(self) -> dict[str, float]:
        """The slots of each metro, or nothing if the scenario does not forward."""
        return {
            name: float(sum(gpu.slots for home in metro.homes for gpu in home.gpus))
            for name, metro in self.metros.items()
            if self.scenario.forwarding
        }

    @property
    def has_object_store_faults(self) -> bool:
        return any(fault.target_id == OBJECT_STORE_ID for fault in self.faults)

    def list_signalled_ids(self) -> set[str | None]:
        """Return the members that a fault signals, and the homes that need their watchdog."""
        faults = (fault for fault in self.faults if fault.event.action in ("kill", "pause"))
        homes = (home for home in self.homes.values() if home.ignores_cancels)
        return {fault.target_id for fault in faults} | {home.node_id for home in homes}


def build_plan(scenario: Scenario) -> Plan:
    metros = {
        metro.name: _plan_metro(scenario, index) for index, metro in enumerate(scenario.metros)
    }
    faults: list[Fault] = []
    for index, event in enumerate(scenario.events):
        selected = scenario.select_metros(event.metro)
        # The fleet has one object store, which counts as a server of the first metro.
        for metro in selected[:1] if event.role == "object_store" else selected:
            rng = random.Random(f"{scenario.seed}/event/{index}/{metro.name}")
            if event.same_targets:
                previous = scenario.events[index - 1]
                own_faults = (fault for fault in faults if fault.metro == metro.name)
                target_ids = (fault.target_id for fault in own_faults if fault.event is previous)
                candidates = list(dict.fromkeys(target_ids))
            else:
                candidates = _order_candidates(event, metros[metro.name], faults, rng)
            for at_s in _list_start_times(event, scenario.duration_s):
                faults += _plan_event(event, at_s, metros[metro.name], candidates)
                if event.redraw_targets:
                    rng.shuffle(candidates)
    return Plan(
        scenario=scenario,
        metros=metros,
        homes={home.node_id: home for metro in metros.values() for home in metro.homes},
        faults=tuple(sorted(faults, key=lambda fault: fault.start_s)),
    )


def _plan_metro(scenario: Scenario, metro_index: int) -> MetroPlan:
    metro = scenario.metros[metro_index]
    rng = random.Random(f"{scenario.seed}/metro/{metro.name}")
    indices = range(metro.nodes)
    dual_indices = set(rng.sample(indices, _round_half_up(metro.dual_gpu_share * metro.nodes)))
    gray_indices = set(rng.sample(indices, _round_half_up(scenario.links.gray_share * metro.nodes)))
    gpus = _apportion_gpus(scenario.gpu_classes, metro.nodes + len(dual_indices))
    rng.shuffle(gpus)
    ignoring_indices = random.Random(f"{scenario.seed}/engines/{metro.name}").sample(
        indices, _round_half_up(scenario.engines.ignore_cancels_share * metro.nodes)
    )
    homes = tuple(
        Home(
            node_id=f"{metro.name}-node-{index}",
            metro=metro.name,
            gpus=tuple(gpus.pop() for _ in range(2 if index in dual_indices else 1)),
            link=_draw_link(scenario.links, index in gray_indices, rng),
            is_gray=index in gray_indices,
            ignores_cancels=index in ignoring_indices,
        )
        for index in indices
    )
    ring = [other for other in scenario.metros if other.nodes]
    adjacent = (ring[(ring.index(metro) + step) % len(ring)] for step in (1, -1) if metro.nodes)
    router_ids = tuple(f"{metro.name}-router-{index}" for index in range(metro.routers))
    replica_ids = tuple(f"{metro.name}-journal-{index}" for index in range(metro.journal_replicas))
    return MetroPlan(
        name=metro.name,
        homes=homes,
        router_ids=router_ids,
        replica_ids=replica_ids,
        neighbours=tuple(dict.fromkeys(other.name for other in adjacent if other is not metro)),
        server_sites={
            server_id: index % metro.sites
            for server_ids in (router_ids, replica_ids)
            for index, server_id in enumerate(server_ids)
        },
        standby_ids={
            site: f"{metro.name}-standby-{site}"
            for site in range(min(metro.sites, metro.routers))
            if scenario.has_standbys(metro.name)
        },
    )


def _apportion_gpus(gpu_classes: Sequence[GpuClass], gpu_count: int) -> list[GpuClass]:
    """Return `gpu_count` GPUs by largest remainder: each class is within one of its share."""
    share_sum = sum(gpu_class.share for gpu_class in gpu_classes)
    quotas = {gpu_class: gpu_class.share / share_sum * gpu_count for gpu_class in gpu_classes}
    gpus = [gpu_class for gpu_class, quota in quotas.items() for _ in range(int(quota))]
    by_remainder = sorted(quotas, key=lambda gpu_class: -(quotas[gpu_class] % 1))
    return gpus + by_remainder[: gpu_count - len(gpus)]


def _draw_link(links: Links, is_gray: bool, rng: random.Random) -> LinkState:
    def draw_value(value: float | tuple[float, ...]) -> float:
        return rng.uniform(*value) if isinstance(value, tuple) else value

    rtt_ms = draw_value(links.rtt_ms)
    uplink_mbit = None if links.uplink_mbit is None else draw_value(links.uplink_mbit)
    if is_gray:
        return LinkState(links.gray_rtt_ms, links.gray_loss, uplink_mbit)
    return LinkState(rtt_ms, 0.0, uplink_mbit)


def _order_candidates(
    event: Event, metro_plan: MetroPlan, earlier_faults: Sequence[Fault], rng: random.Random
) -> list[str | None]:
    candidates: list[str | None]
    match event.role:
        case "journal_leader":
            candidates = [None]
        case "object_store":
            candidates = [OBJECT_STORE_ID]
        case "journal":
            candidates = list(metro_plan.replica_ids)
        case "site":
            sites = set(metro_plan.server_sites.values()) if event.site is None else {event.site}
            candidates = [str(site) for site in sorted(sites)]
        case "standby":
            candidates = list(metro_plan.standby_ids.values())
        case "router":
            candidates = list(metro_plan.router_ids)
        case _:
            candidates = [home.node_id for home in metro_plan.homes]
    rng.shuffle(candidates)
    # Targets that the same action already affects go last, so "kill one, then another" does that.
    affected_ids = {
        fault.target_id
        for fault in earlier_faults
        if fault.event.action == event.action
        and (fault.end_s is None or fault.end_s > event.at_s)
        and fault.start_s <= event.at_s + event.over_s
    }
    return sorted(candidates, key=lambda target_id: target_id in affected_ids)


def _list_start_times(event: Event, duration_s: float) -> list[float]:
    if event.every_s is None:
        return [event.at_s]
    repetition_count = max(1, math.ceil((duration_s - event.at_s) / event.every_s))
    return [event.at_s + index * event.every_s for index in range(repetition_count)]


def _plan_event(
    event: Event, at_s: float, metro: MetroPlan, candidates: Sequence[str | None]
) -> list[Fault]:
    target_count = _count_targets(event, len(candidates))
    faults: list[Fault] = []
    for index, target_id in enumerate(candidates[:target_count]):
        start_s = at_s + event.over_s * index / target_count
        end_s = None if event.for_s is None else start_s + event.for_s
        members = _list_members(event, metro, target_id)
        faults += (Fault(event, metro.name, *member, start_s, end_s) for member in members)
    return faults


def _list_members(
    event: Event, metro: MetroPlan, target_id: str | None
) -> list[tuple[TargetRole, str | None]]:
    """Return the role and the ID of each member of a target. Only a site has several."""
    if event.role != "site":
        return [("journal" if event.role == "journal_leader" else event.role, target_id)]
    site = int(target_id or 0)
    members: list[tuple[TargetRole, str | None]] = [
        ("router" if server_id in metro.router_ids else "journal", server_id)
        for server_id in metro.server_sites
        if metro.server_sites[server_id] == site
    ]
    if site in metro.standby_ids and event.action != "partition":  # It has a router's address.
        members.insert(0, ("standby", metro.standby_ids[site]))
    return members


def _count_targets(event: Event, candidate_count: int) -> int:
    if event.count is not None:
        return event.count
    if event.share is None:
        return candidate_count if event.same_targets else 1
    if event.share == 0:
        return 0
    return max(1, _round_half_up(event.share * candidate_count))


def _round_half_up(value: float) -> int:
    return int(value + 0.5)
