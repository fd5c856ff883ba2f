import asyncio
import logging

import pytest

from hearthline.testbed.simulator.scheduler import (
    START_TIME_S,
    WALL_TIME_OFFSET_S,
    Process,
    Scheduler,
    SimulationError,
)


def test_timeouts_and_sleeps_take_virtual_time():
    scheduler = Scheduler(seed=1)

    async def main():
        with pytest.raises(TimeoutError):
            async with asyncio.timeout(3600):
                await asyncio.Event().wait()
        await asyncio.gather(asyncio.sleep(10), asyncio.sleep(20))
        return scheduler.now - START_TIME_S

    assert scheduler.run(main()) == pytest.approx(3620)


def test_killed_process_runs_no_cleanup_during_the_run():
    scheduler = Scheduler(seed=1)
    steps = []

    async def run_worker():
        try:
            await asyncio.sleep(2)
            steps.append("woke")
        finally:
            steps.append("cleanup")

    async def main():
        process = Process(scheduler, "worker")
        process.start_task(run_worker())
        await asyncio.sleep(1)
        process.kill()
        await asyncio.sleep(5)
        return list(steps)

    assert scheduler.run(main()) == []


def test_paused_process_sees_its_timers_and_input_on_resume():
    scheduler = Scheduler(seed=1)
    times = {}

    def record_time(name):
        times[name] = round(scheduler.now - START_TIME_S, 3)

    async def main():
        process = Process(scheduler, "worker")
        process.call_later(1, record_time, "timer")
        process.deliver_at(scheduler.now + 2, record_time, "input")
        process.call_later(7, record_time, "later timer")
        process.pause()
        await asyncio.sleep(5)
        process.resume()
        await asyncio.sleep(5)

    scheduler.run(main())
    assert times == {"timer": 5, "input": 5, "later timer": 7}


def test_wall_clock_has_the_skew_of_its_process():
    process = Process(Scheduler(seed=1), "worker", clock_skew_s=-30)
    assert process.runtime.get_wall_time() == START_TIME_S + WALL_TIME_OFFSET_S - 30


async def raise_error():
    raise KeyError("planted")


def spin_forever():
    asyncio.get_running_loop().call_soon(spin_forever)


@pytest.mark.parametrize(
    ("start_failure", "expected_message"),
    [
        (lambda process: process.call_soon({}.pop, "planted"), "KeyError"),
        (lambda process: process.call_soon(logging.getLogger("x").error, "planted"), "planted"),
        (lambda process: process.start_task(raise_error()), "planted"),
        (lambda process: process.call_soon(process.runtime.spawn_task, raise_error()), "planted"),
        (lambda process: process.call_soon(spin_forever), "livelock"),
    ],
    ids=["callback", "log", "task", "background task", "livelock"],
)
def test_error_in_any_process_fails_the_run(start_failure, expected_message):
    scheduler = Scheduler(seed=1)

    async def main():
        start_failure(Process(scheduler, "worker"))
        await asyncio.sleep(1)

    with pytest.raises(SimulationError, match=f"worker at .*{expected_message}"):
        scheduler.run(main())


def test_wait_that_nothing_can_end_fails_the_run():
    with pytest.raises(SimulationError, match="deadlock"):
        Scheduler(seed=1).run(asyncio.Event().wait())
