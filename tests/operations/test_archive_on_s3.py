"""The stock SDK reads a real S3 server's archive after the loss of the whole journal."""

import asyncio
import json

import openai
import pytest
from msgspec.structs import replace

from hearthline.objects.s3 import S3ObjectStore
from hearthline.router.config import RouterConfig
from tests.support.operations import administer_cluster
from tests.support.s3 import run_s3_proxy, run_s3_server
from tests.support.sdk import MODEL, build_chat_request
from tests.support.waiting import wait_until


def retry_call(call, *arguments, **options):
    """Repeat `call` after each 503 or 429, like a client without a limit on its retries."""

    def try_call():
        try:
            return [call(*arguments, **options)]
        except (openai.InternalServerError, openai.RateLimitError):
            return None

    return wait_until(try_call, interval_s=0.2)[0]


def test_archive_outlasts_the_journal(create_cluster, tmp_path):
    (tmp_path / "s3").mkdir()
    with run_s3_server(tmp_path / "s3") as config, run_s3_proxy(config) as proxy:

        def use_s3(member_id, member):
            is_router = isinstance(member, RouterConfig)
            return replace(member, object_store=proxy.config) if is_router else member

        def export_request_ids():
            administer_cluster(cluster, "usage", "export", path := tmp_path / "usage.jsonl")
            return [json.loads(line)["request_id"] for line in path.read_text().splitlines()]

        async def list_paths(directory):
            return [each.path for each in await S3ObjectStore(config).list_objects(directory)]

        cluster = create_cluster(node_count=1, router_count=1, adjust_config=use_s3)
        (router,), client = cluster.description.routers, cluster.create_client()
        proxy.error_probability = proxy.loss_probability = 0.05
        chat = retry_call(client.chat.completions.create, **build_chat_request())
        fields = {"model": MODEL, "input": "Hello", "max_output_tokens": 16}
        kept, deleted = (retry_call(client.responses.create, **fields) for _ in range(2))
        wait_until(lambda: len(asyncio.run(list_paths("outcomes"))))
        proxy.error_probability = proxy.loss_probability = 0.0
        wait_until(lambda: len(export_request_ids()) == 3, interval_s=0.5)
        retry_call(client.responses.delete, deleted.id)
        wait_until(lambda: asyncio.run(list_paths("index")))

        cluster.kill_member("router", router.id)
        for path in cluster.state_directory.glob("local.sqlite*"):
            path.unlink()
        cluster.restart_member("router", router.id)
        cluster.wait_until_ready()
        proxy.error_probability = proxy.loss_probability = 0.05
        assert retry_call(client.chat.completions.retrieve, chat.id).choices == chat.choices
        assert retry_call(client.responses.retrieve, kept.id).output_text == kept.output_text
        with pytest.raises(openai.APIStatusError, match="was deleted"):
            retry_call(client.responses.retrieve, deleted.id)
        reply = retry_call(client.responses.create, **fields, previous_response_id=kept.id)
        assert reply.usage.input_tokens > kept.usage.input_tokens
        proxy.error_probability = proxy.loss_probability = 0.0
        wait_until(lambda: len(export_request_ids()) == 4, interval_s=0.5)
        assert len(set(export_request_ids())) == 4
        client.close()
