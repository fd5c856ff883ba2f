"""`hearthline fake-engine`."""

from pathlib import Path

import click

from hearthline.config import load_config
from hearthline.process import run_until_signal
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.server import serve_engine
from hearthline.testbed.http_server import serve_forever

_FILE = click.Path(dir_okay=False, resolve_path=True, path_type=Path)


@click.command()
@click.option("--config", "config_path", type=_FILE, help="TOML file. Flags override its keys.")
@click.option("--listen", metavar="HOST:PORT", help="Default 127.0.0.1:9000. Port 0 picks one.")
@click.option("--model", help="Model name to report.")
@click.option("--slots", type=int, help="Concurrent runs. Further requests queue.")
@click.option("--prefill-tokens-per-s", type=float, help="Prompt processing rate.")
@click.option("--decode-tokens-per-s", type=float, help="Output rate of a single stream.")
@click.option("--decode-slowdown-per-stream", type=float, help="Step time added by each stream.")
@click.option("--context-tokens", type=int, help="Limit on prompt plus output.")
@click.option("--log-path", type=_FILE, help="File that receives each start and stop.")
@click.option("--pid-path", type=_FILE, help="File that receives the process ID.")
def command(config_path: Path | None, **overrides: object) -> None:
    """Run an OpenAI-compatible server that emits tokens at the pace of a GPU."""
    config = load_config(config_path, FakeEngineConfig, overrides)
    run_until_signal(serve_forever(serve_engine(config)))
