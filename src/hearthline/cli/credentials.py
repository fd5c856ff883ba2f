"""`hearthline credentials`."""

import contextlib
from collections.abc import Iterator
from pathlib import Path

import click

from hearthline.config import Config, ConfigError, Name, load_config
from hearthline.protocol.authority import AUTHORITY_KEY_FILE, Authority
from hearthline.protocol.credentials import generate_admin_token, hash_secret
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity, Role


class _RouterName(Config, frozen=True):
    router_id: Name
    metro: Name


@click.group()
def command() -> None:
    """Create a deployment's authority, routers' credentials and admin tokens."""


@command.command("create-authority")
@click.argument("directory", type=Path)
def create_authority(directory: Path) -> None:
    """Create the authority that signs the routers and homes of all metros."""
    with _create_new_file(directory / AUTHORITY_KEY_FILE):
        Authority.create(directory)
    click.echo(f"Wrote {directory / AUTHORITY_KEY_FILE}. Keep it secret, and keep a backup.")


@command.command("issue-router")
@click.argument("router_id")
@click.option("--metro", required=True)
@click.option("--authority-directory", type=Path, required=True)
@click.option("--output-directory", type=Path, required=True, help="Its credential is replaced.")
def issue_router(authority_directory: Path, output_directory: Path, **fields: str) -> None:
    """Issue the content of a router's `credentials_directory`, valid for 365 days."""
    name = load_config(None, _RouterName, fields)
    try:
        identity = Identity(Role.ROUTER, name.router_id, name.metro)
        Authority.load(authority_directory).issue_credentials(output_directory, identity)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot issue credentials for {name.router_id}: {error}") from error
    click.echo(f"Wrote {output_directory}")


@command.command("create-admin-token")
@click.argument("token_path", metavar="FILE", type=Path)
def create_admin_token(token_path: Path) -> None:
    """Write a new admin token to FILE, and print its hash for `admin_token_hashes`."""
    token = generate_admin_token()
    with _create_new_file(token_path):
        write_private_file(token_path, f"{token}\n".encode())
    click.echo(hash_secret(token))


@contextlib.contextmanager
def _create_new_file(path: Path) -> Iterator[None]:
    try:
        if path.exists():
            raise ConfigError(f"{path} exists, and is never overwritten")
        yield
    except OSError as error:
        raise ConfigError(f"cannot write {path}: {error}") from error
