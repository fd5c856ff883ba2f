"""Summarize any number of text files as flex work, with the stock OpenAI SDK.

    export OPENAI_BASE_URL=http://127.0.0.1:8400/v1 OPENAI_API_KEY=...
    python examples/summarize_documents.py MODEL [--background] FILE...

No concurrency limit is needed: the router queues the requests, and idle GPUs pull them.
"""

import argparse
import asyncio
import uuid
from pathlib import Path

import openai

POLL_INTERVAL_S = 1.0
POLL_BATCH_SIZE = 20


async def summarize_in_foreground(
    client: openai.AsyncOpenAI, model: str, documents: list[str]
) -> list[str]:
    """Each request keeps a connection, and the SDK opens up to 1,000 at a time."""

    async def summarize_document(document: str) -> str:
        completion = await client.chat.completions.create(
            model=model,
            messages=[{"role": "user", "content": f"{document}\n\nSummarize this text."}],
            service_tier="flex",
            extra_headers={"Idempotency-Key": str(uuid.uuid4())},
        )
        return completion.choices[0].message.content or ""

    return await asyncio.gather(*map(summarize_document, documents))


async def summarize_in_background(
    client: openai.AsyncOpenAI, model: str, documents: list[str]
) -> list[str]:
    """Each request gets an ID at once, and survives the loss of its router or of this program."""

    async def submit_document(document: str) -> str:
        response = await client.responses.create(
            model=model,
            input=f"{document}\n\nSummarize this text.",
            service_tier="flex",
            background=True,
            extra_headers={"Idempotency-Key": str(uuid.uuid4())},
        )
        return response.id

    async def fetch_summary(response_id: str) -> str:
        while (response := await client.responses.retrieve(response_id)).status != "completed":
            if response.status not in ("queued", "in_progress"):
                raise RuntimeError(f"{response_id} is {response.status}: {response.error}")
            await asyncio.sleep(POLL_INTERVAL_S)
        return response.output_text

    response_ids = await asyncio.gather(*map(submit_document, documents))
    summaries: list[str] = []
    for start in range(0, len(response_ids), POLL_BATCH_SIZE):
        batch = response_ids[start : start + POLL_BATCH_SIZE]
        summaries += await asyncio.gather(*map(fetch_summary, batch))
    return summaries


async def main() -> None:
    parser = argparse.ArgumentParser(description="Summarize text files as flex work.")
    parser.add_argument("model")
    parser.add_argument("paths", nargs="+", type=Path)
    parser.add_argument("--background", action="store_true")
    arguments = parser.parse_intermixed_args()
    documents = [path.read_text(errors="replace") for path in arguments.paths]
    summarize = summarize_in_background if arguments.background else summarize_in_foreground
    # The default timeout of 10 minutes would also limit the wait for a connection.
    async with openai.AsyncOpenAI(timeout=None, max_retries=5) as client:
        summaries = await summarize(client, arguments.model, documents)
    for path, summary in zip(arguments.paths, summaries, strict=True):
        print(f"{path}: {' '.join(summary.split())}")


if __name__ == "__main__":
    asyncio.run(main())
