"""What the engines and the panels of a state directory have logged."""

from collections.abc import Iterable

from hearthline.testbed.cluster.state import StateDirectory
from hearthline.testbed.history import BudgetChange, EngineRun
from hearthline.testbed.logs import read_engine_log, read_panel_log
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


def read_budget_changes(state: StateDirectory) -> list[BudgetChange]:
    return [change for path in state.list_panel_logs() for change in read_panel_log(path)]
