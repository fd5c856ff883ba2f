"""Collects this router's observations of each GPU, until they are taken as deltas."""

import math
from collections import defaultdict

from hearthline.billing.totals import HOUR_S
from hearthline.ledger.records import TICKS_PER_HOUR, TICKS_PER_S, Delta, GpuHour, add_interval
from hearthline.protocol.events import TokenCounts
from hearthline.router.fleet.fleet import Fleet
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.ledger.recent import HomeFigures, RecentFigures
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import AttemptLost, Completed, LossCause
from hearthline.runtime import Runtime

_PAID_WAIT_S = 10.0
_PAID_S_PER_BYTE = 0.05
"""An attempt proves availability for at most these two, so a home gains nothing by delaying it."""
_BLAMELESS_CAUSES = frozenset(
    {
        *(LossCause.INVALID_REQUEST, LossCause.CONTEXT_OVERFLOW, LossCause.INVALID_OUTPUT),
        *(LossCause.OUTPUT_TOO_LARGE, LossCause.PREEMPTED, LossCause.SUPERSEDED),
    }
)


class Recorder:
    """The fleet's `WorkObserver`."""

    def __init__(self, metro: str, fleet: Fleet, runtime: Runtime) -> None:
        self.recent = RecentFigures()
        """Of this metro's homes."""
        self._metro = metro
        self._fleet = fleet
        self._runtime = runtime
        self._deltas = defaultdict[tuple[str, int], Delta](Delta)

    def record_attempt(self, attempt: Attempt, result: Completed | AttemptLost | None) -> None:
        node, gpu, ended_at = attempt.node, _get_gpu(attempt), attempt.ended_at
        paid_s = 0.0
        if attempt.output_bytes and not isinstance(result, AttemptLost):
            paid_s = _PAID_WAIT_S + _PAID_S_PER_BYTE * attempt.output_bytes
        row = self._record_work(gpu, attempt.started_at, ended_at, paid_s)
        figures = (
            self.recent.get_current(node.node_id, ended_at) if node.is_local else HomeFigures()
        )
        counts, is_missed = row.counts, attempt.is_late
        figures.attempts += 1
        counts["attempts"] = counts.get("attempts", 0) + 1
        if isinstance(result, AttemptLost):
            is_missed |= result.cause not in _BLAMELESS_CAUSES
            figures.add_figures(HomeFigures(lost={result.cause.value: 1}))
            row.merge_row(GpuHour({f"lost:{result.cause}": 1}))
        elif result:
            figures.completed += 1
        if is_missed:
            figures.add_figures(HomeFigures(missed=1, late=int(attempt.is_late)))
            row.merge_row(GpuHour({"missed": 1, "late": int(attempt.is_late)}))
        if attempt.first_event_at <= ended_at and attempt.gpu_index is not None:
            figures.started += 1
            figures.first_token_ms += int(1000 * (attempt.first_event_at - attempt.started_at))
            figures.decode_ms += int(1000 * (ended_at - attempt.first_event_at))
            figures.output_tokens += attempt.token_count

    def record_tokens(self, attempt: Attempt, model: str, counts: TokenCounts) -> None:
        if attempt.output_bytes:
            hour = int(self._runtime.get_wall_time() // HOUR_S)
            sums = self._get_row(_get_gpu(attempt), hour).counts
            prompt_name, completion_name = f"prompt_tokens:{model}", f"completion_tokens:{model}"
            sums[prompt_name] = sums.get(prompt_name, 0) + counts.prompt_tokens
            sums[completion_name] = sums.get(completion_name, 0) + counts.completion_tokens

    def record_availability(self, gpu: Gpu, duration_s: float, *, is_paid: bool) -> None:
        """Record that `gpu` was available for the last `duration_s`."""
        end = round(self._runtime.get_wall_time() * TICKS_PER_S)
        start = end - math.ceil(duration_s * TICKS_PER_S) - 1  # It overlaps the previous interval.
        for hour in range(start // TICKS_PER_HOUR, end // TICKS_PER_HOUR + 1):
            row, offset = self._get_row(gpu, hour), hour * TICKS_PER_HOUR
            interval = max(start - offset, 0), min(end - offset, TICKS_PER_HOUR)
            add_interval(row.paid if is_paid else row.unprobed, *interval)

    def record_streams(self, counts: dict[str, float]) -> None:
        delta = self._deltas[self._metro, int(self._runtime.get_wall_time() // HOUR_S)]
        delta.streams = counts

    def take_deltas(self) -> dict[tuple[str, int], Delta]:
        """Return the observations since the last call, by the home's metro and the hour."""
        now = self._runtime.get_time()
        for node in self._fleet.nodes.values():
            for receiver in node.receivers.values():
                if isinstance(receiver, Attempt):
                    self._record_work(_get_gpu(receiver), receiver.started_at, now, 0.0)
        deltas, self._deltas = self._deltas, defaultdict(Delta)
        return deltas

    def _record_work(self, gpu: Gpu, started_at: float, now: float, paid_s: float) -> GpuHour:
        """Record a busy time, of which the last `paid_s` are paid. Return the row of its end."""
        end = round(self._runtime.get_wall_time() * TICKS_PER_S)
        start = end - round((now - started_at) * TICKS_PER_S)
        paid_start = max(start, end - round(paid_s * TICKS_PER_S))
        for hour in range(start // TICKS_PER_HOUR, end // TICKS_PER_HOUR + 1):
            row, offset = self._get_row(gpu, hour), hour * TICKS_PER_HOUR
            hour_end = min(end - offset, TICKS_PER_HOUR)
            add_interval(row.busy, max(start - offset, 0), hour_end)
            add_interval(row.paid, max(paid_start - offset, 0), hour_end)
        return row

    def _get_row(self, gpu: Gpu, hour: int) -> GpuHour:
        rows, key = self._deltas[gpu.node.link.peer.metro, hour].gpus, (gpu.node.node_id, gpu.index)
        if not (row := rows.get(key)):
            row = rows[key] = GpuHour(watts=gpu.info.active_watts)
        return row


def _get_gpu(attempt: Attempt) -> Gpu:
    """An adopted attempt counts for its home's first GPU, because its own is unknown."""
    return attempt.node.gpus[attempt.gpu_index or 0]
