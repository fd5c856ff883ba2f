"""What an engine sends reaches the client and the journal intact, through a real agent."""

import base64
import json
import random
import threading
import time

import openai
import pytest

from hearthline.protocol.events import MAX_OUTPUT_BYTES
from hearthline.router.api.inputs import MAX_BODY_BYTES
from hearthline.testbed.fake_engine.config import MODEL
from tests.support.api import MESSAGES, USAGE, build_chunk_fields, build_tool_call_deltas
from tests.support.cluster import SINGLE_REPLICA, start_cluster, use_mock_engine
from tests.support.scripted_engine import (
    RESET,
    STREAM_END,
    STREAM_HEAD,
    build_error_reply,
    build_stream,
    encode_frame,
    serve_scripted_engine,
)
from tests.support.sdk import (
    build_response_request,
    expect_error,
    fetch_text,
    join_text,
    read_until_error,
    resume_chat,
)

PRIVATE_FIELDS = {"user": "u", "safety_identifier": "s", "metadata": {"k": "v"}, "store": True}
FINISH = build_chunk_fields({}, "stop")


@pytest.fixture(scope="module")
def engine():
    with serve_scripted_engine() as engine:
        yield engine


@pytest.fixture(scope="module")
def cluster(engine, tmp_path_factory):
    with start_cluster(
        tmp_path_factory.mktemp("scripted"),
        journal="etcd",
        scenario=SINGLE_REPLICA,
        adjust_config=use_mock_engine(
            engine.url, context_tokens=1_000_000, prefill_tokens_per_s=1_000_000
        ),
    ) as cluster:
        yield cluster


def build_text(text):
    return build_chunk_fields({"content": text})


def build_text_stream(*texts):
    return build_stream(*map(build_text, texts), FINISH)


def generate_incompressible_text(length):
    return base64.b85encode(random.Random(length).randbytes(length)).decode()[:length]


def create_chat(client, script, extra_body=(), **fields):
    return client.chat.completions.create(
        model=MODEL,
        messages=MESSAGES,
        extra_body=dict(extra_body, fake_label=script.label),
        **fields,
    )


def stream_and_fetch(client, other_client, script, **fields):
    chunks = list(create_chat(client, script, stream=True, **fields))
    return chunks, other_client.chat.completions.retrieve(chunks[0].id)


def test_utf8_split_across_reads_is_reassembled(engine, client, other_client):
    frame = encode_frame(build_text("你好🙂é"))
    steps = [step for byte in frame for step in (bytes([byte]), lambda: time.sleep(0.0005))]
    script = engine.add_script([STREAM_HEAD, *steps, encode_frame(FINISH), STREAM_END])
    chunks, completion = stream_and_fetch(client, other_client, script)
    assert join_text(chunks) == completion.choices[0].message.content == "你好🙂é"


@pytest.mark.parametrize(
    "texts",
    [
        ["✅", "\u2028", "\x85", "\n\ndata: [DONE]\n\n", "\r\nevent: error\r\n", "\x00"],
        ["a", "x" * 300_000],
        [f"{index} " for index in range(600)],
    ],
    ids=["separators", "long-event", "no-default-cap"],
)
def test_text_arrives_whole(engine, client, other_client, texts):
    script = engine.add_script(build_text_stream(*texts))
    chunks, completion = stream_and_fetch(client, other_client, script)
    assert join_text(chunks) == completion.choices[0].message.content == "".join(texts)
    assert not {"max_tokens", "max_completion_tokens"} & script.requests[0].keys()


def test_interleaved_tool_calls_are_valid_in_both_apis(engine, client, other_client):
    chunks = map(build_chunk_fields, build_tool_call_deltas())
    script = engine.add_script(build_stream(*chunks, build_chunk_fields({}, "tool_calls")))
    expected = [("call_0", '{"c":"Oslo"}'), ("call_1", '{"c":"Rome"}')]
    request = {"model": MODEL, "extra_body": {"fake_label": script.label}}
    with client.chat.completions.stream(**request, messages=MESSAGES) as stream:
        streamed = stream.get_final_completion()
    for completion in (streamed, other_client.chat.completions.retrieve(streamed.id)):
        calls = completion.choices[0].message.tool_calls
        assert [(call.id, call.function.arguments) for call in calls] == expected
        assert completion.choices[0].finish_reason == "tool_calls"
    with client.responses.stream(**request, input="Weather?") as stream:
        calls = stream.get_final_response().output
    assert [(call.call_id, call.arguments) for call in calls] == expected


def test_only_known_fields_pass_in_either_direction(engine, client, other_client):
    thoughts = [build_chunk_fields({"reasoning_content": text}) for text in ("Hm", "m.")]
    finish = build_chunk_fields({}, "stop", stop_reason=7) | {"timings": {"prompt_n": 3}}
    script = engine.add_script(build_stream(*thoughts, build_text("Yes"), finish))
    fields = {"top_k": 20, "chat_template_kwargs": {"enable_thinking": False, "thinking": False}}
    chunks, completion = stream_and_fetch(
        client, other_client, script, extra_body=fields, **PRIVATE_FIELDS
    )
    assert not script.requests[0].keys() & PRIVATE_FIELDS.keys()
    assert script.requests[0].items() >= fields.items()
    deltas = [chunk.choices[0].delta.to_dict() for chunk in chunks]
    assert "".join(delta.get("reasoning_content", "") for delta in deltas) == "Hmm."
    assert completion.choices[0].message.reasoning_content == "Hmm."
    for result in (chunks[-1], completion):
        assert result.choices[0].stop_reason == 7
        assert "timings" not in result.to_dict()


def test_whole_tool_calls_without_an_index_stay_separate(engine, client, other_client):
    calls = [
        {"id": name, "type": "function", "function": {"name": "f", "arguments": f'{{"{name}":1}}'}}
        for name in "ab"
    ]
    chunks = [build_chunk_fields({"tool_calls": [call]}) for call in calls]
    script = engine.add_script(build_stream(*chunks, build_chunk_fields({}, "tool_calls")))
    chunks, completion = stream_and_fetch(client, other_client, script)
    assert [chunk.choices[0].delta.tool_calls[0].index for chunk in chunks[:2]] == [0, 1]
    assert completion.to_dict()["choices"][0]["message"]["tool_calls"] == calls


@pytest.mark.parametrize("include_usage", [True, False])
@pytest.mark.parametrize(
    "ending",
    [[FINISH | {"usage": USAGE}], [FINISH, {"choices": [], "usage": USAGE}]],
    ids=["with-finish", "after-finish"],
)
def test_usage_has_its_own_chunk_if_requested(engine, client, other_client, ending, include_usage):
    script = engine.add_script(build_stream(build_text("a"), *ending))
    options = {"include_usage": include_usage}
    chunks, completion = stream_and_fetch(client, other_client, script, stream_options=options)
    usage_chunks = [(chunk.choices, chunk.usage.to_dict()) for chunk in chunks if chunk.usage]
    assert usage_chunks == [([], USAGE)] * include_usage
    assert completion.usage.to_dict() == USAGE


def test_token_logprob_and_finish_reason_in_one_chunk(engine, client, other_client):
    logprobs = {"content": [{"token": "a", "logprob": -0.25, "bytes": [97], "top_logprobs": []}]}
    chunk = build_chunk_fields({"content": "a"}, "length", logprobs=logprobs)
    script = engine.add_script(build_stream(chunk))
    chunks, completion = stream_and_fetch(client, other_client, script, max_tokens=1, logprobs=True)
    assert join_text(chunks) == completion.choices[0].message.content == "a"
    for choice in (chunks[1].choices[0], completion.choices[0]):
        assert choice.logprobs.to_dict() == logprobs | {"refusal": None}
    assert chunks[-1].choices[0].finish_reason == completion.choices[0].finish_reason == "length"


def test_each_token_is_relayed_without_waiting_for_the_next(engine, client):
    received = threading.Semaphore(0)
    steps = [step for text in "abc" for step in (encode_frame(build_text(text)), received.acquire)]
    script = engine.add_script([STREAM_HEAD, *steps, encode_frame(FINISH), STREAM_END])
    texts = []
    for chunk in create_chat(client, script, stream=True):
        texts.append(chunk.choices[0].delta.content)
        received.release()
    assert texts[:3] == ["a", "b", "c"]


def test_context_overflows_fail_once_each_and_harm_no_node(engine, client, other_client):
    error = {"code": 400, "type": "exceed_context_size_error", "message": "too long", "n_ctx": 8}
    script = engine.add_script(build_error_reply(400, error))
    for _ in range(100):
        chunks, stream_error = read_until_error(create_chat(client, script, stream=True))
        assert (chunks, stream_error.code) == ([], "context_length_exceeded")
    with expect_error(400, "context_length_exceeded") as raised:
        fetch_text(other_client, stream_error.body["request_id"])
    assert raised.value.body == stream_error.body
    assert len(script.requests) == 100
    assert join_text(create_chat(client, engine.add_script(build_text_stream("a")), stream=True))


@pytest.mark.parametrize(
    ("path", "fields", "padded_key"),
    [
        ("/chat/completions", {"messages": MESSAGES}, "fake_padding"),
        ("/responses", {"input": "Hello"}, "instructions"),
    ],
    ids=["chat", "responses"],
)
def test_body_at_the_limit_reaches_the_engine(engine, client, path, fields, padded_key):
    script = engine.add_script(build_text_stream("a"))
    request = {"model": MODEL, "fake_label": script.label, **fields, padded_key: ""}
    padding = generate_incompressible_text(MAX_BODY_BYTES - len(json.dumps(request)))
    body = json.dumps(request | {padded_key: padding}).encode()
    assert len(body) == MAX_BODY_BYTES
    # On saturated cores, etcd can need more than a commit's 1.25 s for this body. That is a 503.
    client = client.with_options(max_retries=openai.DEFAULT_MAX_RETRIES)
    assert client.post(path, cast_to=object, content=body)["hearthline"] == {"attempt": 1}
    assert padding in json.dumps(script.requests[0])


def test_output_limit_separates_a_completion_from_an_explicit_failure(engine, client, other_client):
    texts = [generate_incompressible_text(100_000 + index) for index in range(43)]
    assert sum(map(len, texts[:-2])) < MAX_OUTPUT_BYTES < sum(map(len, texts))
    completion = create_chat(client, engine.add_script(build_text_stream(*texts[:-2])))
    assert fetch_text(other_client, completion.id) == "".join(texts[:-2])
    assert join_text(resume_chat(other_client, completion.id)) == "".join(texts[:-2])
    with expect_error(400, "output_too_large"):
        create_chat(client, engine.add_script(build_text_stream(*texts)))


@pytest.mark.parametrize("ending", [[], [RESET]], ids=["close", "reset"])
def test_broken_engine_streams_fail_explicitly_and_leak_no_slot(cluster, engine, client, ending):
    script = engine.add_script([STREAM_HEAD, *map(encode_frame, map(build_text, "ab")), *ending])
    for _ in range(10):
        with expect_error(502, "attempts_exhausted"):
            create_chat(client, script)
    assert len(script.requests) == 50
    slot_count = cluster.description.nodes[0].engines[0].slots
    all_started = threading.Barrier(slot_count, timeout=30)
    head, first, *rest = build_text_stream("a")
    script = engine.add_script([head, first, all_started.wait, *rest])
    # The last slot is reserved for other tenants.
    clients = [client] * (slot_count - 1) + [cluster.create_client(tenant_index=1)]
    streams = [create_chat(each, script, stream=True) for each in clients]
    assert [join_text(stream) for stream in streams] == ["a"] * slot_count


def test_loss_before_the_first_token_is_invisible(engine, client):
    role_only = encode_frame(build_chunk_fields({"role": "assistant", "content": None}))
    script = engine.add_script([STREAM_HEAD, role_only], build_text_stream("B1 ", "B2"))
    chunks = list(create_chat(client, script, stream=True))
    assert join_text(chunks) == "B1 B2"
    assert {chunk.hearthline["attempt"] for chunk in chunks} == {2}


def test_structured_output_without_a_finish_reason_starts_again(engine, client, other_client):
    is_received = threading.Event()
    partial = [STREAM_HEAD, encode_frame(build_text('{"name":"A')), is_received.wait, STREAM_END]
    script = engine.add_script(partial, build_text_stream('{"name":', '"B"}'))
    stream = create_chat(client, script, stream=True, response_format={"type": "json_object"})
    request_id = next(stream).id
    is_received.set()
    chunks, error = read_until_error(stream)
    assert (chunks, error.code) == ([], "attempt_abandoned")
    assert json.loads(fetch_text(other_client, request_id)) == {"name": "B"}
    assert script.requests[1] == script.requests[0]


def test_background_stream_is_not_held_for_a_second(tmp_path):
    """A background request with `stream: true` is relayed at a stream's pace."""
    with (
        start_cluster(tmp_path, node_count=1, router_count=1) as cluster,
        cluster.create_client() as client,
    ):
        request = build_response_request(300, background=True, stream=True)
        events = client.responses.create(**request)
        deltas = [event.delta for event in events if event.type == "response.output_text.delta"]
    # The engine needs about 3 s, so chunks of 1 s would be at most five.
    assert len("".join(deltas).split()) == 300
    assert len(deltas) >= 8
