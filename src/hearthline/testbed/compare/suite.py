"""The suite file: which scenarios run with which policies, loads and seeds."""

import tomllib
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated, Any

import msgspec
from msgspec.structs import replace

from hearthline.config import Config, ConfigError, PositiveInt, load_config
from hearthline.testbed.scenario import Positive, ShortName, load_scenario


class Case(Config, frozen=True):
    """One scenario with its runs."""

    name: ShortName
    title: str
    """Cases with the same title share a table, which has the first one's `columns`."""
    scenario: Path
    load_factors: dict[str, tuple[Positive, ...]]
    """The load factors of each policy."""
    columns: str
    """The name of one of the suite's `columns`."""
    description: str = ""
    changes: dict[str, Any] = msgspec.field(default_factory=dict)
    """Replaces keys of the scenario. Tables merge."""
    scale: Positive = 1.0
    """Multiplies the homes and the load."""
    homes_per_process: PositiveInt | None = None
    """Replaces the suite's."""


class Suite(Config, frozen=True):
    seeds: Annotated[tuple[int, ...], msgspec.Meta(min_length=1)]
    columns: dict[str, dict[str, str]]
    """Each set maps a heading to a report key, in which dots separate nested keys and indexes."""
    cases: Annotated[tuple[Case, ...], msgspec.Meta(min_length=1)]
    """The first one also gets the plot and the table of SLO capacities."""
    introduction: str = ""
    appendix: str = ""
    """Markdown that follows the last case's table."""
    homes_per_process: PositiveInt = 1

    def __post_init__(self) -> None:
        for case in self.cases:
            if case.columns not in self.columns:
                raise ValueError(
                    f"`columns` of the case {case.name!r} is {case.columns!r}, "
                    f"expected one of {list(self.columns)}"
                )


@dataclass(frozen=True, slots=True)
class PlannedRun:
    case: Case
    policy: str
    load_factor: float
    seed: int


@dataclass(frozen=True, slots=True)
class Selection:
    """Names filter the suite's runs, and numbers replace its own. Empty means as in the suite."""

    case_names: Sequence[str] = ()
    policies: Sequence[str] = ()
    load_factors: Sequence[float] = ()
    seeds: Sequence[int] = ()


def load_suite(path: Path) -> Suite:
    return load_config(path, Suite)


def plan_runs(suite: Suite, selection: Selection) -> Iterator[PlannedRun]:
    """Yield all runs of one seed before the next seed, so that the policies alternate."""
    names = [case.name for case in suite.cases]
    if unknown_names := set(selection.case_names) - set(names):
        raise ConfigError(f"the suite has no case {min(unknown_names)!r}, expected one of {names}")
    cases = [case for case in suite.cases if case.name in (selection.case_names or names)]
    for seed in selection.seeds or suite.seeds:
        for case in cases:
            for policy, load_factors in case.load_factors.items():
                if policy in (selection.policies or case.load_factors):
                    for load_factor in selection.load_factors or load_factors:
                        yield PlannedRun(case, policy, load_factor, seed)


def build_scenario_table(case: Case) -> dict[str, Any]:
    """Return the case's scenario with its `changes`, and with absolute paths."""
    scenario = load_scenario(case.scenario)
    table = tomllib.loads(case.scenario.read_text("utf-8-sig"))
    if "extends" in table:
        base_path = case.scenario.parent / table.pop("extends")
        table = build_scenario_table(replace(case, scenario=base_path, changes={})) | table
    if scenario.trace:
        table["trace"] = str(scenario.trace.resolve())
    if scenario.workload and scenario.workload.lengths:
        table["workload"]["lengths"] = str(scenario.workload.lengths.resolve())
    return _merge_tables(table, case.changes)


def _merge_tables(table: Mapping[str, Any], changes: Mapping[str, Any]) -> dict[str, Any]:
    return dict(table) | {
        key: _merge_tables(table.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in changes.items()
    }
