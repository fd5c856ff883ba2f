"""`hearthline fake-panel`."""

from pathlib import Path

import click

from hearthline.cli._serving import serve_until_signal
from hearthline.config import load_config
from hearthline.process import run_process
from hearthline.testbed.fake_panel import FakePanelConfig, serve_panels


@click.command()
@click.option("--config", "config_path", type=Path, required=True, help="TOML file.")
@click.option("--listen", metavar="HOST:PORT", help="Default: a free port on 127.0.0.1.")
def command(config_path: Path, listen: str | None) -> None:
    """Serve the power budgets of any number of homes."""
    config = load_config(config_path, FakePanelConfig, {"listen": listen})
    run_process(serve_until_signal(serve_panels(config)))
