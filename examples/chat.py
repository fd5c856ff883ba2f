"""A terminal chat that survives power cuts and router failures.

    hearthline up --routers 2
    python examples/chat.py

With `--faults`, the example injects both into that cluster while the first answer streams: it
cuts the power of the busy homes, and later kills the router that it is connected to.
"""

import json
import os
import signal
import sys
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import click
import openai

from hearthline.client import Client, Reconnect, Restart

_CHUNKS_BEFORE_FAULT = 3
_LONG_ANSWER = {"fake_output_tokens": 400}
"""Asks the fake engine for an answer that outlasts the notice of a power cut."""


def print_notice(text: str) -> None:
    click.secho(f"\n[{text}]", fg="yellow", bold=True)


def fetch_json(url: str, method: str = "GET", body: bytes | None = None) -> Any:
    request = urllib.request.Request(url, body, method=method)
    try:
        with urllib.request.urlopen(request, timeout=5) as response:
            return json.load(response)
    except OSError as error:
        raise click.ClickException(f"{url}: {error}. Restart `hearthline up`.") from error


def set_power(node: dict[str, Any], watts: float) -> None:
    """Call the home's fake panel: the answer could end before `hearthline power set` starts."""
    fetch_json(node["panel_url"], "PUT", json.dumps({"budget_watts": watts}).encode())


def is_engine_active(engine: dict[str, Any]) -> bool:
    return bool(fetch_json(f"{engine['url']}/stats")["active"])


def inject_faults(cluster: dict[str, Any]) -> Iterator[None]:
    """Run one step for each attempt: the first cuts power, the second kills a router."""
    router = cluster["routers"][0]
    # If an earlier run killed the router, its process ID may belong to another process by now.
    fetch_json(f"{router['url']}/healthz")
    nodes = [node for node in cluster["nodes"] if any(map(is_engine_active, node["engines"]))]
    for node in nodes:
        print_notice(f"fault: cutting the power of {node['id']}")
        set_power(node, 0)
    yield
    print_notice(f"fault: killing {router['id']}")
    os.kill(router["pid"], signal.SIGKILL)
    for node in nodes:
        set_power(node, node["full_draw_watts"])


def stream_answer(client: Client, request: dict[str, Any], faults: Iterator[None]) -> str:
    fragments: list[str] = []
    for event in client.stream_chat(**request):
        if isinstance(event, Restart):
            print_notice(f"the request moved; attempt {event.attempt} replaces the text above")
            fragments.clear()
        elif isinstance(event, Reconnect):
            print_notice(f"reconnected through {event.base_url}; the same answer continues")
        elif event.choices and (text := event.choices[0].delta.content):
            click.echo(text, nl=False)
            fragments.append(text)
            if len(fragments) == _CHUNKS_BEFORE_FAULT:
                next(faults, None)
    click.echo()
    return "".join(fragments)


@click.command(help=__doc__)
@click.option(
    "--state-dir",
    "state_directory",
    default=".hearthline",
    show_default=True,
    type=click.Path(exists=True, file_okay=False, path_type=Path),
    help="The state directory of a running `hearthline up`.",
)
@click.option("--faults", "has_faults", is_flag=True, help="Cut power and kill a router.")
def main(state_directory: Path, has_faults: bool) -> None:
    try:
        cluster = json.loads((state_directory / "cluster.json").read_text())
    except OSError as error:
        raise click.ClickException(f"no running cluster: {error}") from error
    if has_faults and min(len(cluster["routers"]), len(cluster["nodes"])) < 2:
        raise click.UsageError("--faults needs a cluster with at least 2 routers and 2 nodes")
    faults = inject_faults(cluster) if has_faults else iter(())
    messages: list[dict[str, str]] = []
    request = {
        "model": cluster["model"],
        "messages": messages,
        "extra_body": _LONG_ANSWER if has_faults else None,
    }
    base_urls = [f"{router['url']}/v1" for router in cluster["routers"]]
    with Client(base_urls, cluster["api_keys"][0]) as client:
        click.echo("> ", nl=False)
        for line in sys.stdin:
            messages.append({"role": "user", "content": line.strip()})
            try:
                answer = stream_answer(client, request, faults)
                messages.append({"role": "assistant", "content": answer})
            except openai.APIError as error:
                print_notice(f"no answer: {error.message}")
                messages.pop()
            click.echo("> ", nl=False)


if __name__ == "__main__":
    main()
