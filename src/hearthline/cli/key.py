"""`hearthline key`."""

import time

import click

from hearthline.cli import _admin
from hearthline.cli._admin import MetroClient
from hearthline.cli._registry import FleetClient, apply_change
from hearthline.config import load_config
from hearthline.protocol.pki.credentials import generate_admin_key, generate_api_key, hash_secret
from hearthline.registry.changes import AddKey, RevokeKey
from hearthline.registry.key_proofs import derive_public_key
from hearthline.registry.state import KEY_ID_LENGTH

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
