"""`prompt_cache_options.prewarm` fills a cache, returns no output, and bills only the prompt."""

import json
import uuid

import pytest

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster
from tests.support.waiting import wait_until

PREWARM = {"prompt_cache_options": {"prewarm": True}}
HEADERS = {"Hearthline-Deadline-Ms": "60000"}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """One home, because a search passes over a cache's holder if CPU load delays its reply."""
    with start_cluster(tmp_path_factory.mktemp("prewarm"), node_count=1) as cluster:
        yield cluster


def build_messages(document, question):
    return [{"role": "system", "content": document}, {"role": "user", "content": question}]


def export_usage(cluster, request_id):
    administer_cluster(cluster, "usage", "export", path := cluster.state_directory / "usage.jsonl")
    rows = map(json.loads, path.read_text().splitlines())
    return [row for row in rows if row["request_id"] == request_id]


@pytest.mark.parametrize("is_streamed", [False, True])
def test_prewarmed_prompt_is_cached_and_billed_without_output(cluster, client, is_streamed):
    document = uuid.uuid4().hex + " tide" * 1600
    fields = {"model": MODEL, "input": build_messages(document, "."), "extra_headers": HEADERS}
    response = client.responses.create(**fields, **PREWARM, stream=is_streamed)
    if is_streamed:
        _, last_event = response
        response = last_event.response
    assert (response.status, response.output, response.usage.output_tokens) == ("completed", [], 0)
    answer = client.responses.create(
        **fields | {"input": build_messages(document, "Why?")}, max_output_tokens=2
    )
    assert answer.usage.input_tokens_details.cached_tokens > 1800
    (row,) = wait_until(lambda: export_usage(cluster, response.id))
    assert (row["prompt_tokens"], row["completion_tokens"]) == (response.usage.input_tokens, 0)
    assert row["prompt_tokens"] > 2000


def test_prewarm_of_a_chat_completion_is_an_empty_message(client):
    fields = {"model": MODEL, "messages": build_messages("a", "b"), "extra_body": PREWARM}
    (chunk,) = client.chat.completions.create(**fields, stream=True, extra_headers=HEADERS)
    completion = client.chat.completions.retrieve(chunk.id)
    assert (completion.choices[0].message.content, completion.usage.completion_tokens) == ("", 0)
