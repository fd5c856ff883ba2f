"""`hearthline journal`: run a replica of the request journal, or operate on its group."""

import asyncio
import functools
import secrets
import signal
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

import click

from hearthline.cli._errors import convert_errors
from hearthline.cli.credentials import Holder
from hearthline.config import ConfigError, load_config
from hearthline.migrations.old_values import is_backup_entry_intact
from hearthline.migrations.replica_directory import migrate_replica_directory
from hearthline.objects.atomicity import check_atomicity
from hearthline.objects.config import ObjectStoreConfig
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.objects.stores import open_object_store
from hearthline.process import run_until_signal
from hearthline.replica import backups, operations
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.credentials import check_new_authority, issue_journal_credentials
from hearthline.replica.server import serve_replica
from hearthline.store.witness.messages import SupervisorStatus

_ConfigLoader = Callable[[], SupervisorConfig]
_DIRECTORY = click.Path(file_okay=False, resolve_path=True, path_type=Path)
_FILE = click.Path(dir_okay=False, resolve_path=True, path_type=Path)
_EXISTING_FILE = click.Path(exists=True, dir_okay=False, path_type=Path)
_STORE_RESTORED = (
    "Restored the object store. Restart the routers, repeat the deletes and "
    "revocations since the backup, and export usage to a new file."
)
_sqlite_option = click.option(
    "--sqlite-path", type=_FILE, help="An SQLite journal, instead of the replicas of --config."
)
_store_option = click.option(
    "--store-path",
    type=_FILE,
    help="With --sqlite-path: the embedded object store.  [default: the one that its routers use]",
)


@click.group(invoke_without_command=True)
@click.option("--config", "config_path", type=click.Path(path_type=Path), help="TOML file.")
@click.option("--name", help="Which of the file's replicas this is.")
@click.option("--data-directory", type=_DIRECTORY, help="Where this replica keeps its data.")
@click.pass_context
def command(context: click.Context, /, config_path: Path | None, **overrides: object) -> None:
    """Run one journal replica: etcd under its supervisor.

    SIGTERM stops it once the others can serve without it, and SIGINT at once.
    """
    context.obj = lambda: load_config(config_path, SupervisorConfig, overrides)
    if context.invoked_subcommand is None:
        run_until_signal(_serve_replica(context.obj()), [signal.SIGINT])
    elif threading.current_thread() is threading.main_thread():
        # An exception removes the temporary copies of the journal.
        for stop_signal in (signal.SIGTERM, signal.SIGHUP):
            if signal.getsignal(stop_signal) is signal.SIG_IGN:  # As under nohup.
                continue
            previous = signal.signal(stop_signal, signal.default_int_handler)
            context.call_on_close(functools.partial(signal.signal, stop_signal, previous))


@command.command("bootstrap")
@click.pass_obj
def bootstrap_group(load: _ConfigLoader) -> None:
    """Create the journal, once, after starting every replica on an empty disk."""
    config = load()
    if store_path := config.embedded_store_path:
        # On a temporary file, because the routers could not open a store that root has created.
        try:
            with tempfile.TemporaryDirectory(dir=store_path.parent, prefix=".check-") as directory:
                asyncio.run(_check_object_store(ObjectStoreConfig(Path(directory, "objects"))))
        except OSError as error:
            raise ConfigError(f"cannot write in {store_path.parent}: {error.strerror}") from error
    elif config.object_store:
        asyncio.run(_check_object_store(config.object_store))
    asyncio.run(operations.bootstrap_group(config))
    click.echo("Bootstrap accepted by every replica.")


async def _check_object_store(config: ObjectStoreConfig) -> None:
    objects = open_object_store(config)
    try:
        await check_atomicity(objects, secrets.token_hex(16))
    except ObjectStoreUnavailableError as error:
        raise ConfigError(f"[object_store]: {error}") from error
    finally:
        await objects.close()


@command.command("status")
@click.option("--exclude", "excluded_names", multiple=True, hidden=True)  # For `deploy install`.
@click.pass_obj
def print_status(load: _ConfigLoader, excluded_names: tuple[str, ...]) -> None:
    """Show each replica's phase and log. Exits 1 unless all vote and their data agree."""
    config = load()
    group = asyncio.run(operations.describe_group(config))
    for replica in config.replicas:
        if status := group.statuses[replica.name]:
            click.echo(_format_status(status, is_leader=replica.name == group.leader_name))
        else:
            click.echo(f"{replica.name}  unreachable at {replica.supervisor_address}")
    if error := group.inconsistency or (not excluded_names and group.comparison_error):
        raise click.ClickException(error)
    do_others_vote = group.do_others_vote(excluded_names, config.name)
    if not (do_others_vote if excluded_names else group.is_healthy):
        raise SystemExit(1)


@command.command("backup")
@click.argument("output_path", type=_FILE)
@_sqlite_option
@_store_option
@click.option("--s3", "is_on_s3", is_flag=True, help="With --sqlite-path: the store is on S3.")
@click.pass_obj
def back_up_journal(
    load: _ConfigLoader,
    output_path: Path,
    sqlite_path: Path | None,
    store_path: Path | None,
    is_on_s3: bool,
) -> None:
    """Write a consistent copy of the running journal, with its prompts, to OUTPUT_PATH."""
    if bool(store_path) + is_on_s3 > bool(sqlite_path):
        raise click.UsageError("Pass either --store-path or --s3, and only with --sqlite-path.")
    try:
        if sqlite_path:
            location = str(store_path) if store_path else "" if is_on_s3 else None
            backups.back_up_sqlite(sqlite_path, output_path, location)
        elif not asyncio.run(backups.back_up_etcd(config := load(), output_path)) and not (
            config.object_store and config.object_store.endpoint
        ):
            click.echo(
                f"Note: {config.name} has no embedded object store, so the backup has none. "
                "Unless the fleet uses S3, run `journal add-store` with it on the routers' machine",
                err=True,
            )
    except OSError as error:
        raise ConfigError(f"cannot write {output_path}: {error.strerror}") from error
    click.echo(f"Wrote {output_path} ({output_path.stat().st_size:,} bytes)")


@command.command("restore")
@click.argument("backup_path", type=_EXISTING_FILE)
@_sqlite_option
@_store_option
@click.option("--accept-data-loss", is_flag=True, help="Required unless the journal is empty.")
@click.option("--metro", default="", help="The backup's metro, if that has had another name.")
@click.pass_obj
def restore_journal(
    load: _ConfigLoader,
    backup_path: Path,
    sqlite_path: Path | None,
    store_path: Path | None,
    accept_data_loss: bool,
    metro: str,
) -> None:
    """Replace the journal with the backup at BACKUP_PATH. Routers may keep running."""
    if store_path and not sqlite_path:
        raise click.UsageError("--store-path needs --sqlite-path.")
    try:
        if sqlite_path:
            is_store_restored = backups.restore_sqlite(
                backup_path,
                sqlite_path,
                accept_data_loss,
                is_backup_entry_intact,
                store_path,
                metro,
            )
            click.echo(f"Restored {sqlite_path}")
        else:
            config = load()
            is_store_restored = backups.restore_etcd(config, backup_path, accept_data_loss, metro)
            _announce_new_journal(config)
    except OSError as error:
        raise ConfigError(f"cannot restore {backup_path}: {error}") from error
    if is_store_restored:
        click.echo(_STORE_RESTORED)


@command.command("add-store")
@click.argument("backup_path", type=_EXISTING_FILE)
@click.argument("store_path", type=_FILE)
def add_store(backup_path: Path, store_path: Path) -> None:
    """Add the embedded object store at STORE_PATH to an etcd backup from another machine."""
    with convert_errors(f"cannot write {backup_path}"):
        backups.add_store_to_backup(backup_path, store_path)
    click.echo(f"Wrote {backup_path} ({backup_path.stat().st_size:,} bytes)")


@command.command("restore-store")
@click.argument("backup_path", type=_EXISTING_FILE)
@click.argument("store_path", type=_FILE)
def restore_store(backup_path: Path, store_path: Path) -> None:
    """Create the embedded object store at STORE_PATH from a backup, if it is absent."""
    with convert_errors(f"cannot restore {backup_path}"):
        is_restored = backups.restore_store(backup_path, store_path)
    if is_restored:
        click.echo(f"{_STORE_RESTORED} Before that, restore the journal from the same backup.")
    else:
        click.echo(f"Kept {store_path}, which has everything in the backup.")


@command.command("force-recovery")
@click.option("--accept-data-loss", is_flag=True, help="Required.")
@click.pass_obj
def force_recovery(load: _ConfigLoader, accept_data_loss: bool) -> None:
    """Restart a journal that has no leader from this replica's disk alone."""
    if not accept_data_loss:
        raise ConfigError(
            "acknowledged writes that this replica lacks would be lost; "
            "pass --accept-data-loss to proceed"
        )
    config = load()
    if warning := asyncio.run(operations.force_recovery(config)):
        click.echo(f"Warning: {config.name}: {warning}", err=True)
    _announce_new_journal(config)


@command.command("issue-credentials")
@click.argument("holder_name")
@click.option("--metro", required=True)
@click.option("--host", "hosts", multiple=True, help="A replica's IP address or DNS name.")
@click.option("--authority-directory", type=_DIRECTORY, required=True)
@click.option("--output-directory", type=_DIRECTORY, required=True)
@click.option(
    "--new-authority", is_flag=True, help="Create the metro's authority although others exist."
)
def issue_credentials(
    holder_name: str,
    metro: str,
    hosts: tuple[str, ...],
    authority_directory: Path,
    output_directory: Path,
    new_authority: bool,
) -> None:
    """Issue the journal credential of a replica (with --host) or of a router."""
    load_config(None, Holder, {"name": holder_name, "metro": metro})
    try:
        if not new_authority:
            check_new_authority(authority_directory, output_directory, metro)
    except (OSError, ValueError) as error:
        raise ConfigError(f"{error}; correct the options, or pass --new-authority") from error
    try:
        issue_journal_credentials(authority_directory, output_directory, holder_name, metro, hosts)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot issue credentials for {holder_name}: {error}") from error
    click.echo(f"Wrote {output_directory}")


def _announce_new_journal(config: SupervisorConfig) -> None:
    click.echo(f"{config.name} restarts as the only voter. The others rejoin as learners.")


def _format_status(status: SupervisorStatus, is_leader: bool) -> str:
    role = "leader" if is_leader else status.phase
    position = status.position or status.damaged_position
    log = "term {}, index {}".format(*position) if position else "no log position"
    notes = [
        status.reason,
        "its database is damaged" * bool(status.damaged_position),
        "its disk is slow" * status.has_slow_disk,
        "archived/ has data that may hold lost commits" * status.has_archived_data,
    ]
    return f"{status.name}  {role:8}  {log}  {'; '.join(filter(None, notes))}".rstrip()


async def _serve_replica(config: SupervisorConfig) -> None:
    await migrate_replica_directory(config)
    if not await serve_replica(config):
        raise click.ClickException("etcd was ended by a signal")
