"""Samples the requests, commit times, memory and CPU time of a running cluster."""

import asyncio
import contextlib
import itertools
import json
import math
import os
import time
from collections import Counter, defaultdict

import click
import msgspec
import psutil

from hearthline.journal.archive_position import read_journal_view
from hearthline.store.interface import StoreUnavailableError, Transaction
from hearthline.testbed.load.worker import Counts

PROBE_INTERVAL_S = 0.2


class Sampler:
    """Prints one row for each interval. A process that ends loses its CPU time of that interval."""

    def __init__(self, cluster, store):
        self.started = asyncio.Event()
        self._cluster, self._store = cluster, store
        self._counts = self._previous_counts = Counts()
        self._started_at = 0.0
        self._commit_times_s = []
        self._peak_used_bytes = self._peak_lag_s = 0
        self._cpu_times_s, self._idle_time_s = {}, 0.0

    def record_progress(self, progress):
        self._counts, self._started_at = progress.counts, time.time() - progress.elapsed_s
        self.started.set()

    async def run(self, interval_s, duration_s):
        await self.started.wait()
        await asyncio.to_thread(self._sample_processes, interval_s)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(each) for each in (self._probe(), self._track_journal())]
            for index in range(1, math.ceil(duration_s / interval_s) + 1):
                await asyncio.sleep(self._started_at + index * interval_s - time.time())
                row = {"at_s": index * interval_s} | self._take_row()
                row |= await asyncio.to_thread(self._sample_processes, interval_s)
                click.echo(json.dumps(row))
            for task in tasks:
                task.cancel()

    async def _probe(self):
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

    async def _track_journal(self):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                used_bytes = (await self._store.get_status()).used_bytes
                self._peak_used_bytes = max(self._peak_used_bytes, used_bytes)
                lag_s = (await read_journal_view(self._store)).archive_lag_s
                self._peak_lag_s = max(self._peak_lag_s, lag_s)
            await asyncio.sleep(2)

    def _take_row(self):
        change = Counter(msgspec.structs.asdict(self._counts))
        change.subtract(msgspec.structs.asdict(self._previous_counts))
        row = {key: change[key] for key in ("completed", "busy", "failed")}
        row["clean_share"] = round(change["streams_within_target"] / (change["streams"] or 1), 4)
        times_s = sorted(self._commit_times_s) or [0]
        for name, level in (("p50", 0.5), ("p99", 0.99)):
            row[f"commit_{name}_ms"] = round(1000 * times_s[int(level * (len(times_s) - 1))])
        row["journal_mb"] = round(self._peak_used_bytes / 1e6)
        row["archive_lag_s"] = round(self._peak_lag_s)
        self._previous_counts, self._commit_times_s = self._counts, []
        self._peak_used_bytes = self._peak_lag_s = 0
        return row

    def _sample_processes(self, interval_s):
        cpu_s, memory_mb = Counter(), defaultdict(list)
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.NoSuchProcess, ProcessLookupError):
                leader = self._cluster.table.find_process(os.getpgid(process.pid))
                role = leader.spec.role if leader else "harness"
                total_s, memory = sum(process.cpu_times()[:2]), process.memory_info()
                cpu_s[role] += total_s - self._cpu_times_s.get(process, 0)
                self._cpu_times_s[process] = total_s
                # The rest of etcd's RSS is its mapped file, which the kernel can reclaim.
                size_bytes = memory.rss - memory.shared * (role == "journal")
                memory_mb[role].append(round(size_bytes / 1e6))
        cores, times = os.sched_getaffinity(0), psutil.cpu_times(percpu=True)
        idle_time_s = sum(times[core].idle + times[core].iowait for core in cores)
        cpu_s["idle"], self._idle_time_s = idle_time_s - self._idle_time_s, idle_time_s
        return {
            "router_mb": memory_mb["router"],
            **{f"{role}_mb": max(memory_mb[role], default=0) for role in ("agent", "standby")},
            "etcd_anonymous_mb": max(memory_mb["journal"], default=0),
            "cores": {role: round(each / interval_s, 2) for role, each in sorted(cpu_s.items())},
        }
