"""A router's deletes outlast its restart and a restore of the journal."""

import asyncio

import openai
import pytest

from hearthline.journal import erasure_file, erasure_log
from hearthline.journal.erasure_file import FileErasureLog
from hearthline.journal.erasure_log import Erasure
from hearthline.replica.backups import back_up_sqlite, restore_sqlite
from tests.support.cluster import start_cluster
from tests.support.sdk import MODEL


async def test_file_keeps_the_latest_erasures_in_order(tmp_path, monkeypatch):
    for module in (erasure_file, erasure_log):
        monkeypatch.setattr(module, "MAX_REMEMBERED_ERASURES", 5)
    log = FileErasureLog(path := tmp_path / "erasures.db")
    erasures = [Erasure(f"r{index}", "007", 2**64 - 1) for index in range(8)]
    await asyncio.gather(*(log.record_erasures([each]) for each in erasures))
    erasures[4] = erasures[4]._replace(cluster_id=2)
    await log.record_erasures([erasures[4]])
    assert list(FileErasureLog(path).entries.values()) == list(log.entries.values()) == erasures[3:]


async def test_damaged_file_fails_no_delete(tmp_path, caplog):
    (path := tmp_path / "erasures.db").write_bytes(b"x" * 4096)
    await (log := FileErasureLog(path)).record_erasures([Erasure("r1", "acme", 1)])
    assert "r1" in log.entries
    assert "erasure log is unusable" in caplog.text


@pytest.mark.parametrize("should_restart", [False, True])
async def test_damaged_file_is_recreated(tmp_path, should_restart):
    log = FileErasureLog(path := tmp_path / "erasures.db")
    await log.record_erasures([Erasure("r1", "acme", 1)])
    path.write_bytes(b"x" * 4096)
    log = FileErasureLog(path) if should_restart else log
    await log.record_erasures([Erasure("r2", "acme", 1)])
    assert list(FileErasureLog(path).entries) == (["r2"] if should_restart else ["r1", "r2"])


async def test_failed_write_is_reported_and_repeated(tmp_path):
    (directory := tmp_path / "state").touch()
    log = FileErasureLog(path := directory / "erasures.db")
    assert await log.record_erasures([Erasure("r1", "acme", 1)]) is False
    directory.unlink()
    assert await log.record_erasures([Erasure("r2", "acme", 1)])
    assert list(FileErasureLog(path).entries) == ["r1", "r2"]


@pytest.mark.parametrize("is_router_lost", [False, True])
def test_delete_outlasts_a_restart_of_every_router_and_a_restore(tmp_path, is_router_lost):
    state_directory, backup_path = tmp_path / "cluster", tmp_path / "backup"
    with (
        start_cluster(state_directory, node_count=1) as cluster,
        cluster.create_client(0) as client,
    ):
        headers = {"Hearthline-Deadline-Ms": "60000"}
        deleted_id, kept_id = (
            client.responses.create(
                model=MODEL, input=text, max_output_tokens=16, extra_headers=headers
            ).id
            for text in ("deleted", "kept")
        )
        back_up_sqlite(state_directory / "local.sqlite", backup_path)
        client.responses.delete(deleted_id)
    restore_sqlite(backup_path, state_directory / "local.sqlite", True)
    if is_router_lost:
        for path in state_directory.rglob("erasures-*.db"):
            path.unlink()
    with (
        start_cluster(state_directory, node_count=1) as cluster,
        cluster.create_client(1) as client,
    ):
        with pytest.raises(openai.APIStatusError, match="was deleted"):
            client.responses.retrieve(deleted_id)
        assert client.responses.retrieve(kept_id).output_text


@pytest.mark.parametrize("journal", ["sqlite", "etcd"])
def test_delete_writes_nothing_to_the_credentials_directory_of_a_router(tmp_path, journal):
    """That directory may be read-only, and `witness_directory` is unset."""
    with (
        start_cluster(tmp_path, journal, node_count=1, router_count=1) as cluster,
        cluster.create_client() as client,
    ):
        headers = {"Hearthline-Deadline-Ms": "60000"}
        response = client.responses.create(
            model=MODEL, input="text", max_output_tokens=16, extra_headers=headers
        )
        client.responses.delete(response.id)
    (path,) = tmp_path.rglob("erasures-*.db")
    assert list(FileErasureLog(path).entries) == [response.id]
    assert path.parent.name == ("journal-credentials" if journal == "etcd" else "local-routers")
    assert not list(tmp_path.glob("*/credentials/*.db"))
