"""The results file: one short JSON line for each run."""

import importlib.metadata
from collections.abc import Iterable
from pathlib import Path
from typing import Any, TypeAlias

import msgspec

from hearthline.config import ConfigError
from hearthline.testbed.compare.suite import PlannedRun
from hearthline.testbed.report.figures import Report

ResultKey: TypeAlias = tuple[str, str, float, int]


class Result(msgspec.Struct, frozen=True, omit_defaults=True):
    case: str
    system: str
    """The policy, with Hearthline's version, and whether the run was simulated."""
    load_factor: float
    seed: int
    machine: str
    figures: dict[str, int | float]
    violation_counts: dict[str, int] = {}
    invalid_reasons: list[str] = []
    commit: str = ""

    @property
    def key(self) -> ResultKey:
        return self.case, self.system, self.load_factor, self.seed


def get_result_key(run: PlannedRun, *, is_simulated: bool) -> ResultKey:
    system = run.policy
    if run.policy == "hearthline":
        system += f" {importlib.metadata.version('hearthline')}"
    if is_simulated:
        system += ", simulated"
    return run.case.name, system, run.load_factor, run.seed


def create_result(key: ResultKey, machine: str, report: Report, paths: Iterable[str]) -> Result:
    """Keep the figures at `paths`, in which dots separate nested keys and indexes of `report`."""
    figures = {}
    for path in paths:
        value: Any = report
        for name in path.split("."):
            if isinstance(value, list):
                value = {str(index): item for index, item in enumerate(value)}
            value = value.get(name) if isinstance(value, dict) else None
        if isinstance(value, int | float):
            figures[path] = round(value, 5 if value < 1 else 2)
    return Result(*key, machine, figures, report["violation_counts"], report["invalid_reasons"])


def format_result(result: Result) -> str:
    return msgspec.json.encode(result).decode()


def read_results(path: Path) -> list[Result]:
    """Return the results in `path`, or none if it is missing. A run's last line counts."""
    results: dict[ResultKey, Result] = {}
    location = str(path)
    try:
        lines = path.read_text("utf-8-sig").splitlines() if path.exists() else []
        for number, line in enumerate(lines, start=1):
            location = f"{path}: line {number}"
            if line.strip():
                result = msgspec.json.decode(line, type=Result)
                results[result.key] = result
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise ConfigError(f"{location}: {error}") from error
    return list(results.values())


def append_result(path: Path, result: Result) -> None:
    content = path.read_bytes() if path.exists() else b""
    separator = "\n" if content and not content.endswith(b"\n") else ""
    with path.open("a", encoding="utf-8") as file:
        file.write(f"{separator}{format_result(result)}\n")
