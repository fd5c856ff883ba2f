"""Damage that no value's checksum shows gives no wrong result, and reaches no other replica."""

import asyncio
import contextlib

import pytest

from hearthline.store.etcd.store import EtcdStore
from hearthline.store.interface import ABSENT, Transaction, select_prefix
from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered
from tests.support.replica_damage import (
    NO_PERIODIC_CHECKS_COMMAND,
    corrupt_revision,
    remove_entry,
    start_lagging_group,  # noqa: F401
    store_value,
)
from tests.support.waiting import wait_for_result

CLAIM = Transaction([(b"claim", ABSENT)], [(b"claim", b"second")], conflict_reads=[b"claim"])


async def test_replica_with_a_damaged_revision_gives_no_wrong_result(start_group, monkeypatch):
    """It fails a condition that the others pass, and from then on lacks an entry."""
    monkeypatch.setattr(EtcdStore, "_choose_member", lambda *_: asyncio.sleep(0))
    group, load = await start_group(commands=dict.fromkeys("abc", NO_PERIODIC_CHECKS_COMMAND))
    value, path = await store_value(group, load, "b")
    await load.close()

    async def transact(names, transaction):
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback((store := await group.open_store(names=names)).close)
            return await wait_for_result(lambda: store.transact(transaction))

    (entry,) = (await transact("acb", Transaction(reads=[b"KEY"]))).entries
    corrupt_revision(path, value)
    await transact("acb", Transaction([(b"KEY", entry.revision)], [(b"claim", b"first")]))
    assert await group.read_replica("b", b"claim") == {}

    results = [
        await transact("bca", transaction)
        for transaction in (
            Transaction(reads=[b"KEY"]),
            Transaction([(b"KEY", entry.revision)]),
            Transaction(reads=[b"claim"]),
            Transaction(reads=[select_prefix(b"cl", 10)]),
            CLAIM,
        )
    ]
    assert [each.is_applied for each in results] == [True, True, True, True, False]
    assert results[0].entries == [entry]
    assert [[e.value for e in each.entries] for each in results[2:]] == [[b"first"]] * 3


@pytest.mark.parametrize("damage", [remove_entry, corrupt_revision])
async def test_damaged_database_overwrites_no_lagging_replica_at_a_cold_start(
    start_lagging_group, damage
):
    """Only `a` can be elected, and its log starts after the end of `c`'s."""
    group, load, value, path = await start_lagging_group(does_c_have_value=False)
    group.kill("a", "b")
    damage(path, value)
    group.start("a", "c")
    assert await group.wait_for_vote_or_reason("a", "damaged") is Phase.WAITING
    group.start("b")
    await assert_recovered(group, load)
    for name in group.names:
        assert await group.read_replica(name, b"KEY") == {b"KEY": value}
