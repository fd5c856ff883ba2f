import contextlib
import socket

import pytest

from hearthline.config import ConfigError
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations


def test_reservations_of_two_clusters_are_disjoint():
    with (
        contextlib.closing(PortReservations()) as first,
        contextlib.closing(PortReservations()) as second,
    ):
        ports = [each.reserve_free_port() for _ in range(400) for each in (first, second)]
    assert len(set(ports)) == len(ports)


def test_server_can_listen_on_a_reserved_port_again_and_again():
    with contextlib.closing(PortReservations()) as reservations:
        port = reservations.reserve_free_port()
        for _ in range(2):
            with socket.create_server((LOOPBACK_HOST, port)) as server:
                assert server.getsockname()[1] == port


def test_busy_port_is_replaced_if_preferred_and_an_error_if_required():
    with (
        contextlib.closing(PortReservations()) as reservations,
        socket.create_server((LOOPBACK_HOST, 0)) as server,
    ):
        port = server.getsockname()[1]
        assert reservations.reserve_free_port(preferred_port=port) != port
        with pytest.raises(ConfigError, match=f"port {port}"):
            reservations.reserve_port(port)
