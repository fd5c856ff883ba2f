"""A cluster on a real llama-server and a real Ollama.

The tests run on a CPU. They need a 271 MB model, and `llama-server` or `ollama` on PATH
(conda-forge has both, but in one environment Ollama loads llama.cpp's library and crashes):

    python3 -m venv .tools/gguf
    .tools/gguf/bin/pip install gguf 'huggingface_hub<2' ml_dtypes safetensors
    .tools/gguf/bin/python scripts/convert-smollm .tools/smollm.gguf
    HEARTHLINE_GGUF=.tools/smollm.gguf .venv/bin/pytest tests/node/test_real_engines.py
"""

import contextlib
import json
import os
import re
import shutil
import signal
import time
from datetime import datetime
from functools import partial
from pathlib import Path

import openai
import psutil
import pytest
from msgspec.structs import replace

from hearthline.testbed.cluster.managed_engines import build_model_engine, substitute_engine
from tests.support.cluster import start_cluster
from tests.support.managed_home import ManagedHome
from tests.support.sdk import cancel_chat, fetch_text, join_text, read_until_error, resume_chat
from tests.support.waiting import wait_until

QUESTION = "What is the capital of France?"
COUNTING = "Continue to 500: " + ", ".join(map(str, range(1, 15)))
STATUS_DELAY_S = 1.5
IMAGE = {"type": "image_url", "image_url": {"url": "data:image/png;base64,AAAA"}}

pytestmark = pytest.mark.skipif(
    "HEARTHLINE_GGUF" not in os.environ, reason="HEARTHLINE_GGUF does not name a model file"
)


def build_format(schema):
    return {"type": "json_schema", "json_schema": {"name": "x", "schema": schema, "strict": True}}


LONG_ANSWER = {
    "max_tokens": 1500,
    "response_format": build_format({"type": "array", "items": {"const": 7}, "minItems": 600}),
}


def measure_cpu_s(home, duration_s):
    def read_cpu_s():
        return sum(sum(process.cpu_times()[:2]) for process in home.list_engine_processes())

    before_s = read_cpu_s()
    time.sleep(duration_s)
    return read_cpu_s() - before_s


@pytest.fixture(scope="module", params=["llama-server", "ollama"])
def running_home(request, tmp_path_factory):
    if not shutil.which(kind := request.param):
        pytest.skip(f"{kind} is not on PATH")
    model_path = Path(os.environ["HEARTHLINE_GGUF"]).absolute()
    engine = build_model_engine(kind, model_path, "-t 2" if kind == "llama-server" else "")
    fields = {"options": {"num_thread": 2}} if kind == "ollama" else {}
    engine = replace(engine, slots=2, context_tokens=4096, extra_request_fields=fields)
    options = {
        "node_count": 1,
        "router_count": 1,
        "adjust_config": partial(substitute_engine, engine),
    }
    with start_cluster(tmp_path_factory.mktemp(kind), **options) as cluster:
        yield ManagedHome(cluster, "local-node-0")


@pytest.fixture
def home(running_home):
    running_home.set_power(is_on=True)
    running_home.wait_until_available()
    return running_home


def test_answer_is_streamed_and_fetched(home):
    options = {"stream_options": {"include_usage": True}, "temperature": 0, "max_tokens": 30}
    chunks = list(home.create_chat(QUESTION, stream=True, **options))
    assert "Paris" in join_text(chunks)
    assert fetch_text(home.client, chunks[0].id) == join_text(chunks)
    assert chunks[-1].usage.prompt_tokens > 10


def test_logprobs_and_length_pass_through(home):
    completion = home.create_chat(QUESTION, max_completion_tokens=3, logprobs=True, temperature=0)
    (choice,) = completion.choices
    assert (choice.finish_reason, completion.usage.completion_tokens) == ("length", 3)
    assert "".join(entry.token for entry in choice.logprobs.content) == choice.message.content
    assert [entry.top_logprobs for entry in choice.logprobs.content] == [[]] * 3


def test_stop_at_the_first_token_gives_empty_content(home):
    assert home.create_chat(QUESTION, stop="The", temperature=0).choices[0].message.content == ""


def test_context_overflow_is_a_client_error_and_no_message_is_dropped(home):
    # The router estimates far fewer tokens for this, so it is the engine that refuses.
    turns = [("user", "qzxj" * 2000), ("assistant", "Yes."), ("user", QUESTION)]
    with pytest.raises(openai.BadRequestError) as raised:
        home.create_chat("", messages=[{"role": role, "content": text} for role, text in turns])
    assert raised.value.code == "context_length_exceeded"


@pytest.mark.parametrize(
    ("fields", "cause"),
    [
        ({"messages": [{"role": "user", "content": [IMAGE]}]}, "image"),
        ({"tools": [{"type": "function", "function": {"name": "f"}}]}, "tools"),
        ({"response_format": build_format({"$ref": "#/x"})}, "(?i)schema"),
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


def test_repeated_token_ends_in_a_completion_with_usage(home):
    options = {"temperature": 0, "response_format": build_format({"const": "0" * 40})}
    expected_usage = home.create_chat(QUESTION, max_tokens=1, **options).usage
    completion = home.create_chat(QUESTION, max_tokens=100, **options)
    is_truncated = home.config.engines[0].kind == "ollama"
    assert completion.choices[0].finish_reason == ("length" if is_truncated else "stop")
    assert completion.usage.prompt_tokens == expected_usage.prompt_tokens
    assert 30 <= completion.usage.completion_tokens <= 45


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
        assert second.usage.prompt_tokens_details.cached_tokens > 0.9 * first.usage.prompt_tokens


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


def test_schema_that_would_crash_the_engine_fails_alone(home):
    process_ids = [process.pid for process in home.list_engine_processes()]
    with pytest.raises(openai.BadRequestError, match="pattern"):
        home.create_chat(
            QUESTION, response_format=build_format({"type": "string", "pattern": "^*$"})
        )
    assert home.create_chat(QUESTION, max_tokens=1)
    assert [process.pid for process in home.list_engine_processes()] == process_ids


def test_request_starts_again_after_the_engine_or_its_runner_dies(home):
    start_count = home.count_engine_starts()
    schema = {"type": "array", "items": {"const": 7}, "minItems": 30, "maxItems": 30}
    stream = home.create_chat(COUNTING, stream=True, response_format=build_format(schema))
    request_id = next(stream).id
    home.list_engine_processes()[-1].kill()
    assert read_until_error(stream)[1].code == "attempt_abandoned"
    with resume_chat(home.client, request_id, attempt=2) as second_stream:
        assert json.loads(join_text(list(second_stream))) == [7] * 30
    assert home.count_engine_starts() - start_count <= 1


def test_json_mode_and_ordinary_schemas_are_enforced(home):
    options = {"temperature": 0, "max_tokens": 200}
    prompt = "What is 2 plus 3? Reply in JSON."
    completion = home.create_chat(prompt, response_format={"type": "json_object"}, **options)
    assert isinstance(json.loads(completion.choices[0].message.content), dict)
    properties = {
        "code": {"type": "string", "pattern": r"^\d{2}-\w$"},
        "city": {"type": "string", "maxLength": 5000},
        "year": {"type": "integer", "minimum": 1905, "maximum": 1999},
    }
    schema = {"properties": properties, "required": list(properties)}
    completion = home.create_chat(QUESTION, response_format=build_format(schema), **options)
    answer = json.loads(completion.choices[0].message.content)
    assert re.fullmatch(properties["code"]["pattern"], answer["code"])
    assert 1905 <= answer["year"] <= 1999


def test_grammar_that_is_much_larger_than_its_schema_is_enforced(home):
    bounds = {"type": "integer", "minimum": -123456789012345, "maximum": 123456789012345}
    properties = {f"n{index}": bounds for index in range(40)}
    response_format = build_format({"properties": properties, "required": list(properties)})
    options = {"temperature": 0, "max_tokens": 10}
    completion = home.create_chat(QUESTION, response_format=response_format, **options)
    assert re.match(r'\s*{\s*"n', completion.choices[0].message.content)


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


@pytest.mark.parametrize("paused_count", [0, 1, 2], ids=["clean", "agent", "agent and watchdog"])
def test_reclaim_stops_the_engine_and_the_request_starts_again(home, paused_count):
    stream = home.create_chat(COUNTING, stream=True, **LONG_ANSWER)
    request_id = next(stream).id
    with contextlib.ExitStack() as stack:
        for process_id in (home.node.pid, home.node.watchdog_pid)[:paused_count]:
            os.kill(process_id, signal.SIGSTOP)
            stack.callback(os.kill, process_id, signal.SIGCONT)
        home.set_power(is_on=False)
        time.sleep(3)
        assert measure_cpu_s(home, 1) < 0.1
        is_stopped = home.list_engine_processes()[0].status() == psutil.STATUS_STOPPED
        # Ollama has no gauge that could show the end of the cancelled call.
        assert is_stopped == (bool(paused_count) or home.config.engines[0].kind == "ollama")
    assert read_until_error(stream)[1].code == "attempt_abandoned"
    home.set_power(is_on=True)
    with resume_chat(home.client, request_id, attempt=2) as second_stream:
        assert next(second_stream).choices[0].delta.role == "assistant"
        assert home.record.charged_count == 1
    cancel_chat(home.client, request_id)


def test_reclaim_stops_a_long_prefill(home):
    with home.create_chat("1 2 3 4 5 6 7 8 9 " * 220, stream=True) as stream:
        wait_until(lambda: measure_cpu_s(home, 0.2) > 0.1)
        home.set_power(is_on=False)
        time.sleep(3)
        assert measure_cpu_s(home, 1) < 0.1
        cancel_chat(home.client, stream.response.headers["x-request-id"])
    home.set_power(is_on=True)
    home.wait_until_available()
    assert home.create_chat(QUESTION, max_tokens=1)


def test_empty_prefill_changes_no_answer_and_is_no_prompt(home):
    if home.config.engines[0].kind == "ollama":
        pytest.skip("Ollama always adds the generation prompt")
    question, prefill = {"role": "user", "content": QUESTION}, {"role": "assistant", "content": ""}
    expected, completion = (
        home.create_chat("", messages=messages, temperature=0, max_tokens=3)
        for messages in ([question], [question, prefill])
    )
    assert completion.choices[0].message == expected.choices[0].message
    assert home.create_chat("", messages=[prefill], max_tokens=3).usage.prompt_tokens


def test_formats_and_merged_patterns_are_enforced(home):
    def create_answer(prompt, schema):
        options = {"temperature": 0, "max_tokens": 60, "response_format": build_format(schema)}
        return json.loads(home.create_chat(prompt, **options).choices[0].message.content)

    for name in ("date", "date-time"):
        schema = {"properties": {"date": {"format": name}}, "required": ["date"]}
        answer = create_answer('Repeat: {"date": "2023-02-29T10:00:00Z"}', schema)
        assert datetime.fromisoformat(answer["date"])
    members = [
        {"properties": {"city": {}}, "additionalProperties": False},
        {"additionalProperties": {"pattern": r"^\d\d$"}},
    ]
    answer = create_answer(QUESTION, {"allOf": members, "required": ["city"]})
    assert answer["city"].isdecimal()
    schema = {"properties": {"a": {"format": "email", "pattern": "^Paris$"}}, "required": ["a"]}
    with pytest.raises(openai.BadRequestError, match="violates `format`"):
        create_answer(QUESTION, schema)


def test_schema_with_a_property_named_ref_is_served_unless_it_is_strict(home):
    response_format = build_format({"properties": {"$ref": {"type": "string"}}})
    with pytest.raises(openai.BadRequestError, match="cannot have the name"):
        home.create_chat(QUESTION, response_format=response_format)
    del response_format["json_schema"]["strict"]
    assert home.create_chat(QUESTION, response_format=response_format, max_tokens=3)


def test_run_of_invalid_bytes_is_no_stall(home):
    """The engine sends nothing for longer than `stall_timeout_s`."""
    if home.config.engines[0].kind == "ollama":
        pytest.skip("Ollama has no `logit_bias`")
    partial_character_bias = {"7906": 100}
    options = {"max_tokens": 600, "temperature": 0, "stream_options": {"include_usage": True}}
    *chunks, last = home.create_chat(
        QUESTION, stream=True, logit_bias=partial_character_bias, **options
    )
    assert chunks[-1].choices[0].finish_reason == "length"
    assert last.usage.prompt_tokens > 10


def test_answer_does_not_pass_through_an_alternative_that_the_grammar_has_not_followed(home):
    def create_answer(*alternatives):
        schema = {"properties": {"value": {"anyOf": alternatives}}, "required": ["value"]}
        options = {"temperature": 0, "max_tokens": 60, "response_format": build_format(schema)}
        completion = home.create_chat('Repeat: {"value": ["Paris", "Paris"]}', **options)
        return json.loads(completion.choices[0].message.content)["value"]

    counts = {"type": "array", "minItems": 2, "maxItems": 2}
    digits = counts | {"items": {"pattern": r"^\d$"}}
    cities = counts | {"items": {"const": "Paris"}, "uniqueItems": True}
    with pytest.raises(openai.BadRequestError, match="violates `anyOf`"):
        create_answer(cities, digits)
    with pytest.raises(openai.BadRequestError, match="has not enforced it"):
        create_answer(cities, counts | {"items": {"pattern": "^[A-Za-z]{1,2}[A-Z][a-z]{1,3}$"}})
    letters = {"type": "array", "minItems": 3, "maxItems": 3, "items": {"pattern": "^[a-z]$"}}
    answer = create_answer(letters | {"maxProperties": 1}, digits)
    assert re.fullmatch(r"[a-z]{3}|\d\d", "".join(answer))


@pytest.mark.parametrize("field_count", [8, 70])
def test_format_with_many_integers_is_served(home, field_count):
    properties = {f"a{index}": {"type": "integer"} for index in range(field_count)}
    response_format = build_format({"properties": properties, "required": list(properties)})
    completion = home.create_chat(
        QUESTION, temperature=0, max_tokens=12, response_format=response_format
    )
    assert '"a0"' in completion.choices[0].message.content
