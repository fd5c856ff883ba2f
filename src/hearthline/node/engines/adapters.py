"""Selects the adapter of each kind of engine, and defines the two that need little code."""

import contextlib
import sys

from hearthline.node.config import EngineConfig, EngineKind
from hearthline.node.engines.generic import (
    DEFAULT_CACHE,
    CacheSettings,
    EngineAdapter,
    EngineCommand,
)
from hearthline.node.engines.llama.server import LlamaServerAdapter
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.engines.vllm import VllmAdapter
from hearthline.node.http import parse_endpoint
from hearthline.protocol.capabilities import Capability


class FakeEngineAdapter(EngineAdapter):
    """Adapts `hearthline fake-engine`, whose text has no meaning, so it has every capability."""

    default_capabilities = frozenset(Capability)
    default_metric = "fake_engine_active_requests"

    def build_command(self, cache: CacheSettings = DEFAULT_CACHE) -> EngineCommand:
        config, endpoint = self._config, parse_endpoint(self._config.url)
        program = [sys.executable, "-P", "-m", "hearthline", "fake-engine"]
        flags = {
            "listen": f"{endpoint.host}:{endpoint.port}",
            "model": config.model,
            "model-path": config.model_path,
            "slots": self.configured_limits.slots,
        }
        arguments = [f"--{name}={value}" for name, value in flags.items()]
        return EngineCommand([*([config.program] if config.program else program), *arguments], {})

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("testbed")


class SglangAdapter(EngineAdapter):
    """Adapts SGLang, which the agent recognizes but the node does not start."""

    default_capabilities = frozenset({Capability.STOP})
    """SGLang has not been tested, and by its source ignores several fields and checks no answer."""
    hides_prefills = True

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        # Its `/health` generates a token, which would use the GPU without a lease.
        self.health_url = f"{self._root_url}/v1/models"

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("sglang")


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
    """Return the adapter for `config`.

    If it has no `kind`, ask the server, which may raise `OSError`.
    """
    for adapter_type in () if config.kind else _DETECTED_TYPES:
        adapter: EngineAdapter = adapter_type(config)
        with contextlib.suppress(ValueError, ConnectionResetError):
            if await adapter.recognize_server():
                return adapter
    return create_adapter(config)
