"""A stock SDK uses one entry, whose router forwards to two metros of real processes."""

import json
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest
from msgspec.structs import replace

from hearthline.protocol.request_ids import parse_metro
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Metro
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    build_response_request,
    cancel_chat,
    expect_error,
    fetch_text,
    join_text,
)
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    metros = (Metro(name="entry", nodes=0), *TWO_METROS.metros)
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    with start_cluster(tmp_path_factory.mktemp("one-url"), scenario=scenario) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


def send_chat(client, text, *later_messages, key=None):
    messages = [{"role": "user", "content": text}, *later_messages]
    headers = {"Idempotency-Key": key} if key else {}
    request = build_chat_request(2) | {"messages": messages}
    return client.chat.completions.create(**request, extra_headers=headers).id


def export_usage(cluster, path, request_id):
    administer_cluster(cluster, "usage", "export", path, "--keep")
    records = map(json.loads, path.read_text().splitlines())
    return [record for record in records if record["request_id"] == request_id]


def test_conversations_spread_over_the_metros_and_stay_there(client):
    follow_up = [{"role": "assistant", "content": "Yes"}, {"role": "user", "content": "Why?"}]

    def list_owners(*later_messages):
        return [parse_metro(send_chat(client, f"Topic {i}", *later_messages)) for i in range(8)]

    # The entry learns that a new metro is ready with its next poll.
    wait_until(lambda: set(list_owners()) == {"east", "west"})
    assert list_owners(*follow_up) == list_owners()


def test_stream_and_background_response_complete(client):
    chunks = list(client.chat.completions.create(**build_chat_request(30), stream=True))
    assert_single_run(join_text(chunks), 30)
    assert fetch_text(client, chunks[0].id) == join_text(chunks)
    response = client.responses.create(**build_response_request(), background=True)
    wait_until(lambda: client.responses.retrieve(response.id).status == "completed")


def test_cancel_and_disconnect_reach_the_owner_and_limit_the_bill(cluster, client, tmp_path):
    with client.chat.completions.create(**build_chat_request(2000), stream=True) as stream:
        cancel_chat(client, next(stream).id)
        wait_until(lambda: not cluster.find_active_nodes(), timeout_s=5)
    with client.chat.completions.create(**build_chat_request(200), stream=True) as stream:
        request_id = next(stream).id
    wait_until(lambda: export_usage(cluster, tmp_path / "usage.jsonl", request_id))
    (record,) = export_usage(cluster, tmp_path / "usage.jsonl", request_id)
    assert 0 < record["completion_tokens"] < 100


def test_repeat_attaches_although_its_parent_is_deleted(client):
    parent = client.responses.create(**build_response_request())
    request = build_response_request() | {"previous_response_id": parent.id}
    first = client.responses.create(**request, extra_headers={"Idempotency-Key": "turn"})
    client.responses.delete(parent.id)
    repeat = client.responses.create(**request, extra_headers={"Idempotency-Key": "turn"})
    assert (repeat.id, repeat.output_text) == (first.id, first.output_text)
    with expect_error(400, "previous_response_not_found"):
        client.responses.create(**request, extra_headers={"Idempotency-Key": "new"})


def test_keyed_turn_whose_parent_is_in_an_unknown_metro_gets_a_final_error(client):
    parent_id = client.responses.create(**build_response_request()).id
    parent_id = parent_id.replace(f"_{parse_metro(parent_id)}_", "_gone_")
    request = build_response_request() | {"previous_response_id": parent_id}
    with expect_error(400, "previous_response_not_found"):
        client.responses.create(**request, extra_headers={"Idempotency-Key": "gone"})


def test_repeat_attaches_although_the_catalogue_now_refuses_it(cluster, client):
    def send_long_chat(key):
        return send_chat(client, "word " * 500, key=key)

    def is_refused():
        try:
            send_long_chat(None)
        except openai.BadRequestError:
            return True

    first_id = send_long_chat("long")
    administer_cluster(cluster, "model", "add", MODEL, "--context-tokens", 100)
    wait_until(is_refused)
    assert send_long_chat("long") == first_id
    with expect_error(400, "context_length_exceeded"):
        send_long_chat("other")


def test_key_that_is_reused_with_another_first_message_is_refused(client):
    send_chat(client, "First", key="reused")
    for index in range(6):
        with expect_error(422, "idempotency_key_reused"):
            send_chat(client, f"Topic {index}", key="reused")


def test_concurrent_commands_all_take_effect(cluster):
    def set_metro(tenant, metro):
        arguments = "forwarding", "set", "--tenant", f"{tenant}={metro}", "--state-dir"
        subprocess.run(
            [sys.executable, "-m", "hearthline", *arguments, cluster.state_directory], check=True
        )

    tenants = [f"fixed-{index}" for index in range(8)]
    with ThreadPoolExecutor(len(tenants)) as threads:
        list(threads.map(set_metro, tenants, ["west"] * len(tenants)))
    assert set(tenants) <= set(administer_cluster(cluster, "forwarding", "show").stdout.split())


def test_keys_keep_their_request_when_the_operator_moves_all_weight(cluster, client):
    def send_all():
        return [send_chat(client, f"Keyed {index}", key=str(index)) for index in range(6)]

    first_ids = send_all()
    assert set(map(parse_metro, first_ids)) == {"east", "west"}
    administer_cluster(cluster, "forwarding", "set", "east=0")
    assert send_all() == first_ids
    assert {parse_metro(send_chat(client, f"Topic {index}")) for index in range(6)} == {"west"}

    cluster.kill_member("router", "east-router-0")
    with expect_error(503, "metro_unavailable"):
        send_all()
    assert parse_metro(send_chat(client, "Keyed", key="beside the outage")) == "west"
    administer_cluster(cluster, "forwarding", "set", "--lost", "east", exit_code=1)
    for index, first_id in enumerate(first_ids):
        if parse_metro(first_id) == "west":
            assert send_chat(client, f"Keyed {index}", key=str(index)) == first_id
            continue
        with expect_error(410, "request_expired"):
            send_chat(client, f"Keyed {index}", key=str(index))


def test_metro_is_not_settled_while_it_stores_requests_or_has_fixed_tenants(tmp_path):
    def get_state():
        lines = administer_cluster(cluster, "forwarding", "show").stdout.splitlines()
        return next(line for line in lines if line.startswith("east"))

    with start_cluster(tmp_path, scenario=TWO_METROS) as cluster, cluster.create_client() as client:
        assert parse_metro(client.responses.create(**build_response_request()).id) == "east"
        administer_cluster(cluster, "forwarding", "set", "west=1", "--tenant", "acme=east")
        wait_until(lambda: "earlier keys" not in get_state())
        assert "has fixed tenants" in get_state()
        administer_cluster(cluster, "forwarding", "set", "--tenant", "acme=")
        wait_until(lambda: "earlier keys" not in get_state())
        assert "has requests" in get_state()
        time.sleep(4)  # The registry's next pull tells west that east has settled.
        administer_cluster(cluster, "forwarding", "set", "west=2", "--metro", "west")
        assert "settled" not in get_state()


@pytest.mark.parametrize(
    ("argument", "cause"), [("wset=1", "unknown"), ("west=x", "weights"), ("west", "NAME=VALUE")]
)
def test_bad_weight_is_refused(cluster, argument, cause):
    assert cause in administer_cluster(cluster, "forwarding", "set", argument, exit_code=2).stderr
