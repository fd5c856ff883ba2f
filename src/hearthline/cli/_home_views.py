"""The output of `home list`, `home show` and `home logs`."""

import time
import urllib.parse
from collections.abc import Sequence

import click

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient, NotFoundError
from hearthline.protocol.home_calls import LogRecord
from hearthline.router.admin.schema import Home, HomeDetails, RankedHome
from hearthline.router.ledger.recent import MAX_WINDOW_S, HomeStatistics

HOME_COLUMNS = ("METRO", "HOME", "STATE", "USED", "ALLOWED", "SLOTS", "RTT MS", "RELEASE")


def find_home(
    metros: Sequence[MetroClient], node_id: str, hour_count: int
) -> tuple[MetroClient, HomeDetails]:
    path = f"{format_home_path(node_id)}?hours={hour_count}"
    results = _admin.call_concurrently(lambda m: m.call_any_router(path, HomeDetails), metros)
    causes = []
    for metro, result in results:
        if isinstance(result, HomeDetails):
            return metro, result
        if not isinstance(result, NotFoundError):
            causes.append(f"{metro.name}: {result.message}")
    raise AdminError("\n".join(causes) or f"no metro has a home {node_id!r}; see `home list`")


def format_home_path(node_id: str) -> str:
    return f"/homes/{urllib.parse.quote(node_id, safe='', errors='replace')}"


def list_home_cells(home: Home) -> tuple[object, ...]:
    """Return the values of `HOME_COLUMNS`."""
    slots = home.used_slots + home.flex_slots, home.allowed_slots, home.slots
    rtt_ms = "" if home.rtt_ms is None else home.rtt_ms
    return home.metro, home.node_id, home.state, *slots, rtt_ms, home.release


def print_ranking(homes: Sequence[RankedHome]) -> None:
    figure_columns = "PROFILE", "ATTEMPTS", "MISSED", "FIRST TOKEN MS", "CAUSES"
    rows: list[tuple[object, ...]] = [(*HOME_COLUMNS, *figure_columns, "REASON")]
    for each in homes:
        home, figures = each.home, each.figures
        first_token_ms = "" if figures.mean_first_token_ms is None else figures.mean_first_token_ms
        counts = figures.attempts, figures.missed, first_token_ms, _format_causes(figures)
        rows.append((*list_home_cells(home), home.profile or "", *counts, home.reason))
    _admin.print_table(rows)


def print_home(details: HomeDetails) -> None:
    home, figures = details.home, details.figures
    rows = [
        ("Home", f"{home.node_id} in {home.metro}"),
        ("State", ": ".join(filter(None, [home.state, home.reason]))),
        ("Link", "none" if home.rtt_ms is None else f"{home.rtt_ms:g} ms"),
        ("Release", home.release or "unknown"),
        ("Profile", "no updater" if home.profile is None else home.profile or "none yet"),
    ]
    for index, gpu in enumerate(details.gpus):
        model = "@".join(filter(None, [gpu.model, gpu.model_version]))
        slots = f"{gpu.used_slots} used, {gpu.flex_slots} flex, {gpu.allowed_slots} allowed"
        rates = f"prefill {gpu.prefill_tokens_per_s}, decode {gpu.decode_tokens_per_s} tokens/s"
        rows.append((f"GPU {index}", f"{model}, {gpu.context_tokens} tokens; {gpu.active_watts} W"))
        rows.append(("", f"{gpu.slots} slots: {slots}; {rates}"))
    attempts = f"{figures.attempts} attempts, {figures.missed} missed"
    if causes := _format_causes(figures):
        attempts += f" ({causes})"
    if figures.started:
        attempts += f"; first token after a mean of {figures.mean_first_token_ms} ms"
    rows.append((f"{MAX_WINDOW_S / 60:g} minutes", attempts))
    click.echo("\n".join(f"{label:<12}{text}" for label, text in rows))
    if details.hours:
        click.echo()
        header = (
            *("HOUR (UTC)", "GPU", "PROMPT TOKENS", "COMPLETION TOKENS", "BUSY S", "AVAILABLE S"),
            *("PAID S", "ENERGY WH", "ATTEMPTS", "MISSED", "RECLAIMED"),
        )
        cells = ([getattr(each, name) for name in each.__struct_fields__] for each in details.hours)
        _admin.print_table([header, *((_format_time(at)[:-4], *rest) for at, *rest in cells)])


def print_logs(records: Sequence[LogRecord]) -> None:
    for each in records:
        click.echo(f"{_format_time(each.wall_time)} {each.process} {each.level} {each.text}")


def _format_causes(figures: HomeStatistics) -> str:
    counts = {"late": figures.late, **(figures.lost or {})}
    ordered = sorted(counts.items(), key=lambda item: -item[1])
    return ", ".join(f"{count} {name}" for name, count in ordered if count)


def _format_time(wall_time: float) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(wall_time))
