"""Compares the values that no checksum covers with other members' copies.

A key and its revision determine the value, so a member need not be current to confirm one.
"""

import asyncio
import contextlib
from collections.abc import Sequence

import msgspec

from hearthline.store.etcd.codec import decode_local_reads, encode_local_reads
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import Entry, StoreUnavailableError


async def find_disputed_entries(
    entries: Sequence[Entry], endpoints: Sequence[Endpoint], timeout_s: float
) -> set[Entry]:
    """Return the `entries` that differ on each of the `endpoints` that answers, if any answers."""
    body, answers = encode_local_reads([entry.key for entry in entries]), []

    async def fetch_differences(endpoint: Endpoint) -> set[Entry] | None:
        with contextlib.suppress(StoreUnavailableError, msgspec.DecodeError):
            response = await endpoint.call(b"kv/txn", body, timeout_s)
            copies = {(e.key, e.revision): e.value for e in decode_local_reads(response)}
            return {e for e in entries if copies.get((e.key, e.revision), e.value) != e.value}
        return None

    tasks = [asyncio.create_task(fetch_differences(endpoint)) for endpoint in endpoints]
    try:
        for next_answer in asyncio.as_completed(tasks):
            if (differences := await next_answer) is not None:
                answers.append(differences)
                if not set.intersection(*answers):
                    break
    finally:
        for task in tasks:
            task.cancel()
    return set.intersection(*answers) if answers else set()
