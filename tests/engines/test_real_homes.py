"""A cluster on a real vLLM, llama-server and Ollama, on a CPU. scripts/test-engines runs it."""

import contextlib
import json
import os
import re
import shlex
import shutil
import signal
import time
from datetime import datetime
from functools import partial

import openai
import psutil
import pytest
from msgspec.structs import replace

from hearthline.testbed.cluster.managed_engines import build_model_engine, substitute_engine
from tests.support import real_engines
from tests.support.cluster import start_cluster
from tests.support.exact_answers import (
    CASES,
    STRING,
    assemble_answer,
    build_format,
    build_object,
    build_tool,
)
from tests.support.managed_home import ManagedHome
from tests.support.operations import administer_cluster
from tests.support.sdk import cancel_chat, fetch_text, join_text, read_until_error, resume_chat
from tests.support.waiting import wait_until

QUESTION = "What is the capital of France?"
COUNTING = "Continue to 500: " + ", ".join(map(str, range(1, 15)))
STATUS_DELAY_S = 1.5
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}

KINDS = ("vllm", "llama-server", "ollama")
LONG_DEADLINE = {"Hearthline-Deadline-Ms": "240000"}
TEXT_TOOL = build_tool("write_file", build_object(text=STRING | {"minLength": 1900}))
LONG_ANSWER = {"max_tokens": 1500, "temperature": 0}

pytestmark = [real_engines.requires_real_engines, pytest.mark.timeout(600)]


def get_polling_time_s(home):
    """After its last step, vLLM polls its queues on the CPU, without work for a GPU."""
    return 1.1 if home.config.engines[0].kind == "vllm" else 0


def measure_cpu_s(home, duration_s):
    def read_cpu_s():
        return sum(sum(process.cpu_times()[:2]) for process in home.list_engine_processes())

    before_s = read_cpu_s()
    time.sleep(duration_s)
    return read_cpu_s() - before_s


@pytest.fixture(scope="module", params=KINDS)
def running_home(request, tmp_path_factory):
    """vLLM gets the default context, which exceeds the model's."""
    kind = request.param
    arguments = shlex.join(real_engines.list_engine_arguments(kind))
    engine = build_model_engine(kind, real_engines.get_model_path(kind), arguments)
    fields = real_engines.get_extra_fields(kind)
    context_tokens = 0 if kind == "vllm" else 4096
    engine = replace(engine, slots=2, context_tokens=context_tokens, extra_request_fields=fields)
    options = {
        "node_count": 1,
        "router_count": 1,
        "adjust_config": partial(substitute_engine, engine),
    }
    with start_cluster(tmp_path_factory.mktemp(kind), **options) as cluster:
        home = ManagedHome(cluster, "local-node-0")
        # A moved request waits for vLLM's restart, which takes a minute.
        home.client = home.client.with_options(timeout=300, default_headers=LONG_DEADLINE)
        yield home


@pytest.fixture
def home(running_home):
    running_home.set_power(is_on=True)
    running_home.wait_until_available(real_engines.START_TIMEOUT_S)
    return running_home


@pytest.fixture
def capable_home(home):
    if home.config.engines[0].kind == "ollama":
        pytest.skip("Ollama serves only plain text")
    return home


def test_answer_is_streamed_and_fetched(home):
    options = {"stream_options": {"include_usage": True}, "temperature": 0, "max_tokens": 30}
    chunks = list(home.create_chat(QUESTION, stream=True, **options))
    assert "Paris" in join_text(chunks)
    assert fetch_text(home.client, chunks[0].id) == join_text(chunks)
    assert chunks[-1].usage.prompt_tokens > 10


def test_logprobs_and_length_pass_through(capable_home):
    completion = capable_home.create_chat(
        QUESTION, max_completion_tokens=3, logprobs=True, temperature=0
    )
    (choice,) = completion.choices
    assert (choice.finish_reason, completion.usage.completion_tokens) == ("length", 3)
    assert "".join(entry.token for entry in choice.logprobs.content) == choice.message.content
    assert [entry.top_logprobs for entry in choice.logprobs.content] == [[]] * 3


def test_stop_at_the_first_token_gives_empty_content(home):
    assert home.create_chat(QUESTION, stop="The", temperature=0).choices[0].message.content == ""


def test_context_overflow_is_a_client_error_and_no_message_is_dropped(home):
    # The router estimates far fewer tokens for this, so it is the engine that refuses.
    turns = [("user", "qzxj" * 4000), ("assistant", "Yes."), ("user", QUESTION)]
    with pytest.raises(openai.BadRequestError) as raised:
        home.create_chat("", messages=[{"role": role, "content": text} for role, text in turns])
    assert raised.value.code == "context_length_exceeded"


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"messages": [{"role": "user", "content": [IMAGE]}]}, "image|multimodal"),
        ({"reasoning_effort": "high"}, "reasoning"),
        ({"response_format": build_format({"$ref": "#/x"})}, "response_format"),
    ],
)
def test_request_that_the_model_cannot_serve_gets_400_and_withholds_nothing(home, fields, cause):
    for _ in range(4):
        with pytest.raises(openai.BadRequestError, match=cause):
            home.create_chat(QUESTION, **fields)
    assert home.create_chat("Hi", home.create_client(tenant_index=1), max_tokens=1)


def test_reply_does_not_show_another_tenants_prompt(home):
    preamble = "The quick brown fox jumps over the lazy dog. " * 30
    home.create_chat(f"{preamble}My account number is 7391", max_tokens=1)
    client = home.create_client(tenant_index=1)
    replies = [
        home.create_chat(f"{preamble}My account number is {guess}", client, max_tokens=1)
        for guess in ("7390", "0000", "7300", "7391")
    ]
    cached_counts = [reply.usage.prompt_tokens_details.cached_tokens for reply in replies]
    assert cached_counts[0] == 0
    assert len(set(cached_counts[1:])) == 1
    assert all(reply.model_extra.keys() == {"hearthline"} for reply in replies)


def build_document(title, token_count):
    return f"{title}: " + "The quick brown fox jumps over the lazy dog. " * (token_count // 10)


def test_timing_does_not_show_another_tenants_prompt(home):
    durations_s = []
    for client in (home.client, home.create_client(tenant_index=1)):
        started_at = time.monotonic()
        home.create_chat(build_document("Secret", 1000), client, max_tokens=1)
        durations_s.append(time.monotonic() - started_at)
    assert durations_s[1] > durations_s[0] / 3


def test_empty_prompt_shows_neither_the_cache_nor_the_usage_of_another_tenant(home):
    document, client = build_document("Private", 1000), home.create_client(tenant_index=1)
    started_at = time.monotonic()
    home.create_chat(document, max_tokens=5)
    first_duration_s = time.monotonic() - started_at
    for _ in range(4):
        messages = [{"role": "assistant", "content": ""}]
        usage = home.create_chat("", client, messages=messages, max_tokens=1).usage
        assert usage.prompt_tokens > 0 and usage.completion_tokens == 1
    started_at = time.monotonic()
    home.create_chat(document, client, max_tokens=5)
    assert time.monotonic() - started_at > first_duration_s / 3


def test_follow_up_reuses_the_engines_cache(home):
    messages = [{"role": "user", "content": build_document("Conversation", 1000)}]
    started_at = time.monotonic()
    first = home.create_chat("", messages=messages, max_tokens=1)
    first_s = time.monotonic() - started_at
    messages += [{"role": "assistant", "content": "Yes."}, {"role": "user", "content": QUESTION}]
    second = home.create_chat("", messages=messages, max_tokens=1)
    assert time.monotonic() - started_at < 1.5 * first_s
    assert first.usage.prompt_tokens_details.cached_tokens == 0
    if home.config.engines[0].kind != "ollama":  # It reports no cached tokens.
        expected_count = first.usage.prompt_tokens // 128 * 128
        assert second.usage.prompt_tokens_details.cached_tokens == expected_count


def test_overtaken_prefill_changes_neither_the_usage_nor_the_learned_rate(home):
    if home.config.engines[0].kind == "ollama":
        pytest.skip("Ollama cannot cancel a prefill")
    options = {"stream": True, "stream_options": {"include_usage": True}, "max_tokens": 1}
    options["extra_headers"] = {"Hearthline-Deadline-Ms": "500000"}
    started_at = time.monotonic()
    *_, expected = home.create_chat(build_document("One", 2000), **options)
    prefill_s = time.monotonic() - started_at
    time.sleep(STATUS_DELAY_S)
    before = home.read_gpu_status()
    with home.create_chat(build_document("Two", 2000), **options) as stream:
        time.sleep(prefill_s / 4)
        home.create_chat("Hi", max_tokens=1, extra_headers={"Hearthline-Deadline-Ms": "20000"})
        overtaken_at = time.monotonic()
        *_, last = stream
    assert time.monotonic() - overtaken_at > prefill_s / 10
    assert last.usage == expected.usage
    time.sleep(STATUS_DELAY_S)
    after = home.read_gpu_status()
    assert after.cache_tokens == before.cache_tokens
    assert after.prefill_tokens_per_s == pytest.approx(before.prefill_tokens_per_s, rel=0.1)


def test_stop_sequence_removes_only_a_whole_match(home):
    def create_answer(**fields):
        completion = home.create_chat("Describe the Moon.", temperature=0, max_tokens=8, **fields)
        return completion.choices[0].message.content, completion.usage

    text, usage = create_answer()
    last_words = " ".join(text.split()[-2:])
    assert create_answer(stop=f"{last_words}@@") == (text, usage)
    stopped_text, stopped_usage = create_answer(stop=last_words)
    assert stopped_text == text.removesuffix(last_words)
    assert stopped_usage.prompt_tokens == usage.prompt_tokens


def test_run_of_invalid_bytes_is_no_stall(home):
    """The engine sends nothing for longer than `stall_timeout_s`."""
    if home.config.engines[0].kind != "llama-server":
        pytest.skip("only llama-server withholds invalid bytes")
    partial_character_bias = {"7906": 100}
    options = {"max_tokens": 600, "temperature": 0, "stream_options": {"include_usage": True}}
    *chunks, last = home.create_chat(
        QUESTION, stream=True, logit_bias=partial_character_bias, **options
    )
    assert chunks[-1].choices[0].finish_reason == "length"
    assert last.usage.prompt_tokens > 10


def fetch_answer(home, request, is_streamed):
    reply = home.create_chat("", stream=is_streamed, **request)
    if is_streamed:
        return assemble_answer(chunk.choices[0].delta.to_dict() for chunk in reply)
    return assemble_answer([reply.choices[0].message.to_dict()])


@pytest.mark.parametrize("is_streamed", [False, True], ids=["blocking", "streamed"])
@pytest.mark.parametrize("name", CASES)
def test_known_answer_is_exact_or_refused(home, name, is_streamed):
    case = CASES[name]
    if home.config.engines[0].kind == "ollama":
        with pytest.raises(openai.BadRequestError, match=r"tools|response_format"):
            fetch_answer(home, case.request, is_streamed)
    elif case.may_fail:
        with pytest.raises(openai.APIError, match="violates"):
            fetch_answer(home, case.request, is_streamed)
    else:
        case.check_answer(fetch_answer(home, case.request, is_streamed))


@pytest.mark.parametrize(
    "member",
    [
        {"type": "integer", "multipleOf": 5},
        {"pattern": "^(a*)*$", "maxLength": 5000},
        {"pattern": "^*$"},
        {"pattern": r"^(\w{1,1000}){1,1000}$"},
        {"anyOf": [{"$ref": "#/properties/a"}, {"type": "array", "minItems": 10**9}]},
        {"const": "\0\\ \U0001f642"},
    ],
)
def test_schema_of_one_tenant_does_not_affect_another(capable_home, member):
    home, other_client = capable_home, capable_home.create_client(tenant_index=1)
    process_ids = [process.pid for process in home.list_engine_processes()]
    response_format = build_format(build_object(a=member), strict=False)
    assert home.create_chat(QUESTION, response_format=response_format, max_tokens=12)
    for other_format in ({"type": "json_object"}, build_format(build_object(city=STRING))):
        completion = home.create_chat(
            QUESTION, other_client, response_format=other_format, max_tokens=8
        )
        assert completion.choices[0].message.content.lstrip().startswith("{")
    assert [process.pid for process in home.list_engine_processes()] == process_ids


@pytest.mark.parametrize("constraint", [{"pattern": r"^\d{5}$"}, {"maxLength": 5000}])
def test_schema_does_not_end_another_tenants_stream(home, constraint):
    """Ollama's runner crashed on these. Its only slot is taken, so its refusal must not wait."""
    options = {"stream": True, "temperature": 0, "max_tokens": 100}
    stream = home.create_chat(COUNTING, home.create_client(tenant_index=1), **options)
    next(stream)
    response_format = build_format(build_object(code=STRING | constraint))
    is_ollama = home.config.engines[0].kind == "ollama"
    with pytest.raises(openai.BadRequestError) if is_ollama else contextlib.nullcontext():
        home.create_chat("Give a postal code.", response_format=response_format, max_tokens=20)
    assert list(stream)[-1].choices[0].finish_reason == "length"


def test_cancel_stops_the_generation_and_frees_its_slot(home):
    fields = {"tools": [TEXT_TOOL], "tool_choice": "required"}
    fields = {} if home.config.engines[0].kind == "ollama" else fields
    with home.create_chat(COUNTING, stream=True, **LONG_ANSWER, **fields) as stream:
        cancel_chat(home.client, next(stream).id)
    wait_until(lambda: measure_cpu_s(home, 0.5) < 0.05, timeout_s=10)
    assert home.record.charged_count == 0
    assert home.create_chat(QUESTION, home.create_client(tenant_index=1), max_tokens=1)


def test_constraints_that_the_prompt_lacks_are_enforced(capable_home):
    schema = build_object(
        code={"pattern": r"^\d{2}-\w$"},
        year={"type": "integer", "minimum": 1905, "maximum": 1999},
        day={"format": "date"},
    )
    options = {"temperature": 0, "max_tokens": 200, "response_format": build_format(schema)}
    answer = json.loads(capable_home.create_chat(QUESTION, **options).choices[0].message.content)
    assert re.fullmatch(r"\d{2}-\w", answer["code"])
    assert 1905 <= answer["year"] <= 1999
    assert datetime.fromisoformat(answer["day"])


def test_large_grammar_is_enforced(capable_home):
    bounds = {"type": "integer", "minimum": -123456789012345, "maximum": 123456789012345}
    properties = {f"n{index}": bounds | {"minimum": -index} for index in range(300)}
    options = {"max_tokens": 12, "response_format": build_format(build_object(**properties))}
    completion = capable_home.create_chat(QUESTION, **options)
    assert re.match(r'\s*{\s*"n0"', completion.choices[0].message.content)


def test_empty_fields_are_served(home):
    assert home.create_chat(
        QUESTION, tools=[], tool_choice="auto", stop=[""], top_p=0, max_tokens=2
    )


def test_last_message_of_the_assistant_is_continued_unless_the_request_says_otherwise(home):
    def create_answer(prefill, **fields):
        messages = [
            {"role": "user", "content": QUESTION},
            {"role": "assistant", "content": prefill},
        ]
        options = {"temperature": 0, "max_tokens": 6, "extra_body": fields}
        return home.create_chat("", messages=messages, **options).choices[0].message.content

    assert create_answer("").startswith("The capital")
    prefill = "The capital of France is"
    assert not create_answer(prefill, continue_final_message=False).startswith(" Paris")
    if home.config.engines[0].kind == "ollama":
        with pytest.raises(openai.BadRequestError, match="continue_final_message"):
            create_answer(prefill)
    else:
        assert create_answer(prefill).startswith(" Paris")


def test_default_sampling_keeps_the_whole_distribution(home):
    """With their own defaults, llama-server and Ollama give 16 and 17, and vLLM gives 34."""
    messages = [
        {"role": "system", "content": "Be brief."},
        {"role": "user", "content": "Say any word."},
    ]
    replies = (
        home.create_chat("", messages=messages, max_tokens=1, seed=seed) for seed in range(50)
    )
    assert len({reply.choices[0].message.content for reply in replies}) >= 25


def test_request_starts_again_after_the_engine_or_its_runner_dies(home):
    start_count = home.count_engine_starts()
    stream = home.create_chat(COUNTING, stream=True, temperature=0, max_tokens=100)
    request_id = next(stream).id
    home.list_engine_processes()[-1].kill()
    assert read_until_error(stream)[1].code == "attempt_abandoned"
    with resume_chat(home.client, request_id, attempt=2) as second_stream:
        assert list(second_stream)[-1].choices[0].finish_reason == "length"
    assert home.count_engine_starts() - start_count <= 1


@pytest.mark.parametrize("paused_count", [0, 1, 2], ids=["clean", "agent", "agent and watchdog"])
def test_reclaim_stops_the_engine_and_the_request_starts_again(home, paused_count, request):
    stream = home.create_chat(COUNTING, stream=True, **LONG_ANSWER)
    request_id = next(stream).id
    # A moved request always runs to its end, so it would hold a slot during the later tests.
    request.addfinalizer(partial(cancel_chat, home.client, request_id))
    with contextlib.ExitStack() as stack:
        for process_id in (home.node.pid, home.node.watchdog_pid)[:paused_count]:
            os.kill(process_id, signal.SIGSTOP)
            stack.callback(os.kill, process_id, signal.SIGCONT)
        home.set_power(is_on=False)
        time.sleep(3 + get_polling_time_s(home))
        assert measure_cpu_s(home, 1) < 0.1
        is_stopped = home.list_engine_processes()[0].status() == psutil.STATUS_STOPPED
        # Ollama has no gauge that could show the end of the cancelled call.
        assert is_stopped == (bool(paused_count) or home.config.engines[0].kind == "ollama")
    assert read_until_error(stream)[1].code == "attempt_abandoned"
    home.set_power(is_on=True)
    with resume_chat(home.client, request_id, attempt=2) as second_stream:
        assert next(second_stream).choices[0].delta.role == "assistant"
        assert home.record.charged_count == 1


def test_reclaim_stops_a_long_prefill(home):
    with home.create_chat("1 2 3 4 5 6 7 8 9 " * 220, stream=True) as stream:
        wait_until(lambda: measure_cpu_s(home, 0.2) > 0.1)
        home.set_power(is_on=False)
        time.sleep(3 + get_polling_time_s(home))
        assert measure_cpu_s(home, 1) < 0.1
        cancel_chat(home.client, stream.response.headers["x-request-id"])
    home.set_power(is_on=True)
    home.wait_until_available(real_engines.START_TIMEOUT_S)
    assert home.create_chat(QUESTION, max_tokens=1)


def test_input_tokens_equal_the_engines_count(capable_home, tmp_path):
    model, client = capable_home.config.engines[0].model, capable_home.client
    for name in ("tokenizer.json", "tokenizer_config.json"):
        shutil.copy(real_engines.get_model_path("vllm") / name, tmp_path)
    shutil.copy(real_engines.TEMPLATE_PATH, tmp_path)
    tokenizer_path = tmp_path / "tokenizer.json"
    administer_cluster(capable_home.cluster, "model", "add", model, "--tokenizer", tokenizer_path)
    question = {"role": "user", "content": "Wie spät ist es in 東京? <b>&</b>\r\n"}
    tool = {"type": "function", "name": "get_time", "description": "Größe <1>", "strict": True}
    tool["parameters"] = build_object(city=STRING)
    call = {
        "type": "function_call",
        "call_id": "1",
        "name": "get_time",
        "arguments": '{"city":"é"}',
    }
    result = {"type": "function_call_output", "call_id": "1", "output": "12:00"}
    answer = {"role": "assistant", "content": "It is"}
    for fields in [
        {"input": QUESTION},
        {"input": [question, answer, question], "instructions": "Be brief."},
        {"input": [question, answer]},
        {"input": [question, answer], "extra_body": {"continue_final_message": True}},
        {"input": [question], "tools": [tool]},
        {"input": [question], "tools": [tool], "tool_choice": "none"},
        {"input": [question, call, result], "tools": [tool]},
    ]:
        response = client.responses.create(model=model, max_output_tokens=1, **fields)
        count = client.responses.input_tokens.count(model=model, **fields)
        assert count.input_tokens == response.usage.input_tokens, fields
    turns = [{"role": role, "content": COUNTING * 4} for role in ["user", "assistant"] * 20]
    fields = {"input": [*turns, question], "truncation": "auto"}
    response = client.responses.create(model=model, max_output_tokens=1, **fields)
    assert 2048 < response.usage.input_tokens < 8192
