"""`hearthline simulate`."""

import sys
from pathlib import Path

import click

from hearthline.testbed.report.output import publish_report
from hearthline.testbed.scenario import load_scenario
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario


@click.command()
@click.argument("scenario_path", metavar="SCENARIO", type=Path)
@click.option("--policy", default="hearthline")
@click.option("--load-factor", default=1.0, show_default=True, help="Scales the arrival rate.")
@click.option("--seed", type=int, help="Replaces the scenario's seed.")
@click.option("--report", "report_path", type=Path)
def command(
    scenario_path: Path, policy: str, load_factor: float, seed: int | None, report_path: Path | None
) -> None:
    """Run SCENARIO in virtual time and check the promises."""
    scenario = load_scenario(scenario_path, seed)
    report = simulate_scenario(scenario, SimulationSettings(policy), load_factor)
    publish_report(report, report_path)
    sys.exit(1 if report["violations"] else 0)
