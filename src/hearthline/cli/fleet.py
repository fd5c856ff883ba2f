"""`hearthline fleet`: run a scenario on several machines."""

import sys
from pathlib import Path

import click
import msgspec

from hearthline.cli._bench_options import homes_per_process_option, links_option
from hearthline.cli._options import report_option, scenario_options
from hearthline.config import load_config
from hearthline.testbed.fleet.archive import read_archive, write_archive
from hearthline.testbed.fleet.bundle import Bundle, write_bundle
from hearthline.testbed.fleet.declared_faults import FaultsFile
from hearthline.testbed.fleet.machines import find_assignment
from hearthline.testbed.fleet.records import MachineRecords, collect_records
from hearthline.testbed.fleet.report import build_fleet_report
from hearthline.testbed.fleet.runner import MachineRun, run_machine
from hearthline.testbed.fleet.screening import screen_machine
from hearthline.testbed.fleet.terminal import print_fleet_details
from hearthline.testbed.links import Backend
from hearthline.testbed.report.figures import Window
from hearthline.testbed.report.output import publish_report
from hearthline.testbed.scenario import load_scenario

_DIRECTORY = click.Path(file_okay=False, path_type=Path)
_bundle_argument = click.argument("bundle_path", metavar="BUNDLE", type=Path)
_state_option = click.option(
    "--state-dir",
    "state_directory",
    type=_DIRECTORY,
    required=True,
    help="This machine's configurations, logs and records.",
)


@click.group()
def command() -> None:
    """Run a scenario on several machines: prepare, screen, run, collect, report."""


@command.command("prepare")
@scenario_options
@click.option("--machines", "machines_path", type=Path, required=True, help="TOML file.")
@click.option("--output", "bundle_path", type=_DIRECTORY, required=True, help="A new directory.")
def prepare_bundle(
    scenario_path: Path,
    seed: int | None,
    load_factor: float,
    machines_path: Path,
    bundle_path: Path,
) -> None:
    """Write the credentials and the requests of one run, for copying to every machine."""
    scenario = load_scenario(scenario_path, seed)
    manifest = write_bundle(bundle_path, scenario, machines_path, load_factor)
    click.echo(f"Wrote {manifest.request_count} requests to {bundle_path}")


@command.command("screen")
@click.option("--duration-s", type=click.FloatRange(0.1, 600), default=10, show_default=True)
def print_screening(duration_s: float) -> None:
    """Print this machine's speed and timer lateness, to compare with the other machines'."""
    click.echo(msgspec.json.encode(screen_machine(duration_s)))


@command.command("run")
@_bundle_argument
@click.option("--address", required=True, help="This machine's `address` in the machines file.")
@click.option("--start-at", "started_at", type=int, required=True, help="Unix time of second 0.")
@_state_option
@click.option(
    "--data-dir",
    "data_directory",
    type=_DIRECTORY,
    help="The disks of replicas and agents.  [default: in --state-dir]",
)
@click.option(
    "--fetch-every",
    type=click.IntRange(min=1),
    default=1,
    show_default=True,
    help="After the load, fetch one request in this many again.",
)
@links_option
@homes_per_process_option
def run_part(
    bundle_path: Path,
    address: str,
    started_at: int,
    state_directory: Path,
    data_directory: Path | None,
    backend: Backend | None,
    homes_per_process: int,
    fetch_every: int,
) -> None:
    """Run this machine's part until SIGINT or SIGTERM. Repeat the command after a crash."""
    bundle = Bundle(bundle_path)
    own = find_assignment(bundle.assignments, address)
    directories = state_directory, data_directory
    run_machine(
        MachineRun(bundle, own, started_at, *directories, backend, homes_per_process, fetch_every)
    )


@command.command("collect")
@_bundle_argument
@_state_option
@click.option("--output", "output_path", type=Path, required=True, help="The file to write.")
def write_records(bundle_path: Path, state_directory: Path, output_path: Path) -> None:
    """Compress the records of this machine's run, which has stopped or was killed."""
    write_archive(output_path, collect_records(Bundle(bundle_path), state_directory))


@command.command("report")
@_bundle_argument
@click.argument("record_paths", metavar="RECORDS...", type=Path, nargs=-1, required=True)
@click.option("--faults", "faults_path", type=Path, help="Faults caused from outside, in TOML.")
@click.option(
    "--window",
    "ranges_s",
    type=(click.FloatRange(min=0), click.FloatRange(min=0)),
    metavar="START_S END_S",
    multiple=True,
    help="Adds the figures of these seconds.",
)
@click.option("--exclude-metro", "excluded_metros", multiple=True, help="Left out of each window.")
@report_option
def publish_merged_report(
    bundle_path: Path,
    record_paths: tuple[Path, ...],
    faults_path: Path | None,
    ranges_s: tuple[tuple[float, float], ...],
    excluded_metros: tuple[str, ...],
    report_path: Path | None,
) -> None:
    """Merge the machines' RECORDS, check the promises and report. Exits with 1 on a violation."""
    bundle = Bundle(bundle_path)
    scenario = bundle.plan.scenario
    for start_s, end_s in ranges_s:
        if not scenario.warmup_s <= start_s < end_s <= scenario.duration_s:
            raise click.UsageError(
                f"--window is {start_s:g} {end_s:g}, expected ascending seconds from "
                f"`warmup_s` ({scenario.warmup_s:g}) to `duration_s` ({scenario.duration_s:g})"
            )
    if unknown_metros := set(excluded_metros) - bundle.plan.metros.keys():
        raise click.UsageError(f"--exclude-metro: the run has no metro {min(unknown_metros)!r}")
    faults = load_config(faults_path, FaultsFile).faults if faults_path else ()
    parts = [read_archive(path, MachineRecords) for path in record_paths]
    windows = [Window(start_s, end_s, excluded_metros) for start_s, end_s in ranges_s]
    report = build_fleet_report(bundle, parts, faults, windows)
    publish_report(report, report_path)
    print_fleet_details(report)
    sys.exit(1 if report["violations"] else 0)
