"""Equal turns, SDKs' retries and faults interleave, and each call gets only its own turn."""

import asyncio
import random

import pytest

from hearthline.router.api.conversations.access import ConversationAccess
from hearthline.router.api.responses.items import parse_item_id
from hearthline.router.requests import events
from hearthline.router.requests.driver import OwnedRequest
from hearthline.testbed.simulator.scheduler import ProcessState
from tests.support.conversation_client import Client
from tests.support.sweep.conversations import SECRET, build_turn
from tests.support.sweep.fleet import ENTRY_ROUTER, METRO_ROUTERS

ROUTER_IDS = ENTRY_ROUTER, *METRO_ROUTERS
CALL_COUNT = 8
DURATION_S = 20
COMMIT_S = 0.1
"""The time in which a commit and its outcome reach a call."""

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


async def make_call(client, rng, deadline_ms):
    """Return the last reply. The body is always equal, and `deadline_ms` identifies the call."""
    await asyncio.sleep(rng.uniform(0, DURATION_S))
    is_streaming = rng.random() < 0.2
    body = build_turn(client.conversation_id, SECRET, max_output_tokens=100, stream=is_streaming)
    lost_count = rng.randrange(2)  # Tries that reach no router.
    for retry_count in range(lost_count, rng.choice([lost_count + 1, 3])):
        headers = {"x-stainless-retry-count": retry_count, "hearthline-deadline-ms": deadline_ms}
        router_id = rng.choice(ROUTER_IDS)
        reply = await client.fleet.call(router_id, "POST", "responses", body, headers=headers)
        if not reply.is_retryable or "x-request-id" in reply.headers:
            break
        await asyncio.sleep(rng.uniform(0.5, 2))
    return reply


async def inject_faults(client, rng):
    """Return the time at which each fault began."""
    cluster, fault_times = client.cluster, []
    for _ in range(3):
        await asyncio.sleep(rng.uniform(1, DURATION_S / 3))
        router_id, duration_s = rng.choice(ROUTER_IDS), rng.uniform(1, 12)
        fault_times.append(cluster.scheduler.now)
        match rng.choice(["kill", "kill", "pause", "partition", "object_store"]):
            case "kill":
                client.fleet.restart_router(router_id)
                await asyncio.sleep(2)
            case "pause":
                cluster.routers[router_id].pause()
                await asyncio.sleep(duration_s)
                cluster.routers[router_id].resume()
            case "partition":
                cluster.hosts[router_id].is_partitioned = True
                await asyncio.sleep(duration_s)
                cluster.hosts[router_id].is_partitioned = False
            case "object_store":
                cluster.object_service.state = ProcessState.DEAD
                await asyncio.sleep(duration_s)
                cluster.object_service.state = ProcessState.RUNNING
    return fault_times


@pytest.mark.parametrize("seed", range(26))
def test_call_gets_only_its_own_turn_which_is_appended_once(monkeypatch, seed):
    rng, client = random.Random(seed), Client(seed=seed)
    deadlines_ms = [10_000 + 1000 * index for index in range(CALL_COUNT + 2)]
    append_turn, received_ids = ConversationAccess.append_turn, set()

    async def record_append(access, response_id, **options):
        received_ids.add(response_id)
        await append_turn(access, response_id, **options)

    apply_effect, commit_times = OwnedRequest._apply_effect, {}

    def record_commit(request, effect, now):
        if isinstance(effect, events.CommitOutcome):
            commit_times[request.info.request_id] = client.cluster.scheduler.now
        apply_effect(request, effect, now)

    monkeypatch.setattr(OwnedRequest, "_apply_effect", record_commit)
    monkeypatch.setattr(ConversationAccess, "append_turn", record_append)

    async def run_steps():
        calls = [make_call(client, random.Random(rng.random()), each) for each in deadlines_ms]
        *replies, fault_times = await asyncio.gather(*calls[:-2], inject_faults(client, rng))
        await asyncio.sleep(rng.choice([10, 45]))
        replies += await asyncio.gather(*calls[-2:])
        assert [each.status for each in replies[-2:]] == [200, 200]
        statuses = {}
        for deadline_ms, reply in zip(deadlines_ms, replies, strict=True):
            if reply.status == 200:
                assert int(reply.headers["hearthline-deadline-ms"]) == deadline_ms
            if response_id := reply.headers.get("x-request-id"):
                assert response_id not in statuses, "two calls have got one turn"
                path = f"responses/{response_id}?wait=60"
                response = await client.fleet.call_until_success(ENTRY_ROUTER, "GET", path)
                statuses[response_id] = response["status"]
        await asyncio.sleep(45)
        path = f"{client.path}/items?limit=100"
        items = (await client.fleet.call_until_success(ENTRY_ROUTER, "GET", path))["data"]
        answer_ids = [parse_item_id(each["id"]) for each in items if each["role"] == "assistant"]
        for response_id, status in statuses.items():
            assert answer_ids.count(response_id) == (status in ("completed", "incomplete"))
        # A turn without a client needs a fault after its commit (K1741), or an error that says so.
        extra_ids = [
            each
            for each in set(answer_ids) - received_ids - statuses.keys()
            if not any(abs(commit_times[each] - at) < COMMIT_S for at in fault_times)
        ]
        assert len(extra_ids) <= sum(b"turn_unconfirmed" in each.content for each in replies)

    client.run(run_steps)
