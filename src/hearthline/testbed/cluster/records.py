"""What the engines and panels of a state directory have logged, as history records."""

from collections.abc import Iterable
from pathlib import Path

from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.fake_engine.run_log import LoggedRun, read_runs
from hearthline.testbed.fake_panel import read_panel_records
from hearthline.testbed.history import BudgetChange, EngineRun
from hearthline.testbed.plan import Home


def read_engine_runs(state: StateDirectory, homes: Iterable[Home]) -> list[EngineRun]:
    return [
        run
        for home in homes
        for index in range(len(home.gpus))
        for run in read_engine_log(
            state.get_engine_log_path(home.node_id, index), home.node_id, index
        )
    ]


def read_engine_log(path: Path, node_id: str, gpu_index: int) -> list[EngineRun]:
    return [_convert_run(run, node_id, gpu_index) for run in read_runs(path)]


def _convert_run(run: LoggedRun, node_id: str, gpu_index: int) -> EngineRun:
    start = run.start
    record = EngineRun(
        node_id, gpu_index, start.run, start.user or "", start.time_s, run.intervals, start.queued
    )
    if stop := run.stop:
        record.token_count, record.is_cancelled = stop.token_count, stop.reason == "cancelled"
        record.cached_tokens, record.prefilled_tokens = stop.cached_tokens, stop.prefilled_tokens
        record.prefill_s, record.decode_s = stop.prefill_s, stop.decode_s
        record.first_token_at = stop.first_token_at
    return record


def read_budget_changes(state: StateDirectory) -> list[BudgetChange]:
    """Silence is a budget of 0, because a lease that is not renewed lapses."""
    return [
        BudgetChange(record.node_id, record.time_s, 0.0 if record.silent else record.budget_watts)
        for path in state.list_panel_logs()
        for record in read_panel_records(path)
    ]
