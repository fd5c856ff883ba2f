"""The job runner: one item's failure stays its own, and the age shows what is left."""

import asyncio

import pytest

from hearthline.archive.encoding import DamagedObjectError
from hearthline.jobs import JobRunner, process_items
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.storage_errors import OutageError
from hearthline.store.values import CorruptValueError
from tests.support.virtual_loop import VirtualLoop


def run_job(run_pass, duration_s, **options):
    """Return the job's status and its age after `duration_s` of virtual time."""

    async def run():
        runner = JobRunner(asyncio.get_running_loop().time, lambda delay_s: delay_s, lambda: True)
        task = asyncio.create_task(runner.run_job("job", run_pass, 1.0, **options))
        await asyncio.sleep(duration_s)
        assert not task.done()
        task.cancel()
        return runner.statuses["job"], runner.statuses["job"].measure_age_s()

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(run())


@pytest.mark.parametrize("error_type", [DamagedObjectError, CorruptValueError])
def test_damage_is_not_an_outage(error_type):
    assert not issubclass(error_type, OutageError)


@pytest.mark.parametrize(
    ("error", "cause"),
    [
        (DamagedObjectError(), "damage"),
        (ObjectStoreUnavailableError(), "outage"),
        (KeyError(), "bug"),
    ],
)
def test_failing_item_stops_no_other_and_sets_the_age(error, cause, caplog):
    pending = list(range(100))

    async def process_item(item):
        if item == 0:
            raise error
        pending.remove(item)

    status, age_s = run_job(lambda: process_items(list(pending), process_item), 50.5)
    assert pending == [0]
    assert age_s == pytest.approx(50.5)
    assert status.failure_counts[cause] == 51
    assert len(caplog.records) == (cause != "outage")


def test_failing_pass_is_repeated_and_logged_once(caplog):
    async def run_pass():
        raise KeyError

    status, age_s = run_job(run_pass, 9.5)
    assert (status.failure_counts["bug"], age_s, len(caplog.records)) == (10, 9.5, 1)


def test_unassigned_job_does_not_run():
    status, age_s = run_job(pytest.fail, 10, is_assigned=lambda: False)
    assert (age_s, sum(status.failure_counts.values())) == (0, 0)


def test_pass_ends_early_while_the_store_is_down():
    async def process_item(_):
        await asyncio.sleep(0.01)
        raise ObjectStoreUnavailableError

    status, _ = run_job(lambda: process_items(range(10_000), process_item), 0.9)
    assert status.failure_counts["outage"] < 64


def test_new_tenant_does_not_wait_for_the_backlog_of_another():
    pending, finished_at = {("large", index): None for index in range(5000)}, {}

    async def process_item(item):
        await asyncio.sleep(0.1)
        del pending[item]
        finished_at[item] = asyncio.get_running_loop().time()
        if len(finished_at) == 1:
            pending["small", 0] = None

    def run_pass():
        return process_items(list(pending), process_item, get_tenant=lambda e: e[0], timeout_s=2)

    _, age_s = run_job(run_pass, 32)
    assert finished_at["small", 0] < 2.5
    assert not pending
    assert age_s < 2
