"""The address of every member of a plan. Nothing here starts a process or writes a file."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import TypeAlias

from hearthline.protocol.addresses import is_loopback_address
from hearthline.testbed.links import Endpoint
from hearthline.testbed.plan import OBJECT_STORE_ID, Home, MetroPlan, Plan

PortAllocator: TypeAlias = Callable[[str, str], int]
"""Returns a port for a member's ID and the name of one of its services."""


@dataclass(frozen=True, slots=True)
class RouterLayout:
    router_id: str
    endpoint: Endpoint
    api_address: str
    admin_address: str
    link_address: str
    enrolment_address: str

    @property
    def url(self) -> str:
        return f"http://{self.api_address}"

    @property
    def admin_url(self) -> str:
        return f"{'https' if self.has_admin_tls else 'http'}://{self.admin_address}"

    @property
    def has_admin_tls(self) -> bool:
        return not is_loopback_address(self.admin_address)


@dataclass(frozen=True, slots=True)
class ReplicaLayout:
    replica_id: str
    endpoint: Endpoint
    client_address: str
    peer_address: str
    supervisor_address: str


@dataclass(frozen=True, slots=True)
class HomeLayout:
    home: Home
    endpoint: Endpoint
    engine_addresses: tuple[str, ...]
    panel_address: str


@dataclass(frozen=True, slots=True)
class HomeGroupLayout:
    """Homes of one metro on one network stack. They share the process that serves their panels."""

    panel_id: str
    endpoint: Endpoint
    panel_address: str
    homes: tuple[HomeLayout, ...]


@dataclass(frozen=True, slots=True)
class MetroLayout:
    plan: MetroPlan
    routers: tuple[RouterLayout, ...]
    replicas: tuple[ReplicaLayout, ...]
    home_groups: tuple[HomeGroupLayout, ...]

    @property
    def homes(self) -> list[HomeLayout]:
        return [home for group in self.home_groups for home in group.homes]


@dataclass(frozen=True, slots=True)
class ObjectStoreLayout:
    endpoint: Endpoint
    address: str


@dataclass(frozen=True, slots=True)
class Layout:
    plan: Plan
    metros: dict[str, MetroLayout]
    homes: dict[str, HomeLayout]
    object_store: ObjectStoreLayout | None
    """None if the routers share an SQLite file, which needs no process."""

    @property
    def routers(self) -> list[RouterLayout]:
        return [router for metro in self.metros.values() for router in metro.routers]


def build_layout(
    plan: Plan,
    get_endpoint: Callable[[str], Endpoint],
    allocate_port: PortAllocator,
    *,
    is_distributed: bool = False,
) -> Layout:
    def allocate_addresses(member_id: str, services: Iterable[str]) -> tuple[str, ...]:
        host = get_endpoint(member_id).host
        return tuple(f"{host}:{allocate_port(member_id, service)}" for service in services)

    def build_router(router_id: str) -> RouterLayout:
        addresses = allocate_addresses(router_id, ("api", "admin", "link", "enrolment"))
        return RouterLayout(router_id, get_endpoint(router_id), *addresses)

    def build_replica(replica_id: str) -> ReplicaLayout:
        addresses = allocate_addresses(replica_id, ("client", "peer", "supervisor"))
        return ReplicaLayout(replica_id, get_endpoint(replica_id), *addresses)

    def build_home(home: Home, panel_address: str) -> HomeLayout:
        services = (f"engine-{index}" for index in range(len(home.gpus)))
        addresses = allocate_addresses(home.node_id, services)
        return HomeLayout(home, get_endpoint(home.node_id), addresses, panel_address)

    def build_home_groups(metro: MetroPlan) -> Iterable[HomeGroupLayout]:
        groups: dict[object, list[Home]] = {}
        for home in metro.homes:
            endpoint = get_endpoint(home.node_id)
            groups.setdefault(endpoint.namespace or endpoint.host, []).append(home)
        for index, homes in enumerate(groups.values()):
            (panel_address,) = allocate_addresses(homes[0].node_id, ["panel"])
            yield HomeGroupLayout(
                f"{metro.name}-panels-{index}",
                get_endpoint(homes[0].node_id),
                panel_address,
                tuple(build_home(home, panel_address) for home in homes),
            )

    object_store = None
    if is_distributed or plan.has_object_store_faults:
        (address,) = allocate_addresses(OBJECT_STORE_ID, ["s3"])
        object_store = ObjectStoreLayout(get_endpoint(OBJECT_STORE_ID), address)
    metros = {
        name: MetroLayout(
            metro,
            tuple(map(build_router, metro.router_ids)),
            tuple(map(build_replica, metro.replica_ids)),
            tuple(build_home_groups(metro)),
        )
        for name, metro in plan.metros.items()
    }
    homes = {home.home.node_id: home for metro in metros.values() for home in metro.homes}
    return Layout(plan, metros, homes, object_store)
