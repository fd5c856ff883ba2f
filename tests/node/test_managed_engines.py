"""Engines that the node runs, on a cluster of real processes with a mock of each kind."""

import contextlib
import json
import os
import pwd
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import openai
import psutil
import pytest
from msgspec.structs import replace

from hearthline.node.config import EngineConfig, NodeConfig
from hearthline.router.config import ModelConfig, RouterConfig
from tests.support.cluster import start_cluster
from tests.support.commands import run_hearthline
from tests.support.managed_home import ManagedHome
from tests.support.operations import administer_cluster
from tests.support.sdk import cancel_chat
from tests.support.waiting import wait_until
from tests.support.watchdog import has_exited

KINDS = ("llama-server", "vllm", "ollama")
NODE_IDS = {kind: f"local-node-{index}" for index, kind in enumerate(KINDS)}
SYSTEM_PYTHON = shutil.which("python3", path=os.defpath)
CAN_CHANGE_USER = os.geteuid() == 0 and SYSTEM_PYTHON
ENGINE_USER = "nobody" if CAN_CHANGE_USER else pwd.getpwuid(os.geteuid()).pw_name
TOOLS = [{"type": "function", "function": {"name": "f"}}]


@pytest.fixture(scope="module")
def homes(tmp_path_factory):
    def adjust_config(member_id, config):
        if isinstance(config, RouterConfig):
            return replace(config, models={f"mock-{kind}": ModelConfig() for kind in KINDS})
        if not isinstance(config, NodeConfig):
            return config
        kind = KINDS[int(member_id[-1])]
        python = SYSTEM_PYTHON if CAN_CHANGE_USER else sys.executable
        program = Path(directory, kind)
        program.write_text(f'#!/bin/sh\nexec "{python}" "{script}" {kind} "$@"\n')
        program.chmod(0o755)
        engine = EngineConfig(
            kind=kind,
            model=f"mock-{kind}",
            model_path=Path(script),
            program=str(program),
            url=config.engines[0].url,
            idle_watts=50,
            active_watts=300,
            stall_timeout_s=2,
        )
        return replace(config, engines=(engine,), engine_user=ENGINE_USER)

    with tempfile.TemporaryDirectory() as directory:
        Path(directory).chmod(0o755)
        script = shutil.copy(Path(__file__).parents[1] / "support" / "mock_engine.py", directory)
        options = {"node_count": len(KINDS), "router_count": 1, "adjust_config": adjust_config}
        with start_cluster(tmp_path_factory.mktemp("managed"), **options) as cluster:
            yield {kind: ManagedHome(cluster, NODE_IDS[kind]) for kind in KINDS}


@pytest.mark.parametrize(("kind", "slots"), [("llama-server", 2), ("vllm", 2), ("ollama", 1)])
def test_engine_runs_as_its_own_user_and_its_limits_are_read(homes, kind, slots):
    home = homes[kind]
    request = json.loads(home.create_chat("Hello", user="u").choices[0].message.content)
    assert "user" not in request
    assert home.read_gpu_status().slots == slots
    assert {process.username() for process in home.list_engine_processes()} == {ENGINE_USER}
    with pytest.raises(openai.BadRequestError, match="context"):
        home.create_chat("word " * 10_000)


@pytest.mark.parametrize("kind", KINDS)
def test_status_500_for_a_clients_mistake_becomes_400_and_withholds_nothing(homes, kind):
    home = homes[kind]
    for _ in range(5):
        with pytest.raises(openai.BadRequestError, match="roles must alternate"):
            home.create_chat("template error")
    completions = home.cluster.create_client(tenant_index=1).chat.completions
    assert completions.create(model=f"mock-{kind}", messages=[{"role": "user", "content": "Hi"}])


def test_catalogues_cache_setting_reaches_the_next_start(homes):
    home = homes["vllm"]
    administer_cluster(home.cluster, "model", "add", "mock-vllm", "--kv-cache-bits", 8)
    wait_until(lambda: home.record.kv_cache_bits == 8)
    assert not homes["ollama"].record.kv_cache_bits
    os.kill(process_id := home.record.process_id, signal.SIGKILL)
    wait_until(lambda: home.record.process_id not in (0, process_id))
    assert home.create_chat("Hello")
    assert "fp8" in home.list_engine_processes()[0].cmdline()


def test_cached_tokens_count_only_what_the_same_tenant_has_sent(homes):
    home, prompt = homes["llama-server"], "cached " * 500
    usages = [home.create_chat(prompt, home.create_client(index)).usage for index in (0, 1, 0)]
    assert [usage.prompt_tokens_details.cached_tokens for usage in usages] == [0, 0, 384]


def test_lease_holds_for_hidden_prefills_and_while_our_processes_are_paused(homes):
    llama = homes["llama-server"]
    paused_ids = (llama.node.pid, llama.node.watchdog_pid, llama.record.timer_process_id)
    with contextlib.ExitStack() as stack:
        for home in homes.values():
            stream = home.create_chat("stream" if home is llama else "prefill", stream=True)
            stack.enter_context(stream)
            stack.callback(cancel_chat, home.client, stream.response.headers["x-request-id"])
            wait_until(lambda home=home: home.record.charged_count)
        for process_id in paused_ids:
            os.kill(process_id, signal.SIGSTOP)
        for home in homes.values():
            home.set_power(is_on=False)
        time.sleep(3)
        statuses = [p.status() for home in homes.values() for p in home.list_engine_processes()]
        for process_id in paused_ids[:2]:
            os.kill(process_id, signal.SIGCONT)
    for home in homes.values():
        home.set_power(is_on=True)
    assert statuses == [psutil.STATUS_STOPPED] * 6
    for home in homes.values():
        home.wait_until_available()
        assert home.create_chat("Hello")


def test_crashed_engine_is_restarted_and_status_names_the_cause_of_a_failed_start(homes):
    home = homes["vllm"]
    processes, program = home.list_engine_processes(), Path(home.config.engines[0].program)
    script = program.read_text()
    program.write_text("#!/bin/sh\necho 'error: no CUDA device'; exit 3\n")
    processes[0].kill()
    wait_until(lambda: "CUDA" in (home.read_gpu_status().unavailable_reason or ""))
    result = run_hearthline("node", "status", "--config", home.config_path)
    program.write_text(script)
    assert result.returncode == 1
    assert "exited with status 3: error: no CUDA device" in result.stdout
    assert all(map(has_exited, processes))
    home.wait_until_available()
    assert home.create_chat("Hello")


def test_request_that_crashes_engines_runs_at_most_twice(homes):
    home = homes["llama-server"]
    start_count = home.count_engine_starts()
    with pytest.raises(openai.APIStatusError, match="crash"):
        home.create_chat("crash")
    assert home.create_chat("Hello")
    assert home.count_engine_starts() - start_count <= 2


def test_engine_and_its_workers_die_with_the_watchdog(homes):
    home = homes["vllm"]
    processes = home.list_engine_processes()
    os.kill(home.node.watchdog_pid, signal.SIGKILL)
    wait_until(lambda: all(map(has_exited, processes)), timeout_s=3)
    wait_until(lambda: "watchdog" in (home.read_gpu_status().unavailable_reason or ""))
