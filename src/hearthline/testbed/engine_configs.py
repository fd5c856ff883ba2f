"""The two configurations of each planned GPU: its agent's and its fake engine's.

Real and simulated clusters both start from these, so that their results are comparable.
"""

import zlib

from hearthline.node.config import EngineConfig
from hearthline.testbed.fake_engine.config import MODEL, FakeEngineConfig
from hearthline.testbed.plan import Home
from hearthline.testbed.scenario import GpuClass, Scenario


def build_agent_engine_config(scenario: Scenario, gpu: GpuClass, url: str) -> EngineConfig:
    return EngineConfig(
        url=url,
        model=MODEL,
        slots=gpu.slots,
        context_tokens=scenario.engines.context_tokens,
        idle_watts=gpu.idle_watts,
        watts_per_slot=gpu.watts_per_slot,
        active_watts=0,
        prefill_tokens_per_s=gpu.prefill_tokens_per_s,
        decode_tokens_per_s=gpu.decode_tokens_per_s,
    )


def build_fake_engine_config(scenario: Scenario, home: Home, gpu_index: int) -> FakeEngineConfig:
    gpu = home.gpus[gpu_index]
    return FakeEngineConfig(
        slots=gpu.slots,
        prefill_tokens_per_s=gpu.prefill_tokens_per_s,
        decode_tokens_per_s=gpu.decode_tokens_per_s,
        decode_slowdown_per_stream=gpu.decode_slowdown_per_stream,
        context_tokens=scenario.engines.context_tokens,
        speed_factor=scenario.engines.speed_factor,
        speed_variation=scenario.engines.speed_variation,
        seed=zlib.crc32(f"{scenario.seed}/{home.node_id}/{gpu_index}".encode()),
        ignore_cancels=home.ignores_cancels,
    )
