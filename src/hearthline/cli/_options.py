"""Options that several subcommands share."""

from collections.abc import Callable
from pathlib import Path

import click

state_directory_option = click.option(
    "--state-dir",
    "state_directory",
    type=Path,
    default=".hearthline",
    show_default=True,
    help="The local cluster's keys, journal, logs and cluster.json.",
)

report_option = click.option(
    "--report",
    "report_path",
    type=click.Path(dir_okay=False, writable=True, path_type=Path),
    help="JSON file. An HTML page is written beside it.",
)

scale_option = click.option(
    "--scale", default=1.0, show_default=True, help="Scales the homes and the load together."
)


def scenario_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the parameters `scenario_path`, `seed` and `load_factor`."""
    for add_parameter in (
        click.option("--load-factor", default=1.0, show_default=True, help="Scales arrival rates."),
        click.option("--seed", type=int, help="Replaces the scenario's seed."),
        click.argument("scenario_path", metavar="SCENARIO", type=Path),
    ):
        command = add_parameter(command)
    return command
