"""Confirms one member's results with a second member's data.

A checksum covers a value, but neither its revision nor the absence of a key. A member with such
damage evaluates conditions differently, and then lacks writes too. So a second member reads its
own data as it was just before the batch, and the batch must have the same results on that data.
See journal/damaged-replicas.md.
"""

import asyncio
import contextlib
import itertools
import math
from collections.abc import Callable, Mapping, Sequence
from operator import attrgetter
from typing import TypeAlias

import msgspec

from hearthline.store.etcd import codec, maintenance
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
    Condition,
    Entry,
    KeyRange,
    Result,
    StoreUnavailableError,
    Transaction,
    check_condition,
)

_MIN_POLL_DELAY_S = 0.004
_MAX_POLL_DELAY_S = 0.05
_POLL_DELAY_SHARE = 0.5
"""The delay between polls, as a share of the time for which a check has waited."""
_RACE_INTERVAL_S = 2.0
"""How often all members are asked at once, so that the nearest becomes the preferred one."""


_Writes: TypeAlias = dict[bytes, int | None]
"""The new revision of each key, or None for a deleted one."""
_get_key_and_revision = attrgetter("key", "revision")


class _Read(msgspec.Struct, gc=False):
    """A read of a batch. Its result is that of `local_read` before the batch, with `writes`."""

    local_read: bytes | KeyRange
    limit: int = 1
    writes: _Writes | None = None


def needs_confirmation(transaction: Transaction, result: Result) -> bool:
    if transaction.reads or not result.is_applied:
        return True
    return transaction.needs_confirmation and bool(transaction.conditions)


class BatchCheck:
    """The local reads that determine a batch's results, and their comparison with those results."""

    def __init__(
        self,
        batch: Sequence[Transaction],
        results: Sequence[Result],
        damaged_entries: set[Entry],
        member_id: int,
    ) -> None:
        """Only values that fail their checksums, the `damaged_entries`, are compared."""
        self.member_id = member_id
        """The member that gave `results`."""
        self._cluster_id, self._damaged_entries = results[0].cluster_id, damaged_entries
        self._is_bulk = batch[0].is_bulk
        self._steps: list[tuple[Sequence[Condition], list[_Read], Result]] = []
        """The conditions, reads and result of each transaction to confirm."""
        writes: _Writes = {}
        has_writes, local_reads = False, dict[bytes | KeyRange, None]()
        for transaction, result in zip(batch, results, strict=True):
            has_writes = has_writes or transaction.has_writes
            if result.is_applied:
                for key in transaction.deletes:
                    writes[key] = None
                for key, _ in transaction.puts:
                    writes[key] = result.revision
            if needs_confirmation(transaction, result):
                reads = transaction.reads if result.is_applied else transaction.conflict_reads
                planned_reads = [_plan_read(read, writes) for read in reads]
                self._steps.append((transaction.conditions, planned_reads, result))
                for key, _ in transaction.conditions:
                    local_reads[key] = None
                for read in planned_reads:
                    local_reads[read.local_read] = None
        self._reads = list(local_reads)
        self._revision = results[0].revision - has_writes

    async def compare_with(self, endpoint: Endpoint) -> bool:
        """Return whether the member's data agree, or raise `StoreUnavailableError`."""
        stored: list[list[Entry]] = []
        for start in range(0, len(self._reads), MAX_TRANSACTION_OPERATIONS):
            reads = self._reads[start : start + MAX_TRANSACTION_OPERATIONS]
            stored += await self._fetch_entries(endpoint, reads)
        has_damage = not self._damaged_entries or self._damaged_entries.issubset(
            itertools.chain.from_iterable(stored)
        )
        return has_damage and self._has_same_results(dict(zip(self._reads, stored, strict=True)))

    async def _fetch_entries(
        self, endpoint: Endpoint, reads: Sequence[bytes | KeyRange]
    ) -> list[list[Entry]]:
        """Poll a member that lags. A linearizable read would wait for up to four of its fsyncs.

        One check at a time polls, and the others wait for the revision that it finds. Otherwise a
        member that lags for lack of CPU time would get more calls, the further it falls behind.
        """
        get_time, started_at = asyncio.get_running_loop().time, math.inf
        while (entries := await self._read_entries(endpoint, reads)) is None:
            started_at = min(started_at, get_time())
            async with endpoint.poll_lock:
                while endpoint.applied_revision < self._revision:
                    delay_s = _POLL_DELAY_SHARE * (get_time() - started_at)
                    await asyncio.sleep(min(max(_MIN_POLL_DELAY_S, delay_s), _MAX_POLL_DELAY_S))
                    if (entries := await self._read_entries(endpoint, reads)) is not None:
                        return entries
        return entries

    async def _read_entries(
        self, endpoint: Endpoint, reads: Sequence[bytes | KeyRange]
    ) -> list[list[Entry]] | None:
        """Return None if the member has not applied the revision yet."""
        has_values = bool(self._damaged_entries)
        body = codec.encode_local_reads(reads, self._revision, has_values=has_values)
        try:
            message = await endpoint.send(codec.TRANSACT_PATH, body, is_bulk=self._is_bulk)
        except StoreUnavailableError as error:
            if "future revision" not in str(error):
                raise
            endpoint.applied_revision = min(endpoint.applied_revision, self._revision - 1)
            return None
        header, entries = codec.decode_local_reads(endpoint.url, message, len(reads))
        if header.cluster_id != self._cluster_id or header.member_id == self.member_id:
            raise StoreUnavailableError(f"{endpoint.url}: not another member of the etcd cluster")
        endpoint.applied_revision = header.revision
        return entries

    def _has_same_results(self, stored: Mapping[bytes | KeyRange, list[Entry]]) -> bool:
        for conditions, reads, result in self._steps:
            is_applied = True
            for key, expected in conditions:
                entries = stored[key]
                is_applied &= check_condition(expected, entries[0].revision if entries else None)
            revisions: list[tuple[bytes, int | None]] = []
            for read in reads:
                found = map(_get_key_and_revision, stored[read.local_read])
                if read.writes:
                    merged = dict(found) | read.writes
                    revisions += sorted(item for item in merged.items() if item[1])[: read.limit]
                else:
                    revisions += found
            if is_applied != result.is_applied:
                return False
            if revisions != list(map(_get_key_and_revision, result.entries)):
                return False
        return True


class Confirmer:
    """Asks the members in turn, and first the one that gave the last confirmation.

    If none confirms, the responder lists the voters. It may be the only one, as after a restore,
    or the others may have addresses that the router's configuration lacks, as after a replacement.
    """

    def __init__(
        self, endpoints: Sequence[Endpoint], create_endpoint: Callable[[str], Endpoint]
    ) -> None:
        self._endpoints = list(endpoints)
        """The endpoints in order of preference."""
        self._configured_urls = {endpoint.url for endpoint in endpoints}
        self._create_endpoint = create_endpoint
        self._had_sole_voter = False
        self._race_due_at = 0.0

    async def confirm_batch(
        self, check: BatchCheck, responder: Endpoint, try_timeout_s: float, timeout_s: float
    ) -> bool:
        """Return whether another member agrees with `responder`, or that is the only voter."""
        tries: dict[asyncio.Task[bool], Endpoint] = {}
        asked: set[Endpoint] = set()
        loop = asyncio.get_running_loop()
        deadline = loop.time() + timeout_s
        # If the preferred member has become the responder, the next may be the leader that failed.
        is_race_due = loop.time() >= self._race_due_at or self._endpoints[0] is responder
        if is_race := is_race_due and not self._had_sole_voter:
            self._race_due_at = loop.time() + _RACE_INTERVAL_S

        async def ask_member(endpoint: Endpoint) -> bool:
            with contextlib.suppress(StoreUnavailableError):
                if endpoint is not responder:
                    return await check.compare_with(endpoint)
                voters = await maintenance.list_voters(responder, timeout_s)
                self._update_endpoints({url for each in voters for url in each.client_urls})
                return [each.member_id for each in voters] == [check.member_id]
            return False

        try:
            while (remaining_s := deadline - loop.time()) > 0:
                if candidates := [each for each in self._endpoints if each not in asked]:
                    endpoint = min(
                        candidates, key=lambda e: (e is responder) != self._had_sole_voter
                    )
                    asked.add(endpoint)
                    tries[loop.create_task(ask_member(endpoint))] = endpoint
                    if is_race and any(each is not responder for each in set(candidates) - asked):
                        continue
                elif not tries:
                    break
                wait_s = min(try_timeout_s, remaining_s)
                done, _ = await asyncio.wait(tries, timeout=wait_s, return_when="FIRST_COMPLETED")
                for task in done:
                    endpoint = tries.pop(task)
                    if task.result():
                        self._had_sole_voter = endpoint is responder
                        self._endpoints.sort(key=lambda each: each is not endpoint)
                        return True
            return False
        finally:
            for task in tries:
                task.cancel()

    def close(self) -> None:
        for endpoint in self._endpoints:
            endpoint.close()

    def _update_endpoints(self, voter_urls: set[str]) -> None:
        endpoints = {endpoint.url: endpoint for endpoint in self._endpoints}
        for url in endpoints.keys() - voter_urls - self._configured_urls:
            endpoints.pop(url).close()
        new_endpoints = map(self._create_endpoint, sorted(voter_urls - endpoints.keys()))
        self._endpoints = [*endpoints.values(), *new_endpoints]


def _plan_read(read: bytes | KeyRange, writes: _Writes) -> _Read:
    """`writes` are those of the batch that precede `read`."""
    if isinstance(read, bytes):
        return _Read(read, 1, {read: writes[read]} if read in writes else None)
    seen = {key: revision for key, revision in writes.items() if read.start <= key < read.end}
    # The batch can have deleted some of the range's keys.
    return _Read(KeyRange(read.start, read.end, read.limit + len(seen)), read.limit, seen)
