"""Use of a credentials directory: a certificate, its key and the authority that signed it.

A certificate's subject holds the name (CN), the role (OU) and the metro (L).
"""

import hashlib
import secrets
import ssl
from pathlib import Path
from typing import Any

from hearthline.protocol.link import Identity, Role

AUTHORITY_FILE = "authority.pem"
CREDENTIAL_FILE = "credential.pem"
"""The certificate and its private key in one file, so that a renewal replaces both at once."""

ROUTER_HOSTNAME = "router.hearthline.invalid"
"""The name in every router's certificate. Verifying it lets a router change its address."""


def create_client_context(credentials_directory: Path) -> ssl.SSLContext:
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, credentials_directory)


def create_server_context(credentials_directory: Path) -> ssl.SSLContext:
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, credentials_directory)
    context.num_tickets = 0
    return context


def parse_identity(certificate: dict[str, Any]) -> Identity:
    """Read the identity from the result of `SSLObject.getpeercert`."""
    subject = dict(attribute for name in certificate["subject"] for attribute in name)
    role = Role(subject["organizationalUnitName"])
    serial_number = int(certificate["serialNumber"], 16)
    expires_at = ssl.cert_time_to_seconds(certificate["notAfter"])
    return Identity(role, subject["commonName"], subject["localityName"], serial_number, expires_at)


def generate_api_key() -> str:
    return f"hl-{secrets.token_hex(24)}"


def generate_admin_token() -> str:
    return f"hla-{secrets.token_hex(24)}"


def hash_secret(secret: str) -> str:
    """Return the stored form of a random API key or token, which needs no slow hash."""
    return hashlib.sha256(secret.encode(errors="surrogatepass")).hexdigest()


def _create_context(protocol: int, credentials_directory: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=(credentials_directory / AUTHORITY_FILE).read_text())
    context.load_cert_chain(credentials_directory / CREDENTIAL_FILE)
    return context
