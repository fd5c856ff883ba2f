"""A benchmark's run is invalid while a group of its cores, or a process of homes, is saturated."""

import time
from unittest import mock

import pytest

from hearthline.testbed.bench import resources

CORE_GROUPS = {"homes": [0, 1], "others": [2, 3, 4]}
ROUTER_CORE = 5


@pytest.mark.parametrize(
    ("busy_cores", "expected_subject"),
    [
        ({0, 1}, "the 2 cores of the homes"),
        ({2, 3, 4}, "the 3 cores of the others"),
        (set(range(6)), "the machine's CPUs"),
        ({0, 2, ROUTER_CORE}, None),
    ],
)
async def test_saturated_group_of_cores_invalidates_the_run(busy_cores, expected_subject):
    def read_cpu_times(percpu):
        states = dict.fromkeys(["user", "nice", "system", "softirq", "iowait", "steal"], 0)
        return [
            mock.Mock(idle=time.monotonic() * (i not in busy_cores), **states) for i in range(6)
        ]

    table = mock.Mock(find_process=lambda pid: None)
    with (
        mock.patch("os.sched_getaffinity", return_value=set(range(6))),
        mock.patch("psutil.cpu_times", read_cpu_times),
    ):
        usage = await resources.measure_resources(
            table, time.time(), time.time() + 0.5, (), CORE_GROUPS
        )
    expected_reason = f"{expected_subject} were saturated for 100% of the run, the limit is 2%"
    assert usage.invalid_reason == (expected_subject and expected_reason)


@pytest.mark.parametrize(
    ("role", "cpu_s", "run_queue_s", "is_valid"),
    [
        ("agent", 4, 0.8, False),
        ("agent", 2, 2.8, False),
        ("agent", 2, 1, True),
        ("router", 5, 0, True),
    ],
)
def test_saturated_process_of_homes_invalidates_the_run(role, cpu_s, run_queue_s, is_valid):
    """K1921: no more than one core can help a process, so idle cores hid its saturation."""
    process = resources._ProcessUsage(role, None, 0.0, 0.0)
    process.update_peaks(0)
    process.cpu_s, process.run_queue_s = cpu_s, run_queue_s
    for now in (5, 60):
        process.update_peaks(now)
    usage = resources.ResourceUsage({role: resources._summarize_usages([process], 60)}, 8, 2, 0)
    assert (usage.invalid_reason is None) == is_valid
