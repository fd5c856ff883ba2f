"""A customer who submits documents as batches with the stock SDK, and checks the results."""

import contextlib
import json
import random
import time
from collections import Counter
from collections.abc import Iterable, Iterator
from pathlib import Path

import click
import openai
from openai.types import Batch

from hearthline.router.batches.lines import MAX_LINE_COUNT
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.workload.bodies import build_text

LABEL_PREFIX = "document-"
FINAL_STATUSES = ("completed", "failed", "expired", "cancelled")


def write_input_files(directory: Path, document_count: int, prompt_tokens: int) -> Iterator[Path]:
    """`prompt_tokens` is the documents' mean."""
    for start in range(0, document_count, MAX_LINE_COUNT):
        rng, path = random.Random(start), directory / f"{start}.jsonl"
        with path.open("w") as file:
            for index in range(start, min(start + MAX_LINE_COUNT, document_count)):
                text = build_text(str(index), round(4 * prompt_tokens * rng.uniform(0.2, 1.8)))
                body = {"model": MODEL, "messages": [{"role": "user", "content": text}]}
                body["fake_output_tokens"] = rng.randint(20, 80)
                body["fake_label"] = f"{LABEL_PREFIX}{index}"
                line = {"custom_id": str(index), "method": "POST", "url": "/v1/chat/completions"}
                file.write(json.dumps(line | {"body": body}) + "\n")
        yield path


async def upload_files(client: openai.AsyncOpenAI, paths: Iterable[Path]) -> list[str]:
    started_at = time.time()
    files = [await client.files.create(file=path, purpose="batch") for path in paths]
    size_mb = sum(file.bytes for file in files) / 1e6
    click.echo(f"Uploaded {size_mb:.0f} MB in {time.time() - started_at:.1f} s")
    return [file.id for file in files]


async def create_batches(client: openai.AsyncOpenAI, file_ids: Iterable[str]) -> list[Batch]:
    fields = {"endpoint": "/v1/chat/completions", "completion_window": "24h"}
    return [await client.batches.create(input_file_id=each, **fields) for each in file_ids]


async def cancel_batches(client: openai.AsyncOpenAI, batches: Iterable[Batch]) -> None:
    for batch in batches:
        if batch.status in ("validating", "in_progress"):
            with contextlib.suppress(openai.ConflictError):
                await client.batches.cancel(batch.id)


async def download_results(
    client: openai.AsyncOpenAI, batches: Iterable[Batch]
) -> tuple[Counter[str], Counter[tuple[str, int]]]:
    """Count the results by `custom_id`, and the answers by request ID and completion tokens."""
    custom_ids, answers, started_at = Counter[str](), Counter[tuple[str, int]](), time.time()
    for file_id in (each for b in batches for each in (b.output_file_id, b.error_file_id) if each):
        for row in map(json.loads, (await client.files.content(file_id)).text.splitlines()):
            custom_ids[row["custom_id"]] += 1
            if (response := row["response"]) and response["status_code"] == 200:
                answers[response["request_id"], response["body"]["usage"]["completion_tokens"]] += 1
    click.echo(f"Downloaded and parsed the results in {time.time() - started_at:.1f} s")
    return custom_ids, answers


def compare_results(
    batches: Iterable[Batch],
    custom_ids: Counter[str],
    answers: Counter[tuple[str, int]],
    billed: Counter[tuple[str, int]],
) -> bool:
    """Return whether each line has one result, and exactly the answers are billed."""
    validated_count = sum(batch.request_counts.total for batch in batches)
    click.echo(
        f"{validated_count} lines validated, {len(custom_ids)} results, "
        f"{answers.total()} answered, {custom_ids.total() - len(custom_ids)} duplicates; "
        f"{(answers - billed).total()} unbilled, {(billed - answers).total()} extra records"
    )
    return billed == answers and custom_ids.total() == len(custom_ids) == validated_count
