"""A router's log has one JSON object on each line."""

import json
import socket

from hearthline.protocol.addresses import split_address


def test_tcp_health_check_of_the_link_port_logs_no_traceback(create_cluster):
    cluster = create_cluster(node_count=1)
    router = cluster.description.routers[0]
    with socket.create_connection(split_address(router.link_address), timeout=30) as connection:
        connection.shutdown(socket.SHUT_WR)
        while connection.recv(4096):
            pass
    with cluster.create_client() as client:
        client.models.list()
    lines = (cluster.state_directory / router.id / "router.log").read_text().splitlines()
    assert "ERROR" not in {json.loads(line)["levelname"] for line in lines}
