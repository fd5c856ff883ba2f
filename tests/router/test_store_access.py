"""A router reports the loss of the object store, and only that."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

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
