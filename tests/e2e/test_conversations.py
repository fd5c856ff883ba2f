"""Conversations through the Responses API, with real frameworks and a scripted engine."""

import json
import subprocess
import threading

import agents
import openai
import pytest

from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import build_chunk_fields
from tests.support.cluster import SINGLE_REPLICA, start_cluster, use_mock_engine
from tests.support.node_sdk import SDK_DIRECTORY, requires_node_sdk
from tests.support.scripted_engine import Script, build_stream, serve_scripted_engine
from tests.support.sdk import expect_error

CITIES = ["Oslo", "Rome", "Lima"]


@pytest.fixture(scope="module")
def engine():
    with serve_scripted_engine() as engine:
        yield engine


@pytest.fixture(scope="module")
def cluster(engine, tmp_path_factory):
    use_engine = use_mock_engine(engine.url, context_tokens=10**6, prefill_tokens_per_s=10**6)
    directory = tmp_path_factory.mktemp("conversations")
    with start_cluster(
        directory, "etcd", scenario=SINGLE_REPLICA, adjust_config=use_engine
    ) as cluster:
        yield cluster


def set_replies(engine, *replies):
    """Script the requests without a `fake_label`, which frameworks do not send."""
    script = engine.scripts[None] = Script(replies)
    return script


def build_reply(*deltas, finish_reason="stop"):
    return build_stream(*map(build_chunk_fields, deltas), build_chunk_fields({}, finish_reason))


def script_weather_chat(engine):
    """Each turn calls a tool and then answers. Return the script, and the expected messages."""
    replies, messages = [], [{"role": "system", "content": "Be brief."}]
    for city in CITIES:
        function = {"name": "get_weather", "arguments": f'{{"city":"{city}"}}'}
        calls = [{"id": f"call_{city}", "type": "function", "function": function}]
        deltas = [{"reasoning": f"Think of {city}."}, {"content": "Wait."}, {"tool_calls": calls}]
        replies += [
            build_reply(*deltas, finish_reason="tool_calls"),
            build_reply({"content": city}, {"content": " is sunny."}),
        ]
        reasoning = dict.fromkeys(["reasoning", "reasoning_content"], f"Think of {city}.")
        messages += [
            {"role": "user", "content": city},
            {"role": "assistant", "content": "Wait.", "tool_calls": calls, **reasoning},
            {"role": "tool", "tool_call_id": f"call_{city}", "content": f"sunny in {city}"},
            {"role": "assistant", "content": f"{city} is sunny."},
        ]
    return set_replies(engine, *replies), messages[:-1]


def create_response(client, items, **fields):
    return client.responses.create(model=MODEL, input=items, **fields)


def build_reference(item_id):
    return {"type": "item_reference", "id": item_id}


def get_last_contents(script):
    return [message["content"] for message in script.requests[-1]["messages"]]


@requires_node_sdk
@pytest.mark.parametrize("program", ["chatbot.mjs", "conversation.mjs"])
def test_vercel_chatbot_has_several_turns_with_tools(cluster, engine, program):
    script, expected_messages = script_weather_chat(engine)
    command = ["node", SDK_DIRECTORY / program, cluster.state_directory, *CITIES]
    answers = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)
    assert answers == [f"{city} is sunny." for city in CITIES]
    assert script.requests[-1]["messages"] == expected_messages


@pytest.mark.parametrize("is_streamed", [False, True])
@pytest.mark.parametrize("memory", ["input", "previous_response_id", "conversation_id", "session"])
async def test_agent_has_several_turns_with_tools(client, engine, memory, is_streamed):
    @agents.function_tool
    def get_weather(city: str) -> str:
        return f"sunny in {city}"

    script, expected_messages = script_weather_chat(engine)
    agents.set_tracing_disabled(True)
    async with openai.AsyncOpenAI(base_url=client.base_url, api_key=client.api_key) as sdk:
        model, tools = (
            agents.OpenAIResponsesModel(MODEL, sdk),
            [get_weather],
        )
        agent = agents.Agent("weather", instructions="Be brief.", model=model, tools=tools)
        items, options = [], {}
        if memory == "conversation_id":
            options[memory] = (await sdk.conversations.create()).id
        elif memory == "session":
            options[memory] = agents.OpenAIConversationsSession(openai_client=sdk)
        for city in CITIES:
            items.append({"role": "user", "content": city})
            if is_streamed:
                result = agents.Runner.run_streamed(agent, items, **options)
                assert [event async for event in result.stream_events()]
            else:
                result = await agents.Runner.run(agent, items, **options)
            assert result.final_output == f"{city} is sunny."
            if memory == "previous_response_id":
                options[memory] = result.last_response_id
            items = result.to_input_list() if memory == "input" else []
        if session := options.get("session"):
            assert (await session.pop_item())["content"][0]["text"] == result.final_output
            assert (await session.get_items(limit=1))[0]["output"] == f"sunny in {city}"
            await session.clear_session()
    assert script.requests[-1]["messages"] == expected_messages


@pytest.mark.parametrize("output_type", [None, list[str]])
async def test_agent_answers_after_a_nested_handoff(client, engine, output_type):
    function = {"name": "transfer_to_guide", "arguments": "{}"}
    calls = [{"id": "call_1", "type": "function", "function": function}]
    handoff = build_reply({"tool_calls": calls}, finish_reason="tool_calls")
    answer = '{"response":["Oslo"]}'
    script = set_replies(engine, handoff, build_reply({"content": answer}))
    agents.set_tracing_disabled(True)
    async with openai.AsyncOpenAI(base_url=client.base_url, api_key=client.api_key) as sdk:
        model = agents.OpenAIResponsesModel(MODEL, sdk)
        guide = agents.Agent("guide", model=model, output_type=output_type)
        agent = agents.Agent("triage", model=model, handoffs=[guide])
        config = agents.RunConfig(nest_handoff_history=True)
        result = await agents.Runner.run(agent, "Name a city", run_config=config)
    assert result.final_output == (["Oslo"] if output_type else answer)
    assert [each["role"] for each in script.requests[-1]["messages"]][-2:] == ["assistant", "user"]


@pytest.mark.parametrize("history", ["response ID", "reference", "items"])
@pytest.mark.parametrize(
    ("is_continued", "expected"), [(True, "x = 12345"), (False, "x = 123\n\n45")]
)
def test_later_turn_joins_only_a_continuation_to_its_beginning(
    client, engine, history, is_continued, expected
):
    script = set_replies(engine, *[build_reply({"content": "45"})] * 2)
    question = {"role": "user", "content": "Go on"}
    items = [question, {"role": "assistant", "content": "x = 123"}]
    first = create_response(client, items, extra_body={"continue_final_message": is_continued})
    if history == "response ID":
        create_response(client, [question], previous_response_id=first.id)
    else:
        answer = build_reference(first.output[0].id) if history == "reference" else first.output[0]
        create_response(client, [*items, answer, question])
    assert get_last_contents(script) == ["Go on", expected, "Go on"]


@pytest.mark.parametrize("cause", ["deleted", "not stored", "other tenant"])
def test_unavailable_response_cannot_be_continued_or_referred_to(cluster, client, engine, cause):
    script = set_replies(engine, build_reply({"content": "secret"}))
    first = create_response(client, "Hello", store=cause != "not stored")
    if cause == "deleted":
        client.responses.delete(first.id)
    with cluster.create_client(1, tenant_index=cause == "other tenant") as second_client:
        with expect_error(400, "previous_response_not_found"):
            create_response(second_client, "More", previous_response_id=first.id)
        with expect_error(404, "item_not_found"):
            create_response(second_client, [build_reference(first.output[0].id)])
    assert len(script.requests) == 1


@pytest.mark.parametrize("is_cancelled", [True, False])
def test_chat_goes_on_with_the_text_that_was_seen_of_a_stopped_answer(client, engine, is_cancelled):
    is_released = threading.Event()
    reply = build_reply({"content": "Once"})
    script = set_replies(engine, [*reply[:2], is_released.wait], reply)
    with create_response(client, "Tell a story", stream=True) as stream:
        response_id, item_id = next(stream).response.id, next(stream).item.id
    if is_cancelled:
        client.responses.cancel(response_id)
    question = {"role": "user", "content": "Tell a story"}
    create_response(client, [question, build_reference(item_id), question])
    assert get_last_contents(script) == ["Tell a story", "Once", "Tell a story"]
    client.responses.cancel(response_id)
    is_released.set()
    with expect_error(400, "previous_response_not_found") as raised:
        create_response(client, "More", previous_response_id=response_id)
    assert "request_cancelled" in raised.value.message


def test_delete_of_an_early_turn_ends_its_conversation(client, other_client, engine):
    script = set_replies(engine, build_reply({"content": "Hi"}))
    first = last = create_response(client, "secret")
    for _ in range(10):
        last = create_response(other_client, "next", previous_response_id=last.id)
    assert get_last_contents(script)[0] == "secret"
    client.responses.delete(first.id)
    with expect_error(400, "previous_response_not_found") as raised:
        create_response(other_client, "next", previous_response_id=last.id)
    assert f"{first.id}' was deleted" in raised.value.message
    assert len(script.requests) == 11


def test_input_items_are_listed_only_for_their_tenant(cluster, client, engine):
    set_replies(engine, build_reply({"content": "Hi"}))
    response_id = create_response(client, "Hello").id
    (item,) = client.responses.input_items.list(response_id)
    assert (item.role, item.content[0].text) == ("user", "Hello")
    with cluster.create_client(1, tenant_index=1) as other, expect_error(404, "request_not_found"):
        other.responses.input_items.list(response_id)
    client.responses.delete(response_id)
    with expect_error(410, "request_deleted"):
        client.responses.input_items.list(response_id)


def test_listed_references_can_be_sent_back(client, engine):
    script = set_replies(engine, build_reply({"content": "Hi"}))
    reference = build_reference(create_response(client, "Hello").output[0].id)
    message = {"role": "user", "content": "Again"}
    response_id = create_response(client, [reference, message] * 2).id
    listed = list(client.responses.input_items.list(response_id, order="asc", limit=1))
    assert listed[0].id == reference["id"] and len({each.id for each in listed}) == 4
    create_response(client, [each.to_dict() for each in listed])
    assert script.requests[-1]["messages"] == script.requests[-2]["messages"]


def test_references_cannot_exceed_the_size_of_a_body(client, engine):
    set_replies(engine, build_reply({"content": "x" * 10_000}))
    reference = build_reference(create_response(client, "Hello").output[0].id)
    with expect_error(400, "context_length_exceeded"):
        create_response(client, "", extra_body={"input": [reference] * 4000})
