"""`hearthline standby`."""

from pathlib import Path

import click

from hearthline.process import run_process
from hearthline.standby.service import serve_standby


@click.command()
@click.option(
    "--socket",
    "socket_path",
    type=Path,
    required=True,
    help="The `standby_socket_path` of this machine's routers.",
)
def command(socket_path: Path) -> None:
    """Continue the streams of any router on this machine that dies.

    After SIGTERM it finishes the streams that it has taken over. SIGINT cuts them.
    """
    run_process(serve_standby(socket_path))
