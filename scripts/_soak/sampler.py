"""Samples the requests, commit times, memory and CPU time of a running cluster."""

import asyncio
import contextlib
import itertools
import json
import math
import os
import time
from collections import Counter

import click
import msgspec
import psutil

from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.testbed.load.worker import Counts

PROBE_INTERVAL_S = 0.05


class Sampler:
    """Prints one row for each interval."""

    def __init__(self, cluster, store):
        self.counts = Counts()
        self._cluster, self._store = cluster, store
        self._commit_times_s = []
        self._peak_used_bytes = 0
        self._previous = self._read_totals()

    def record_progress(self, progress):
        self.counts = progress.counts

    async def probe_commits(self):
        """Start a write at a fixed rate, so that a stall weighs as much as it lasts."""

        async def time_commit(key):
            started_at = time.monotonic()
            with contextlib.suppress(StoreUnavailableError):
                await self._store.transact(Transaction(puts=[(key, b"")]))
            self._commit_times_s.append(time.monotonic() - started_at)

        async with asyncio.TaskGroup() as group:
            for index in itertools.cycle(range(100)):
                group.create_task(time_commit(b"probe/%d" % index))
                await asyncio.sleep(PROBE_INTERVAL_S)

    async def track_store_size(self):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                used_bytes = (await self._store.get_status()).used_bytes
                self._peak_used_bytes = max(self._peak_used_bytes, used_bytes)
            await asyncio.sleep(1)

    async def print_rows(self, started_at, interval_s, duration_s):
        for index in range(1, math.ceil(duration_s / interval_s) + 1):
            await asyncio.sleep(started_at + index * interval_s - time.time())
            click.echo(json.dumps({"at_s": index * interval_s} | self._take_row(interval_s)))

    def _take_row(self, interval_s):
        totals = self._read_totals()
        change = {key: value - self._previous[key] for key, value in totals.items()}
        times_s, self._commit_times_s = sorted(self._commit_times_s), []
        used_bytes, self._peak_used_bytes, self._previous = self._peak_used_bytes, 0, totals
        row = {key: change[key] for key in ("completed", "busy", "failed")}
        row["ttft_800_share"] = round(change["streams_within_target"] / (change["streams"] or 1), 4)
        for name, level in (("p50", 0.5), ("p99", 0.99), ("max", 1)):
            row[f"commit_{name}_ms"] = round(1000 * times_s[int(level * (len(times_s) - 1))])
        row["store_used_mb"] = round(used_bytes / 1e6)
        memory = {role: [p.memory_info() for p in ps] for role, ps in self._list_roles().items()}
        for role in ("router", "agent", "etcd"):
            row[f"{role}_rss_mb"] = round(max(info.rss for info in memory[role]) / 1e6)
        # The rest of etcd's RSS is its mapped file, which the kernel can reclaim.
        row["etcd_anonymous_mb"] = round(max(i.rss - i.shared for i in memory["etcd"]) / 1e6)
        for key in ("router", "etcd", "agent", "engine", "machine"):
            row[f"{key}_cores"] = round(change[key] / interval_s, 1)
        row["load_average"] = round(os.getloadavg()[0])
        return row

    def _read_totals(self):
        totals = Counter(msgspec.structs.asdict(self.counts))
        for role, processes in self._list_roles().items():
            totals[role] = sum(sum(process.cpu_times()[:2]) for process in processes)
        times = psutil.cpu_times()
        totals["machine"] = sum(times) - times.idle - times.iowait
        return totals

    def _list_roles(self):
        roles = {}
        for process in self._cluster.table.processes:
            roles.setdefault(process.spec.role, []).append(psutil.Process(process.pid))
        roles["etcd"] = [etcd for parent in roles.pop("journal") for etcd in parent.children()]
        return roles
