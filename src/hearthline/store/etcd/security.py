"""Who may reach the journal: holders of a journal credential, or loopback clients."""

import hashlib
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from hearthline.config import ConfigError
from hearthline.protocol.addresses import is_loopback, split_address
from hearthline.protocol.pki import credentials


def check_url_security(url: str, credentials_directory: Path | None) -> None:
    """Raise `ValueError` unless `url` is HTTPS with a credential, or HTTP on loopback."""
    parts = urlsplit(url)
    host, _ = split_address(parts.netloc)
    if (parts.scheme == "https") != bool(credentials_directory):
        raise ValueError(f"{url}: use https if and only if `credentials_directory` is set")
    if parts.scheme == "http" and not is_loopback(host):
        raise ValueError(f"{url} is not a loopback address, so `credentials_directory` is required")


def create_client_context(credentials_directory: Path | None) -> ssl.SSLContext | None:
    if credentials_directory is None:
        return None
    try:
        return credentials.create_client_context(credentials_directory)
    except (OSError, ValueError) as error:
        raise ConfigError(f"credentials_directory {credentials_directory}: {error}") from error


def create_grpc_context(credentials_directory: Path | None) -> ssl.SSLContext | None:
    if context := create_client_context(credentials_directory):
        context.set_alpn_protocols(["h2"])
    return context


def list_authority_fingerprints(ssl_context: ssl.SSLContext | None) -> list[str]:
    authorities = ssl_context.get_ca_certs(binary_form=True) if ssl_context else []
    return [hashlib.sha256(certificate).hexdigest() for certificate in authorities]
