"""`hearthline report`: check and score recorded histories."""

import sys
from pathlib import Path

import click

from hearthline.cli._options import report_option, scale_option
from hearthline.config import ConfigError
from hearthline.testbed.history import merge_histories, read_history
from hearthline.testbed.plan import build_plan
from hearthline.testbed.report.figures import build_report
from hearthline.testbed.report.output import publish_report
from hearthline.testbed.scenario import load_scenario


@click.command()
@click.argument("scenario_path", metavar="SCENARIO", type=Path)
@click.argument("history_paths", metavar="HISTORY...", type=Path, nargs=-1, required=True)
@click.option("--seed", type=int, help="The run's seed, if it replaced the scenario's.")
@scale_option
@report_option
def command(
    scenario_path: Path,
    history_paths: tuple[Path, ...],
    seed: int | None,
    scale: float,
    report_path: Path | None,
) -> None:
    """Merge the HISTORY files of one run of SCENARIO, check the promises and report.

    Exits with 1 if a promise was violated.
    """
    plan = build_plan(load_scenario(scenario_path, seed, scale))
    history = merge_histories(read_history(path) for path in history_paths)
    unknown_names = {request.metro for request in history.requests} - plan.metros.keys()
    unknown_names |= {
        f"GPU {run.gpu_index} of {run.node_id}"
        for run in history.engine_runs
        if run.node_id not in plan.homes or run.gpu_index >= len(plan.homes[run.node_id].gpus)
    }
    if unknown_names:
        raise ConfigError(
            f"{scenario_path} with the seed {plan.scenario.seed} has no {min(unknown_names)}, "
            "which the history names"
        )
    report = build_report(plan, history)
    publish_report(report, report_path)
    sys.exit(1 if report["violations"] else 0)
