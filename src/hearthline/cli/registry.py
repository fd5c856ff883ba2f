"""`hearthline registry`."""

import click

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient


@click.group()
def command() -> None:
    """Act on a metro's whole registry."""


@command.command("upgrade")
@_admin.metro_options
def upgrade_format(metros: list[MetroClient]) -> None:
    """Switch journals to format 2 now, after which routers of release 0.6.0 cannot start."""
    _admin.post_to_metros(metros, "/registry/upgrade", {"format": 2})
