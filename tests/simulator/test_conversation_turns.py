"""The API's handlers of `/v1/conversations` on simulated routers, with faults at each write."""

import asyncio
import contextlib
import json
import random
import types
from dataclasses import dataclass, field

import pytest
from msgspec.structs import replace

from hearthline.archive.conversation_objects import Action
from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.registry.changes import DeleteTenant
from hearthline.registry.state import CURRENT
from hearthline.router import failures
from hearthline.router.api.calls import Call
from hearthline.router.api.connection import Request
from hearthline.router.api.messages import RequestHead
from hearthline.router.api.response import create_error_response
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.scenario import Journal
from hearthline.testbed.simulator.scheduler import ProcessState
from hearthline.testbed.simulator.usage import list_written_usage
from tests.support.journal_simulation import run_script
from tests.support.registry import apply_directly
from tests.support.simulation.bills import ENTRY_ROUTER, OWNER_ROUTER, RETENTION_S, create_fleet
from tests.support.simulator import METRO
from tests.support.sweep.http import start_api_server

TURN_COUNT = 12
CONNECTION = types.SimpleNamespace(is_reused=False, measure_input_wait_s=lambda: 0.0)


@dataclass
class Reply:
    status: int
    body: dict = field(default_factory=dict)
    may_retry: bool = False


class Api:
    """Calls the handlers without HTTP. `handle_write` runs before and after each write."""

    def __init__(self, cluster):
        self.cluster, self._servers = cluster, {}
        self.handle_write = lambda router_id, is_applied: None
        self.outage_ends_at = dict.fromkeys(cluster.routers, 0.0)
        """By router: until then, no call of its clients reaches a conversation."""

    async def call(self, router_id, method, path, body=None, key=None, tenant="tenant"):
        """A router's exit gives the status 0."""
        simulated = self.cluster.routers[router_id]
        process, key_header = simulated.process, f"Idempotency-Key: {key}\r\n" if key else ""
        head = f"{method} /v1/{path} HTTP/1.1\r\nAuthorization: Bearer {tenant}\r\n{key_header}\r\n"
        task = process.start_task(self._serve_call(router_id, head, body, tenant))
        while not (task.done() or process.has_exited):
            await asyncio.sleep(0.01)
        return Reply(0) if process.has_exited else task.result()

    async def call_until_success(self, router_id, *arguments, **options):
        for _ in range(200):
            if (reply := await self.call(router_id, *arguments, **options)).status == 200:
                return reply.body
            assert reply.status in (0, 429, 503), reply
            await asyncio.sleep(0.5)
        raise TimeoutError(reply)

    async def list_inputs(self, router_id, conversation_id):
        path = f"conversations/{conversation_id}/items?limit=100&order=asc"
        items = (await self.call_until_success(router_id, "GET", path))["data"]
        assert [each["role"] for each in items] == ["user", "assistant"] * (len(items) // 2)
        return [each["content"][0]["text"] for each in items[::2]]

    async def _serve_call(self, router_id, head, body, tenant):
        server = self._get_server(router_id)
        call = Call(RequestHead(head.encode()), tenant, server.accounts)
        call.body += json.dumps(body).encode() if body else b""
        request = Request(CONNECTION, call, None)
        try:
            response = await server.application._find_handler(request)(request)
        except RequestError as error:
            response = create_error_response(error.failure)
        finally:
            call.release()
        may_retry = response.headers.get("x-should-retry") == "true"
        return Reply(response.status, json.loads(response.body), may_retry)

    def _get_server(self, router_id):
        router = self.cluster.routers[router_id].router
        if router not in self._servers:
            self._inject_faults(router_id, router.service)
            self._servers[router] = start_api_server(router)
        return self._servers[router]

    def _inject_faults(self, router_id, service):
        call_conversation = service.call_conversation

        async def pass_fault_point(call, is_applied):
            if call.action is Action.REPLACE:
                self.handle_write(router_id, is_applied)
            if self.cluster.runtime.get_time() < self.outage_ends_at[router_id]:
                await asyncio.sleep(0.2)
                raise RequestError(failures.ARCHIVE_UNAVAILABLE)

        async def call_with_faults(tenant, conversation_id, call, key):
            await pass_fault_point(call, is_applied=False)
            reply = await call_conversation(tenant, conversation_id, call, key)
            await pass_fault_point(call, is_applied=True)
            return reply

        service.call_conversation = call_with_faults


def create_api(seed=1):
    return Api(create_fleet(seed, journal=Journal()))


def build_turn(conversation_id, text, **fields):
    fields |= {"model": MODEL, "conversation": conversation_id, "max_output_tokens": 16}
    return {"input": text, "instructions": f"about {text}", **fields}


def list_stored_outcomes(cluster):
    entries = cluster.journals[METRO].database.entries
    return [decode_entry(entries[key], Outcome) for key in entries if key.startswith(keys.OUTCOME)]


def schedule_fault(api, rng, own_router_id):
    """Start an outage or kill a router, before or after one of a turn's writes."""
    cluster, remaining_count = api.cluster, rng.randrange(5)
    kind, duration_s = rng.choice(("outage", "outage", "kill")), rng.choice((0.5, 3, 15))

    def restart_router(simulated):
        if not simulated.process.has_exited:
            simulated.kill()
            cluster.scheduler.main_process.call_later(1, simulated.start)

    def handle_write(router_id, is_applied):
        nonlocal remaining_count
        if router_id != own_router_id or (remaining_count := remaining_count - 1) != -1:
            return
        if kind == "outage":
            api.outage_ends_at[router_id] = cluster.runtime.get_time() + duration_s
        else:
            simulated = rng.choice(list(cluster.routers.values()))
            cluster.scheduler.main_process.call_later(0, restart_router, simulated)

    api.handle_write = handle_write


async def run_turn(api, router_id, body, key):
    """Retry as an SDK does. Return whether the turn has completed, or None if that is unknown."""
    for _ in range(40 if key else 3):
        reply = await api.call(router_id, "POST", "responses", body, key)
        if not (reply.may_retry or (key and not reply.status)):
            break
        await asyncio.sleep(1)
    response_id = reply.body.get("id") or reply.body.get("error", {}).get("request_id")
    if not response_id:
        return False if reply.status else None
    response = reply.body
    while response.get("status", "queued") in ("queued", "in_progress"):
        await asyncio.sleep(0.2)
        response = await api.call_until_success(router_id, "GET", f"responses/{response_id}")
    return response["status"] in ("completed", "incomplete")


@pytest.mark.parametrize("seed", range(6))
def test_conversation_has_exactly_the_turns_that_were_reported_as_completed(seed):
    api, rng = create_api(seed), random.Random(seed)
    cluster, router_ids = api.cluster, list(api.cluster.routers)

    async def poll_items(router_id, conversation_id):
        while True:
            await api.list_inputs(router_id, conversation_id)

    async def run_turn_with_fault(text):
        own_id, reader_id, home_id = *rng.sample(router_ids, 2), rng.choice(router_ids)
        conversation_id = (await api.call_until_success(home_id, "POST", "conversations"))["id"]
        body = build_turn(conversation_id, text, background=rng.random() < 0.5)
        schedule_fault(api, rng, own_id)
        reader = asyncio.ensure_future(poll_items(reader_id, conversation_id))
        if rng.random() < 0.5:
            reader.cancel()
        is_completed = await run_turn(api, own_id, body, rng.choice((None, None, text)))
        expected = {True: [[text]], False: [[]], None: [[], [text]]}[is_completed]
        api.handle_write = lambda router_id, is_applied: None
        assert await api.list_inputs(reader_id, conversation_id) in expected
        reader.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await reader
        await asyncio.sleep(35 if is_completed is not True else 5)
        assert await api.list_inputs(own_id, conversation_id) in expected
        await api.call_until_success(own_id, "DELETE", f"conversations/{conversation_id}")
        for outcome in list_stored_outcomes(cluster):
            assert not (outcome.conversation_state or outcome.events or outcome.info.api_context)

    async def run_steps():
        for index in range(TURN_COUNT):
            await run_turn_with_fault(f"turn{index}")

    run_script(cluster, run_steps)


@pytest.mark.parametrize("delay_s", [0, 10])
@pytest.mark.parametrize("is_deleted", [False, True])
def test_refused_keyed_turn_is_appended_only_by_its_repeat_and_erased_by_a_delete(
    delay_s, is_deleted
):
    """With `delay_s`, the outage has ended before the conversation's next call."""
    api = create_api()
    cluster = api.cluster

    def start_outage(router_id, is_applied):
        api.outage_ends_at[ENTRY_ROUTER] = cluster.runtime.get_time() + 5
        api.handle_write = lambda router_id, is_applied: None

    async def run_steps():
        conversation_id = (await api.call(OWNER_ROUTER, "POST", "conversations")).body["id"]
        creation, api.handle_write = ("responses", build_turn(conversation_id, "a")), start_outage
        assert (await api.call(ENTRY_ROUTER, "POST", *creation, "key")).status == 503
        await asyncio.sleep(delay_s)
        assert await api.list_inputs(OWNER_ROUTER, conversation_id) == []
        if not is_deleted:
            await api.call_until_success(OWNER_ROUTER, "POST", *creation, "key")
            assert await api.list_inputs(OWNER_ROUTER, conversation_id) == ["a"]
        await api.call_until_success(OWNER_ROUTER, "DELETE", f"conversations/{conversation_id}")
        assert (await api.call(OWNER_ROUTER, "POST", *creation, "key")).status in (404, 410)
        outcomes = list_stored_outcomes(cluster)
        assert sum(each.is_deleted for each in outcomes) == (not is_deleted)
        for outcome in outcomes:
            assert not (outcome.conversation_state or outcome.events or outcome.info.api_context)

    run_script(cluster, run_steps)


@pytest.mark.parametrize("is_background", [False, True])
def test_delete_does_not_bill_a_running_turn_that_was_refused(is_background):
    api = create_api()
    cluster = api.cluster

    def start_outage(router_id, is_applied):
        api.outage_ends_at[ENTRY_ROUTER] = cluster.runtime.get_time() + 1
        api.handle_write = lambda router_id, is_applied: None

    async def run_steps():
        conversation_id = (await api.call(OWNER_ROUTER, "POST", "conversations")).body["id"]
        body = build_turn(conversation_id, "a", background=is_background, fake_output_tokens=900)
        body["max_output_tokens"], api.handle_write = 900, start_outage
        assert (await api.call(ENTRY_ROUTER, "POST", "responses", body, "key")).status == 503
        await asyncio.sleep(3)
        await api.call_until_success(OWNER_ROUTER, "DELETE", f"conversations/{conversation_id}")
        await asyncio.sleep(40)

    run_script(cluster, run_steps)
    assert list_written_usage(cluster, METRO) == []


def test_turn_that_is_fetched_in_an_outage_outlasts_its_response():
    api = Api(create_fleet())
    cluster = api.cluster

    async def run_steps():
        conversation_id = (await api.call(OWNER_ROUTER, "POST", "conversations")).body["id"]
        body = build_turn(conversation_id, "a", background=True)
        response = await api.call_until_success(ENTRY_ROUTER, "POST", "responses", body)
        api.outage_ends_at[ENTRY_ROUTER] = cluster.runtime.get_time() + 20
        await asyncio.sleep(5)
        path = f"responses/{response['id']}"
        assert (await api.call(ENTRY_ROUTER, "GET", path)).body["output"]
        await asyncio.sleep(RETENTION_S + 60)
        assert (await api.call(ENTRY_ROUTER, "GET", path)).status == 410
        assert await api.list_inputs(OWNER_ROUTER, conversation_id) == ["a"]

    run_script(cluster, run_steps)


def test_read_fails_instead_of_omitting_a_turn_until_its_metro_is_declared_lost():
    api = create_api()
    cluster = api.cluster

    async def run_steps():
        conversation_id = (await api.call(ENTRY_ROUTER, "POST", "conversations")).body["id"]
        body = build_turn(conversation_id, "a", background=True)
        await api.call_until_success(ENTRY_ROUTER, "POST", "responses", body)
        for router_id in cluster.routers.keys() - {ENTRY_ROUTER}:
            cluster.routers[router_id].kill()
        path = f"conversations/{conversation_id}"
        assert (await api.call(ENTRY_ROUTER, "GET", f"{path}/items")).status == 503
        registry = cluster.routers[ENTRY_ROUTER].router.registry.current
        routing = replace(registry.routing, weights={"entry": 1, METRO: 0}, lost_metros=(METRO,))
        registry.routings.load_value(CURRENT, routing)
        assert await api.list_inputs(ENTRY_ROUTER, conversation_id) == []
        assert (await api.call(ENTRY_ROUTER, "DELETE", path)).body["deleted"]

    run_script(cluster, run_steps)


def test_conversations_of_a_deleted_tenant_are_erased_after_an_outage():
    api = create_api()
    cluster, service = api.cluster, api.cluster.object_service

    def list_owners():
        paths = (each for each in service.database.objects if each.startswith("conversations/"))
        return [each.split("/")[2] for each in paths]

    async def run_steps():
        for router_id in (ENTRY_ROUTER, OWNER_ROUTER):
            for tenant in ("tenant", "tenant", "other"):
                await api.call_until_success(router_id, "POST", "conversations", tenant=tenant)
        service.state = ProcessState.DEAD
        for simulated in cluster.routers.values():
            apply_directly(simulated.router.registry.current, DeleteTenant("tenant"))
        await asyncio.sleep(30)
        assert list_owners().count("tenant") == 4
        service.state = ProcessState.RUNNING
        await asyncio.sleep(30)
        assert list_owners() == ["other", "other"]

    run_script(cluster, run_steps)
