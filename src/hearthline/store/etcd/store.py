"""The store interface on an etcd cluster."""

import asyncio
import functools
import logging
import math
import ssl
from collections.abc import Awaitable, Callable, Sequence
from typing import NamedTuple

from hearthline.runtime import Runtime
from hearthline.store.checksums import verify_result
from hearthline.store.commit_queue import TRANSACTION_TIMEOUT_S, BatchResult
from hearthline.store.commit_scheduler import (
    MAX_SHARED_BYTES,
    CommitScheduler,
    create_failed_future,
)
from hearthline.store.etcd import maintenance
from hearthline.store.etcd.codec import (
    TRANSACT_PATH,
    decode_batch,
    decode_local_reads,
    encode_batch,
    encode_local_reads,
)
from hearthline.store.etcd.compaction import Compactor
from hearthline.store.etcd.confirmation import BatchCheck, Confirmer, needs_confirmation
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.stale_reads import StaleReader
from hearthline.store.interface import (
    LOOKUP_DELAY_S,
    Result,
    StoreFullError,
    StoreStatus,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.witness.client import Witness

MIN_TRY_TIMEOUT_S = 0.1
MAX_TRY_TIMEOUT_S = 0.5
STATUS_INTERVAL_S = 1.0
PIPELINE_DEPTH = 4
"""See journal/commit-path.md."""

_STALL_SHARE = 0.5
"""Tries are this share of a stall's duration apart, so that a long stall draws few of them."""
_MIN_THROUGHPUT_BYTES_PER_S = 4e6
_MAX_LARGE_WRITE_S = 20.0
"""How long one copy of a large value may take through a member that keeps its leader."""
_BULK_PROCESSING_S = 0.2
"""Added to the timeouts of a batch that may have thousands of operations."""
_REFUSAL_BACKOFF_S = 0.05
_LATENCY_SMOOTHING = 0.1
_LATENCY_MARGIN = 3
_MAX_SIZE_PEAK_S = 3.0
"""A compaction copies pages, and etcd counts both copies as in use for its next two commits."""
_BARRIER = Transaction(max_delay_s=LOOKUP_DELAY_S)

_Tries = dict[asyncio.Future[bytes], tuple[Endpoint, float]]
"""The endpoint and start time of each unanswered try."""
_PendingResults = dict[int, asyncio.Future[Result | Exception]]
"""The futures by their transaction's index in its batch."""
RESTART_DELAY_S = 1.0

_logger = logging.getLogger(__name__)


class _Rank(NamedTuple):
    """A member's rank. The least is preferred."""

    is_unavailable: bool = False
    is_late: bool = False
    has_slow_disk: bool = False
    is_follower: bool = False


class EtcdStore:
    """Sends each batch to the preferred member, and to the next ones while it has no answer.

    A try that times out stays open: if the cluster is merely slow, its answer comes first. The
    preferred member is chosen again every second, and is the leader unless that is unhealthy.
    """

    def __init__(
        self,
        urls: Sequence[str],
        ssl_context: ssl.SSLContext | None,
        quota_bytes: int,
        witness: Witness,
    ) -> None:
        """`ssl_context` is from `create_grpc_context`."""
        self.witness = witness
        create_endpoint = functools.partial(Endpoint, ssl_context=ssl_context, trust=witness.trust)
        self._endpoints = [create_endpoint(url) for url in urls]
        """The endpoints in order of preference."""
        self._confirmer = Confirmer(self._endpoints, create_endpoint)
        self._stale_reader = StaleReader(self._endpoints, lambda: witness.get_last_commit()[1])
        self._confirmations: set[asyncio.Task[None]] = set()
        self._quota_bytes = quota_bytes
        self._loop = asyncio.get_running_loop()
        self._runtime = Runtime()
        self._scheduler = CommitScheduler(
            self._commit_batch, self._get_try_timeout_s, self._get_pipeline_depth
        )
        self._answered_at = -math.inf
        self._latency_s = 0.0
        self._stalled_at = math.inf
        """When a try first timed out since the last answer."""
        self._raft_term = 0
        self._is_full = False
        """Both as of the latest status."""
        self._quota_reached_at = math.inf
        self._compactor = Compactor(self, quota_bytes)
        self._runtime.spawn_task(restart_on_error(self._poll_status))
        self._runtime.spawn_task(restart_on_error(lambda: witness.run(self, urls)))

    def transact(self, transaction: Transaction) -> asyncio.Future[Result]:
        if self.witness.refusal:
            return create_failed_future(StoreUnavailableError(self.witness.refusal))
        if transaction.may_be_stale:
            try:
                return self._stale_reader.queue.submit(transaction)
            except StoreUnavailableError as failure:
                return create_failed_future(failure.with_traceback(None))
        # etcd's own quota is only a backstop: it limits the file, which needs a rewrite to shrink.
        if transaction.needs_quota and self._is_full:
            error = StoreFullError(f"the quota of {self._quota_bytes} bytes is used up")
            return create_failed_future(error)
        return self._scheduler.submit(transaction)

    def call_before_batch(self, callback: Callable[[], None], max_delay_s: float) -> None:
        self._scheduler.call_before_batch(callback, max_delay_s)

    async def get_status(self) -> StoreStatus:
        status = await self._refresh_status()
        formats = {url: each.journal_format for url, each in self.witness.statuses.items()}
        return StoreStatus(status.db_size_in_use, self._quota_bytes, formats)

    async def reclaim_space(self) -> None:
        status = await self._refresh_status()
        is_slow = self._latency_s > MIN_TRY_TIMEOUT_S
        await self._compactor.compact_if_due(self._endpoints[0], status, is_slow=is_slow)
        if status.has_space_alarm:
            statuses = await maintenance.fetch_statuses(self._endpoints)
            if voters := [endpoint for endpoint in statuses if not statuses[endpoint].is_learner]:
                await maintenance.clear_space_alarms(voters)

    async def close(self) -> None:
        await self._runtime.cancel_tasks()
        await self._scheduler.close()
        await self._stale_reader.queue.close()
        await asyncio.gather(*self._confirmations)
        self._confirmer.close()
        await self.witness.close()

    def _get_pipeline_depth(self) -> int:
        """Return how many batches may overlap.

        While tries time out, more batches would only add to the cluster's backlog.
        """
        return PIPELINE_DEPTH if self._stalled_at == math.inf else 1

    def _get_try_timeout_s(self, *, is_urgent: bool = False) -> float:
        """Return how long a batch waits before it is sent to the next member too.

        A slow cluster gets one copy of one batch at a time. Only heartbeats probe it sooner.
        """
        stall_s = self._loop.time() - self._stalled_at
        timeout_s = min(max(MIN_TRY_TIMEOUT_S, _STALL_SHARE * stall_s), MAX_TRY_TIMEOUT_S)
        timeout_s = max(timeout_s, _LATENCY_MARGIN * self._latency_s)
        return min(timeout_s, MAX_TRY_TIMEOUT_S) if is_urgent else timeout_s

    async def _commit_batch(self, batch: list[Transaction]) -> Sequence[BatchResult]:
        try:
            return await self._send_batch(batch)
        except StoreFullError as error:
            remainder = [transaction for transaction in batch if not transaction.puts]
            results = iter(await self._send_batch(remainder) if remainder else ())
            return [error if transaction.puts else next(results) for transaction in batch]

    async def _send_batch(self, batch: list[Transaction]) -> Sequence[BatchResult]:
        """Return a future in place of each result that a second member has yet to confirm."""
        is_local = all(transaction.is_bulk_read for transaction in batch)
        response = await self._read_locally(batch) if is_local else None
        results, responder = response or await self._send_to_members(batch)
        futures: _PendingResults = {
            index: self._loop.create_future()
            for index, result in enumerate(results)
            if needs_confirmation(batch[index], result)
        }
        if not futures:
            return results
        task = self._loop.create_task(self._resolve_results(batch, results, responder, futures))
        self._confirmations.add(task)
        task.add_done_callback(self._confirmations.discard)
        return [futures.get(index, result) for index, result in enumerate(results)]

    async def _read_locally(self, batch: list[Transaction]) -> tuple[list[Result], Endpoint] | None:
        """Read one member's data as of a recent commit. Return None if that fails.

        In a Raft entry, every member would run the reads, and apply no write meanwhile.
        """
        if not (reads := [read for transaction in batch for read in transaction.reads]):
            return None
        commits = [transaction.as_of for transaction in batch if transaction.as_of]
        if len(commits) < len(batch):
            commits.append(await self._scheduler.submit(_BARRIER))
        revision, endpoint = max(each.revision for each in commits), self._endpoints[0]
        body = encode_local_reads(reads, revision, has_values=True)
        try:
            async with asyncio.timeout(self._get_try_timeout_s() + _BULK_PROCESSING_S):
                message = await endpoint.send(TRANSACT_PATH, body, is_bulk=True)
            header, found = decode_local_reads(endpoint.url, message, len(reads))
        except (StoreUnavailableError, TimeoutError):
            return None
        if any(each.cluster_id != header.cluster_id for each in commits):
            return None
        endpoint.member_id, remaining = header.member_id, iter(found)
        entries = ([e for _ in each.reads for e in next(remaining)] for each in batch)
        return [Result(True, revision, each, header.cluster_id) for each in entries], endpoint

    async def _resolve_results(
        self,
        batch: list[Transaction],
        results: list[Result],
        responder: Endpoint,
        futures: _PendingResults,
    ) -> None:
        """Set each of `futures`. Transactions that are not confirmed run on the next member."""
        deadline = self._loop.time() + self._scheduler.get_timeout_s(is_urgent=batch[0].is_urgent)
        failure: Exception = StoreUnavailableError("no second journal replica confirms the result")
        try:
            for remaining_count in reversed(range(len(self._endpoints))):
                verified = {index: verify_result(results[index]) for index in futures}
                damaged_entries = {entry for _, entries in verified.values() for entry in entries}
                if await self._confirmer.confirm_batch(
                    BatchCheck(batch, results, damaged_entries, responder.member_id),
                    responder,
                    self._get_try_timeout_s() + batch[0].is_bulk * _BULK_PROCESSING_S,
                    deadline - self._loop.time(),
                ):
                    for index, future in futures.items():
                        future.set_result(verified[index][0])
                    return
                if not remaining_count or self._loop.time() >= deadline:
                    break
                self._demote_endpoint(responder)
                batch, futures = [batch[i] for i in futures], dict(enumerate(futures.values()))
                results, responder = await self._send_to_members(batch)
        except Exception as error:
            failure = error.with_traceback(None)
        for future in futures.values():
            future.set_result(failure)

    async def _send_to_members(self, batch: list[Transaction]) -> tuple[list[Result], Endpoint]:
        size_bytes = sum(len(value) for transaction in batch for _, value in transaction.puts)
        transfer_s = (
            size_bytes / _MIN_THROUGHPUT_BYTES_PER_S + batch[0].is_bulk * _BULK_PROCESSING_S
        )
        started_at, is_urgent = self._loop.time(), batch[0].is_urgent
        get_timeout_s = self._scheduler.get_timeout_s
        timeout_s = self._get_try_timeout_s(is_urgent=is_urgent) + transfer_s
        error = StoreUnavailableError("no etcd member responded in time")
        tries: _Tries = {}
        failure_count, is_retry = 0, False
        body, earlier_commit = encode_batch(batch), self.witness.get_last_commit()
        try:
            while (now := self._loop.time()) < (
                deadline := started_at + get_timeout_s(is_urgent=is_urgent) + transfer_s
            ):
                endpoint, raft_term = self._endpoints[0], self._raft_term
                tries[endpoint.send(TRANSACT_PATH, body, is_bulk=batch[0].is_bulk)] = endpoint, now
                done, _ = await asyncio.wait(
                    tries, timeout=min(timeout_s, deadline - now), return_when="FIRST_COMPLETED"
                )
                if not done and _has_large_value(batch):
                    done = await self._wait_for_large_write(tries, endpoint, raft_term)
                for response in done:
                    responder, sent_at = tries.pop(response)
                    try:
                        results = self._accept_response(
                            response.result(), batch, responder, earlier_commit
                        )
                    except StoreFullError:
                        raise
                    except StoreUnavailableError as failure:
                        # The traceback would make a cycle that holds the batch's prompts.
                        error = failure.with_traceback(None)
                        failure_count += 1
                    else:
                        self._record_latency(self._loop.time() - sent_at - transfer_s)
                        if is_retry:
                            self._prefer_endpoint(responder)
                        return results, responder
                self._demote_endpoint(endpoint)
                is_retry = True
                if not done:
                    self._stalled_at = min(self._stalled_at, self._loop.time())
                    jitter = self._runtime.rng.uniform(0.9, 1.1)
                    timeout_s = jitter * self._get_try_timeout_s(is_urgent=is_urgent) + transfer_s
                elif failure_count >= len(self._endpoints):
                    failure_count = 0
                    await asyncio.sleep(self._runtime.add_jitter(_REFUSAL_BACKOFF_S))
            if tries and self._answered_at > started_at:
                # Other batches were answered meanwhile, so the cluster is slow and not down.
                self._latency_s = TRANSACTION_TIMEOUT_S
            raise error
        finally:
            for response in tries:
                if not response.cancel():
                    response.exception()  # Marks a failure as retrieved.

    async def _wait_for_large_write(
        self, tries: _Tries, endpoint: Endpoint, raft_term: int
    ) -> set[asyncio.Future[bytes]]:
        """Return the answered `tries`, or none once `endpoint` may have dropped the write.

        `raft_term` is from before the send, since a new leader drops the old one's proposals.
        On a slow link each further copy would be replicated too, ahead of every heartbeat.
        """
        timeout_at = self._loop.time() + _MAX_LARGE_WRITE_S
        while self._loop.time() < timeout_at and not any(each.done() for each in tries):
            status = await self._fetch_voter_status(endpoint)
            if not status or status.raft_term != raft_term:
                break
            await asyncio.wait(tries, timeout=MAX_TRY_TIMEOUT_S, return_when="FIRST_COMPLETED")
        return {each for each in tries if each.done()}

    def _accept_response(
        self,
        message: bytes,
        batch: Sequence[Transaction],
        endpoint: Endpoint,
        earlier_commit: tuple[int, int],
    ) -> list[Result]:
        header, results = decode_batch(endpoint.url, message, batch)
        self.witness.check_commit(header.cluster_id, header.revision, earlier_commit)
        endpoint.member_id = header.member_id
        return results

    def _record_latency(self, latency_s: float) -> None:
        # One late answer shows a slow cluster, not a dead member, and more tries would harm it.
        latency_s = min(max(0.0, latency_s), TRANSACTION_TIMEOUT_S)
        gain = 1 if latency_s > max(MIN_TRY_TIMEOUT_S, self._latency_s) else _LATENCY_SMOOTHING
        self._latency_s += gain * (latency_s - self._latency_s)
        self._answered_at, self._stalled_at = self._loop.time(), math.inf

    def _prefer_endpoint(self, endpoint: Endpoint) -> None:
        if endpoint is not self._endpoints[0]:
            self._endpoints.remove(endpoint)
            self._endpoints.insert(0, endpoint)

    def _demote_endpoint(self, endpoint: Endpoint) -> None:
        self._endpoints.remove(endpoint)
        self._endpoints.append(endpoint)

    async def _poll_status(self) -> None:
        previous_revision = 0
        while True:
            _, revision = self.witness.get_last_commit()
            await self._choose_member(previous_revision)
            previous_revision = revision
            await asyncio.sleep(self._runtime.add_jitter(STATUS_INTERVAL_S))

    async def _choose_member(self, min_revision: int) -> None:
        """Prefer the leader, because a follower adds a round trip to each commit."""

        async def rank_member(endpoint: Endpoint) -> _Rank:
            started_at, status = self._loop.time(), await self._fetch_voter_status(endpoint)
            if not status or status.header.revision < min_revision:
                return _Rank(is_unavailable=True)
            return _Rank(
                is_late=self._loop.time() - started_at > self._get_try_timeout_s(),
                has_slow_disk=self.witness.has_slow_disk(status.header.member_id),
                is_follower=not status.is_leader,
            )

        endpoints = self._endpoints[:]
        ranks = {each: await rank_member(each) for each in endpoints[:1]}
        if any(map(any, ranks.values())):
            other_ranks = await asyncio.gather(*map(rank_member, endpoints[1:]))
            ranks.update(zip(endpoints[1:], other_ranks, strict=True))
            self._endpoints.sort(key=ranks.__getitem__)
        for endpoint in endpoints:
            endpoint.prepare_connection()

    async def _refresh_status(self) -> maintenance.MemberStatus:
        for endpoint in self._endpoints[:]:
            if status := await self._fetch_voter_status(endpoint):
                return status
        raise StoreUnavailableError("no etcd member reports a leader")

    async def _fetch_voter_status(self, endpoint: Endpoint) -> maintenance.MemberStatus | None:
        """Return the status of a voter that knows a leader, and update the space in use."""
        status = await maintenance.fetch_status(endpoint)
        if not status or not status.leader or status.is_learner:
            return None
        self._raft_term = status.raft_term
        self._record_size(status.db_size_in_use)
        return status

    def _record_size(self, used_bytes: int) -> None:
        """Decide whether the quota is used up. A compaction's peak at most doubles the size."""
        now = self._loop.time()
        is_above = used_bytes >= self._quota_bytes
        self._quota_reached_at = min(self._quota_reached_at, now) if is_above else math.inf
        is_lasting = now - self._quota_reached_at >= _MAX_SIZE_PEAK_S
        self._is_full = is_lasting or used_bytes >= 2 * self._quota_bytes


def _has_large_value(batch: list[Transaction]) -> bool:
    return any(len(value) > MAX_SHARED_BYTES for each in batch for _, value in each.puts)


async def restart_on_error(run_loop: Callable[[], Awaitable[None]]) -> None:
    """Await `run_loop`, and call it again after each exception, which is logged."""
    while True:
        try:
            return await run_loop()
        except Exception:
            _logger.exception("restarting a background loop of the journal client")
            if (task := asyncio.current_task()) and task.cancelling():
                raise asyncio.CancelledError from None  # `gather` reports only the child's error.
            await asyncio.sleep(RESTART_DELAY_S)
