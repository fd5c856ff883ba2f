"""`hearthline payout`."""

import csv
import re
import sys
import time
from collections.abc import Callable, Mapping
from typing import TypeVar

import click
import msgspec

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.cli._home_views import find_home
from hearthline.cli._usage_totals import escape_cell
from hearthline.config import load_config
from hearthline.ledger.pay import DEFAULT_MODEL, MONTH_PATTERN, Schedule, TermsChange
from hearthline.ledger.records import format_month
from hearthline.protocol.home_calls import Statement
from hearthline.protocol.messages import MAX_GPU_COUNT
from hearthline.router.admin.schema import PayoutReport
from hearthline.router.catalogue import ModelList

_UNPROBED_NOTE = "A GPU's earlier idle time is paid once it has served, or has passed a probe."
_F = TypeVar("_F", bound=Callable[..., None])


def _create_month_option(name: str, help_text: str) -> Callable[[_F], _F]:
    def check_month(context: click.Context, _: click.Parameter, month: str | None) -> str | None:
        if month is not None and not re.match(MONTH_PATTERN, month):
            raise click.BadParameter(f"it is {month!r}, expected a month such as 2027-01")
        return month

    text = f"{help_text}  [default: the current one]"
    return click.option(name, "month", metavar="YYYY-MM", callback=check_month, help=text)


_from_month_option = _create_month_option("--from-month", "The first UTC month that it changes.")


@click.group()
def command() -> None:
    """Set the rates at which homes are paid, and report their pay."""


@command.command("report")
@_create_month_option("--month", "A UTC month.")
@click.option("--csv", "as_csv", is_flag=True, help="Print CSV.")
@_admin.metro_options
def report_payouts(metros: list[MetroClient], month: str | None, as_csv: bool) -> None:
    """Show each home's work and pay. Exits 1 if the figures of a past month may be incomplete."""
    path = f"/usage/payouts?month={month}" if month else "/usage/payouts"
    reports: dict[str, PayoutReport] = {}
    for metro, result in _admin.call_concurrently(
        lambda metro: metro.call_any_router(path, PayoutReport), metros
    ):
        if isinstance(result, AdminError):
            raise AdminError(f"{metro.name}: {result.message}")
        reports[metro.name] = result
    statements = [each for report in reports.values() for each in report.statements]
    if as_csv:
        writer = csv.writer(sys.stdout)
        writer.writerow(Statement.__struct_fields__)
        for each in statements:
            each.metro, each.home = escape_cell(each.metro), escape_cell(each.home)
            writer.writerow(msgspec.structs.astuple(each))
    else:
        header = [name.upper().replace("_", " ") for name in Statement.__struct_fields__]
        _admin.print_table([header, *map(msgspec.structs.astuple, statements)])
    _print_notes(reports)
    if any(report.problems and report.has_ended for report in reports.values()):
        raise SystemExit(1)


@command.command("rates")
@_admin.json_option
@_admin.metro_options
def list_rates(metros: list[MetroClient], as_json: bool) -> None:
    """Show each metro's rates, by the first month to which they apply."""
    print_replies = _admin.print_json if as_json else _print_rates
    _admin.fetch_from_metros(metros, "/payout-rates", Schedule, print_replies)


@command.command("set-rates")
@click.option("--available-hour", metavar="USD", help="For each hour of an available GPU.")
@click.option("--prompt-million", metavar="USD", help="For a million prompt tokens.")
@click.option("--completion-million", metavar="USD", help="For a million output tokens.")
@click.option("--model", help="Set only this model's token rates.")
@_from_month_option
@_admin.metro_options
def set_rates(
    metros: list[MetroClient], model: str | None, month: str | None, **rates: str | None
) -> None:
    """Change the rates that have a flag, for whole months."""
    if all(rate is None for rate in rates.values()):
        raise click.UsageError("Pass --available-hour, --prompt-million or --completion-million.")
    if model is not None and rates["available_hour"] is not None:
        raise click.UsageError("--available-hour applies to every model, so omit --model.")
    change = load_config(None, TermsChange, rates | {"model": model, "month": month})
    if model is not None:
        _check_model(metros, model)
    _apply_change(metros, change)
    if change.available_hour and not (month and month > format_month(time.time())):
        click.echo(_UNPROBED_NOTE, err=True)


@command.command("set-gpus")
@click.argument("node_id")
@click.argument("gpu_count", type=click.IntRange(0, MAX_GPU_COUNT))
@_from_month_option
@_admin.metro_options
def set_gpu_count(
    metros: list[MetroClient], node_id: str, gpu_count: int, month: str | None
) -> None:
    """Pay the home NODE_ID for the availability of up to GPU_COUNT GPUs. The default is 1."""
    metro, _ = find_home(metros, node_id, hour_count=0)
    change = TermsChange(month, gpu_counts={node_id: gpu_count})
    metro.call_any_router("/payout-rates", Schedule, change)
    click.echo(f"{metro.name}: {node_id} is paid for the availability of up to {gpu_count} GPUs")


def _check_model(metros: list[MetroClient], model: str) -> None:
    """Refuse an unknown name, so that a mistyped one does not look like a success."""
    results = _admin.call_concurrently(lambda m: m.call_any_router("/models", ModelList), metros)
    lists = [result for _, result in results if isinstance(result, ModelList)]
    names = sorted({name for each in lists for name in each.models})
    if len(lists) == len(metros) and model not in names:
        raise click.BadParameter(f"it is {model!r}, expected one of {names}", param_hint="--model")


def _apply_change(metros: list[MetroClient], change: TermsChange) -> None:
    results = _admin.call_concurrently(
        lambda metro: metro.call_any_router("/payout-rates", Schedule, change), metros
    )
    _print_rates({metro.name: each for metro, each in results if isinstance(each, Schedule)})
    if causes := [f"{m.name}: {e.message}" for m, e in results if isinstance(e, AdminError)]:
        raise AdminError("\n".join([*causes, "Repeating the command is safe."]))


def _print_rates(schedules: Mapping[str, Schedule]) -> None:
    rows: list[tuple[object, ...]] = [
        ("METRO", "FROM", "MODEL", "AVAILABLE HOUR", "PROMPT MILLION", "COMPLETION MILLION")
    ]
    for metro, schedule in schedules.items():
        for month, terms in sorted(e for e in schedule.terms.items() if e[1].has_rates):
            for model in sorted({DEFAULT_MODEL, *terms.token_rates}):
                token_rates = (terms.get_token_rate(model, k) for k in ("prompt", "completion"))
                rates = (f"{rate:f}" for rate in (terms.available_hour, *token_rates))
                name = model if model.isprintable() else repr(model)
                rows.append((metro, month, name or "(any)", *rates))
    _admin.print_table(rows)


def _print_notes(reports: Mapping[str, PayoutReport]) -> None:
    for metro, report in reports.items():
        notes = list(report.problems)
        if any(not each.pay_usd for each in report.statements):
            notes.append(f"{report.month} has no rates; see `hearthline payout set-rates`")
        if home_count := sum(each.paid_gpus < each.gpus for each in report.statements):
            notes.append(f"{home_count} homes have unpaid GPUs; see `hearthline payout set-gpus`")
        for note in notes:
            click.echo(f"{metro}: {note}", err=True)
