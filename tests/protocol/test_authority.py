import ssl
import stat
from contextlib import suppress
from pathlib import Path

import pytest

from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import Authority, generate_key, write_credentials
from hearthline.protocol.pki.credentials import (
    ROUTER_HOSTNAME,
    create_client_context,
    create_server_context,
    parse_identity,
)


@pytest.fixture
def directories(tmp_path: Path) -> dict[Role, Path]:
    Authority.create(tmp_path)
    authority = Authority.load(tmp_path)
    for role in Role:
        hosts = ["127.0.0.1", "replica.example"] if role is Role.JOURNAL else []
        authority.issue_credentials(tmp_path / role, Identity(role, f"{role}-1", "denver"), hosts)
    return {role: tmp_path / role for role in Role}


def run_handshake(client_directory: Path, server_directory: Path, hostname: str) -> Identity:
    """Return the client's identity after a handshake in memory, under strict X.509 checks."""
    contexts = create_client_context(client_directory), create_server_context(server_directory)
    for context in contexts:
        context.verify_flags |= ssl.VERIFY_X509_STRICT
    to_client, to_server = ssl.MemoryBIO(), ssl.MemoryBIO()
    client = contexts[0].wrap_bio(to_client, to_server, server_hostname=hostname)
    server = contexts[1].wrap_bio(to_server, to_client, server_side=True)
    for endpoint in (client, server, client, server):
        with suppress(ssl.SSLWantReadError):
            endpoint.do_handshake()
    return parse_identity(server.getpeercert())


def test_router_reads_the_identity_of_a_node(directories):
    identity = run_handshake(directories[Role.NODE], directories[Role.ROUTER], ROUTER_HOSTNAME)
    assert (identity.role, identity.name, identity.metro) == (Role.NODE, "node-1", "denver")


@pytest.mark.parametrize("role", [Role.NODE, Role.JOURNAL])
def test_only_a_router_can_serve_links(directories, role):
    with pytest.raises(ssl.SSLCertVerificationError):
        run_handshake(directories[Role.NODE], directories[role], ROUTER_HOSTNAME)


@pytest.mark.parametrize("host", ["127.0.0.1", "replica.example"])
def test_replica_serves_at_its_hosts(directories, host):
    identity = run_handshake(directories[Role.ROUTER], directories[Role.JOURNAL], host)
    assert identity.role is Role.ROUTER


def test_hosts_cannot_name_the_router_hostname(tmp_path):
    identity = Identity(Role.JOURNAL, "journal-1", "denver")
    with pytest.raises(ValueError, match=ROUTER_HOSTNAME):
        Authority.create(tmp_path).issue_credentials(tmp_path, identity, [ROUTER_HOSTNAME])


def test_key_that_stays_in_a_home_can_be_signed(directories, tmp_path):
    authority, key = Authority.load(tmp_path), generate_key()
    certificate_pem = authority.sign_key(key.public_key(), Identity(Role.NODE, "new", "denver"))
    write_credentials(tmp_path / "new", key, certificate_pem, authority.certificate_pem)
    assert run_handshake(tmp_path / "new", directories[Role.ROUTER], ROUTER_HOSTNAME).name == "new"


def test_files_are_private(directories, tmp_path):
    assert {stat.S_IMODE(path.stat().st_mode) for path in tmp_path.rglob("*.pem")} == {0o600}
