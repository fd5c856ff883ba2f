"""`hearthline fake-engine`, whose text has no meaning, so that no field can make it wrong."""

from hearthline.node.engines.generic import EngineAdapter
from hearthline.protocol.capabilities import Capability


class FakeEngineAdapter(EngineAdapter):
    default_capabilities = frozenset(Capability)

    async def recognize_server(self) -> bool:
        return await self._has_model_owner("testbed")
