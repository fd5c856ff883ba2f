"""A bug for each promise is planted in the running system, and the checker must report it."""

import asyncio

import msgspec
import pytest

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.lookup.reader import RequestReader
from hearthline.router.requests.driver import OwnedRequest
from hearthline.router.requests.interfaces import Cursor
from hearthline.router.requests.readers import Stream
from hearthline.router.submitter import Submitter
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.panel import PanelClient
from hearthline.testbed.simulator.runner import simulate_scenario
from tests.support.histories import create_plan


def find_violation_kinds():
    """Simulate an overloaded metro in which half of the homes lose their power."""
    plan = create_plan(
        duration_s=12,
        workload={"requests_per_s": 8},
        events=[{"at_s": 4, "action": "reclaim", "share": 0.5}],
    )
    report = simulate_scenario(plan.scenario, SimulationSettings())
    return set(report["violation_counts"])


def plant_lossy_journal(monkeypatch):
    async def fetch(service, tenant, request_id, wait_s, key):
        raise RequestError(failures.NOT_FOUND)

    monkeypatch.setattr(RequestReader, "fetch", fetch)


def plant_transparent_restart(monkeypatch):
    wait_for_outcome = OwnedRequest.wait_for_outcome

    async def wait_across_attempts(request, stream, **options):
        while True:
            try:
                return await wait_for_outcome(request, stream, **options)
            except RequestError as error:
                stream = Stream(Cursor(error.failure.next_attempt), stream.sink)

    monkeypatch.setattr(OwnedRequest, "wait_for_outcome", wait_across_attempts)


def plant_stale_budget(monkeypatch):
    original_watch_budget = PanelClient.watch_budget

    async def watch_budget(panel, handle_confirmation):
        await original_watch_budget(panel, lambda watts, *rest: handle_confirmation(250, *rest))

    monkeypatch.setattr(PanelClient, "watch_budget", watch_budget)


def plant_admission_queue(monkeypatch):
    original_submit = Submitter.submit

    async def submit(service, submission):
        while True:
            try:
                return await original_submit(service, submission)
            except RequestError:
                await asyncio.sleep(0.5)
                now = asyncio.get_running_loop().time()
                submission = msgspec.structs.replace(submission, received_at=now)

    monkeypatch.setattr(Submitter, "submit", submit)


def test_system_without_a_planted_bug_has_no_violation():
    assert find_violation_kinds() == set()


@pytest.mark.parametrize(
    ("plant_bug", "expected"),
    [
        (plant_lossy_journal, "P1 lost_request"),
        (plant_transparent_restart, "P2 spliced_text"),
        (plant_stale_budget, "P3 over_budget"),
        (plant_admission_queue, "P4 late_start"),
    ],
)
def test_planted_bug_breaks_its_promise_and_no_other(monkeypatch, plant_bug, expected):
    plant_bug(monkeypatch)
    kinds = find_violation_kinds()
    assert expected in kinds
    assert {kind[:2] for kind in kinds} == {expected[:2]}
