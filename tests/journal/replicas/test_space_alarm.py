"""Replicas compare their data also while etcd's space alarm refuses every put."""

import pytest

from hearthline.journal.etcd.maintenance import (
    call_method,
    clear_space_alarms,
    commit_barrier,
    compact_history,
)
from hearthline.journal.supervisor import operations
from hearthline.journal.supervisor.group import Group
from tests.journal.replicas.test_damaged_disks import store_value
from tests.support.journal import assert_recovered, corrupt_value
from tests.support.waiting import WAIT_TIMEOUT_S, wait_for_result


async def raise_alarm_and_compact(group):
    """Leave etcd's current revision equal to its compacted revision."""
    async with Group(group.config) as client:
        endpoint = client.get_endpoint("a")

        async def run_steps():
            member_id = (await commit_barrier(endpoint, WAIT_TIMEOUT_S)).member_id
            parameters = {"action": "ACTIVATE", "alarm": "NOSPACE", "memberID": str(member_id)}
            await call_method(endpoint, b"maintenance/alarm", parameters, object)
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
        corrupt_value(path, value)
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
    assert await group.read_replica("b", b"key") == {b"key": value}
    assert (await group.fetch_status("b")).has_archived_data == is_damaged
