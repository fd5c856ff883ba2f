"""`hearthline credentials`."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import get_args

import click
from cryptography import x509

from hearthline.cli._errors import convert_errors
from hearthline.config import Config, ConfigError, Name, load_config
from hearthline.deployment.published_lists import track_published_lists
from hearthline.deployment.revocation import revoke_holder
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import AUTHORITY_KEY_FILE, Authority, RotationStep
from hearthline.protocol.pki.credentials import generate_admin_token, hash_secret
from hearthline.protocol.pki.trust import TRUST_FILE
from hearthline.replica.credentials import get_journal_authority_directory


class Holder(Config, frozen=True):
    name: Name
    metro: Name


@click.group()
def command() -> None:
    """Create, rotate and revoke authorities and credentials, and create admin tokens."""


@command.command("create-authority")
@click.argument("directory", type=Path)
def create_authority(directory: Path) -> None:
    """Create the authority that signs the routers and homes of all metros."""
    with _create_new_file(directory / AUTHORITY_KEY_FILE):
        Authority.create(directory)
    click.echo(f"Wrote {directory / AUTHORITY_KEY_FILE}. Keep it secret, and keep a backup.")


@command.command("rotate-authority")
@click.argument("step", type=click.Choice(get_args(RotationStep)))
@click.argument("directory", type=Path)
def rotate_authority(step: RotationStep, directory: Path) -> None:
    """Replace a root in three steps: trust a new one, sign with it, and distrust the old one."""
    with convert_errors(f"cannot rotate {directory}"), _track_lists(directory):
        Authority.load(directory).rotate_root(step)
    click.echo(f"Wrote {directory / TRUST_FILE}. Deploy it everywhere before another step.")


@command.command("issue-router")
@click.argument("name", metavar="ROUTER_ID")
@click.option("--metro", required=True)
@click.option("--host", "hosts", multiple=True, help="The host in its admin URL, for `admin_tls`.")
@click.option("--authority-directory", type=Path, required=True)
@click.option("--output-directory", type=Path, required=True, help="Its credential is replaced.")
@click.option("--issuer-directory", type=Path, help="Also write an issuer for `[enrolment]` here.")
def issue_router(
    hosts: tuple[str, ...],
    authority_directory: Path,
    output_directory: Path,
    issuer_directory: Path | None,
    **fields: str,
) -> None:
    """Issue the content of a router's `credentials_directory`, valid for 365 days."""
    holder = load_config(None, Holder, fields)
    with convert_errors(f"cannot issue credentials for {holder.name}"):
        authority = Authority.load(authority_directory)
        if issuer_directory:
            authority.create_issuer(issuer_directory, holder.name, holder.metro)
            click.echo(f"Wrote {issuer_directory}")
        identity = Identity(Role.ROUTER, holder.name, holder.metro)
        authority.issue_credentials(output_directory, identity, hosts)
    click.echo(f"Wrote {output_directory}")


@command.command("revoke")
@click.argument("name")
@click.option("--metro", required=True)
@click.option("--authority-directory", type=Path, required=True)
@click.option(
    "--credential",
    "credential_paths",
    type=Path,
    multiple=True,
    help="A credential.pem from release 0.6.0, which kept no record of it. Repeatable.",
)
def revoke_credentials(
    authority_directory: Path, credential_paths: tuple[Path, ...], **fields: str
) -> None:
    """Revoke every certificate that the router, replica or machine NAME has had so far."""
    holder = load_config(None, Holder, fields)
    with convert_errors(f"cannot revoke {holder.name}"):
        unrecorded = [x509.load_pem_x509_certificate(p.read_bytes()) for p in credential_paths]
        journal_directory = get_journal_authority_directory(authority_directory, holder.metro)
        with _track_lists(authority_directory, *filter(Path.exists, [journal_directory])):
            counts = revoke_holder(authority_directory, holder.metro, holder.name, unrecorded)
    for (path, count), receivers in zip(counts.items(), ("routers", "replicas"), strict=False):
        if count:
            click.echo(f"Revoked {count}. Copy {path} to the {receivers}' `credentials_directory`.")
    if directories := [path.parent for path, count in counts.items() if not count]:
        # A replica has only a journal credential, but a router has both.
        if directories != [authority_directory]:
            raise click.ClickException(
                f"{directories[0]} has no record of {holder.name}; see --credential"
            )
        click.echo(
            f"{holder.name} has no recorded link credential. For a router, see --credential."
        )


@command.command("create-admin-token")
@click.argument("token_path", metavar="FILE", type=Path)
def create_admin_token(token_path: Path) -> None:
    """Write a new admin token to FILE, and print its hash for `[[admin_tokens]]`."""
    token = generate_admin_token()
    with _create_new_file(token_path):
        write_private_file(token_path, f"{token}\n".encode())
    click.echo(hash_secret(token))


def _track_lists(*directories: Path) -> contextlib.AbstractContextManager[None]:
    return track_published_lists(directories, Path(click.get_app_dir("hearthline")))


@contextlib.contextmanager
def _create_new_file(path: Path) -> Iterator[None]:
    with convert_errors(f"cannot write {path}"):
        if path.exists():
            raise ConfigError(f"{path} exists, and is never overwritten")
        yield
