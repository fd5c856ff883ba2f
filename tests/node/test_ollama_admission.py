"""Ollama caches only the prompt of its last call, and reports no cached tokens."""

from asyncio import sleep

from hearthline.protocol.messages import Prefix
from tests.support.node import with_home


@with_home(engine_keys={"kind": "ollama", "slots": 1})
async def test_only_the_last_prompt_counts_as_cached(home):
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
