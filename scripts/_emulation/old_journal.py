"""A journal of format 2 with 300 chat outcomes a second, of which half have an idempotency key."""

import os
from collections import defaultdict

from hearthline.journal.clock import ClockReading
from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.protocol.events import TokenCounts, encode_usage
from hearthline.protocol.request_ids import (
    SECRET_BYTES,
    format_request_id,
    parse_creation_time,
    truncate_id,
)
from hearthline.store.interface import Transaction
from hearthline.store.values import encode_value
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.workload.bodies import build_text
from tests.support.waiting import wait_for_result

from .homes import FIRST_CHUNK, LAST_CHUNK

REQUESTS_PER_S, PACK_INTERVAL_MS, BUCKET_COUNT, JOURNAL_TIME_S = 300, 125, 1 << 15, 86_400.0
VALUES_PER_WRITE = 24


def draw_request_id(metro, tenant, created_at):
    return format_request_id(metro, created_at, os.urandom(SECRET_BYTES), tenant)


def build_outcome(request_id, tenant, key_hash=b""):
    created_at, usage = parse_creation_time(request_id), encode_usage(TokenCounts(9, 220))
    fields = request_id, tenant, MODEL, created_at, 800, Mode.STREAMING
    info = RequestInfo(*fields, idempotency_hash=key_hash)
    events = [FIRST_CHUNK, build_text(request_id, 1100), LAST_CHUNK]
    return Outcome(info, 1, "home", created_at, events=events, usage=usage)


async def write_old_journal(store, metro, tenant, end_at, duration_s):
    """Return the request IDs."""
    packs, buckets = defaultdict(dict), defaultdict(dict)
    for index in range(duration_s * REQUESTS_PER_S):
        request_id = draw_request_id(metro, tenant, end_at - index / REQUESTS_PER_S)
        key_hash = os.urandom(32 * (index % 2))
        value = encode_value(build_outcome(request_id, tenant, key_hash))
        packs[b"pack/" + truncate_id(request_id, PACK_INTERVAL_MS).encode()][request_id] = value
        if key_hash:
            bucket_key = b"claims/%04x" % (int.from_bytes(key_hash[-2:]) % BUCKET_COUNT)
            buckets[bucket_key][key_hash] = request_id, os.urandom(16), JOURNAL_TIME_S + 3600
    values = [*packs.items(), *buckets.items(), (b"clock", ClockReading(JOURNAL_TIME_S))]
    for index in range(0, len(values), VALUES_PER_WRITE):
        puts = [(key, encode_value(each)) for key, each in values[index : index + VALUES_PER_WRITE]]
        await wait_for_result(lambda puts=puts: store.transact(Transaction(puts=puts)))
    return [request_id for pack in packs.values() for request_id in pack]
