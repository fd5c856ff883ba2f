"""Revocation of all that one holder has from the fleet's authority and from its journal's."""

import datetime
from collections.abc import Sequence
from pathlib import Path

from cryptography import x509

from hearthline.protocol.pki.authority import (
    CREDENTIAL_LIFETIME,
    Authority,
    derive_next_serial_number,
)
from hearthline.protocol.pki.trust import TRUST_FILE
from hearthline.replica.credentials import get_journal_authority_directory

_RENEWAL_INTERVAL = CREDENTIAL_LIFETIME / 2
_SPARE_RENEWAL_COUNT = 2
"""Allows for the certificates that a change of a host has replaced."""


def revoke_holder(
    authority_directory: Path,
    metro: str,
    holder: str,
    unrecorded: Sequence[x509.Certificate] = (),
    *,
    needs_record: bool = True,
) -> dict[Path, int]:
    """Return the number of the holder's certificates by trust list, the fleet's list first."""
    authorities = [Authority.load(authority_directory)]
    if (directory := get_journal_authority_directory(authority_directory, metro)).exists():
        authorities.append(Authority.load(directory))
    for certificate in unrecorded:
        if not any(authority.has_issued(certificate) for authority in authorities):
            raise ValueError(f"{certificate.subject.rfc4514_string()} is from another authority")
    issued = {
        authority: {
            *authority.list_issued(metro, holder),
            *filter(authority.has_issued, unrecorded),
        }
        for authority in authorities
    }
    if needs_record and not any(issued.values()):
        raise ValueError(f"{authority_directory} has no record of {holder} in {metro}")
    now = datetime.datetime.now(datetime.UTC)
    for authority, certificates in issued.items():
        serial_numbers = {each.serial_number for each in certificates}
        # Without the holder's present certificates, the records may be from an old backup.
        issued_at = max((each.not_valid_before_utc for each in certificates), default=now)
        for _ in range(
            0 if unrecorded else _SPARE_RENEWAL_COUNT + (now - issued_at) // _RENEWAL_INTERVAL
        ):
            serial_numbers |= set(map(derive_next_serial_number, serial_numbers))
        authority.revoke_numbers(serial_numbers)
    return {each.directory / TRUST_FILE: len(issued[each]) for each in authorities}
