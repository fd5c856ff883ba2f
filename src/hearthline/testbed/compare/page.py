"""The results page in Markdown, and its plot."""

import itertools
import statistics
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path

from matplotlib.figure import Figure

from hearthline.config import ConfigError
from hearthline.testbed.compare.results import Result
from hearthline.testbed.compare.suite import Suite
from hearthline.testbed.grouping import group_by
from hearthline.testbed.report.labels import format_figure

SLO_SHARE = 0.99
_SLO_KEYS = ("clean_800_share", "during_reclaim.clean_800_share", "after_reclaim.clean_800_share")
_MISS_PERCENT_TICKS = (0.01, 0.1, 1, 10, 50)


def write_page(suite: Suite, results: Sequence[Result], path: Path) -> None:
    """Write the page to `path`, and the first case's plot beside it as a PNG file."""
    by_case = group_by(results, lambda result: result.case)
    paragraphs = ["# Results", suite.introduction.strip()]
    try:
        measured_cases = (case for case in suite.cases if by_case[case.name])
        for title, cases in group_by(measured_cases, lambda case: case.title).items():
            descriptions = filter(None, (case.description.strip() for case in cases))
            paragraphs += [f"## {title}", "\n".join(descriptions)]
            if cases[0] is suite.cases[0] and (curves := _compute_curves(by_case[cases[0].name])):
                plot_path = path.with_suffix(".png")
                _draw_plot(curves).savefig(plot_path, dpi=110, metadata={"Software": None})
                capacities = (
                    (system, describe_capacity(curve)) for system, curve in curves.items()
                )
                paragraphs.append(_format_table(("Router", "SLO capacity"), capacities))
                paragraphs.append(f"![Clean streams against load]({plot_path.name})")
            section = {case.name: by_case[case.name] for case in cases}
            paragraphs.append(_format_figures(suite.columns[cases[0].columns], section))
            paragraphs.append(_format_notes(list(itertools.chain(*section.values()))))
        paragraphs.append(suite.appendix.strip())
        path.write_text("\n\n".join(filter(None, paragraphs)) + "\n", "utf-8")
    except OSError as error:
        raise ConfigError(f"cannot write the page: {error}") from error


def describe_capacity(curve: Mapping[float, float]) -> str:
    """Bracket the SLO capacity, given the share at each measured load factor."""
    loads = sorted(curve)
    passed = list(itertools.takewhile(lambda load: curve[load] >= SLO_SHARE, loads))
    if not passed:
        return f"Below {loads[0]:g}x"
    if len(passed) == len(loads):
        return f"At least {loads[-1]:g}x"
    return f"{passed[-1]:g}x; misses at {loads[len(passed)]:g}x"


def _group_rows(results: Iterable[Result]) -> dict[tuple[str, float], list[Result]]:
    """Group by system and load factor. Hearthline comes first, and simulations last."""
    ordered = sorted(
        results,
        key=lambda r: (
            not r.machine,
            not r.system.startswith("hearthline"),
            r.system,
            r.load_factor,
        ),
    )
    return group_by(ordered, lambda result: (result.system, result.load_factor))


def _compute_curves(results: Iterable[Result]) -> dict[str, dict[float, float]]:
    """Return, by system and load factor, the median of the valid runs' worst phases."""
    curves: dict[str, dict[float, float]] = {}
    valid = (r for r in results if not r.invalid_reasons and _SLO_KEYS[0] in r.figures)
    for (system, load_factor), runs in _group_rows(valid).items():
        shares = (min(run.figures.get(key, 1) for key in _SLO_KEYS) for run in runs)
        curves.setdefault(system, {})[load_factor] = statistics.median(shares)
    return curves


def _format_figures(columns: Mapping[str, str], by_case: Mapping[str, Sequence[Result]]) -> str:
    rows = [("Case", "Router", "Load", "Runs", *columns, "Violations")]
    for name, results in by_case.items():
        for (system, load_factor), runs in _group_rows(results).items():
            valid = [run for run in runs if not run.invalid_reasons]
            cells = (_format_cell(key, valid) for key in columns.values())
            violations = sum((Counter(run.violation_counts) for run in runs), Counter[str]())
            listed = ", ".join(f"{count:,} {kind}" for kind, count in sorted(violations.items()))
            rows.append((name, system, f"{load_factor:g}x", str(len(valid)), *cells, listed or "0"))
    headings, *body = rows if len(by_case) > 1 else [row[1:] for row in rows]
    return _format_table(headings, body)


def _format_notes(results: Sequence[Result]) -> str:
    """Name the commits and the seeds of `results`, and each invalid run."""
    by_commit = group_by((run for run in results if run.commit), lambda run: run.commit)
    commits = ", ".join(
        f"{commit} ({', '.join(sorted({run.system for run in runs}))})"
        for commit, runs in by_commit.items()
    )
    notes = [f"Commits: {commits}."] if commits else []
    notes.append(f"Seeds: {', '.join(map(str, sorted({run.seed for run in results})))}.")
    notes += (
        f"Left out: {run.case}, {run.system} at {run.load_factor:g}x with seed {run.seed}, "
        f"because {run.invalid_reasons[0]}."
        for run in results
        if run.invalid_reasons
    )
    return "\n".join(notes)


def _format_cell(key: str, runs: Sequence[Result]) -> str:
    """Return the median, followed by the range if the runs differ."""
    values = [run.figures[key] for run in runs if key in run.figures]
    if not values:
        return ""
    median, low, high = (
        format_figure(key, v) for v in (statistics.median(values), min(values), max(values))
    )
    return median if low == high else f"{median} ({low} to {high})"


def _format_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [
        f"|{'|'.join(cell.replace('|', '&#124;') for cell in row)}|" for row in (headings, *rows)
    ]
    return "\n".join([lines[0], "|---" * len(headings) + "|", *lines[1:]])


def _draw_plot(curves: Mapping[str, Mapping[float, float]]) -> Figure:
    figure = Figure(figsize=(8, 4.2), layout="constrained")
    axes = figure.add_subplot()
    for system, curve in curves.items():
        miss_percents = [max(_MISS_PERCENT_TICKS[0], 100 * (1 - share)) for share in curve.values()]
        axes.plot(list(curve), miss_percents, "o-", label=system, clip_on=False)
    axes.axhline(100 * (1 - SLO_SHARE), color="gray", linestyle="--", label="SLO")
    # The axis is the logarithm of the misses, labelled with the share that is clean.
    axes.set_yscale("log")
    axes.set_yticks(_MISS_PERCENT_TICKS, [f"{100 - tick:g}%" for tick in _MISS_PERCENT_TICKS])
    axes.set(xlabel="Load factor", ylabel="Clean within 800 ms, in the worst phase")
    axes.set(xlim=0, ylim=(100, _MISS_PERCENT_TICKS[0]))
    axes.grid(alpha=0.3)
    axes.legend(fontsize="small")
    return figure
