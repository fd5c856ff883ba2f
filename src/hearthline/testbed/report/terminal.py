"""Live progress and the summary, for a terminal."""

import sys

import click

from hearthline.testbed.load.generator import Progress
from hearthline.testbed.report.figures import Report
from hearthline.testbed.report.labels import (
    FIGURE_LABELS,
    describe_run,
    format_figure,
    list_figures,
)
from hearthline.testbed.report.samples import divide

_PLAIN_PROGRESS_INTERVAL_S = 5
_MAX_PRINTED_VIOLATIONS = 10
_TENANT_KEYS = ("offered", "busy", "clean_800_share", "tpot_p99_ms", "slot_share")
_CLEAR_LINE = "\r\x1b[K"


def print_progress(progress: Progress) -> None:
    """Update one line of a terminal, or add a line to a log every few seconds."""
    counts = progress.counts
    running_count = progress.offered - counts.completed - counts.failed - counts.busy
    share = format_figure("ttft_800_share", divide(counts.streams_within_target, counts.streams))
    line = (
        f"{max(0, progress.elapsed_s):.0f}/{progress.duration_s:.0f} s: {running_count} running, "
        f"{counts.completed} done, {counts.busy} busy, {counts.failed} failed, {share} in 800 ms"
    )
    if sys.stderr.isatty():
        click.echo(f"{_CLEAR_LINE}{line}\r", err=True, nl=False)
    elif int(progress.elapsed_s) % _PLAIN_PROGRESS_INTERVAL_S == 0:
        click.echo(line, err=True)


def print_summary(report: Report) -> None:
    if sys.stderr.isatty():
        click.echo(_CLEAR_LINE, err=True, nl=False)
    click.secho(_escape_controls(describe_run(report)), bold=True)
    for label, value in list_figures(report):
        click.echo(f"  {label:<38}{value:>12}")
    for part, cpu_ms in report["server_cpu_parts_ms"].items():
        click.echo(
            f"  {'Server CPU per request, ' + part:<38}{format_figure('cpu_ms', cpu_ms):>12}"
        )
    for name, group in report.get("resources", {}).get("core_groups", {}).items():
        load = f"{group['peak_busy_cores']:.1f} of {group['core_count']}"
        click.echo(f"  {'Peak busy cores, ' + name:<38}{load:>12}")
    for code, count in report["failure_codes"].items():
        click.echo(f"  {'Failed with ' + _escape_controls(code):<38}{count:>12,}")
    for name in report["configured_tenants"]:
        if figures := report["per_tenant"].get(name):
            values = (
                f"{FIGURE_LABELS[k].lower()} {format_figure(k, figures[k])}" for k in _TENANT_KEYS
            )
            click.echo(f"  Tenant {name}: {', '.join(values)}")
    for event, figures in zip(report["events"], report["per_event"], strict=True):
        click.echo(f"  {describe_event(event, figures)}")
    for reason in report["invalid_reasons"]:
        click.secho(f"Invalid run: {_escape_controls(reason)}", fg="yellow")
    if not report["violations"]:
        click.secho("No violation of P1 to P4.", fg="green")
        return
    counts = ", ".join(f"{kind}: {count:,}" for kind, count in report["violation_counts"].items())
    click.secho(f"Violations ({counts})", fg="red", bold=True)
    for violation in report["violations"][:_MAX_PRINTED_VIOLATIONS]:
        evidence = _escape_controls(violation["evidence"])
        click.echo(f"  {violation['promise']} at {violation['at_s']:.1f} s, {evidence}")


def describe_event(event: Report, figures: Report) -> str:
    causes = ", ".join(f"{count} {cause}" for cause, count in figures["unclean_streams"].items())
    return (
        f"{event['action']} of {event['role']} at {event['at_s']:g} s: "
        f"{format_figure('lost_traffic_s', figures['lost_traffic_s'])} of traffic lost "
        f"({causes or 'all clean'}), {figures['sdk_errors']} SDK errors, "
        f"longest silence {figures['silence_max_s']:g} s"
    )


def _escape_controls(text: str) -> str:
    return text if text.isprintable() else repr(text)
