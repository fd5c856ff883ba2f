"""SGLang, which the agent recognizes but the node does not run."""

from hearthline.node.config import EngineConfig
from hearthline.node.engines.generic import EngineAdapter
from hearthline.protocol.capabilities import Capability


class SglangAdapter(EngineAdapter):
    default_capabilities = frozenset({Capability.STOP})
    """It has not been tested, and by its source ignores several fields and checks no answer."""
    hides_prefills = True

    def __init__(self, config: EngineConfig) -> None:
        super().__init__(config)
        # Its `/health` generates a token, which would use the GPU without a lease.
        self.health_url = f"{self._root_url}/v1/models"

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("sglang")
