"""Conversion of the fake engines' and panels' files into history records."""

from pathlib import Path

from hearthline.testbed.fake_engine.run_log import read_runs
from hearthline.testbed.fake_panel import read_panel_records
from hearthline.testbed.history import BudgetChange, EngineRun


def read_engine_log(path: Path, node_id: str, gpu_index: int) -> list[EngineRun]:
    return [
        EngineRun(
            node_id=node_id,
            gpu_index=gpu_index,
            run=run.start.run,
            label=run.start.user or "",
            started_at=run.start.time_s,
            intervals=run.intervals,
            was_queued=run.start.queued,
            token_count=run.stop.token_count if run.stop else 0,
            cached_tokens=run.stop.cached_tokens if run.stop else 0,
        )
        for run in read_runs(path)
    ]


def read_panel_log(path: Path) -> list[BudgetChange]:
    """Silence is a budget of 0, because a lease that is not renewed lapses."""
    return [
        BudgetChange(record.node_id, record.time_s, 0.0 if record.silent else record.budget_watts)
        for record in read_panel_records(path)
    ]
