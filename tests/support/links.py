"""Sockets and probes on an emulated network."""

import os
import shutil
import socket
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

import pytest

from hearthline.testbed.links import Endpoint, Links
from hearthline.testbed.links.namespaces import create_namespace

HARNESS = "harness"
"""Stands for the control namespace wherever a host name is expected."""


def can_emulate_links() -> bool:
    if not all(map(shutil.which, ("ip", "tc", "nft", "cc"))):
        return False
    try:
        with create_namespace():
            return os.access("/dev/net/tun", os.R_OK | os.W_OK)
    except OSError:
        return False


# Without the rights, `open_links` would move pytest into a user namespace for all later tests.
requires_links = pytest.mark.skipif(
    not can_emulate_links(),
    reason="needs root, network namespaces, /dev/net/tun, iproute2, nftables and a C compiler",
)


def get_endpoint(links: Links, name: str) -> Endpoint:
    return Endpoint("10.0.0.1") if name == HARNESS else links.get_endpoint(name)


def create_socket(links: Links, name: str, kind: int = socket.SOCK_DGRAM) -> socket.socket:
    endpoint = get_endpoint(links, name)
    with endpoint.enter_temporarily():
        result = socket.socket(socket.AF_INET, kind)
    result.bind((endpoint.host, 0))
    result.settimeout(30)
    return result


@contextmanager
def connect_tcp(
    links: Links, source: str, destination: str
) -> Iterator[tuple[socket.socket, socket.socket]]:
    with (
        create_socket(links, source, socket.SOCK_STREAM) as client,
        create_socket(links, destination, socket.SOCK_STREAM) as listener,
    ):
        listener.listen()
        client.connect(listener.getsockname())
        with listener.accept()[0] as server:
            server.settimeout(30)
            yield client, server


def measure_rtt_ms(links: Links, source: str, destination: str) -> float:
    """Return the minimum of several round trips, which a busy machine hardly affects."""
    samples_ms = []
    with create_socket(links, source) as client, create_socket(links, destination) as server:
        for _ in range(5):
            started_at = time.monotonic()
            client.sendto(b"ping", server.getsockname())
            server.sendto(*server.recvfrom(10))
            client.recv(10)
            samples_ms.append((time.monotonic() - started_at) * 1000)
    return min(samples_ms)


def count_delivered(links: Links, source: str, destination: str, packet_count: int) -> int:
    """Send `packet_count` datagrams one way, in bursts that fit the receive buffer."""
    delivered_count = 0
    with create_socket(links, source) as sender, create_socket(links, destination) as receiver:
        for index in range(1, packet_count + 1):
            sender.sendto(b"ping", receiver.getsockname())
            if index % 100 == 0 or index == packet_count:
                receiver.settimeout(0.25 if index == packet_count else 0.01)
                with suppress(TimeoutError):
                    while receiver.recv(10):
                        delivered_count += 1
    return delivered_count
