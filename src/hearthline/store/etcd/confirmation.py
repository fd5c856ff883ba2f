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
from collections.abc import Callable, Iterator, Mapping, Sequence

from hearthline.store.etcd import codec, maintenance
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.interface import (
    MAX_TRANSACTION_OPERATIONS,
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
        self._batch, self._results, self._damaged_entries = batch, results, damaged_entries
        self._is_bulk = batch[0].is_bulk
        self._revision = results[0].revision - any(each.has_writes for each in batch)
        self._reads: list[bytes | KeyRange] = []
        for transaction, _, reads, writes in self._list_steps():
            self._reads += (key for key, _ in transaction.conditions)
            for read in reads:
                if isinstance(read, KeyRange):  # The batch can have deleted some of its keys.
                    limit = read.limit + len(_select_writes(read, writes))
                    read = KeyRange(read.start, read.end, limit)
                self._reads.append(read)

    async def compare_with(self, endpoint: Endpoint) -> bool:
        """Return whether the member's data agree, or raise `StoreUnavailableError`."""
        stored: list[list[Entry]] = []
        for start in range(0, len(self._reads), MAX_TRANSACTION_OPERATIONS):
            reads = self._reads[start : start + MAX_TRANSACTION_OPERATIONS]
            stored += await self._fetch_entries(endpoint, reads)
        has_damage = not self._damaged_entries or self._damaged_entries.issubset(
            itertools.chain.from_iterable(stored)
        )
        return has_damage and self._has_same_results(iter(stored))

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
        if header.cluster_id != self._results[0].cluster_id or header.member_id == self.member_id:
            raise StoreUnavailableError(f"{endpoint.url}: not another member of the etcd cluster")
        endpoint.applied_revision = header.revision
        return entries

    def _has_same_results(self, stored: Iterator[list[Entry]]) -> bool:
        for transaction, result, reads, writes in self._list_steps():
            outcomes = [
                check_condition(expected, entries[0].revision if entries else None)
                for (_, expected), entries in zip(transaction.conditions, stored, strict=False)
            ]
            revisions: list[tuple[bytes, int | None]] = []
            for read, entries in zip(reads, stored, strict=False):
                merged = {e.key: e.revision for e in entries} | _select_writes(read, writes)
                limit = read.limit if isinstance(read, KeyRange) else 1
                revisions += sorted(item for item in merged.items() if item[1])[:limit]
            if all(outcomes) != result.is_applied:
                return False
            if revisions != [(entry.key, entry.revision) for entry in result.entries]:
                return False
        return True

    def _list_steps(
        self,
    ) -> Iterator[tuple[Transaction, Result, Sequence[bytes | KeyRange], dict[bytes, int | None]]]:
        """Yield each transaction to confirm, its result, its reads and the writes that they see."""
        writes: dict[bytes, int | None] = {}
        """The new revision of each key, or None for a deleted one."""
        for transaction, result in zip(self._batch, self._results, strict=True):
            if result.is_applied:
                writes.update(dict.fromkeys(transaction.deletes))
                writes.update((key, result.revision) for key, _ in transaction.puts)
            if needs_confirmation(transaction, result):
                reads = transaction.reads if result.is_applied else transaction.conflict_reads
                yield transaction, result, reads, writes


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


def _select_writes(
    read: bytes | KeyRange, writes: Mapping[bytes, int | None]
) -> dict[bytes, int | None]:
    if isinstance(read, KeyRange):
        return {key: revision for key, revision in writes.items() if read.start <= key < read.end}
    return {read: writes[read]} if read in writes else {}
