"""A router's deletes outlast its restart and a restore of the journal."""

import asyncio

from hearthline.journal import erasure_log
from hearthline.journal.erasure_log import Erasure, ErasureLog


async def test_file_keeps_the_latest_erasures_in_order(tmp_path, monkeypatch):
    monkeypatch.setattr(erasure_log, "MAX_REMEMBERED_ERASURES", 5)
    log = ErasureLog(path := tmp_path / "erasures.db")
    erasures = [Erasure(f"r{index}", "007", 2**64 - 1) for index in range(8)]
    await asyncio.gather(*(log.record_erasures([each]) for each in erasures))
    erasures[4] = erasures[4]._replace(cluster_id=2)
    await log.record_erasures([erasures[4]])
    assert list(ErasureLog(path).entries.values()) == list(log.entries.values()) == erasures[3:]


async def test_damaged_file_fails_no_delete(tmp_path, caplog):
    (path := tmp_path / "erasures.db").write_bytes(b"x" * 4096)
    await (log := ErasureLog(path)).record_erasures([Erasure("r1", "acme", 1)])
    assert "r1" in log.entries
    assert "erasure log is unusable" in caplog.text
