"""Rounds of random faults on real replicas, inside the fault model of docs/journal.md.

Safety: after each round, every replica has every acknowledged write. Liveness: whenever a majority
with intact disks runs, writes commit and every running replica votes, without an operator.
"""

import asyncio
import contextlib
import random
import shutil
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path

from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.group import Group
from hearthline.store.witness.messages import Phase
from tests.support.journal import ReplicaGroup, WriteLoad, start_router_load
from tests.support.replica_faults import ReplicaFaultInjector

RECOVERY_TIMEOUT_S = 40.0


@dataclass(frozen=True)
class CampaignSettings:
    seed: int
    replica_count: int
    round_count: int
    has_disk_faults: bool = False


@dataclass
class RoundResult:
    bad_disk_count: int
    outages_s: list[float] = field(default_factory=list)
    """From each return of replicas to a group without a leader, until a write is acknowledged."""
    full_recovery_s: float = 0.0
    """The longest time from a return of replicas until all that are present vote."""
    acknowledged_count: int = 0


async def run_campaign(directory: Path, settings: CampaignSettings) -> AsyncIterator[RoundResult]:
    """Yield each round's result. A violation raises `AssertionError` or `TimeoutError`."""
    async with contextlib.AsyncExitStack() as stack:
        group = ReplicaGroup(directory, settings.replica_count, has_tls=True)
        stack.callback(shutil.rmtree, directory / "backups", ignore_errors=True)
        stack.callback(group.close)
        for name in group.names if settings.has_disk_faults else ():
            group.wrap_etcd(name, "true")
        await group.bootstrap()
        load = await start_router_load(group, max_delay_s=0)
        stack.push_async_callback(load.close)
        client = await stack.enter_async_context(Group(group.config))
        campaign = _Campaign(group, client, load, settings)
        for round_index in range(settings.round_count):
            yield await campaign.run_round(round_index)


class _Campaign:
    def __init__(
        self, group: ReplicaGroup, client: Group, load: WriteLoad, settings: CampaignSettings
    ):
        self._group, self._client, self._load = group, client, load
        rng = random.Random(settings.seed)
        self._injector = ReplicaFaultInjector(
            group, rng, self._is_witnessed, settings.has_disk_faults
        )

    async def run_round(self, round_index: int) -> RoundResult:
        injector, names = self._injector, self._group.names
        injector.log_action(f"round {round_index}")
        await injector.inject_round()
        result = RoundResult(len(injector.lost_disks))
        running_names = injector.list_running_names()
        intact_count = len(set(running_names) - set(injector.lost_disks))
        if running_names != names and 2 * intact_count > len(names):
            await self._wait_for_recovery(result)
        injector.start_or_resume(names)
        await self._wait_for_recovery(result)
        lost_counts = await self._load.count_lost_writes(self._group)
        assert not lost_counts, f"acknowledged writes are lost or changed: {lost_counts}"
        voter_count = len(await self._group.list_voter_urls())
        assert voter_count == len(names), f"etcd has {voter_count} voters"
        result.acknowledged_count = len(self._load.acknowledged)
        return result

    async def _wait_for_recovery(self, result: RoundResult) -> None:
        started_at, times = time.monotonic(), self._load.acknowledged_at
        is_outage, first_index = not await self._client.find_leader(), len(times)
        replicas = list(map(self._group.config.get_replica, self._injector.list_running_names()))
        while True:
            write_count = len(times)
            await asyncio.sleep(0.1)
            statuses = await asyncio.gather(*map(self._client.fetch_supervisor_status, replicas))
            elapsed_s = time.monotonic() - started_at
            if len(times) > write_count and all(s and s.phase is Phase.VOTER for s in statuses):
                break
            assert elapsed_s < RECOVERY_TIMEOUT_S, f"no recovery: {statuses}"
        if is_outage:
            result.outages_s.append(times[first_index] - started_at)
        result.full_recovery_s = max(result.full_recovery_s, elapsed_s)
        self._injector.log_action(f"recovered in {elapsed_s:.1f} s")

    def _is_witnessed(self, copy_directory: Path) -> bool:
        """Return whether the router has a later history than the copy, or the copy has no data."""
        disk = ReplicaDisk(copy_directory)
        if not disk.has_data():
            return True
        with contextlib.closing(disk.state_file):
            own = disk.state_file.read_value().history
        return any(
            (history.member, history.incarnations) > (own.member, own.incarnations)
            for history in self._load.store.witness.histories
            if history.member.name == own.member.name
        )
