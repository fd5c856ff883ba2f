"""The sweep's operations on conversations: turns, items and deletes."""

import asyncio
from unittest import mock

from hearthline.router.api.conversations import document
from hearthline.router.api.responses.items import parse_item_id
from hearthline.store import keys
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.simulator import METRO
from tests.support.sweep.faults import CallId
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS
from tests.support.sweep.money import check_bills
from tests.support.sweep.runner import Operation

SECRET = "the-secret-text"
FIRST_TEXT = "the-first-text"


def build_turn(conversation_id, text, **fields):
    body = {"model": MODEL, "conversation": conversation_id, "max_output_tokens": 16}
    return body | {"input": text} | fields


def build_items(text):
    return {"items": [{"role": "user", "content": text}]}


def describe_items(items):
    """Return the text of each message of the user, and `answer` for each of the assistant."""
    return [each["content"][0]["text"] if each["role"] == "user" else "answer" for each in items]


class ConversationOperation(Operation):
    """The entry stores the conversation, and its turns run in the other metro."""

    call_pattern = (
        r"objects (get|write|delete) (conversations|eras)|router (submit|query (?!RECORD_RECEIPT))"
        r"|journal write .*(conversation|erasure|record|owed)"
    )
    has_concurrent_call = True
    late_delay_s = 20.0
    router_id = ENTRY_ROUTER
    other_router_id = METRO_ROUTERS[1]

    async def prepare(self):
        call = self.fleet.call_until_success
        created = await call(ENTRY_ROUTER, "POST", "conversations", build_items(FIRST_TEXT))
        self.conversation_id, self.path = created["id"], f"conversations/{created['id']}"
        other = await call(ENTRY_ROUTER, "POST", "conversations", build_items("a"), tenant="other")
        self.other_path = f"conversations/{other['id']}/items"
        self.is_deleted = False

    async def list_items(self):
        path = f"{self.path}/items?limit=100&order=asc"
        return (await self.fleet.call_until_success(self.other_router_id, "GET", path))["data"]

    async def check_items(self, *allowed_lists):
        """Check the items that follow the first. A destroyed object may give an error instead."""
        if self.is_deleted or (self.fault and self.fault.destroys_object):
            reply = await self.fleet.call(self.other_router_id, "GET", f"{self.path}/items")
            assert not self.is_deleted or reply.status == 404, "a deleted conversation is readable"
            if reply.status != 200:
                return
        texts = describe_items(await self.list_items())
        assert texts in [[FIRST_TEXT, *each] for each in allowed_lists], (
            f"the conversation has {texts}, expected the first item and one of {allowed_lists}"
        )

    async def delete_conversation(self):
        reply = await self.fleet.call_like_sdk(self.other_router_id, "DELETE", self.path)
        assert reply.status in (200, 404), f"the conversation's delete gave {reply.status}"
        self.is_deleted = True

    async def delete_data(self):
        await self.delete_conversation()
        await self.check_late_write()

    async def check_late_write(self):
        await self.check_items()
        # Nothing else names the responses of a conversation whose object is gone.
        if not (self.fault and self.fault.destroys_object):
            await self.fleet.wait_for_erasure(SECRET)
        await self.fleet.wait_for_erasure(FIRST_TEXT)
        call = self.fleet.call_until_success
        items = (await call(ENTRY_ROUTER, "GET", self.other_path, tenant="other"))["data"]
        assert describe_items(items) == ["a"], "another tenant's conversation has changed"


class CreateConversation(ConversationOperation):
    """A creation whose reply is lost leaves a conversation that no client can delete."""

    has_concurrent_call = False

    async def run(self):
        self.first_path, body = self.path, build_items(FIRST_TEXT)
        self.reply = await self.fleet.call(self.router_id, "POST", "conversations", body)

    async def check_result(self):
        if self.reply.status == 200:
            self.path = f"conversations/{self.reply.body['id']}"
            await self.check_items([])

    async def delete_data(self):
        if self.reply.status == 200:
            await self.fleet.call_until_success(self.router_id, "DELETE", self.first_path)
            await super().delete_data()

    async def check_late_write(self):
        if self.reply.status == 200:
            await super().check_late_write()


class CreateTurn(ConversationOperation):
    """The concurrent call deletes the conversation."""

    key = None
    fields = ()
    last_write = CallId("router submit", 0)  # It returns the committed outcome.
    calls_before_reply = CallId("router query POLL", 0), CallId("objects write conversations", 2)

    async def run(self):
        body = build_turn(self.conversation_id, SECRET, **dict(self.fields))
        self.reply = await self.fleet.call_like_sdk(
            self.router_id, "POST", "responses", body, key=self.key
        )

    async def run_concurrently(self):
        await self.delete_conversation()

    async def check_result(self):
        turn, body = [SECRET, "answer"], self.reply.body
        response_id = body.get("id") or body.get("error", {}).get("request_id")
        if self.is_deleted or not response_id or (self.fault and self.fault.destroys_object):
            await self.check_items([], turn)
            return
        # The list comes first, because no later call may be needed for the append.
        texts = describe_items(await self.list_items())[1:]
        path = f"responses/{response_id}?wait=60"
        response = await self.fleet.call_until_success(self.other_router_id, "GET", path)
        expected = turn if response["status"] in ("completed", "incomplete") else []
        allowed = [expected, turn + expected] if self.may_repeat else [expected]
        assert texts in [[], turn * self.may_repeat, *allowed], (
            f"a turn that is {response['status']} has left {texts}"
        )
        await self.check_items(*allowed)


class CreateKeyedStream(CreateTurn):
    key = "key"
    fields = (("stream", True),)
    last_write, calls_before_reply = None, ()


class CreateBackgroundTurn(CreateTurn):
    """The client's router is in the turn's metro, and not in the conversation's."""

    router_id = METRO_ROUTERS[0]
    fields = (("background", True),)
    last_write, calls_before_reply = CallId("journal write record", 0), ()


class RepeatKeyedTurn(CreateTurn):
    """The concurrent call repeats the turn. Each appended turn is billed and paid once."""

    key = "key"
    last_write, calls_before_reply = None, ()
    stride_factor = 2

    async def run_concurrently(self):
        body = build_turn(self.conversation_id, SECRET)
        await self.fleet.call(self.other_router_id, "POST", "responses", body, key=self.key)

    async def check_result(self):
        await super().check_result()
        if not (self.fault and self.fault.destroys_object):
            await asyncio.sleep(5)
            answer_ids = (each["id"] for each in (await self.list_items())[2::2])
            await check_bills(self.fleet, {parse_item_id(each): 16 for each in answer_ids})


class CancelTurn(CreateTurn):
    """A cancelled turn adds nothing, and the conversation's delete erases it."""

    call_pattern = f"{ConversationOperation.call_pattern}|journal write .*outcome"
    last_write, calls_before_reply = None, ()
    stride_factor = 2

    async def prepare(self):
        await super().prepare()
        body = build_turn(self.conversation_id, SECRET, background=True, max_output_tokens=100)
        self.reply = await self.fleet.call(self.router_id, "POST", "responses", body)

    async def run(self):
        path = f"responses/{self.reply.body['id']}/cancel"
        await self.fleet.call_like_sdk(self.router_id, "POST", path)
        await self.fleet.call_like_sdk(self.router_id, "GET", f"{self.path}/items")


class ReadCompletedTurn(ConversationOperation):
    """A read that precedes the job has the turn, or is an error. Another deletes everything."""

    stride_factor = 2

    async def prepare(self):
        await super().prepare()
        body = build_turn(self.conversation_id, SECRET, background=True)
        await self.fleet.call_until_success(self.router_id, "POST", "responses", body)
        entries = self.fleet.cluster.journals[METRO].database.entries
        while not any(each.startswith(keys.OWED_TURN) for each in entries):
            await asyncio.sleep(0.05)

    async def run(self):
        self.reply = await self.fleet.call_like_sdk(self.router_id, "GET", f"{self.path}/items")

    async def run_concurrently(self):
        await self.delete_conversation()

    async def check_result(self):
        assert self.reply.status != 200 or len(self.reply.body["data"]) == 3, "a turn is missing"
        await self.check_items([SECRET, "answer"])


class UpdateMetadata(ConversationOperation):
    """The concurrent call is a later update, and adds an item."""

    router_id = METRO_ROUTERS[0]
    later_value = None

    async def run(self):
        body = {"metadata": {"name": SECRET}}
        self.reply = await self.fleet.call(self.router_id, "POST", self.path, body)

    async def run_concurrently(self):
        call, router_id = self.fleet.call_until_success, self.other_router_id
        has_update = bool((await call(router_id, "GET", self.path))["metadata"])
        await call(router_id, "POST", f"{self.path}/items", build_items("b"))
        if has_update:
            await call(router_id, "POST", self.path, {"metadata": {"name": "later"}})
            self.later_value = "later"

    async def check_result(self):
        await self.check_items(["b"] if self.fault and "CONCURRENT" in self.fault.name else [])
        if not (self.fault and self.fault.destroys_object):
            stored = await self.fleet.call_until_success(self.other_router_id, "GET", self.path)
            value, expected = stored["metadata"].get("name"), self.later_value or SECRET
            assert value == expected or (not value and self.reply.status != 200), value


class AddItem(ConversationOperation):
    """The concurrent call deletes the item, if it is there."""

    key = None
    is_item_deleted = False
    last_write = CallId("objects write conversations", 0)

    async def run(self):
        path, body = f"{self.path}/items", build_items(SECRET)
        self.reply = await self.fleet.call_like_sdk(
            self.router_id, "POST", path, body, key=self.key
        )

    async def run_concurrently(self):
        for item in (await self.list_items())[1:]:
            path = f"{self.path}/items/{item['id']}"
            await self.fleet.call_until_success(self.other_router_id, "DELETE", path)
            self.is_item_deleted = True

    async def check_result(self):
        if self.is_item_deleted:
            await self.check_items([])
        elif self.may_repeat:
            await self.check_items([SECRET], [SECRET, SECRET])
        else:
            await self.check_items([SECRET], *([] if self.reply.status == 200 else [[]]))


class AddKeyedItem(AddItem):
    key = "key"
    router_id = METRO_ROUTERS[0]
    last_write = None


class RepeatKeyedAddition(AddKeyedItem):
    stride_factor = 2

    async def run_concurrently(self):
        arguments = ENTRY_ROUTER, "POST", f"{self.path}/items", build_items(SECRET)
        await self.fleet.call_until_success(*arguments, key=self.key)


class DeleteResponse(ConversationOperation):
    """The concurrent call repeats the turn with its idempotency key."""

    async def prepare(self):
        await super().prepare()
        self.turn = build_turn(self.conversation_id, SECRET)
        call = self.fleet.call_until_success
        response = await call(ENTRY_ROUTER, "POST", "responses", self.turn, key="key")
        self.response_path = f"responses/{response['id']}"

    async def run(self):
        self.reply = await self.fleet.call_like_sdk(self.router_id, "DELETE", self.response_path)

    async def run_concurrently(self):
        await self.fleet.call(self.other_router_id, "POST", "responses", self.turn, key="key")

    async def check_result(self):
        """A delete without a reply has either no effect, or all of it."""
        if self.fault and self.fault.destroys_object:
            await self.check_items([], [SECRET, "answer"])
            return
        for _ in range(90):
            reply = await self.fleet.call_like_sdk(self.other_router_id, "GET", self.response_path)
            is_kept = len(await self.list_items()) > 1
            if is_kept == (reply.status == 200) or self.reply.status == 200:
                break
            await asyncio.sleep(1)
        if reply.status == 200 and self.reply.status != 200:
            await self.check_items([SECRET, "answer"])
        else:
            assert reply.status == 410, f"the deleted response gives {reply.status}"
            await self.check_items([])
            await self.fleet.wait_for_erasure(SECRET)


class DeleteItem(DeleteResponse):
    """Deletes a turn's input, which also deletes its response. The answer's item stays."""

    async def prepare(self):
        await super().prepare()
        self.item_path = f"{self.path}/items/{(await self.list_items())[1]['id']}"

    async def run(self):
        self.reply = await self.fleet.call_like_sdk(self.router_id, "DELETE", self.item_path)

    async def check_result(self):
        await self.check_items(
            ["answer"], *([] if self.reply.status == 200 else [[SECRET, "answer"]])
        )
        if not (self.fault and self.fault.destroys_object) and len(await self.list_items()) == 2:
            await self.fleet.wait_for_erasure(SECRET)


class DeleteConversation(DeleteResponse):
    async def run(self):
        self.reply = await self.fleet.call_like_sdk(self.router_id, "DELETE", self.path)

    async def check_result(self):
        """Once the conversation is hidden, its text is erased without any further call."""
        reply = await self.fleet.call_like_sdk(self.other_router_id, "GET", self.path)
        if self.reply.status == 200 or reply.status == 404:
            self.is_deleted = True
            await self.check_late_write()
        else:
            await self.check_items([SECRET, "answer"])


class DeleteRunningTurns(DeleteConversation):
    """The conversation has a finished turn and a running one. Another call deletes it too."""

    stride_factor = 2

    async def prepare(self):
        await super().prepare()
        body = self.turn | {"background": True, "max_output_tokens": 30}
        await self.fleet.call_until_success(METRO_ROUTERS[0], "POST", "responses", body)

    async def run_concurrently(self):
        await self.delete_conversation()

    async def check_items(self, *allowed_lists):
        await super().check_items(*(2 * each for each in allowed_lists))


class WithOverflow:
    """No turn fits the conversation's document."""

    last_write, calls_before_reply = None, ()
    stride_factor = 2
    max_calls_per_label = 6

    async def prepare(self):
        self.patches.enter_context(mock.patch.object(document, "MAX_APPENDED_BYTES", 0))
        await super().prepare()


class CreateLargeTurn(WithOverflow, CreateTurn):
    key = "key"


class DeleteLargeResponse(WithOverflow, DeleteResponse):
    pass


class DeleteLargeItem(WithOverflow, DeleteItem):
    pass


class ContinueChain(Operation):
    """A third turn writes the chain's copy. The concurrent call deletes the first turn."""

    call_pattern = r"journal write .*(conversation|record)|router (submit|query (READ|WRITE))"
    has_concurrent_call = True
    late_delay_s = 20.0
    stride_factor = 2
    is_deleted = False

    async def create_turn(self, call, text, parent_id):
        body = {"model": MODEL, "input": text, "max_output_tokens": 4}
        return await call(
            ENTRY_ROUTER, "POST", "responses", body | {"previous_response_id": parent_id}
        )

    async def prepare(self):
        call = self.fleet.call_until_success
        self.first_id = (await self.create_turn(call, SECRET, None))["id"]
        self.second_id = (await self.create_turn(call, "a", self.first_id))["id"]

    async def run(self):
        await self.create_turn(self.fleet.call_like_sdk, "b", self.second_id)

    async def run_concurrently(self):
        await self.fleet.call_until_success(
            METRO_ROUTERS[1], "DELETE", f"responses/{self.first_id}"
        )
        self.is_deleted = True

    async def check_result(self):
        status = (await self.create_turn(self.fleet.call_like_sdk, "c", self.second_id)).status
        assert status == (400 if self.is_deleted else 200), f"the chain gives {status}"

    async def delete_data(self):
        if not self.is_deleted:
            await self.run_concurrently()
        await self.check_late_write()

    async def check_late_write(self):
        await self.check_result()
        await self.fleet.wait_for_erasure(SECRET)


class DeleteChainTurn(ContinueChain):
    """The concurrent call continues the chain."""

    call_pattern = r"objects write eras|journal write .*(conversation|erasure|outcome)|query DELETE"

    async def run(self):
        path = f"responses/{self.first_id}"
        self.reply = await self.fleet.call_like_sdk(ENTRY_ROUTER, "DELETE", path)

    async def run_concurrently(self):
        await self.create_turn(self.fleet.call, "b", self.second_id)

    async def check_result(self):
        """Once the turn is hidden, the chain has ended."""
        reply = await self.fleet.call_like_sdk(ENTRY_ROUTER, "GET", f"responses/{self.first_id}")
        self.is_deleted = reply.status == 410
        assert self.is_deleted or self.reply.status != 200, "the deleted turn is readable"
        await super().check_result()

    async def delete_data(self):
        if not self.is_deleted:
            await super().run_concurrently()
        await self.check_late_write()
