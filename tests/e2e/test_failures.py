"""What customers see when a home loses power or a router stops."""

import asyncio
import contextlib
import os
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import agents
import openai
import pytest

from hearthline.client import AsyncResumingHttpClient, Client, Reconnect, Restart
from hearthline.router.config import RouterConfig
from tests.support.cluster import override_config
from tests.support.sdk import (
    MOVING_TOKEN_COUNT,
    assert_single_run,
    build_chat_request,
    build_response_request,
    expect_error,
    fetch_text,
    join_text,
    read_until_error,
    resume_chat,
)
from tests.support.waiting import wait_until

EXAMPLE_PATH = Path(__file__).parents[2] / "examples" / "chat.py"


@pytest.fixture
def wrapper(cluster):
    base_urls = [f"{router.url}/v1" for router in cluster.description.routers]
    with Client(base_urls, cluster.description.api_keys[0]) as wrapper:
        yield wrapper


@pytest.fixture
def first_router(cluster):
    """The router of `client` and `wrapper`, restarted after the test has stopped it."""
    router = cluster.description.routers[0]
    yield router
    cluster.kill_member("router", router.id)
    cluster.restart_member("router", router.id)
    cluster.wait_until_ready()


@contextlib.contextmanager
def cut_all_power(cluster):
    for node in cluster.description.nodes:
        cluster.set_power(node.id, 0)
    try:
        yield
    finally:
        for node in cluster.description.nodes:
            cluster.set_power(node.id, node.full_draw_watts)


def is_draining(client):
    try:
        client.get(str(client.base_url.join("/readyz")), cast_to=object)
    except openai.InternalServerError:
        return True
    return False


def test_reclaim_restarts_streams_and_no_resume_splices(cluster, client, other_client, wrapper):
    # The SDK builds its types on first use, which on a busy machine can outlast the answers below.
    list(client.responses.create(**build_response_request(), stream=True))
    list(client.chat.completions.create(**build_chat_request(), stream=True))
    request = build_chat_request(MOVING_TOKEN_COUNT)
    chat_stream = client.chat.completions.create(**request, stream=True)
    chat_head = next(chat_stream)
    response_stream = client.responses.create(
        **build_response_request(MOVING_TOKEN_COUNT), stream=True
    )
    response_id = next(response_stream).response.id
    assert next(response_stream).type == "response.output_item.added"
    wrapper_stream = wrapper.stream_chat(**request)
    wrapper_id = next(wrapper_stream).id

    with cut_all_power(cluster):
        for stream, request_id in ((chat_stream, chat_head.id), (response_stream, response_id)):
            _, error = read_until_error(stream)
            expected = {"request_id": request_id, "attempt": 1, "next_attempt": 2}
            assert error.code == "attempt_abandoned"
            assert error.body.items() >= expected.items()
        # If the power returned first, a home whose lease ends later would keep this stream.
        assert Restart(wrapper_id, 2) in wrapper_stream
        second_attempt = resume_chat(other_client, chat_head.id, attempt=2)

    second_text = join_text(second_attempt)
    assert_single_run(second_text, MOVING_TOKEN_COUNT)
    assert not second_text.startswith(join_text([chat_head]))
    assert fetch_text(client, chat_head.id) == fetch_text(other_client, chat_head.id) == second_text
    for resume in (
        lambda: resume_chat(other_client, chat_head.id, starting_after=0),
        lambda: resume_chat(other_client, chat_head.id, attempt=1, starting_after=0),
        lambda: other_client.responses.retrieve(response_id, stream=True, starting_after=3),
    ):
        with expect_error(409, "attempt_abandoned") as raised:
            resume()
        assert raised.value.body["next_attempt"] == 2
    with other_client.responses.stream(
        response_id=response_id, extra_query={"attempt": 2}
    ) as stream:
        assert_single_run(stream.get_final_response().output_text, MOVING_TOKEN_COUNT)
    assert_single_run(join_text(list(wrapper_stream)), MOVING_TOKEN_COUNT)


def test_streams_continue_after_their_router_is_killed(
    cluster, client, other_client, wrapper, first_router
):
    request = build_chat_request(150)
    stream = client.chat.completions.create(**request, stream=True)
    wrapper_stream = wrapper.stream_chat(**request)
    chunks, events = [next(stream)], [next(wrapper_stream)]
    cluster.kill_member("router", first_router.id)

    unread_chunks, error = read_until_error(stream)
    assert isinstance(error, openai.APIConnectionError)
    chunks += unread_chunks
    chunks += resume_chat(other_client, chunks[0].id, attempt=1, starting_after=len(chunks) - 1)
    assert_single_run(join_text(chunks), 150)
    events += wrapper_stream
    events.remove(Reconnect(events[0].id, f"{cluster.description.routers[1].url}/v1"))
    assert_single_run(join_text(events), 150)


def test_blocking_call_of_the_wrapper_survives_a_router_kill(cluster, wrapper, first_router):
    with ThreadPoolExecutor() as pool:
        call = pool.submit(wrapper.complete_chat, **build_chat_request(150))
        wait_until(cluster.find_active_nodes)
        cluster.kill_member("router", first_router.id)
        completion = call.result()
    assert_single_run(completion.choices[0].message.content, 150)
    assert completion.hearthline == {"attempt": 1}


async def test_agent_framework_does_not_notice_a_router_kill(cluster, first_router):
    base_urls = [f"{router.url}/v1" for router in cluster.description.routers]
    api_key, http_client = cluster.description.api_keys[0], AsyncResumingHttpClient(base_urls)
    agents.set_tracing_disabled(True)
    async with openai.AsyncOpenAI(
        base_url=base_urls[0], api_key=api_key, http_client=http_client
    ) as sdk:
        agent = agents.Agent(
            "writer",
            model=agents.OpenAIResponsesModel(cluster.description.model, sdk),
            model_settings=agents.ModelSettings(extra_body={"fake_output_tokens": 150}),
        )
        result, deltas = agents.Runner.run_streamed(agent, "Hello"), []
        async for event in result.stream_events():
            if event.type == "raw_response_event" and event.data.type.endswith("text.delta"):
                deltas.append(event.data.delta)
                if len(deltas) == 1:
                    await asyncio.to_thread(cluster.kill_member, "router", first_router.id)
    assert_single_run(result.final_output, 150)
    assert "".join(deltas) == result.final_output


def test_sigterm_drains_without_cutting_a_stream(client, other_client, first_router):
    stream = client.chat.completions.create(**build_chat_request(1100, stream=True))
    chunks = [next(stream)]
    os.kill(first_router.pid, signal.SIGTERM)
    wait_until(lambda: is_draining(client))
    assert client.chat.completions.create(**build_chat_request()).choices
    with expect_error(503, "router_draining"):
        wait_until(lambda: not client.chat.completions.create(**build_chat_request(20)))
    chunks += stream
    assert_single_run(join_text(chunks), 1100)
    assert fetch_text(other_client, chunks[0].id) == join_text(chunks)


def test_stream_that_outlasts_the_drain_gets_an_error_frame_and_resumes(create_cluster):
    adjust_config = override_config(RouterConfig, drain_timeout_s=0.2)
    cluster = create_cluster(node_count=1, adjust_config=adjust_config)
    with cluster.create_client(0) as client, cluster.create_client(1) as other_client:
        stream = client.chat.completions.create(**build_chat_request(200, stream=True))
        os.kill(cluster.description.routers[0].pid, signal.SIGTERM)
        chunks, error = read_until_error(stream)
        assert (error.code, error.body["is_transient"]) == ("router_draining", True)
        request_id = error.body["request_id"]
        chunks += resume_chat(other_client, request_id, attempt=1, starting_after=len(chunks) - 1)
    assert_single_run(join_text(chunks), 200)


def test_chat_example_shows_a_restart_and_a_reconnection(create_cluster):
    cluster = create_cluster(node_count=2)
    command = [sys.executable, EXAMPLE_PATH, "--state-dir", cluster.state_directory, "--faults"]
    output = subprocess.run(command, input="Hello\n", text=True, stdout=subprocess.PIPE)
    assert output.returncode == 0
    _, _, second_attempt = output.stdout.partition("attempt 2 replaces the text above]")
    assert "the same answer continues" in second_attempt
    lines = [line for line in second_attempt.splitlines() if not line.startswith(("[", ">"))]
    assert_single_run("".join(lines), MOVING_TOKEN_COUNT)
