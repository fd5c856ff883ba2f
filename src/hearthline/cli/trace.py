"""`hearthline trace`: write a scenario's load as a trace file."""

from pathlib import Path

import click
from msgspec.structs import replace

from hearthline.cli._options import scenario_options
from hearthline.config import ConfigError
from hearthline.testbed.scenario import load_scenario
from hearthline.testbed.workload.schedule import build_rows
from hearthline.testbed.workload.trace import write_trace

_FILE = click.Path(dir_okay=False, path_type=Path)


@click.command()
@scenario_options
@click.option("--output", type=_FILE, required=True, help="Trace to write; gzip if it ends in .gz.")
@click.option(
    "--lengths",
    type=_FILE,
    help="Azure-format CSV (ContextTokens, GeneratedTokens) to sample request lengths from.",
)
def command(
    scenario_path: Path, output: Path, seed: int | None, load_factor: float, lengths: Path | None
) -> None:
    """Write the requests of SCENARIO to a trace file."""
    scenario = load_scenario(scenario_path, seed)
    if lengths:
        if not scenario.workload:
            raise ConfigError(f"{scenario_path}: --lengths needs a `workload` table")
        scenario = replace(scenario, workload=replace(scenario.workload, lengths=lengths))
    input_paths = (scenario_path, scenario.trace, scenario.workload and scenario.workload.lengths)
    if output.resolve() in (path.resolve() for path in input_paths if path):
        raise ConfigError(f"--output would overwrite the input file {output}")
    rows = build_rows(scenario, load_factor)
    write_trace(output, rows)
    click.echo(f"Wrote {len(rows):,} requests over {scenario.duration_s:g} s to {output}")
