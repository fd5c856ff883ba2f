"""The attribution of a run's GPU time to the scored time."""

from types import SimpleNamespace

import pytest

from hearthline.testbed.history import EngineRun
from hearthline.testbed.report import engine_work
from hearthline.testbed.report.usage import compute_joules
from hearthline.testbed.scenario import GpuClass


@pytest.mark.parametrize(
    ("window", "expected_gpu_s"),
    [((0, 5), 5), ((5, 35), 6), ((35, 100), 1), ((0, 100), 12), ((60, 100), 0)],
)
def test_prefill_counts_at_the_start_of_its_run(window, expected_gpu_s, monkeypatch):
    run = EngineRun("node", 0, "run", "r0", 0, [(0, 60)], prefill_s=10, decode_s=2)
    monkeypatch.setattr(engine_work, "_find_completed_run", lambda *_: run)
    work = engine_work._measure_request(SimpleNamespace(output_tokens=100), [run], window)
    assert work.gpu_s == work.useful_gpu_s == pytest.approx(expected_gpu_s)


@pytest.mark.parametrize(("active_watts", "expected_watts"), [(0, 4 * 40), (300, 300)])
def test_energy_counts_each_scored_second_of_a_working_gpu_once(active_watts, expected_watts):
    home = SimpleNamespace(gpus=[GpuClass("gpu", 1, 4, 1000, 50, 0.1, 50, 40, active_watts)] * 2)
    scenario = SimpleNamespace(warmup_s=10, duration_s=50)
    intervals = [(0, [(0, 15)]), (0, [(12, 14), (20, 30)]), (0, [(25, 32)]), (1, [(45, 70)])]
    runs = [EngineRun("node", index, "run", "r0", 0, each) for index, each in intervals]
    plan = SimpleNamespace(scenario=scenario, homes={"node": home})
    history = SimpleNamespace(started_at=0, engine_runs=runs)
    assert compute_joules(plan, history) == expected_watts * (5 + 12 + 5)
