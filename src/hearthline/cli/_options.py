"""Options that several subcommands share."""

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
