"""Remembers the values without a checksum that a database held before an election.

A leader's snapshot replaces the database. A key and its revision determine the value, so a
difference afterwards shows that one of the two databases was damaged.
"""

import zlib

from hearthline.store.checksums import has_value_checksum

MAX_VALUE_COUNT = 500_000
"""About 50 MB. Further values are not compared."""


class PriorValues:
    def __init__(self) -> None:
        self.checksums: dict[int, int] = {}
        """By the hash of a key and its revision."""

    def add_value(self, key: bytes, revision: int, stored: bytes) -> None:
        if len(self.checksums) < MAX_VALUE_COUNT and not has_value_checksum(stored):
            self.checksums[hash((key, revision))] = zlib.crc32(stored)

    def is_value_changed(self, key: bytes, revision: int, stored: bytes) -> bool:
        checksum = self.checksums.get(hash((key, revision)))
        return checksum is not None and checksum != zlib.crc32(stored)
