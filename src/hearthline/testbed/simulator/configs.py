"""The configuration of each simulated member. No path or URL in it is ever opened."""

from collections.abc import Collection
from dataclasses import dataclass
from pathlib import Path

import msgspec

from hearthline.journal.config import JournalConfig
from hearthline.node.config import NodeConfig
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.router.config import MetroConfig, RouterConfig, TenantConfig
from hearthline.testbed.engine_configs import build_agent_engine_config, build_catalogue
from hearthline.testbed.plan import Home, MetroPlan, Plan
from hearthline.testbed.workload.generator import list_workload_tenants

_UNUSED_PATH = Path("/nonexistent")
_UNUSED_URL = "http://simulated.invalid"


@dataclass(frozen=True, slots=True)
class SimulationSettings:
    """What a scenario leaves open. The defaults are for measuring a large fleet."""

    policy: str = "hearthline"
    token_interval_s: float = 1.0
    """How often an engine sends the tokens between a run's first and last."""
    is_exhaustive: bool = False
    """Decode every frame, and run every watchdog and panel poll, at a cost in time."""
    max_clock_skew_s: float = 0.05
    drain_timeout_s: float = 30.0
    router_cpu_speed: float | None = None
    agent_cpu_speed: float | None = None
    """The speed of each router's and each agent's `Cpu`. With None, their work takes no time.

    A speed shows how admission behaves on a saturated core, and slows the simulation by half.
    """


def build_router_config(
    plan: Plan,
    metro: MetroPlan,
    router_id: str,
    settings: SimulationSettings,
    tenant_names: Collection[str],
) -> RouterConfig:
    return RouterConfig(
        router_id,
        metro.name,
        _UNUSED_PATH,
        JournalConfig(sqlite_path=_UNUSED_PATH, **msgspec.structs.asdict(plan.scenario.journal)),
        link_address=_get_link_address(router_id),
        metros=tuple(
            MetroConfig(name, _list_link_addresses(other), name in metro.neighbours)
            for name, other in plan.metros.items()
            if other is not metro
        ),
        tenants=_build_tenants(plan, tenant_names),
        drain_timeout_s=settings.drain_timeout_s,
        models=build_catalogue(plan.scenario),
        forwarding_weights=plan.forwarding_weights,
        prefix_affinity=plan.scenario.prefix_affinity,
        save_energy=plan.scenario.save_energy,
        chunk_interval_ms=plan.scenario.chunk_interval_ms,
    )


def build_node_config(plan: Plan, home: Home, settings: SimulationSettings) -> NodeConfig:
    coalesce_ms = plan.scenario.coalesce_ms
    engines = tuple(build_agent_engine_config(plan.scenario, gpu, _UNUSED_URL) for gpu in home.gpus)
    return NodeConfig(
        home.node_id,
        home.metro,
        _UNUSED_PATH,
        _UNUSED_PATH,
        _list_link_addresses(plan.metros[home.metro]),
        engines,
        panel_url=_UNUSED_URL,
        # Below this interval the agent would find one batch of the engine in each frame anyway.
        coalesce_ms=coalesce_ms if coalesce_ms > 1000 * settings.token_interval_s else 0.0,
    )


def _build_tenants(plan: Plan, extra_names: Collection[str]) -> tuple[TenantConfig, ...]:
    """Return the routers' tenants.

    A tenant's API key is its name. Only a forwarded request needs its tenant registered.
    """
    names = [*extra_names]
    if workload := plan.scenario.workload:
        names += list_workload_tenants(workload)
        names += (burst.tenant for burst in workload.bursts if burst.tenant)
    weights = dict.fromkeys(names if len(plan.metros) > 1 else (), 1.0)
    weights |= {each.name: each.weight for each in plan.scenario.tenants}
    return tuple(TenantConfig(name, (hash_secret(name),), each) for name, each in weights.items())


def _get_link_address(router_id: str) -> str:
    return f"{router_id}:8600"


def _list_link_addresses(metro: MetroPlan) -> tuple[str, ...]:
    return tuple(map(_get_link_address, metro.router_ids))
