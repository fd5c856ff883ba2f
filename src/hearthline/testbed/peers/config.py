"""What a peer proxy needs to know about the cluster."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

_MIN_SHARD_SIZE = 25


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


def select_backends(backends: Sequence[Backend], index: int, instance_count: int) -> list[Backend]:
    """Return the engines of the instance `index`, fastest first.

    Instances share no state, so their connection counts and limits are exact only if each has
    engines of its own. In a small metro that would leave some without a fast GPU.
    """
    ordered = sorted(backends, key=lambda backend: -backend.prefill_tokens_per_s)
    is_sharded = len(ordered) >= _MIN_SHARD_SIZE * instance_count
    return ordered[index::instance_count] if is_sharded else ordered
