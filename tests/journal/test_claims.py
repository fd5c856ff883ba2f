"""The conditions on which a request is created."""

import itertools
import random

import pytest

from hearthline.journal.requests import ConditionFailedError
from hearthline.store.interface import ABSENT, StoreStatus, Transaction
from tests.support.records import (
    RECORD,
    build_work,
    finish_request,
)


def build_hash(index):
    return index.to_bytes(4) + bytes(27) + bytes([index % 2])


async def test_create_requires_the_callers_conditions(journal, store):
    work = build_work("r1", build_hash(0))
    revision = (await store.transact(Transaction(puts=[(b"table", b"")]))).revision
    with pytest.raises(ConditionFailedError):
        await journal.create_request(work, RECORD, b"", conditions=[(b"table", ABSENT)])
    assert await journal.read_claim(build_hash(0)) is None
    await journal.create_request(work, RECORD, b"", conditions=[(b"table", revision)])


async def test_tenant_with_large_outcomes_cannot_fill_the_journal(journal, store):
    rng, quota_bytes = random.Random(1), 4_000_000
    for index in itertools.count():
        used_bytes = (await store.get_status()).used_bytes
        journal.space.update_limit(StoreStatus(used_bytes, quota_bytes), router_count=1)
        if not journal.space.has_space("acme"):
            break
        await finish_request(journal, build_work(f"r{index}", api_context=rng.randbytes(50_000)))
    assert journal.space.has_space("other")
    assert 0.6 < used_bytes / quota_bytes < 0.7
