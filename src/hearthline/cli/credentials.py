"""`hearthline credentials`."""

import contextlib
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import cast, get_args

import click
from cryptography import x509

from hearthline.cli import _admin
from hearthline.cli._errors import convert_errors
from hearthline.cli.deploy import allow_import_option
from hearthline.config import Config, ConfigError, Name, load_config
from hearthline.deployment.published_lists import (
    has_moved,
    merge_fetched_lists,
    record_copy_location,
    track_published_lists,
)
from hearthline.deployment.revocation import revoke_holder
from hearthline.migrations.operator_files import migrate_authority
from hearthline.objects.policy import format_policy
from hearthline.protocol.files import write_private_file
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.pki.authority import AUTHORITY_KEY_FILE, Authority, RotationStep
from hearthline.protocol.pki.credentials import generate_admin_token, hash_secret, read_admin_token
from hearthline.protocol.pki.trust import TRUST_FILE
from hearthline.registry.credentials import SIGNERS_FILE, sign_tokens
from hearthline.registry.state import Scope
from hearthline.replica.credentials import get_journal_authority_directory


class Holder(Config, frozen=True):
    name: Name
    metro: Name


def _list_source_options(command: Callable[..., None]) -> Callable[..., None]:
    """Add the parameters `config_path` and `is_offline`."""
    command = click.option(
        "--offline",
        "is_offline",
        is_flag=True,
        help="Ask no router. The directory must have every earlier revocation.",
    )(command)
    return _admin.admin_config_option(command)


@click.group()
def command() -> None:
    """Create, rotate and revoke authorities and credentials, and create admin tokens."""


@command.command("create-authority")
@click.argument("directory", type=Path)
def create_authority(directory: Path) -> None:
    """Create the authority that signs the routers and homes of all metros."""
    with _create_new_file(directory / AUTHORITY_KEY_FILE):
        Authority.create(directory)
        record_copy_location(directory, _get_copy_directory())
    click.echo(f"Wrote {directory / AUTHORITY_KEY_FILE}. Keep it secret, and keep a backup.")


@command.command("rotate-authority")
@click.argument("step", type=click.Choice(get_args(RotationStep)))
@click.argument("directory", type=Path)
@_list_source_options
def rotate_authority(
    step: RotationStep, directory: Path, config_path: Path | None, is_offline: bool
) -> None:
    """Replace a root in three steps: trust a new one, sign with it, and distrust the old one."""
    with (
        convert_errors(f"cannot rotate {directory}"),
        _track_lists([directory], config_path, is_offline=is_offline),
    ):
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
            migrate_authority(authority)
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
    help="A credential.pem of which the authority's directory has no record. Repeatable.",
)
@_list_source_options
def revoke_credentials(
    authority_directory: Path,
    credential_paths: tuple[Path, ...],
    config_path: Path | None,
    is_offline: bool,
    **fields: str,
) -> None:
    """Revoke every certificate that the router, replica or machine NAME has had so far."""
    holder = load_config(None, Holder, fields)
    with convert_errors(f"cannot revoke {holder.name}"):
        unrecorded = [x509.load_pem_x509_certificate(p.read_bytes()) for p in credential_paths]
        journal_directory = get_journal_authority_directory(authority_directory, holder.metro)
        directories = [authority_directory, *filter(Path.exists, [journal_directory])]
        with _track_lists(directories, config_path, is_offline=is_offline):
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


@command.command("sign-tokens")
@click.argument("pairs", nargs=-1, required=True, metavar="FILE=SCOPE...")
@click.option("--authority-directory", type=Path, required=True)
@allow_import_option
def sign_admin_tokens(
    pairs: tuple[str, ...], authority_directory: Path, allows_import: bool
) -> None:
    """Let only the admin tokens in these files change the registry, and no router by itself."""
    tokens: dict[str, tuple[str, Scope]] = {}
    with convert_errors("cannot sign the tokens"):
        for file_name, _, scope in (pair.rpartition("=") for pair in pairs):
            if scope not in (scopes := get_args(Scope)) or not file_name:
                raise ConfigError(f"expected FILE=SCOPE with one of {scopes}, got {scope!r}")
            token = read_admin_token(Path(file_name))
            tokens[token] = Path(file_name).name, cast(Scope, scope)
        authority = Authority.load(authority_directory)
        sign_tokens(authority, tokens, time.time(), allows_import=allows_import)
    click.echo(
        f"Copy {authority_directory / SIGNERS_FILE} to the routers' `credentials_directory` and "
        "the operators' `trust_directory`, and reload the routers."
    )


@command.command("print-store-policy")
@click.option("--metro", "metros", multiple=True, required=True, help="Also each earlier name.")
@click.option("--bucket", required=True)
@click.option("--prefix", default="", help="As in `[object_store]`.")
def print_store_policy(metros: tuple[str, ...], bucket: str, prefix: str) -> None:
    """Print the S3 policy for one metro's credential."""
    for metro in metros:
        load_config(None, Holder, {"name": metro, "metro": metro})
    click.echo(format_policy(bucket, prefix, metros), nl=False)


def _get_copy_directory() -> Path:
    return Path(click.get_app_dir("hearthline"))


@contextlib.contextmanager
def _track_lists(
    directories: list[Path], config_path: Path | None, *, is_offline: bool
) -> Iterator[None]:
    """Track the authorities' trust lists, after giving each the revocations that a backup lacks."""
    copy_directory = _get_copy_directory()
    if not is_offline and has_moved(directories[0], copy_directory):
        if not config_path:
            raise ConfigError(
                f"{directories[0]} was last used on another machine or by another user, so it may "
                "lack revocations; pass --admin-config to fetch them, or --offline if it has all"
            )
        lists = _fetch_trust_lists(_admin.load_deployment(config_path))
        for directory in directories:
            merge_fetched_lists(directory, lists)
    with track_published_lists(directories, copy_directory):
        yield
    record_copy_location(directories[0], copy_directory)


def _fetch_trust_lists(metros: list[_admin.MetroClient]) -> list[bytes]:
    """Ask every router, because a stolen one can withhold a list."""
    routers = [(metro, url) for metro in metros for url in metro.admin_urls]
    results = _admin.call_concurrently(
        lambda router: router[0].call_router(router[1], "/trust-lists", list[bytes]), routers
    )
    answered_names = {metro.name for (metro, _), result in results if isinstance(result, list)}
    for (metro, _), result in results:
        if metro.name not in answered_names:
            raise _admin.AdminError(f"cannot fetch the trust lists of {metro.name}: {result}")
    return [each for _, result in results if isinstance(result, list) for each in result]


@contextlib.contextmanager
def _create_new_file(path: Path) -> Iterator[None]:
    with convert_errors(f"cannot write {path}"):
        if path.exists():
            raise ConfigError(f"{path} exists, and is never overwritten")
        yield
