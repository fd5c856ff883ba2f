"""Journal credentials, which each metro's own journal authority signs.

etcd admits every certificate of the authority that it trusts (its name filters break its own
JSON gateway), so that authority must never be the one that signs homes.
"""

from collections.abc import Iterable
from pathlib import Path

from cryptography import x509

from hearthline.config import ConfigError
from hearthline.protocol.authority import Authority, read_certificate
from hearthline.protocol.credentials import CREDENTIAL_FILE
from hearthline.protocol.link import Identity, Role

_JOURNAL_HOSTNAME = "journal.hearthline.invalid"
"""Marks a certificate as issued here, and thus not by the homes' authority."""


def ensure_journal_authority(authority_directory: Path, metro: str) -> Authority:
    return Authority.load_or_create(authority_directory / f"journal-{metro}")


def issue_journal_credentials(
    authority_directory: Path,
    credentials_directory: Path,
    name: str,
    metro: str,
    hosts: Iterable[str] = (),
) -> None:
    """Issue a credential for a replica that serves at `hosts`, or with none, for a router.

    The metro's journal authority is created on first use, inside `authority_directory`.
    """
    authority = ensure_journal_authority(authority_directory, metro)
    identity = Identity(Role.JOURNAL, name, metro)
    authority.issue_credentials(credentials_directory, identity, [_JOURNAL_HOSTNAME, *hosts])


def read_alternative_names(credentials_directory: Path) -> list[x509.GeneralName]:
    extensions = read_certificate(credentials_directory).extensions
    return list(extensions.get_extension_for_class(x509.SubjectAlternativeName).value)


def check_journal_credentials(credentials_directory: Path) -> None:
    """Raise `ConfigError` unless the directory came from `issue_journal_credentials`."""
    path = credentials_directory / CREDENTIAL_FILE
    try:
        if x509.DNSName(_JOURNAL_HOSTNAME) in read_alternative_names(credentials_directory):
            return
    except x509.ExtensionNotFound:
        pass
    except (OSError, ValueError) as error:
        raise ConfigError(f"{path}: {error}") from error
    raise ConfigError(
        f"{path} is not a journal credential; use `hearthline journal issue-credentials`"
    )
