"""`hearthline registry`."""

from collections.abc import Iterator

import click

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.journal.registry import Change, CopyKey, CreateTenant, Registry, RevokeHome


@click.group()
def command() -> None:
    """Act on a metro's whole registry."""


@command.command("upgrade")
@_admin.metro_options
def upgrade_format(metros: list[MetroClient]) -> None:
    """Switch journals to format 2 now, after which routers of release 0.6.0 cannot start."""
    _admin.post_to_metros(metros, "/registry/upgrade", {"format": 2})


@command.command("copy")
@click.argument("source_name", metavar="SOURCE")
@click.argument("target_name", metavar="TARGET")
@_admin.metro_options
def copy_registry(metros: list[MetroClient], source_name: str, target_name: str) -> None:
    """Add the tenants, keys and revocations of the metro SOURCE to the metro TARGET.

    A tenant that TARGET already has keeps its limits, and no revocation is undone.
    """
    source, target = (_admin.find_metro(metros, name) for name in (source_name, target_name))
    registries = (metro.call_any_router("/registry", Registry) for metro in (source, target))
    changes = list(_list_missing_changes(*registries))
    for change in changes:
        target.call_any_router("/registry", type(None), change)
    click.echo(f"{target.name}: applied {len(changes)} changes")


def _list_missing_changes(source: Registry, target: Registry) -> Iterator[Change]:
    for node_id in sorted(source.revoked_homes - target.revoked_homes):
        yield RevokeHome(node_id)
    for name, tenant in source.tenants.items():
        if name not in target.tenants:
            yield CreateTenant(name, tenant.weight, tenant.requests_per_s)
    for key_hash, key in source.api_keys.items():
        existing = target.api_keys.get(key_hash)
        if not existing or (key.is_revoked and not existing.is_revoked):
            yield CopyKey(key.tenant, key_hash, key.is_revoked)
