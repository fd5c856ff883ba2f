"""Collects this router's observations of each GPU, until they are taken as deltas."""

import math
from collections import defaultdict
from collections.abc import Awaitable

import msgspec

from hearthline.billing.bills import Payment
from hearthline.billing.totals import HOUR_S
from hearthline.ledger.records import (
    TICKS_PER_HOUR,
    TICKS_PER_S,
    Delta,
    GpuHour,
    add_counts,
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


class Recorder:
    """Records each GPU's attempts, tokens and availability, as the fleet's `WorkObserver`."""

    def __init__(self, metro: str, fleet: Fleet, runtime: Runtime) -> None:
        self._metro = metro
        self._fleet = fleet
        self._runtime = runtime
        self._recent = RecentStatistics()
        self._attempts: list[_EndedAttempt] = []
        self._deltas = defaultdict[tuple[str, int], Delta](Delta)

    def record_attempt(self, attempt: Attempt, result: Completed | AttemptLost | None) -> None:
        is_timed = attempt.gpu_index is not None and not attempt.is_canary
        is_completed = type(result) is Completed
        self._attempts.append(
            _EndedAttempt(
                _get_gpu(attempt),
                attempt.started_at,
                attempt.first_event_at if is_timed else math.inf,
                attempt.ended_at,
                attempt.token_count,
                attempt.output_bytes if is_completed or not attempt.is_canary else 0,
                attempt.is_late,
                is_completed,
                result.cause if type(result) is AttemptLost else None,
            )
        )
        if len(self._attempts) >= _BATCH_SIZE:
            self._add_batch()

    def record_payment(self, payment: Payment) -> None:
        work, hour = payment.work, int(payment.finished_at // HOUR_S)
        rows = self._deltas[work.metro, hour].gpus
        counts = {
            f"prompt_tokens:{payment.model}": work.prompt_tokens,
            f"completion_tokens:{payment.model}": work.completion_tokens,
        }
        add_counts(rows.setdefault((payment.node_id, work.gpu_index), GpuHour()).counts, counts)

    def record_availability(self, gpu: Gpu, duration_s: float, *, is_paid: bool) -> None:
        """Record that `gpu` was available for the last `duration_s`."""
        end = round(self._runtime.get_wall_time() * TICKS_PER_S)
        start = end - math.ceil(duration_s * TICKS_PER_S) - 1  # It overlaps the previous interval.
        for hour in range(start // TICKS_PER_HOUR, end // TICKS_PER_HOUR + 1):
            row, offset = self._get_row(gpu, hour), hour * TICKS_PER_HOUR
            interval = max(start - offset, 0), min(end - offset, TICKS_PER_HOUR)
            add_interval(row.paid if is_paid else row.unprobed, *interval)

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
                    self._add_work(_get_gpu(receiver), wall_time, now - receiver.started_at, 0.0)
        deltas, self._deltas = self._deltas, defaultdict(Delta)
        return deltas

    def _add_batch(self) -> None:
        wall_offset_s = self._runtime.get_wall_time() - self._runtime.get_time()
        attempts, self._attempts = self._attempts, []
        for attempt in attempts:
            self._add_attempt(attempt, wall_offset_s)

    def _add_attempt(self, attempt: _EndedAttempt, wall_offset_s: float) -> None:
        node, ended_at, cause = attempt.gpu.node, attempt.ended_at, attempt.loss_cause
        duration_s, paid_s = ended_at - attempt.started_at, 0.0
        if attempt.output_bytes and not cause:
            paid_s = min(duration_s, _PAID_WAIT_S + _PAID_S_PER_BYTE * attempt.output_bytes)
        row = self._add_work(attempt.gpu, ended_at + wall_offset_s, duration_s, paid_s)
        row.counts["attempts"] = row.counts.get("attempts", 0) + 1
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

    def _add_work(self, gpu: Gpu, wall_time: float, duration_s: float, paid_s: float) -> GpuHour:
        """Add a busy time that ends at `wall_time` with `paid_s`. Return the row of its end."""
        end = round(wall_time * TICKS_PER_S)
        start, paid_start = end - round(duration_s * TICKS_PER_S), end - round(paid_s * TICKS_PER_S)
        for hour in range(start // TICKS_PER_HOUR, end // TICKS_PER_HOUR + 1):
            row, offset = self._get_row(gpu, hour), hour * TICKS_PER_HOUR
            hour_end = min(end - offset, TICKS_PER_HOUR)
            add_interval(row.busy, max(start - offset, 0), hour_end)
            add_interval(row.paid, max(paid_start - offset, 0), hour_end)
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
