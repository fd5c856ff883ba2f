import contextlib
import sqlite3

import pytest

from hearthline.journal.config import JournalConfig
from hearthline.journal.stores import open_store
from hearthline.store.checksums import add_checksum, remove_checksum
from hearthline.store.interface import Transaction
from hearthline.store.values import CorruptValueError, decode_value, encode_value

KEY = b"outcome/1"
TEXTS = ["", "small", "large " * 200]


def list_bit_flips(data):
    return [(int.from_bytes(data) ^ 1 << bit).to_bytes(len(data)) for bit in range(8 * len(data))]


@pytest.mark.parametrize("value", [*map(encode_value, TEXTS), b"raw", b""], ids=len)
def test_flipped_bit_or_zeroed_end_is_detected(value):
    stored = add_checksum(KEY, value)
    assert remove_checksum(KEY, stored) == value
    zeroed = [stored[:-size] + bytes(size) for size in range(4, len(stored) + 1)]
    damaged = [*list_bit_flips(stored), *zeroed, value, b""]
    assert {remove_checksum(KEY, each) for each in damaged} == {None}
    assert {remove_checksum(key, stored) for key in list_bit_flips(KEY)} == {None}


def test_zeroed_entry_is_detected():
    assert {remove_checksum(bytes(size), bytes(size + 4)) for size in range(1, 100)} == {None}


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
