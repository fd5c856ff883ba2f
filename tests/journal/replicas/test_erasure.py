"""Erased text leaves every file of an idle group, and no write is lost meanwhile."""

import asyncio
import contextlib
import os
import sys

from hearthline.replica.backups import back_up_etcd
from hearthline.replica.group import Group
from hearthline.store.etcd.maintenance import commit_barrier, compact_history
from hearthline.store.interface import Transaction
from tests.support.journal import assert_recovered
from tests.support.waiting import WAIT_TIMEOUT_S, wait_for_result

QUICK_COMMAND = (
    sys.executable,
    "-c",
    "import runpy; from hearthline.replica import erasure;"
    "erasure.DEFRAGMENTATION_INTERVAL_S = 15;"
    "erasure.PADDING_INTERVAL_S, erasure.PADDING_BYTES = 0.2, 1 << 20;"
    "runpy.run_module('hearthline', run_name='__main__')",
)


async def erase_text(group, load, store, text):
    # Later writes reuse only a few of the freed pages.
    await store.transact(Transaction(puts=[(b"text", text * 30_000)]))
    await store.transact(Transaction(deletes=[b"text"]))
    async with Group(group.config) as client:
        endpoint = client.get_endpoint("a")
        await load.wait_for_writes()
        revision = (await commit_barrier(endpoint, WAIT_TIMEOUT_S)).revision
        await compact_history(endpoint, revision, WAIT_TIMEOUT_S)
    return True


async def test_erased_text_leaves_the_log_and_the_free_pages(start_group):
    group, load = await start_group(commands=dict.fromkeys("abc", QUICK_COMMAND))
    store, text = await group.open_store(router_id="router"), os.urandom(16).hex().encode()

    def list_files_with_text():
        paths = []
        for path in group.directory.glob("*/etcd/member/*/*"):
            with contextlib.suppress(FileNotFoundError):
                paths += [path] if text in path.read_bytes() else []
        return paths

    await wait_for_result(lambda: erase_text(group, load, store, text))
    assert await asyncio.to_thread(list_files_with_text)
    await load.wait_for_writes(4000)  # A snapshot follows each 2,000 entries.
    async with asyncio.timeout(150):
        while await asyncio.to_thread(list_files_with_text):
            await asyncio.sleep(3)
    await store.close()
    await assert_recovered(group, load)


async def test_backup_lacks_the_text_that_was_erased_before_it(start_group, tmp_path):
    """K35."""
    group, load = await start_group()
    store, text = await group.open_store(router_id="router"), os.urandom(16).hex().encode()
    await store.transact(Transaction(puts=[(b"kept", b"kept text")]))
    await wait_for_result(lambda: erase_text(group, load, store, text))
    await load.wait_for_writes()
    await store.close()
    await back_up_etcd(group.config, path := tmp_path / "journal.backup")
    assert (path.read_bytes().count(text), b"kept text" in path.read_bytes()) == (0, True)
