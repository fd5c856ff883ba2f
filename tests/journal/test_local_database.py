"""Damage to a router's revocation file or erasure file invents no entry."""

import msgspec
import pytest
from hearthline.journal.erasure_file import FileErasureLog
from hearthline.journal.erasure_log import Erasure

from hearthline.registry.entries import RegistryEntry
from hearthline.registry.revocation_file import FileRevocationLog
from hearthline.store.local_database import open_database

REVOCATIONS = [RegistryEntry.create("revoked_homes", name, 1, True) for name in ("home-1", "other")]
ERASURES = [Erasure("request-1", "acme", 12345), Erasure("other", "tenant", 7)]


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


@pytest.mark.parametrize("mask", [0x01, 0x80])
@pytest.mark.parametrize("text", [b"request-1", b"acme", b"12345"])
async def test_damaged_erasure_is_skipped(tmp_path, text, mask):
    await FileErasureLog(path := tmp_path / "erasures.db").record_erasures(ERASURES)
    flip_bits(path, text, mask)
    assert list(FileErasureLog(path).entries.values()) == ERASURES[1:]


async def test_file_with_a_damaged_column_name_is_replaced(tmp_path):
    log = FileErasureLog(path := tmp_path / "erasures.db")
    await log.record_erasures(ERASURES[:1])
    flip_bits(path, b"cluster", 0x01)
    assert await log.record_erasures(ERASURES[1:])
    assert list(FileErasureLog(path).entries.values()) == ERASURES


async def test_file_without_checksums_keeps_its_entries(tmp_path):
    schema = "CREATE TABLE erasures (request_id TEXT UNIQUE, tenant TEXT, cluster TEXT)"
    with open_database(path := tmp_path / "erasures.db", schema) as database:
        database.execute("INSERT INTO erasures VALUES (?, ?, ?)", ERASURES[0])
    assert await FileErasureLog(path).record_erasures(ERASURES[1:])
    assert list(FileErasureLog(path).entries.values()) == ERASURES
