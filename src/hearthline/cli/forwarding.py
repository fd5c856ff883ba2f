"""`hearthline forwarding`."""

import functools
from collections.abc import Sequence

import click
import msgspec

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, MetroClient
from hearthline.config import ConfigError
from hearthline.journal.registry import MergeForwardingTable
from hearthline.journal.routing import MAX_ROUTING_COUNT, ForwardingTable, Routing
from hearthline.router.admin.schema import ForwardingState


@click.group()
def command() -> None:
    """Spread the requests that enter at any router over all metros."""


@command.command("set")
@click.argument("weights", nargs=-1, metavar="[METRO=WEIGHT]...")
@click.option(
    "--tenant",
    "tenant_metros",
    multiple=True,
    metavar="TENANT=METRO",
    help="Keep a tenant to one metro. An empty METRO releases it. Repeatable.",
)
@click.option(
    "--lost",
    "lost_metros",
    multiple=True,
    metavar="METRO",
    help="Give a metro weight 0 and stop asking it for idempotency keys. Repeatable.",
)
@_admin.metro_options
def set_routing(
    metros: list[MetroClient],
    weights: Sequence[str],
    tenant_metros: Sequence[str],
    lost_metros: Sequence[str],
) -> None:
    """Change weights, usually to each metro's number of homes. Others stay, and start at 0."""
    changed_weights = _parse_pairs(weights) | dict.fromkeys(lost_metros, "0")
    table, settled_ids = _read_table(metros)
    current = table.current if table else None
    known_weights = {metro.name: 0.0 for metro in metros} | (current.weights if current else {})
    if unknown := sorted(changed_weights.keys() - known_weights.keys()):
        raise ConfigError(f"the metros {unknown} are unknown, expected some of {[*known_weights]}")
    fixed_metros = (current.tenant_metros if current else {}) | _parse_pairs(tenant_metros)
    still_lost = set(current.lost_metros if current else ()) - changed_weights.keys()
    fields = {
        "version": current.version + 1 if current else 1,
        "weights": known_weights | changed_weights,
        "tenant_metros": {tenant: metro for tenant, metro in fixed_metros.items() if metro},
        "lost_metros": sorted(still_lost.union(lost_metros)),
    }
    try:
        routing = msgspec.convert(fields, Routing, strict=False)
    except msgspec.ValidationError as error:
        raise ConfigError(f"invalid forwarding table: {error}") from error
    if not table:
        table = ForwardingTable({routing.compute_id(): routing})
    elif msgspec.structs.replace(routing, version=table.current.version) != current:
        table = table.add_routing(routing, settled_ids)
    if len(table.routings) > MAX_ROUTING_COUNT:
        raise ConfigError(
            f"{MAX_ROUTING_COUNT} earlier tables may still have idempotency keys; "
            "wait until `forwarding show` lists every metro as settled"
        )
    _admin.apply_change(metros, MergeForwardingTable(table))


@command.command("show")
@_admin.metro_options
def show_routing(metros: list[MetroClient]) -> None:
    """Show each metro's weight, and whether its idempotency keys of earlier tables have expired."""
    table, settled_ids = _read_table(metros)
    if not table:
        click.echo("No forwarding table is set, so each request stays in the metro that it enters.")
        return
    routing = table.current
    rows = [("METRO", "WEIGHT", "SHARE", "STATE", "FIXED TENANTS")]
    for metro, weight in sorted(routing.weights.items()):
        state = "settled" if settled_ids.get(metro) == table.current_id else "has earlier keys"
        share = f"{weight / sum(routing.weights.values()):.1%}"
        tenants = " ".join(name for name, fixed in routing.tenant_metros.items() if fixed == metro)
        rows.append(
            (
                metro,
                f"{weight:g}",
                share,
                "lost" if metro in routing.lost_metros else state,
                tenants,
            )
        )
    _admin.print_table(rows)


def _parse_pairs(pairs: Sequence[str]) -> dict[str, str]:
    if malformed := [pair for pair in pairs if "=" not in pair]:
        raise click.UsageError(f"Expected NAME=VALUE, got {malformed[0]!r}.")
    return dict(pair.split("=", 1) for pair in pairs)


def _read_table(metros: Sequence[MetroClient]) -> tuple[ForwardingTable | None, dict[str, str]]:
    """Return the union of the tables and the settled IDs of the metros that answer."""
    results = _admin.call_concurrently(
        lambda metro: metro.call_any_router("/forwarding", ForwardingState), metros
    )
    states = [result for _, result in results if isinstance(result, ForwardingState)]
    if not states:
        raise AdminError("\n".join(f"{metro.name}: {error}" for metro, error in results))
    if not all(state.has_format_2 for state in states):
        raise AdminError("forwarding needs journal format 2 in every metro; run `registry upgrade`")
    tables = [state.table for state in states if state.table]
    settled_ids = dict(sorted(item for state in states for item in state.settled_ids.items()))
    return functools.reduce(ForwardingTable.merge, tables) if tables else None, settled_ids
