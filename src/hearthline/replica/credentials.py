"""Journal credentials, which each metro's own journal authority signs.

etcd admits every certificate of the authority that it trusts (its name filters break its own
JSON gateway), so that authority must never be the one that signs homes.
"""

import asyncio
import contextlib
import datetime
import ssl
from collections.abc import Iterable, Sequence
from pathlib import Path

from cryptography import x509

from hearthline.config import ConfigError
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import AUTHORITY_KEY_FILE, Authority, read_certificate
from hearthline.protocol.pki.credentials import CREDENTIAL_FILE

JOURNAL_HOSTNAME = "journal.hearthline.invalid"
"""Marks a certificate as issued here, and thus not by the homes' authority."""
_EXPIRY_CHECK_INTERVAL_S = 1.0


def get_journal_authority_directory(authority_directory: Path, metro: str) -> Path:
    return authority_directory / f"journal-{metro}"


def ensure_journal_authority(authority_directory: Path, metro: str) -> Authority:
    return Authority.load_or_create(get_journal_authority_directory(authority_directory, metro))


def check_new_authority(authority_directory: Path, output_directory: Path, metro: str) -> None:
    """Raise `ValueError` if `metro` has no journal authority, and the cause may be a typing error.

    A new one is expected for a metro that has a router's certificate, or where there is none yet.
    """
    directory = get_journal_authority_directory(authority_directory, metro)
    if (directory / AUTHORITY_KEY_FILE).exists():
        return
    patterns = AUTHORITY_KEY_FILE, f"journal-*/{AUTHORITY_KEY_FILE}"
    metros = {path.name for path in authority_directory.glob("issued/*")}
    metros |= {
        p.parent.name.removeprefix("journal-") for p in authority_directory.glob(patterns[1])
    }
    if metros and metro not in metros:
        raise ValueError(f"the metro is {metro}, but {authority_directory} has {sorted(metros)}")
    other_paths = list(output_directory.glob(CREDENTIAL_FILE))
    if not metros and not (authority_directory / AUTHORITY_KEY_FILE).exists():
        parent = next(filter(Path.exists, authority_directory.parents), authority_directory)
        prefix = "*/" * len(authority_directory.relative_to(parent).parts)
        other_paths += [path for pattern in patterns for path in parent.glob(prefix + pattern)]
    if other_paths:
        raise ValueError(f"{directory} has no authority, but {other_paths[0]} exists")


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
    authority.issue_credentials(credentials_directory, identity, [JOURNAL_HOSTNAME, *hosts])


def read_alternative_names(credentials_directory: Path) -> list[x509.GeneralName]:
    extensions = read_certificate(credentials_directory).extensions
    return list(extensions.get_extension_for_class(x509.SubjectAlternativeName).value)


def check_journal_credentials(credentials_directory: Path) -> None:
    """Raise `ConfigError` unless the directory came from `issue_journal_credentials`."""
    path = credentials_directory / CREDENTIAL_FILE
    try:
        if x509.DNSName(JOURNAL_HOSTNAME) in read_alternative_names(credentials_directory):
            return
    except x509.ExtensionNotFound:
        pass
    except (OSError, ValueError) as error:
        raise ConfigError(f"{path}: {error}") from error
    raise ConfigError(
        f"{path} is not a journal credential; use `hearthline journal issue-credentials`"
    )


async def replace_expired_credential(directory: Path, contexts: Sequence[ssl.SSLContext]) -> None:
    """Load a renewed credential into `contexts` once theirs has expired, until cancelled.

    No replica could otherwise confirm that another may restart.
    """
    expires_at = read_certificate(directory).not_valid_after_utc
    while True:
        await asyncio.sleep(_EXPIRY_CHECK_INTERVAL_S)
        if expires_at < datetime.datetime.now(datetime.UTC):
            with contextlib.suppress(OSError, ValueError):
                renewed = read_certificate(directory)
                for context in contexts:
                    context.load_cert_chain(directory / CREDENTIAL_FILE)
                expires_at = renewed.not_valid_after_utc
