"""Options of the commands that run a scenario on real processes."""

from typing import get_args

import click

from hearthline.testbed.links import Backend

links_option = click.option(
    "--links",
    "backend",
    type=click.Choice(get_args(Backend)),
    help="Link emulation.  [default: netem if the kernel has it, else tun]",
)

homes_per_process_option = click.option(
    "--homes-per-process",
    type=click.IntRange(min=1),
    default=1,
    show_default=True,
    help="Homes whose agents, and whose engines, share a process.",
)
