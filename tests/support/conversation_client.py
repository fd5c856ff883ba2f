"""A client of one conversation on simulated routers."""

from msgspec.structs import replace

from hearthline.registry.state import CURRENT
from hearthline.store import keys
from tests.support.simulator import METRO
from tests.support.sweep.conversations import SECRET, build_turn, describe_items
from tests.support.sweep.fleet import ENTRY_ROUTER, Fleet

TURN = [SECRET, "answer"]


class Client:
    """The entry stores the conversation, and its turns run in the other metro."""

    def __init__(self, **scenario_fields):
        self.fleet = Fleet(**scenario_fields)
        self.cluster = self.fleet.cluster

    def run(self, run_steps):
        async def run_with_conversation():
            created = await self.fleet.call_until_success(ENTRY_ROUTER, "POST", "conversations")
            self.conversation_id, self.path = created["id"], f"conversations/{created['id']}"
            await run_steps()

        self.fleet.run(run_with_conversation)

    async def create_turn(self, text=SECRET, key=None, headers=None, **fields):
        arguments = ENTRY_ROUTER, "POST", "responses"
        body = build_turn(self.conversation_id, text, **fields)
        return await self.fleet.call(*arguments, body, key=key, headers=headers)

    async def list_texts(self):
        path = f"{self.path}/items?order=asc&limit=100"
        return describe_items(
            (await self.fleet.call_until_success(ENTRY_ROUTER, "GET", path))["data"]
        )

    async def call(self, method, path, router_id=ENTRY_ROUTER):
        return (await self.fleet.call(router_id, method, path)).status

    def set_lost_metros(self, *metros):
        registry = self.cluster.routers[ENTRY_ROUTER].router.registry.current
        weights = {"entry": len(metros), METRO: 1 - len(metros)}
        routing = replace(registry.routing, weights=weights, lost_metros=metros)
        registry.routings.load_value(CURRENT, routing)

    def cut_off_entry(self, is_partitioned=True):
        self.cluster.hosts[ENTRY_ROUTER].is_partitioned = is_partitioned

    def list_owed_keys(self):
        entries = self.cluster.journals[METRO].database.entries
        objects = self.cluster.object_service.database.objects
        prefixes = keys.OWED_TURN, keys.OWED_OUTCOME
        return [k for k in entries if k.startswith(prefixes)] + [p for p in objects if "=eras" in p]
