"""Runs each planned run as a `hearthline bench` or `hearthline simulate` process."""

import json
import os
import platform
import queue
import re
import subprocess
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import click
import tomli_w

from hearthline.config import ConfigError
from hearthline.testbed.cluster.entry_points import HEARTHLINE_COMMAND
from hearthline.testbed.compare.results import Result, create_result, get_result_key
from hearthline.testbed.compare.suite import PlannedRun, Suite, build_scenario_table

_ERROR_OUTPUT_CHARACTERS = 600


def execute_runs(
    suite: Suite, runs: Sequence[PlannedRun], job_count: int, *, is_simulated: bool
) -> Iterator[Result | ConfigError]:
    """Yield each run's result or error when it ends. Concurrent runs get disjoint cores."""
    cores = sorted(os.sched_getaffinity(0))
    if job_count > len(cores):
        raise ConfigError(f"--jobs is {job_count}, but the machine has {len(cores)} cores")
    core_count = len(cores) // job_count
    free_core_sets: queue.SimpleQueue[list[int]] = queue.SimpleQueue()
    for index in range(job_count):
        free_core_sets.put(cores[index * core_count : (index + 1) * core_count])
    # Affinity belongs to a thread, and a process inherits that of the thread that starts it.
    pool = ThreadPoolExecutor(
        job_count, initializer=lambda: os.sched_setaffinity(0, free_core_sets.get())
    )
    try:
        for future in as_completed(
            [pool.submit(_execute_run, suite, run, is_simulated) for run in runs]
        ):
            try:
                yield future.result()
            except ConfigError as error:
                yield error
    finally:
        pool.shutdown(cancel_futures=True)


def _execute_run(suite: Suite, run: PlannedRun, is_simulated: bool) -> Result:
    key = get_result_key(run, is_simulated=is_simulated)
    description = "{}: {} at {:g}x, seed {}".format(*key)
    click.echo(f"Running {description}", err=True)
    home_count = run.case.homes_per_process or suite.homes_per_process
    subcommand = ["simulate"] if is_simulated else ["bench", f"--homes-per-process={home_count}"]
    with tempfile.TemporaryDirectory(prefix="hearthline-compare-") as directory:
        scenario_path, report_path = (
            Path(directory, "scenario.toml"),
            Path(directory, "report.json"),
        )
        scenario_path.write_text(tomli_w.dumps(build_scenario_table(run.case)), "utf-8")
        flags = f"--policy={run.policy}", f"--load-factor={run.load_factor}", f"--seed={run.seed}"
        subcommand.append(f"--scale={run.case.scale}")
        process = subprocess.run(
            [*HEARTHLINE_COMMAND, *subcommand, scenario_path, *flags, "--report", report_path],
            capture_output=True,
            text=True,
            check=False,
        )
        if not report_path.exists():
            raise ConfigError(f"{description} failed: {process.stderr[-_ERROR_OUTPUT_CHARACTERS:]}")
        report = json.loads(report_path.read_bytes())
    machine = "" if is_simulated else f"{_describe_cores()}, {report['links']} links"
    return create_result(key, machine, report, suite.columns[run.case.columns].values())


def _describe_cores() -> str:
    match = re.search(r"^model name\s*: (.+)$", Path("/proc/cpuinfo").read_text(), re.MULTILINE)
    return f"{len(os.sched_getaffinity(0))} cores of {match[1] if match else platform.machine()}"
