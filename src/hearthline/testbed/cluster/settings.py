"""The choices about a cluster that its scenario leaves open."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import Any, Literal, TypeAlias

from hearthline.objects.config import ObjectStoreConfig
from hearthline.testbed.peers.proxies import PROXY_POLICIES

JournalKind: TypeAlias = Literal["sqlite", "etcd"]


@dataclass(frozen=True, slots=True)
class ClusterSettings:
    journal: JournalKind = "sqlite"
    object_store: ObjectStoreConfig | None = None
    """An external store, instead of the cluster's own."""
    policy: str = "hearthline"
    tenant_count: int = 2
    homes_per_process: int = 1
    """How many agents share a process, as their engines then do.

    A value above 1 saves memory and context switches in a large run. It is off by default because a
    shared process cannot be signalled for one home, so those homes have no watchdog. See
    journal/testbed-launcher.md.
    """
    home_core_share: float | None = None
    """The homes' share of a benchmark's cores, without the routers'. None suits plain chat."""
    adjust_config: Callable[[str, Any], Any] = lambda member_id, config: config
    """Receives a member's ID and each of its configurations, and returns the one to use."""
    tenant_weights: Mapping[int, float] = field(default_factory=dict)
    """The weights by the tenant's number, which counts from 1. The default weight is 1."""
    forks_servers: bool = False
    """Routers and replicas share the fork server's imports, which saves each 0.5 s of CPU time. It
    is off by default because their measured memory and restart times are then not their own. Turn
    it on where neither is measured. See journal/test-suite.md."""
    has_accounts: bool = False
    """The fake model gets a price and a tokenizer, and each tenant an admin key, as under `up`.
    It is off by default because each router then runs a tokenizer's process, which the figures of
    a scenario do not include. Turn it on to test billing. See journal/prices.md."""

    @property
    def uses_proxies(self) -> bool:
        """Whether a peer's proxy replaces each router, with no agents and no journal."""
        return self.policy in PROXY_POLICIES

    @property
    def uses_etcd(self) -> bool:
        return self.journal == "etcd" and not self.uses_proxies
