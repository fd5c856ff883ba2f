"""Keeps the newest trust list, and the revocations of all earlier ones, across restarts."""

import contextlib
import logging
from pathlib import Path

import msgspec
from cryptography import x509

from hearthline.protocol.files import update_private_file
from hearthline.protocol.pki.trust import TrustStore

_logger = logging.getLogger(__name__)


class _SavedRevocations(msgspec.Struct):
    authority_pem: str
    serial_numbers: list[str]
    earlier_lists: list[bytes] = []


def attach_trust_cache(trust: TrustStore, path: Path) -> None:
    """Merge the list at `path` into `trust`, and write each later one there."""

    def save_list() -> None:
        try:
            update_private_file(path, trust.content)
        except OSError as error:
            _logger.warning("trust list not saved", extra={"error": str(error)})

    # The file can be missing, or from a fleet with another root.
    with contextlib.suppress(OSError, ValueError):
        trust.merge_list(path.read_bytes())
    trust.listeners.append(save_list)
    attach_revocation_cache(trust, path.with_name(f"revoked-{path.name}"))
    if trust.content:
        save_list()


def attach_revocation_cache(trust: TrustStore, path: Path) -> None:
    """Add the serial numbers at `path` to `trust`, and write every revoked one there.

    A newer list can lack a revocation, if its authority directory was restored from a backup.
    """

    def save_revocations() -> None:
        try:
            if numbers := sorted(f"{number:x}" for number in trust.revoked_serial_numbers):
                saved = _SavedRevocations(trust.authority_pem, numbers, [*trust.earlier_lists])
                update_private_file(path, msgspec.json.encode(saved))
        except OSError as error:
            _logger.warning("revocations not saved", extra={"error": str(error)})

    try:
        saved = msgspec.json.decode(path.read_bytes(), type=_SavedRevocations)
        if _parse_roots(saved.authority_pem) & _parse_roots(trust.authority_pem):
            trust.revoked_serial_numbers |= {int(number, 16) for number in saved.serial_numbers}
            # After an enrolment there is no list, and an old one would replace the new roots.
            for content in saved.earlier_lists if trust.version else ():
                trust.merge_list(content)
    except FileNotFoundError:
        pass
    except (OSError, ValueError) as error:
        _logger.warning("revocations not loaded", extra={"path": str(path), "error": str(error)})
    save_revocations()
    trust.listeners.append(save_revocations)


def _parse_roots(authority_pem: str) -> set[x509.Name]:
    return {root.subject for root in x509.load_pem_x509_certificates(authority_pem.encode())}
