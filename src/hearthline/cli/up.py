"""`hearthline up`."""

import dataclasses
import json
import shlex
from functools import partial
from pathlib import Path
from typing import get_args

import click

from hearthline.cli._options import state_directory_option
from hearthline.node.config import EngineKind
from hearthline.process import run_until_signal
from hearthline.testbed.cluster.allocation import DEFAULT_PORT
from hearthline.testbed.cluster.description import DESCRIPTION_FILE, ClusterDescription
from hearthline.testbed.cluster.local import DEFAULT_SCENARIO, resize_scenario, run_local_cluster
from hearthline.testbed.cluster.managed_engines import build_model_engine, substitute_engine
from hearthline.testbed.cluster.settings import ClusterSettings, JournalKind
from hearthline.testbed.scenario import load_scenario

_COUNT = click.IntRange(1, 4000)


@click.command()
@click.option("--nodes", type=_COUNT, help="Homes in each metro.  [default: 4; 1 with --model]")
@click.option("--routers", type=_COUNT, help="Routers in each metro.  [default: 2]")
@click.option(
    "--journal",
    type=click.Choice(["sqlite", "etcd"]),
    default="sqlite",
    show_default=True,
    help="sqlite is embedded. etcd is replicated, and needs the etcd program.",
)
@click.option("--scenario", "scenario_path", type=Path, help="Take metros and GPUs from this file.")
@state_directory_option
@click.option(
    "--port",
    type=click.IntRange(0, 65535),
    help=f"The first router's API port; 0 picks free ports.  [default: {DEFAULT_PORT} if free]",
)
@click.option(
    "--model",
    "model_path",
    type=click.Path(exists=True, path_type=Path),
    help="Serve this model file, such as a GGUF, with a real engine in each home.",
)
@click.option(
    "--engine",
    "engine_kind",
    type=click.Choice(get_args(EngineKind)),
    default="llama-server",
    show_default=True,
    help="The program on PATH that runs --model.",
)
@click.option("--engine-arguments", default="", help="Appended to the engine's command.")
@click.option("--demo", is_flag=True, help="First show a stream that survives a power cut.")
def command(
    nodes: int | None,
    routers: int | None,
    journal: JournalKind,
    scenario_path: Path | None,
    state_directory: Path,
    port: int | None,
    model_path: Path | None,
    engine_kind: EngineKind,
    engine_arguments: str,
    demo: bool,
) -> None:
    """Run a local cluster until SIGINT or SIGTERM. Its engines are fake, except with --model."""
    settings = ClusterSettings(journal=journal, has_accounts=True)
    if model_path:
        if demo:
            raise click.UsageError("--demo needs fake engines, so it excludes --model.")
        engine = build_model_engine(engine_kind, model_path.absolute(), engine_arguments)
        settings = dataclasses.replace(settings, adjust_config=partial(substitute_engine, engine))
        nodes = nodes or 1
    scenario = load_scenario(scenario_path) if scenario_path else DEFAULT_SCENARIO
    if scenario.events or scenario.needs_link_emulation:
        click.echo("`up` ignores the scenario's links and events; `bench` applies them.", err=True)
    scenario = resize_scenario(scenario, nodes, routers)

    async def serve_cluster() -> None:
        async with run_local_cluster(scenario, state_directory, settings, port) as started:
            cluster, description = started
            click.echo(
                f"Hearthline is ready: {len(description.routers)} routers, "
                f"{len(description.nodes)} homes, {journal} journal."
            )
            if demo:
                from hearthline.testbed.demo import run_demo  # Needs the optional openai package.

                await run_demo(description)
            click.echo(_format_instructions(description, cluster.state.path))
            async for message in cluster.watch_exits():
                click.echo(message, err=True)

    run_until_signal(serve_cluster())


def _format_instructions(description: ClusterDescription, state_directory: Path) -> str:
    body = {
        "model": description.model,
        "stream": True,
        "messages": [{"role": "user", "content": "Hello"}],
    }
    return f"""
Send a request:

curl -N {description.routers[0].url}/v1/chat/completions \\
  -H 'Authorization: Bearer {description.api_keys[0]}' \\
  -H 'Content-Type: application/json' \\
  -d {shlex.quote(json.dumps(body))}

Cut a home's power:

hearthline power set --state-dir {shlex.quote(str(state_directory))} \
--node {description.nodes[0].id} --watts 0

Dashboard: {description.routers[0].admin_url}/#token={description.admin_token}

URLs, keys and process IDs are in {state_directory / DESCRIPTION_FILE}.
Ctrl-C stops the cluster."""
