"""`hearthline fake-engine`, whose text has no meaning, so that no field can make it wrong."""

import sys

from hearthline.node.engines.generic import (
    DEFAULT_CACHE,
    CacheSettings,
    EngineAdapter,
    EngineCommand,
)
from hearthline.node.http import parse_endpoint
from hearthline.protocol.capabilities import Capability


class FakeEngineAdapter(EngineAdapter):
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
