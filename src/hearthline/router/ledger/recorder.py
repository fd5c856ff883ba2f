"""Collects this router's observations of each GPU, until they are taken as deltas."""

import math
from collections import defaultdict
from collections.abc import Awaitable

import msgspec

from hearthline.billing.totals import HOUR_S
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.ledger.records import (
    TICKS_PER_HOUR,
    TICKS_PER_S,
    Delta,
    GpuHour,
    GpuKey,
    add_interval,
)
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.ledger.recent import HomeStatistics, RecentStatistics
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import AttemptLost, Completed, LossCause
from hearthline.runtime import Runtime

_BATCH_SIZE = 128
"""The end of an attempt only appends to a list. Its rows are updated with this many others."""
_PAID_WAIT_S = 10.0
_PAID_S_PER_BYTE = 0.05
"""An attempt proves availability for at most these two, so a home gains nothing by delaying it."""
_MAX_CONSECUTIVE_LOSSES = 3
_LOSS_TIMEOUT_S = 3600.0
"""After this time without a customer's attempt, a GPU's losses are forgotten."""
_UNCOUNTED_CAUSES = frozenset(
    {
        *(LossCause.INVALID_REQUEST, LossCause.CONTEXT_OVERFLOW, LossCause.INVALID_OUTPUT),
        *(LossCause.OUTPUT_TOO_LARGE, LossCause.PREEMPTED, LossCause.SUPERSEDED),
    }
)


class _EndedAttempt(msgspec.Struct, gc=False):
    gpu: Gpu
    started_at: float
    first_event_at: float
    """Infinite for an attempt without events, for an adopted one, and for a canary."""
    ended_at: float
    token_count: int
    output_bytes: int
    """0 for a canary that did not complete, which proves no availability."""
    is_late: bool
    is_completed: bool
    loss_cause: LossCause | None
    is_canary: bool


class Recorder:
    """Records each GPU's attempts and availability, as the fleet's `WorkObserver`."""

    def __init__(self, metro: str, fleet: Fleet, runtime: Runtime) -> None:
        self._metro = metro
        self._fleet = fleet
        self._runtime = runtime
        self._recent = RecentStatistics()
        self._attempts: list[_EndedAttempt] = []
        self._deltas = defaultdict[tuple[str, int], Delta](Delta)
        self._losses: dict[GpuKey, tuple[int, float]] = {}
        """The count and the last time of each GPU's consecutive losses of customers' attempts."""

    def list_failing_gpus(self) -> dict[GpuKey, None]:
        """Return the GPUs that lose every customer's attempt, whatever they do with probes."""
        self._add_batch()
        oldest_at = self._runtime.get_time() - _LOSS_TIMEOUT_S
        self._losses = {key: each for key, each in self._losses.items() if each[1] > oldest_at}
        return {key: None for key, (n, _) in self._losses.items() if n >= _MAX_CONSECUTIVE_LOSSES}

    def record_attempt(self, attempt: Attempt, result: Completed | AttemptLost | None) -> None:
        is_timed = attempt.gpu_index is not None and not attempt.is_canary
        is_completed = type(result) is Completed
        self._attempts.append(
            _EndedAttempt(
                _get_gpu(attempt),
                attempt.started_at,
                attempt.first_event_at if is_timed else math.inf,
                self._limit_end(attempt, attempt.ended_at),
                attempt.token_count,
                attempt.output_bytes if is_completed or not attempt.is_canary else 0,
                attempt.is_late,
                is_completed,
                result.cause if type(result) is AttemptLost else None,
                attempt.is_canary,
            )
        )
        if len(self._attempts) >= _BATCH_SIZE:
            self._add_batch()

    def record_availability(
        self, gpu: Gpu, duration_s: float, *, is_paid: bool, is_unrated: bool = False
    ) -> None:
        """Record that `gpu` was available for the last `duration_s`."""
        end = round(self._runtime.get_wall_time() * TICKS_PER_S)
        start = end - math.ceil(duration_s * TICKS_PER_S) - 1  # It overlaps the previous interval.
        for hour in range(start // TICKS_PER_HOUR, end // TICKS_PER_HOUR + 1):
            row, offset = self._get_row(gpu, hour), hour * TICKS_PER_HOUR
            interval = max(start - offset, 0), min(end - offset, TICKS_PER_HOUR)
            add_interval(row.paid if is_paid else row.unprobed, *interval)
            if is_unrated:
                add_interval(row.unrated, *interval)

    def record_streams(self, counts: dict[str, float]) -> None:
        """Call this once before `take_deltas`."""
        self._deltas[self._metro, int(self._runtime.get_wall_time() // HOUR_S)].streams = counts

    def sum_recent_statistics(self, window_s: float) -> Awaitable[dict[str, HomeStatistics]]:
        """Return the recent statistics of this metro's homes."""
        self._add_batch()
        return self._recent.sum_window(window_s, self._runtime.get_time())

    def take_deltas(self) -> dict[tuple[str, int], Delta]:
        """Return the observations since the last call, by the home's metro and the hour."""
        self._add_batch()
        now, wall_time = self._runtime.get_time(), self._runtime.get_wall_time()
        for node in self._fleet.nodes.values():
            for receiver in node.receivers.values():
                if isinstance(receiver, Attempt):
                    output_bytes = 0 if receiver.is_canary else receiver.output_bytes
                    started_at, ended_at = receiver.started_at, self._limit_end(receiver, now)
                    self._add_work(
                        _get_gpu(receiver),
                        wall_time + started_at - now,
                        ended_at - started_at,
                        output_bytes,
                    )
        deltas, self._deltas = self._deltas, defaultdict(Delta)
        return deltas

    def _add_batch(self) -> None:
        wall_offset_s = self._runtime.get_wall_time() - self._runtime.get_time()
        attempts, self._attempts = self._attempts, []
        for attempt in attempts:
            self._add_attempt(attempt, wall_offset_s)

    def _add_attempt(self, attempt: _EndedAttempt, wall_offset_s: float) -> None:
        node, ended_at, cause = attempt.gpu.node, attempt.ended_at, attempt.loss_cause
        started_at, duration_s = attempt.started_at + wall_offset_s, ended_at - attempt.started_at
        row = self._add_work(attempt.gpu, started_at, duration_s, attempt.output_bytes)
        row.counts["attempts"] = row.counts.get("attempts", 0) + 1
        if (cause or self._losses) and not attempt.is_canary:
            self._count_loss(attempt)
        statistics = (
            self._recent.get_current(node.node_id, ended_at) if node.is_local else HomeStatistics()
        )
        statistics.attempts += 1
        statistics.completed += attempt.is_completed
        if cause:
            statistics.add_statistics(HomeStatistics(lost={cause.value: 1}))
            row.merge_row(GpuHour({f"lost:{cause}": 1}))
        if attempt.is_late or (cause and cause not in _UNCOUNTED_CAUSES):
            statistics.add_statistics(HomeStatistics(missed=1, late=int(attempt.is_late)))
            row.merge_row(GpuHour({"missed": 1, "late": int(attempt.is_late)}))
        if attempt.first_event_at <= ended_at:
            statistics.started += 1
            statistics.first_token_ms += int(1000 * (attempt.first_event_at - attempt.started_at))
            statistics.decode_ms += int(1000 * (ended_at - attempt.first_event_at))
            statistics.output_tokens += attempt.token_count

    def _count_loss(self, attempt: _EndedAttempt) -> None:
        """Count a loss only if its grant followed the last one, since one power cut causes many."""
        key = attempt.gpu.node.node_id, attempt.gpu.index
        loss_count, lost_at = self._losses.get(key, (0, -math.inf))
        if attempt.is_completed:
            self._losses.pop(key, None)
        elif attempt.loss_cause and attempt.loss_cause not in _UNCOUNTED_CAUSES:
            self._losses[key] = loss_count + (attempt.started_at > lost_at), attempt.ended_at

    def _limit_end(self, attempt: Attempt, ended_at: float) -> float:
        """Return `ended_at`, or the start of a suspension of this router that has just ended.

        Another router has adopted the attempt meanwhile, and records the rest.
        """
        stall_s = self._fleet.loop_lag.get_stall_s(ended_at)
        is_suspension = stall_s > SESSION_TIMEOUT_S
        return max(attempt.started_at, ended_at - stall_s) if is_suspension else ended_at

    def _add_work(
        self, gpu: Gpu, started_at: float, duration_s: float, output_bytes: int
    ) -> GpuHour:
        """Add an attempt's time so far from the wall time `started_at`. Return the row of its end.

        The paid part starts with the attempt, so a later call for the same attempt only extends it.
        """
        paid_s = (
            min(duration_s, _PAID_WAIT_S + _PAID_S_PER_BYTE * output_bytes) if output_bytes else 0
        )
        start = round(started_at * TICKS_PER_S)
        end, paid_end = (round((started_at + each) * TICKS_PER_S) for each in (duration_s, paid_s))
        for hour in range(start // TICKS_PER_HOUR, end // TICKS_PER_HOUR + 1):
            row, offset = self._get_row(gpu, hour), hour * TICKS_PER_HOUR
            hour_start = max(start - offset, 0)
            add_interval(row.busy, hour_start, min(end - offset, TICKS_PER_HOUR))
            add_interval(row.paid, hour_start, min(paid_end - offset, TICKS_PER_HOUR))
        return row

    def _get_row(self, gpu: Gpu, hour: int) -> GpuHour:
        rows, key = self._deltas[gpu.node.link.peer.metro, hour].gpus, (gpu.node.node_id, gpu.index)
        if not (row := rows.get(key)):
            row = rows[key] = GpuHour()
        row.watts = gpu.info.active_watts
        return row


def _get_gpu(attempt: Attempt) -> Gpu:
    """Return the GPU for which `attempt` counts.

    An adopted attempt counts for its home's first GPU, because its own is unknown.
    """
    return attempt.node.gpus[attempt.gpu_index or 0]
