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
from hearthline.registry.routing import Routing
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
    help="Give a metro weight 0 and stop waiting for its votes on idempotency keys. Repeatable.",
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
    build_routing = functools.partial(
        _build_routing, metros, changed_weights, _parse_pairs(tenant_metros), lost_metros
    )
    fleet = FleetClient(metros)
    for _ in range(_MAX_CONFLICT_COUNT):
        fleet.read_head()
        with contextlib.suppress(ConflictError):
            return fleet.apply_change(SetRouting(build_routing(_read_states(metros))))
    raise AdminError(f"{_MAX_CONFLICT_COUNT} other changes came first. Repeat the command.")


def _build_routing(
    metros: Sequence[MetroClient],
    changed_weights: dict[str, str],
    tenant_metros: dict[str, str],
    lost_metros: Sequence[str],
    states: dict[str, ForwardingState],
) -> Routing:
    current, unsettled_metros = _merge_states(states)
    names = {metro.name for metro in metros}
    is_whole_fleet = not click.get_current_context().params["names"]
    known_weights = dict.fromkeys(names, 0.0) | (current.weights if current else {})
    known_weights |= dict.fromkeys(unsettled_metros - known_weights.keys(), 0.0)
    if unknown := sorted(changed_weights.keys() - known_weights.keys()):
        raise ConfigError(f"the metros {unknown} are unknown, expected some of {[*known_weights]}")
    fixed_metros = (current.tenant_metros if current else {}) | tenant_metros
    still_lost = set(current.lost_metros if current else ()) - changed_weights.keys()
    for name in known_weights.keys() - states.keys() - still_lost - {*fixed_metros.values()}:
        is_retired = not (known_weights[name] or name in unsettled_metros or name in names)
        if is_whole_fleet and is_retired:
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
    is_unchanged = current and msgspec.structs.replace(routing, version=current.version) == current
    return current if current and is_unchanged else routing


@command.command("show")
@_admin.metro_options
def show_routing(metros: list[MetroClient]) -> None:
    """Show each metro's weight and state. A settled metro of weight 0 can be removed."""
    routing, unsettled_metros = _merge_states(states := _read_states(metros))
    if not routing:
        click.echo("No forwarding table is set, so each request stays in the metro that it enters.")
        return
    rows = [("METRO", "WEIGHT", "SHARE", "STATE", "FIXED TENANTS")]
    weights = dict.fromkeys(unsettled_metros, 0.0) | routing.weights
    for metro, weight in sorted(weights.items()):
        share = f"{weight / sum(routing.weights.values()):.1%}"
        tenants = " ".join(name for name, fixed in routing.tenant_metros.items() if fixed == metro)
        state = _describe_state(metro, routing, unsettled_metros, states.get(metro))
        rows.append((metro, f"{weight:g}", share, state, tenants))
    _admin.print_table(rows)


def _describe_state(
    metro: str, routing: Routing, unsettled_metros: set[str], state: ForwardingState | None
) -> str:
    if metro in routing.lost_metros:
        return "lost"
    if metro in unsettled_metros:
        return "has earlier keys"
    if routing.weights[metro]:
        return "settled"
    if metro in routing.tenant_metros.values():
        return "has fixed tenants"
    if not state:
        return "no answer"
    if state.has_requests:
        return "has requests"
    return "has conversations" if state.has_conversations else "settled"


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


def _merge_states(states: dict[str, ForwardingState]) -> tuple[Routing | None, set[str]]:
    """Return the newest table, and the metros that are unsettled for any metro that has it."""
    routings = [state.routing for state in states.values() if state.routing]
    routing = max(routings, key=lambda each: each.version, default=None)
    current_states = (state for state in states.values() if state.routing == routing)
    return routing, {metro for state in current_states for metro in state.unsettled_metros}
