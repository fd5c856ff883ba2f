"""`hearthline power`."""

import asyncio
from pathlib import Path

import click

from hearthline.cli._options import state_directory_option
from hearthline.config import load_config
from hearthline.testbed.cluster.description import read_description
from hearthline.testbed.cluster.panels import update_panel
from hearthline.testbed.fake_panel import PanelUpdate


@click.group()
def command() -> None:
    """Control the fake panels of a cluster that `hearthline up` runs."""


@command.command("set")
@state_directory_option
@click.option("--node", "node_id", required=True, help="A node's ID in cluster.json.")
@click.option("--watts", type=float, required=True, help="The new budget. 0 cuts the power.")
def set_budget(state_directory: Path, node_id: str, watts: float) -> None:
    """Set a home's power budget, and return once its panel gives that notice."""
    update = load_config(None, PanelUpdate, {"budget_watts": watts})
    node = read_description(state_directory).find_node(node_id)
    asyncio.run(update_panel(node.panel_url, update))
    click.echo(f"{node.id}: budget {watts:g} W (full draw {node.full_draw_watts:g} W)")
