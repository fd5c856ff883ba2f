"""`hearthline deploy`."""

import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec

from hearthline.cli import _admin
from hearthline.cli._errors import convert_errors
from hearthline.config import ConfigError, load_config
from hearthline.deployment.bundle import UNITS_FILE, Bundle, read_bundle
from hearthline.deployment.fleet_file import FleetFile
from hearthline.deployment.generator import Generator
from hearthline.deployment.installer import DEFERRAL_MESSAGE, Installer

_INSTALL_COMMAND = ("/opt/hearthline/bin/hearthline", "deploy", "install", "-")

_fleet_argument = click.argument("fleet_path", metavar="FLEET_FILE", type=Path)
root_option = click.option(
    "--root", type=Path, default=Path("/"), help="Install into a disk image, and start nothing."
)
allow_import_option = click.option(
    "--allow-import",
    "allows_import",
    is_flag=True,
    help="Let each metro import entries once more, from its routers' files or an older journal.",
)


@click.group()
def command() -> None:
    """Generate every server's files from a fleet file, and install them."""


@command.command("generate")
@_fleet_argument
@click.option(
    "--revoke",
    "revoked_ids",
    multiple=True,
    metavar="METRO/MACHINE",
    help="Revoke the credentials of a machine that has left the file. Repeatable.",
)
@click.option(
    "--homes-updated",
    "updated_metros",
    multiple=True,
    metavar="METRO",
    help="No home of METRO needs the link or enrolment addresses that were removed. Repeatable.",
)
@allow_import_option
def generate_files(
    fleet_path: Path, revoked_ids: Sequence[str], updated_metros: Sequence[str], allows_import: bool
) -> None:
    """Write all configuration, credentials and units. What is still correct is kept."""
    fleet = load_config(fleet_path, FleetFile)
    with convert_errors(f"cannot generate the files of {fleet_path}"):
        generator = Generator(fleet, fleet_path.parent)
        changes = generator.generate_files(revoked_ids, updated_metros, allows_import=allows_import)
    router_count = sum(len(metro.routers) for metro in fleet.all_metros)
    click.echo(
        f"Changed {len(changes.paths)} files in {generator.output_directory}, "
        f"for {len(fleet.machines)} machines with {router_count} routers."
    )
    if changes.needs_restart:
        click.echo("Servers read some of these only at their start, so push with --restart.")
    if changes.has_new_weights and fleet.forwarding_weights:
        weights = " ".join(f"{name}={w:.12g}" for name, w in fleet.forwarding_weights.items())
        click.echo(f"After the push, run: hearthline forwarding set {weights}")


@command.command("push")
@_fleet_argument
@click.argument("names", metavar="[METRO[/MACHINE]]...", nargs=-1)
@click.option("--restart", is_flag=True, help="Restart each metro's routers and replicas in turn.")
def push_files(fleet_path: Path, names: Sequence[str], restart: bool) -> None:
    """Run `deploy install` over SSH on every machine, or on those named.

    With --restart, a replica has 300 s to vote again, plus 300 s for each GB of its database.
    """
    fleet = load_config(fleet_path, FleetFile)
    machines, bundles = fleet.machines, {}
    if unknown := set(names) - machines.keys() - {metro.name for metro in fleet.all_metros}:
        raise ConfigError(f"{fleet_path} has no metro or machine {min(unknown)}")
    groups: dict[str, list[str]] = {}
    for machine_id, (metro, _) in machines.items():
        if not names or machine_id in names or metro.name in names:
            groups.setdefault(metro.name if restart else machine_id, []).append(machine_id)
            with convert_errors("run `hearthline deploy generate` first"):
                directory = fleet_path.parent / fleet.output_directory / "machines" / machine_id
                bundles[machine_id] = msgspec.json.encode(read_bundle(directory))

    def push_group(machine_ids: Sequence[str]) -> None:
        """Install the machines' bundles in turn.

        A failure leaves the remaining machines as they are.
        """
        remaining_ids = list(machine_ids)
        for index, machine_id in enumerate(remaining_ids):
            host = machines[machine_id][1].private_host
            arguments = [*fleet.ssh_command, host, *_INSTALL_COMMAND, *["--restart"] * restart]
            result = subprocess.run(arguments, input=bundles[machine_id], capture_output=True)
            if result.returncode:
                cause = result.stderr.decode(errors="replace").strip()
                if DEFERRAL_MESSAGE in cause and index < len(machine_ids):
                    remaining_ids.append(machine_id)
                    continue
                raise _admin.AdminError(f"{machine_id}: {cause}")
            click.echo(f"{machine_id}: installed")

    with convert_errors("cannot run `ssh_command`"):
        results = _admin.call_concurrently(push_group, list(groups.values()))
    if errors := [error.message for _, error in results if error]:
        raise _admin.AdminError("\n".join(errors))


@command.command("install")
@click.argument("directory", type=Path)
@click.option("--restart", is_flag=True, help="Restart the routers and the replica in turn.")
@root_option
def install_files(directory: Path, restart: bool, root: Path) -> None:
    """On a server, as root: install its generated DIRECTORY, and start its units."""
    with convert_errors(f"cannot install {directory}"):
        if directory == Path("-"):
            files = msgspec.json.decode(sys.stdin.buffer.read(), type=Bundle)
        else:
            files = read_bundle(directory)
        if UNITS_FILE not in files:
            raise ValueError(f"{UNITS_FILE} is missing")
        Installer(root, "server").install_bundle(files, should_restart=restart)
