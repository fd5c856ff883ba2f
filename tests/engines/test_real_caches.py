"""The KV cache and the RAM cache of a real vLLM, on a CPU. scripts/test-engines runs it."""

import asyncio
import json
from pathlib import Path

import pytest

from hearthline.node.engines.gauge import fetch_samples
from hearthline.node.engines.generic import CacheSettings
from tests.support import real_engines
from tests.support.engine_calls import build_request, create_engine_of_kind, start_call

BLOCK_TOKENS, BLOCK_COUNT = 128, 34
"""The KV cache holds one context of 4,096 tokens."""
PLUGIN = {"spec_name": "PortableOffloadingSpec", "spec_module_path": "cpu_offloading"}

pytestmark = [real_engines.requires_real_engines, pytest.mark.timeout(600)]


@pytest.fixture(scope="module")
def url(tmp_path_factory):
    arguments = ("--num-gpu-blocks-override", str(BLOCK_COUNT), "--block-size", str(BLOCK_TOKENS))
    arguments += ("--kv-transfer-config", json.dumps({"kv_connector_extra_config": PLUGIN}))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PYTHONPATH", str(Path(real_engines.__file__).parent))
        directory, cache = tmp_path_factory.mktemp("vllm"), CacheSettings(ram_gib=1)
        with real_engines.start_engine("vllm", "smollm", directory, cache, arguments) as url:
            yield url


async def run_call(engine, tenant, topic, max_tokens=8, **fields):
    """Return the text and the engine's own usage, for a prompt of about 1,500 tokens."""
    content = f"{topic}: " + "one two three four five " * 300 + f"The topic is {topic}. Repeat it."
    request = build_request(content, cache_salt=tenant, temperature=0, max_tokens=max_tokens)
    recorder = start_call(engine, json.dumps(request | fields).encode())
    await recorder.closed.wait()
    assert recorder.failure is None
    chunks = (chunk for chunk in [*recorder.output, recorder.finish[0]])
    texts = (c if isinstance(c, str) else c["choices"][0]["delta"].get("content") for c in chunks)
    return "".join(filter(None, texts)), recorder.finish[1]


async def read_counter(url, name):
    return sum(sample.value for sample in await fetch_samples(url, f"vllm:{name}_total", 5))


async def test_ram_cache_serves_only_the_tenant_that_filled_it(url):
    engine = create_engine_of_kind("vllm", url)
    expected_text, _ = await run_call(engine, "owner", "salaries")
    for topic in ("rain", "snow", "wind"):
        await run_call(engine, "other", topic, max_tokens=1)
    _, usage = await run_call(engine, "other", "salaries")
    assert usage["prompt_tokens_details"]["cached_tokens"] == 0
    assert await read_counter(url, "external_prefix_cache_hits") == 0
    text, usage = await run_call(engine, "owner", "salaries")
    cached_tokens = usage["prompt_tokens"] // BLOCK_TOKENS * BLOCK_TOKENS
    assert (text, usage["prompt_tokens_details"]["cached_tokens"]) == (expected_text, cached_tokens)
    assert await read_counter(url, "external_prefix_cache_hits") == cached_tokens


async def test_answers_that_outgrow_the_kv_cache_are_delayed_but_unchanged(url):
    engine = create_engine_of_kind("vllm", url)
    await engine.health.adapter.fetch_limits()
    assert 4096 <= engine.health.adapter.kv_cache_tokens <= BLOCK_COUNT * BLOCK_TOKENS
    fields = {"max_tokens": 640, "ignore_eos": True}
    results = await asyncio.gather(*(run_call(engine, one, "tides", **fields) for one in "ab"))
    assert await read_counter(url, "num_preemptions") > 0
    assert results[0][0] == results[1][0]
    assert [usage["completion_tokens"] for _, usage in results] == [640, 640]
