"""The two configurations of each planned GPU: its agent's and its fake engine's.

Real and simulated clusters both start from these, so that their results are comparable.
"""

import random
import zlib
from pathlib import Path
from typing import get_args

from hearthline.billing.prices import Price
from hearthline.node.config import EngineConfig
from hearthline.registry.models import Canary, Capability
from hearthline.router.config import ModelConfig
from hearthline.testbed.fake_engine.config import MODEL, EngineModel, FakeEngineConfig
from hearthline.testbed.plan import Home
from hearthline.testbed.scenario import GpuClass, Scenario

FAKE_PRICE = Price(input=2.0, cached_input=1.0, output=8.0, batch_multiplier=0.5)
FAKE_TOKENIZER_PATH = Path(__file__).with_name("fake_engine") / "tokenizer" / "tokenizer.json"
"""A tokenizer that counts a token for each four bytes, as the fake engine does."""


def build_catalogue(scenario: Scenario, *, has_price: bool = False) -> dict[str, ModelConfig]:
    canary = Canary("Describe the tides.", pattern=r"^\w+\.0 \w+\.1 ")
    model = ModelConfig(
        capabilities=tuple(name for name in get_args(Capability) if name != "reasoning"),
        allowed_fields=("fake_*",),
        canaries=(canary,) if scenario.audits else (),
        price=FAKE_PRICE if has_price else None,
        tokenizer_path=str(FAKE_TOKENIZER_PATH) if has_price else None,
    )
    return {MODEL: model}


def build_agent_engine_config(scenario: Scenario, gpu: GpuClass, url: str) -> EngineConfig:
    return EngineConfig(
        url=url,
        model=MODEL,
        slots=gpu.slots,
        context_tokens=scenario.engines.context_tokens,
        kv_cache_tokens=gpu.kv_cache_tokens,
        idle_watts=gpu.idle_watts,
        watts_per_slot=gpu.watts_per_slot,
        active_watts=gpu.active_watts,
        prefill_tokens_per_s=gpu.prefill_tokens_per_s,
        decode_tokens_per_s=gpu.decode_tokens_per_s,
    )


def build_fake_engine_config(scenario: Scenario, home: Home, gpu_index: int) -> FakeEngineConfig:
    gpu, engines = home.gpus[gpu_index], scenario.engines
    name = f"{scenario.seed}/{home.node_id}/{gpu_index}"
    model = {key: getattr(engines, key) for key in EngineModel.__struct_fields__}
    model["cache_tokens"] = gpu.cache_tokens or engines.cache_tokens
    model["speed_factor"] *= 1 + engines.rate_spread * random.Random(name).uniform(-1, 1)
    return FakeEngineConfig(
        **model,
        slots=gpu.slots,
        prefill_tokens_per_s=gpu.prefill_tokens_per_s,
        decode_tokens_per_s=gpu.decode_tokens_per_s,
        decode_slowdown_per_stream=gpu.decode_slowdown_per_stream,
        seed=zlib.crc32(name.encode()),
        ignore_cancels=home.ignores_cancels,
    )
