"""The stock SDK against healthy clusters of real processes."""

import uuid
from concurrent.futures import ThreadPoolExecutor

import openai
import pytest

from hearthline.router.api.inputs import MAX_BODY_BYTES
from tests.support.sdk import (
    assert_single_run,
    build_chat_request,
    build_response_request,
    cancel_chat,
    expect_error,
    fetch_text,
    join_text,
    read_until_error,
    resume_chat,
)
from tests.support.waiting import wait_until

ENDLESS_TOKEN_COUNT = 10_000


def count_engine_starts(cluster):
    nodes = cluster.description.nodes
    return sum(stats["started"] for node in nodes for stats in cluster.read_engine_stats(node))


def create_key_header():
    return {"Idempotency-Key": uuid.uuid4().hex}


def test_fake_engine_accepts_tools_with_a_response_format(client):
    tools = [{"type": "function", "function": {"name": "f"}}]
    request = build_chat_request(3, tools=tools, response_format={"type": "json_object"})
    assert_single_run(client.chat.completions.create(**request).choices[0].message.content, 3)


def test_streamed_text_is_fetched_by_id_through_another_router(client, other_client):
    request = build_chat_request(20, stream=True, stream_options={"include_usage": True})
    stream = client.chat.completions.create(**request)
    chunks = list(stream)
    request_id = stream.response.headers["x-request-id"]
    assert_single_run(join_text(chunks), 20)
    assert {chunk.id for chunk in chunks} == {request_id}
    assert [chunk.hearthline for chunk in chunks] == [
        {"attempt": 1, "sequence": sequence} for sequence in range(len(chunks))
    ]
    assert int(stream.response.headers["hearthline-deadline-ms"]) == 800
    completion = other_client.chat.completions.retrieve(request_id)
    assert completion.choices[0].message.content == join_text(chunks)
    assert completion.usage == chunks[-1].usage
    assert list(resume_chat(other_client, request_id)) == chunks
    last_sequence = len(chunks) - 1
    assert not list(resume_chat(other_client, request_id, starting_after=last_sequence))


def test_non_streaming_completion_equals_every_fetch(client, other_client):
    response = client.chat.completions.with_raw_response.create(**build_chat_request())
    request_id = response.headers["x-request-id"]
    assert_single_run(response.parse().choices[0].message.content, 8)
    for reader in (client, other_client):
        fetched = reader.chat.completions.with_raw_response.retrieve(request_id)
        assert fetched.content == response.content


def test_chat_stream_helper_builds_the_completion(client):
    with client.chat.completions.stream(**build_chat_request()) as stream:
        completion = stream.get_final_completion()
    assert completion.choices[0].message.role == "assistant"
    assert completion.choices[0].message.content == fetch_text(client, completion.id)


def test_output_is_capped_only_by_max_tokens(client):
    choice = client.chat.completions.create(**build_chat_request(max_tokens=3)).choices[0]
    assert_single_run(choice.message.content, 3)
    assert choice.finish_reason == "length"


def test_models_are_listed(cluster, client):
    assert [model.id for model in client.models.list()] == [cluster.description.model]
    assert client.models.retrieve(cluster.description.model).object == "model"


def test_live_stream_resumes_through_another_router(client, other_client):
    with client.chat.completions.create(**build_chat_request(60, stream=True)) as stream:
        head = [next(stream), next(stream)]
    tail = list(resume_chat(other_client, head[0].id, attempt=1, starting_after=1))
    assert_single_run(join_text(head + tail), 60)


def test_cancel_through_another_router_is_the_final_outcome(cluster, client, other_client):
    stream = client.chat.completions.create(**build_chat_request(ENDLESS_TOKEN_COUNT, stream=True))
    request_id = next(stream).id
    for wait_s in (0, 0.1):
        with expect_error(409, "request_pending"):
            other_client.chat.completions.retrieve(request_id, extra_query={"wait": wait_s})
    assert cancel_chat(other_client, request_id)["status"] == "cancelled"
    _, stream_error = read_until_error(stream)
    assert stream_error.code == "request_cancelled"
    for read in (fetch_text, resume_chat):
        with expect_error(409, "request_cancelled") as raised:
            read(other_client, request_id)
        assert raised.value.body == stream_error.body
        assert raised.value.response.headers["x-should-retry"] == "false"
    wait_until(lambda: not cluster.find_active_nodes())


def test_cancel_leaves_a_completion_unchanged(client, other_client):
    completion = client.chat.completions.create(**build_chat_request())
    assert cancel_chat(other_client, completion.id)["status"] == "completed"
    assert client.chat.completions.retrieve(completion.id) == completion


@pytest.mark.parametrize("token_count", [1, ENDLESS_TOKEN_COUNT], ids=["finished", "running"])
def test_deleted_request_is_gone_on_every_router(client, other_client, token_count):
    with client.chat.completions.create(**build_chat_request(token_count, stream=True)) as stream:
        request_id = next(stream).id
    assert other_client.chat.completions.delete(request_id).deleted
    for reader in (client, other_client):
        for read in (fetch_text, resume_chat):
            with expect_error(410, "request_deleted"):
                read(reader, request_id)


def test_client_that_leaves_without_an_id_frees_the_engine(cluster, client):
    with pytest.raises(openai.APITimeoutError):
        client.chat.completions.create(**build_chat_request(ENDLESS_TOKEN_COUNT), timeout=0.5)
    # Well below the 30 s for which a request outlives a client that has its ID.
    wait_until(lambda: not cluster.find_active_nodes(), timeout_s=15)


def test_concurrent_repeats_of_a_key_run_once(cluster, client, other_client):
    request = build_chat_request(30, extra_headers=create_key_header())
    start_count = count_engine_starts(cluster)
    with ThreadPoolExecutor() as pool:
        completions = list(
            pool.map(lambda sdk: sdk.chat.completions.create(**request), [client, other_client] * 2)
        )
    completions.append(other_client.chat.completions.create(**request))
    assert all(completion == completions[0] for completion in completions)
    assert count_engine_starts(cluster) == start_count + 1
    with expect_error(422, "idempotency_key_reused"):
        other_client.chat.completions.create(**request, seed=1)


def test_repeated_streaming_call_replays_the_first_stream(client, other_client):
    request = build_chat_request(30, stream=True, extra_headers=create_key_header())
    first = client.chat.completions.create(**request)
    assert list(other_client.chat.completions.create(**request)) == list(first)


def test_tenants_share_neither_requests_nor_keys(cluster, client):
    request = build_chat_request(extra_headers=create_key_header())
    completion = client.chat.completions.create(**request)
    with cluster.create_client(router_index=1, tenant_index=1) as other_tenant:
        for call in (
            fetch_text,
            resume_chat,
            cancel_chat,
            lambda sdk, request_id: sdk.chat.completions.delete(request_id),
            lambda sdk, request_id: sdk.responses.retrieve(request_id),
        ):
            for request_id in (completion.id, "req_unknown"):
                with expect_error(404, "request_not_found"):
                    call(other_tenant, request_id)
        assert other_tenant.chat.completions.create(**request).id != completion.id
    assert client.chat.completions.retrieve(completion.id) == completion


def test_bad_requests_are_refused_without_an_id_or_an_engine_call(cluster, client):
    def build_prompt(byte_count):
        return build_chat_request(messages=[{"role": "user", "content": "x " * (byte_count // 2)}])

    start_count = count_engine_starts(cluster)
    for sdk, request, status, code in [
        (client.with_options(api_key="wrong"), build_chat_request(), 401, "invalid_api_key"),
        (client, build_chat_request(model="other"), 404, "model_not_found"),
        (client, build_chat_request(n=2), 400, "unsupported_parameter"),
        (client, build_prompt(500_000), 400, "context_length_exceeded"),
        (client, build_prompt(MAX_BODY_BYTES), 413, "request_too_large"),
    ]:
        with expect_error(status, code) as raised:
            sdk.chat.completions.create(**request)
        assert raised.value.request_id is None
    with expect_error(400, "invalid_json"):
        client.post("/chat/completions", cast_to=object, content=b'{"model":')
    assert count_engine_starts(cluster) == start_count


def test_deadline_that_no_gpu_can_meet_gets_a_busy_reply(client):
    messages = [{"role": "user", "content": "x" * 20_000}]
    request = build_chat_request(messages=messages, extra_headers={"Hearthline-Deadline-Ms": "50"})
    with expect_error(429, "fleet_busy") as raised:
        client.chat.completions.create(**request, stream=True)
    assert raised.value.request_id is None
    assert int(raised.value.response.headers["retry-after-ms"]) > 0


def test_follow_up_turn_reuses_the_cached_prefix(client):
    for _ in range(4):  # Without affinity, every second turn would hit.
        messages = [{"role": "user", "content": uuid.uuid4().hex * 100}]
        first = client.chat.completions.create(**build_chat_request(messages=messages))
        messages += [first.choices[0].message.to_dict(), {"role": "user", "content": "Go on."}]
        second = client.chat.completions.create(**build_chat_request(messages=messages))
        assert second.usage.prompt_tokens_details.cached_tokens >= 0.9 * first.usage.prompt_tokens


def test_response_is_created_retrieved_and_deleted(client, other_client):
    response = client.responses.create(**build_response_request(instructions="Be brief."))
    assert_single_run(response.output_text, 8)
    assert other_client.responses.retrieve(response.id) == response
    other_client.responses.delete(response.id)
    with expect_error(410, "request_deleted"):
        client.responses.retrieve(response.id)


def test_responses_stream_helper_resumes_through_another_router(client, other_client):
    with client.responses.stream(**build_response_request(60)) as stream:
        head = [next(stream) for _ in range(5)]
    cursor = {"response_id": head[0].response.id, "starting_after": head[-1].sequence_number}
    with other_client.responses.stream(**cursor) as stream:
        events = [*head, *stream]
        response = stream.get_final_response()
    assert [event.sequence_number for event in events] == list(range(len(events)))
    deltas = [event.delta for event in events if event.type == "response.output_text.delta"]
    assert "".join(deltas) == response.output_text
    assert_single_run(response.output_text, 60)


def test_background_response_is_polled_to_completion(client, other_client):
    created = client.responses.create(**build_response_request(30, background=True))
    assert (created.status, created.output) == ("in_progress", [])
    wait_until(lambda: other_client.responses.retrieve(created.id).status == "completed")
    assert_single_run(client.responses.retrieve(created.id).output_text, 30)


def test_repeated_background_call_returns_the_current_state(client, other_client):
    request = build_response_request(background=True, extra_headers=create_key_header())
    response_id = client.responses.create(**request).id
    wait_until(lambda: client.responses.retrieve(response_id).status == "completed")
    assert other_client.responses.create(**request) == client.responses.retrieve(response_id)


def test_background_response_is_cancelled(client, other_client):
    request = build_response_request(ENDLESS_TOKEN_COUNT, background=True)
    response_id = client.responses.create(**request).id
    stream = client.responses.retrieve(response_id, stream=True)
    assert other_client.responses.cancel(response_id).status == "cancelled"
    events, error = read_until_error(stream)
    assert (events[-1].type, error.code) == ("response.failed", "request_cancelled")
    retrieved = client.responses.retrieve(response_id)
    assert (retrieved.status, retrieved.output) == ("cancelled", [])


@pytest.mark.parametrize("temperatures", [(1, 1.0), (1.0, 1)])
def test_repeat_may_write_a_number_in_another_form(client, temperatures):
    request = build_chat_request(3, extra_headers=create_key_header())
    first, repeat = (client.chat.completions.create(**request, temperature=t) for t in temperatures)
    assert first == repeat


def test_router_writes_nothing_to_its_credentials_directory(cluster, client):
    """That directory may be read-only, and `witness_directory` is unset."""
    model = cluster.description.model
    response = client.responses.create(model=model, input="text", max_output_tokens=16)
    client.responses.delete(response.id)
    for router in cluster.description.routers:
        paths = (cluster.state_directory / router.id / "credentials").iterdir()
        assert {path.name for path in paths} == {"authority.pem", "credential.pem"}
