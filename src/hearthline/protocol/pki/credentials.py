"""Use of a credentials directory: a certificate, its key and the authority that signed it.

A certificate's subject holds the name (CN), the role (OU) and the metro (L).
"""

import functools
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

_MIN_ADMIN_TOKEN_LENGTH = 20


def create_client_context(credentials_directory: Path, authority_pem: str = "") -> ssl.SSLContext:
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, credentials_directory, authority_pem)


def create_server_context(credentials_directory: Path, authority_pem: str = "") -> ssl.SSLContext:
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, credentials_directory, authority_pem)
    context.num_tickets = 0
    return context


_parse_time = functools.lru_cache(maxsize=64)(ssl.cert_time_to_seconds)


def parse_identity(certificate: dict[str, Any], fingerprint: str = "") -> Identity:
    """Read the identity from the result of `SSLObject.getpeercert`.

    An issuer's name constraint covers only the start of a subject, so the first value counts.
    """
    subject, issuer = (
        dict(attribute for name in reversed(certificate[key]) for attribute in name)
        for key in ("subject", "issuer")
    )
    return Identity(
        Role(subject["organizationalUnitName"]),
        subject["commonName"],
        subject["localityName"],
        int(certificate["serialNumber"], 16),
        _parse_time(certificate["notAfter"]),
        int(issuer.get("serialNumber", "0"), 16),
        fingerprint,
    )


def read_peer_identity(ssl_object: Any) -> Identity:
    fingerprint = compute_fingerprint(ssl_object.getpeercert(binary_form=True))
    return parse_identity(ssl_object.getpeercert(), fingerprint)


def compute_fingerprint(certificate_der: bytes) -> str:
    return hashlib.sha256(certificate_der).hexdigest()[:32]


def generate_api_key() -> str:
    return f"hl-{secrets.token_hex(24)}"


def generate_admin_key() -> str:
    """Return a key with which a tenant manages its own account."""
    return f"hl-admin-{secrets.token_hex(24)}"


def generate_admin_token() -> str:
    return f"hla-{secrets.token_hex(24)}"


def read_admin_token(path: Path) -> str:
    """Return the one token in `path`, or raise `OSError` or `ValueError`."""
    token = path.read_text(encoding="utf-8-sig").strip()
    if not (token.isascii() and token.isprintable()):
        raise ValueError(f"{path} must hold one admin token and nothing else")
    if len(token) < _MIN_ADMIN_TOKEN_LENGTH:
        raise ValueError(
            f"{path} has {len(token)} characters, expected an admin token of at least "
            f"{_MIN_ADMIN_TOKEN_LENGTH}"
        )
    return token


def hash_secret(secret: str) -> str:
    """Return the stored form of a random API key or token, which needs no slow hash."""
    return hashlib.sha256(secret.encode(errors="surrogatepass")).hexdigest()


def _create_context(
    protocol: int, credentials_directory: Path, authority_pem: str
) -> ssl.SSLContext:
    authority_pem = authority_pem or (credentials_directory / AUTHORITY_FILE).read_text()
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.load_verify_locations(cadata=authority_pem)
    context.load_cert_chain(credentials_directory / CREDENTIAL_FILE)
    return context
