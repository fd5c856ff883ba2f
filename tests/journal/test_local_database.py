"""Damage to a router's revocation file invents no entry."""

import msgspec
import pytest

from hearthline.registry.entries import RegistryEntry
from hearthline.registry.revocation_file import FileRevocationLog

REVOCATIONS = [RegistryEntry.create("revoked_homes", name, 1, True) for name in ("home-1", "other")]


def flip_bits(path, text, mask):
    """Change the last byte of the first occurrence of `text`."""
    content = bytearray(path.read_bytes())
    content[content.index(text) + len(text) - 1] ^= mask
    path.write_bytes(content)


@pytest.mark.parametrize("mask", [0x01, 0x80])
async def test_damaged_revocation_is_skipped_and_can_be_written_again(tmp_path, mask):
    log = FileRevocationLog(path := tmp_path / "revocations.db")
    await log.write_entries(REVOCATIONS)
    flip_bits(path, msgspec.msgpack.encode("home-1"), mask)
    assert log.read_entries() == REVOCATIONS[1:]
    await log.write_entries(REVOCATIONS[:1])
    assert set(log.read_entries()) == set(REVOCATIONS)
