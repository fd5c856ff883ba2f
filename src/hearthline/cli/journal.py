"""`hearthline journal`: run a replica of the request journal, or operate on its group."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import click

from hearthline.config import ConfigError, load_config
from hearthline.journal.supervisor import operations
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.credentials import issue_journal_credentials
from hearthline.journal.supervisor.group import Phase
from hearthline.journal.supervisor.server import serve_replica
from hearthline.process import run_until_signal

_ConfigLoader = Callable[[], SupervisorConfig]
_DIRECTORY = click.Path(file_okay=False, resolve_path=True, path_type=Path)


@click.group(invoke_without_command=True)
@click.option("--config", "config_path", type=click.Path(path_type=Path), help="TOML file.")
@click.option("--name", help="Which of the file's replicas this is.")
@click.option("--data-directory", type=_DIRECTORY, help="Where this replica keeps its data.")
@click.pass_context
def command(context: click.Context, /, config_path: Path | None, **overrides: object) -> None:
    """Run one journal replica: etcd under its supervisor."""
    context.obj = lambda: load_config(config_path, SupervisorConfig, overrides)
    if context.invoked_subcommand is None:
        run_until_signal(_serve_replica(context.obj()))


@command.command("bootstrap")
@click.pass_obj
def bootstrap_group(load: _ConfigLoader) -> None:
    """Create the journal, once, after starting every replica on an empty disk."""
    asyncio.run(operations.bootstrap_group(load()))
    click.echo("Bootstrap accepted by every replica.")


@command.command("status")
@click.pass_obj
def print_status(load: _ConfigLoader) -> None:
    """Show each replica's phase, its log and why it waits. Exits 1 unless all are voters."""
    config = load()
    leader_name = asyncio.run(operations.find_leader(config))
    descriptions = asyncio.run(operations.describe_replicas(config))
    for replica, (status, report) in zip(config.replicas, descriptions, strict=True):
        if not status:
            click.echo(f"{replica.name}  unreachable at {replica.supervisor_address}")
            continue
        role = "leader" if replica.name == leader_name else status.phase
        position = report and report.position
        log = f"term {position.term}, index {position.entry_index}" if position else "no voter log"
        if report and report.has_marker:
            log += ", has every acknowledged write"
        click.echo(f"{replica.name}  {role:8}  {log}  {status.reason}".rstrip())
    if not (leader_name and all(item and item.phase is Phase.VOTER for item, _ in descriptions)):
        raise SystemExit(1)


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
    asyncio.run(operations.force_recovery(config))
    click.echo(f"{config.name} restarts as the only voter. The others rejoin as learners.")


@command.command("issue-credentials")
@click.argument("holder_name")
@click.option("--metro", required=True)
@click.option("--host", "hosts", multiple=True, help="A replica's IP address or DNS name.")
@click.option("--authority-directory", type=_DIRECTORY, required=True, help="Created if missing.")
@click.option("--output-directory", type=_DIRECTORY, required=True)
def issue_credentials(
    holder_name: str,
    metro: str,
    hosts: tuple[str, ...],
    authority_directory: Path,
    output_directory: Path,
) -> None:
    """Issue the journal credential of a replica (with --host) or of a router."""
    try:
        issue_journal_credentials(authority_directory, output_directory, holder_name, metro, hosts)
    except (OSError, ValueError) as error:
        raise ConfigError(f"cannot issue credentials for {holder_name}: {error}") from error
    click.echo(f"Wrote {output_directory}")


async def _serve_replica(config: SupervisorConfig) -> None:
    await serve_replica(config)
    raise click.ClickException("etcd was ended by a signal")
