"""Where streams spent their time, beside the least that their homes needed."""

import statistics
from collections import Counter
from collections.abc import Iterable, Sequence
from typing import Any, NamedTuple

from hearthline.testbed.fake_engine.gpu import compute_prefill_work
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import EngineRun, History, RequestRecord
from hearthline.testbed.outcomes import TTFT_TARGET_MS, find_first_response
from hearthline.testbed.plan import Plan
from hearthline.testbed.report.engine_work import group_attempts
from hearthline.testbed.report.samples import get_quantile

_QUANTILES = {"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1.0}
_GROUPS = {"typical": (0.45, 0.55), "first_90_percent": (0.0, 0.9), "slowest_percent": (0.99, 1.0)}
"""Ranges of ranks by `ttft_ms`."""
_LONG_PREFILL_MS = 500


class Phases(NamedTuple):
    """The five phases after `ttft_ms` add up to it."""

    ttft_ms: float
    placement_ms: float
    """The time until the engine has the prompt: forwarding, search, grant and earlier attempts."""
    own_prefill_ms: float
    gpu_wait_ms: float
    """Other requests' prefills and decode steps, and loading a cached prefix."""
    commit_wait_ms: float
    """How long the first token waited at the router for the acknowledgement."""
    return_ms: float
    """The time from the engine to the client."""
    decode_ms: float
    """The time from the first token to the last."""
    finish_ms: float
    """The time from the last token to the stream's end, which waits for the outcome's commit."""
    home_rtt_ms: float
    ttft_limit_ms: float
    """`home_rtt_ms` and the prefill on an idle GPU of the same class, with the same cache."""
    decode_limit_ms: float
    """Alone on that GPU."""


class _Stream(NamedTuple):
    phases: Phases
    record: RequestRecord
    gpu_class: str
    is_gray: bool
    is_moved: bool

    def classify_delay(self) -> str:
        """Return the main reason for a late first token."""
        phases = self.phases
        if self.is_gray:
            return "gray_link"
        if self.is_moved:
            return "second_attempt"
        delays_ms = {
            "placement": phases.placement_ms,
            "gpu_wait": phases.gpu_wait_ms,
            "commit_wait": phases.commit_wait_ms,
            "return": phases.return_ms,
        }
        cause = max(delays_ms, key=delays_ms.__getitem__)
        return f"long_prefill_and_{cause}" if phases.own_prefill_ms >= _LONG_PREFILL_MS else cause


class PhaseTable:
    """The interactive streams whose first response had a token."""

    def __init__(self, plan: Plan, history: History) -> None:
        runs_by_label = group_by(history.engine_runs, lambda run: run.request_label)
        streams = (
            _measure_stream(plan, record, runs_by_label[record.label])
            for record in history.requests
            if record.is_interactive_stream
        )
        self._streams = sorted(filter(None, streams), key=lambda stream: stream.phases.ttft_ms)
        self._started_at = history.started_at

    def summarize_period(self, start_s: float, end_s: float) -> dict[str, Any]:
        """Return the figures of the streams that arrived between two seconds of the scenario."""
        streams = [
            stream
            for stream in self._streams
            if start_s <= round(stream.record.scheduled_at - self._started_at, 5) < end_s
        ]
        if not streams:
            return {}
        columns = map(sorted, zip(*(stream.phases for stream in streams), strict=True))
        late_streams = (stream for stream in streams if stream.phases.ttft_ms > TTFT_TARGET_MS)
        count = len(streams)
        return {
            "quantiles": {
                field: {name: get_quantile(column, level) for name, level in _QUANTILES.items()}
                for field, column in zip(Phases._fields, columns, strict=True)
            },
            **{
                name: _summarize_group(streams[int(low * count) : int(high * count) + 1])
                for name, (low, high) in _GROUPS.items()
            },
            "late_causes": dict(Counter(map(_Stream.classify_delay, late_streams)).most_common()),
        }


def _summarize_group(streams: Sequence[_Stream]) -> dict[str, Any]:
    columns = zip(Phases._fields, zip(*(s.phases for s in streams), strict=True), strict=True)
    class_counts = Counter(stream.gpu_class for stream in streams)
    return {
        "count": len(streams),
        **{field: round(statistics.fmean(column), 1) for field, column in columns},
        "prompt_tokens": round(statistics.fmean(s.record.prompt_tokens for s in streams)),
        "keyed_share": round(statistics.fmean(s.record.has_idempotency_key for s in streams), 3),
        "gpu_shares": {name: round(n / len(streams), 3) for name, n in class_counts.most_common()},
    }


def _measure_stream(plan: Plan, record: RequestRecord, runs: Iterable[EngineRun]) -> _Stream | None:
    response = find_first_response(record)
    if not (response and response.text and response.first_token_at and response.last_token_at):
        return None
    attempts = group_attempts(runs)
    attempt = next((each for each in attempts if each[-1].run == response.text[0].run), None)
    if not attempt or (generated_at := attempt[-1].first_token_at) is None:
        return None
    first_run, engines = attempt[0], plan.scenario.engines
    home = plan.homes[first_run.node_id]
    gpu = home.gpus[first_run.gpu_index]
    prefill_s = sum(run.prefill_s for run in attempt)
    acknowledged_at = min(record.acknowledged_at or generated_at, response.first_token_at)
    # An acknowledgement travels to the client as the token does, but not over the home's link.
    commit_wait_s = max(0.0, acknowledged_at - generated_at - home.link.rtt_ms / 2000)
    prefill_work = compute_prefill_work(
        record.prompt_tokens, first_run.cached_tokens, engines.prefill_slowdown_per_1k_tokens
    )
    token_count = sum(span.token_count for span in response.text)
    times_s = (
        response.first_token_at - record.scheduled_at,
        first_run.started_at - record.scheduled_at,
        prefill_s,
        generated_at - first_run.started_at - prefill_s,
        commit_wait_s,
        response.first_token_at - generated_at - commit_wait_s,
        response.last_token_at - response.first_token_at,
        response.ended_at - response.last_token_at,
        home.link.rtt_ms / 1000,
        home.link.rtt_ms / 1000 + prefill_work / gpu.prefill_tokens_per_s / engines.speed_factor,
        (token_count - 1) / gpu.decode_tokens_per_s / engines.speed_factor,
    )
    phases = Phases(*(1000 * time_s for time_s in times_s))
    return _Stream(phases, record, gpu.name, home.is_gray, attempt is not attempts[0])
