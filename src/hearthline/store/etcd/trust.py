"""The trust list of a journal credential. Unlike `security`, no configuration type imports it."""

from pathlib import Path

from hearthline.config import ConfigError
from hearthline.protocol.pki.trust import TrustStore


def load_trust_store(credentials_directory: Path | None) -> TrustStore | None:
    if credentials_directory is None:
        return None
    try:
        return TrustStore(credentials_directory)
    except (OSError, ValueError) as error:
        raise ConfigError(f"credentials_directory {credentials_directory}: {error}") from error
