"""`hearthline forwarding`."""

import contextlib
import functools
from collections.abc import Sequence

import click
import msgspec

from hearthline.cli import _admin
from hearthline.cli._admin import AdminError, ConflictError, MetroClient
from hearthline.cli._registry import FleetClient
from hearthline.config import ConfigError
from hearthline.registry.changes import SetRouting
from hearthline.registry.routing import MAX_ROUTING_COUNT, ForwardingTable, Routing
from hearthline.router.admin.schema import ForwardingState

_MAX_CONFLICT_COUNT = 20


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
    build_table = functools.partial(
        _build_table, metros, changed_weights, _parse_pairs(tenant_metros), lost_metros
    )
    fleet = FleetClient(metros)
    for _ in range(_MAX_CONFLICT_COUNT):
        fleet.read_head()
        with contextlib.suppress(ConflictError):
            return fleet.apply_change(SetRouting(build_table(_read_states(metros)).current))
    raise AdminError(f"{_MAX_CONFLICT_COUNT} other changes came first. Repeat the command.")


def _build_table(
    metros: Sequence[MetroClient],
    changed_weights: dict[str, str],
    tenant_metros: dict[str, str],
    lost_metros: Sequence[str],
    states: dict[str, ForwardingState],
) -> ForwardingTable:
    table, settled_ids = _merge_states(states)
    current = table.current if table else None
    names = {metro.name for metro in metros}
    is_whole_fleet = not click.get_current_context().params["names"]
    known_weights = dict.fromkeys(names, 0.0) | (current.weights if current else {})
    if table:  # A seed that never applied can name a metro that no later routing has.
        known_weights |= {name: 0.0 for name in table.list_metros() if name in lost_metros}
    if unknown := sorted(changed_weights.keys() - known_weights.keys()):
        raise ConfigError(f"the metros {unknown} are unknown, expected some of {[*known_weights]}")
    fixed_metros = (current.tenant_metros if current else {}) | tenant_metros
    still_lost = set(current.lost_metros if current else ()) - changed_weights.keys()
    for name in known_weights.keys() - states.keys() - still_lost - {*fixed_metros.values()}:
        if table and is_whole_fleet and name not in names and table.is_retired(name, settled_ids):
            del known_weights[name]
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
    if current:  # A first table names every metro, because one that is down may hold keys.
        routing = _omit_absent_metros(routing, {*states, *current.weights})
    if not table:
        table = ForwardingTable({routing.compute_id(): routing})
    elif msgspec.structs.replace(routing, version=table.current.version) != current:
        table = table.add_routing(routing, settled_ids)
    if len(table.routings) > MAX_ROUTING_COUNT:
        raise ConfigError(
            f"{MAX_ROUTING_COUNT} earlier tables may still have idempotency keys; "
            "wait until `forwarding show` lists every metro as settled, or pass --lost for a "
            "metro that is gone"
        )
    return table


def _omit_absent_metros(routing: Routing, present_metros: set[str]) -> Routing:
    """Owners ask a metro that enters the table for every key, so one that is not up stays out."""
    absent_metros = routing.weights.keys() - present_metros - {*routing.lost_metros}
    for metro in sorted(absent_metros):
        if routing.weights[metro] or metro in routing.tenant_metros.values():
            raise AdminError(
                f"{metro} is not in the forwarding table and does not answer; start its routers "
                "and bootstrap its journal before it gets a weight or a fixed tenant"
            )
    weights = {name: each for name, each in routing.weights.items() if name not in absent_metros}
    return msgspec.structs.replace(routing, weights=weights)


@command.command("show")
@_admin.metro_options
def show_routing(metros: list[MetroClient]) -> None:
    """Show each metro's weight and state. A settled metro of weight 0 can be removed."""
    table, settled_ids = _merge_states(states := _read_states(metros))
    if not table:
        click.echo("No forwarding table is set, so each request stays in the metro that it enters.")
        return
    routing = table.current
    rows = [("METRO", "WEIGHT", "SHARE", "STATE", "FIXED TENANTS")]
    weights = dict.fromkeys(table.list_unsettled_metros(settled_ids), 0.0) | routing.weights
    for metro, weight in sorted(weights.items()):
        share = f"{weight / sum(routing.weights.values()):.1%}"
        tenants = " ".join(name for name, fixed in routing.tenant_metros.items() if fixed == metro)
        state = _describe_state(metro, table, settled_ids, states.get(metro))
        rows.append((metro, f"{weight:g}", share, state, tenants))
    _admin.print_table(rows)


def _describe_state(
    metro: str, table: ForwardingTable, settled_ids: dict[str, str], state: ForwardingState | None
) -> str:
    routing = table.current
    if metro in routing.lost_metros:
        return "lost"
    if settled_ids.get(metro) != table.current_id:
        return "has earlier keys"
    if routing.weights[metro]:
        return "settled"
    if metro in routing.tenant_metros.values():
        return "has fixed tenants"
    if not state:
        return "no answer"
    return "has requests" if state.has_requests else "settled"


def _parse_pairs(pairs: Sequence[str]) -> dict[str, str]:
    if malformed := [pair for pair in pairs if "=" not in pair]:
        raise click.UsageError(f"Expected NAME=VALUE, got {malformed[0]!r}.")
    return dict(pair.split("=", 1) for pair in pairs)


def _read_states(metros: Sequence[MetroClient]) -> dict[str, ForwardingState]:
    """Return the states of the metros that answer, by name."""
    results = _admin.call_concurrently(
        lambda metro: metro.call_any_router("/forwarding", ForwardingState), metros
    )
    states = {m.name: result for m, result in results if isinstance(result, ForwardingState)}
    if not states:
        raise AdminError("\n".join(f"{metro.name}: {error}" for metro, error in results))
    return states


def _merge_states(
    states: dict[str, ForwardingState],
) -> tuple[ForwardingTable | None, dict[str, str]]:
    """Return the union of the tables and of the settled IDs."""
    tables = [state.table for state in states.values() if state.table]
    settled_ids = dict(sorted(item for s in states.values() for item in s.settled_ids.items()))
    return functools.reduce(ForwardingTable.merge, tables) if tables else None, settled_ids
