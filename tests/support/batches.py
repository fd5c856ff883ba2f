"""Files and Batches through the stock SDK."""

import json
import sqlite3
from contextlib import closing

from hearthline.objects.config import DEFAULT_SQLITE_NAME
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.operations import read_metrics
from tests.support.usage_files import export_usage
from tests.support.waiting import wait_until

CHAT_PATH = "/v1/chat/completions"
FINAL_STATUSES = ("completed", "failed", "expired", "cancelled")


def build_line(index, token_count=2, **fields):
    messages = [{"role": "user", "content": f"Summarize document {index}"}]
    body = {"model": MODEL, "messages": messages, "fake_output_tokens": token_count, **fields}
    return {"custom_id": f"line-{index}", "method": "POST", "url": CHAT_PATH, "body": body}


def encode_lines(lines):
    return b"".join(json.dumps(line).encode() + b"\n" for line in lines)


def upload_file(client, content, **fields):
    return client.files.create(file=("input.jsonl", content), purpose="batch", **fields)


def create_batch(client, lines, endpoint=CHAT_PATH, **fields):
    """`lines` may be a file's content."""
    file = upload_file(client, lines if isinstance(lines, bytes) else encode_lines(lines))
    return client.batches.create(
        input_file_id=file.id, endpoint=endpoint, completion_window="24h", **fields
    )


def wait_for_batch(client, batch, is_reached=lambda batch: batch.status in FINAL_STATUSES):
    def retrieve_if_reached():
        current = client.batches.retrieve(batch.id)
        return current if is_reached(current) else None

    return wait_until(retrieve_if_reached, interval_s=0.1)


def wait_for_progress(client, batch):
    """Return once a further line is committed."""
    count = client.batches.retrieve(batch.id).request_counts.completed
    return wait_for_batch(client, batch, lambda each: each.request_counts.completed > count)


def read_results(client, file_id):
    """Return the lines by `custom_id`, each of which must be unique."""
    text = client.files.content(file_id).text if file_id else ""
    rows = [json.loads(row) for row in text.splitlines()]
    results = {row["custom_id"]: row for row in rows}
    assert len(results) == len(rows)
    return results


def assert_billed_once(cluster, client, batch):
    """The batch's usage records must be exactly those of its output file."""
    responses = [row["response"] for row in read_results(client, batch.output_file_id).values()]
    expected = sorted(
        (each["request_id"], "completed", each["body"]["usage"]["completion_tokens"])
        for each in responses
    )

    output_path = cluster.state_directory / "exported-usage.jsonl"

    def list_records():
        records = map(json.loads, export_usage(cluster, output_path).splitlines())
        return sorted(
            (each["request_id"], each["status"], each.get("completion_tokens"))
            for each in records
            if each.get("batch_id") == batch.id
        )

    wait_until(lambda: len(list_records()) >= len(expected), interval_s=0.5)
    assert list_records() == expected
    assert batch.usage.output_tokens == sum(count for _, _, count in expected)


def find_feeder_index(cluster):
    """Return the index of the only router that feeds a batch."""

    def list_indexes():
        counts = [read_metrics(each)["hearthline_batches",] for each in cluster.description.routers]
        return [index for index, count in enumerate(counts) if count]

    return wait_until(lambda: len(indexes := list_indexes()) == 1 and indexes)[0]


def connect_object_store(cluster):
    path = cluster.state_directory / DEFAULT_SQLITE_NAME
    return closing(sqlite3.connect(path, timeout=30, isolation_level=None))


def list_object_paths(cluster, pattern):
    with connect_object_store(cluster) as connection:
        rows = connection.execute("SELECT path FROM objects WHERE path GLOB ?", (pattern,))
        return [path for (path,) in rows]
