"""Where every member of a run listens, as one machine sees it."""

import socket
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

from hearthline.config import ConfigError
from hearthline.testbed.cluster.allocation import create_sequential_allocator
from hearthline.testbed.cluster.layout import Layout, build_layout
from hearthline.testbed.cluster.network import check_link_events, convert_link
from hearthline.testbed.fleet.bundle import Bundle
from hearthline.testbed.fleet.machines import Assignment
from hearthline.testbed.links import (
    Backend,
    Endpoint,
    Links,
    MetroTopology,
    open_links,
    open_machine_links,
)
from hearthline.testbed.links.namespaces import open_current_namespace


@contextmanager
def open_machine_network(
    bundle: Bundle, own: Assignment, backend: Backend | None
) -> Iterator[tuple[Layout, Links]]:
    """Put the machine's homes behind emulated links. Enter this before any thread starts.

    A server's ports come first on its machine, so every machine computes the same ones.
    """
    hosts = {address: _resolve_address(address) for address in bundle.assignments}
    own_host = hosts[own.machine.address]
    _check_local_host(own_host)
    check_link_events(bundle.plan, backend)
    endpoints = {
        member_id: Endpoint(hosts[address])
        for address, assignment in bundle.assignments.items()
        for member_id in assignment.member_ids
    }
    with ExitStack() as stack:
        if backend == "none" or not own.homes:
            links = stack.enter_context(open_links("none", []))
        else:
            server_endpoint = Endpoint(own_host, stack.enter_context(open_current_namespace()))
            homes = MetroTopology({home.node_id: convert_link(home.link) for home in own.homes}, ())
            metro = own.machine.metro
            metro_hosts = [hosts[m.address] for m in bundle.machines if m.metro == metro]
            rtts_ms = bundle.plan.scenario.get_backbone_rtts_ms()
            neighbours = bundle.plan.metros[metro].neighbours
            rtt_ms = rtts_ms[metro] + max((rtts_ms[name] for name in neighbours), default=0)
            links = stack.enter_context(
                open_machine_links(backend, homes, own_host, metro_hosts, rtt_ms)
            )
            endpoints |= dict.fromkeys(own.member_ids, server_endpoint)
            endpoints |= {node_id: links.get_endpoint(node_id) for node_id in homes.homes}
        allocate_port = create_sequential_allocator(endpoints.__getitem__)
        yield (
            build_layout(bundle.plan, endpoints.__getitem__, allocate_port, is_distributed=True),
            links,
        )


def _resolve_address(address: str) -> str:
    try:
        return socket.gethostbyname(address)
    except OSError as error:
        raise ConfigError(f"cannot resolve the machine {address}: {error.strerror}") from error


def _check_local_host(host: str) -> None:
    try:
        with socket.socket() as probe:
            probe.bind((host, 0))
    except OSError as error:
        raise ConfigError(f"{host} is not an address of this machine: {error.strerror}") from error
