"""Who may reach the journal: holders of a journal credential, or loopback clients."""

import ipaddress
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from hearthline.config import ConfigError
from hearthline.protocol import credentials


def check_url_security(url: str, credentials_directory: Path | None) -> None:
    """Raise `ValueError` unless `url` is HTTPS with a credential, or HTTP on loopback."""
    parts = urlsplit(url)
    if (parts.scheme == "https") != bool(credentials_directory):
        raise ValueError(f"{url}: use https if and only if `credentials_directory` is set")
    if parts.scheme == "http" and not _is_loopback(parts.hostname or ""):
        raise ValueError(f"{url} is not a loopback address, so `credentials_directory` is required")


def create_client_context(credentials_directory: Path | None) -> ssl.SSLContext | None:
    if credentials_directory is None:
        return None
    try:
        return credentials.create_client_context(credentials_directory)
    except (OSError, ValueError) as error:
        raise ConfigError(f"credentials_directory {credentials_directory}: {error}") from error


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"
