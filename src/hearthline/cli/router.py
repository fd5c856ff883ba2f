"""`hearthline router`."""

import functools
from pathlib import Path

import click

from hearthline.config import load_config
from hearthline.process import run_process
from hearthline.router.config import RouterConfig
from hearthline.router.main import serve_router


@click.command()
@click.option("--config", "config_path", type=Path, required=True, help="The router's TOML file.")
@click.option("--router-id", help="Overrides router_id.")
@click.option("--api-address", metavar="HOST:PORT", help="Overrides api_address.")
@click.option("--admin-address", metavar="HOST:PORT", help="Overrides admin_address.")
@click.option("--link-address", metavar="HOST:PORT", help="Overrides link_address.")
def command(config_path: Path, **overrides: str | None) -> None:
    """Run one router.

    SIGTERM drains it, SIGINT hands its requests over at once, and SIGHUP reloads the file.
    """
    read_config = functools.partial(load_config, config_path, RouterConfig, overrides)
    run_process(serve_router(read_config))
