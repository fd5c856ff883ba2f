"""The model catalogue and the audits of homes, on a running cluster."""

import asyncio
import contextlib
import json

import openai
import pytest

from hearthline.config import ConfigError
from hearthline.router.audit.evidence import CANARY_TOKENS
from hearthline.router.config import ModelConfig, RouterConfig
from hearthline.testbed.cluster.registry_updates import check_forwarding_metros
from hearthline.testbed.cluster.state import open_state_directory
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES, OPENAI_SAMPLING, USAGE, build_chunk_fields
from tests.support.cluster import override_config, start_cluster, use_mock_engine
from tests.support.engine_calls import adapt_request, encode_response, serve_script
from tests.support.expected_failures import expect_failure
from tests.support.operations import (
    administer_cluster,
    invoke_command,
    list_home_states,
    read_metrics,
)
from tests.support.operator_commands import add_large_canaries
from tests.support.scripted_engine import STREAM_HEAD, Script, build_stream, serve_scripted_engine
from tests.support.sdk import expect_error
from tests.support.waiting import wait_until

HOME, *OTHER_HOMES = (f"local-node-{index}" for index in range(3))
CANARY_PROMPT = "Write about tides."
HONEST_TEXT = "0123456789ab.0 "
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}


@pytest.fixture(scope="module")
def engine():
    with serve_scripted_engine() as engine:
        set_answer(engine, HONEST_TEXT)
        yield engine


@pytest.fixture(scope="module")
def cluster(engine, tmp_path_factory):
    directory = tmp_path_factory.mktemp("models")
    with start_cluster(
        directory, node_count=3, adjust_config=use_mock_engine(engine.url)
    ) as cluster:
        yield cluster


def set_answer(engine, text, **usage):
    finish = build_chunk_fields({}, "stop") | {"usage": USAGE | usage}
    script = engine.scripts[None] = Script(
        [build_stream(build_chunk_fields({"content": text}), finish)]
    )
    return script


def set_canary(cluster, directory, pattern):
    path = directory / "canaries.json"
    path.write_text(json.dumps([{"prompt": CANARY_PROMPT, "pattern": pattern}]), "utf-8-sig")
    administer_cluster(cluster, "model", "add", MODEL, "--canaries", path)


def complete_chat(client, model=MODEL, messages=MESSAGES, **fields):
    completion = client.with_options(max_retries=5 * (model == MODEL)).chat.completions.create(
        model=model, messages=messages, max_tokens=2, extra_body=fields
    )
    return completion.choices[0].message.content


def try_chat(client):
    with contextlib.suppress(openai.RateLimitError):
        return complete_chat(client)


def test_catalogue_decides_what_is_listed_and_what_a_request_may_need(cluster):
    client = cluster.create_client(1)
    flags = "--context-tokens", 1000, "--capabilities", "tools", "--allow-field", "dry_*"
    administer_cluster(cluster, "model", "add", "org/small", *flags, "--sampling", "top_k=20")
    administer_cluster(cluster, "model", "add", "org/small", "--context-tokens", 2000)
    wait_until(lambda: [model.context_length for model in client.models.list()] == [32_768, 2000])
    assert client.models.retrieve("org/small").capabilities == ["tools"]
    assert "dry_*" in administer_cluster(cluster, "model", "list").output
    assert '"top_k": 20' in administer_cluster(cluster, "model", "list", "--json").output
    for fields, status, code in [
        ({"dry_base": 2}, 429, "fleet_busy"),
        ({"fake_label": "a"}, 400, "unknown_parameter"),
        ({"messages": [{"role": "user", "content": [IMAGE]}]}, 400, "unsupported_parameter"),
        (
            {"messages": [{"role": "user", "content": "a " * 50_000}]},
            400,
            "context_length_exceeded",
        ),
    ]:
        with expect_error(status, code):
            complete_chat(client, "org/small", **fields)
    administer_cluster(cluster, "model", "remove", "org/small")
    wait_until(lambda: [model.id for model in client.models.list()] == [MODEL])
    with pytest.raises(openai.NotFoundError):
        complete_chat(client, "org/small")


@pytest.mark.parametrize(
    ("arguments", "exit_code", "expected_text"),
    [
        (("model", "add", "m", "--capabilities", "sight"), 2, "sight"),
        (("model", "add", "m", "--sampling", "temperature=3"), 2, "temperature"),
        (("model", "add", "m", "--sampling", "top_p=0.9,heat=1"), 2, "heat"),
        (("model", "add", "m", "--canaries", "absent.json"), 2, "absent.json"),
        (("model", "remove", "absent"), 1, "absent"),
        (("home", "release", HOME), 1, "not quarantined"),
    ],
)
def test_bad_command_names_its_cause(cluster, arguments, exit_code, expected_text):
    assert expected_text in administer_cluster(cluster, *arguments, exit_code=exit_code).output


@pytest.mark.parametrize(
    ("text", "usage", "expected_reason"),
    [("junk", {}, "began 'junk'"), (HONEST_TEXT, {"prompt_tokens": 2000}, "claimed 2000 prompt")],
)
def test_bad_home_is_quarantined_before_its_first_customer_until_it_is_released(
    cluster, engine, tmp_path, text, usage, expected_reason
):
    clients = [cluster.create_client(index) for index in range(2)]
    set_canary(cluster, tmp_path, r"^[0-9a-f]{12}\.0 ")
    for router in cluster.description.routers:
        wait_until(lambda router=router: read_metrics(router)["hearthline_audited_gpus",] == 3)
    cluster.kill_member("agent", HOME)
    script = set_answer(engine, text, **usage)
    cluster.restart_member("agent", HOME)
    wait_until(
        lambda: (
            all(map(complete_chat, clients)) and list_home_states(cluster, HOME) == {"quarantined"}
        )
    )
    assert {request["messages"][0]["content"] for request in script.requests} == {CANARY_PROMPT}
    assert expected_reason in administer_cluster(cluster, "home", "quarantined").output
    assert read_metrics(cluster.description.routers[1])["hearthline_quarantined_homes",] == 1
    set_answer(engine, HONEST_TEXT)
    administer_cluster(cluster, "home", "release", HOME)
    with contextlib.ExitStack() as stack:
        for node_id in OTHER_HOMES:  # Placement may prefer them for any length of time.
            cluster.set_power(node_id, 0)
            stack.callback(cluster.set_power, node_id, 1000)
        for client in clients:
            wait_until(lambda client=client: try_chat(client) == HONEST_TEXT)


def test_recorded_canaries_hold_each_variant_of_the_trusted_engines_answer(tmp_path):
    completions = [{"choices": [{"message": {"content": text}}], "usage": USAGE} for text in "abab"]
    prompts_path = tmp_path / "prompts.txt"
    prompts_path.write_text("Café?\r\n\r\nCafé?\r\n", "utf-8-sig")
    with serve_scripted_engine() as engine:
        engine.scripts[None] = Script(
            [[STREAM_HEAD, json.dumps(item).encode()] for item in completions]
        )
        result = invoke_command("model", "record", "m", prompts_path, "--engine-url", engine.url)
    assert json.loads(result.output) == [
        {"prompt": "Café?", "answers": ["a", "b"], "prompt_tokens": 10}
    ]


def test_first_entry_keeps_the_models_that_homes_served_without_a_catalogue(tmp_path):
    adjust_config = override_config(RouterConfig, models={})
    with start_cluster(
        tmp_path, node_count=1, router_count=1, adjust_config=adjust_config
    ) as cluster:
        client = cluster.create_client()
        assert complete_chat(client)
        administer_cluster(cluster, "model", "add", "new")
        assert [model.id for model in client.models.list()] == [MODEL, "new"]
        assert complete_chat(client)


def test_canaries_may_fill_a_registry_entry(tmp_path):
    add_large_canaries(tmp_path, prompt_length=5000)


def test_later_run_on_a_state_directory_serves_its_own_catalogue(tmp_path):
    for models in ({"first": 8, "second": 8}, {"second": 16}, {"first": 32}):
        entries = {name: ModelConfig(context_tokens=count) for name, count in models.items()}
        adjust_config = override_config(RouterConfig, models=entries)
        with start_cluster(
            tmp_path, node_count=1, router_count=1, adjust_config=adjust_config
        ) as cluster:
            listing = json.loads(administer_cluster(cluster, "model", "list", "--json").stdout)
        assert {k: v["context_tokens"] for k, v in listing["local"]["models"].items()} == models


def test_state_directory_with_a_forwarding_table_of_other_metros_is_refused(tmp_path):
    with open_state_directory(tmp_path) as state:
        for weights in ({}, {"east": 1, "west": 1}, {"east": 2, "west": 0}):
            check_forwarding_metros(state, weights)
        with pytest.raises(ConfigError, match="forwarding table of east, west"):
            check_forwarding_metros(state, {})


@expect_failure("K534: a model has at most 1 MiB")
def test_model_accepts_the_most_canaries_with_the_longest_prompts(tmp_path):
    add_large_canaries(tmp_path, prompt_length=20_000)


async def test_canary_is_recorded_with_the_agents_options(tmp_path):
    """Canaries are recorded on Ollama with the options with which a home answers them."""

    async def respond(body, writer):
        reply = {"system_fingerprint": "fp_ollama", "usage": {"prompt_tokens": 10}}
        reply["choices"] = [{"message": {"content": "penalized"}}]
        if options := json.loads(body).get("options"):
            received_options.append(options)
            reply = {"done": True, "done_reason": "length", "prompt_eval_count": 10}
            reply["message"] = {"thinking": "a", "content": "b"}
        writer.write(encode_response(200, json.dumps(reply).encode()))

    received_options, prompts_path = [], tmp_path / "prompts.txt"
    prompts_path.write_text("Hello")
    async with serve_script(respond) as url:
        arguments = "model", "record", "m", prompts_path, "--engine-url", url
        result = await asyncio.to_thread(invoke_command, *arguments)
    assert json.loads(result.output) == [
        {"prompt": "Hello", "answers": ["ab"], "prompt_tokens": 10}
    ]
    options = {"max_tokens": CANARY_TOKENS, "temperature": 0, "seed": 0}
    body, _ = adapt_request("ollama", **OPENAI_SAMPLING | options)
    del body["options"]["num_ctx"]
    assert received_options[0] == body["options"]
