"""The open part of K469."""

import asyncio

from tests.support.api import MODEL
from tests.support.api_conversations import Responses, build_question
from tests.support.api_fixtures import api_server, catalogue, http, port, service  # noqa: F401
from tests.support.simulation.requests import expect_failure


@expect_failure("K469: 32 concurrent reads of 60 ms serve about 30 turns in 0.5 s without copies")
async def test_burst_of_interactive_turns_from_a_distant_metro_is_accepted(http, service):
    responses, latest_id = Responses(), None
    for _ in range(8):
        latest_id, *_ = await responses.add_turn(latest_id, [build_question("a")])

    async def read_output(tenant, response_id, key):
        await asyncio.sleep(0.06)
        return await responses.read_state(response_id)

    async def read_expired_copy(tenant, response_id, copy, key):
        await asyncio.sleep(0.06)
        return b""

    async def send_request():
        body = {"model": MODEL, "input": "a", "previous_response_id": latest_id}
        async with http.post("/v1/responses", json=body) as reply:
            return reply.status

    service.read_output, service.read_conversation = read_output, read_expired_copy
    assert set(await asyncio.gather(*(send_request() for _ in range(96)))) == {200}
