"""Replicas compare and restore their data also while etcd's space alarm refuses every put."""

import os

import pytest

from hearthline.journal.generation import decode_generation
from hearthline.replica import operations
from hearthline.replica.group import Group
from hearthline.store import keys
from hearthline.store.etcd.maintenance import (
    call_method,
    clear_space_alarms,
    commit_barrier,
    compact_history,
)
from hearthline.store.etcd.schema import SPACE_ALARM, Method
from hearthline.store.interface import StoreFullError, Transaction
from hearthline.store.witness.messages import Phase
from tests.support.journal import assert_recovered, corrupt_value
from tests.support.replica_damage import forge_value, store_value
from tests.support.waiting import WAIT_TIMEOUT_S, wait_for_result


async def raise_alarm_and_compact(group):
    """Leave etcd's current revision equal to its compacted revision."""
    async with Group(group.config) as client:
        endpoint = client.get_endpoint("a")

        async def run_steps():
            member_id = (await commit_barrier(endpoint, WAIT_TIMEOUT_S)).member_id
            parameters = {"action": 1, "alarm": SPACE_ALARM, "member_id": member_id}
            await call_method(endpoint, Method.ALARM, parameters, object)
            revision = (await commit_barrier(endpoint, WAIT_TIMEOUT_S)).revision
            await compact_history(endpoint, revision, WAIT_TIMEOUT_S)
            return True

        await wait_for_result(run_steps)


@pytest.mark.parametrize("is_damaged", [False, True])
async def test_replicas_restart_during_a_space_alarm(start_group, is_damaged):
    group, load = await start_group()
    value, path = await store_value(group, load, "b")
    await load.close()
    await raise_alarm_and_compact(group)
    group.kill(*group.names)
    if is_damaged:
        forge_value(path, value)
    group.start(*group.names)
    await group.wait_for_voters()
    assert not (await operations.describe_group(group.config)).inconsistency
    async with Group(group.config) as client:

        async def clear_alarm():
            await clear_space_alarms([client.get_endpoint("a")])
            return True

        await wait_for_result(clear_alarm)
    load.resume(await group.open_store(router_id="router"))
    await assert_recovered(group, load)
    assert await group.read_replica("b", b"KEY") == {b"KEY": value}
    assert (await group.fetch_status("b")).has_archived_data == is_damaged


async def test_forced_recovery_repairs_and_marks_a_full_database(start_group):
    group, load = await start_group(backend_quota_bytes=16 << 20)
    value, path = await store_value(group, load, "a")
    await load.close()
    assert await load.count_lost_writes(group) == {}
    store = await group.open_store(router_id="router")

    async def fill_file():
        try:
            await store.transact(Transaction(puts=[(b"filler", os.urandom(1 << 19))]))
        except StoreFullError:
            return True

    async def delete_filler():
        await store.transact(Transaction(deletes=[b"filler"]))
        await store.reclaim_space()
        return await store.transact(Transaction(puts=[(b"filler", b"")], reads=[keys.GENERATION]))

    await wait_for_result(fill_file)
    await group.read_replica("a", b"KEY")  # It has then applied the alarm.
    group.kill(*group.names)
    load.resume(store)
    corrupt_value(path, value)
    group.start("a")
    await group.wait_for_phase("a", Phase.WAITING, "database is damaged")
    warning = await operations.force_recovery(group.get_config("a"))
    assert warning == "1 of its entries were damaged, and are lost"
    result = await wait_for_result(delete_filler)
    assert decode_generation(result).restored_cluster_id == result.cluster_id
    group.start("b", "c")
    await assert_recovered(group, load)
