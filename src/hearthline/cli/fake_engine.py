"""`hearthline fake-engine`."""

import hashlib
from io import BufferedReader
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
@click.option("--model-path", type=click.File("rb"), help="A file to read as if it held weights.")
@click.option("--slots", type=int, help="Concurrent runs. Further requests queue.")
@click.option("--prefill-tokens-per-s", type=float, help="Prompt processing rate.")
@click.option("--decode-tokens-per-s", type=float, help="Output rate of a single stream.")
@click.option("--decode-slowdown-per-stream", type=float, help="Step time added by each stream.")
@click.option("--speed-factor", type=float, help="Multiplies both rates.")
@click.option("--context-tokens", type=int, help="Limit on prompt plus output.")
@click.option("--log-path", type=_FILE, help="File that receives each start and stop.")
@click.option("--pid-path", type=_FILE, help="File that receives the process ID.")
def command(
    config_path: Path | None, model_path: BufferedReader | None, **overrides: object
) -> None:
    """Run an OpenAI-compatible server that emits tokens at the pace of a GPU."""
    config = load_config(config_path, FakeEngineConfig, overrides)
    if model_path:
        click.echo(f"model SHA-256: {hashlib.file_digest(model_path, 'sha256').hexdigest()}")
    run_until_signal(serve_forever(serve_engine(config)))
