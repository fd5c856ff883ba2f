"""A router's log has one JSON object on each line."""

import asyncio
import contextlib
import json
import signal
import socket
import subprocess
import sys
from types import SimpleNamespace

import tomli_w
import uvloop

from hearthline.process import create_loop
from hearthline.protocol.addresses import split_address
from hearthline.protocol.messages import Ping
from hearthline.protocol.pki.credentials import (
    CREDENTIAL_FILE,
    ROUTER_HOSTNAME,
    create_client_context,
    create_server_context,
)
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from tests.support.operator_commands import issue_router_credentials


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


def test_exit_with_an_idle_tls_client_leaves_no_transport_open(tmp_path):
    credentials_directory = issue_router_credentials(tmp_path)
    with contextlib.ExitStack() as stack:
        ports = stack.enter_context(contextlib.closing(PortReservations()))
        names = ("api_address", "admin_address", "link_address")
        config = {name: f"{LOOPBACK_HOST}:{ports.reserve_free_port()}" for name in names} | {
            "router_id": "router",
            "metro": "denver",
            "credentials_directory": str(credentials_directory),
            "api_certificate_path": str(credentials_directory / CREDENTIAL_FILE),
            "api_key_path": str(credentials_directory / CREDENTIAL_FILE),
            "journal": {"sqlite_path": str(tmp_path / "journal.db")},
        }
        (tmp_path / "router.toml").write_text(tomli_w.dumps(config))
        arguments = "-W always::ResourceWarning -m hearthline router --config router.toml"
        command = [sys.executable, *arguments.split()]
        router = subprocess.Popen(command, cwd=tmp_path, stderr=subprocess.PIPE, text=True)
        stack.enter_context(router)
        stack.callback(router.kill)
        assert "router started" in router.stderr.readline()
        connection = create_client_context(credentials_directory).wrap_socket(
            socket.create_connection(split_address(config["api_address"]), timeout=30),
            server_hostname=ROUTER_HOSTNAME,
        )
        stack.enter_context(connection).sendall(b"GET /healthz HTTP/1.1\r\nHost: router\r\n\r\n")
        assert connection.recv(4096).startswith(b"HTTP/1.1 200")
        router.send_signal(signal.SIGINT)
        assert [line for line in router.stderr if not line.startswith("{")] == []
        assert router.wait() == 0


def test_writes_to_a_link_whose_peer_just_closed_log_nothing(tmp_path, caplog):
    credentials_directory = issue_router_credentials(tmp_path)
    server_context = create_server_context(credentials_directory)

    async def write_until_closed(server):
        accepted = asyncio.create_task(
            asyncio.to_thread(lambda: server_context.wrap_socket(server.accept()[0], True))
        )
        links, reasons = [], []

        def create_handler(link):
            links.append(link)
            return SimpleNamespace(handle_close=reasons.append)

        address = "{}:{}".format(*server.getsockname())
        await TlsNetwork(credentials_directory).dial(address, create_handler)
        with await accepted as peer:
            peer.shutdown(socket.SHUT_WR)  # No TLS `close_notify`, as from a killed process.
            while not reasons:
                for ping_id in range(10):
                    links[0].send(Ping(ping_id))
                await asyncio.sleep(0)

    with socket.create_server((LOOPBACK_HOST, 0)) as server:
        uvloop.run(write_until_closed(server), loop_factory=create_loop)
    assert caplog.messages == []
