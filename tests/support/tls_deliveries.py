"""A TLS client of the API, with a service that records deliveries."""

import asyncio
import socket
import ssl

import pytest

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import CREDENTIAL_FILE, Authority
from tests.support.api import API_KEY, REQUEST_ID
from tests.support.api_calls import CHAT, REQUEST, UnbilledService, wait_for_handlers


@pytest.fixture
def service():
    return UnbilledService()


@pytest.fixture
async def client(api_server, http, service, tmp_path, request):
    """Return a blocking TLS socket whose fetch waits for `service.is_finished`."""
    await (await http.post(CHAT, json=REQUEST)).read()
    await wait_for_handlers(api_server)
    for state in (service.receipts, service.is_finished, service.is_waiting):
        state.clear()
    identity = Identity(role=Role.ROUTER, metro="metro", name="router")
    Authority.create(tmp_path / "authority").issue_credentials(tmp_path / "router", identity)
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(tmp_path / "router" / CREDENTIAL_FILE)
    listener = socket.create_server(("127.0.0.1", 0))
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
    address = listener.getsockname()
    server = await asyncio.get_running_loop().create_server(
        api_server.create_connection, sock=listener, ssl=context
    )
    client_context = ssl.create_default_context()
    client_context.check_hostname, client_context.verify_mode = False, ssl.CERT_NONE
    with client_context.wrap_socket(socket.socket()) as client:
        client.settimeout(20)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        await asyncio.to_thread(client.connect, address)
        target = f"{CHAT}/{REQUEST_ID}{getattr(request, 'param', '')}"
        head = f"GET {target} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {API_KEY}"
        client.sendall(f"{head}\r\n\r\n".encode())
        await service.is_waiting.wait()
        yield client
    server.close()
