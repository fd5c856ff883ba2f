"""What the engines did for each request, according to their logs."""

from collections.abc import Iterable, Sequence

import msgspec

from hearthline.testbed.checker.duplicates import find_duplicates
from hearthline.testbed.checker.outages import Outages
from hearthline.testbed.grouping import group_by
from hearthline.testbed.history import EngineRun, History, RequestRecord
from hearthline.testbed.outcomes import get_status
from hearthline.testbed.plan import Plan


class EngineWork(msgspec.Struct, gc=False):
    """The work for one request, over all of its submissions."""

    attempt_count: int = 0
    resubmission_count: int = 0
    """Prefills that an agent cancelled and then submitted again."""
    is_moved: bool = False
    """One submission had more than one attempt."""
    cached_tokens: int = 0
    """The tokens cached at the start of the last attempt, so without its own earlier chunks."""
    duplicate_count: int = 0
    reachable_duplicate_count: int = 0
    # The fields below count only the part of each run that lies within the scored time.
    slot_s: float = 0.0
    gpu_s: float = 0.0
    useful_gpu_s: float = 0.0
    """The part of `gpu_s` whose result is in the completion."""
    output_tokens: float = 0.0
    """The tokens of the completion."""


def collect_engine_work(plan: Plan, history: History) -> dict[str, EngineWork]:
    """Return the work by the request's label."""
    scenario = plan.scenario
    window = history.started_at + scenario.warmup_s, history.started_at + scenario.duration_s
    runs_by_label = group_by(history.engine_runs, lambda run: run.request_label)
    work_by_label = {
        record.label: _measure_request(record, runs_by_label[record.label], window)
        for record in history.requests
    }
    for duplicate in find_duplicates(plan, history.engine_runs, Outages(plan, history.faults)):
        if work := work_by_label.get(duplicate.request_label):
            work.duplicate_count += 1
            work.reachable_duplicate_count += duplicate.was_reachable
    return work_by_label


def group_attempts(runs: Iterable[EngineRun]) -> list[list[EngineRun]]:
    """Group one request's runs. A cancelled prefill and its resubmission are one attempt."""
    attempts: list[list[EngineRun]] = []
    for run in sorted(runs, key=lambda run: run.started_at):
        if attempts and _is_resubmission(run, attempts[-1][-1]):
            attempts[-1].append(run)
        else:
            attempts.append([run])
    return attempts


def is_moved(attempts: Sequence[Sequence[EngineRun]]) -> bool:
    return len({attempt[0].label for attempt in attempts}) < len(attempts)


def _is_resubmission(run: EngineRun, earlier: EngineRun) -> bool:
    has_ended = all(until <= run.started_at for _, until in earlier.intervals)
    is_cancelled_prefill = earlier.is_cancelled and not earlier.token_count and has_ended
    return is_cancelled_prefill and run.label == earlier.label and _share_gpu(run, earlier)


def _share_gpu(first: EngineRun, second: EngineRun) -> bool:
    return first.node_id == second.node_id and first.gpu_index == second.gpu_index


def _measure_request(
    record: RequestRecord, runs: Sequence[EngineRun], window: tuple[float, float]
) -> EngineWork:
    if not runs:
        return EngineWork()
    attempts = group_attempts(runs)
    work = EngineWork(
        len(attempts), len(runs) - len(attempts), is_moved(attempts), attempts[-1][0].cached_tokens
    )
    final = _find_completed_run(record, runs)
    reused_tokens = 0  # The prefix that the later useful runs found in the cache.
    for run in sorted(runs, key=lambda run: -run.started_at):
        slot_s = sum(max(0.0, min(b, window[1]) - max(a, window[0])) for a, b in run.intervals)
        prefill_fraction, decode_fraction = _compute_scored_fractions(run, slot_s, window[0])
        gpu_s = prefill_fraction * run.prefill_s + decode_fraction * run.decode_s
        work.slot_s += slot_s
        work.gpu_s += gpu_s
        if run is final:
            work.useful_gpu_s += gpu_s
            work.output_tokens = decode_fraction * record.output_tokens
            reused_tokens = run.cached_tokens
        elif final and _share_gpu(run, final):
            useful_tokens = min(reused_tokens, run.prefilled_tokens) - run.cached_tokens
            if useful_tokens > 0:
                useful_fraction = useful_tokens / (run.prefilled_tokens - run.cached_tokens)
                work.useful_gpu_s += prefill_fraction * useful_fraction * run.prefill_s
                reused_tokens = run.cached_tokens
    return work


def _compute_scored_fractions(
    run: EngineRun, scored_s: float, window_start_at: float
) -> tuple[float, float]:
    """Return the fractions of the prefill and of the decoding that lie within the scored time.

    The prefill comes first: a flex request may then hold its slot ten times as long.
    """
    total_s = sum(until - since for since, until in run.intervals)
    earlier_s = sum(max(0.0, min(until, window_start_at) - since) for since, until in run.intervals)
    prefill_s = min(run.prefill_s, total_s)
    decode_s = total_s - prefill_s
    scored_prefill_s = min(max(0.0, prefill_s - earlier_s), scored_s)
    prefill_fraction = prefill_s and scored_prefill_s / prefill_s
    if not (run.decode_s and decode_s) and prefill_s:
        return prefill_fraction, prefill_fraction
    return prefill_fraction, decode_s and (scored_s - scored_prefill_s) / decode_s


def _find_completed_run(record: RequestRecord, runs: Iterable[EngineRun]) -> EngineRun | None:
    if get_status(record) != "completed":
        return None
    tag = next((call.text[-1].run for call in reversed(record.calls) if call.text), None)
    return next((run for run in runs if run.run == tag), None)
