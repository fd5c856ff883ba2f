"""The Responses API on the wire, against a scripted service."""

import json
import random
from unittest.mock import AsyncMock

import openai
import pydantic
import pytest
from msgspec.structs import replace
from openai.types.responses import Response, ResponseItemList, ResponseStreamEvent

from hearthline.journal.records import Mode
from hearthline.protocol.errors import RequestError
from hearthline.protocol.normalization import Sampling
from hearthline.registry.models import Model
from hearthline.router import failures
from hearthline.router.api.responses.input_items import merge_messages
from hearthline.router.catalogue import Catalogue
from tests.support.api import (
    MODEL,
    OPENAI_SAMPLING,
    REQUEST_ID,
    build_chunk,
    build_text_events,
    build_tool_call_deltas,
    parse_sse,
)

RESPONSES = "/v1/responses"
REQUEST = {"model": MODEL, "input": "Hello"}
TOOL = {"type": "function", "name": "get_weather", "parameters": {"type": "object"}, "strict": True}
GRAMMAR = {"type": "grammar", "syntax": "regex", "definition": "a"}
REMOTE_IMAGE = {"type": "input_image", "image_url": "http://camera.invalid/a.png"}
MIXED_EVENTS = [
    build_chunk({"role": "assistant", "reasoning_content": "Think."}),
    "Let me ",
    "look.",
    *map(build_chunk, build_tool_call_deltas()),
    build_chunk({}, "tool_calls"),
]
ROLES = {"s": "system", "u": "user", "a": "assistant"}


class City(pydantic.BaseModel):
    name: str


def get_engine_request(service):
    request = json.loads(service.submissions[-1].prompt.body)
    del request["cache_salt"]
    return request


async def read_stream(http):
    return parse_sse(await (await http.post(RESPONSES, json=REQUEST | {"stream": True})).read())


async def test_request_is_translated_to_chat_completions(sdk, service):
    call = {"type": "function_call", "call_id": "c", "name": "get_weather", "arguments": "{}"}
    await sdk.responses.create(
        model=MODEL,
        instructions="Be brief.",
        input=[
            {"role": "developer", "content": "Use Celsius."},
            {"role": "user", "content": [{"type": "input_text", "text": "Weather?"}]},
            {"type": "reasoning", "id": "rs_1", "summary": []},
            call,
            {"type": "function_call_output", "call_id": "c", "output": "9"},
        ],
        tools=[TOOL],
        tool_choice={"type": "function", "name": "get_weather"},
        max_output_tokens=50,
        temperature=0.5,
        metadata={"order": "7"},
        store=False,
        extra_body={"top_k": 20},
    )
    function = {"name": "get_weather", "arguments": "{}"}
    assert get_engine_request(service) == {
        **OPENAI_SAMPLING,
        "model": MODEL,
        "messages": [
            {"role": "system", "content": "Be brief.\n\nUse Celsius."},
            {"role": "user", "content": "Weather?"},
            {
                "role": "assistant",
                "content": None,
                "tool_calls": [{"id": "c", "type": "function", "function": function}],
            },
            {"role": "tool", "tool_call_id": "c", "content": "9"},
        ],
        "tools": [
            {
                "type": "function",
                "function": {key: TOOL[key] for key in ("name", "parameters", "strict")},
            }
        ],
        "tool_choice": {"type": "function", "function": {"name": "get_weather"}},
        "max_tokens": 50,
        "temperature": 0.5,
        "top_k": 20,
    }


async def test_structured_output_is_requested_and_parsed(sdk, service):
    service.events = build_text_events('{"name":', '"Oslo"}')
    response = await sdk.responses.parse(**REQUEST, text_format=City)
    assert response.output_parsed == City(name="Oslo")
    schema = get_engine_request(service)["response_format"]["json_schema"]
    assert (schema["name"], schema["schema"]["required"]) == ("City", ["name"])


@pytest.mark.parametrize(
    ("fields", "param"),
    [
        ({"previous_response_id": 7}, "previous_response_id"),
        ({"logprobs": True}, "logprobs"),
        ({"include": ["message.output_text.logprobs"]}, "include"),
        ({"tools": [{"type": "web_search"}]}, "tools[0].type"),
        ({"tools": [TOOL, {"type": "web_search"}]}, "tools[1].type"),
        ({"tools": [{"type": "custom", "name": "c", "format": GRAMMAR}]}, "tools[0].format"),
        ({"tool_choice": "required"}, "tools"),
        ({"tools": [{"type": "function"}]}, "tools[0].name"),
        ({"text": {"format": {"type": "json_schema", "name": "s"}}}, "text.format.schema"),
        ({"input": [{"type": "item_reference"}]}, "input[0].id"),
        ({"input": [{"type": "web_search_call", "id": "x"}]}, "input[0].type"),
        ({"tools": [TOOL], "tool_choice": {"type": "web_search"}}, "tool_choice.type"),
        ({"tools": [TOOL, TOOL | {"type": "custom"}]}, "tools[1].name"),
        (
            {"input": [{"role": "user", "content": [{"type": "input_file"}]}]},
            "input[0].content[0].type",
        ),
        ({"input": [{"type": "reasoning"}]}, "input"),
        ({"input": None}, "input"),
        ({"n": 2}, "n"),
        ({"n_cmpl": 2}, "n_cmpl"),
        ({"metadata": {"key": "x" * 513}}, "metadata[...]"),
        ({"input": [{"role": "user", "content": [REMOTE_IMAGE]}]}, "input[0].content[0]"),
    ],
)
async def test_unsupported_field_is_named_in_a_400(http, service, fields, param):
    response = await http.post(RESPONSES, json=REQUEST | fields)
    assert (response.status, (await response.json())["error"]["param"]) == (400, param)
    assert not service.submissions


async def test_stream_helper_and_retrieval_give_the_same_items(sdk, service):
    service.events = MIXED_EVENTS
    async with sdk.responses.stream(**REQUEST, metadata={"order": "7"}) as stream:
        streamed = await stream.get_final_response()
    retrieved = await sdk.responses.retrieve(REQUEST_ID)
    assert [item.id for item in streamed.output] == [item.id for item in retrieved.output]
    for response in (streamed, retrieved):
        reasoning, _, *calls = response.output
        assert (reasoning.content[0].text, response.output_text) == ("Think.", "Let me look.")
        assert [(call.call_id, call.name, call.arguments) for call in calls] == [
            ("call_0", "get_weather", '{"c":"Oslo"}'),
            ("call_1", "get_weather", '{"c":"Rome"}'),
        ]
        assert (response.usage.total_tokens, response.metadata) == (12, {"order": "7"})


async def test_events_and_objects_match_the_sdk_schema(http, service):
    service.events = MIXED_EVENTS
    events = await read_stream(http)
    pydantic.TypeAdapter(list[ResponseStreamEvent]).validate_python(events)
    retrieved = await (await http.get(f"{RESPONSES}/{REQUEST_ID}")).json()
    Response.model_validate(retrieved)
    assert events[-1]["response"] == retrieved


async def test_resume_at_every_position_gives_the_rest_of_the_original(http, service):
    service.events = MIXED_EVENTS
    original = await read_stream(http)
    assert [event["sequence_number"] for event in original] == list(range(len(original)))
    for number in range(len(original)):
        response = await http.get(f"{RESPONSES}/{REQUEST_ID}?stream=true&starting_after={number}")
        assert parse_sse(await response.read()) == original[number + 1 :]


async def test_token_limit_gives_an_incomplete_response(http, service):
    service.events = build_text_events("a", finish_reason="length")
    last_event = (await read_stream(http))[-1]
    assert last_event["type"] == "response.incomplete"
    assert last_event["response"]["incomplete_details"] == {"reason": "max_output_tokens"}


async def test_retrieve_of_an_unfinished_response_does_not_wait_for_its_owner(sdk, service):
    service.is_finished.clear()
    await sdk.responses.create(**REQUEST, background=True)
    service.describe = AsyncMock(wraps=service.describe)
    assert (await sdk.responses.retrieve(REQUEST_ID)).status == "in_progress"
    assert service.describe.await_args.kwargs["is_poll"]


async def test_background_call_returns_before_the_outcome(sdk, service):
    service.is_finished.clear()
    created = await sdk.responses.create(**REQUEST, background=True)
    assert (created.id, created.background) == (REQUEST_ID, True)
    assert service.submissions[0].mode is Mode.BACKGROUND
    assert (await sdk.responses.retrieve(REQUEST_ID)).status == "in_progress"
    service.is_finished.set()
    assert (await sdk.responses.retrieve(REQUEST_ID)).output_text == "Hello"


async def test_final_failure_never_looks_like_an_answer(sdk, service):
    service.failure = failures.NO_CAPACITY
    with pytest.raises(openai.InternalServerError):
        await sdk.responses.create(**REQUEST)
    event_types = []
    with pytest.raises(openai.APIError, match="no GPU"):
        async for event in await sdk.responses.create(**REQUEST, stream=True):
            event_types.append(event.type)
    assert event_types[-2:] == ["response.output_text.delta", "response.failed"]
    retrieved = await sdk.responses.retrieve(REQUEST_ID)
    assert (retrieved.status, retrieved.output) == ("failed", [])
    assert Response.model_validate(retrieved.to_dict()).error.code == "server_error"
    assert retrieved.hearthline == {"error_code": "no_capacity"}


async def test_cancelled_response_has_no_error(sdk, service):
    await sdk.responses.create(**REQUEST, background=True)
    service.failure = failures.CANCELLED
    response = await sdk.responses.retrieve(REQUEST_ID)
    assert (response.status, response.error) == ("cancelled", None)


async def test_abandonment_is_an_error_even_before_the_resume_position(http, service):
    await read_stream(http)
    service.interruption = RequestError(failures.describe_abandonment(REQUEST_ID, 1, 2))
    response = await http.get(f"{RESPONSES}/{REQUEST_ID}?stream=true&starting_after=99")
    (event,) = parse_sse(await response.read())
    assert (event["type"], event["sequence_number"]) == ("error", 99)
    assert event["error"]["next_attempt"] == 2


@pytest.mark.parametrize(
    ("delta", "expected_part"),
    [
        ({"refusal": "No."}, {"type": "refusal", "refusal": "No."}),
        ({"content": ""}, {"type": "output_text", "text": ""}),
    ],
)
async def test_refusal_or_empty_answer_is_a_message(http, sdk, service, delta, expected_part):
    service.events = [build_chunk({"role": "assistant", **delta}, "stop")]
    pydantic.TypeAdapter(list[ResponseStreamEvent]).validate_python(await read_stream(http))
    async with sdk.responses.stream(**REQUEST) as stream:
        streamed = await stream.get_final_response()
    for response in (streamed, await sdk.responses.retrieve(REQUEST_ID)):
        (message,) = response.output
        assert message.content[0].to_dict().items() >= expected_part.items()


async def test_long_settings_reach_the_engine_but_are_not_stored_with_the_outcome(sdk, service):
    instructions = "x" * 50_000
    response = await sdk.responses.create(
        **REQUEST, instructions=instructions, tools=[TOOL], store=False
    )
    assert (response.instructions, len(response.tools), response.store) == (None, 1, False)
    assert get_engine_request(service)["messages"][0]["content"] == instructions
    assert len(service.submissions[0].api_context) < 1000


def generate_deltas(rng):
    """Return text, reasoning and fragments of two calls, in any order."""
    choices = [{"content": "t"}, {"reasoning": "r"}]
    for index in range(2):
        function = {"name": "get_weather", "arguments": str(index)}
        choices.append({"tool_calls": [{"index": index, "id": f"c{index}", "function": function}]})
    return rng.choices(choices, k=rng.randrange(10))


async def test_each_item_is_done_before_the_next_is_added(http, service):
    rng, adapter = random.Random(1), pydantic.TypeAdapter(list[ResponseStreamEvent])
    for _ in range(100):
        deltas = generate_deltas(rng)
        service.events = [*map(build_chunk, deltas), build_chunk({}, "length")]
        adapter.validate_python(events := await read_stream(http))
        indexes = [event["output_index"] for event in events[1:-1]]
        assert indexes == sorted(indexes)
        assert sum(len(event.get("delta", "")) for event in events) == len(deltas)
        for index, item in enumerate(events[-1]["response"]["output"]):
            added, *inner, done = [e for e in events if e.get("output_index") == index]
            assert (added["type"], done["item"]) == ("response.output_item.added", item)
            text = item["content"][0]["text"] if "content" in item else item["arguments"]
            assert "".join(event.get("delta", "") for event in inner) == text


async def test_custom_and_namespaced_tools_are_functions_for_the_engine(http, sdk, service):
    patch = {"type": "custom", "name": "patch"}
    tools = [patch]
    tools.append({"type": "namespace", "name": "maps", "description": "", "tools": [TOOL]})
    calls = [
        {"id": name, "type": "function", "function": {"name": name, "arguments": '{"input":"+a"}'}}
        for name in ("patch", "maps__get_weather")
    ]
    service.events = [build_chunk({"tool_calls": calls}), build_chunk({}, "tool_calls")]
    reply = await http.post(RESPONSES, json=REQUEST | {"tools": tools, "stream": True})
    events = parse_sse(await reply.read())
    response = pydantic.TypeAdapter(list[ResponseStreamEvent]).validate_python(events)[-1].response
    custom, function = response.output
    assert (custom.type, custom.name, custom.input) == ("custom_tool_call", "patch", "+a")
    assert (function.namespace, function.name) == ("maps", "get_weather")
    assert [tool.type for tool in response.tools] == ["custom", "namespace"]
    await sdk.responses.create(model=MODEL, input=response.output, tools=tools, tool_choice=patch)
    request = get_engine_request(service)
    assert request["messages"][0] == {"role": "assistant", "content": None, "tool_calls": calls}
    assert [tool["function"]["name"] for tool in request["tools"]] == [call["id"] for call in calls]


@pytest.mark.parametrize("event_count", range(1, len(MIXED_EVENTS) + 1))
async def test_resume_at_the_number_of_a_transient_error_loses_no_event(http, service, event_count):
    service.events = MIXED_EVENTS
    whole = await read_stream(http)
    service.events = MIXED_EVENTS[:event_count]
    service.interruption = RequestError(failures.JOURNAL_UNAVAILABLE)
    *received, error = await read_stream(http)
    service.events, service.interruption = MIXED_EVENTS, None
    query = f"stream=true&starting_after={error['sequence_number']}"
    rest = parse_sse(await (await http.get(f"{RESPONSES}/{REQUEST_ID}?{query}")).read())
    assert received + rest == whole


@pytest.mark.parametrize("names", [["delete", "_backup"], ["delete_backup"] * 2])
async def test_function_name_is_whole_in_every_event(http, service, names):
    fragments = [{"function": {"name": name}} for name in names]
    fragments.append({"id": "c", "function": {"arguments": "{}"}})
    service.events = [build_chunk({"tool_calls": [{"index": 0, **each}]}) for each in fragments]
    service.events.append(build_chunk({}, "tool_calls"))
    events = await read_stream(http)
    items = [event["item"] for event in events if "item" in event]
    items += events[-1]["response"]["output"]
    assert [(item["name"], item["call_id"]) for item in items] == [("delete_backup", "c")] * 3


@pytest.mark.parametrize(
    "settings",
    [
        {"user": "x" * 513},
        {"metadata": {f"{index:065}": "x" * 513 for index in range(17)}},
        {"tools": [TOOL | {"description": "d"}] * 513},
    ],
)
async def test_stored_settings_are_read_without_the_request_limits(sdk, service, settings):
    await sdk.responses.create(**REQUEST)
    stored = json.dumps(settings).encode()
    service.submissions[0] = replace(service.submissions[0], api_context=stored)
    assert (await sdk.responses.retrieve(REQUEST_ID)).to_dict().items() >= settings.items()


@pytest.mark.parametrize(("depth", "status"), [(128, 200), (129, 400), (900, 400), (10**5, 400)])
@pytest.mark.parametrize("path", [RESPONSES, "/v1/chat/completions"])
async def test_nesting_is_limited_before_the_submission(http, service, path, depth, status):
    nested = "[" * (depth - 3) + "]" * (depth - 3)
    name = "input" if path == RESPONSES else "messages"
    body = f'{{"model":"{MODEL}","{name}":[{{"role":"user","content":"a","x":{nested}}}]}}'
    assert (await http.post(path, data=body)).status == status
    assert len(service.submissions) == (status == 200)


async def test_instructions_do_not_count_towards_the_limit_on_items(http):
    items = [{"role": "user", "content": "a"}] * 4096
    response = await http.post(RESPONSES, json=REQUEST | {"input": items, "instructions": "b"})
    assert response.status == 200
    chat = {"model": MODEL, "messages": [*items, items[0]]}
    response = await http.post("/v1/chat/completions", json=chat)
    assert (response.status, (await response.json())["error"]["param"]) == (400, "messages")


@pytest.mark.parametrize(
    ("fields", "status"),
    [
        ({"reasoning": {"effort": "high"}}, 400),
        ({"chat_template_kwargs": {"enable_thinking": True}}, 400),
        ({"reasoning": {"effort": "none"}, "chat_template_kwargs": {"thinking": False}}, 200),
    ],
)
async def test_request_for_reasoning_needs_the_capability(http, monkeypatch, fields, status):
    monkeypatch.setattr(Catalogue, "get_model", lambda *_: Model(capabilities=()))
    assert (await http.post(RESPONSES, json=REQUEST | fields)).status == status


@pytest.mark.parametrize("choice", ["required", {"type": "function", "function": {"name": "f"}}])
async def test_chat_that_demands_a_call_without_tools_is_refused(http, choice):
    body = {"model": MODEL, "messages": [{"role": "user", "content": "a"}], "tool_choice": choice}
    response = await http.post("/v1/chat/completions", json=body)
    assert (response.status, (await response.json())["error"]["param"]) == (400, "tools")


def mutate_value(value, rng):
    if rng.random() < 0.03:
        return rng.choice([None, 0, "", "function", [], {}, [None], [{}], {"type": []}])
    if isinstance(value, dict):
        return {key: mutate_value(each, rng) for key, each in value.items() if rng.random() > 0.02}
    return [mutate_value(each, rng) for each in value] if isinstance(value, list) else value


async def test_mutated_request_is_accepted_or_refused_with_400(http):
    custom = {"type": "custom", "name": "patch", "format": {"type": "text"}}
    parts = [{"type": "input_text", "text": "a"}, {"type": "refusal", "refusal": "b"}]
    request = REQUEST | {
        "input": [
            *({"role": role, "content": parts} for role in ("developer", "user", "assistant")),
            {"type": "reasoning", "summary": [{"text": "a"}], "content": [{"text": "b"}]},
            {"type": "custom_tool_call", "call_id": "c", "name": "patch", "input": "a"},
            {"type": "custom_tool_call_output", "call_id": "c", "output": parts},
        ],
        "tools": [TOOL, {"type": "namespace", "name": "n", "tools": [custom]}],
        "tool_choice": custom | {"namespace": "n"},
    }
    rng, statuses = random.Random(1), set()
    for _ in range(400):
        async with http.post(RESPONSES, json=mutate_value(request, rng)) as response:
            statuses.add(response.status)
    assert statuses == {200, 400}


async def test_response_has_the_fields_that_open_responses_requires(http, service, catalogue):
    request = REQUEST | {"tools": [{"type": "function", "name": "f"}], "top_p": 0.5, "text": {}}
    expected = {
        "temperature": 1,
        "top_p": 0.5,
        "frequency_penalty": 0,
        "presence_penalty": 0,
        "top_logprobs": 0,
        "max_tool_calls": None,
        "text": {"format": {"type": "text"}},
        "reasoning": {"effort": None, "summary": None},
        "tools": [{"description": None, "parameters": None, "strict": False} | request["tools"][0]],
    }
    created, *_, completed = parse_sse(
        await (await http.post(RESPONSES, json=request | {"stream": True})).read()
    )
    assert created["response"]["completed_at"] is None
    for event in (created, completed):
        assert {name: event["response"][name] for name in expected} == expected
    catalogue.set_entries({MODEL: Model(sampling=Sampling(temperature=0.6, top_p=0.9))})
    response = await (await http.post(RESPONSES, json=request)).json()
    assert (response["temperature"], response["top_p"]) == (0.6, 0.5)


async def test_input_items_are_listed_in_pages(sdk, http):
    call = {"type": "function_call", "call_id": "c", "name": "f", "arguments": "{}"}
    items = [
        {"role": "user", "content": "a"},
        {"role": "assistant", "content": "b"},
        call,
        {"type": "function_call_output", "call_id": "c", "output": "9"},
    ]
    await sdk.responses.create(model=MODEL, input=items)
    listed = [each async for each in sdk.responses.input_items.list(REQUEST_ID, limit=3)]
    assert [each.type for each in listed] == [
        "function_call_output",
        "function_call",
        "message",
        "message",
    ]
    page = await (await http.get(f"{RESPONSES}/{REQUEST_ID}/input_items?order=asc")).json()
    data = ResponseItemList.model_validate(page).data
    assert [each.id for each in data] == [each.id for each in reversed(listed)]
    assert [each.content[0].text for each in data[:2]] == ["a", "b"]
    for query in ("after=unknown", "limit=0", "order=up"):
        error = (await (await http.get(f"{RESPONSES}/{REQUEST_ID}/input_items?{query}")).json())[
            "error"
        ]
        assert error["param"] == query.partition("=")[0]
    await sdk.responses.create(**REQUEST, store=False)
    assert (await http.get(f"{RESPONSES}/{REQUEST_ID}/input_items")).status == 404


@pytest.mark.parametrize(
    ("roles", "expected"),
    [
        ("uas", "u0 a1 u2"),
        ("uass", "u0 a1 u2\n\n3"),
        ("suasau", "s0 u1 a2 u3 a4 u5"),
        ("uasu", "s2 u0 a1 u3"),
        ("usa", "s1 u0 a2"),
    ],
)
def test_system_messages_that_form_a_turn_keep_their_position(roles, expected):
    """A turn without a user's message is no prefill."""
    messages = [{"role": ROLES[key], "content": str(index)} for index, key in enumerate(roles)]
    assert " ".join(m["role"][0] + m["content"] for m in merge_messages(messages)) == expected


async def test_large_format_is_repeated_without_its_schema(sdk, service):
    schema = {"type": "object", "description": 3000 * "a"}
    text_format = {"type": "json_schema", "name": "invoice", "schema": schema}
    response = await sdk.responses.create(model=MODEL, input="a", text={"format": text_format})
    assert (response.text.format.type, response.text.format.name) == ("json_schema", "invoice")
    assert len(service.submissions[0].api_context) < 1000


@pytest.mark.parametrize("fields", [{}, {"stream": True}, {"background": True}], ids=str)
async def test_request_with_an_unknown_image_format_is_refused(http, service, fields):
    """K1682."""
    image = {"type": "input_image", "image_url": f"data:image/png;base64,{40 * 'A'}"}
    body = {"model": MODEL, "input": [{"role": "user", "content": [image]}], **fields}
    reply = await http.post(RESPONSES, json=body)
    assert (reply.status, service.submissions) == (400, [])
    assert "expected PNG" in (await reply.json())["error"]["message"]
