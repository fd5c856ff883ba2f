"""Verifies an SQLite backup of release 0.6.0 or 0.7.0, which has no digest."""

import msgspec

from hearthline.migrations.old_values import remove_old_checksum
from hearthline.store.checksums import UNVERIFIED_PREFIX, has_checksum
from hearthline.store.values import CorruptValueError, decode_value


def is_backup_entry_intact(key: bytes, stored: bytes) -> bool:
    """A value without any checksum must at least be decodable."""
    if has_checksum(key, stored) or key.startswith(b"corrupt/"):
        return True
    if (value := remove_old_checksum(key, UNVERIFIED_PREFIX + stored)) != stored:
        return value != UNVERIFIED_PREFIX + stored
    try:
        decode_value(value, msgspec.Raw)
    except CorruptValueError:
        return False
    return True
