"""The stock SDKs upload files and run batches on one metro of real processes."""

import codecs
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor

import httpx2
import pytest
from openai.types import Batch, FileObject
from openai.types.chat import ChatCompletion
from openai.types.responses import Response

from hearthline.router.batches.records import MAX_FILE_BYTES
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.batches import (
    CHAT_PATH,
    assert_billed_once,
    build_line,
    create_batch,
    encode_lines,
    list_object_paths,
    read_results,
    upload_file,
    wait_for_batch,
    wait_for_progress,
)
from tests.support.cluster import start_cluster
from tests.support.node_sdk import SDK_DIRECTORY
from tests.support.sdk import assert_single_run, expect_error
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("batches")
    with start_cluster(directory, node_count=2, tenant_count=3) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client() as client:
        yield client


def post_file(client, **arguments):
    headers = {"Authorization": f"Bearer {client.api_key}", **arguments.pop("headers", {})}
    return httpx2.post(f"{client.base_url}files", headers=headers, timeout=60, **arguments)


def test_each_line_is_answered_and_billed_once(cluster, client):
    lines = [build_line(index, 1 + index % 5) for index in range(150)]
    expiry = {"anchor": "created_at", "seconds": 7200}
    created = create_batch(client, lines, metadata={"job": "night"}, output_expires_after=expiry)
    assert created.status == "validating"
    batch = wait_for_batch(other_client := cluster.create_client(router_index=1), created)
    Batch.model_validate(batch.to_dict())
    assert (batch.status, batch.model, batch.metadata) == ("completed", MODEL, {"job": "night"})
    assert batch.request_counts.to_dict() == {"total": 150, "completed": 150, "failed": 0}
    assert batch.created_at <= batch.in_progress_at <= batch.finalizing_at <= batch.completed_at
    assert batch.error_file_id is None
    results = read_results(other_client, batch.output_file_id)
    for line in lines:
        completion = ChatCompletion.model_validate(results[line["custom_id"]]["response"]["body"])
        assert_single_run(completion.choices[0].message.content, line["body"]["fake_output_tokens"])
    file = FileObject.model_validate(client.files.retrieve(batch.output_file_id).to_dict())
    assert (file.purpose, file.expires_at - file.created_at) == ("batch_output", 7200)
    assert_billed_once(cluster, client, batch)
    with expect_error(409, "batch_not_cancellable"):
        client.batches.cancel(batch.id)
    with expect_error(400, "invalid_request"):
        client.batches.create(input_file_id=file.id, endpoint=CHAT_PATH, completion_window="24h")


def test_responses_can_continue_a_stored_one(client):
    earlier = client.responses.create(
        model=MODEL, input="Hi", extra_body={"fake_output_tokens": 50}
    )
    body = {"model": MODEL, "input": "More", "fake_output_tokens": 3, "store": True}
    bodies = [body, body | {"previous_response_id": earlier.id}, body | {"background": True}]
    lines = [build_line(i) | {"url": "/v1/responses", "body": b} for i, b in enumerate(bodies)]
    batch = wait_for_batch(client, create_batch(client, lines, "/v1/responses"))
    results = read_results(client, batch.output_file_id)
    first, second = (
        Response.model_validate(results[f"line-{i}"]["response"]["body"]) for i in (0, 1)
    )
    assert_single_run(first.output_text, 3)
    assert (first.to_dict()["store"], first.service_tier) == (False, "flex")
    assert second.usage.input_tokens > first.usage.input_tokens + 50
    (error,) = read_results(client, batch.error_file_id).values()
    assert error["response"]["body"]["error"]["param"] == "background"


def test_invalid_body_gets_the_error_of_a_direct_call(client):
    invalid_fields = [
        {"temperature": 5},
        {"n": 2},
        {"model": "absent"},
        {"messages": [{"role": "user", "content": "x" * (1 << 20)}]},
    ]
    lines = [build_line(index, **fields) for index, fields in enumerate([*invalid_fields, {}])]
    batch = wait_for_batch(client, create_batch(client, b"\n" + encode_lines(lines)))
    assert (batch.status, batch.request_counts.completed, batch.model) == ("completed", 1, None)
    errors, headers = read_results(client, batch.error_file_id), client.auth_headers
    for number, line in enumerate(lines[:-1], 2):
        direct = httpx2.post(
            f"{client.base_url}chat/completions", json=line["body"], headers=headers
        )
        error = errors[line["custom_id"]]
        assert (error["response"]["status_code"], error["response"]["body"]) == (
            direct.status_code,
            direct.json(),
        )
        assert error["hearthline"] == {"line": number}


def test_invalid_lines_fail_the_batch_with_their_numbers(client):
    content = encode_lines([build_line(0), build_line(0)]) + b"\r\n{\n"
    batch = wait_for_batch(client, create_batch(client, content))
    assert (batch.status, batch.output_file_id) == ("failed", None)
    errors = [(each.line, each.code) for each in batch.errors.data]
    assert errors == [(2, "duplicate_custom_id"), (4, "invalid_json_line")]
    assert wait_for_batch(client, create_batch(client, b"")).errors.data[0].code == "empty_file"


def test_nesting_near_the_recursion_limit_ends_its_batch(client):
    template = encode_lines([build_line("%d", tools="%b")]).replace(b'"%b"', b"%b")
    template = template.replace(b"document %d", b"document")
    for depths in (range(900, 970), range(970, 1010)):
        content = b"".join(template % (depth, b"[" * depth + b"]" * depth) for depth in depths)
        batch = wait_for_batch(client, create_batch(client, content))
        errors = read_results(client, batch.error_file_id).values()
        assert batch.errors or [each["response"]["status_code"] for each in errors] == [400] * 70


def test_windows_file_gives_the_same_results(client):
    content = codecs.BOM_UTF8 + encode_lines(map(build_line, range(3))).replace(b"\n", b"\r\n\r\n")
    batch = wait_for_batch(client, create_batch(client, content.rstrip()))
    assert sorted(read_results(client, batch.output_file_id)) == ["line-0", "line-1", "line-2"]


def test_long_batch_starves_no_other_and_can_be_cancelled(cluster, client):
    long_batch = create_batch(client, [build_line(index, 20) for index in range(5000)])
    wait_for_progress(client, long_batch)
    client.files.delete(long_batch.input_file_id)
    for other_client in (cluster.create_client(tenant_index=1), client):
        short_batch = create_batch(other_client, map(build_line, range(10)))
        assert wait_for_batch(other_client, short_batch).request_counts.completed == 10
    assert client.batches.cancel(long_batch.id).status == "cancelling"
    batch = wait_for_batch(client, long_batch)
    assert batch.status == client.batches.cancel(batch.id).status == "cancelled"
    results, errors = (read_results(client, i) for i in (batch.output_file_id, batch.error_file_id))
    assert sorted([*results, *errors]) == sorted(f"line-{index}" for index in range(5000))
    assert {each["error"]["code"] for each in errors.values()} == {"batch_cancelled"}
    assert len(errors) == batch.request_counts.failed > 3000
    assert_billed_once(cluster, client, batch)


def test_cancel_during_validation_gives_each_line_a_result(client):
    created = create_batch(client, map(build_line, range(20_000)))
    client.batches.cancel(created.id)
    batch = wait_for_batch(client, created)
    assert (batch.status, batch.request_counts.total) == ("cancelled", 20_000)
    assert len(read_results(client, batch.error_file_id)) == 20_000 - batch.request_counts.completed


def test_other_tenant_gets_404(cluster, client):
    batch = wait_for_batch(client, create_batch(client, [build_line(0)]))
    other = cluster.create_client(tenant_index=2)
    for file_id in (batch.input_file_id, batch.output_file_id, "file-abc"):
        for call in (other.files.retrieve, other.files.content, other.files.delete):
            with expect_error(404, "file_not_found"):
                call(file_id)
    for call in (other.batches.retrieve, other.batches.cancel):
        with expect_error(404, "batch_not_found"):
            call(batch.id)
    with expect_error(404, "file_not_found"):
        other.batches.create(
            input_file_id=batch.input_file_id, endpoint=CHAT_PATH, completion_window="24h"
        )
    assert other.files.list().data == other.batches.list().data == []


def test_repeat_of_an_idempotency_key_returns_the_first_batch(cluster, client):
    file = upload_file(client, encode_lines([build_line(0)]))
    fields = {"input_file_id": file.id, "endpoint": CHAT_PATH, "completion_window": "24h"}
    fields["extra_headers"] = {"Idempotency-Key": "night"}
    clients = [client, cluster.create_client(router_index=1)] * 2
    with ThreadPoolExecutor() as executor:
        batches = list(executor.map(lambda each: each.batches.create(**fields), clients))
    assert len({batch.id for batch in batches}) == 1
    batch = wait_for_batch(client, batches[0])
    client.files.delete(file.id)
    assert client.batches.create(**fields) == batch
    with expect_error(422, "idempotency_key_reused"):
        client.batches.create(**fields, metadata={"job": "other"})


def test_lists_have_pages(client):
    batches = [create_batch(client, b"") for _ in range(3)]
    assert [each.id for each in client.batches.list(limit=2)][:3] == [b.id for b in batches[::-1]]
    file_ids = [each.id for each in client.files.list(limit=2, order="asc", purpose="batch")]
    assert file_ids[-3:] == [batch.input_file_id for batch in batches]
    assert file_ids[::-1] == [each.id for each in client.files.list() if each.purpose == "batch"]


def test_large_file_is_stored_whole_and_its_deletion_erases_it(cluster, client):
    content, pattern = random.Random(1).randbytes((9 << 20) + 5), "batches/*/data/*/0-9"
    file = upload_file(client, content, expires_after={"anchor": "created_at", "seconds": 3600})
    assert (file.bytes, file.expires_at - file.created_at) == (len(content), 3600)
    assert client.files.content(file.id).content == content
    assert list_object_paths(cluster, pattern)
    assert client.files.delete(file.id).deleted
    with expect_error(404, "file_not_found"):
        client.files.content(file.id)
    wait_until(lambda: not list_object_paths(cluster, pattern))


@pytest.mark.parametrize("size_bytes", [10, 3 << 20])
def test_invalid_upload_gets_its_error_and_keeps_the_connection(client, size_bytes):
    with expect_error(400, "invalid_request") as raised:
        client.files.create(file=("a", bytes(size_bytes)), purpose="fine-tune")
    assert raised.value.param == "purpose"
    assert raised.value.response.headers["connection"] == "keep-alive"
    head = b'--b\r\nContent-Disposition: form-data; name="file"\r\n\r\n'
    for content_type, body, cause in [
        ("application/json", bytes(size_bytes), "multipart/form-data"),
        ("multipart/form-data; boundary=b", b"--b\r\n" + bytes(size_bytes), "form is invalid"),
        ("multipart/form-data; boundary=b", head + bytes(size_bytes), "final boundary"),
    ]:
        response = post_file(client, content=body, headers={"Content-Type": content_type})
        assert (response.status_code, cause in response.text) == (400, True)


def test_chunked_upload_above_the_limit_gets_413(client):
    def generate_form():
        yield b'--b\r\nContent-Disposition: form-data; name="file"\r\n\r\n'
        yield from [bytes(1 << 20)] * (2 + (MAX_FILE_BYTES >> 20))

    headers = {"Content-Type": "multipart/form-data; boundary=b"}
    assert post_file(client, content=generate_form(), headers=headers).status_code == 413


def test_node_sdk(cluster, tmp_path):
    (path := tmp_path / "résumé.jsonl").write_bytes(encode_lines(map(build_line, range(5))))
    command = ["node", SDK_DIRECTORY / "batches.mjs", cluster.state_directory, path]
    observed = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert observed == {
        "filename": "résumé.jsonl",
        "status": "completed",
        "customIds": [f"line-{index}" for index in range(5)],
        "isListed": True,
        "statusAfterDelete": 404,
    }
