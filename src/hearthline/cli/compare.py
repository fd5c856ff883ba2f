"""`hearthline compare`."""

import importlib.util
import sys
from pathlib import Path
from typing import Any

import click
import msgspec

from hearthline.config import ConfigError
from hearthline.testbed.compare.results import (
    append_result,
    format_result,
    get_result_key,
    read_results,
)
from hearthline.testbed.compare.runner import execute_runs
from hearthline.testbed.compare.suite import Selection, load_suite, plan_runs
from hearthline.testbed.peers.proxies import PROXY_POLICIES
from hearthline.testbed.simulator.cluster import POLICIES

_FILE = click.Path(dir_okay=False, path_type=Path)


@click.command()
@click.argument("suite_path", metavar="SUITE", type=_FILE)
@click.argument("results_path", metavar="RESULTS", type=_FILE)
@click.option(
    "--page", "page_path", type=_FILE, help="Markdown page to write, with a plot beside it."
)
@click.option("--case", "case_names", multiple=True, help="Run only this case. Repeatable.")
@click.option(
    "--policy",
    "policies",
    multiple=True,
    type=click.Choice([*POLICIES, *PROXY_POLICIES]),
    help="Run only this policy. Repeatable.",
)
@click.option(
    "--load-factor",
    "load_factors",
    multiple=True,
    type=float,
    help="Replaces the suite's. Repeatable.",
)
@click.option("--seed", "seeds", multiple=True, type=int, help="Replaces the suite's. Repeatable.")
@click.option(
    "--max-runs", type=click.IntRange(min=0), help="Stop after this many. 0 only writes the page."
)
@click.option(
    "--jobs",
    "job_count",
    type=click.IntRange(min=1),
    default=1,
    show_default=True,
    help="Concurrent runs, which divide the cores.",
)
@click.option(
    "--simulate", "is_simulated", is_flag=True, help="Use the simulator, which skips the proxies."
)
@click.option("--commit", default="", help="The measured commit, to record with each run.")
def command(
    suite_path: Path,
    results_path: Path,
    page_path: Path | None,
    max_runs: int | None,
    job_count: int,
    is_simulated: bool,
    commit: str,
    **selection: Any,
) -> None:
    """Make the runs of SUITE that the file RESULTS lacks, and append and print a line for each.

    Exits with 2 if a run could not be made.
    """
    if page_path and not importlib.util.find_spec("matplotlib"):
        raise ConfigError("--page needs matplotlib: pip install matplotlib")
    if not results_path.parent.is_dir():
        raise ConfigError(f"the directory of {results_path} does not exist")
    suite = load_suite(suite_path)
    finished_keys = {result.key for result in read_results(results_path)}
    runs = [
        run
        for run in plan_runs(suite, Selection(**selection))
        if get_result_key(run, is_simulated=is_simulated) not in finished_keys
        and not (is_simulated and run.policy in PROXY_POLICIES)
    ]
    has_failed = False
    for result in execute_runs(suite, runs[:max_runs], job_count, is_simulated=is_simulated):
        if isinstance(result, ConfigError):
            click.echo(result, err=True)
            has_failed = True
        else:
            labelled_result = msgspec.structs.replace(result, commit=commit)
            click.echo(format_result(labelled_result))
            append_result(results_path, labelled_result)
    if page_path:
        from hearthline.testbed.compare.page import write_page

        write_page(suite, read_results(results_path), page_path)
    sys.exit(2 if has_failed else 0)
