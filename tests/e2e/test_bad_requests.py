"""A request that engines refuse or crash on fails alone, through real agents and routers."""

import contextlib
import socket
import threading
import time

import pytest

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES, build_chunk_fields
from tests.support.cluster import start_cluster, use_mock_engine
from tests.support.operations import fetch_overview
from tests.support.scripted_engine import (
    RESET,
    build_error_reply,
    build_stream,
    serve_scripted_engine,
)
from tests.support.sdk import expect_error, fetch_text, read_until_error
from tests.support.waiting import wait_until

ANSWER = build_stream(build_chunk_fields({"content": "Hi"}), build_chunk_fields({}, "stop"))
RESTART_S = 0.5


@pytest.fixture(scope="module")
def engines():
    """They share their scripts."""
    with contextlib.ExitStack() as stack:
        engines = [stack.enter_context(serve_scripted_engine()) for _ in range(3)]
        for engine in engines:
            engine.scripts = engines[0].scripts
        yield engines


@pytest.fixture(scope="module")
def cluster(engines, tmp_path_factory):
    def adjust_config(member_id, config):
        for index, engine in enumerate(engines):
            config = use_mock_engine(engine.url, f"local-node-{index}")(member_id, config)
        return config

    directory = tmp_path_factory.mktemp("bad")
    with start_cluster(directory, node_count=len(engines), adjust_config=adjust_config) as cluster:
        yield cluster


def create_chat(client, script, **fields):
    extra_body = {"fake_label": script.label}
    return client.chat.completions.create(
        model=MODEL, messages=MESSAGES, extra_body=extra_body, **fields
    )


def are_all_homes_usable(cluster):
    overviews = (fetch_overview(cluster, router) for router in cluster.description.routers)
    return all(home["allowed_slots"] for overview in overviews for home in overview["homes"])


def test_refusal_of_one_engine_is_overruled_and_that_of_two_is_final(cluster, client, engines):
    refusal = build_error_reply(400, {"message": "the template needs a user message"})
    completion = create_chat(client, engines[0].add_script(refusal, ANSWER))
    assert completion.choices[0].message.content == "Hi"
    for _ in range(10):
        with expect_error(400, "invalid_request") as raised:
            create_chat(client, engines[0].add_script(refusal))
        assert "the template needs a user message" in raised.value.message
    assert are_all_homes_usable(cluster)


def test_crashing_requests_reach_two_engines_until_every_router_refuses_them(cluster, engines):
    has_crashed = threading.Event()

    def fail_health_checks():
        restart_at = time.monotonic() + RESTART_S
        for engine in engines:
            engine.verify_request = lambda connection, _: (
                time.monotonic() > restart_at or connection.recv(3, socket.MSG_PEEK) != b"GET"
            )
        has_crashed.set()

    with cluster.create_client(0, 0) as client, cluster.create_client(1, 1) as other_client:
        script = engines[0].add_script([*ANSWER[:2], has_crashed.wait, RESET], ANSWER)
        stream = create_chat(other_client, script, stream=True)
        request_id = next(stream).id
        for _ in range(3):
            script = engines[0].add_script([fail_health_checks, RESET])
            with expect_error(400, "engine_crashed"):
                create_chat(client, script)
            assert len(script.requests) == 2
            wait_until(lambda: are_all_homes_usable(cluster))
        assert read_until_error(stream)[1].code == "attempt_abandoned"
        assert fetch_text(other_client, request_id) == "Hi"
        assert create_chat(other_client, engines[0].add_script(ANSWER)).choices
    for router_index in range(2):
        with (
            cluster.create_client(router_index) as client,
            expect_error(429, "crash_limit_exceeded"),
        ):
            create_chat(client, engines[0].add_script(ANSWER))
