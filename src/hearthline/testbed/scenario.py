"""The scenario file: a fleet, its links, its load and its scripted faults."""

import math
from collections.abc import Iterable
from pathlib import Path
from typing import Annotated, Literal, TypeAlias

import msgspec

from hearthline.config import Config, PositiveInt, load_config
from hearthline.journal.config import DEFAULT_QUOTA_BYTES, DEFAULT_RETENTION_S

# The upper bounds reject TOML's `inf`.
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e9)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
Count = Annotated[int, msgspec.Meta(ge=0)]
MetroName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$")]

EventAction: TypeAlias = Literal[
    "reclaim", "silence_panel", "degrade_link", "kill", "pause", "drain", "partition"
]
LINK_EVENT_ACTIONS = ("degrade_link", "partition")
EventRole: TypeAlias = Literal["node", "agent", "router", "journal", "journal_leader"]
RestartDisk: TypeAlias = Literal["intact", "empty", "old"]

# msgspec 0.23 crashes on a union of a constrained float and a fixed-length tuple.
_PAIR = msgspec.Meta(min_length=2, max_length=2)
_SHARE_SUM_TOLERANCE = 0.021
_ROLE_OF_ACTION = {"reclaim": "node", "silence_panel": "node", "drain": "router"}
_ACTION_OF_OPTION = {
    "budget_fraction": "reclaim",
    "rtt_ms": "degrade_link",
    "loss": "degrade_link",
    "restart_disk": "kill",
}


class GpuClass(Config, frozen=True):
    name: str
    share: Share
    slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    prefill_tokens_per_s: Positive
    decode_tokens_per_s: Positive
    decode_slowdown_per_stream: NonNegative
    idle_watts: NonNegative
    watts_per_slot: Positive


class Metro(Config, frozen=True):
    name: MetroName
    nodes: PositiveInt
    dual_gpu_share: Share = 0.0
    routers: PositiveInt = 1
    journal_replicas: Annotated[int, msgspec.Meta(ge=1, le=7)] = 3


class Links(Config, frozen=True):
    """Home links. A pair is the range from which each home draws its value uniformly."""

    rtt_ms: NonNegative | Annotated[tuple[NonNegative, ...], _PAIR] = 0.0
    uplink_mbit: Positive | Annotated[tuple[Positive, ...], _PAIR] | None = None
    """None is unlimited."""
    gray_share: Share = 0.0
    gray_rtt_ms: NonNegative = 300.0
    gray_loss: Share = 0.03
    inter_metro_rtt_ms: NonNegative = 0.0

    def __post_init__(self) -> None:
        for key, value in (("rtt_ms", self.rtt_ms), ("uplink_mbit", self.uplink_mbit)):
            if isinstance(value, tuple) and value[0] > value[1]:
                raise ValueError(f"`{key}` is {list(value)}, expected [minimum, maximum]")


class Engines(Config, frozen=True):
    """How the engines differ from the rates that their agents are configured with."""

    speed_factor: Positive = 1.0
    """Real rate / configured rate, for prefill and decoding."""
    speed_variation: Annotated[float, msgspec.Meta(ge=0, lt=1)] = 0.0
    """Relative random variation of each request's speed."""
    context_tokens: PositiveInt = 32_768
    ignore_cancels_share: Share = 0.0
    """Share of homes whose engines finish a run even after its cancellation."""


class Journal(Config, frozen=True):
    quota_bytes: PositiveInt = DEFAULT_QUOTA_BYTES
    retention_s: Positive = DEFAULT_RETENTION_S


class Event(Config, frozen=True):
    at_s: NonNegative
    action: EventAction
    metro: str | None = None
    """None applies the event to each metro."""
    role: EventRole = "node"
    share: Share | None = None
    count: Count | None = None
    """With neither `share` nor `count`, the event has one target."""
    same_targets: bool = False
    """Choose among the targets of the previous event, and by default all of them."""
    over_s: NonNegative = 0.0
    for_s: NonNegative | None = None
    """None is never undone."""
    budget_fraction: Share | None = None
    rtt_ms: NonNegative | None = None
    loss: Share | None = None
    restart_disk: RestartDisk | None = None

    def __post_init__(self) -> None:
        if self.share is not None and self.count is not None:
            raise ValueError("`share` and `count` are both set, expected at most one")
        if (role := _ROLE_OF_ACTION.get(self.action, self.role)) != self.role:
            raise ValueError(
                f"`role` is {self.role!r}, but the action {self.action!r} needs {role!r}"
            )
        for key, action in _ACTION_OF_OPTION.items():
            if getattr(self, key) is not None and self.action != action:
                raise ValueError(f"`{key}` is for the action {action!r}, not {self.action!r}")


class Burst(Config, frozen=True):
    """Requests in addition to the steady rate, spread evenly over `over_s`."""

    at_s: NonNegative
    count: PositiveInt
    over_s: NonNegative = 0.0
    metro: str | None = None
    tenant: str | None = None


class Workload(Config, frozen=True):
    """Parameters of a generated trace."""

    requests_per_s: NonNegative
    """Over all metros, which share it in proportion to their nodes."""
    metro_load_factors: dict[str, NonNegative] = msgspec.field(default_factory=dict)
    """Multiplies the rate of the named metros."""
    tenants: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 20
    zipf_exponent: Annotated[float, msgspec.Meta(ge=0, le=20)] = 1.0
    stream_share: Share = 1.0
    follow_up_share: Annotated[float, msgspec.Meta(ge=0, le=0.95)] = 0.0
    """Share of requests that are a later turn of a conversation."""
    think_time_s: Positive = 10.0
    """Mean time between the turns of a conversation."""
    lengths: Path | None = None
    """An Azure-format CSV to sample lengths from, instead of the built-in distribution."""
    bursts: tuple[Burst, ...] = ()


class Scenario(Config, frozen=True, kw_only=True):
    name: str = "unnamed"
    seed: int = 1
    duration_s: Positive
    """Requests arrive from 0 to `duration_s`. The warm-up is part of it."""
    warmup_s: NonNegative = 0.0
    trace: Path | None = None
    workload: Workload | None = None
    gpu_classes: Annotated[tuple[GpuClass, ...], msgspec.Meta(min_length=1)]
    metros: Annotated[tuple[Metro, ...], msgspec.Meta(min_length=1)]
    links: Links = msgspec.field(default_factory=Links)
    events: tuple[Event, ...] = ()
    engines: Engines = msgspec.field(default_factory=Engines)
    journal: Journal = msgspec.field(default_factory=Journal)
    prefix_affinity: bool = True
    coalesce_ms: NonNegative = 50.0

    def __post_init__(self) -> None:
        if self.warmup_s >= self.duration_s:
            raise ValueError(
                f"`warmup_s` is {self.warmup_s:g}, expected less than `duration_s` "
                f"({self.duration_s:g})"
            )
        if self.trace and self.workload:
            raise ValueError("`trace` and `workload` are both set, expected one")
        share_sum = sum(gpu_class.share for gpu_class in self.gpu_classes)
        if not math.isclose(share_sum, 1, abs_tol=_SHARE_SUM_TOLERANCE):
            raise ValueError(f"the `share` values of `gpu_classes` sum to {share_sum:g}, not 1")
        _check_unique_names("gpu_classes", (gpu_class.name for gpu_class in self.gpu_classes))
        _check_unique_names("metros", (metro.name for metro in self.metros))
        for index, event in enumerate(self.events):
            self._check_event(f"events[{index}]", event)
            if event.same_targets and not (index and _can_share(event, self.events[index - 1])):
                raise ValueError(
                    f"`events[{index}].same_targets` needs a previous event with the same `metro` "
                    "and the same kind of target: homes, routers or the role 'journal'"
                )
        if self.workload:
            for name in self.workload.metro_load_factors:
                self._check_metro("workload.metro_load_factors", name)
            for index, burst in enumerate(self.workload.bursts):
                self._check_metro(f"workload.bursts[{index}].metro", burst.metro)

    @property
    def needs_link_emulation(self) -> bool:
        """Whether a run on plain loopback would ignore part of the scenario."""
        actions = {event.action for event in self.events}
        return self.links != Links() or not actions.isdisjoint(LINK_EVENT_ACTIONS)

    def select_metros(self, name: str | None) -> list[Metro]:
        """Return the metro called `name`, or every metro for None."""
        return [metro for metro in self.metros if name in (None, metro.name)]

    def _check_metro(self, key: str, name: str | None) -> None:
        if not self.select_metros(name):
            names = [metro.name for metro in self.metros]
            raise ValueError(f"`{key}` names the metro {name!r}, expected one of {names}")

    def _check_event(self, key: str, event: Event) -> None:
        self._check_metro(f"{key}.metro", event.metro)
        if event.at_s > self.duration_s:
            raise ValueError(
                f"`{key}.at_s` is {event.at_s:g}, after `duration_s` ({self.duration_s:g})"
            )
        for metro in self.select_metros(event.metro):
            candidate_count = count_candidates(metro, event.role)
            if event.count is not None and event.count > candidate_count:
                raise ValueError(
                    f"`{key}.count` is {event.count}, but the metro {metro.name!r} has "
                    f"{candidate_count} of the role {event.role!r}"
                )


def count_candidates(metro: Metro, role: EventRole) -> int:
    """Return how many members of `metro` an event with `role` can target."""
    counts = {"router": metro.routers, "journal": metro.journal_replicas, "journal_leader": 1}
    return counts.get(role, metro.nodes)


def load_scenario(path: Path, seed: int | None = None) -> Scenario:
    """Read a scenario file. `seed` replaces the file's seed."""
    return load_config(path, Scenario, {"seed": seed})


def _can_share(event: Event, previous: Event) -> bool:
    roles = {event.role, previous.role}
    is_same_kind = roles <= {"node", "agent"} or roles in ({"router"}, {"journal"})
    return is_same_kind and event.metro == previous.metro


def _check_unique_names(key: str, names: Iterable[str]) -> None:
    seen: set[str] = set()
    for name in names:
        if name in seen:
            raise ValueError(f"`{key}` has the name {name!r} twice")
        seen.add(name)
