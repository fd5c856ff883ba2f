"""The scenario file: a fleet, its links, its load and its scripted faults.

The file is TOML, and its paths are relative to it. docs/testbed.md has an example.
"""

import math
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec.structs import replace

from hearthline.config import Config, ConfigError, PositiveInt, load_config
from hearthline.deployment.sites import check_replica_sites
from hearthline.journal.config import DEFAULT_QUOTA_BYTES, DEFAULT_RETENTION_S
from hearthline.testbed.fake_engine.config import EngineModel, Fraction
from hearthline.testbed.workload.trace import MAX_OUTPUT_TOKENS, MAX_PROMPT_TOKENS

# The upper bounds reject TOML's `inf`.
NonNegative = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
Positive = Annotated[float, msgspec.Meta(gt=0, le=1e9)]
Share = Annotated[float, msgspec.Meta(ge=0, le=1)]
Count = Annotated[int, msgspec.Meta(ge=0)]
PromptTokens = Annotated[int, msgspec.Meta(ge=1, le=MAX_PROMPT_TOKENS)]
OutputTokens = Annotated[int, msgspec.Meta(ge=1, le=MAX_OUTPUT_TOKENS)]
TurnCount = Annotated[int, msgspec.Meta(ge=1, le=1000)]
ShortName = Annotated[str, msgspec.Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]{0,47}$")]

EventAction: TypeAlias = Literal[
    "reclaim", "silence_panel", "degrade_link", "kill", "pause", "drain", "partition", "slow_disk"
]
LINK_EVENT_ACTIONS = ("degrade_link", "partition")
EventRole: TypeAlias = Literal[
    "node", "agent", "router", "journal", "journal_leader", "standby", "site", "object_store"
]
RestartDisk: TypeAlias = Literal["intact", "empty", "old"]

# msgspec 0.23 crashes on a union of a constrained float and a fixed-length tuple.
_PAIR = msgspec.Meta(min_length=2, max_length=2)
_SHARE_SUM_TOLERANCE = 0.021
_ROLES_OF_ACTION = {
    "reclaim": ("node",),
    "silence_panel": ("node",),
    "drain": ("router", "journal", "journal_leader", "standby"),
}
_OUTAGE_ACTIONS = ("kill", "pause", "partition")
_ACTION_OF_OPTION = {
    "budget_fraction": "reclaim",
    "announce_s": "reclaim",
    "rtt_ms": "degrade_link",
    "loss": "degrade_link",
    "restart_disk": "kill",
    "fsync_ms": "slow_disk",
}


class GpuClass(Config, frozen=True):
    """A kind of GPU. The shares sum to 1, and each metro matches them to within one GPU."""

    name: str
    share: Share
    slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    prefill_tokens_per_s: Positive
    decode_tokens_per_s: Positive
    decode_slowdown_per_stream: NonNegative
    idle_watts: NonNegative
    watts_per_slot: Positive
    active_watts: NonNegative = 0.0
    """The least that a working GPU draws above `idle_watts`."""
    kv_cache_tokens: Annotated[int, msgspec.Meta(ge=0, lt=1 << 31)] = 0
    """The agent's key of that name. The fake engine has no such limit."""
    cache_tokens: Count = 0
    """The size of the prefix cache. Above 0, it replaces that of `Scenario.engines`."""

    def compute_draw_watts(self, active_slots: int) -> float:
        working_watts = max(self.active_watts, active_slots * self.watts_per_slot)
        return self.idle_watts + (working_watts if active_slots else 0.0)


class Metro(Config, frozen=True):
    """One metro. Those with homes are neighbours on a ring, in the order of the file."""

    name: ShortName
    nodes: Count
    """0 is an entry, which forwards every request."""
    dual_gpu_share: Share = 0.0
    routers: PositiveInt = 1
    journal_replicas: Annotated[int, msgspec.Meta(ge=1, le=7)] = 3
    traffic_share: Share = 0.0
    """The share of the generated requests that enter here. If all are 0, `nodes` decides."""
    backbone_rtt_ms: NonNegative | None = None
    """The RTT between two metros is the sum of theirs. None is half of `inter_metro_rtt_ms`."""
    sites: Annotated[int, msgspec.Meta(ge=1, le=7)] = 1
    """Router or replica N is in site N modulo this. The homes and clients are near site 0."""
    site_rtt_ms: NonNegative = 0.0
    """The round-trip time between any two sites."""

    def __post_init__(self) -> None:
        replica_sites = [str(index % self.sites) for index in range(self.journal_replicas)]
        check_replica_sites(self.name, self.sites, replica_sites)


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
        _check_ranges(rtt_ms=self.rtt_ms, uplink_mbit=self.uplink_mbit)


class Engines(EngineModel, frozen=True):
    """How the engines differ from the rates that their agents are configured with."""

    rate_spread: Fraction = 0.0
    """Each GPU's rates differ from its class's by a uniform factor within 1 +/- this."""
    ignore_cancels_share: Share = 0.0
    """Share of homes whose engines finish a run even after its cancellation."""


class Journal(Config, frozen=True):
    quota_bytes: PositiveInt = DEFAULT_QUOTA_BYTES
    retention_s: Positive = DEFAULT_RETENTION_S
    stored_retention_s: Positive | None = None


class Event(Config, frozen=True):
    """A fault. The role `node` is a home without its panel, and `site` is all of a site's servers.

    Where events overlap on a target, the lowest budget and the worst link apply, a kill outranks a
    drain and a drain a pause, and the target recovers when its last event is undone. With an event
    for the object store, `bench` runs that as a fake S3 server that answers in 20 to 150 ms.
    """

    at_s: NonNegative
    action: EventAction
    metro: str | None = None
    """None applies the event to each metro."""
    role: EventRole = "node"
    share: Share | None = None
    count: Count | None = None
    """The number of targets. With neither `share` nor `count`, the event has one."""
    same_targets: bool = False
    """Choose among the targets of the previous event, and by default all of them."""
    over_s: NonNegative = 0.0
    """The time over which the targets are spread."""
    for_s: NonNegative | None = None
    """None is never undone."""
    budget_fraction: Share | None = None
    """The new budget, as a fraction of the first: the home's draw with all slots active.

    None is 0.
    """
    rtt_ms: NonNegative | None = None
    loss: Share | None = None
    restart_disk: RestartDisk | None = None
    """None is `intact`, and `old` is a copy from halfway to the kill."""
    every_s: Annotated[float, msgspec.Meta(ge=1, le=1e9)] | None = None
    """Repeats the event with this period until `duration_s`."""
    redraw_targets: bool = False
    """Each repetition has new random targets."""
    announce_s: NonNegative | None = None
    """Each panel announces its cut this long before it."""
    fsync_ms: Positive | None = None
    site: Count | None = None
    """The index of the target of the role `site`. None draws it."""

    def __post_init__(self) -> None:
        if self.action == "slow_disk" and not (self.fsync_ms and self.role.startswith("journal")):
            raise ValueError("'slow_disk' needs `fsync_ms`, and the role of a journal replica")
        if self.role == "object_store" and (
            self.action not in _OUTAGE_ACTIONS or self.metro or self.restart_disk
        ):
            raise ValueError(
                f"the role 'object_store' needs an action in {_OUTAGE_ACTIONS}, "
                "and takes neither `metro` nor `restart_disk`"
            )
        if self.role == "site" and self.action not in _OUTAGE_ACTIONS:
            raise ValueError(f"the role 'site' needs an action in {_OUTAGE_ACTIONS}")
        if self.role == "standby" and self.action not in ("kill", "pause", "drain"):
            raise ValueError("the role 'standby' needs the action 'kill', 'pause' or 'drain'")
        if self.site is not None and self.role != "site":
            raise ValueError(f"`site` is for the role 'site', not {self.role!r}")
        if self.redraw_targets and not self.every_s:
            raise ValueError("`redraw_targets` needs `every_s`")
        if self.share is not None and self.count is not None:
            raise ValueError("`share` and `count` are both set, expected at most one")
        if self.role not in (roles := _ROLES_OF_ACTION.get(self.action, (self.role,))):
            raise ValueError(
                f"`role` is {self.role!r}, but the action {self.action!r} needs "
                + " or ".join(map(repr, roles))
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
    """The rate over all metros, which share it by `traffic_share`."""
    metro_load_factors: dict[str, NonNegative] = msgspec.field(default_factory=dict)
    """Multiplies the rate of the named metros."""
    tenants: Annotated[int, msgspec.Meta(ge=1, le=10_000)] = 20
    zipf_exponent: Annotated[float, msgspec.Meta(ge=0, le=20)] = 1.0
    """`tenant-N` sends in proportion to `N ** -zipf_exponent`."""
    stream_share: Share = 1.0
    follow_up_share: Annotated[float, msgspec.Meta(ge=0, le=0.95)] = 0.0
    """Share of requests that are a later turn of a conversation."""
    think_time_s: Positive = 10.0
    """Mean time between the turns of a conversation, which ends at 16,384 tokens."""
    lengths: Path | None = None
    """A CSV with `ContextTokens` and `GeneratedTokens`, which replaces the built-in lengths."""
    bursts: tuple[Burst, ...] = ()
    profile: Literal["azure", "mooncake", "assistants"] = "azure"
    """The quantiles that apply. "mooncake" also sets turns, and "assistants" system prompts."""

    def __post_init__(self) -> None:
        if self.profile == "mooncake" and (self.lengths or self.follow_up_share):
            raise ValueError("`lengths` and `follow_up_share` do not apply to `profile` 'mooncake'")
        if self.profile == "assistants" and self.lengths:
            raise ValueError("`lengths` does not apply to `profile` 'assistants'")


class Tenant(Config, frozen=True):
    """The settings of one tenant, and any load that it adds to the trace or workload."""

    name: ShortName
    weight: Positive = 1.0
    deadline_ms: PositiveInt | None = None
    service_tier: Literal["default", "flex"] = "default"
    background: bool = False
    """Submits background responses and fetches their outcomes. They never stream."""
    requests_per_s: NonNegative = 0.0
    """The rate between `start_s` and `end_s`, counting every turn.

    First turns are Poisson arrivals.
    """
    start_s: NonNegative = 0.0
    end_s: NonNegative = 1e9
    prompt_tokens: PromptTokens | Annotated[tuple[PromptTokens, ...], _PAIR] | None = None
    """A pair is a uniform range. None is the distribution of the workload."""
    output_tokens: OutputTokens | Annotated[tuple[OutputTokens, ...], _PAIR] | None = None
    stream_share: Share = 1.0
    prefix_tokens: Annotated[int, msgspec.Meta(ge=0, le=MAX_PROMPT_TOKENS)] = 0
    """A system message that precedes `prompt_tokens` in all of this load."""
    turns: TurnCount | Annotated[tuple[TurnCount, ...], _PAIR] = 1
    """The turns of each conversation. It ends earlier if one would exceed the engines' context."""
    added_tokens: PromptTokens | Annotated[tuple[PromptTokens, ...], _PAIR] = 80
    """What a later turn adds to the previous prompt and its answer."""
    think_time_s: Positive = 10.0
    """Mean time from an answer's expected end, at 20 ms a token, to the next turn."""

    def __post_init__(self) -> None:
        _check_ranges(prompt_tokens=self.prompt_tokens, output_tokens=self.output_tokens)
        _check_ranges(turns=self.turns, added_tokens=self.added_tokens)
        if self.start_s > self.end_s:
            raise ValueError(f"`start_s` is {self.start_s:g}, after `end_s` ({self.end_s:g})")


class Clients(Config, frozen=True):
    idempotency_key_share: Share = 0.0
    max_retries: Annotated[int, msgspec.Meta(ge=0, le=100)] | None = None
    """Retries of a refusal, with the delays of OpenAI's SDKs. None is 0, or 2 with `stock_sdk`."""
    stock_sdk: bool = False
    """A submission waits through silence, and is repeated only by those retries."""


class Scenario(Config, frozen=True, kw_only=True):
    """The whole content of a scenario file."""

    extends: Path | None = None
    """A scenario file that supplies each top-level key that this one lacks."""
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
    save_energy: bool = False
    chunk_interval_ms: Annotated[int, msgspec.Meta(ge=100, le=1000)] = 100
    audits: bool = False
    """Gives the fake model a canary that checks the form of its random text."""
    coalesce_ms: NonNegative = 50.0
    tenants: tuple[Tenant, ...] = ()
    clients: Clients = msgspec.field(default_factory=Clients)
    forwarding: bool = False
    """Routers get a table that weighs each metro by its capacity."""
    load_balancer: bool = False
    """Whether a benchmark's clients reach each metro over TLS through the generated HAProxy."""
    standby: bool | None = None
    """Each site at which requests enter has a standby. None follows `load_balancer`."""
    preload_journal: bool = False
    """A benchmark first fills each journal to the size that it has after hours of the load."""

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
        _check_unique_names("tenants", (tenant.name for tenant in self.tenants))
        self._check_traffic_shares()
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
        rtts_ms = [*self.get_backbone_rtts_ms().values(), *(m.site_rtt_ms for m in self.metros)]
        has_delay = self.links != Links() or any(rtts_ms)
        return has_delay or not actions.isdisjoint(LINK_EVENT_ACTIONS)

    def get_backbone_rtts_ms(self) -> dict[str, float]:
        """Return each metro's part of the RTT to any other metro."""
        default_ms = self.links.inter_metro_rtt_ms / 2
        return {
            metro.name: default_ms if metro.backbone_rtt_ms is None else metro.backbone_rtt_ms
            for metro in self.metros
        }

    def get_traffic_weights(self) -> dict[str, float]:
        """Return the relative rate at which generated requests enter each metro."""
        has_shares = any(metro.traffic_share for metro in self.metros)
        return {m.name: m.traffic_share if has_shares else m.nodes for m in self.metros}

    def has_traffic(self, metro_name: str) -> bool:
        """Return whether requests may enter at the metro."""
        bursts = self.workload.bursts if self.workload else ()
        has_burst = any(burst.metro == metro_name for burst in bursts)
        return bool(self.trace or has_burst or self.get_traffic_weights()[metro_name])

    def has_standbys(self, metro_name: str) -> bool:
        is_enabled = self.load_balancer if self.standby is None else self.standby
        return is_enabled and self.has_traffic(metro_name)

    def select_metros(self, name: str | None) -> list[Metro]:
        """Return the metro called `name`, or every metro for None."""
        return [metro for metro in self.metros if name in (None, metro.name)]

    def _check_traffic_shares(self) -> None:
        if not any(metro.nodes for metro in self.metros):
            raise ValueError("`metros[0].nodes` is 0, expected at least one metro with homes")
        share_sum = sum(metro.traffic_share for metro in self.metros)
        if share_sum and not math.isclose(share_sum, 1, abs_tol=_SHARE_SUM_TOLERANCE):
            raise ValueError(f"the `traffic_share` values of `metros` sum to {share_sum:g}, not 1")
        for metro in self.metros:
            if metro.traffic_share and not (metro.nodes or self.forwarding):
                raise ValueError(
                    f"the metro {metro.name!r} has a `traffic_share` and no homes, "
                    "which needs `forwarding = true`"
                )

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
            if event.role == "standby" and not self.has_standbys(metro.name):
                raise ValueError(f"`{key}.role` is 'standby', but {metro.name!r} has none")
            if (event.site or 0) >= metro.sites:
                raise ValueError(
                    f"`{key}.site` is {event.site}, but the metro {metro.name!r} has the sites "
                    f"0 to {metro.sites - 1}"
                )
            candidate_count = count_candidates(metro, event.role)
            if (event.count or 0) > candidate_count and (candidate_count or event.metro):
                raise ValueError(
                    f"`{key}.count` is {event.count}, but the metro {metro.name!r} has "
                    f"{candidate_count} of the role {event.role!r}"
                )


def count_candidates(metro: Metro, role: EventRole) -> int:
    """Return how many members of `metro` an event with `role` can target."""
    if role in ("journal_leader", "object_store"):
        return 1
    if role in ("site", "standby"):
        return metro.sites
    counts = {"router": metro.routers, "journal": metro.journal_replicas}
    return counts.get(role, metro.nodes)


def load_scenario(path: Path, seed: int | None = None, scale: float = 1.0) -> Scenario:
    """Read a scenario file. `seed` replaces its seed, and `scale` multiplies its homes and load."""
    scenario = _read_scenario(path, seed, ())
    try:
        return scenario if scale == 1 else _scale_scenario(scenario, scale)
    except ValueError as error:
        raise ConfigError(f"{path} at the scale {scale:g}: {error}") from error


def _read_scenario(path: Path, seed: int | None, extending_paths: Sequence[Path]) -> Scenario:
    if path.resolve() in extending_paths:
        raise ConfigError(f"{path}: `extends` leads back to this file")
    table, inherited = load_config(path, dict[str, Any]), {}
    if isinstance(base_name := table.get("extends"), str):
        base = _read_scenario(path.parent / base_name, seed, [*extending_paths, path.resolve()])
        inherited = msgspec.to_builtins(base, enc_hook=lambda each: str(each.absolute()))
    overrides = {key: value for key, value in inherited.items() if key not in table}
    return load_config(path, Scenario, overrides | {"seed": seed})


def _scale_scenario(scenario: Scenario, scale: float) -> Scenario:
    if not 0 < scale < math.inf or scenario.trace:
        raise ValueError("expected a positive scale, and no `trace`")
    if workload := scenario.workload:
        bursts = tuple(replace(b, count=math.ceil(b.count * scale)) for b in workload.bursts)
        workload = replace(workload, requests_per_s=workload.requests_per_s * scale, bursts=bursts)
    return replace(
        scenario,
        metros=tuple(replace(m, nodes=math.ceil(m.nodes * scale)) for m in scenario.metros),
        workload=workload,
        tenants=tuple(
            replace(t, requests_per_s=t.requests_per_s * scale) for t in scenario.tenants
        ),
    )


def _can_share(event: Event, previous: Event) -> bool:
    roles = {event.role, previous.role}
    is_same_kind = roles <= {"node", "agent"} or roles in ({"router"}, {"journal"})
    return is_same_kind and event.metro == previous.metro


def _check_ranges(**values: object) -> None:
    for key, value in values.items():
        if isinstance(value, tuple) and value[0] > value[1]:
            raise ValueError(f"`{key}` is {list(value)}, expected [minimum, maximum]")


def _check_unique_names(key: str, names: Iterable[str]) -> None:
    seen: set[str] = set()
    for name in names:
        if name in seen:
            raise ValueError(f"`{key}` has the name {name!r} twice")
        seen.add(name)
