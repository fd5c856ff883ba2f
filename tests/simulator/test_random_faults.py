import logging
import os
import subprocess
import sys

import pytest
from click.testing import CliRunner

from hearthline.cli import main
from hearthline.protocol.batching import Batcher
from hearthline.testbed.simulator.random_faults.trial import run_trial

PRINT_DIGESTS = """
from hearthline.testbed.simulator.random_faults.trial import run_trial
print(*(run_trial(seed).digest for seed in (0, 1)))
"""


@pytest.mark.parametrize("seed", [*range(30), 950, 327, 1764, 6394, 7507, 4009, 9108, 9192, 9609])
def test_seed_keeps_every_promise(seed):
    assert run_trial(seed).failures == [], f"hearthline simulate-faults --seeds {seed} --trace"


@pytest.mark.parametrize("seed", range(4))
def test_seed_keeps_every_promise_while_routers_batch_their_steps(monkeypatch, seed):
    monkeypatch.setattr(Batcher, "is_active", property(lambda _: True, lambda *_: None), False)
    assert run_trial(seed).failures == []


def test_seed_replays_exactly_with_any_hash_seed_and_after_other_seeds():
    expected = [run_trial(seed).digest for seed in (1, 0)][::-1]
    assert len(set(expected)) == 2
    for hash_seed in ("1", "2"):
        output = subprocess.check_output(
            [sys.executable, "-c", PRINT_DIGESTS],
            env=os.environ | {"PYTHONHASHSEED": hash_seed},
            text=True,
        )
        assert output.split() == expected


def test_command_runs_a_range_of_seeds_in_worker_processes():
    result = CliRunner().invoke(main, ["simulate-faults", "--seeds", "30:32", "--jobs", "2"])
    assert (result.exit_code, result.output.splitlines()[-1]) == (0, "2 of 2 seeds passed.")


def test_failure_prints_its_seed_its_trace_and_the_command_that_replays_it(monkeypatch):
    def raise_error(*arguments):
        raise RuntimeError("planted")

    monkeypatch.setattr("hearthline.router.requests.attempt.sanitize_usage", raise_error)
    result = CliRunner().invoke(main, ["simulate-faults", "--seeds", "7", "--trace"])
    assert result.exit_code == 1
    for expected in ("Grant(", "Seed 7 failed", "planted", "simulate-faults --seeds 7 --trace"):
        assert expected in result.output


def test_trace_restores_the_logging_configuration():
    root_logger = logging.getLogger()
    expected = root_logger.level, list(root_logger.handlers)
    assert CliRunner().invoke(main, ["simulate-faults", "--seeds", "0", "--trace"]).exit_code == 0
    assert (root_logger.level, root_logger.handlers) == expected


@pytest.mark.parametrize("seeds", ["", "5:5", "9:2", "a:b", "1:2:3"])
def test_invalid_seed_range_is_a_usage_error(seeds):
    result = CliRunner().invoke(main, ["simulate-faults", "--seeds", seeds])
    assert (result.exit_code, "FIRST:END" in result.output) == (2, True)
