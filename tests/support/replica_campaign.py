"""Rounds of random faults on real replicas, checked against the rules in docs/journal.md.

Safety: after each round, every replica has every acknowledged write. Liveness: the group recovers
without an operator, unless the disks and the running replicas are in a documented waiting state.
"""

import asyncio
import contextlib
import random
import shutil
import sys
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path

import msgspec

from hearthline.journal.etcd.maintenance import call_method
from hearthline.journal.store import select_prefix
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.group import Group, Phase, SupervisorStatus
from hearthline.journal.supervisor.membership import map_voter_ids
from tests.support.journal import ReplicaGroup, WriteLoad
from tests.support.replica_faults import ReplicaFaultInjector
from tests.support.waiting import wait_for_result

RECOVERY_TIMEOUT_S = 40.0
_WAIT_CONFIRMATION_S = 2.0
"""A waiting state counts once it has lasted this long."""


@dataclass(frozen=True)
class CampaignSettings:
    seed: int
    replica_count: int
    round_count: int
    has_watermark: bool = True
    """Without a watermark, a round has at most one bad disk."""
    previous_source_directory: Path | None = None
    """Another release's `src`. Each round then starts a random half of the replicas from it."""


@dataclass
class RoundResult:
    bad_disk_count: int
    wait_reasons: list[str] = field(default_factory=list)
    outages_s: list[float] = field(default_factory=list)
    """From each return of replicas to a group without a leader, until a write is acknowledged."""
    full_recovery_s: float = 0.0
    """The longest time from a return of replicas until all that are present vote."""
    acknowledged_count: int = 0


class _KeyValue(msgspec.Struct):
    key: bytes
    value: bytes


class _Range(msgspec.Struct):
    kvs: list[_KeyValue] = []


async def run_campaign(directory: Path, settings: CampaignSettings) -> AsyncIterator[RoundResult]:
    """Yield each round's result. A violation raises `AssertionError` or `TimeoutError`."""
    rng = random.Random(settings.seed)
    async with contextlib.AsyncExitStack() as stack:
        group = ReplicaGroup(directory, settings.replica_count, has_tls=True)
        stack.callback(shutil.rmtree, directory / "backups", ignore_errors=True)
        stack.callback(group.close)
        await group.bootstrap()
        load = WriteLoad(await group.open_store(), writer_count=2)
        stack.push_async_callback(load.close)
        if settings.has_watermark:
            await stack.enter_async_context(group.serve_watermark(load.store))
        client = await stack.enter_async_context(Group(group.config))
        injector = ReplicaFaultInjector(group, rng)
        campaign = _Campaign(settings, group, client, load, injector)
        await load.wait_for_writes()
        for round_index in range(settings.round_count):
            if source := settings.previous_source_directory:
                names = [name for name in group.names if rng.random() < 0.5]
                group.source_directories = dict.fromkeys(names, source)
            injector.log_action(f"round {round_index}", list(group.source_directories))
            yield await campaign.run_round()


@dataclass
class _Campaign:
    settings: CampaignSettings
    group: ReplicaGroup
    client: Group
    load: WriteLoad
    injector: ReplicaFaultInjector

    async def run_round(self) -> RoundResult:
        await self.injector.inject_round(sys.maxsize if self.settings.has_watermark else 1)
        result = RoundResult(len(self.injector.lost_disks))
        if self.injector.list_running_names() != self.group.names:
            await self._wait_for_recovery(result)
            self.injector.start_or_resume(self.group.names)
        if not await self._wait_for_recovery(result):
            await self._return_lost_disk()
            assert await self._wait_for_recovery(result), f"still waits: {result.wait_reasons}"
        await self._check_acknowledged_writes()
        result.acknowledged_count = len(self.load.acknowledged)
        return result

    async def _wait_for_recovery(self, result: RoundResult) -> bool:
        """Return True once writes commit and the running replicas vote; False if they may wait."""
        started_at = changed_at = time.monotonic()
        is_outage = not await self.client.find_leader()
        first_index, previous_reason = len(self.load.acknowledged_at), None
        while True:
            write_count = len(self.load.acknowledged_at)
            await asyncio.sleep(0.1)
            statuses, now = await self._fetch_statuses(), time.monotonic()
            is_committing = len(self.load.acknowledged_at) > write_count
            if is_committing and all(item and item.phase is Phase.VOTER for item in statuses):
                if is_outage:
                    result.outages_s.append(self.load.acknowledged_at[first_index] - started_at)
                result.full_recovery_s = max(result.full_recovery_s, now - started_at)
                self.injector.log_action(f"recovered in {now - started_at:.1f} s")
                return True
            reason = await self._find_wait_reason(is_committing) if all(statuses) else None
            if reason != previous_reason:
                previous_reason, changed_at = reason, now
            elif reason and now - changed_at > _WAIT_CONFIRMATION_S:
                assert all(item.reason or item.phase is Phase.VOTER for item in statuses if item)
                result.wait_reasons.append(reason)
                self.injector.log_action(f"waits, because {reason}: {statuses}")
                return False
            assert now - started_at < RECOVERY_TIMEOUT_S, f"no recovery: {statuses}"

    async def _fetch_statuses(self) -> list[SupervisorStatus | None]:
        names = self.injector.list_running_names()
        replicas = [replica for replica in self.group.config.replicas if replica.name in names]
        return await asyncio.gather(*map(self.client.fetch_supervisor_status, replicas))

    async def _find_wait_reason(self, is_committing: bool) -> str | None:
        """Apply the documented rules to the disks, without the supervisor's `decisions`."""
        names, replica_count = self.injector.list_running_names(), len(self.group.names)
        absent_names, majority = set(self.group.names) - set(names), replica_count // 2 + 1
        if leader := await self.client.find_leader():
            voter_names = await self._fetch_voter_names(leader[0])
            is_blocked = is_committing and voter_names and absent_names - voter_names
            return "an absent replica holds the vacancy" if is_blocked else None
        if len(names) < majority + (not self.settings.has_watermark):
            return "too few replicas are present"
        marker = await self._get_marker()
        disks = {name: ReplicaDisk(self.group.directory / name) for name in names}
        tails = {name: disk.read_voter_log(marker) for name, disk in disks.items()}
        logs = {name: tail for name, tail in tails.items() if tail and tail.position}
        if self.settings.has_watermark and not any(tail.has_marker for tail in logs.values()):
            return "no present voter has the last write"
        if len(logs) < majority and (absent_names or not self.settings.has_watermark):
            return "too few present replicas have a log"
        best_name = max(logs, key=lambda name: logs[name].position)
        voter_names = await self._fetch_voter_names(best_name)
        if voter_names and len(voter_names - absent_names) < majority:
            return "a present replica was rejoining, and too few voters are present"
        return None

    async def _fetch_voter_names(self, name: str) -> set[str]:
        return set(map_voter_ids(await self.client.fetch_members(name) or [], self.group.config))

    async def _get_marker(self) -> bytes:
        return (await self.load.store.get_watermark()).marker

    async def _return_lost_disk(self) -> None:
        """End a wait that needs an operator, by restoring the disk that it lacks."""
        marker = await self._get_marker()
        for name, path in reversed(self.injector.lost_disks):
            tail = ReplicaDisk(path).read_voter_log(marker)
            if tail and (tail.has_marker or not self.settings.has_watermark):
                self.injector.restart_with_disk(name, path)
                return
        raise AssertionError("the group waits for a disk that no fault has removed")

    async def _check_acknowledged_writes(self) -> None:
        """Read each replica's own state, so that a diverged or stalled follower is found too."""
        expected, selection = dict(self.load.acknowledged), select_prefix(b"load/", limit=0)
        parameters = {"key": selection.start, "range_end": selection.end}
        for name in self.group.names:
            response = await wait_for_result(
                lambda name=name: call_method(
                    self.client.get_endpoint(name), b"kv/range", parameters, _Range, timeout_s=10
                )
            )
            stored = {entry.key: entry.value for entry in response.kvs}
            lost_count = sum(stored.get(key) != value for key, value in expected.items())
            assert not lost_count, f"{name} lost or changed {lost_count} acknowledged writes"
