"""What sockets observe on the default backend. `scripts/netem-check` runs this file on netem."""

import errno
import itertools
import multiprocessing
import os
import socket
import statistics
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from hearthline.testbed.links import (
    CONGESTION_CONTROL,
    LinkProfile,
    Links,
    MetroTopology,
    open_links,
)
from tests.support.links import (
    HARNESS,
    connect_tcp,
    count_delivered,
    create_socket,
    get_endpoint,
    measure_rtt_ms,
    requires_links,
)

pytestmark = requires_links

HEALTHY = LinkProfile(rtt_ms=40, uplink_mbit=20)
INTER_METRO_RTT_MS = 60
SITES = {"near": 0, "east": 1, "east-replica": 1, "west": 2}


@pytest.fixture(scope="module")
def shared_links() -> Iterator[Links]:
    # The homes span three shards, and every home has an RTT of its own.
    homes = {f"home-{index}": LinkProfile(20 + index, 20) for index in range(102)}
    metros = [
        MetroTopology(homes | {"home": HEALTHY}, ["router", "replica", "shaped"], ["shaped"]),
        MetroTopology({"remote-home": HEALTHY}, ["remote-router"], (), INTER_METRO_RTT_MS),
        MetroTopology({"site-home": HEALTHY}, list(SITES), server_sites=SITES, site_rtt_ms=30),
    ]
    with open_links(None, metros) as links:
        yield links


@pytest.fixture
def links(shared_links: Links) -> Iterator[Links]:
    yield shared_links
    shared_links.set_profile("home", HEALTHY)
    for name in ("home", "router"):
        shared_links.set_partitioned(name, False)


@pytest.mark.parametrize(
    ("source", "destination", "expected_ms"),
    [
        ("home-0", "router", 20),
        ("home-61", "router", 81),
        ("router", "home-100", 120),
        ("home", "remote-router", 40 + INTER_METRO_RTT_MS),
        ("remote-home", "router", 40 + INTER_METRO_RTT_MS),
        ("router", "remote-router", INTER_METRO_RTT_MS),
        ("router", "replica", 0),
        ("site-home", "near", 40),
        ("site-home", "west", 70),
        ("near", "east", 30),
        ("west", "east", 30),
        ("east", "east-replica", 0),
        ("router", "west", 30),
        ("home", "home", 0),
        (HARNESS, "home", 0),
        (HARNESS, "remote-router", 0),
    ],
)
def test_rtt_is_the_sum_of_the_links_on_the_path(links, source, destination, expected_ms):
    assert expected_ms <= measure_rtt_ms(links, source, destination) < expected_ms + 15


def test_a_new_profile_affects_only_its_home(links):
    links.set_profile("home", LinkProfile(rtt_ms=100, uplink_mbit=20))
    assert 100 <= measure_rtt_ms(links, "home", "router") < 115
    assert measure_rtt_ms(links, "home-0", "router") < 35


def test_the_link_of_a_shaped_server_can_be_degraded(links):
    assert measure_rtt_ms(links, "replica", "shaped") < 15
    links.set_profile("shaped", LinkProfile(rtt_ms=30))
    for peer, expected_ms in (("replica", 30), (HARNESS, 30), ("home", 70)):
        assert expected_ms <= measure_rtt_ms(links, peer, "shaped") < expected_ms + 15


@pytest.mark.parametrize(("source", "destination"), [("home", "router"), ("router", "home")])
def test_loss_applies_in_each_direction(links, source, destination):
    assert count_delivered(links, source, destination, 1000) == 1000
    links.set_profile("home", LinkProfile(rtt_ms=40, uplink_mbit=20, loss=0.3))
    # The standard deviation is 14.5.
    assert 610 < count_delivered(links, source, destination, 1000) < 790
    assert links.get_statistics().overflow_count == 0


def test_the_uplink_paces_packets_and_bounds_its_queue(links):
    links.set_profile("home", LinkProfile(rtt_ms=40, uplink_mbit=1))
    with create_socket(links, "home") as sender, create_socket(links, "router") as receiver:
        started_at = time.monotonic()
        for _ in range(60):
            sender.sendto(bytes(1222), receiver.getsockname())
        burst_s = time.monotonic() - started_at
        arrivals = []
        receiver.settimeout(0.5)
        with pytest.raises(TimeoutError):
            while receiver.recv(2000):
                arrivals.append(time.monotonic())
    # Each packet takes 10 ms, and the queue holds 100 ms.
    assert 10 <= len(arrivals) <= 14 + burst_s * 100
    gaps_ms = [(later - earlier) * 1000 for earlier, later in itertools.pairwise(arrivals)]
    assert statistics.median(gaps_ms) == pytest.approx(10, rel=0.2)


def test_packets_stay_in_order_when_the_delay_decreases(links):
    with create_socket(links, "home") as sender, create_socket(links, "router") as receiver:
        links.set_profile("home", LinkProfile(rtt_ms=2000, uplink_mbit=20))
        sender.sendto(b"first", receiver.getsockname())
        time.sleep(0.05)
        links.set_profile("home", HEALTHY)
        sender.sendto(b"second", receiver.getsockname())
        assert [receiver.recv(10), receiver.recv(10)] == [b"first", b"second"]


def test_a_tcp_stream_survives_a_gray_link_and_a_partition(links):
    chunks = [bytes([index]) * 5000 for index in range(4)]
    with connect_tcp(links, "home", "router") as (client, server):
        client.sendall(chunks[0])
        links.set_profile("home", LinkProfile(rtt_ms=300, uplink_mbit=20, loss=0.03))
        client.sendall(chunks[1])
        links.set_partitioned("home", True)
        client.sendall(chunks[2])
        time.sleep(0.3)
        links.set_partitioned("home", False)
        links.set_profile("home", HEALTHY)
        client.sendall(chunks[3])
        client.shutdown(socket.SHUT_WR)
        with server.makefile("rb") as stream:
            assert stream.read() == b"".join(chunks)


def test_both_ends_use_the_stated_congestion_control(links):
    with connect_tcp(links, "home", "router") as connections:
        for connection in connections:
            name = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
            assert name.rstrip(b"\0").decode() == CONGESTION_CONTROL


@pytest.mark.parametrize("peer", ["home", "replica", "remote-router", HARNESS])
def test_a_partitioned_server_neither_sends_nor_receives(links, peer):
    paths = [("router", peer), (peer, "router")]
    for is_partitioned, expected_count in ((True, 0), (False, 3)):
        links.set_partitioned("router", is_partitioned)
        assert [count_delivered(links, *path, 3) for path in paths] == [expected_count] * 2


def test_a_partition_is_silent(links):
    links.set_partitioned("router", True)
    links.set_partitioned("router", True)
    for source, destination in (("replica", "router"), ("router", "replica")):
        with create_socket(links, source, socket.SOCK_STREAM) as client:
            client.settimeout(0.2)
            with pytest.raises(TimeoutError):
                client.connect((links.get_endpoint(destination).host, 80))


def test_a_partitioned_home_still_reaches_itself_and_the_harness(links):
    links.set_partitioned("home", True)
    assert count_delivered(links, "home", "router", 3) == 0
    assert count_delivered(links, "router", "home", 3) == 0
    assert count_delivered(links, "home-0", "router", 3) == 3
    assert count_delivered(links, "home", "home", 3) == 3
    assert measure_rtt_ms(links, HARNESS, "home") < 15


@pytest.mark.parametrize(
    ("source", "destination"), [(HARNESS, "home"), (HARNESS, "router"), ("router", "home")]
)
def test_the_harness_and_servers_need_no_source_address(links, source, destination):
    with get_endpoint(links, source).enter_temporarily(), socket.socket() as client:
        client.settimeout(30)
        error_number = client.connect_ex((links.get_endpoint(destination).host, 80))
    assert error_number == errno.ECONNREFUSED


def test_a_home_without_a_source_address_cannot_bypass_its_link(links):
    with links.get_endpoint("home").enter_temporarily(), socket.socket() as client:
        error_number = client.connect_ex((links.get_endpoint("router").host, 80))
    assert error_number == errno.ENETUNREACH


@pytest.mark.parametrize("name", ["home", "router"])
def test_no_route_leads_outside(links, name):
    routes = links.get_endpoint(name).namespace.run_tool(
        "ip", "-4", "route", "show", "table", "all"
    )
    destinations = [
        line.removeprefix("local ").removeprefix("broadcast ") for line in routes.splitlines()
    ]
    assert all(destination.startswith(("10.", "127.")) for destination in destinations)


def test_a_forked_process_can_enter_a_namespace(links):
    endpoint = links.get_endpoint("router")
    with multiprocessing.get_context("fork").Pool(1, endpoint.enter_namespace) as pool:
        namespace_id = pool.apply(os.readlink, ["/proc/self/ns/net"])
    assert namespace_id == str(Path(endpoint.namespace.path).readlink())


def test_two_networks_coexist_with_the_same_addresses(links):
    with open_links(None, [MetroTopology({"home": LinkProfile(90, 20)}, ["router"])]) as other:
        assert other.get_endpoint("home").host == links.get_endpoint("home-0").host
        assert 90 <= measure_rtt_ms(other, "home", "router") < 105
        assert measure_rtt_ms(links, "home-0", "router") < 35
