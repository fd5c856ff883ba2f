"""An unexpected error does not end the journal client's background loops for good."""

import asyncio
import socket

import pytest

from hearthline.store.etcd.store import EtcdStore, restart_on_error
from hearthline.store.witness.client import Witness
from hearthline.store.witness.state_file import StateFile
from tests.support.waiting import wait_for_result


@pytest.mark.parametrize(
    ("owner", "method_name"),
    [
        (EtcdStore, "_choose_member"),
        (Witness, "_discover_supervisors"),
        (Witness, "_poll_supervisors"),
        (StateFile, "write_value"),
    ],
)
async def test_loop_runs_again_after_an_error(monkeypatch, tmp_path, owner, method_name):
    calls = []

    def raise_error(*_):
        calls.append(method_name)
        raise RuntimeError("unexpected")

    async def raise_error_later(*_):
        raise_error()

    witness = Witness(tmp_path / "witness.db")
    monkeypatch.setattr(
        owner, method_name, raise_error if owner is StateFile else raise_error_later
    )
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        store = EtcdStore(["http://{}:{}".format(*unused.getsockname())], None, 1 << 30, witness)
        try:
            await wait_for_result(lambda: len(calls) >= 2)
        finally:
            await store.close()


async def test_cancellation_that_coincides_with_an_error_ends_the_loop():
    calls = []

    async def raise_first_error():
        calls.append(None)
        if len(calls) == 1:
            asyncio.get_running_loop().call_soon(task.cancel)
            raise RuntimeError("unexpected")

    async def run_loops():
        await asyncio.gather(raise_first_error(), asyncio.sleep(0.01))

    task = asyncio.create_task(restart_on_error(run_loops))
    await asyncio.wait([task])
    assert task.cancelled()
