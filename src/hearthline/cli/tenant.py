"""`hearthline tenant`."""

import itertools

import click

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.cli._registry import FleetClient, apply_change
from hearthline.config import load_config
from hearthline.registry.changes import CreateTenant, DeleteTenant, UpdateTenant
from hearthline.registry.state import KEY_ID_LENGTH, Tenant
from hearthline.router.admin.schema import TenantPage

_weight_option = click.option("--weight", type=float, help="Relative share of an overloaded fleet.")
_rate_option = click.option(
    "--requests-per-s", type=float, help="Rate limit in the whole fleet. 0 is no limit."
)
_token_option = click.option(
    "--tokens-per-minute",
    type=int,
    help="Of prompts and outputs in the whole fleet. 0 is no limit.",
)
_spend_option = click.option(
    "--spend-limit-cents", type=int, help="For each calendar month in UTC. 0 is no limit."
)
_retention_option = click.option(
    "--retention-s", type=float, help="Keep its outcomes at most this long. 0 is the default."
)


@click.group()
def command() -> None:
    """Create tenants and set their limits, with no restart."""


@command.command("create")
@click.argument("name")
@_weight_option
@_rate_option
@_token_option
@_spend_option
@_retention_option
@_admin.metro_options
def create_tenant(metros: list[MetroClient], **fields: object) -> None:
    """Create a tenant, by default with weight 1 and no limit. Then run `key create`."""
    apply_change(metros, load_config(None, CreateTenant, fields))


@command.command("set")
@click.argument("name")
@_weight_option
@_rate_option
@_token_option
@_spend_option
@_retention_option
@_admin.metro_options
def update_tenant(metros: list[MetroClient], **fields: object) -> None:
    """Change a tenant's weight, limits or retention."""
    change = load_config(None, UpdateTenant, fields)
    if not change.get_settings():
        raise click.UsageError("Pass at least one setting, such as --weight.")
    apply_change(metros, change)


@command.command("delete")
@click.argument("name")
@_admin.metro_options
def delete_tenant(metros: list[MetroClient], name: str) -> None:
    """Delete a tenant and revoke its keys, permanently. Its name cannot be used again."""
    apply_change(metros, load_config(None, DeleteTenant, {"name": name}))


@command.command("list")
@click.option("--after", default="", metavar="NAME", help="Start after this tenant.")
@click.option("--limit", type=click.IntRange(1), help="The number of tenants.  [default: all]")
@_admin.metro_options
def list_tenants(metros: list[MetroClient], after: str, limit: int | None) -> None:
    """Show the tenants in the order of their names, and the IDs of their valid keys."""
    tenants: dict[str, Tenant] = {}
    key_ids: dict[str, list[str]] = {}
    for page in FleetClient(metros).read_pages("/registry", TenantPage, after):
        tenants |= page.tenants
        for key_hash, key in page.api_keys.items():
            key_id = key_hash[:KEY_ID_LENGTH] + "(admin)" * key.is_admin
            key_ids.setdefault(key.tenant, []).append(key_id)
        if limit and len(tenants) > limit:  # The last tenant's keys may continue on the next page.
            break
    rows: list[tuple[str, ...]] = [
        ("TENANT", "WEIGHT", "REQUESTS/S", "RETENTION S", "TOKENS/MIN", "CENTS/MONTH", "KEY IDS")
    ]
    for name, tenant in itertools.islice(tenants.items(), limit):
        rate = f"{tenant.requests_per_s:g}" if tenant.requests_per_s else "unlimited"
        retention = f"{tenant.retention_s:.0f}" if tenant.retention_s else "default"
        limits = (
            str(each or "unlimited")
            for each in (tenant.tokens_per_minute, tenant.spend_limit_cents)
        )
        rows.append(
            (name, f"{tenant.weight:g}", rate, retention, *limits, " ".join(key_ids.get(name, ())))
        )
    _admin.print_table(rows)
