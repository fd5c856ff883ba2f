"""The demonstration of `scripts/demo`: a stream that moves when its home loses power."""

import asyncio
import logging
from collections.abc import Callable, Iterator

import aiohttp
import click
import openai
from openai.types.chat import ChatCompletionChunk

from hearthline.client import Client, Restart, StreamEvent
from hearthline.testbed.cluster.description import ClusterDescription, NodeDescription
from hearthline.testbed.cluster.panels import update_panel
from hearthline.testbed.fake_panel import PanelUpdate

_SHORT_TOKEN_COUNT = 16
_LONG_TOKEN_COUNT = 500
"""Too many to finish within the notice of a reclaim."""
_SHOWN_TOKEN_COUNT = 6
_RECOVERY_TIMEOUT_S = 2.0


async def run_demo(cluster: ClusterDescription) -> None:
    logging.disable(logging.INFO)  # The SDK logs each request.
    base_urls = [f"{router.url}/v1" for router in cluster.routers]
    api_key, loop = cluster.api_keys[0], asyncio.get_running_loop()
    cut_nodes: list[NodeDescription] = []

    async def cut_power() -> None:
        cut_nodes.extend([node for node in cluster.nodes if await _is_generating(node)])
        for node in cut_nodes:
            await update_panel(node.panel_url, PanelUpdate(budget_watts=0))
            click.secho(
                f"\n   Power cut at {node.id}, with 3 s of notice.\n   ", fg="red", nl=False
            )

    def show_requests() -> None:
        with Client(base_urls, api_key, recovery_timeout_s=_RECOVERY_TIMEOUT_S) as client:
            click.secho(
                "\n1. A streamed answer. Token i of a generation is `<tag>.<i>`.", bold=True
            )
            chunks = _stream_answer(client, cluster.model, _SHORT_TOKEN_COUNT)
            click.echo("   ", nl=False)
            for chunk in chunks:
                click.echo(_get_text(chunk), nl=False)
            click.secho("\n\n2. A long answer, whose home loses power.", bold=True)
            request_id, text = _show_moving_answer(
                _stream_answer(client, cluster.model, _LONG_TOKEN_COUNT),
                lambda: asyncio.run_coroutine_threadsafe(cut_power(), loop).result(),
            )
        click.secho(f"\n\n3. The same request, fetched by ID from {base_urls[-1]}.", bold=True)
        with openai.OpenAI(base_url=base_urls[-1], api_key=api_key) as sdk:
            fetched_text = sdk.chat.completions.retrieve(request_id).choices[0].message.content
        relation = "equals" if fetched_text == text else "DIFFERS FROM"
        click.echo(f"   The stored completion {relation} the {len(text.split())} streamed tokens.")

    await asyncio.to_thread(show_requests)
    for node in cut_nodes:
        await update_panel(node.panel_url, PanelUpdate(budget_watts=node.full_draw_watts))
        click.echo(f"   Power is back at {node.id}.")


def _stream_answer(client: Client, model: str, token_count: int) -> Iterator[StreamEvent]:
    return client.stream_chat(
        model=model,
        messages=[{"role": "user", "content": "Tell me about hearths."}],
        extra_body={"fake_output_tokens": token_count},
    )


def _show_moving_answer(
    events: Iterator[StreamEvent], cut_power: Callable[[], None]
) -> tuple[str, str]:
    """Print each attempt's first tokens and a dot for each later chunk. Return ID and text."""
    request_id, text, is_power_cut = "", "", False
    click.echo("   ", nl=False)
    for event in events:
        if isinstance(event, Restart):
            notice = f"The request moved: attempt {event.attempt} starts again on another home."
            click.secho(f"\n   {notice}\n   ", fg="yellow", nl=False)
            text = ""
        elif isinstance(event, ChatCompletionChunk):
            is_shown = text.count(" ") < _SHOWN_TOKEN_COUNT
            click.echo(_get_text(event) if is_shown else ".", nl=False)
            request_id, text = event.id, text + _get_text(event)
            if not is_shown and not is_power_cut:
                is_power_cut = True
                cut_power()
    return request_id, text


def _get_text(event: StreamEvent) -> str:
    choices = event.choices if isinstance(event, ChatCompletionChunk) else []
    return "".join(choice.delta.content or "" for choice in choices)


async def _is_generating(node: NodeDescription) -> bool:
    for engine in node.engines:
        async with aiohttp.request("GET", f"{engine.url}/stats") as response:
            if (await response.json())["active"]:
                return True
    return False
