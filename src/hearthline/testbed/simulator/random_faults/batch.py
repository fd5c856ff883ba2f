"""Runs many seeds on several cores."""

import multiprocessing
import signal
from collections.abc import Iterator

from hearthline.testbed.simulator.random_faults.trial import TrialResult, run_trial


def run_trials(seeds: range, job_count: int) -> Iterator[TrialResult]:
    """Yield the result of each seed, in order of completion."""
    context = multiprocessing.get_context("spawn")
    worker_count = min(job_count, len(seeds))
    with context.Pool(worker_count, signal.signal, (signal.SIGINT, signal.SIG_IGN)) as pool:
        yield from pool.imap_unordered(run_trial, seeds)
