"""The schema worker's limits, and a call's life while the worker has its job."""

import asyncio
import contextlib
import json
import time

import psutil
import pytest

from hearthline.node.engines.structured import adapter, filters
from hearthline.node.engines.structured.jobs import JobLimitError, run_job
from hearthline.node.engines.structured.plan import Document, ValidationJob
from hearthline.protocol.messages import StopReason
from tests.support.engine_calls import (
    TOOLS,
    build_request,
    create_engine_of_kind,
    encode_response,
    encode_stream,
    run_request,
    serve_script,
    start_call,
)
from tests.support.exact_answers import build_format, build_object

BOUNDED_FORMAT = build_format({"type": "number", "maximum": 1})


def build_exponential_schema(keyword, depth=60):
    """Each level refers to the next one twice."""
    levels = {
        str(index): {keyword: [{"$ref": f"#/$defs/{index + 1}"}] * 2} for index in range(depth)
    }
    return {"$ref": "#/$defs/0", "$defs": levels | {str(depth): {"type": "integer"}}}


def answer_with(text, reason="stop"):
    def build_response(request):
        if "messages" in request:
            return encode_response(200, b'{"tokens": [1]}')
        choices = ({"text": text}, {"text": "", "finish_reason": reason})
        return encode_stream(*({"choices": [choice]} for choice in choices))

    return build_response


async def test_slow_schema_is_refused_while_other_calls_go_on():
    slow_format = build_format(build_exponential_schema("anyOf"))
    slow_requests = []

    def record_request(request):
        slow_requests.append(request)
        return answer_with("")(request)

    slow_call = asyncio.create_task(
        run_request("vllm", record_request, response_format=slow_format)
    )
    started_at = time.process_time()
    assert (await run_request("vllm", answer_with("1"), response_format=BOUNDED_FORMAT)).finish
    assert not slow_call.done()
    reason, message = (await slow_call).failure
    assert (reason, "2 s of CPU time" in message) == (StopReason.INVALID_REQUEST, True)
    assert all("messages" in request for request in slow_requests)  # Only tokenizations.
    assert time.process_time() - started_at < 1
    assert (await run_request("vllm", answer_with("1"), response_format=BOUNDED_FORMAT)).finish


async def test_worker_has_a_memory_limit():
    job = ValidationJob([Document("a", {}, "[" + "[]," * 10_000_000 + "[]]")])
    task, sizes = asyncio.create_task(run_job(job, str)), [0]
    while not task.done():
        for child in psutil.Process().children():
            with contextlib.suppress(psutil.Error):
                if "structured.worker" in "".join(child.cmdline()):
                    sizes.append(child.memory_info().rss)
        await asyncio.sleep(0.01)
    with pytest.raises(JobLimitError):
        await task
    assert 0 < max(sizes) < 300 << 20


@pytest.mark.parametrize(
    ("text", "reason", "fields", "is_delivered"),
    [
        ("0.5", "stop", {}, True),
        ("2", "stop", {}, False),
        ("Sure", "stop", {}, False),
        ("NaN", "stop", {}, False),
        ("2.", "length", {}, True),
        ("2.5", "stop", {"stop": "5"}, True),
        ("2", "stop", {"stop": "5"}, False),
        ("2", "stop", {"response_format": build_format({"maximum": 1}, strict=False)}, True),
        ("2", "stop", {"response_format": build_format({"maximum": 1}, strict=None)}, False),
        ("Sure", "stop", {"tools": TOOLS, "tool_choice": "required"}, False),
    ],
)
async def test_complete_answer_is_validated(text, reason, fields, is_delivered):
    fields = {"response_format": BOUNDED_FORMAT} | fields
    recorder = await run_request("vllm", answer_with(text, reason), **fields)
    assert bool(recorder.finish) == is_delivered
    assert is_delivered or recorder.failure[0] is StopReason.INVALID_OUTPUT


@pytest.mark.parametrize(
    ("schema", "is_provisional"),
    [
        (build_object(a={"type": "integer", "maximum": 1}, b={"format": "date"}), False),
        (build_object(a={"type": "number", "maximum": 1}), True),
        ({"type": "array", "uniqueItems": True}, True),
    ],
)
async def test_stream_is_withheld_only_if_the_grammar_is_inexact(schema, is_provisional):
    fields = {"response_format": build_format(schema)}
    assert (await run_request("vllm", answer_with("{"), **fields)).is_provisional == is_provisional


@pytest.mark.parametrize("module", [adapter, filters], ids=["compilation", "validation"])
@pytest.mark.parametrize("waits_for_job", [False, True])
async def test_cancel_closes_the_call_without_waiting_for_the_worker(
    monkeypatch, module, waits_for_job
):
    has_job = asyncio.Event()

    async def run_endless_job(*_):
        has_job.set()
        await asyncio.Event().wait()

    async def respond(body, writer):
        writer.write(answer_with("1")(json.loads(body)))

    monkeypatch.setattr(module, "run_job", run_endless_job)
    async with serve_script(respond) as url:
        engine = create_engine_of_kind("vllm", url)
        recorder = start_call(
            engine, json.dumps(build_request(response_format=BOUNDED_FORMAT)).encode()
        )
        if waits_for_job:
            await has_job.wait()
            await asyncio.sleep(0.05)
        assert not recorder.closed.is_set()
        recorder.call.cancel()
        await asyncio.wait_for(recorder.closed.wait(), 10)
    assert (recorder.finish, recorder.failure, engine.has_prefill()) == (None, None, False)
