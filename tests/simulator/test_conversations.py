"""A running conversation needs no object store, and a delete erases a turn everywhere."""

import asyncio
import functools

import pytest

from hearthline.journal import conversations
from hearthline.journal.config import Retention
from hearthline.journal.conversations import COPY_RETENTION_S, ConversationCopy
from hearthline.protocol.errors import RequestError
from hearthline.registry.routing import Route
from hearthline.router.requests.interfaces import Submission
from hearthline.store import keys
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator import api
from tests.support.api_conversations import build_question
from tests.support.journal_simulation import call_router, restore_database, run_script
from tests.support.simulation.bills import ENTRY_ROUTER, create_fleet
from tests.support.simulation.references import ServiceReader, resolve_conversation
from tests.support.simulator import METRO, create_cluster, submit_request

SECRET = "the first question"
ARCHIVED_S = 170
"""By then an outcome has left the journal."""
HISTORY = b'{"input":["the input of this turn"]}'


class Chat:
    """Takes its turns through each of `router_ids` in rotation, as the Responses API does."""

    def __init__(self, cluster, monkeypatch, router_ids=None):
        monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
        self.cluster, self.monkeypatch, self.response_ids = cluster, monkeypatch, []
        self.router_ids = router_ids or list(cluster.routers)
        self.database = cluster.journals[METRO].database

    @property
    def router_id(self):
        return self.router_ids[len(self.response_ids) % len(self.router_ids)]

    async def resolve_turn(self):
        parent_id = self.response_ids[-1] if self.response_ids else None
        items = [build_question("next" if parent_id else SECRET)]
        return await resolve_conversation(self.cluster, self.router_id, parent_id, items)

    async def submit_turn(self, conversation):
        create_submission = functools.partial(
            Submission, conversation_state=conversation.encode_turn()
        )
        self.monkeypatch.setattr(api, "Submission", create_submission)

        async def write_copies(router):
            for response_id, content in conversation.encode_copies().items():
                copy = ConversationCopy(conversation.root_id, content)
                router.service.write_conversation(
                    "tenant", response_id, copy, router.service.prove_key("tenant")
                )

        await call_router(self.cluster, self.router_id, write_copies)
        record = await submit_request(self.cluster, self.router_id, output_tokens=4)
        self.response_ids.append(record.request_id)

    async def add_turns(self, turn_count, interval_s=1):
        for _ in range(turn_count):
            conversation, items = await self.resolve_turn()
            assert (items[0]["content"], len(items)) == (SECRET, 2 * len(self.response_ids) + 1)
            await self.submit_turn(conversation)
            await asyncio.sleep(interval_s)

    async def delete_first_turn(self):
        first_id = self.response_ids[0]
        await call_router(
            self.cluster, self.router_id, lambda r: r.service.delete("tenant", first_id)
        )

    async def expect_end(self, cause):
        with pytest.raises(RequestError, match=f"{self.response_ids[0]}' {cause}"):
            await self.resolve_turn()

    def list_holders(self):
        """Return the journal's keys whose values have the first turn's text."""
        return [key for key, each in self.database.entries.items() if SECRET.encode() in each.value]


@pytest.mark.parametrize("is_forwarded", [False, True])
def test_quick_turns_need_no_object_store_although_the_first_is_archived(monkeypatch, is_forwarded):
    cluster = create_fleet(journal=Journal()) if is_forwarded else create_cluster()
    chat = Chat(cluster, monkeypatch, [ENTRY_ROUTER] if is_forwarded else None)

    async def run_steps():
        await asyncio.sleep(3)
        await chat.add_turns(16, interval_s=50)
        assert chat.list_holders() == [keys.CONVERSATION_COPY + chat.response_ids[0].encode()]
        cluster.object_service.fault_probability = 1.0
        await chat.add_turns(4)

    run_script(cluster, run_steps)


def test_idle_conversation_leaves_the_journal_and_resumes_from_the_archive(monkeypatch):
    chat = Chat(cluster := create_cluster(), monkeypatch)

    async def run_steps():
        await chat.add_turns(3)
        await asyncio.sleep(COPY_RETENTION_S + 30)
        assert not any(b"conversation" in key for key in chat.database.entries)
        cluster.object_service.fault_probability = 1.0
        with pytest.raises(RequestError) as raised:
            await chat.resolve_turn()
        assert raised.value.failure.code == "archive_unavailable"
        cluster.object_service.fault_probability = 0.0
        await asyncio.sleep(10)
        await chat.add_turns(1)

    run_script(cluster, run_steps)


@pytest.mark.parametrize("interval_s", [1, ARCHIVED_S])
@pytest.mark.parametrize("fault", [None, "turn in flight", "restore"])
def test_delete_of_the_first_turn_erases_it_and_ends_the_conversation(
    monkeypatch, interval_s, fault
):
    chat = Chat(cluster := create_cluster(), monkeypatch)

    async def run_steps():
        await chat.add_turns(2, interval_s)
        await chat.add_turns(10)
        conversation, _ = await chat.resolve_turn()
        backup = dict(chat.database.entries)
        await chat.delete_first_turn()
        if fault == "turn in flight":
            await chat.submit_turn(conversation)
        await asyncio.sleep(1)
        assert chat.list_holders() == []
        if fault == "restore":
            restore_database(chat.database, backup)
            await asyncio.sleep(15)
        await chat.expect_end("was deleted")

    run_script(cluster, run_steps)


@pytest.mark.parametrize("skew_s", [0, 10_000])
def test_conversation_lasts_as_long_as_its_first_turn_whatever_the_clock(monkeypatch, skew_s):
    """With `skew_s`, every turn looks expired to the router that reads the copy."""
    monkeypatch.setattr(ServiceReader, "clock_skew_s", skew_s)
    chat = Chat(
        cluster := create_fleet(journal=Journal(retention_s=300, stored_retention_s=300)),
        monkeypatch,
        [ENTRY_ROUTER],
    )

    async def run_steps():
        await asyncio.sleep(3)
        await chat.add_turns(6, interval_s=58)
        await chat.expect_end("is past the retention")

    run_script(cluster, run_steps)


@pytest.mark.parametrize("entry_retention_s", [15.0, 3600.0])
def test_retention_of_the_entry_does_not_affect_a_conversation(monkeypatch, entry_retention_s):
    cluster = create_fleet(journal=Journal(retention_s=300, stored_retention_s=300))
    chat, entry = Chat(cluster, monkeypatch, [ENTRY_ROUTER]), cluster.routers[ENTRY_ROUTER].router
    entry.journal.retention = Retention(entry_retention_s, entry_retention_s)

    async def run_steps():
        await asyncio.sleep(3)
        await chat.add_turns(6, interval_s=58)
        await chat.expect_end("is past the retention")

    run_script(cluster, run_steps)


def test_raised_retention_ends_no_conversation_early(monkeypatch):
    chat = Chat(
        cluster := create_cluster(journal=Journal(retention_s=300, stored_retention_s=300)),
        monkeypatch,
    )

    async def run_steps():
        await chat.add_turns(1, interval_s=58)
        for member in cluster.routers.values():
            member.router.journal.retention = Retention(3000.0, 3000.0)
        await chat.add_turns(5, interval_s=58)
        await chat.expect_end("is past the retention")
        chat.response_ids.clear()
        await chat.add_turns(3, interval_s=400)

    run_script(cluster, run_steps)


@pytest.mark.parametrize("later_retention_s", [300.0, None])
def test_copy_serves_no_turn_past_its_tenants_retention(monkeypatch, later_retention_s):
    chat = Chat(cluster := create_cluster(), monkeypatch)

    def set_tenant_retention(retention_s):
        for member in cluster.routers.values():
            member.router.journal.get_tenant_retention_s = lambda tenant: retention_s

    async def run_steps():
        set_tenant_retention(300.0)
        await chat.add_turns(1, interval_s=58)
        set_tenant_retention(later_retention_s)
        await chat.add_turns(5, interval_s=58)
        await chat.expect_end("is past the retention")

    run_script(cluster, run_steps)


def test_copies_of_one_tenant_leave_space_for_another(monkeypatch):
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    monkeypatch.setattr(conversations, "MAX_COPIED_BYTES", 100_000)
    cluster = create_cluster()

    async def write_copies(router):
        for tenant, copy_count in [("large", 20), ("large", 20), ("small", 1)]:
            for index in range(copy_count):
                await router.journal.conversations.write_copy(
                    tenant, f"{tenant}{index}", bytes(9000)
                )

    run_script(cluster, lambda: call_router(cluster, next(iter(cluster.routers)), write_copies))
    entries = cluster.journals[METRO].database.entries
    names = [
        key.removeprefix(keys.CONVERSATION_COPY)[:5]
        for key in entries
        if key.startswith(keys.CONVERSATION_COPY)
    ]
    assert sorted(names) == [b"large"] * 5 + [b"small"]


@pytest.mark.parametrize(
    ("held_ratio", "metro"),
    [(0, None), (1.4, None), (1.4, METRO)],
    ids=["first turn", "first turn of a large tenant", "later turn of a large tenant"],
)
def test_history_is_stored_until_a_delete(monkeypatch, held_ratio, metro):
    """Which histories the journal stores, and that a delete erases them."""

    def create_submission(*arguments, **fields):
        return Submission(
            *arguments, **fields | {"route": Route(metro=metro)}, conversation_state=HISTORY
        )

    monkeypatch.setattr(api, "Submission", create_submission)
    monkeypatch.setattr("hearthline.store.values._MIN_COMPRESSED_BYTES", 1 << 30)
    cluster = create_cluster()
    router_id, program = next(iter(cluster.routers.items()))
    database = cluster.journals[METRO].database

    def is_stored():
        return any(HISTORY in entry.value for entry in database.entries.values())

    async def check_history():
        share_bytes = database.quota_bytes / len(cluster.routers)
        ledger = program.router.journal.space.outcomes
        ledger.add_bytes("tenant", held_ratio * share_bytes)
        ledger.added_bytes = 0  # The tenant holds them, but they are no burst since the status.
        request_id = (await submit_request(cluster, router_id, output_tokens=4)).request_id
        assert is_stored()
        await call_router(cluster, router_id, lambda r: r.service.delete("tenant", request_id))
        assert not is_stored()

    run_script(cluster, check_history)
