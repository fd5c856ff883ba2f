"""Open bugs of the journal's replicas."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from hearthline.replica import rules
from hearthline.replica.election_timeout import Sample
from hearthline.store.witness.messages import Phase
from tests.support.journal import ReplicaGroup, start_router_load
from tests.support.replica_damage import (
    roll_back_b,
    write_without_c,
)
from tests.support.replica_states import create_states, decide_action, list_timeouts_ms
from tests.support.waiting import wait_for_result


@pytest.fixture
async def running_group(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3)) as group:
        await group.bootstrap()
        load = await start_router_load(group, max_delay_s=0)
        yield group, load
        await load.close()


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K3: no router remembers the commits that were lost"
)
async def test_disk_that_has_lost_its_last_moments_with_every_router_does_not_vote(running_group):
    group, load = running_group
    await load.close()
    load.resume(await group.open_store())  # Without a state file, as in a router's last 0.2 s.
    await write_without_c(group, load)
    group.kill("a", "b")
    await load.close()
    roll_back_b(group)
    load.resume(await group.open_store(router_id="router"))
    group.start("b", "c")
    assert await group.wait_for_vote_or_reason("b", "went back") is not Phase.VOTER


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K28: a start waits up to 60 s for silent routers"
)
def test_bare_majority_with_one_router_starts_within_15_seconds():
    a, b, _ = create_states()
    b = replace(b, router_machines=frozenset("xyz"))
    assert isinstance(decide_action(a, [b], router_machines={"x"}, uptime_s=15), rules.Announce)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="K439: ten elections fail before the timeout rises"
)
def test_election_timeout_rises_within_5_seconds_on_slow_disks():
    assert list_timeouts_ms([Sample(0.35, 0, 7, count) for count in range(5)])[-1] > 350


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="K533: etcd starts four times")
async def test_replicas_on_slow_disks_serve_within_30_seconds_of_a_power_cut(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=3000)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        group.set_fsync_delay(0.7, *group.names)
        group.kill(*group.names)
        group.start(*group.names)
        await asyncio.wait_for(group.wait_for_phase("a", Phase.VOTER), 30)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="K554: a rejoin's writes get 2 s")
async def test_empty_replica_begins_to_rejoin_voters_with_slow_disks(tmp_path):
    with contextlib.closing(ReplicaGroup(tmp_path, 3, election_timeout_ms=3000)) as group:
        group.enable_fsync_delays()
        await group.bootstrap()
        group.kill("c")
        shutil.rmtree(tmp_path / "c")
        await group.wait_for_leader()
        group.set_fsync_delay(1.1, "a", "b")
        group.start("c")

        async def has_joined():
            return (status := await group.fetch_status("c")) and not status.is_empty

        with contextlib.suppress(TimeoutError):
            await wait_for_result(has_joined)
        assert await has_joined()
