"""The configuration file of `hearthline node`."""

from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from hearthline.config import Address, Config, Name, PositiveFloat
from hearthline.protocol.addresses import check_addresses
from hearthline.protocol.messages import MAX_COUNT, MAX_GPU_COUNT

_Rate = Annotated[float, msgspec.Meta(ge=1, le=1_000_000)]


class EngineConfig(Config, frozen=True, omit_defaults=True):
    """One GPU and the OpenAI-compatible server that runs on it."""

    url: Annotated[str, msgspec.Meta(pattern=r"^http://[!-~]+$")]
    """The server's root, without `/v1`."""
    model: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    context_tokens: Annotated[int, msgspec.Meta(ge=1, le=MAX_COUNT)]
    idle_watts: Annotated[float, msgspec.Meta(ge=0)]
    watts_per_slot: PositiveFloat
    prefill_tokens_per_s: _Rate
    """A first estimate. The agent learns the real rate."""
    decode_tokens_per_s: _Rate
    """A first estimate. The agent learns the real rate."""
    active_watts: Annotated[float, msgspec.Meta(ge=0)] | None = None
    """The least that a working GPU draws above `idle_watts`. None is the draw of all slots."""
    pid_path: Path | None = None
    """A file with the engine's process ID, which the watchdog signals."""
    health_path: Annotated[str, msgspec.Meta(pattern=r"^/[!-~]*$")] = "/health"
    active_requests_metric: str | None = None
    """A gauge in the engine's `/metrics`. It reveals work that outlives its connection."""
    stall_timeout_s: Annotated[float, msgspec.Meta(ge=2)] = 10.0
    """Longest silence of a generation, beyond what the GPU's prefills explain."""
    extra_request_fields: dict[str, Any] = msgspec.field(default_factory=dict)
    """Added to each request, such as llama-server's `return_progress`."""


class NodeConfig(Config, frozen=True, omit_defaults=True):
    node_id: Name
    metro: Name
    credentials_directory: Path
    state_directory: Path
    routers: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    """Link addresses of some of the metro's routers, which tell the agent about the others."""
    panel_url: Annotated[str, msgspec.Meta(pattern=r"^https?://[!-~]+$")]
    """`GET` on it returns `{"budget_watts": NUMBER}`."""
    engines: Annotated[
        tuple[EngineConfig, ...], msgspec.Meta(min_length=1, max_length=MAX_GPU_COUNT)
    ]
    enrolment_addresses: tuple[Address, ...] = ()
    """Routers' enrolment ports. With none, the agent does not renew its credential."""
    source_host: str | None = None
    """Local address from which to dial routers."""
    coalesce_ms: Annotated[float, msgspec.Meta(ge=0, le=1000)] = 50.0
    """Longest delay of a token after the first. 0 sends every token in a frame of its own."""
    watchdog: Literal["spawn", "external", "off"] = "spawn"
    """Who runs the watchdog: the agent, or a service manager.

    "off" saves a process, but then a hung agent or engine can overrun a reclaim. It is for fake
    engines that share a process and so cannot be signalled (journal/power-lease.md).
    """

    def __post_init__(self) -> None:
        check_addresses(*self.routers, *self.enrolment_addresses)
