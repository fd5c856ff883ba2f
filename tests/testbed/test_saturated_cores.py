"""A benchmark's run is invalid while the cores of any role are saturated."""

import time
from unittest import mock

from hearthline.testbed.bench import resources
from tests.support.expected_failures import expect_failure_if


@expect_failure_if("has_idle_cores", "K1060: idle cores hide the saturated ones of the homes")
async def test_saturated_cores_of_the_homes_are_reported(has_idle_cores):
    def read_cpu_times(percpu):
        """The homes have the first two of six cores."""
        idle_s = time.monotonic() * has_idle_cores
        return [mock.Mock(idle=each, iowait=0) for each in [0] * 2 + [idle_s] * 4]

    with (
        mock.patch("os.sched_getaffinity", return_value=set(range(6))),
        mock.patch("psutil.cpu_times", read_cpu_times),
    ):
        loads = await resources._sample_machine_loads(time.time() + 0.1)
    assert max(loads) >= resources.SATURATED_LOAD
