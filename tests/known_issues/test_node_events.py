"""Events of the Node SDK's stream helper."""

from tests.support.api_calls import CALL_DELTA, run_stream_helper
from tests.support.api_fixtures import api_server, catalogue, port, service  # noqa: F401
from tests.support.node_sdk import requires_node_sdk
from tests.support.simulation.requests import expect_failure


@requires_node_sdk
@expect_failure("K506: a last chunk with reasoning has two entries in `choices`")
async def test_call_is_announced_once_if_the_last_chunk_has_reasoning(port, service):
    *_, done_count = await run_stream_helper(port, service, [CALL_DELTA, {"reasoning": "3"}])
    assert done_count == 1
