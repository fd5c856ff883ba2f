"""What a restarted router knows of its last commit."""

import asyncio
from unittest.mock import Mock

import pytest

from hearthline.store.etcd.store import EtcdStore
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.store.witness import commit_record
from hearthline.store.witness.client import Witness
from hearthline.store.witness.commit_record import CommitRecord
from hearthline.store.witness.state_file import StateFile
from tests.support.waiting import wait_for_result


@pytest.mark.parametrize("is_undeletable", [False, True])
async def test_router_commits_nothing_that_an_outdated_file_would_hide(
    tmp_path, monkeypatch, is_undeletable
):
    arguments = tmp_path / "witness.db", ["journal"]
    witness, error = Witness(*arguments), OSError("read-only file system")
    witness._state.has_forgotten = False  # As after an exchange with a voter.
    store = EtcdStore([], None, 1 << 30, witness)
    store._scheduler.submit = Mock(side_effect=lambda _: asyncio.sleep(0, Mock(entries=[])))
    try:
        await wait_for_result(lambda: witness.is_durable)
        with monkeypatch.context() as patch:
            patch.setattr(StateFile, "write_value", Mock(side_effect=error))
            if is_undeletable:
                patch.setattr(StateFile, "delete", Mock(side_effect=error))
            witness.check_commit(1, 20, witness.get_last_commit())
            await wait_for_result(lambda: not witness.is_durable)
            if is_undeletable:
                with pytest.raises(StoreUnavailableError, match=r"cannot write or delete .*\.db"):
                    await store.transact(Transaction())
            else:
                assert await store.transact(Transaction())
                assert not arguments[0].exists()
        await wait_for_result(lambda: store.transact(Transaction()))
    finally:
        await store.close()


@pytest.mark.parametrize("is_closed", [False, True])
@pytest.mark.parametrize("has_rebooted", [False, True])
def test_record_is_outdated_only_after_a_crash_of_the_machine(
    tmp_path, monkeypatch, is_closed, has_rebooted
):
    CommitRecord(path := tmp_path / "commit").close()
    (record := CommitRecord(path)).write_commit(1, 20)
    if is_closed:
        record.close()
    if has_rebooted:
        (boot_id_path := tmp_path / "boot_id").write_text(36 * "0")
        monkeypatch.setattr(commit_record, "_BOOT_ID_PATH", boot_id_path)
    for _ in range(2):  # A restart without a commit changes nothing.
        restarted = CommitRecord(path)
        assert (restarted.commit, restarted.is_current) == ((1, 20), is_closed or not has_rebooted)
        restarted.close()
    record.close()
