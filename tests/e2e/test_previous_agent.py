"""A home that runs the real code of release 0.8.0 keeps serving."""

import tomllib

import openai
import pytest
import tomli_w

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES, build_chunk_fields
from tests.support.cluster import start_cluster
from tests.support.operations import list_home_states, run_program
from tests.support.releases import extract_release
from tests.support.scripted_engine import build_stream, serve_scripted_engine
from tests.support.waiting import wait_until

HOME = "local-node-0"
CALLS = [
    {"id": name, "type": "function", "function": {"name": "f", "arguments": "{}"}} for name in "ab"
]
LEAKS = {
    "timings": {"cache_n": 290},
    "usage": {
        "prompt_tokens": 300,
        "completion_tokens": 2,
        "prompt_tokens_details": {"cached_tokens": 290},
    },
}


def write_previous_config(cluster, engine_url):
    path = cluster.state_directory / HOME / "node.toml"
    current = tomllib.loads(path.read_text())
    keys = "node_id", "metro", "credentials_directory", "routers", "panel_url"
    engine = {"url": engine_url, "model": MODEL, "slots": 4, "context_tokens": 4096}
    engine |= {"idle_watts": 1, "watts_per_slot": 1}
    engine |= {"prefill_tokens_per_s": 4000, "decode_tokens_per_s": 100}
    config = {"engines": [engine], "watchdog": "off", "state_directory": "previous"}
    previous_path = path.with_name("previous.toml")
    previous_path.write_text(tomli_w.dumps(config | {key: current[key] for key in keys}))
    return previous_path


def test_previous_agent_serves_text_and_tool_calls(tmp_path):
    program = extract_release("0.8.0")
    with (
        serve_scripted_engine() as engine,
        start_cluster(tmp_path / "state", node_count=1, router_count=1) as cluster,
        cluster.create_client().with_options(max_retries=5) as client,
    ):

        def stream_and_fetch(*chunks):
            fields = {"fake_label": engine.add_script(build_stream(*chunks)).label}
            with client.chat.completions.stream(
                model=MODEL, messages=MESSAGES, extra_body=fields
            ) as stream:
                streamed = stream.get_final_completion()
            return streamed, client.chat.completions.retrieve(streamed.id)

        cluster.kill_member("agent", HOME)
        wait_until(lambda: list_home_states(cluster, HOME) == {"gone"})
        command = [*program, "node", "--config", write_previous_config(cluster, engine.url)]
        with run_program(command, tmp_path / "agent.log"):
            wait_until(lambda: list_home_states(cluster, HOME) == {"idle"})
            finish = build_chunk_fields({}, "stop") | LEAKS
            call_chunks = [build_chunk_fields({"tool_calls": [call]}) for call in CALLS]
            for completion in stream_and_fetch(*call_chunks, finish):
                assert [call.id for call in completion.choices[0].message.tool_calls] == ["a", "b"]
            for completion in stream_and_fetch(build_chunk_fields({"content": ""}), finish):
                assert completion.choices[0].message.content == ""
                assert "timings" not in completion.to_dict()
            assert completion.usage.prompt_tokens_details.cached_tokens == 256  # Whole blocks.


def test_request_that_a_previous_agent_cannot_serve_gets_400(tmp_path):
    fields = {"model": MODEL, "messages": MESSAGES, "max_tokens": 3}
    tools_with_format = fields | {
        "tools": [{"type": "function", "function": {"name": "f"}}],
        "response_format": {"type": "json_object"},
    }
    with (
        start_cluster(tmp_path / "state", node_count=1, router_count=1) as cluster,
        cluster.create_client().with_options(max_retries=5) as client,
    ):
        path = cluster.state_directory / HOME / "node.toml"
        engine_url = tomllib.loads(path.read_text())["engines"][0]["url"]
        cluster.kill_member("agent", HOME)
        wait_until(lambda: list_home_states(cluster, HOME) == {"gone"})
        command = *extract_release("0.8.0"), "node", "--config"
        with run_program([*command, write_previous_config(cluster, engine_url)], tmp_path / "log"):
            wait_until(lambda: list_home_states(cluster, HOME) == {"idle"})
            assert client.chat.completions.create(**fields).usage.completion_tokens == 3
            with pytest.raises(openai.BadRequestError, match="`tools_with_format`") as e:
                client.chat.completions.create(**tools_with_format)
            assert e.value.param == "response_format"
