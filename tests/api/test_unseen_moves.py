"""A move does not fail a stream whose events have all been held back."""

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.requests.readers import write_new_events
from tests.support.api import MODEL, REQUEST_ID, build_chunk, parse_sse


def build_call(arguments):
    function = {"name": "patch", "arguments": arguments}
    return build_chunk({"tool_calls": [{"index": 0, "id": "call_1", "function": function}]})


async def test_stream_continues_with_the_next_attempt_after_a_held_back_call(http, service):
    service.events = [build_call('{"input":"second"}'), build_chunk({}, "tool_calls")]
    service.attempt, follow = 2, service.follow

    async def abandon_first_attempt(tenant, request_id, cursor, sink):
        service.follow = follow
        write_new_events(cursor, sink, 1, [build_call('{"input":"first')])
        raise RequestError(failures.describe_abandonment(REQUEST_ID, 1, 2))

    service.follow = abandon_first_attempt
    tools = [{"type": "custom", "name": "patch"}]
    request = {"model": MODEL, "input": "Hi", "tools": tools, "stream": True}
    events = parse_sse(await (await http.post("/v1/responses", json=request)).read())
    assert events[-1].get("type") == "response.completed"
    assert [item["input"] for item in events[-1]["response"]["output"]] == ["second"]
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
