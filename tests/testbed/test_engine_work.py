"""The attribution of a run's GPU time to the scored time."""

from types import SimpleNamespace

import pytest

from hearthline.testbed.history import EngineRun
from hearthline.testbed.report import engine_work


@pytest.mark.parametrize(
    ("window", "expected_gpu_s"),
    [((0, 5), 5), ((5, 35), 6), ((35, 100), 1), ((0, 100), 12), ((60, 100), 0)],
)
def test_prefill_counts_at_the_start_of_its_run(window, expected_gpu_s, monkeypatch):
    run = EngineRun("node", 0, "run", "r0", 0, [(0, 60)], prefill_s=10, decode_s=2)
    monkeypatch.setattr(engine_work, "_find_completed_run", lambda *_: run)
    work = engine_work._measure_request(SimpleNamespace(output_tokens=100), [run], window)
    assert work.gpu_s == work.useful_gpu_s == pytest.approx(expected_gpu_s)
