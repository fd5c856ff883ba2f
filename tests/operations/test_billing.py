"""Usage export and the registry on etcd, under faults."""

import contextlib
import json

import pytest

from hearthline.billing.usage import UsageRecord
from hearthline.cli import _usage_file
from hearthline.config import ConfigError
from hearthline.protocol.files import write_private_file
from hearthline.router.admin.schema import UsagePage
from tests.support.cluster import start_cluster
from tests.support.operations import administer_cluster, call_url, fetch_overview, read_metrics
from tests.support.sdk import (
    MOVING_TOKEN_COUNT,
    build_chat_request,
    build_response_request,
    cancel_chat,
    expect_error,
)
from tests.support.waiting import wait_until


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("billing"), "etcd", node_count=2) as cluster:
        yield cluster


def read_rows(path):
    return [json.loads(line) for line in path.read_text().splitlines()]


def export_until(cluster, path, row_count, *options):
    def has_all_rows():
        administer_cluster(cluster, "usage", "export", path, *options)
        return len(read_rows(path)) >= row_count

    wait_until(has_all_rows)
    return read_rows(path)


def start_stream(client):
    stream = client.chat.completions.create(**build_chat_request(MOVING_TOKEN_COUNT), stream=True)
    return next(stream).id, stream


def test_each_outcome_is_billed_once_across_a_reclaim_and_a_router_kill(cluster, tmp_path):
    path, routers = tmp_path / "usage.jsonl", cluster.description.routers
    with cluster.create_client(0) as client, cluster.create_client(1) as survivor:
        short_id = client.chat.completions.create(**build_chat_request(5)).id
        export_until(cluster, path, 1)
        streams = dict(start_stream(client) for _ in range(5))
        cancelled_id, *_, moved_id = streams
        cancel_chat(client, cancelled_id)

        def inspect_request(request_id):
            return json.loads(administer_cluster(cluster, "inspect", request_id, "--json").stdout)

        running = inspect_request(moved_id)
        assert (running["status"], running["attempt"]) == ("running", 1)
        cluster.set_power(running["node_id"], 0)
        wait_until(lambda: inspect_request(moved_id)["attempt"] == 2)
        cluster.kill_member("router", routers[0].id)
        completions = {
            request_id: survivor.chat.completions.retrieve(request_id)
            for request_id in (short_id, *streams)
            if request_id != cancelled_id
        }
        survivor.chat.completions.delete(moved_id)

    kept_rows = export_until(cluster, path, 6, "--keep")
    assert read_metrics(routers[1])["hearthline_usage_unexported_batches",] > 0
    with path.open("a") as file:
        file.write('{"metro":"local","request_id":"interrupted')
    assert export_until(cluster, path, 6) == kept_rows
    wait_until(lambda: read_metrics(routers[1])["hearthline_usage_unexported_batches",] == 0)

    assert sorted(row["request_id"] for row in kept_rows) == sorted([short_id, *streams])
    rows = {row["request_id"]: row for row in kept_rows}
    for request_id, completion in completions.items():
        row = rows[request_id]
        assert (row["tenant"], row["status"]) == ("tenant-1", "completed")
        assert row["completion_tokens"] == (5 if request_id == short_id else MOVING_TOKEN_COUNT)
        assert row["prompt_tokens"] == completion.usage.prompt_tokens
    assert rows[cancelled_id]["status"] == "request_cancelled"
    assert 0 < rows[cancelled_id]["completion_tokens"] < MOVING_TOKEN_COUNT
    history = inspect_request(moved_id)
    first_attempt = history["abandoned_attempts"][0]
    assert (first_attempt["node_id"], first_attempt["cause"]) == (running["node_id"], "reclaimed")
    assert rows[moved_id]["node_id"] == history["node_id"] != running["node_id"]

    url, token = routers[1].admin_url, cluster.description.admin_token
    assert call_url(f"{url}/usage?cursor=0", token)[0] == 410
    assert call_url(f"{url}/usage?cursor=-1", token)[0] == 400
    assert call_url(f"{url}/usage/acknowledge", token, {"cursor": 1000})[0] == 409


def test_adopted_background_request_is_billed_once_whether_or_not_it_is_fetched(tmp_path):
    path = tmp_path / "usage.jsonl"
    with start_cluster(tmp_path / "state", node_count=1) as cluster:
        with cluster.create_client(0) as client:
            request = build_response_request(MOVING_TOKEN_COUNT, background=True)
            request_id = client.responses.create(**request).id
            # This call's commits follow that of the acknowledgement's receipt.
            client.chat.completions.create(**build_chat_request(5))
        export_until(cluster, path, 1)
        cluster.kill_member("router", cluster.description.routers[0].id)

        def is_completed():
            result = administer_cluster(cluster, "inspect", request_id, "--json")
            return json.loads(result.stdout)["status"] == "completed"

        wait_until(is_completed)
        with cluster.create_client(1) as survivor:
            export_until(cluster, path, 2)
            assert survivor.responses.retrieve(request_id).status == "completed"
            later_id = survivor.chat.completions.create(**build_chat_request(5)).id
        rows = export_until(cluster, path, 3)
    counts = [row["completion_tokens"] for row in rows if row["request_id"] == request_id]
    assert (counts, rows[-1]["request_id"]) == ([MOVING_TOKEN_COUNT], later_id)


def test_last_registry_applies_during_a_journal_outage(cluster):
    description = cluster.description
    running_router, restarted_router = description.routers[1], description.routers[0]
    old_key = description.api_keys[1]
    new_key = administer_cluster(cluster, "key", "rotate", "tenant-2").stdout.strip()
    wait_until(lambda: call_url(f"{running_router.url}/v1/models", new_key)[0] == 200)
    for replica in description.journal:
        cluster.kill_member("journal", replica.id)
    cluster.kill_member("router", restarted_router.id)
    cluster.restart_member("router", restarted_router.id)
    wait_until(lambda: not fetch_overview(cluster, running_router)["is_journal_available"])

    assert call_url(f"{running_router.url}/v1/models", new_key)[0] == 200
    assert call_url(f"{running_router.url}/v1/models", old_key)[0] == 401
    assert read_metrics(running_router)["hearthline_journal_available",] == 0
    result = administer_cluster(cluster, "tenant", "create", "late", exit_code=1)
    assert "not confirmed" in result.stderr

    def call_restarted_router():
        with contextlib.suppress(OSError):
            return call_url(f"{restarted_router.url}/v1/models", old_key)[0]

    # Its file still seeds the old key, and it cannot know whether that was revoked.
    assert wait_until(call_restarted_router) == 503
    with cluster.create_client(0) as client, expect_error(503, "journal_unavailable") as raised:
        client.models.list()
    assert 400 <= int(raised.value.response.headers["retry-after-ms"]) <= 1200


def build_page(index):
    return UsagePage(
        "m", [UsageRecord(str(index), "t", "x", "n", 0, "completed")], index + 1, False
    )


def test_crash_before_the_checkpoint_repeats_no_record(tmp_path, monkeypatch):
    path = tmp_path / "usage.jsonl"

    def fail_write(checkpoint_path, content, owner):
        if path.stat().st_size > json.loads(checkpoint_path.read_bytes())["size_bytes"]:
            raise OSError("No space left on device")
        write_private_file(checkpoint_path, content, owner)

    for index in range(3):
        with pytest.raises(ConfigError), _usage_file.open_usage_file(path) as usage_file:
            monkeypatch.setattr(_usage_file, "write_private_file", fail_write)
            usage_file.append_page(build_page(index))
        monkeypatch.undo()
        with _usage_file.open_usage_file(path) as usage_file:
            usage_file.append_page(build_page(usage_file.get_cursor("m") or 0))
    assert [row["request_id"] for row in read_rows(path)] == ["0", "1", "2"]


def test_export_refuses_a_locked_shortened_or_foreign_file(tmp_path):
    def expect_refusal(path, cause):
        with pytest.raises(ConfigError, match=cause), _usage_file.open_usage_file(path):
            pass

    path, foreign_path = tmp_path / "usage.jsonl", tmp_path / "notes.txt"
    with _usage_file.open_usage_file(path) as usage_file:
        usage_file.append_page(build_page(0))
        expect_refusal(path, "another export")
    path.write_text("")
    expect_refusal(path, "has 0 bytes")
    foreign_path.write_text("notes")
    expect_refusal(foreign_path, "is not empty")
    assert foreign_path.read_text() == "notes"
