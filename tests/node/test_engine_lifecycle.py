"""Engines at the exit of the agent and the watchdog, and at their own restart."""

import asyncio
import contextlib
import os
import pwd
import signal
import socket
import subprocess
import sys
from hashlib import sha256
from pathlib import Path

import psutil
import pytest
from msgspec.structs import replace

from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.watchdog.processes import ExternalEngine
from hearthline.router.config import ModelConfig, RouterConfig
from hearthline.runtime import Runtime
from hearthline.testbed.cluster.ports import PortReservations
from tests.support.managed_home import ManagedHome
from tests.support.node import build_engine_config, build_node_config
from tests.support.waiting import wait_until
from tests.support.watchdog import has_exited

FULL_DISK_OLLAMA_SCRIPT = """#!/bin/sh
case $1 in
    serve) exec cat ;;
    create) echo 'Error: no space left on device'; exit 1 ;;
    show) [ "$*" = "show imported --modelfile" ] && echo 'FROM /models/blobs/sha256-{digest}' ;;
esac
"""


@pytest.mark.parametrize(
    ("model", "content", "status"),
    [
        ("imported", b"imported", 0),
        ("imported", b"new", -signal.SIGTERM),
        ("absent", b"imported", -signal.SIGTERM),
    ],
)
def test_managed_ollama_with_an_imported_model_restarts_on_a_full_disk(
    tmp_path, model, content, status
):
    program_path, model_path = tmp_path / "ollama", tmp_path / "model.gguf"
    program_path.write_text(FULL_DISK_OLLAMA_SCRIPT.format(digest=sha256(b"imported").hexdigest()))
    program_path.chmod(0o755)
    model_path.write_bytes(content)
    config = build_engine_config(
        kind="ollama", model=model, model_path=model_path, program=str(program_path)
    )
    arguments = OllamaAdapter(config).build_command().arguments
    # The command signals its own process group, so it needs a new session.
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with psutil.Popen(arguments, start_new_session=True, **pipes) as server:
        assert b"no space left" in server.stdout.readline()
        wait_until(lambda: all(map(has_exited, server.children())))
        server.stdin.close()
        assert server.wait(60) == status


def test_stream_finishes_after_sigterm_to_the_agents_process_group(create_cluster, tmp_path):
    script_path = Path(__file__).parents[1] / "support" / "mock_engine.py"
    program_path = tmp_path / "ollama"
    program_path.write_text(f'#!/bin/sh\nexec "{sys.executable}" "{script_path}" ollama "$@"\n')
    program_path.chmod(0o755)

    def adjust_config(member_id, config):
        if isinstance(config, RouterConfig):
            return replace(config, models={"mock-ollama": ModelConfig()})
        if not isinstance(config, NodeConfig):
            return config
        engine = EngineConfig(
            kind="ollama",
            model="mock-ollama",
            model_path=script_path,
            program=str(program_path),
            url=config.engines[0].url,
            idle_watts=50,
            active_watts=300,
        )
        user_name = pwd.getpwuid(os.geteuid()).pw_name
        return replace(config, engines=(engine,), engine_user=user_name, watchdog="spawn")

    cluster = create_cluster(node_count=1, router_count=1, adjust_config=adjust_config)
    home = ManagedHome(cluster, "local-node-0")
    with home.create_chat("buffer", stream=True) as stream:
        wait_until(lambda: home.record.uncancelled_count)
        engine_process = psutil.Process(home.record.process_id)
        watchdog_process = engine_process.parent()
        os.killpg(home.node.pid, signal.SIGTERM)
        # Without its engine, the request would wait for another home.
        assert "stop" in [choice.finish_reason for chunk in stream for choice in chunk.choices]
    wait_until(lambda: has_exited(engine_process) and has_exited(watchdog_process))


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
    """`pid_path` must name the process that serves the address of `url`, not only its port."""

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
