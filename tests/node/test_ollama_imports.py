"""A managed Ollama serves only the current content of its model file."""

import asyncio
import contextlib
import json
import os
import signal
import subprocess
from unittest.mock import AsyncMock

import psutil
import pytest

from hearthline.config import ConfigError
from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.health import HealthMonitor
from hearthline.node.state_files import map_engine_record
from hearthline.runtime import Runtime
from hearthline.testbed.cluster.managed_engines import wait_for_managed_engines
from tests.support.engine_calls import encode_response, read_recording, serve_script
from tests.support.node import build_engine_config, build_node_config

SLOW_IMPORT_SCRIPT = """#!/bin/sh
case $1 in
    serve) exec cat ;;
    create) until [ -e "$0.done" ]; do sleep 0.01; done ;;
esac
"""


async def test_earlier_import_is_not_loaded_while_the_file_is_imported(tmp_path, monkeypatch):
    program_path = tmp_path / "ollama"
    program_path.write_text(SLOW_IMPORT_SCRIPT)
    program_path.chmod(0o755)
    config = build_engine_config(kind="ollama", model_path=tmp_path, program=str(program_path))
    monitor = HealthMonitor(config, record := EngineRecord(), Runtime())
    monitor.adapter.fetch_limits, monitor.adapter.load_model = AsyncMock(), AsyncMock()
    empty_list = AsyncMock(return_value=b'{"models": []}')
    monkeypatch.setattr("hearthline.node.engines.health.fetch_body", empty_list)
    arguments = monitor.adapter.build_command().arguments
    with psutil.Popen(
        arguments, start_new_session=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0
    ) as server:
        try:
            record.process_id = server.pid
            server.stdin.write(b"serving\n")
            assert server.stdout.readline() == b"serving\n"
            with pytest.raises(ValueError, match="has not imported"):
                await monitor._require_model()
            assert record.loaded_at
            (tmp_path / "ollama.done").touch()
            while not monitor.adapter.load_model.called:
                await asyncio.sleep(0.01)
                with contextlib.suppress(ValueError):
                    await monitor._require_model()
        finally:
            os.killpg(server.pid, signal.SIGKILL)
    with pytest.raises(ValueError, match="has not imported"):
        monitor.adapter.check_import(server.pid)


async def test_local_cluster_reports_a_model_without_a_template(tmp_path):
    description = json.loads(read_recording("ollama_show_unknown_template.json"))
    reply = json.dumps(description | {"version": "0.24.0"}).encode()

    async def respond(body, writer):
        writer.write(encode_response(200, reply))

    async with serve_script(respond) as url:
        engine = build_engine_config(kind="ollama", url=url)
        monitor = HealthMonitor(engine, map_engine_record(tmp_path, engine), Runtime())
        with pytest.raises(ValueError, match="template") as raised:
            await monitor.adapter.fetch_limits()
    monitor.report_error(raised.value)
    map_engine_record(tmp_path, engine).checked_at = 1.0
    config = build_node_config(state_directory=tmp_path, engines=(engine,))
    with pytest.raises(ConfigError, match="no chat template"):
        await asyncio.wait_for(wait_for_managed_engines(config), 10)
