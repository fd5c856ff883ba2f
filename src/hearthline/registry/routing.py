"""The forwarding table, which ranks the metros that may run a request.

The ranking only keeps a conversation near its cache. Migrated idempotency keys are found by it too,
so no release may change the hashes in this module.
"""

import hashlib
import itertools
import math
import zlib
from collections.abc import Iterable, Mapping
from typing import Annotated, Any

import msgspec

from hearthline.config import Name
from hearthline.store.values import Stored

_Weight = Annotated[float, msgspec.Meta(ge=0, le=1e9)]
MAX_CHECKSUM_COUNT = 256


class Route(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The properties of a request that decide its metro. A retry has the same ones."""

    digest: bytes = b""
    """A hash of the text through the first user message, from `build_route`."""
    metro: str | None = None
    """The metro of an ID that the request refers to. It overrides `digest`."""
    later_checksums: tuple[int, ...] = ()
    """The CRC-32 of the text through each later message. Only the entry router has them."""


class Routing(Stored, frozen=True):
    version: Annotated[int, msgspec.Meta(ge=1, lt=10**9)]
    weights: Annotated[dict[Name, _Weight], msgspec.Meta(max_length=1000)]
    """The weight of every metro. An entry has weight 0."""
    tenant_metros: Annotated[dict[Name, Name], msgspec.Meta(max_length=1000)] = msgspec.field(
        default_factory=dict
    )
    """The tenants that are kept to one metro."""
    lost_metros: tuple[Name, ...] = ()
    """Given up: no idempotency key waits for their votes, and their requests count as gone."""

    def __post_init__(self) -> None:
        if not any(self.weights.values()):
            raise ValueError("at least one metro needs a weight above 0")
        if unknown := {*self.tenant_metros.values(), *self.lost_metros} - self.weights.keys():
            raise ValueError(f"the metros {sorted(unknown)} have no weight")
        for metro in self.lost_metros:
            if self.weights[metro] or metro in self.tenant_metros.values():
                raise ValueError(f"the lost metro {metro} must have weight 0 and no fixed tenant")

    def is_serving(self, metro: str) -> bool:
        """Return whether `metro` has a weight or a fixed tenant, and so gets new conversations."""
        return bool(self.weights.get(metro)) or metro in self.tenant_metros.values()

    def list_serving_metros(self) -> list[str]:
        return list(filter(self.is_serving, self.weights))

    def rank_metros(self, tenant: str, route: Route) -> list[str]:
        """Return the metros that may run a request, the best first."""
        if fixed_metro := self.tenant_metros.get(tenant) or route.metro:
            return [fixed_metro]
        scores = {}
        for metro, weight in self.weights.items():
            if weight:
                digest = hashlib.blake2b(route.digest + metro.encode(), digest_size=6).digest()
                scores[metro] = -math.log((int.from_bytes(digest) + 0.5) / 2**48) / weight
        return sorted(scores, key=scores.__getitem__)


def build_route(
    tenant: str,
    model: str,
    prompt_cache_key: str | None,
    messages: Iterable[Mapping[str, Any]],
    metro: str | None = None,
) -> Route:
    """Return a request's route. `messages` must be as the client sent them."""
    texts, remaining = [tenant, model, prompt_cache_key or ""], iter(messages)
    for message in remaining:
        texts += _list_texts(message)
        if message["role"] == "user":
            break
    checksums, checksum = [], 0
    for message in () if metro else itertools.islice(remaining, MAX_CHECKSUM_COUNT):
        checksum = zlib.crc32(_encode_texts(["", *_list_texts(message)]), checksum)
        checksums.append(checksum)
    return Route(hashlib.sha256(_encode_texts(texts)).digest()[:16], metro, tuple(checksums))


def _list_texts(message: Mapping[str, Any]) -> list[str]:
    content = message.get("content") or ""
    values = [content] if isinstance(content, str) else [part.get("text") for part in content]
    return [value if isinstance(value, str) else "" for value in values]


def _encode_texts(texts: Iterable[str]) -> bytes:
    return "\0".join(texts).encode(errors="replace")
