"""What the engines, panels and routers of a state directory have logged, as history records."""

from collections.abc import Iterable
from pathlib import Path

from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.fake_engine.run_log import read_runs
from hearthline.testbed.fake_panel import read_panel_records
from hearthline.testbed.history import BudgetChange, EngineRun, RouterEvent
from hearthline.testbed.plan import Home
from hearthline.testbed.router_logs import read_router_log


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


def read_budget_changes(state: StateDirectory) -> list[BudgetChange]:
    """Silence is a budget of 0, because a lease that is not renewed lapses."""
    return [
        BudgetChange(record.node_id, record.time_s, 0.0 if record.silent else record.budget_watts)
        for path in state.list_panel_logs()
        for record in read_panel_records(path)
    ]


def read_router_events(state: StateDirectory) -> list[RouterEvent]:
    return [
        event
        for router_id, path in state.list_router_logs().items()
        for event in read_router_log(path, router_id)
    ]
