"""SIGHUP on a router that serves the API over TLS itself."""

import contextlib
import datetime
import signal
import ssl

import tomli_w
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import rsa

from hearthline.protocol.addresses import split_address
from hearthline.protocol.pki.authority import encode_key, generate_key
from hearthline.protocol.pki.certificates import encode_certificates
from hearthline.testbed.cluster.ports import LOOPBACK_HOST, PortReservations
from tests.support.commands import HEARTHLINE
from tests.support.operations import run_program
from tests.support.operator_commands import issue_router_credentials
from tests.support.waiting import wait_until


def write_certificate(path, key):
    name, now = x509.Name.from_rfc4514_string("CN=api"), datetime.datetime.now(datetime.UTC)
    expires_at = now + datetime.timedelta(days=1)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, now, expires_at)
    certificate_pem = encode_certificates([builder.sign(key, hashes.SHA256())])
    path.write_bytes(certificate_pem + encode_key(key))
    return certificate_pem.decode()


def test_reload_replaces_a_certificate_of_another_key_type(tmp_path):
    config_path, log_path, pem_path = (tmp_path / name for name in ("r.toml", "r.log", "api.pem"))
    write_certificate(pem_path, generate_key())
    with contextlib.closing(PortReservations()) as ports:
        names = ("api_address", "admin_address", "link_address")
        config = {name: f"{LOOPBACK_HOST}:{ports.reserve_free_port()}" for name in names} | {
            "router_id": "router",
            "metro": "denver",
            "credentials_directory": str(issue_router_credentials(tmp_path)),
            "api_certificate_path": "api.pem",
            "api_key_path": "api.pem",
            "journal": {"sqlite_path": "journal.db"},
        }
        config_path.write_text(tomli_w.dumps(config))
        with run_program([*HEARTHLINE, "router", "--config", config_path], log_path) as router:
            wait_until(lambda: "router started" in log_path.read_text())
            expected = write_certificate(pem_path, rsa.generate_private_key(65537, 2048))
            router.send_signal(signal.SIGHUP)
            wait_until(lambda: "configuration reloaded" in log_path.read_text())
            assert ssl.get_server_certificate(split_address(config["api_address"])) == expected
