"""A router's `witness_directory` is read-only until the router's next start."""

import asyncio
from unittest.mock import AsyncMock, Mock

from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.client import Witness
from hearthline.store.witness.state_file import StateFile
from tests.support.expected_failures import expect_failure_if


async def wait_for_durability(witness, is_durable):
    async with asyncio.timeout(60):
        while witness.is_durable != is_durable:
            await asyncio.sleep(0.01)


@expect_failure_if("is_undeletable", "K4: nothing marks the file as outdated")
async def test_restarted_witness_has_its_last_commit_or_reports_the_loss(
    tmp_path, monkeypatch, is_undeletable
):
    arguments = tmp_path / "witness.db", ["journal"]
    witness, error = Witness(*arguments), OSError("read-only file system")
    witness._state.has_forgotten = False  # As after an exchange with a voter.
    witness.check_commit(1, 10, witness.get_last_commit())
    store = Mock(transact=AsyncMock(side_effect=StoreUnavailableError("no replica")))
    task = asyncio.create_task(witness.run(store, [], None))
    with monkeypatch.context() as patch:
        try:
            await wait_for_durability(witness, True)
            patch.setattr(StateFile, "write_value", Mock(side_effect=error))
            if is_undeletable:
                patch.setattr(StateFile, "delete", Mock(side_effect=error))
            witness.check_commit(1, 20, witness.get_last_commit())
            await wait_for_durability(witness, False)
        finally:
            task.cancel()
            await asyncio.wait([task])
    restarted = Witness(*arguments)
    restarted._file.close()
    assert restarted._state.has_forgotten or restarted.get_last_commit() == (1, 20)
