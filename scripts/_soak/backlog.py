"""Fills a journal with the outcomes of one retention period, as routers would have left them."""

import asyncio
import functools
import math
import multiprocessing
import random
import time
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass

import msgspec
from hearthline.journal.packs import PACK_INTERVAL_MS, encode_packs

from _soak.exporter import EXPORT_INTERVAL_S
from hearthline.config import ConfigError
from hearthline.journal.batches import ExpiryBatch, get_batch_key
from hearthline.journal.clock import decode_reading
from hearthline.journal.config import JournalConfig
from hearthline.journal.records import Mode, Outcome, RequestInfo, UsageRecord
from hearthline.journal.stores import open_store
from hearthline.protocol.events import Chunk
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.store import keys
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.security import create_client_context
from hearthline.store.interface import StoreFullError, StoreUnavailableError, Transaction
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import encode_value
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.fake_engine.prefix_cache import BYTES_PER_TOKEN
from hearthline.testbed.workload.bodies import build_text
from hearthline.testbed.workload.lengths import sample_default_lengths

FILL_WORKER_COUNT = 8
FILL_TIMEOUT_S = 10
TOKENS_PER_EVENT = 4
"""80 tokens/s, coalesced for 50 ms."""
BATCH_FILL_PER_S = 1000
"""Batches are dated by the start of the load, so that is set before they are written."""


@dataclass(frozen=True)
class Backlog:
    """The requests of one retention period, in batches of equal size that hold whole packs."""

    journal: JournalConfig
    metro: str
    requests_per_s: float
    ids_end_at: int
    """A wall time that is later than those in the requests' IDs."""

    @property
    def batch_duration_s(self):
        """Routers seal at least once a second."""
        pack_s = PACK_INTERVAL_MS / 1000
        return min(1, pack_s * max(1, PAGE_SIZE // (self.requests_per_s * pack_s)))

    @property
    def batch_size(self):
        return math.ceil(self.requests_per_s * self.batch_duration_s)

    @property
    def batch_count(self):
        return math.ceil(self.journal.retention_s / self.batch_duration_s)

    def get_age_s(self, number):
        return (self.batch_count - number) * self.batch_duration_s

    def build_usage(self, number, end_at):
        """Only `finished_at` depends on `end_at`."""
        rng, age_s, records = random.Random(number), self.get_age_s(number), []
        for index in range(self.batch_size):
            created_at = self.ids_end_at - age_s + index / self.requests_per_s
            tenant, node_id = f"tenant-{rng.randrange(20)}", f"{self.metro}-{rng.randrange(400)}"
            secret = rng.randbytes(SECRET_BYTES)
            request_id = format_request_id(self.metro, created_at, secret, tenant)
            billed = (request_id, tenant, MODEL, node_id, end_at - age_s, "completed")
            records.append(UsageRecord(*billed, *sample_default_lengths(rng)))
        return records

    def build_pack_puts(self, number):
        records = self.build_usage(number, self.ids_end_at)
        return encode_packs((r.request_id, encode_value(build_outcome(r))) for r in records)

    def build_batch_puts(self, end_at, end_journal_s, number):
        records = self.build_usage(number, end_at)
        pack_keys = [key for key, _ in encode_packs((each.request_id, b"") for each in records)]
        expiry = ExpiryBatch(0.0, pack_keys, end_journal_s - self.get_age_s(number))
        usage_put = get_batch_key(keys.USAGE_BATCH, number), encode_value(records)
        expiry_put = get_batch_key(keys.EXPIRY_BATCH, number), encode_value(expiry)
        is_exported = self.get_age_s(number) > EXPORT_INTERVAL_S
        puts = [expiry_put] if is_exported else [usage_put, expiry_put]
        if number == self.batch_count - 1:
            puts.append((keys.NEXT_BATCH, encode_value(self.batch_count)))
        return puts


@functools.cache
def build_events(token_count, variant):
    """With variants, a pack seldom holds one text twice, which would compress too well."""
    text = build_text(f"{token_count}.{variant}", token_count * BYTES_PER_TOKEN)
    step = TOKENS_PER_EVENT * BYTES_PER_TOKEN
    first = {"choices": [{"index": 0, "delta": {"role": "assistant", "content": ""}}]}
    last = {"choices": [{"index": 0, "delta": {}, "finish_reason": "stop"}]}
    pieces = [text[start : start + step] for start in range(0, len(text), step)]
    return [Chunk(msgspec.json.encode(first)), *pieces, Chunk(msgspec.json.encode(last))]


def build_outcome(usage):
    info = RequestInfo(
        usage.request_id, usage.tenant, MODEL, usage.finished_at, 800, Mode.STREAMING
    )
    counts = {"prompt_tokens": usage.prompt_tokens, "completion_tokens": usage.completion_tokens}
    counts_json = msgspec.json.encode(counts | {"total_tokens": sum(counts.values())})
    events = build_events(usage.completion_tokens, random.randrange(16))
    return Outcome(info, 1, usage.node_id, usage.finished_at, events=events, usage=counts_json)


def write_batches(journal, build_puts, numbers):
    """Bypass the store, which sends everything to the leader and is several times slower."""

    async def write_all():
        ssl_context = create_client_context(journal.credentials_directory)
        endpoint = Endpoint(random.choice(journal.etcd_endpoints), ssl_context)
        for number in numbers:
            puts = [{"request_put": {"key": k, "value": v}} for k, v in build_puts(number)]
            await endpoint.call(b"kv/txn", msgspec.json.encode({"success": puts}), FILL_TIMEOUT_S)
        endpoint.close()

    while True:
        try:
            return asyncio.run(write_all())
        except StoreFullError as error:
            raise ConfigError(f"one retention period does not fit: {error}") from error
        except StoreUnavailableError:
            time.sleep(random.random())


async def read_journal_time(journal):
    store = await open_store(journal)
    result = await store.transact(Transaction(reads=[keys.CLOCK]))
    await store.close()
    return decode_reading(result.find_entry(keys.CLOCK)).time_s


async def fill_store(backlog):
    """Return at about the time when the oldest outcome expires."""
    loop, count = asyncio.get_running_loop(), backlog.batch_count
    with ProcessPoolExecutor(FILL_WORKER_COUNT, multiprocessing.get_context("spawn")) as pool:

        async def write_in_parallel(build_puts):
            write = functools.partial(write_batches, backlog.journal, build_puts)
            # Small parts keep the writes in order of age, and let an interrupt take effect.
            parts = [range(start, min(start + 100, count)) for start in range(0, count, 100)]
            await asyncio.gather(*(loop.run_in_executor(pool, write, part) for part in parts))

        await write_in_parallel(backlog.build_pack_puts)
        end_at = time.time() + count / BATCH_FILL_PER_S
        end_journal_s = await read_journal_time(backlog.journal) + count / BATCH_FILL_PER_S
        await write_in_parallel(functools.partial(backlog.build_batch_puts, end_at, end_journal_s))
    await asyncio.sleep(end_at - time.time())
