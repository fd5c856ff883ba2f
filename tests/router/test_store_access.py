"""A router reports the loss of the object store, and only that."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from hearthline.journal.sessions import Member
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.router.store_access import StoreAccessMonitor
from hearthline.runtime import Runtime
from tests.support.virtual_loop import VirtualLoop


@pytest.mark.parametrize(
    ("delay_s", "is_failing", "expected"),
    [(3.2, False, [True, True]), (0.0, True, [True, False]), (5.0, True, [False, False])],
    ids=["slow", "refusing", "stalled"],
)
def test_only_a_failing_store_is_reported(delay_s, is_failing, expected):
    async def call_store(*_):
        await asyncio.sleep(delay_s)
        if is_failing:
            raise ObjectStoreUnavailableError("injected")

    async def collect_reports():
        calls = dict.fromkeys(("create_object", "get_object", "delete_object"), call_store)
        membership = SimpleNamespace(member=Member("router", "address"), members={})
        runtime = Runtime(get_time=asyncio.get_running_loop().time)
        monitor = StoreAccessMonitor(runtime, membership, Mock(failure_count=1, **calls))
        reports = []
        for _ in expected:
            await monitor._update_member()
            reports.append(membership.member.has_objects)
        return reports

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        assert runner.run(collect_reports()) == expected


@pytest.mark.parametrize(("has_yielded", "max_call_count"), [(False, 45), (True, 0)])
def test_failure_of_another_router_adds_few_calls(has_yielded, max_call_count):
    """K2001."""
    call_store = AsyncMock()

    async def monitor_for_a_minute():
        calls = dict.fromkeys(("create_object", "get_object", "delete_object"), call_store)
        other = Member("other", "address", has_objects=False, has_yielded=has_yielded)
        membership = SimpleNamespace(member=Member("router", "address"), members={"a": other})
        runtime = Runtime(get_time=asyncio.get_running_loop().time)
        monitor = StoreAccessMonitor(runtime, membership, Mock(failure_count=0, **calls))
        for _ in range(60):
            await monitor._update_member()
            await asyncio.sleep(1)

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        runner.run(monitor_for_a_minute())
    assert max_call_count / 2 <= call_store.call_count <= max_call_count
