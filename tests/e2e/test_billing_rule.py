"""A tenant pays for the prompt and what it received, and at most the router's own count."""

import json
import threading

import pytest
from tokenizers import Tokenizer, models, pre_tokenizers

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES, build_chunk_fields
from tests.support.cluster import start_cluster, use_mock_engine
from tests.support.operations import administer_cluster, fetch_overview
from tests.support.scripted_engine import RESET, build_stream, serve_scripted_engine
from tests.support.sdk import cancel_chat, read_until_error
from tests.support.waiting import wait_until

TOKEN = "word "
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,iVBORw0KGgo="}}


@pytest.fixture(scope="module")
def engine():
    with serve_scripted_engine() as engine:
        yield engine


@pytest.fixture(scope="module")
def cluster(engine, tmp_path_factory):
    directory, adjust_config = tmp_path_factory.mktemp("billing"), use_mock_engine(engine.url)
    with start_cluster(directory, node_count=1, adjust_config=adjust_config) as cluster:
        yield cluster


def build_reply(token_count, **usage):
    usage = {"prompt_tokens": 9, "completion_tokens": token_count} | usage
    tokens = [build_chunk_fields({"content": TOKEN})] * token_count
    return build_stream(*tokens, build_chunk_fields({}, "stop"), {"choices": [], "usage": usage})


def create_chat(client, script, **fields):
    fields = {"messages": MESSAGES, "extra_body": {"fake_label": script.label}} | fields
    return client.chat.completions.create(model=MODEL, **fields)


def read_first_tokens(client, engine, read_count):
    """Return the ID and the stream of 300 tokens, and the event that releases the unread ones."""
    reply, release = build_reply(300), threading.Event()
    reply.insert(1 + read_count, lambda: release.wait(20))
    stream, text = create_chat(client, engine.add_script(reply), stream=True), ""
    while text != TOKEN * read_count:
        chunk = next(stream)
        text += chunk.choices[0].delta.content or ""
    return chunk.id, stream, release


@pytest.fixture(scope="module")
def export_rows(cluster):
    path = cluster.state_directory / "usage.jsonl"

    def read_rows(request_id):
        administer_cluster(cluster, "usage", "export", path)
        rows = map(json.loads, path.read_text().splitlines())
        return [row for row in rows if row["request_id"] == request_id]

    def export_rows(request_id, row_count=1):
        wait_until(lambda: len(read_rows(request_id)) >= row_count)
        return read_rows(request_id)

    return export_rows


def sum_tokens(rows):
    return tuple(sum(row[name] for row in rows) for name in ("prompt_tokens", "completion_tokens"))


def test_cancelled_stream_pays_for_what_it_received(client, other_client, engine, export_rows):
    request_id, stream, release = read_first_tokens(client, engine, 255)
    cancel_chat(other_client, request_id)
    release.set()
    stream.close()
    (row,) = export_rows(request_id)
    assert (row["status"], row["completion_tokens"]) == ("request_cancelled", 255)
    assert row["prompt_tokens"] and row["gpu_ms"] and row["key_id"] and row["node_id"]


def test_closed_stream_pays_for_the_rest_only_when_fetched(cluster, client, engine, export_rows):
    request_id, stream, release = read_first_tokens(client, engine, 25)
    stream.close()
    wait_until(lambda: not fetch_overview(cluster, cluster.description.routers[0])["stream_count"])
    release.set()
    assert sum_tokens(export_rows(request_id)) == (9, 25)
    for _ in range(2):
        assert client.chat.completions.retrieve(request_id).usage.completion_tokens == 300
    assert sum_tokens(export_rows(request_id, 2)) == (9, 300)


def test_stream_that_we_broke_is_free_unless_fetched(cluster, client, engine, export_rows):
    is_read = threading.Event()
    script = engine.add_script([*build_reply(5)[:4], is_read.wait, RESET], build_reply(40))
    stream = create_chat(client, script, stream=True)
    request_id = next(stream).id
    is_read.set()
    assert read_until_error(stream)[1].code == "attempt_abandoned"
    wait_until(lambda: "completed" in administer_cluster(cluster, "inspect", request_id).stdout)
    export_rows(create_chat(client, engine.add_script(build_reply(1))).id)
    assert export_rows(request_id, 0) == []
    client.chat.completions.retrieve(request_id)
    assert sum_tokens(export_rows(request_id)) == (9, 40)


def test_usage_of_the_reply_equals_the_record(client, engine, export_rows):
    images = {"messages": [{"role": "user", "content": [IMAGE] * 5}]}
    cases = [
        ({"max_tokens": 20}, {"prompt_tokens": 2000, "completion_tokens": 200}, None),
        ({}, {"prompt_tokens": 10**7, "completion_tokens": 10**7}, None),
        (images, {"prompt_tokens": 2900}, (2900, 20)),
        ({}, {"prompt_tokens": 40, "completion_tokens": 21}, (40, 21)),
    ]
    completions = [
        create_chat(client, engine.add_script(build_reply(20, **claims)), **fields)
        for fields, claims, _ in cases
    ]
    for completion, (*_, expected_counts) in zip(completions, cases, strict=True):
        (row,), usage = export_rows(completion.id), completion.usage
        assert (usage.prompt_tokens, usage.completion_tokens) == sum_tokens([row])
        assert row["is_estimated"] == (expected_counts is None)
        assert sum_tokens([row]) == expected_counts or usage.total_tokens < 60


def test_inflated_counts_are_billed_only_up_to_the_routers_own(
    cluster, client, engine, export_rows, tmp_path
):
    def bill_claim(**claims):
        reply = build_reply(100, prompt_tokens=1000, **claims)
        (row,) = export_rows(create_chat(client, engine.add_script(reply)).id)
        assert row["is_estimated"]
        return sum_tokens([row])

    unsent_reasoning = {"completion_tokens_details": {"reasoning_tokens": 600}}
    assert bill_claim(completion_tokens=700, **unsent_reasoning) == (54, 142)
    tokenizer = Tokenizer(models.WordLevel({"word": 0}, unk_token="word"))
    tokenizer.pre_tokenizer = pre_tokenizers.Whitespace()
    tokenizer.save(str(path := tmp_path / "tokenizer.json"))
    administer_cluster(cluster, "model", "add", MODEL, "--tokenizer", path)
    wait_until(lambda: bill_claim(completion_tokens=110) == (54, 101))
