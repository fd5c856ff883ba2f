"""`hearthline simulate-faults`."""

import contextlib
import logging
import os
import sys
from collections import Counter

import click

from hearthline.testbed.simulator.cluster import SimulatedCluster
from hearthline.testbed.simulator.random_faults.trial import TrialResult, run_trial, run_trials
from hearthline.testbed.simulator.trace import Tracer

_MAX_PRINTED_FAILURES = 3


def _parse_seeds(context: click.Context, parameter: click.Parameter, text: str) -> range:
    first, separator, end = text.partition(":")
    try:
        seeds = range(int(first), int(end) if separator else int(first) + 1)
    except ValueError:
        seeds = range(0)
    if not seeds:
        raise click.BadParameter(f"got {text!r}, expected N, or FIRST:END with FIRST below END")
    return seeds


def _run_traced_trial(seed: int) -> TrialResult:
    root_logger = logging.getLogger()
    with contextlib.ExitStack() as stack:

        def install_tracer(cluster: SimulatedCluster) -> None:
            tracer = Tracer(cluster, click.echo)
            root_logger.addHandler(tracer)
            stack.callback(root_logger.removeHandler, tracer)

        stack.callback(root_logger.setLevel, root_logger.level)
        root_logger.setLevel(logging.INFO)
        return run_trial(seed, install_tracer)


@click.command()
@click.option(
    "--seeds",
    default="0:100",
    show_default=True,
    callback=_parse_seeds,
    help="One seed, or FIRST:END without END.",
)
@click.option(
    "--jobs",
    "job_count",
    type=click.IntRange(min=1),
    default=os.cpu_count() or 1,
    help="Worker processes.  [default: one for each core]",
)
@click.option("--trace", is_flag=True, help="Print each fault, message, write and log record.")
def command(seeds: range, job_count: int, trace: bool) -> None:
    """Run small clusters under random faults in virtual time, one for each seed.

    Exits with 1 if any seed fails.
    """
    results = map(_run_traced_trial, seeds) if trace else run_trials(seeds, job_count)
    counts: Counter[str] = Counter()
    failed_count = 0
    for result in results:
        counts += result.counts
        if result.failures:
            failed_count += 1
            click.echo(f"Seed {result.seed} failed with {len(result.failures)} finding(s):")
            for failure in result.failures[:_MAX_PRINTED_FAILURES]:
                click.echo(f"  {failure}")
            click.echo(f"  Replay: hearthline simulate-faults --seeds {result.seed} --trace")
    for name, count in sorted(counts.items()):
        click.echo(f"{count:>12,}  {name}")
    click.echo(f"{len(seeds) - failed_count:,} of {len(seeds):,} seeds passed.")
    sys.exit(1 if failed_count else 0)
