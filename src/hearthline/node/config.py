"""The configuration file of `hearthline node`."""

from pathlib import Path
from typing import Annotated

import msgspec

from hearthline.config import Address, Config, Name, PositiveFloat, PositiveInt
from hearthline.protocol.messages import MAX_GPU_COUNT


class EngineConfig(Config, frozen=True):
    """One GPU and the OpenAI-compatible server that runs on it."""

    url: str
    model: str
    slots: Annotated[int, msgspec.Meta(ge=1, le=256)]
    context_tokens: PositiveInt
    idle_watts: Annotated[float, msgspec.Meta(ge=0)]
    watts_per_slot: PositiveFloat
    prefill_tokens_per_s: PositiveFloat
    """A first estimate. The agent learns the real rate."""
    decode_tokens_per_s: PositiveFloat
    """A first estimate. The agent learns the real rate."""
    pid_path: Path | None = None
    """A file with the engine's process ID, which the watchdog signals."""


class NodeConfig(Config, frozen=True):
    node_id: Name
    metro: Name
    credentials_directory: Path
    state_directory: Path
    routers: Annotated[tuple[Address, ...], msgspec.Meta(min_length=1)]
    """Link addresses of some of the metro's routers, which tell the agent about the others."""
    panel_url: str
    """`GET` on it returns `{"budget_watts": NUMBER}`."""
    engines: Annotated[
        tuple[EngineConfig, ...], msgspec.Meta(min_length=1, max_length=MAX_GPU_COUNT)
    ]
    source_host: str | None = None
    """Local address from which to dial routers."""
    coalesce_ms: Annotated[float, msgspec.Meta(ge=0)] = 50.0
    """Longest delay of a token after the first. 0 sends every token in a frame of its own."""
