"""The main job and a reclaim on a real llama-server. docs/homes.md says how to enable them."""

import contextlib
import os
import subprocess
import time
import urllib.request

import openai
import psutil
import pytest
from msgspec.structs import replace

from hearthline.node.config import NodeConfig
from hearthline.testbed.cluster.ports import PortReservations
from tests.support.cluster import fetch_json, start_cluster
from tests.support.sdk import cancel_chat, fetch_text, join_text, read_until_error, resume_chat
from tests.support.waiting import wait_until

NODE_ID = "local-node-0"
MODEL = "smollm"
QUESTION = [{"role": "user", "content": "What is the capital of France?"}]
LONG_ANSWER = {"max_tokens": 600, "extra_body": {"ignore_eos": True}}

pytestmark = pytest.mark.skipif(
    "HEARTHLINE_GGUF" not in os.environ, reason="HEARTHLINE_GGUF does not name a model file"
)


class Home:
    def __init__(self, cluster, engine_url, engine):
        self.cluster, self.engine_url, self.engine = cluster, engine_url, engine
        self.client = cluster.create_client().with_options(max_retries=20)

    def create_chat(self, messages=QUESTION, **fields):
        return self.client.chat.completions.create(model=MODEL, messages=messages, **fields)

    def set_power(self, is_on):
        full_draw_watts = self.cluster.description.nodes[0].full_draw_watts
        self.cluster.set_power(NODE_ID, full_draw_watts if is_on else 0)

    def measure_cpu_s(self, duration_s):
        before_s = sum(self.engine.cpu_times()[:2])
        time.sleep(duration_s)
        return sum(self.engine.cpu_times()[:2]) - before_s


def is_healthy(url):
    with contextlib.suppress(OSError), urllib.request.urlopen(f"{url}/health", timeout=5):
        return True
    return False


@pytest.fixture(scope="module")
def home(tmp_path_factory):
    directory = tmp_path_factory.mktemp("llama")
    with contextlib.ExitStack() as stack:
        port = stack.enter_context(contextlib.closing(PortReservations())).reserve_free_port()
        url, pid_path = f"http://127.0.0.1:{port}", directory / "llama.pid"
        options = f"--port {port} --alias {MODEL} --metrics -np 2 -c 8192 -t 2 -b 128 -ub 128"
        command = ["llama-server", "-m", os.environ["HEARTHLINE_GGUF"], *options.split()]
        engine = stack.enter_context(subprocess.Popen(command))
        stack.callback(engine.kill)
        pid_path.write_text(str(engine.pid))
        wait_until(lambda: is_healthy(url))

        def adjust_config(member_id, config):
            if not isinstance(config, NodeConfig):
                return config
            engine_config = replace(
                config.engines[0],
                url=url,
                model=MODEL,
                slots=2,
                context_tokens=4096,
                pid_path=pid_path,
                active_requests_metric="llamacpp:requests_processing",
                extra_request_fields={"return_progress": True},
            )
            return replace(config, engines=(engine_config,))

        sizes = {"node_count": 1, "router_count": 1, "adjust_config": adjust_config}
        cluster = stack.enter_context(start_cluster(directory / "cluster", **sizes))
        yield Home(cluster, url, psutil.Process(engine.pid))


def test_answer_is_streamed_and_fetched(home):
    options = {"stream_options": {"include_usage": True}, "temperature": 0, "max_tokens": 30}
    chunks = list(home.create_chat(stream=True, **options))
    assert "Paris" in join_text(chunks)
    assert fetch_text(home.client, chunks[0].id) == join_text(chunks)
    assert chunks[-1].usage.prompt_tokens > 10


def test_logprobs_and_length_pass_through(home):
    (choice,) = home.create_chat(max_tokens=1, logprobs=True, temperature=0).choices
    assert choice.finish_reason == "length"
    assert choice.logprobs.content[0].token == choice.message.content


def test_context_overflow_is_a_client_error(home):
    # The router estimates 2,500 tokens for this, so it is the engine that refuses.
    with pytest.raises(openai.BadRequestError) as raised:
        home.create_chat([{"role": "user", "content": "1234567890" * 1000}])
    assert raised.value.code == "context_length_exceeded"


@pytest.mark.parametrize("is_agent_paused", [False, True])
def test_reclaim_stops_the_engine_and_the_request_starts_again(home, is_agent_paused):
    stream = home.create_chat(stream=True, **LONG_ANSWER)
    request_id = next(stream).id
    if is_agent_paused:
        home.cluster.pause_member("agent", NODE_ID)
    home.set_power(is_on=False)
    time.sleep(3)
    assert home.measure_cpu_s(1) < 0.1
    assert (home.engine.status() == psutil.STATUS_STOPPED) == is_agent_paused
    home.cluster.resume_member("agent", NODE_ID)
    assert read_until_error(stream)[1].code == "attempt_abandoned"
    home.set_power(is_on=True)
    with resume_chat(home.client, request_id, attempt=2) as second_stream:
        assert next(second_stream).choices[0].delta.role == "assistant"
        assert sum(slot["is_processing"] for slot in fetch_json(f"{home.engine_url}/slots")) == 1
    cancel_chat(home.client, request_id)
