"""Homes behind NAT on one machine, with this host's namespaces as the other machines."""

import socket
import time

import pytest

from hearthline.testbed.links import (
    LinkProfile,
    Links,
    MetroTopology,
    open_links,
    open_machine_links,
)
from tests.support.links import create_socket, requires_links

pytestmark = requires_links

HOME_RTT_MS = 20
INTER_METRO_RTT_MS = 400


@pytest.fixture
def machines():
    with open_links(None, [MetroTopology({}, ["own", "near", "distant"])]) as links:
        yield links


def open_home(machines: Links):
    homes = MetroTopology({"home": LinkProfile(rtt_ms=HOME_RTT_MS)}, ())
    own_host, near_host = (machines.get_endpoint(name).host for name in ("own", "near"))
    return open_machine_links(None, homes, own_host, [own_host, near_host], INTER_METRO_RTT_MS)


def measure_connect_ms(links: Links, listener: socket.socket) -> float:
    with create_socket(links, "home", socket.SOCK_STREAM) as client:
        started_at = time.monotonic()
        client.connect(listener.getsockname())
        return (time.monotonic() - started_at) * 1000


@pytest.mark.parametrize("name", ["own", "near", "distant"])
def test_only_another_metro_has_the_delay_between_metros(machines, name):
    with (
        create_socket(machines, name, socket.SOCK_STREAM) as listener,
        machines.get_endpoint("own").enter_temporarily(),
        open_home(machines) as links,
    ):
        listener.listen()
        rtt_ms = min(measure_connect_ms(links, listener) for _ in range(3))
    extra_ms = INTER_METRO_RTT_MS if name == "distant" else 0
    assert HOME_RTT_MS <= rtt_ms - extra_ms < INTER_METRO_RTT_MS


def test_machine_keeps_no_device_route_or_rule(machines):
    namespace = machines.get_endpoint("own").namespace

    def read_state() -> list[str]:
        commands = (("ip", "-brief", "link"), ("ip", "route"), ("nft", "list ruleset"))
        return [namespace.run_tool(*command) for command in commands]

    initial_state = read_state()
    with namespace.enter_temporarily(), open_home(machines):
        assert all(map(str.__ne__, read_state(), initial_state))
    assert read_state() == initial_state
