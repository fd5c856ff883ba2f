"""The generated HAProxy settings, in front of a stand-in for a router."""

import contextlib
import shutil
import socket
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

from hearthline.deployment.configs import format_haproxy_config
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from hearthline.testbed.peers.haproxy import find_program
from tests.support.expected_failures import expect_failure
from tests.support.operations import call_url, run_program
from tests.support.waiting import wait_until


class PortReporter(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def do_GET(self):
        body = b"%d" % self.client_address[1]
        self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%b" % (len(body), body))

    def handle(self):
        with contextlib.suppress(ConnectionError):  # HAProxy resets its checks.
            super().handle()


def fetch_source_port(port):
    with contextlib.suppress(OSError):
        return int(call_url(f"http://{LOOPBACK_HOST}:{port}/")[1])


@contextlib.contextmanager
def run_balancer(tmp_path, handler_type):
    """Yield the port of a balancer without TLS."""
    with (
        ThreadingHTTPServer((LOOPBACK_HOST, 0), handler_type) as router,
        contextlib.closing(PortReservations()) as ports,
    ):
        threading.Thread(target=router.serve_forever, daemon=True).start()
        address = f"{LOOPBACK_HOST}:{(port := ports.reserve_free_port())}"
        config = format_haproxy_config(address, [f"{LOOPBACK_HOST}:{router.server_port}"])
        (path := tmp_path / "haproxy.cfg").write_bytes(
            config.replace(b" ssl crt certificate.pem", b"")
        )
        try:
            with run_program([*find_program(), "-db", "-f", path], tmp_path / "haproxy.log"):
                wait_until(lambda: fetch_source_port(port))
                yield port
        finally:
            router.shutdown()


@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
def test_new_client_gets_a_new_connection_to_the_router(tmp_path):
    """On a pooled one, HAProxy resets a draining router's reply before acknowledging it (K850)."""
    with run_balancer(tmp_path, PortReporter) as port:
        source_ports = {fetch_source_port(port) for _ in range(10)}
    assert len(source_ports) == 10


def test_frontend_closes_a_silent_client_and_identifies_itself():
    """K1275 and K1721."""
    frontend = format_haproxy_config("127.0.0.1:443", ["127.0.0.1:8443"]).split(b"frontend api")[1]
    assert b"certificate.pem tcp-ut 30s" in frontend
    assert b'set-header Via "1.1 hearthline-haproxy"' in frontend


@pytest.mark.skipif(not shutil.which("haproxy"), reason="needs haproxy")
@expect_failure("K1275: HAProxy acknowledges output that its client has not received")
def test_router_cannot_write_far_ahead_of_a_silent_client(tmp_path):
    is_written = threading.Event()

    class LongReply(PortReporter):
        def do_POST(self):
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: 50000\r\n\r\n" + bytes(50_000))
            is_written.set()

    with run_balancer(tmp_path, LongReply) as port, socket.socket() as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        client.connect((LOOPBACK_HOST, port))
        client.sendall(b"POST / HTTP/1.1\r\nHost: api\r\nContent-Length: 0\r\n\r\n")
        assert not is_written.wait(10)
