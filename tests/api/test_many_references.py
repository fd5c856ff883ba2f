"""A request may refer to the items of many unrelated conversations."""

import asyncio

import pytest

from tests.support.api_conversations import Responses, build_question

CONVERSATION_COUNT = 64


class RemoteResponses(Responses):
    """Counts the reads that follow one another, as a distant metro would show them."""

    round_trip_count = 0

    async def read_state(self, response_id):
        await self._count_round_trip()
        return await super().read_state(response_id)

    async def read_copy(self, response_id, root_id):
        await self._count_round_trip()
        return await super().read_copy(response_id, root_id)

    async def _count_round_trip(self):
        started_count = self.round_trip_count
        await asyncio.sleep(0)
        self.round_trip_count = max(self.round_trip_count, started_count + 1)


@pytest.mark.parametrize("turn_count", [1, 3, 9])
async def test_unrelated_conversations_are_accepted_and_read_in_few_round_trips(turn_count):
    responses, last_ids = RemoteResponses(), []
    for _ in range(CONVERSATION_COUNT):
        response_id = None
        for _ in range(turn_count):
            response_id, _ = await responses.add_turn(response_id, [build_question("a")])
        last_ids.append(response_id)
    responses.round_trip_count = 0
    references = [{"type": "item_reference", "id": f"msg_{each}_1_0"} for each in last_ids]
    assert (await responses.add_turn(None, references))[1] == last_ids
    assert responses.round_trip_count <= 3  # The latest response, its copy, and then the rest.
