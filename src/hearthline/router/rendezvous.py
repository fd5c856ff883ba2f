"""Rendezvous hashing: adding or removing a candidate moves only that candidate's keys."""

import hashlib
from collections.abc import Iterable


def rank_by_hash(key: str, candidates: Iterable[str]) -> list[str]:
    """Return `candidates` in an order that depends only on `key` and their names."""
    digests = {each: hashlib.sha256(f"{key} {each}".encode()).digest() for each in candidates}
    return sorted(digests, key=digests.__getitem__, reverse=True)
