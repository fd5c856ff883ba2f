"""The report as one HTML page, with no script and no external resource."""

from collections.abc import Iterable, Mapping, Sequence
from html import escape
from typing import Any

from hearthline.testbed.outcomes import TTFT_TARGET_MS
from hearthline.testbed.report.charts import Marker, Series, render_chart
from hearthline.testbed.report.figures import Report
from hearthline.testbed.report.labels import (
    FIGURE_LABELS,
    describe_run,
    format_figure,
    list_figures,
)

_GROUP_KEYS = (
    "offered",
    "busy",
    "failed",
    "clean_800_share",
    "cut_stream_share",
    "served_ttft_p50_ms",
    "served_ttft_p99_ms",
    "tpot_p99_ms",
)
_TIMELINES = {
    "Clean within 800 ms (%)": {"clean_800_share": "of offered streams"},
    "First token of served streams (ms)": {
        "served_ttft_p50_ms": "p50",
        "served_ttft_p99_ms": "p99",
    },
    "Requests per second": {
        "offered": "offered",
        "busy": "busy",
        "goodput_per_s": "on time",
        "failed": "failed",
    },
    "Moves per second": {
        "moved": "started more than once",
        "restarted_streams": "visibly restarted",
        "resumed_streams": "followed by ID",
    },
}
_STYLE = """
:root { color-scheme: light dark; font: 15px/1.45 system-ui, sans-serif }
body { max-width: 980px; margin: 2rem auto; padding: 0 1rem }
h1 { font-size: 1.4rem } h2 { font-size: 1.1rem; margin-top: 2rem }
dl { display: grid; grid-template-columns: repeat(auto-fill, minmax(175px, 1fr)); gap: .7rem }
dt { font-size: .8rem; opacity: .7 } dd { margin: 0; font-size: 1.25rem; font-weight: 600 }
.good, .bad { padding: .5rem .8rem; border-left: 4px solid #2a9d5c; background: #2a9d5c20 }
.bad { border-color: #d1402f; background: #d1402f20 }
figure { margin: 1.2rem 0 } figcaption span { margin-left: 1rem; font-size: .85rem }
figcaption span::before { content: "\\25A0  " }
svg text { fill: currentColor; font-size: 12px; opacity: .75 }
.x { text-anchor: middle } .y { text-anchor: end } .grid { stroke: #8884 }
.marker { fill: #8882; stroke: #8886 }
.line { fill: none; stroke: currentColor; stroke-width: 2; stroke-linecap: round }
.series-0 { color: #2f7ed1 } .series-1 { color: #d9820b }
.series-2 { color: #2a9d5c } .series-3 { color: #d1402f }
table { border-collapse: collapse; width: 100%; font-variant-numeric: tabular-nums }
th, td { padding: .25rem .6rem; border-bottom: 1px solid #8884; text-align: left }
.numbers :is(th, td):not(:first-child) { text-align: right } td { overflow-wrap: anywhere }
"""


def render_page(report: Report) -> str:
    title = escape(describe_run(report))
    figures = "".join(
        f"<div><dt>{label}</dt><dd>{value}</dd></div>" for label, value in list_figures(report)
    )
    return "\n".join(
        [
            '<!doctype html><html lang="en"><meta charset="utf-8">',
            '<meta name="viewport" content="width=device-width, initial-scale=1">',
            f"<title>{title}</title><style>{_STYLE}</style><h1>{title}</h1>",
            *_render_verdict(report),
            f"<dl>{figures}</dl>",
            *_render_failures(report),
            _render_distribution(report),
            "<h2>Timeline</h2>",
            *_render_timelines(report),
            _render_groups("Metro", report["per_metro"]),
            _render_groups("Tenant", report["per_tenant"]),
            "</html>\n",
        ]
    )


def _render_verdict(report: Report) -> Iterable[str]:
    for reason in report["invalid_reasons"]:
        yield f'<p class="bad">Invalid run: {escape(reason)}</p>'
    if not report["violations"]:
        yield '<p class="good">No violation of the promises P1 to P4.</p>'
        return
    yield f'<p class="bad">Violations: {sum(report["violation_counts"].values()):,}</p>'
    rows = (
        (f"{each['promise']} {each['kind']}", f"{each['at_s']:.1f} s", each["evidence"])
        for each in report["violations"]
    )
    table = _render_table(("Promise", "Time", "Evidence"), rows)
    yield f"<details><summary>Evidence</summary>{table}</details>"


def _render_failures(report: Report) -> Iterable[str]:
    if codes := report["failure_codes"]:
        rows = ((code, f"{count:,}") for code, count in sorted(codes.items()))
        yield f"<h2>Failures</h2>{_render_table(('Code', 'Requests'), rows)}"


def _render_distribution(report: Report) -> str:
    distribution = report["ttft_distribution"]
    final_share = distribution[-1][1] or 0
    # The axis ends where the curve has all but reached its final value.
    end_ms = next((ms for ms, share in distribution if (share or 0) >= 0.999 * final_share), 0)
    points = [
        (ms, _scale_figure("ttft_800_share", share))
        for ms, share in distribution
        if ms <= max(end_ms, 1.5 * TTFT_TARGET_MS)
    ]
    return render_chart(
        "First-token distribution (%)",
        "time to the first token (ms)",
        [Series("offered streams that started by then and completed", points)],
        [Marker("target", TTFT_TARGET_MS, TTFT_TARGET_MS)],
    )


def _render_timelines(report: Report) -> Iterable[str]:
    events = report["events"]
    markers = [
        Marker(
            f"{number}: {event['action']}",
            event["at_s"],
            event["at_s"] + event["over_s"] + event.get("for_s", 0),
        )
        for number, event in enumerate(events, start=1)
    ]
    for title, names in _TIMELINES.items():
        series = [
            Series(name, [(s["second"], _scale_figure(key, s[key])) for s in report["per_second"]])
            for key, name in names.items()
        ]
        yield render_chart(title, "second of arrival", series, markers)
    if events:
        rows = (
            (marker.label, _format_fields(event), _format_fields(figures))
            for marker, event, figures in zip(markers, events, report["per_event"], strict=True)
        )
        yield f"<h2>Events</h2>{_render_table(('Event', 'Definition', 'Response'), rows)}"
        windows = (figures["window"] for figures in report["per_event"])
        labels = (marker.label for marker in markers)
        yield _render_groups("Event window", dict(zip(labels, windows, strict=True)))


def _format_fields(fields: Mapping[str, Any]) -> str:
    scalars = (item for item in fields.items() if isinstance(item[1], str | int | float))
    return ", ".join(f"{key} = {value}" for key, value in scalars if value is not False)


def _scale_figure(key: str, value: float | None) -> float | None:
    return value * 100 if value is not None and key.endswith("_share") else value


def _render_groups(heading: str, groups: Mapping[str, Mapping[str, Any]]) -> str:
    rows = (
        (name, *(format_figure(key, figures[key]) for key in _GROUP_KEYS))
        for name, figures in sorted(groups.items(), key=lambda item: -item[1]["offered"])
    )
    table = _render_table((heading, *(FIGURE_LABELS[key] for key in _GROUP_KEYS)), rows)
    return f'<h2>{heading}s</h2><div class="numbers">{table}</div>'


def _render_table(headings: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    def render_row(tag: str, cells: Sequence[str]) -> str:
        return f"<tr>{''.join(f'<{tag}>{escape(cell)}</{tag}>' for cell in cells)}</tr>"

    body = "".join(render_row("td", row) for row in rows)
    return f"<table>{render_row('th', headings)}{body}</table>"
