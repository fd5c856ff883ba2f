"""The configuration file of `hearthline node`."""

import re
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, TypeAlias

import msgspec
from msgspec.structs import force_setattr, replace

from hearthline.config import Address, Config, Name, PositiveFloat, load_config
from hearthline.node.panels.config import HttpUrl, PanelConfig
from hearthline.protocol.addresses import check_addresses
from hearthline.protocol.messages import MAX_COUNT, MAX_GPU_COUNT

DAY_S = 86_400

_Rate = Annotated[float, msgspec.Meta(ge=1, le=1_000_000)]
_OptionalName = Annotated[str, msgspec.Meta(pattern=r"^([A-Za-z0-9][A-Za-z0-9._-]{0,62})?\Z")]
EngineKind: TypeAlias = Literal["llama-server", "vllm", "ollama", "fake"]

DEFAULT_SLOTS = 4
DEFAULT_CONTEXT_TOKENS = 16_384
"""With `DEFAULT_SLOTS`, an 8B model and an 8-bit KV cache, this fits a GPU of 12 GB."""

_FIRST_ENGINE_PORT = 18_600


def parse_time_range(text: str) -> tuple[int, int]:
    """Return the start and the duration of "HH:MM-HH:MM" in seconds, or raise `ValueError`."""
    if match := re.fullmatch(r"(\d\d?):([0-5]\d) *- *(\d\d?):([0-5]\d)", text.strip()):
        start_s, end_s = (3600 * int(match[i]) + 60 * int(match[i + 1]) for i in (1, 3))
        if start_s != end_s and start_s < DAY_S and end_s <= DAY_S:
            return start_s, (end_s - start_s) % DAY_S or DAY_S
    raise ValueError(
        f"`quiet_hours` has {text!r}, expected two different times such as 22:00-07:00"
    )


class EngineConfig(Config, frozen=True, omit_defaults=True, kw_only=True):
    """One GPU and the inference server that runs on it."""

    kind: EngineKind | None = None
    """None is any OpenAI-compatible server. The agent then recognizes the known kinds itself."""
    model: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    model_version: _OptionalName = ""
    """It selects the canaries of audits. A profile with a model sets it."""
    url: Annotated[str, msgspec.Meta(pattern=r"^http://[!-~]+$")] = ""
    """The server's root, without `/v1`. A managed engine has a default on loopback."""
    slots: Annotated[int, msgspec.Meta(ge=1, le=256)] = 0
    """An upper limit: the engine may report fewer. 0, until it is resolved, is the engine's own."""
    context_tokens: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)] = 0
    """Of each slot. An upper limit, like `slots`."""
    kv_cache_tokens: Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)] = 0
    """The capacity of a KV cache that the slots share, or 0. vLLM reports its own."""
    idle_watts: Annotated[float, msgspec.Meta(ge=0)]
    active_watts: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """The least that a working GPU draws above `idle_watts`. None is the draw of all slots."""
    watts_per_slot: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    prefill_tokens_per_s: _Rate = 2000.0
    """A first estimate. The agent learns the real rate."""
    decode_tokens_per_s: _Rate = 60.0
    """A first estimate. The agent learns the real rate."""
    model_path: Path | None = None
    """The model's weights. With it the engine is managed: the watchdog runs it."""
    ram_cache_gib: Annotated[int, msgspec.Meta(ge=0, le=4096)] | None = None
    """The RAM in which a managed vLLM caches prefixes. None derives it from the machine."""
    program: str | None = None
    """A managed engine's executable, if it is not the usual name on `PATH`."""
    arguments: tuple[str, ...] = ()
    """Appended to a managed engine's command."""
    environment: dict[str, str] = msgspec.field(default_factory=dict)
    """Added to a managed engine's environment."""
    pid_path: Path | None = None
    """A file with the process ID of an engine that is not managed, which the watchdog signals."""
    health_path: Annotated[str, msgspec.Meta(pattern=r"^/[!-~]*$")] = "/health"
    active_requests_metric: str | None = None
    """A gauge in the engine's `/metrics`. It reveals work that outlives its connection."""
    stall_timeout_s: Annotated[float, msgspec.Meta(ge=2)] = 10.0
    """Longest silence of a generation, beyond what the GPU's prefills explain."""
    extra_request_fields: dict[str, Any] = msgspec.field(default_factory=dict)
    """Added to each request."""

    @property
    def is_managed(self) -> bool:
        return self.model_path is not None

    def __post_init__(self) -> None:
        if self.is_managed:
            self._require_keys("with `model_path`", "kind")
            if self.pid_path:
                raise ValueError("`pid_path` and `model_path` exclude each other")
        else:
            self._require_keys("without `model_path`", "url")
            if self.program or self.arguments or self.environment:
                raise ValueError("`program`, `arguments` and `environment` need `model_path`")
        if self.ram_cache_gib and not (self.is_managed and self.kind == "vllm"):
            raise ValueError('`ram_cache_gib` needs `model_path` and the `kind` "vllm"')
        if self.kind is None:
            self._require_keys("without `kind`", "slots", "context_tokens")
        if not self.active_watts:
            self._require_keys("without `active_watts`", "watts_per_slot", "slots")

    def _require_keys(self, condition: str, *keys: str) -> None:
        for key in keys:
            if not getattr(self, key):
                raise ValueError(f"`{key}` is required {condition}")


class NodeConfig(Config, frozen=True, omit_defaults=True):
    node_id: Name
    metro: Name
    credentials_directory: Path
    state_directory: Path
    routers: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    """Link addresses of some of the metro's routers, which tell the agent about the others."""
    engines: Annotated[
        tuple[EngineConfig, ...], msgspec.Meta(min_length=1, max_length=MAX_GPU_COUNT)
    ]
    panel: PanelConfig | None = None
    panel_url: HttpUrl | None = None
    """Short for a `panel` of the kind "http" with only this `url`."""
    enrolment_addresses: tuple[Address, ...] = ()
    """Routers' enrolment ports. With none, the agent does not renew its credential."""
    source_host: str | None = None
    """Local address from which to dial routers."""
    coalesce_ms: Annotated[float, msgspec.Meta(ge=0, le=1000)] = 50.0
    """Delay of a token after the first, unless its stream is ahead of a reader. 0 is no delay."""
    quiet_hours: tuple[str, ...] = ()
    """Ranges of local time, such as "22:00-07:00", in which the home runs nothing."""
    watchdog: Literal["spawn", "external", "off"] = "spawn"
    """Who runs the watchdog: the agent, or a service manager.

    "off" saves a process, but then a hung agent or engine can overrun a reclaim. It is for fake
    engines that share a process and so cannot be signalled (journal/power-lease.md).
    """
    engine_user: str = "nobody"
    """The user that runs managed engines. It should have no access to `credentials_directory`."""
    releases_directory: Path | None = None
    """Where the updater installs profiles. Without it, the home takes no part in rollouts."""
    releases_limit_gib: PositiveFloat = 100.0
    """The most that the running, the previous and the next installation may take together."""
    download_mbit_s: PositiveFloat = 50.0
    hardware: Annotated[str, msgspec.Meta(max_length=63)] = ""
    """The kind of home, by which a rollout can select it."""
    profile: _OptionalName = ""
    """Not for the file: the newest profile that has been applied to this configuration."""

    def __post_init__(self) -> None:
        if (self.panel is None) == (self.panel_url is None):
            raise ValueError("set exactly one of `panel_url` and the table `[panel]`")
        check_addresses(*self.routers, *self.enrolment_addresses)
        for time_range in self.quiet_hours:
            parse_time_range(time_range)
        engines = tuple(
            replace(engine, url=engine.url or f"http://127.0.0.1:{_FIRST_ENGINE_PORT + index}")
            for index, engine in enumerate(self.engines)
        )
        force_setattr(self, "engines", engines)


def load_node_config(path: Path, overrides: Mapping[str, Any] | None = None) -> NodeConfig:
    """Relative paths start at the directory of the link's target if `path` is a symbolic link."""
    path = path.resolve()
    config = load_config(path, NodeConfig, overrides)
    engines = tuple(
        replace(engine, program=str(path.parent / engine.program))
        if engine.program and "/" in engine.program  # A bare name is searched on `PATH`.
        else engine
        for engine in config.engines
    )
    return replace(config, engines=engines)
