"""A router whose event loop or journal is slow."""

import asyncio
import contextlib
import socket
from types import SimpleNamespace

import pytest
import uvloop

from hearthline.protocol.listener import Listener
from hearthline.router.admission.readiness import Readiness
from hearthline.router.admission.saturation import CommitLag
from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.runtime import Runtime

CONNECTION_COUNT = 200


def test_listener_accepts_its_whole_backlog_within_a_few_iterations():
    transports = []

    class Protocol(asyncio.Protocol):
        def connection_made(self, transport):
            transports.append(transport)

    async def accept_backlog() -> None:
        with socket.create_server(("127.0.0.1", 0)) as probe:
            host, port = probe.getsockname()
        with contextlib.ExitStack() as stack:
            stack.callback(Listener(f"{host}:{port}", Protocol, None).close)
            for _ in range(CONNECTION_COUNT):
                stack.enter_context(socket.create_connection((host, port)))
            for _ in range(10):
                await asyncio.sleep(0)
            for transport in transports:
                transport.abort()

    uvloop.run(accept_backlog())
    assert len(transports) == CONNECTION_COUNT


@pytest.mark.parametrize(
    ("lags_s", "expected_s"), [([0, 0, 6], 0), ([0, 0.2, 0.1], 0.1), ([1, 1, 1, 0, 0], 0)]
)
def test_standing_lag_ignores_a_single_pause_and_ends_with_the_lag(lags_s, expected_s):
    loop_lag = LoopLag()
    for lag_s in lags_s:
        loop_lag.record_lag(lag_s)
    assert loop_lag.standing_lag_s == expected_s
    assert loop_lag.batcher.is_active == (expected_s > 0)


def start_writes(commit_lag: CommitLag, count: int, now: float) -> None:
    for index in range(count):
        commit_lag.start_write(f"r{index}", now)


def test_election_is_no_commit_lag():
    start_writes(commit_lag := CommitLag(), 30, now=0)
    assert commit_lag.get_lag_s(0.5) == 0
    for index in range(30):
        commit_lag.record_try(f"r{index}", 0.5)
        commit_lag.finish_write(f"r{index}")
    start_writes(commit_lag, 30, now=0.5)
    assert commit_lag.get_lag_s(0.52) == pytest.approx(0.02)


@pytest.mark.parametrize(("write_count", "expected_s"), [(30, 1.1), (2, 0)])
def test_commit_lag_counts_only_while_many_writes_are_slow(write_count, expected_s):
    start_writes(commit_lag := CommitLag(), write_count, now=0)
    commit_lag.record_try("r0", 1.1)
    assert commit_lag.get_lag_s(1.1) == expected_s


@pytest.mark.parametrize(
    ("last_link_at", "expected_ready_at"), [(1, 2), (3, 3.3), (12, 12.3), (60, 30)]
)
def test_router_refuses_requests_while_its_homes_arrive(last_link_at, expected_ready_at):
    now = 0.0
    readiness = Readiness(Runtime(get_time=lambda: now), None, None, None, None)
    while readiness.is_starting:
        if now <= last_link_at:
            readiness.record_new_link(f"home-{now}")
        readiness.record_new_link("home that redials")
        now += 0.01
    assert now == pytest.approx(expected_ready_at, abs=0.03)
    readiness.record_new_link("late home")
    assert not readiness.is_starting


def test_stall_is_remembered_while_the_backlog_is_read_and_then_forgotten(monkeypatch):
    loop_lag, clock_s, stalls_s = LoopLag(), [0.0], []
    delays_s = iter([6.0, 0.1, 0.1, 0.1, 0, 0, 0, 0])

    async def sleep(interval_s):
        stalls_s.append(round(loop_lag.get_stall_s(clock_s[0])))
        if (delay_s := next(delays_s, None)) is None:
            raise TimeoutError
        clock_s[0] += interval_s + delay_s

    monkeypatch.setattr("hearthline.router.fleet.loop_lag.asyncio", SimpleNamespace(sleep=sleep))
    with pytest.raises(TimeoutError):
        uvloop.run(loop_lag.run(Runtime(get_time=lambda: clock_s[0])))
    assert stalls_s == [0, 6, 6, 6, 6, 6, 6, 0, 0]


def test_slow_journal_is_forgotten_while_no_request_arrives():
    start_writes(commit_lag := CommitLag(), 10, now=0)
    commit_lag.record_try("r0", 0.9)
    assert commit_lag.get_lag_s(0.9) == 0.9
    for index in range(10):
        commit_lag.finish_write(f"r{index}")
    assert commit_lag.get_lag_s(20.0) == 0
