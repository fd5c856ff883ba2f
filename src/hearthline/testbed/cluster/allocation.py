"""The two ways in which a layout gets its ports."""

import itertools
from collections import defaultdict
from collections.abc import Callable

from hearthline.testbed.cluster.layout import PortAllocator
from hearthline.testbed.cluster.ports import PORT_RANGE, PortReservations
from hearthline.testbed.links import Endpoint
from hearthline.testbed.plan import Plan

DEFAULT_PORT = 8400
_ADMIN_PORT_OFFSET = 100


def create_loopback_allocator(
    plan: Plan, reservations: PortReservations, replica_ports: dict[str, int], port: int | None
) -> PortAllocator:
    """Allocate ports on an address that other programs use too.

    The first router gets `port`, the others the following ports if those are free, and their
    admin ports are 100 higher. None prefers `DEFAULT_PORT`, and 0 takes any free ports. A replica
    gets its port in `replica_ports`, which receives the new ones.
    """
    metros = plan.metros.values()
    replica_ids = {replica_id for metro in metros for replica_id in metro.replica_ids}
    router_ids = [router_id for metro in metros for router_id in metro.router_ids]
    ports = {key: reservations.reserve_port(saved) for key, saved in replica_ports.items()}
    if port:
        ports[f"{router_ids[0]}/api"] = reservations.reserve_port(port)
    if port != 0:
        for service, offset in (("api", 0), ("admin", _ADMIN_PORT_OFFSET)):
            for preferred, router_id in enumerate(router_ids, (port or DEFAULT_PORT) + offset):
                if (key := f"{router_id}/{service}") not in ports:
                    ports[key] = reservations.reserve_free_port(preferred)

    def allocate_port(member_id: str, service: str) -> int:
        key = f"{member_id}/{service}"
        allocated = ports.get(key) or reservations.reserve_free_port()
        if member_id in replica_ids:
            replica_ports[key] = allocated
        return allocated

    return allocate_port


def create_sequential_allocator(get_endpoint: Callable[[str], Endpoint]) -> PortAllocator:
    """Number the ports of addresses that only the cluster uses. The result is reproducible."""
    counters: defaultdict[str, itertools.count[int]] = defaultdict(
        lambda: itertools.count(PORT_RANGE.start)
    )
    return lambda member_id, service: next(counters[get_endpoint(member_id).host])
