"""Ollama caches only the prompt of its last call, and reports no cached tokens."""

from asyncio import sleep
from unittest.mock import Mock

from hearthline.node.engine_record import EngineRecord
from hearthline.node.engines.client import HttpEngine
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.main import _create_agent
from hearthline.protocol.messages import Prefix
from tests.support.node import build_node_config, with_home


@with_home(engine_keys={"kind": "ollama", "slots": 1})
async def test_only_the_last_prompt_counts_as_cached(home):
    await assert_only_last_prompt_is_cached(home)


@with_home(engine_keys={"slots": 1})
async def test_only_the_last_prompt_of_a_detected_ollama_counts_as_cached(home):
    config, record = build_node_config(watchdog="off"), EngineRecord()
    client = HttpEngine(config.engines[0], record, home.runtime)
    _, (engine,) = _create_agent(config, [record], [client], home.runtime, Mock())
    client.health.adapter = OllamaAdapter(config.engines[0])
    home.agent.ledger.gpus[0].calls.is_ollama = engine.calls.is_ollama
    await assert_only_last_prompt_is_cached(home)


async def assert_only_last_prompt_is_cached(home):
    async def serve_prompt(prefixes):
        """Return the cached tokens that the admission expected."""
        pull = home.router.reserve(1000, prefixes=prefixes, time_left_ms=10_000)
        home.router.grant(pull.handle)
        await sleep(1)
        home.engine.calls[-1].emit_text()
        home.engine.calls[-1].finish()
        return pull.cached_tokens

    conversation = [Prefix(7, 1000)]
    prompts = conversation, conversation, conversation, [Prefix(8, 1000)], conversation
    assert [await serve_prompt(prefixes) for prefixes in prompts] == [0, 1000, 1000, 0, 0]
