"""Open bugs of the journal's replicas."""

import asyncio
import contextlib

import pytest
from msgspec.structs import replace

from hearthline.replica import rules
from hearthline.replica.election_timeout import Sample
from hearthline.store.witness.messages import Phase
from tests.support.journal import ReplicaGroup
from tests.support.replica_states import create_states, decide_action, list_timeouts_ms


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
