"""A metro's log with random usage records, on an object store in memory."""

import asyncio
import collections

import msgspec

from hearthline.archive.archive import Archive
from hearthline.archive.log import LogEntry
from hearthline.billing.totals import COUNT_NAMES, HOUR_S
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.testbed.simulator.objects import MemoryObjectStore

FIRST_HOUR = 500_000


class FaultyObjectStore(MemoryObjectStore):
    """Interleaves its callers, and fails some calls before or after they apply."""

    def __init__(self, database, rng):
        super().__init__(database)
        self._rng = rng

    async def _run_call(self, operation, path, apply):
        for _ in range(self._rng.randrange(3)):
            await asyncio.sleep(0)
        if self._rng.random() >= 0.02:
            return apply()
        if self._rng.random() < 0.5:
            apply()
        raise ObjectStoreUnavailableError("the call failed")


class UsageLog:
    def __init__(self, rng, first_number=0):
        self.archive = Archive(MemoryObjectStore(), "denver")
        self.objects = self.archive.objects.database.objects
        self.records, self.number, self.now = [], first_number, FIRST_HOUR * HOUR_S
        self._rng = rng

    async def append_entries(self, count):
        for _ in range(count):
            self.now += self._rng.randrange(900)
            usage = [self._draw_record() for _ in range(self._rng.randrange(6))]
            await self.archive.log.create_entry(self.number, LogEntry(1, 0, self.now, 0, usage))
            self.number += 1

    def sum_records(self, hours):
        sums = collections.Counter()
        for each in (r for r in self.records if int(r.finished_at // HOUR_S) in hours):
            tenant_names = (
                each.tenant,
                each.key_id,
                each.project_id,
                bool(each.batch_id),
                each.is_flex,
                None,
            )
            for names in tenant_names, ("", "", "", False, False, each.node_id or ""):
                sums[*names, each.model, "requests"] += not each.is_adjustment
                for name in COUNT_NAMES[1:]:
                    sums[*names, each.model, name] += getattr(each, name)
        return +sums

    def _draw_record(self):
        rng = self._rng
        delay_s = rng.choice([0, 0, 0, 30 * HOUR_S]) * rng.random()
        names = rng.choice(["acme", "é,\n"]), rng.choice("mn"), rng.choice(["home", None])
        counts = rng.randrange(99), rng.randrange(99), False, rng.choice("kl"), 1, rng.randrange(99)
        finished_at, is_adjustment = round(self.now - delay_s, 3), rng.random() < 0.2
        request_id = f"req-{len(self.records)}"
        record = UsageRecord(request_id, *names, finished_at, "completed", *counts, is_adjustment)
        record = msgspec.structs.replace(
            record,
            cost_nano_usd=record.gpu_ms << 33,
            project_id=f"project-{record.key_id}",
            batch_id="batch" * (record.prompt_tokens % 2),
            is_flex=record.prompt_tokens % 4 > 0,
        )
        self.records.append(record)
        return record
