"""A stock SDK's stream through the death of its router, and of the standby itself."""

import contextlib
import itertools
import json
import signal
from pathlib import Path

import openai
import psutil
import pytest
from msgspec.structs import replace

from hearthline.testbed.cluster.local import DEFAULT_SCENARIO
from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    build_response_request,
    join_text,
    resume_chat,
)
from tests.support.waiting import wait_until

STANDBY_ID = "local-standby-0"
TOKEN_COUNT = 250
SCENARIO = replace(DEFAULT_SCENARIO, standby=True)


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("standby")
    with start_cluster(directory, node_count=2, scenario=SCENARIO) as cluster:
        yield cluster


@pytest.fixture
def cluster(shared_cluster):
    for router in shared_cluster.description.routers:
        shared_cluster.restart_member("router", router.id)
    shared_cluster.wait_until_ready()
    wait_for_standby(shared_cluster)
    return shared_cluster


def wait_for_standby(cluster, router_count=None):
    descriptors = Path(f"/proc/{cluster.find_standby_process(STANDBY_ID).pid}/fd")

    def count_tables():
        with contextlib.suppress(FileNotFoundError):
            return sum("standby-table" in str(each.readlink()) for each in descriptors.iterdir())

    wait_until(lambda: count_tables() == (router_count or len(cluster.description.routers)))


def kill_router(cluster, index=0):
    cluster.kill_member("router", cluster.description.routers[index].id)


def start_chat(client, token_count=TOKEN_COUNT, **fields):
    stream = client.chat.completions.create(
        **build_chat_request(token_count, **fields), stream=True
    )
    return [next(stream), next(stream)], stream


def read_usage(cluster, path, request_id):
    administer_cluster(cluster, "usage", "export", path, "--keep")
    rows = map(json.loads, path.read_text().splitlines())
    return [row for row in rows if row["request_id"] == request_id]


def test_every_kind_of_stream_continues_and_is_billed_once(cluster, tmp_path):
    with cluster.create_client() as client:
        chunks, chat = start_chat(client, stream_options={"include_usage": True})
        by_id = resume_chat(client, chunks[0].id, attempt=1, starting_after=0)
        helper_chunks, helper_chat = start_chat(
            client, extra_headers={"x-stainless-helper-method": "stream"}
        )
        response = client.responses.create(**build_response_request(TOKEN_COUNT), stream=True)
        events = list(itertools.islice(response, 6))
        kill_router(cluster)
        chunks += chat
        events += response
        assert_single_run(join_text(chunks), TOKEN_COUNT)
        assert_single_run(join_text([chunks[0], *by_id]), TOKEN_COUNT)
        assert_single_run(join_text([*helper_chunks, *helper_chat]), TOKEN_COUNT)
    assert chunks[-1].usage.completion_tokens == TOKEN_COUNT
    assert [event.sequence_number for event in events] == list(range(len(events)))
    deltas = (event.delta for event in events if event.type == "response.output_text.delta")
    assert_single_run("".join(deltas), TOKEN_COUNT)
    for request_id in (chunks[0].id, events[0].response.id):
        rows = wait_until(lambda i=request_id: read_usage(cluster, tmp_path / "usage.jsonl", i))
        assert [(row["status"], row["completion_tokens"]) for row in rows] == [
            ("completed", TOKEN_COUNT)
        ]


def test_stream_of_a_machine_without_another_router_continues_from_another_machine(tmp_path):
    """K1561."""
    scenario = replace(SCENARIO, metros=(replace(SCENARIO.metros[0], routers=3, sites=3),))
    with start_cluster(tmp_path / "state", node_count=1, scenario=scenario) as cluster:
        wait_for_standby(cluster, router_count=1)
        with cluster.create_client() as client:
            chunks, stream = start_chat(client)
            kill_router(cluster)
            assert_single_run(join_text([*chunks, *stream]), TOKEN_COUNT)


def test_stream_outlasts_a_stop_without_a_drain(cluster):
    process = cluster.find_router_process(cluster.description.routers[0].id)
    with cluster.create_client() as client:
        chunks, stream = start_chat(client, 2 * TOKEN_COUNT)
        process.send_signal(signal.SIGINT)
        assert_single_run(join_text([*chunks, *stream]), 2 * TOKEN_COUNT)
    cluster.wait_for_exit(process, 30)


def test_stream_of_a_revoked_key_continues(cluster):
    """K1214."""
    administer_cluster(cluster, "tenant", "create", "rotated")
    api_key = administer_cluster(cluster, "key", "create", "rotated").stdout.strip()
    with cluster.create_client() as default_client:
        client = default_client.with_options(api_key=api_key)
        chunks, stream = start_chat(client, 2 * TOKEN_COUNT)
        administer_cluster(cluster, "key", "rotate", "rotated")
        with pytest.raises(openai.AuthenticationError):
            client.models.list(extra_headers={"x-hearthline-standby": "guess"})
        kill_router(cluster)
        assert_single_run(join_text([*chunks, *stream]), 2 * TOKEN_COUNT)


def test_stream_outlasts_a_second_death_and_waits_for_a_restart(cluster):
    with cluster.create_client() as client:
        chunks, stream = start_chat(client, 2 * TOKEN_COUNT)
        kill_router(cluster, 0)
        chunks += itertools.islice(stream, 25)
        kill_router(cluster, 1)
        cluster.restart_member("router", cluster.description.routers[0].id)
        assert_single_run(join_text([*chunks, *stream]), 2 * TOKEN_COUNT)


def test_stream_whose_home_dies_too_fails_instead_of_continuing_another_attempt(cluster):
    with cluster.create_client() as client:
        chunks, stream = start_chat(client, 4 * TOKEN_COUNT)
        (node,) = wait_until(lambda: len(nodes := cluster.find_active_nodes()) == 1 and nodes)
        cluster.pause_member("router", cluster.description.routers[0].id)
        cluster.kill_member("agent", node.id)
        cluster.restart_member("agent", node.id)
        kill_router(cluster)
        with pytest.raises(openai.APIError) as raised:
            for chunk in stream:
                chunks.append(chunk)
    assert raised.value.code in ("attempt_abandoned", "router_draining")
    text = join_text(chunks)
    assert_single_run(text, text.count(" "))


def test_paused_or_dead_standby_delays_and_cuts_nothing(cluster):
    with cluster.create_client() as client:
        chunks, stream = start_chat(client)
        cluster.pause_member("standby", STANDBY_ID)
        new_chunks, new_stream = start_chat(client, 20, extra_headers={"Connection": "close"})
        assert_single_run(join_text([*new_chunks, *new_stream]), 20)
        cluster.kill_member("standby", STANDBY_ID)
        assert_single_run(join_text([*chunks, *stream]), TOKEN_COUNT)
    cluster.restart_member("standby", STANDBY_ID)


def test_new_standby_protects_the_streams_that_are_open(cluster):
    with cluster.create_client() as client:
        cluster.kill_member("standby", STANDBY_ID)
        chunks, stream = start_chat(client, 3 * TOKEN_COUNT)
        cluster.restart_member("standby", STANDBY_ID)
        process = psutil.Process(cluster.find_standby_process(STANDBY_ID).pid)
        wait_until(lambda: process.net_connections("tcp"))
        kill_router(cluster)
        assert_single_run(join_text([*chunks, *stream]), 3 * TOKEN_COUNT)


def test_standby_holds_no_socket_of_a_client_that_has_left(cluster):
    process = psutil.Process(cluster.find_standby_process(STANDBY_ID).pid)
    with contextlib.ExitStack() as stack:
        for _ in range(5):
            stack.enter_context(start_chat(stack.enter_context(cluster.create_client()))[1])
        wait_until(lambda: len(process.net_connections("tcp")) == 5)
    wait_until(lambda: not process.net_connections("tcp"))
