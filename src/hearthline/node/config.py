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
    """The engine's type. Required with `model_path`, and otherwise detected.

    None is any OpenAI-compatible server. "fake" is the testbed's engine.
    """
    model: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    """The model name that customers request."""
    model_version: _OptionalName = ""
    """Selects the canaries for audits. A rollout of a model sets it."""
    url: Annotated[str, msgspec.Meta(pattern=r"^http://[!-~]+$")] = ""
    """The server's root on loopback, without `/v1`. Required without `model_path`, and otherwise
    port 18600 + the engine's index.
    """
    slots: Annotated[int, msgspec.Meta(ge=1, le=256)] = 0
    """The maximum number of concurrent requests. Required without `kind`. Managed engines default
    to 4, and vLLM derives it.

    A lower value of the engine wins. 0, until it is resolved, is the engine's own.
    """
    context_tokens: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)] = 0
    """The maximum context of each slot. Required without `kind`. Managed engines default to 16,384.

    A lower value of the engine or the model wins.
    """
    kv_cache_tokens: Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)] = 0
    """The capacity of a KV cache that the slots share. vLLM reports its own."""
    idle_watts: Annotated[float, msgspec.Meta(ge=0)]
    """The GPU's draw without work."""
    active_watts: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """A working GPU's additional draw. Use its power limit plus the host's share. Defaults to
    `slots` x `watts_per_slot`.
    """
    watts_per_slot: Annotated[float, msgspec.Meta(ge=0)] = 0.0
    """The draw of each active slot, where that sum exceeds `active_watts`. Required without it."""
    prefill_tokens_per_s: _Rate = 2000.0
    """The first estimate of the prefill rate. Lower it on a CPU.

    The agent learns the real rate. A prefill that is over 64 times slower than this estimate
    counts as a stall.
    """
    decode_tokens_per_s: _Rate = 60.0
    """The first estimate of the decode rate."""
    model_path: Path | None = None
    """A GGUF file, or vLLM's model directory. It makes the engine managed: the watchdog runs it."""
    ram_cache_gib: Annotated[int, msgspec.Meta(ge=0, le=4096)] | None = None
    """A managed vLLM's prefix cache in RAM. Derived from the machine by default."""
    program: str | None = None
    """A managed engine's executable, if it is not on `PATH`."""
    arguments: tuple[str, ...] = ()
    """Additional arguments of a managed engine."""
    environment: dict[str, str] = msgspec.field(default_factory=dict)
    """Additional environment variables of a managed engine. With several engines,
    `CUDA_VISIBLE_DEVICES` defaults to the index.
    """
    pid_path: Path | None = None
    """A file with the process ID of an unmanaged engine. The watchdog requires it."""
    health_path: Annotated[str, msgspec.Meta(pattern=r"^/[!-~]*$")] = "/health"
    """The health check, which must return 200 within 2 s."""
    active_requests_metric: str | None = None
    """A gauge of running requests in the engine's `/metrics`. `kind` supplies a default.

    It reveals work that outlives its connection.
    """
    stall_timeout_s: Annotated[float, msgspec.Meta(ge=2)] = 10.0
    """How long a generation may be silent, excluding prefills, before it moves."""
    extra_request_fields: dict[str, Any] = msgspec.field(default_factory=dict)
    """Fields to add to each request."""

    @property
    def is_managed(self) -> bool:
        return self.model_path is not None

    def resolve_active_watts(self) -> float:
        """Return `active_watts` or its default. Call this before anything replaces `slots`."""
        return self.slots * self.watts_per_slot if self.active_watts is None else self.active_watts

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
    """The home's ID, as in its certificate."""
    metro: Name
    """The home's metro."""
    credentials_directory: Path
    """The directory of `authority.pem` and `credential.pem`."""
    state_directory: Path
    """The directory for status, logs and earnings. It never holds a prompt."""
    routers: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    """The link addresses of some of the metro's routers, which name the others."""
    engines: Annotated[
        tuple[EngineConfig, ...], msgspec.Meta(min_length=1, max_length=MAX_GPU_COUNT)
    ]
    """One entry for each GPU, up to 16."""
    panel: PanelConfig | None = None
    """The source of the power budget. Set either this or `panel_url`."""
    panel_url: HttpUrl | None = None
    """Shorthand for an `http` panel with only a `url`."""
    enrolment_addresses: tuple[Address, ...] = ()
    """The routers' enrolment addresses. Required to enrol and to renew the certificate."""
    source_host: str | None = None
    """The local address from which to dial routers."""
    coalesce_ms: Annotated[float, msgspec.Meta(ge=0, le=1000)] = 50.0
    """How long a token after the first may wait to be sent with others.

    From 50 up, a stream that is ahead of a reader is sent at its router's `chunk_interval_ms`.
    """
    quiet_hours: tuple[str, ...] = ()
    """Ranges of local time in which nothing runs, such as `"22:00-07:00"`."""
    watchdog: Literal["spawn", "external", "off"] = "spawn"
    """Who starts the watchdog: the agent, a service manager, or nobody. With `off`, only fake
    engines get work.

    Without a watchdog, a hung agent or engine could overrun a reclaim. "off" is for fake engines
    that share a process and so cannot be signalled (journal/power-lease.md).
    """
    engine_user: str = "nobody"
    """The user that runs managed engines. Deny it access to `credentials_directory`."""
    releases_directory: Path | None = None
    """Where rollouts install profiles, readable by `engine_user`. Without it, the home ignores
    rollouts.
    """
    releases_limit_gib: PositiveFloat = 100.0
    """The disk limit for installed profiles.

    It covers the running, the previous and the next installation. A download also leaves 2 GiB of
    the disk free.
    """
    download_mbit_s: PositiveFloat = 50.0
    """The bandwidth limit for rollouts."""
    hardware: Annotated[str, msgspec.Meta(max_length=63)] = ""
    """A label for `rollout start --select`."""
    profile: _OptionalName = ""
    """Internal: the newest profile that has been applied to this configuration."""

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
