"""`pid_path` must name the process that serves the address of `url`, not only its port."""

import asyncio
import contextlib
import socket
import subprocess

import pytest

from hearthline.node.watchdog.processes import ExternalEngine
from hearthline.runtime import Runtime
from hearthline.testbed.cluster.ports import PortReservations
from tests.support.node import build_engine_config, build_node_config


@pytest.mark.parametrize(
    ("url_host", "own_host", "other_host", "is_accepted"),
    [
        ("127.0.0.1", "127.0.0.1", "127.0.0.2", True),
        ("127.0.0.1", "127.0.0.2", "127.0.0.1", False),
        ("127.0.0.1", "0.0.0.0", "127.0.0.2", True),
        ("127.0.0.1", "0.0.0.0", "127.0.0.1", False),
        ("127.0.0.1", "127.0.0.1", "127.0.0.1", False),
        ("0.0.0.0", "127.0.0.1", "127.0.0.2", True),
        ("localhost", "127.0.0.1", "127.0.0.2", True),
        ("localhost", "127.0.0.2", "127.0.0.1", False),
        ("127.1", "127.0.0.1", "127.0.0.2", True),  # Only the resolver parses this form.
        ("127.1", "127.0.0.2", "127.0.0.1", False),
    ],
)
def test_engine_must_hold_every_socket_that_serves_its_url(
    tmp_path, url_host, own_host, other_host, is_accepted
):
    async def find_process_id(port):
        engine = build_engine_config(url=f"http://{url_host}:{port}", pid_path=tmp_path / "pid")
        config = build_node_config(state_directory=tmp_path, engines=(engine,))
        watched = ExternalEngine(config, engine, Runtime())
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})
        return watched.find_process_id()

    # An outgoing connection may use an ephemeral port on the other host.
    with contextlib.closing(PortReservations()) as reservations:
        port = reservations.reserve_free_port()
    with (
        socket.create_server((own_host, port), reuse_port=True) as listener,
        socket.create_server((other_host, port), reuse_port=True),
        subprocess.Popen(["cat"], stdin=subprocess.PIPE, pass_fds=[listener.fileno()]) as process,
    ):
        (tmp_path / "pid").write_text(f"{process.pid}\n")
        assert asyncio.run(find_process_id(port)) == (process.pid if is_accepted else None)
