"""Selects the adapter of each kind of engine, and defines those that need little code."""

import contextlib
import re
import sys

from hearthline.node.config import EngineConfig, EngineKind
from hearthline.node.engines.generic import (
    DEFAULT_CACHE,
    CacheSettings,
    EngineAdapter,
    EngineCommand,
    StreamDecoder,
)
from hearthline.node.engines.llama.server import LlamaServerAdapter
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.engines.vllm import VllmAdapter
from hearthline.node.http import parse_endpoint
from hearthline.node.interfaces import JsonObject
from hearthline.protocol.capabilities import Capability
from hearthline.protocol.control_tokens import ControlTokens

_BARRED_TOKEN = re.compile(r"<[|\uff5c][\w\u2581]{1,100}[|\uff5c]>")
"""The form of most models' control tokens, such as `<|im_end|>`. DeepSeek's bars are wide."""


class _CommonTokens(ControlTokens):
    def find_tokens(self, text: str) -> set[str]:
        return super().find_tokens(text).union(_BARRED_TOKEN.findall(text + ">"))


_TURN_TOKENS = _CommonTokens(
    (
        *("<start_of_turn>", "<end_of_turn>", "<|turn>", "<turn|>"),  # Gemma
        *("[INST]", "[/INST]", "[SYSTEM_PROMPT]", "[TOOL_RESULTS]"),  # Mistral
    )
)


class UnknownServerAdapter(EngineAdapter):
    """Adapts a server that does not publish its vocabulary."""

    def adapt_request(self, request: JsonObject) -> tuple[JsonObject, StreamDecoder]:
        """Refuse the common models' turn tokens, except in answers, which the server has sent."""
        messages = [
            message | {"content": None} if message["role"] == "assistant" else message
            for message in request["messages"]
        ]
        _TURN_TOKENS.refuse_tokens(request | {"messages": messages}, "to this engine")
        return super().adapt_request(request)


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


class SglangAdapter(UnknownServerAdapter):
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
    return _ADAPTER_TYPES[config.kind](config) if config.kind else UnknownServerAdapter(config)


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
