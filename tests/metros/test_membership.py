"""Routers and metros come and go on real processes, while every home keeps running."""

import os
import signal
import tomllib
from http import HTTPStatus

import msgspec
import openai
import psutil
import pytest
import tomli_w

from hearthline.node.config import NodeConfig
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO
from hearthline.testbed.scenario import Metro
from tests.support.cluster import RunningCluster, start_cluster
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    fetch_text,
    join_text,
    resume_chat,
)
from tests.support.waiting import wait_until

METROS = (Metro("denver", nodes=1, routers=2), Metro("austin", nodes=1, routers=1))
DENVER_0, DENVER_1, AUSTIN = range(3)


def keep_first_router(member_id, config):
    """A home knows of one router, so it can learn of another only from that one."""
    if isinstance(config, NodeConfig):
        return msgspec.structs.replace(config, routers=config.routers[:1])
    return config


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = msgspec.structs.replace(DEFAULT_SCENARIO, metros=METROS)
    directory = tmp_path_factory.mktemp("metros")
    with start_cluster(directory, scenario=scenario, adjust_config=keep_first_router) as running:
        agents = [psutil.Process(node.pid) for node in running.description.nodes]
        yield running
        assert all(agent.status() != psutil.STATUS_ZOMBIE for agent in agents)


def create_chat(cluster: RunningCluster, router_index: int, token_count: int = 5, **fields):
    request = build_chat_request(token_count, **fields)
    return cluster.create_client(router_index).chat.completions.create(**request)


def get_chat_status(cluster: RunningCluster, router_index: int) -> int | None:
    """Return the HTTP status of a new request, or None without a response."""
    try:
        create_chat(cluster, router_index)
    except openai.APIError as error:
        return getattr(error, "status_code", None)
    return HTTPStatus.OK


def can_fetch(cluster: RunningCluster, router_index: int, request_id: str) -> bool:
    try:
        return bool(cluster.create_client(router_index).chat.completions.retrieve(request_id))
    except openai.InternalServerError as error:
        assert error.code == "metro_unavailable"
        return False


def replace_metros(cluster: RunningCluster, router_index: int, metros: list[dict]) -> list[dict]:
    """Rewrite and reload the router's `metros`, and return the previous ones."""
    router = cluster.description.routers[router_index]
    path = cluster.state_directory / router.id / "router.toml"
    config = tomllib.loads(path.read_text())
    path.write_text(tomli_w.dumps(config | {"metros": metros}))
    os.kill(router.pid, signal.SIGHUP)
    return config["metros"]


def test_any_router_answers_for_any_id(cluster):
    clients = [cluster.create_client(index) for index in (DENVER_0, DENVER_1, AUSTIN)]
    with create_chat(cluster, DENVER_0, 100, stream=True) as stream:
        first_chunk = next(stream)
        replays = [resume_chat(client, first_chunk.id) for client in clients]
        text = join_text([first_chunk, *stream])
    assert_single_run(text, 100)
    assert [join_text(replay) for replay in replays] == [text] * 3
    assert [fetch_text(client, first_chunk.id) for client in clients] == [text] * 3


def test_home_finds_a_router_that_joins(cluster):
    cluster.kill_member("router", "denver-router-1")
    assert create_chat(cluster, DENVER_0).choices[0].message.content
    cluster.restart_member("router", "denver-router-1")
    cluster.wait_until_ready()
    assert create_chat(cluster, DENVER_1).choices[0].message.content


def test_metro_is_removed_and_added_by_sighup(cluster):
    request_id = create_chat(cluster, AUSTIN).id
    metros = [replace_metros(cluster, index, []) for index in (DENVER_0, DENVER_1)]
    for index in (DENVER_0, DENVER_1):
        wait_until(lambda index=index: not can_fetch(cluster, index, request_id))

    # A home keeps an open link, but does not dial a removed metro again.
    cluster.set_power("austin-node-0", 0)
    cluster.kill_member("router", "austin-router-0")
    cluster.restart_member("router", "austin-router-0")
    wait_until(lambda: get_chat_status(cluster, AUSTIN) == HTTPStatus.TOO_MANY_REQUESTS)

    for index, previous in zip((DENVER_0, DENVER_1), metros, strict=True):
        replace_metros(cluster, index, previous)
    wait_until(lambda: get_chat_status(cluster, AUSTIN) == HTTPStatus.OK)
    wait_until(lambda: can_fetch(cluster, DENVER_0, request_id))
