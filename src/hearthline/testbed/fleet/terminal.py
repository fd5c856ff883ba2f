"""The machines and the windows of a fleet report, for a terminal."""

import statistics
from collections import defaultdict
from typing import Any

import click

from hearthline.testbed.report.figures import Report
from hearthline.testbed.report.labels import list_figures


def print_fleet_details(report: Report) -> None:
    for message in report["unexpected_exits"]:
        click.secho(message, fg="yellow")
    _print_machines(report["machines"])
    for window in report["per_window"]:
        excluded = "".join(f", without {metro}" for metro in window["excluded_metros"])
        click.secho(f"Seconds {window['start_s']:g} to {window['end_s']:g}{excluded}", bold=True)
        valid_values = {}
        if names := ", ".join(window["invalid_metros"]):
            click.secho(f"  The second column leaves out the invalid metros: {names}", fg="yellow")
            valid_values = dict(list_figures(window["without_invalid_metros"]))
        for label, value in list_figures(window):
            click.echo(f"  {label:<38}{value:>12}{valid_values.get(label, ''):>14}".rstrip())
        _print_machines(window["machines"])


def _print_machines(machines: dict[str, Any]) -> None:
    groups: defaultdict[str, list[Any]] = defaultdict(list)
    for machine in machines.values():
        if machine["measured_s"]:
            groups["+".join(machine["roles"])].append(machine)
    for roles, group in groups.items():
        loads = [machine["busy_cores"] / machine["core_count"] for machine in group]
        lateness_ms = max(machine["link_lateness_p99_ms"] or 0 for machine in group)
        click.echo(
            f"  {len(group)} machines with {roles}: CPU {statistics.median(loads):.0%} at the "
            f"median, {max(loads):.0%} at most"
            + (f"; links up to {lateness_ms:g} ms late at p99" if lateness_ms else "")
        )
