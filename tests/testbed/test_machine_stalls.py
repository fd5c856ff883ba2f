"""A stall of the machine invalidates a run, and its violations are still counted."""

import time

import psutil
import pytest

from hearthline.testbed.bench import ticker
from hearthline.testbed.bench.stalls import read_stalls, record_stalls
from hearthline.testbed.cluster.state import open_state_directory
from hearthline.testbed.history import History, Stall
from hearthline.testbed.report.figures import build_report
from tests.support.histories import create_plan, create_refusal
from tests.support.waiting import wait_until


def report_late_refusal_in_warm_up(stalls, **fields):
    requests = [create_refusal(12.1, **fields), create_refusal(scheduled_at=60, sent_at=60)]
    report = build_report(create_plan(warmup_s=50), History(0.0, requests, stalls=stalls))
    assert report["violation_counts"] == {"P4 late_busy": 1}
    return report


@pytest.mark.parametrize(
    ("stall", "is_valid", "is_concurrent"),
    [
        (Stall("timer", 10.5, 1.5), False, True),
        (Stall("timer", 10.5, 0.2), True, True),
        (Stall("timer", 30, 1.5), False, False),
        (Stall("timer", 250, 1.5), True, False),
        (Stall("steal", 10, 0.6), False, True),
        (Stall("disk", 8, 3.0), False, True),
        (Stall("saturation", 11, 1.0), True, True),
        (Stall("saturation", 8, 4.0), False, True),
    ],
)
def test_validity_depends_on_the_stall_and_not_on_the_violation(stall, is_valid, is_concurrent):
    report = report_late_refusal_in_warm_up([stall])
    assert report["valid"] == is_valid
    assert report["violations_outside_stalls"] == (not is_concurrent)
    assert list(report["violations"][0]["stalls"]) == [stall.source] * is_concurrent


def test_one_late_send_invalidates_the_run():
    (reason,) = report_late_refusal_in_warm_up([], scheduled_at=9.5)["invalid_reasons"]
    assert "sent a request 0.5 s late at second 10" in reason


def test_ticker_records_its_own_pause(tmp_path):
    with open_state_directory(tmp_path) as state, record_stalls(state, "machine"):
        children = psutil.Process().children()
        process = max(children, key=psutil.Process.create_time)
        wait_until(lambda: process.num_threads() > len(process.cpu_affinity()) + 2)
        assert ticker.__name__ in process.cmdline()
        time.sleep(0.1)
        process.suspend()
        paused_at = time.time()
        time.sleep(0.4)
        process.resume()
        wait_until(
            lambda: any(
                (stall.source, stall.machine) == ("timer", "machine")
                and stall.started_at < paused_at + 0.2 < stall.started_at + stall.duration_s
                for stall in read_stalls(state)
            )
        )
    assert not process.is_running()
