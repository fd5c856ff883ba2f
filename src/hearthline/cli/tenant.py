"""`hearthline tenant`."""

import click

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.config import load_config
from hearthline.registry.changes import KEY_ID_LENGTH, CreateTenant, Registry, UpdateTenant

_weight_option = click.option("--weight", type=float, help="Relative share of an overloaded fleet.")
_rate_option = click.option(
    "--requests-per-s", type=float, help="Rate limit in each metro. 0 is no limit."
)


@click.group()
def command() -> None:
    """Create tenants and set their limits, with no restart."""


@command.command("create")
@click.argument("name")
@_weight_option
@_rate_option
@_admin.metro_options
def create_tenant(metros: list[MetroClient], **fields: object) -> None:
    """Create a tenant, by default with weight 1 and no limit. Then run `key create`."""
    _admin.apply_change(metros, load_config(None, CreateTenant, fields))


@command.command("set")
@click.argument("name")
@_weight_option
@_rate_option
@_admin.metro_options
def update_tenant(metros: list[MetroClient], **fields: object) -> None:
    """Change a tenant's weight or rate limit."""
    change = load_config(None, UpdateTenant, fields)
    if change.weight is None and change.requests_per_s is None:
        raise click.UsageError("Pass --weight, --requests-per-s or both.")
    _admin.apply_change(metros, change)


@command.command("list")
@_admin.metro_options
def list_tenants(metros: list[MetroClient]) -> None:
    """Show each metro's tenants and the IDs of their valid keys."""
    _admin.fetch_from_metros(metros, "/registry", Registry, _print_tenants)


def _print_tenants(registries: dict[str, Registry]) -> None:
    rows = [("METRO", "TENANT", "WEIGHT", "REQUESTS/S", "KEY IDS")]
    for metro, registry in registries.items():
        key_ids: dict[str, list[str]] = {name: [] for name in registry.tenants}
        for key_hash, key in registry.api_keys.items():
            if not key.is_revoked:
                key_ids.setdefault(key.tenant, []).append(key_hash[:KEY_ID_LENGTH])
        for name, tenant in sorted(registry.tenants.items()):
            limit = f"{tenant.requests_per_s:g}" if tenant.requests_per_s else "unlimited"
            rows.append((metro, name, f"{tenant.weight:g}", limit, " ".join(key_ids[name])))
    _admin.print_table(rows)
