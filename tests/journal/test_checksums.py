import contextlib
import sqlite3

import pytest

from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.registry.log import VERIFIED_CLUSTER_KEY
from hearthline.store import keys
from hearthline.store.checksums import add_checksum, remove_checksum
from hearthline.store.interface import Transaction
from hearthline.store.values import CorruptValueError, decode_value, encode_value
from tests.support.records import build_id

KEY = b"outcome/1"
TEXTS = ["", "small", "large " * 200]


def list_bit_flips(data):
    return [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]


@pytest.mark.parametrize("text", TEXTS, ids=len)
def test_no_flipped_bit_gives_another_value(text):
    stored = add_checksum(KEY, encode_value(text))
    for damaged in list_bit_flips(stored):
        value = remove_checksum(KEY, damaged)
        assert value is None or decode_value(value, str) == text
    assert {remove_checksum(key, stored) for key in list_bit_flips(KEY)} == {None}
    assert remove_checksum(KEY, stored[:-16] + bytes(16)) is None


@pytest.mark.parametrize("version", [1, 2])
@pytest.mark.parametrize("text", TEXTS, ids=len)
def test_values_are_readable_with_and_without_checksums(text, version):
    value = encode_value(text, version)
    stored = add_checksum(KEY, value)
    assert decode_value(stored, str) == text  # As in release 0.7.0.
    assert remove_checksum(KEY, stored) == remove_checksum(KEY, value) == value
    assert remove_checksum(keys.CORRUPT + KEY, stored) == value


def test_values_that_earlier_releases_do_not_decode_are_stored_unchanged():
    assert add_checksum(keys.COMPACTION_DUE_TIME, b"1.5") == b"1.5"


async def test_damaged_sqlite_value_is_not_decoded_to_another_text(tmp_path):
    store = await open_store(JournalConfig(path := tmp_path / "journal"))
    await store.transact(Transaction(puts=[(KEY, encode_value("pay 100"))]))
    with contextlib.closing(sqlite3.connect(path)) as connection, connection:
        (stored,) = connection.execute("SELECT value FROM entries").fetchone()
        connection.execute("UPDATE entries SET value = ?", [stored.replace(b"100", b"900")])
    result = await store.transact(Transaction(reads=[KEY]))
    await store.close()
    with pytest.raises(CorruptValueError):
        decode_value(result.entries[0].value, str)


@pytest.mark.parametrize("value", [*map(encode_value, TEXTS), b"raw"], ids=len)
def test_damage_that_includes_the_trailer_header_is_detected(value):
    stored = add_checksum(KEY, value)
    damaged = [stored[:-12] + header + stored[-4:] for header in list_bit_flips(stored[-12:-4])]
    damaged += [stored[:-size] + bytes(size) for size in range(12, len(stored) + 1)]
    assert {remove_checksum(KEY, each) for each in damaged} == {None}


def test_raw_value_with_a_damaged_trailer_header_is_detected():
    stored = add_checksum(VERIFIED_CLUSTER_KEY, b"1234")
    assert {remove_checksum(VERIFIED_CLUSTER_KEY, e) for e in list_bit_flips(stored)} == {None}


REQUEST_ID = build_id(0)


@pytest.mark.parametrize("value", [encode_value(""), b"raw"])
def test_legacy_value_whose_text_ends_with_a_trailer_header_is_intact(value):
    header = add_checksum(KEY, value)[-12:-4]
    stored = encode_value(header.decode() + "text")
    assert remove_checksum(KEY, stored) == remove_checksum(keys.CORRUPT + KEY, stored) == stored
