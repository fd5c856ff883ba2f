"""What the agent and the watchdog need to know about each kind of engine."""

import contextlib

from hearthline.node.config import EngineConfig, EngineKind
from hearthline.node.engines.fake import FakeEngineAdapter
from hearthline.node.engines.generic import EngineAdapter
from hearthline.node.engines.llama.server import LlamaServerAdapter
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.engines.sglang import SglangAdapter
from hearthline.node.engines.vllm import VllmAdapter

_ADAPTER_TYPES: dict[EngineKind, type[EngineAdapter]] = {
    "llama-server": LlamaServerAdapter,
    "vllm": VllmAdapter,
    "ollama": OllamaAdapter,
    "fake": FakeEngineAdapter,
}
_DETECTED_TYPES = (*_ADAPTER_TYPES.values(), SglangAdapter)


def create_adapter(config: EngineConfig) -> EngineAdapter:
    return _ADAPTER_TYPES[config.kind](config) if config.kind else EngineAdapter(config)


async def detect_adapter(config: EngineConfig) -> EngineAdapter:
    """Like `create_adapter`, but ask the server if `config` has no `kind`. May raise `OSError`."""
    for adapter_type in () if config.kind else _DETECTED_TYPES:
        adapter: EngineAdapter = adapter_type(config)
        with contextlib.suppress(ValueError, ConnectionResetError):
            if await adapter.recognize_server():
                return adapter
    return create_adapter(config)
