"""A cancelled request pays for its whole prompt, and never more than the completed request."""

import json

import pytest

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster
from tests.support.sdk import cancel_chat
from tests.support.waiting import wait_until

TEXT = "the cat sat far off and ate " * 100


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("cancels")
    with start_cluster(directory, node_count=1, router_count=1, has_accounts=True) as cluster:
        price = "input=1,cached_input=0.1,output=2"
        administer_cluster(cluster, "model", "add", MODEL, "--price", price)
        yield cluster


def build_messages(first_word):
    return [
        {"role": "user", "content": f"{first_word} {'x' * 2000}"},
        {"role": "assistant", "content": f"{TEXT}</think>"},
        {"role": "user", "content": TEXT},
    ]


def test_cancel_is_billed_by_the_tokenizer_and_keeps_its_cached_part(cluster):
    """K280 and K1266."""
    client, path = cluster.create_client(), cluster.state_directory / "usage.jsonl"

    def complete_request(messages):
        return client.chat.completions.create(model=MODEL, messages=messages, max_tokens=8).id

    def cancel_request(messages):
        fields = {"messages": messages, "stream": True, "extra_body": {"fake_output_tokens": 5000}}
        with client.chat.completions.create(model=MODEL, **fields) as stream:
            cancel_chat(client, request_id := next(stream).id)
            with pytest.raises(Exception, match="cancelled"):
                list(stream)
        return request_id

    def read_rows():
        administer_cluster(cluster, "usage", "export", path)
        return {row["request_id"]: row for row in map(json.loads, path.read_text().splitlines())}

    first, second = build_messages("one"), build_messages("two")
    ids = complete_request(first), complete_request(first), *map(cancel_request, (first, second))
    wait_until(lambda: read_rows().keys() >= set(ids))
    uncached, cached, cancelled_cached, cancelled_uncached = map(read_rows().get, ids)
    for row in cancelled_cached, cancelled_uncached:
        assert 0.95 * uncached["prompt_tokens"] <= row["prompt_tokens"] <= uncached["prompt_tokens"]
    assert cancelled_uncached["cached_tokens"] == 0
    assert cancelled_cached["cached_tokens"] >= cached["cached_tokens"] > 0
