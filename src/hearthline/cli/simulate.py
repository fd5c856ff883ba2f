"""`hearthline simulate`."""

import sys
import traceback
from pathlib import Path

import click

from hearthline.cli._options import report_option, scale_option, scenario_options
from hearthline.testbed.report.output import publish_report
from hearthline.testbed.scenario import load_scenario
from hearthline.testbed.simulator.cluster import POLICIES
from hearthline.testbed.simulator.configs import SimulationSettings
from hearthline.testbed.simulator.runner import simulate_scenario
from hearthline.testbed.simulator.scheduler import SimulationError

_DEFAULTS = SimulationSettings()


@click.command()
@scenario_options
@scale_option
@click.option(
    "--policy",
    type=click.Choice(POLICIES),
    default=_DEFAULTS.policy,
    show_default=True,
)
@click.option(
    "--token-interval-ms",
    type=click.IntRange(1, 1000),
    default=round(1000 * _DEFAULTS.token_interval_s),
    show_default=True,
    help="How often engines send the tokens between the first and the last.",
)
@click.option(
    "--router-cpu-speed",
    type=click.FloatRange(0, min_open=True),
    help="Make routers' work take time. At 1, a core serves about 250 streams a second.",
)
@click.option(
    "--agent-cpu-speed",
    type=click.FloatRange(0, min_open=True),
    help="The same for agents. Below about 0.02, a busy agent's core is saturated.",
)
@click.option("--links", hidden=True, expose_value=False)  # So that `bench` commands run as is.
@report_option
def command(
    scenario_path: Path,
    seed: int | None,
    scale: float,
    load_factor: float,
    policy: str,
    token_interval_ms: int,
    router_cpu_speed: float | None,
    agent_cpu_speed: float | None,
    report_path: Path | None,
) -> None:
    """Run SCENARIO in virtual time and check the promises.

    Exits with 1 if a promise was violated or simulated code failed, and with 2 on bad input.
    """
    scenario = load_scenario(scenario_path, seed, scale)
    settings = SimulationSettings(
        policy,
        token_interval_ms / 1000,
        router_cpu_speed=router_cpu_speed,
        agent_cpu_speed=agent_cpu_speed,
    )
    length = int(scenario.duration_s)
    try:
        with click.progressbar(length=length, label="Simulating", file=sys.stderr) as bar:
            report = simulate_scenario(scenario, settings, load_factor, lambda: bar.update(1))
    except SimulationError as error:
        raise click.ClickException(f"seed {scenario.seed}: {traceback.format_exc()}") from error
    publish_report(report, report_path)
    sys.exit(1 if report["violations"] else 0)
