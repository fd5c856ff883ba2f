"""The forwarding table, which says which metro owns a request.

A table is a set of routings. The highest applies, and the others name the metros that may still
hold an idempotency key. Two tables merge by union, so metros converge in any order, also after two
operators have changed the weights at once.

The hashes in this module decide where idempotency keys are stored. No release may change them.
"""

import hashlib
import math
from collections.abc import Iterable, Mapping
from typing import Annotated, Any

import msgspec

from hearthline.config import Name
from hearthline.store.values import Stored

MAX_ROUTING_COUNT = 32
"""Limit on the routings that an operator may add before the earlier ones have expired."""

_SEED_PREFIX = f"{0:09d}-"
_Weight = Annotated[float, msgspec.Meta(ge=0, le=1e9)]


class Route(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The properties of a request that decide its metro. A retry has the same ones."""

    digest: bytes = b""
    """From `hash_conversation`."""
    metro: str | None = None
    """The metro of an ID that the request refers to. It overrides `digest`."""


class Routing(Stored, frozen=True):
    version: Annotated[int, msgspec.Meta(ge=1, lt=10**9)]
    weights: Annotated[dict[Name, _Weight], msgspec.Meta(max_length=1000)]
    """Of every metro. An entry has weight 0."""
    tenant_metros: Annotated[dict[Name, Name], msgspec.Meta(max_length=1000)] = msgspec.field(
        default_factory=dict
    )
    """The tenants that are kept to one metro."""
    lost_metros: tuple[Name, ...] = ()
    """Not asked for idempotency keys, so a key that one of them accepted can run again."""

    def __post_init__(self) -> None:
        if not any(self.weights.values()):
            raise ValueError("at least one metro needs a weight above 0")
        if unknown := {*self.tenant_metros.values(), *self.lost_metros} - self.weights.keys():
            raise ValueError(f"the metros {sorted(unknown)} have no weight")
        for metro in self.lost_metros:
            if self.weights[metro] or metro in self.tenant_metros.values():
                raise ValueError(f"the lost metro {metro} must have weight 0 and no fixed tenant")

    def compute_id(self) -> str:
        """Return a unique string that sorts by `version`."""
        digest = hashlib.sha256(msgspec.json.encode(self, order="sorted")).hexdigest()
        return f"{self.version:09d}-{digest[:16]}"

    def rank_metros(self, tenant: str, route: Route) -> list[str]:
        """Return the metros that may run a request, its owner first."""
        if fixed_metro := self.tenant_metros.get(tenant) or route.metro:
            return [fixed_metro]
        scores = {}
        for metro, weight in self.weights.items():
            if weight:
                digest = hashlib.blake2b(route.digest + metro.encode(), digest_size=6).digest()
                scores[metro] = -math.log((int.from_bytes(digest) + 0.5) / 2**48) / weight
        return sorted(scores, key=scores.__getitem__)


class ForwardingTable(Stored, frozen=True):
    routings: Annotated[dict[str, Routing], msgspec.Meta(min_length=1)]
    """By `Routing.compute_id`."""
    oldest_id: str = ""
    """No metro holds a key from a lower routing. While empty, any may hold one from no routing."""

    @property
    def current_id(self) -> str:
        return max(self.routings)

    @property
    def current(self) -> Routing:
        return self.routings[max(self.routings)]

    @classmethod
    def from_seed(cls, weights: dict[str, float]) -> "ForwardingTable":
        """Return a table whose only routing has a lower ID than any that an operator can set."""
        seed = Routing(1, weights)
        return cls({f"{_SEED_PREFIX}{seed.compute_id().partition('-')[2]}": seed})

    def merge(self, other: "ForwardingTable | None") -> "ForwardingTable":
        if other is None:
            return self
        oldest_id, routings = max(self.oldest_id, other.oldest_id), self.routings | other.routings
        kept_ids = sorted(routing_id for routing_id in routings if routing_id >= oldest_id)
        return ForwardingTable(
            {routing_id: routings[routing_id] for routing_id in kept_ids}, oldest_id
        )

    def add_routing(self, routing: Routing, settled_ids: Mapping[str, str]) -> "ForwardingTable":
        """Return the table with `routing`, and without the routings whose keys have all expired.

        `settled_ids` has, for each metro, the ID of the lowest routing of which it may hold a key.
        """
        metros = [
            metro
            for metro in self.list_metros()
            if metro not in routing.lost_metros
            and (metro in routing.weights or not self.is_retired(metro, settled_ids))
        ]
        oldest_id = min((settled_ids.get(metro, "") for metro in metros), default="")
        return self.merge(ForwardingTable({routing.compute_id(): routing}, oldest_id))

    def is_retired(self, metro: str, settled_ids: Mapping[str, str]) -> bool:
        """Return whether `metro` has settled, and has had no weight or fixed tenant since."""
        return metro in settled_ids and not any(
            routing.weights.get(metro) or metro in routing.tenant_metros.values()
            for routing_id, routing in self.routings.items()
            if routing_id >= settled_ids[metro]
        )

    def has_added_metro(self, metro: str) -> bool:
        """Return whether a routing other than a seed names `metro`."""
        return any(
            metro in routing.weights and not routing_id.startswith(_SEED_PREFIX)
            for routing_id, routing in self.routings.items()
        )

    def list_metros(self) -> list[str]:
        return sorted({metro for routing in self.routings.values() for metro in routing.weights})

    def list_unsettled_metros(self, settled_ids: Mapping[str, str]) -> set[str]:
        """Return the metros, of any routing, that may hold keys from before the first table."""
        metros = set[str]()
        for routing in () if self.oldest_id else self.routings.values():
            metros |= routing.weights.keys() - settled_ids.keys()
        return metros

    def list_earlier_owners(
        self, tenant: str, route: Route, settled_ids: Mapping[str, str]
    ) -> list[str]:
        """Return the metros, besides the current owner, that may hold the request's key."""
        current_id = self.current_id
        owners = {
            owner
            for routing_id, routing in self.routings.items()
            if routing_id != current_id
            and settled_ids.get(owner := routing.rank_metros(tenant, route)[0], "") <= routing_id
        }
        owners |= self.list_unsettled_metros(settled_ids)
        # A metro that joined later may hold keys from before it had this table.
        lowest_id = min(self.routings)
        owners.update(m for m in self.current.weights if settled_ids.get(m, "") < lowest_id)
        if owners:
            owners -= {self.current.rank_metros(tenant, route)[0], *self.current.lost_metros}
        return sorted(owners)


def hash_conversation(
    tenant: str, model: str, prompt_cache_key: str | None, messages: Iterable[Mapping[str, Any]]
) -> bytes:
    """Hash the text of the messages through the first user message, as the client sent them."""
    texts = [tenant, model, prompt_cache_key or ""]
    for message in messages:
        content = message.get("content") or ""
        values = [content] if isinstance(content, str) else [part.get("text") for part in content]
        texts += [value if isinstance(value, str) else "" for value in values]
        if message["role"] == "user":
            break
    return hashlib.sha256("\0".join(texts).encode(errors="replace")).digest()[:16]
