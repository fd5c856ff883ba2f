"""`hearthline bench`."""

import shutil
import sys
import tempfile
from pathlib import Path

import click

from hearthline.cli._bench_options import homes_per_process_option, links_option
from hearthline.cli._options import report_option, scale_option, scenario_options
from hearthline.config import ConfigError
from hearthline.testbed.bench.runner import Benchmark, run_benchmark
from hearthline.testbed.links import Backend
from hearthline.testbed.peers.proxies import PROXY_POLICIES
from hearthline.testbed.peers.sparrow import PLACERS
from hearthline.testbed.report.output import publish_report
from hearthline.testbed.scenario import load_scenario


@click.command()
@scenario_options
@scale_option
@click.option(
    "--policy",
    type=click.Choice([*PLACERS, *PROXY_POLICIES]),
    default="hearthline",
    show_default=True,
)
@links_option
@report_option
@homes_per_process_option
@click.option(
    "--state-dir",
    "state_directory",
    type=click.Path(file_okay=False, path_type=Path),
    help="An empty directory in which to keep the logs and the history.",
)
def command(
    scenario_path: Path,
    policy: str,
    load_factor: float,
    seed: int | None,
    scale: float,
    backend: Backend | None,
    report_path: Path | None,
    homes_per_process: int,
    state_directory: Path | None,
) -> None:
    """Run SCENARIO on real processes and check the promises.

    Exits with 1 if a promise was violated, and with 2 if the run could not be made.
    """
    scenario = load_scenario(scenario_path, seed, scale)
    if backend == "none" and scenario.needs_link_emulation:
        click.echo("`--links none` ignores the scenario's [links] table.", err=True)
    if state_directory and any(state_directory.glob("*")):
        raise ConfigError(f"--state-dir {state_directory} is not empty")
    directory = state_directory or Path(tempfile.mkdtemp(prefix="hearthline-bench-"))
    benchmark = Benchmark(scenario, policy, load_factor, backend, homes_per_process)
    try:
        report = run_benchmark(benchmark, directory)
    except ConfigError:
        if not state_directory and not any(directory.rglob("*.log")):
            shutil.rmtree(directory)
        raise
    if report and (report["violations"] or report["unexpected_exits"]):
        click.echo(f"The logs and the history are in {directory}", err=True)
    elif not state_directory:
        shutil.rmtree(directory)
    if report is None:
        click.echo("Interrupted.", err=True)
        sys.exit(130)
    publish_report(report, report_path)
    sys.exit(1 if report["violations"] else 0)
