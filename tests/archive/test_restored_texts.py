"""What a `store: false` request gives after a recovery of the journal."""

import pytest

from hearthline.journal.outcomes import UNDELIVERED_RETENTION_S
from hearthline.journal.restored_texts import drop_restored_texts
from hearthline.store import keys
from tests.support.archive_metro import Metro


@pytest.mark.parametrize("age_s", [0, 300])
async def test_dropped_text_is_reported_as_lost_unless_it_was_deleted(monkeypatch, age_s):
    """K1206."""
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    metro = Metro()
    request_ids = [await metro.add_outcome(is_stored=False) for _ in range(40)]
    await metro.run_maintenance(*[30] * (age_s // 30))
    backup = metro.back_up_journal()
    await metro.delete_request(request_ids[0])
    metro.recover_journal(backup)
    request_ids.append(await metro.add_outcome(is_stored=False))
    for _ in range(3):
        results = [await metro.read_result(each) for each in request_ids]
        assert results == ["request_deleted", *["request_lost"] * 39, "completed"]
        await drop_restored_texts(metro.client)
    assert sum(b"text of" in each.value for each in metro.database.entries.values()) == 1
    await metro.run_maintenance(1, UNDELIVERED_RETENTION_S + 100, 1)
    assert not any(key.startswith(keys.TEXT) for key in metro.database.entries)
