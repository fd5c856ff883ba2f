"""What a peer proxy needs to know about the cluster."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path


@dataclass(frozen=True, slots=True)
class Backend:
    """One engine, at an address that the proxy reaches through the home's link."""

    url: str
    slots: int
    prefill_tokens_per_s: float


@dataclass(frozen=True, slots=True)
class ProxyConfig:
    """One proxy instance, which replaces one router."""

    host: str
    port: int
    admin_port: int
    directory: Path
    """Receives generated files. Each instance needs its own."""
    backends: Sequence[Backend]
