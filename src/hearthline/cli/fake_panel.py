"""`hearthline fake-panel`."""

from pathlib import Path

import click

from hearthline.config import load_config
from hearthline.process import run_until_signal
from hearthline.testbed.fake_panel import FakePanelConfig, serve_panels
from hearthline.testbed.http_server import serve_forever


@click.command()
@click.option("--config", "config_path", type=Path, required=True, help="TOML file.")
@click.option("--listen", metavar="HOST:PORT", help="Default: a free port on 127.0.0.1.")
def command(config_path: Path, listen: str | None) -> None:
    """Serve the power budgets of any number of homes."""
    config = load_config(config_path, FakePanelConfig, {"listen": listen})
    run_until_signal(serve_forever(serve_panels(config)))
