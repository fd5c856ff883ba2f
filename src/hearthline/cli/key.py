"""`hearthline key`."""

import math
import time
from collections.abc import Sequence

import click
import msgspec

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.cli._registry import FleetClient, apply_change
from hearthline.config import load_config
from hearthline.protocol.pki.credentials import generate_admin_key, generate_api_key, hash_secret
from hearthline.registry.changes import AddKey, ReplaceKey, RevokeKey
from hearthline.registry.key_proofs import derive_public_key
from hearthline.registry.state import KEY_ID_LENGTH, ApiKey, OwnLimits
from hearthline.router.admin.schema import MetroView, TablePage, TenantPage

_key_hash_option = click.option(
    "--key-hash", help="Register the existing key with this SHA-256, instead of a new one."
)
_public_key_option = click.option(
    "--public-key", default="", help="With --key-hash: the value that a failed command printed."
)
_admin_key_option = click.option(
    "--admin", "is_admin", is_flag=True, help="An admin key, for the tenant's /v1/organization."
)


@click.group()
def command() -> None:
    """Create, rotate and revoke API keys, with no restart. Routers store only their hashes."""


@command.command("create")
@click.argument("tenant")
@_key_hash_option
@_public_key_option
@_admin_key_option
@_admin.metro_options
def create_key(
    metros: list[MetroClient], tenant: str, key_hash: str | None, public_key: str, is_admin: bool
) -> None:
    """Print a new key for TENANT. It cannot be shown again."""
    _add_key(metros, tenant, key_hash, public_key, is_admin, revokes_others=False)


@command.command("rotate")
@click.argument("tenant")
@_key_hash_option
@_public_key_option
@click.option(
    "--issued-at",
    type=click.FloatRange(1, 1e10),
    help="Repeat the rotation of this Unix time. Needs --key-hash.",
)
@_admin_key_option
@_admin.metro_options
def rotate_key(
    metros: list[MetroClient],
    tenant: str,
    key_hash: str | None,
    public_key: str,
    issued_at: float | None,
    is_admin: bool,
) -> None:
    """Print a new key for TENANT, and revoke all its other keys of that kind in the same step.

    The new key keeps the project, expiry, spend limit and costs of the key that it replaces.

    Of two concurrent rotations, only the later one's key is valid. After a failure, repeat the
    command with the --key-hash, --public-key and --issued-at that it prints.
    """
    if issued_at and key_hash is None:
        raise click.UsageError("--issued-at needs --key-hash")
    _add_key(
        metros, tenant, key_hash, public_key, is_admin, revokes_others=True, issued_at=issued_at
    )


@command.command("revoke")
@click.argument("key_id")
@_admin.metro_options
def revoke_key(metros: list[MetroClient], key_id: str) -> None:
    """Revoke a key permanently, and name the metros that refuse it. `tenant list` has the IDs."""
    apply_change(metros, load_config(None, RevokeKey, {"key_id": key_id}))


def _add_key(
    metros: list[MetroClient],
    tenant: str,
    key_hash: str | None,
    public_key: str,
    is_admin: bool,
    *,
    revokes_others: bool,
    issued_at: float | None = None,
) -> None:
    api_key = ""
    if key_hash is None:
        if public_key:
            raise click.UsageError("--public-key needs --key-hash")
        api_key = generate_admin_key() if is_admin else generate_api_key()
        key_hash, public_key = hash_secret(api_key), derive_public_key(api_key).hex()
    fields = {
        "tenant": tenant,
        "key_hash": key_hash,
        "public_key": public_key,
        "is_admin": is_admin,
    }
    options = {"revokes_others": revokes_others, "issued_at": issued_at or time.time()}
    change = load_config(None, AddKey, fields | options)
    fleet = FleetClient(metros)
    if revokes_others and not is_admin:
        change = _keep_settings(fleet, change)
    if api_key:
        fleet.check_tenant(tenant)
        # Printed first, because the key may be valid even if the command fails.
        click.echo(api_key)
    click.echo(f"Key ID: {change.key_hash[:KEY_ID_LENGTH]}", err=True)
    retry_hint = f"Repeat the command with --key-hash {change.key_hash}"
    if revokes_others:
        retry_hint += f" --issued-at {change.issued_at}"
    if public_key:
        retry_hint += f" --public-key {public_key}"
    fleet.apply_change(change, retry_hint)


def _keep_settings(fleet: FleetClient, rotation: AddKey) -> AddKey:
    """Return a rotation that keeps the settings of one of the revoked keys, and report the others.

    The operator's own keys come first, and of several in one project, the lowest spend limit.
    """
    fleet.read_head()  # The router that answers has then applied every earlier change.
    keys = _read_keys(fleet, rotation.tenant)
    keys.pop(rotation.key_hash[:KEY_ID_LENGTH], None)
    limits = _read_spend_limits(fleet, rotation.tenant)
    changed_ids = [k for k, key in keys.items() if key.project_id or key.expires_at or k in limits]
    key_ids = [key_id for key_id, key in keys.items() if not key.details] or list(keys)
    kept_id = None
    if len({keys[each].project_id for each in key_ids}) == 1:
        kept_id = min(
            key_ids, key=lambda each: (limits.get(each, math.inf), -keys[each].created_at)
        )
    if kept_id in changed_ids and (names := _list_old_metros(_admin.list_all_metros())):
        message = f"A router of {', '.join(names)} does not answer, or runs release 0.9.0."
        click.echo(message, err=True)
        kept_id = None
    for key_id in changed_ids:
        verb = "keeps" if key_id == kept_id else "does not keep"
        click.echo(f"The new key {verb} the project, expiry and spend limit of {key_id}.", err=True)
    if kept_id not in changed_ids:
        return rotation
    return ReplaceKey(**msgspec.structs.asdict(rotation), replaced_id=kept_id)


def _list_old_metros(metros: Sequence[MetroClient]) -> list[str]:
    """Return the metros with a router that may be unable to decode a `ReplaceKey`.

    A router that was stopped in order is in no view, but still has its URL in `admin_urls`.
    """
    results = _admin.call_concurrently(lambda e: e.call_any_router("/metro", MetroView), metros)
    return [
        metro.name
        for metro, view in results
        if not isinstance(view, MetroView)
        or len(view.routers) < len(metro.admin_urls)
        or not all(each.can_replace_keys for each in view.routers)
    ]


def _read_keys(fleet: FleetClient, tenant: str) -> dict[str, ApiKey]:
    """Return the tenant's API keys by ID."""
    keys = {}
    for page in fleet.read_pages("/registry", TenantPage, after=f"{tenant}/"):
        for key_hash, key in page.api_keys.items():
            if key.tenant == tenant and not key.is_admin:
                keys[key_hash[:KEY_ID_LENGTH]] = key
        if list(page.tenants) != [tenant]:
            break
    return keys


def _read_spend_limits(fleet: FleetClient, tenant: str) -> dict[str, int]:
    previous_name = f"{tenant[:-1]}{chr(ord(tenant[-1]) - 1)}~"
    pages = fleet.read_pages("/registry/tables/own_limits", TablePage[OwnLimits], previous_name)
    return next(pages).rows.get(tenant, OwnLimits()).spend_cents
