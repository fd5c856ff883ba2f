"""The checks of a start finish although the database is large or the disks are slow."""

import asyncio
from functools import partial
from unittest import mock

import pytest
from msgspec.structs import replace

from hearthline.config import load_config
from hearthline.replica import consistency, member, membership, rules, server
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.data_check import DataCheck, Verdict
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.group import Group
from hearthline.replica.replica import Replica
from hearthline.replica.server import wait_until_redundant
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.messages import TICK_INTERVAL_S, Phase
from tests.support.replica_states import REPLICAS

START_TIMEOUT_S = 0.2
ETCD_RESPONSE = {
    "header": {"cluster_id": 1, "member_id": 1, "revision": 7},
    "leader": 1,
    "members": [
        {"member_id": 2, "peer_urls": ["http://b:1"]},
        {"member_id": 3, "peer_urls": ["http://c:1"]},
    ],
    "responses": [{}],
}


@pytest.fixture
async def replica(tmp_path, monkeypatch):
    """Its etcd members have equal data, and fail a write whose timeout is below 4 fsyncs."""

    async def call_etcd(_, path, body, timeout_s):
        if path in (Method.TRANSACT.path, Method.PUT.path) and timeout_s < 4 * replica.fsync_s:
            raise StoreUnavailableError("timeout")
        method = next(each for each in Method if each.path == path)
        fields = method.response_type.DESCRIPTOR.fields_by_name
        values = {name: value for name, value in ETCD_RESPONSE.items() if name in fields}
        return method.response_type(**values).SerializeToString()

    etcd_hash = mock.Mock(hash=1, compact_revision=0)
    monkeypatch.setattr(Endpoint, "call", call_etcd)
    monkeypatch.setattr(Group, "fetch_metrics", mock.AsyncMock(return_value="up 1"))
    monkeypatch.setattr(consistency, "_call_hash", mock.AsyncMock(return_value=etcd_hash))
    monkeypatch.setattr(member, "START_TIMEOUT_S", START_TIMEOUT_S)
    monkeypatch.setattr(member, "_START_CHECK_INTERVAL_S", START_TIMEOUT_S / 4)
    table = {"name": "a", "data_directory": str(tmp_path), "replicas": REPLICAS}
    config, disk = load_config(None, SupervisorConfig, table), ReplicaDisk(tmp_path)
    with disk.hold_lock():
        async with Group(config) as group:
            replica = Replica(config, disk, group)
            replica.fsync_s = 0
            yield replica


async def run_start(replica):
    """Return the reason for which the private member stops."""
    runner = member.MemberRunner(replica, lambda: False)
    tasks = list(
        map(asyncio.create_task, (runner._detect_failed_start(), runner._check_data_once()))
    )
    done, pending = await asyncio.wait(tasks, timeout=30, return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    return done.pop().result()


async def return_late(result, *_):
    await asyncio.sleep(3 * START_TIMEOUT_S)
    return result


@pytest.mark.parametrize(
    ("verdict", "expected"),
    [
        (Verdict.INTACT, "its data is intact"),
        (Verdict.DAMAGED, "its data differ"),
        (Verdict.DISPUTED, "did not become a voter in time"),
        (Verdict.UNKNOWN, "did not become a voter in time"),
    ],
)
async def test_start_timeout_waits_for_a_verdict(replica, monkeypatch, verdict, expected):
    monkeypatch.setattr(DataCheck, "check_own_data", staticmethod(partial(return_late, verdict)))
    assert expected in await run_start(replica)
    assert replica.may_serve() == (verdict is Verdict.INTACT)


async def test_start_timeout_waits_for_the_checks_of_a_snapshot(replica, monkeypatch):
    replica.exchange.state = replace(replica.exchange.state, is_unconfirmed_copy=True)
    monkeypatch.setattr(DataCheck, "is_equal_to_all", staticmethod(partial(return_late, True)))
    assert "its data is intact" in await run_start(replica)
    assert not replica.exchange.state.is_unconfirmed_copy


@pytest.mark.parametrize("is_own_disk", [True, False])
async def test_writes_of_a_start_get_time_for_the_slowest_disk(replica, is_own_disk):
    replica.fsync_s = 0.8
    if is_own_disk:
        replica.exchange.get_write_duration_s = lambda: replica.fsync_s
    else:
        report = mock.Mock(write_duration_s=replica.fsync_s, is_private=False)
        replica.exchange.get_reports = lambda: {"b": report}
    runner = member.MemberRunner(replica, lambda: False)
    assert "its data is intact" in await asyncio.wait_for(runner._check_data_once(), 10)
    request = mock.Mock(read=mock.AsyncMock(return_value=b"7"))
    assert (await server._Endpoints(replica, mock.Mock())._send_digest(request)).status == 200


@pytest.mark.parametrize(("fsync_s", "expected_s"), [(0, 2), (0.2, 2), (100, 30)])
async def test_write_timeout_is_bounded(replica, fsync_s, expected_s):
    replica.exchange.get_write_duration_s = lambda: fsync_s
    assert replica.compute_write_timeout_s() == expected_s


async def test_planned_stop_heeds_a_stop_that_overtakes_an_answer(replica, monkeypatch):
    """`b` begins its own stop just after it has answered the first round."""
    own, round_count = replace(replica.exchange.build_own_report(), is_voter=True), 0
    monkeypatch.setattr(replica, "is_voting", lambda: round_count < 2)
    monkeypatch.setattr(rules, "may_stop", may_stop := mock.Mock(return_value=False))

    async def exchange_reports(_, other, report):
        nonlocal round_count
        answer = replace(own, name=other.name)
        if other.name == "b" and (round_count := round_count + 1) == 1:
            await replica.exchange.receive_report(replace(answer, is_stopping=True))
        return answer

    monkeypatch.setattr(Group, "exchange_reports", exchange_reports)
    await wait_until_redundant(replica)
    seen = [[e.name for e in call.args[1] if e.is_stopping] for call in may_stop.call_args_list]
    assert seen == [["b"], []]


async def test_planned_stop_waits_for_a_replica_that_restarts_late_in_its_wait(
    replica, monkeypatch
):
    """K1975. `b` answers without voting for longer than the timeout of an absence, and restarts."""
    own, round_count = replace(replica.exchange.build_own_report(), is_voter=True), 0
    monkeypatch.setattr(replica, "is_voting", lambda: True)
    monkeypatch.setattr(rules, "ABSENT_STOP_TIMEOUT_S", 5 * TICK_INTERVAL_S)

    async def exchange_reports(_, other, report):
        nonlocal round_count
        if other.name != "b":
            return None if other.name == "e" else replace(own, name=other.name)
        round_count += 1
        return None if round_count == 7 else replace(own, name="b", is_voter=round_count > 7)

    monkeypatch.setattr(Group, "exchange_reports", exchange_reports)
    await wait_until_redundant(replica)
    assert round_count == 8


@pytest.mark.parametrize(
    ("phase", "has_leader", "is_member", "expected"),
    [
        (Phase.STARTING, True, True, "did not become a voter in time"),
        (Phase.LEARNER, True, False, "has removed this learner"),
        (Phase.STARTING, False, True, None),
        (Phase.VOTER, True, True, None),
    ],
)
async def test_start_fails_only_beside_a_leader(
    monkeypatch, phase, has_leader, is_member, expected
):
    """The supervisor stops an etcd that cannot become a voter."""
    monkeypatch.setattr(member, "START_TIMEOUT_S", 0.003)
    monkeypatch.setattr(member, "_START_CHECK_INTERVAL_S", 0.001)
    monkeypatch.setattr(membership, "has_own_member", mock.AsyncMock(return_value=is_member))
    replica = mock.Mock(phase=phase, failed_start_count=0)
    replica.group.find_leader = mock.AsyncMock(return_value=("b", None) if has_leader else None)
    detection = member.MemberRunner(replica, lambda: False)._detect_failed_start()
    if expected:
        assert expected in await detection
    else:
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(detection, 0.1)


@pytest.mark.parametrize(("voter_names", "expected_count"), [("bc", 0), ("bcd", 1)])
async def test_periodic_comparison_needs_a_majority_of_other_voters(
    replica, monkeypatch, voter_names, expected_count
):
    report = replace(replica.exchange.build_own_report(), is_voter=True)
    for name in voter_names:
        await replica.exchange.receive_report(replace(report, name=name))
    monkeypatch.setattr(member, "DATA_CHECK_INTERVAL_S", 0)
    scan = mock.AsyncMock(side_effect=[Verdict.UNKNOWN, Verdict.DAMAGED])
    monkeypatch.setattr(DataCheck, "scan_own_data", scan)
    monkeypatch.setattr(DataCheck, "check_own_data", compare := mock.AsyncMock())
    replica.set_phase(Phase.VOTER, "")
    await member.MemberRunner(replica, lambda: False)._check_data_periodically()
    assert compare.call_count == expected_count
