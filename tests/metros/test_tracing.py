"""An entry's routers export spans to a collector on loopback."""

import http.server
import re
import secrets
import threading

import openai
import pytest
from msgspec.structs import replace
from opentelemetry.proto.collector.trace.v1.trace_service_pb2 import ExportTraceServiceRequest

from hearthline.router.api.tracing.tracer import WINDOW_S, Sampler
from hearthline.router.config import RouterConfig, TracingConfig
from hearthline.runtime import Runtime
from hearthline.testbed.scenario import Metro
from tests.support.cluster import override_config, start_cluster
from tests.support.operations import TWO_METROS
from tests.support.sdk import build_chat_request, build_response_request, cancel_chat
from tests.support.waiting import wait_until

PARENT_ID = "00f067aa0ba902b7"
PHASE_NAMES = ["socket", "placement", "network", "home", "journal"]


class CollectorHandler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        assert self.path == "/v1/traces"
        body = self.rfile.read(int(self.headers["Content-Length"]))
        for resource in ExportTraceServiceRequest.FromString(body).resource_spans:
            self.server.spans += [span for scope in resource.scope_spans for span in scope.spans]
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def collector():
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), CollectorHandler) as server:
        server.spans = []
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield server
        server.shutdown()


@pytest.fixture(scope="module")
def client(collector, tmp_path_factory):
    metros = (Metro(name="entry", nodes=0, routers=1), replace(TWO_METROS.metros[0], routers=1))
    scenario = replace(TWO_METROS, metros=metros, forwarding=True)
    tracing = TracingConfig(f"http://127.0.0.1:{collector.server_port}", 0, 10)
    with (
        start_cluster(
            tmp_path_factory.mktemp("tracing"),
            scenario=scenario,
            adjust_config=override_config(RouterConfig, tracing=tracing),
        ) as cluster,
        cluster.create_client() as client,
    ):
        wait_until(lambda: client.models.list().data)
        yield client


def get_attributes(span):
    return {
        each.key: getattr(each.value, each.value.WhichOneof("value")) for each in span.attributes
    }


def wait_for_span(collector, name, value):
    def find_span():
        return next((s for s in collector.spans if get_attributes(s).get(name) == value), None)

    return wait_until(find_span)


def test_sampled_parent_failure_and_client_id_each_give_a_trace(client, collector):
    def build_parent(trace_id, flags):
        return {"traceparent": f"00-{trace_id}-{PARENT_ID}-{flags}"}

    create_chat, trace_id = client.chat.completions.create, secrets.token_hex(16)
    unsampled = create_chat(**build_chat_request(2), extra_headers=build_parent(trace_id, "00"))
    options = {"stream": True, "stream_options": {"include_usage": True}}
    request = build_chat_request(20) | {"messages": [{"role": "user", "content": "private-text"}]}
    *_, last = create_chat(**request, **options, extra_headers=build_parent(trace_id, "01"))
    with create_chat(**build_chat_request(2000), stream=True) as stream:
        cancel_chat(client, cancelled_id := next(stream).id)
        with pytest.raises(openai.APIError):
            list(stream)
    headers = {"X-Client-Request-Id": "order 17", "traceparent": "00-invalid"}
    with pytest.raises(openai.NotFoundError) as refusal:
        create_chat(**build_chat_request(2) | {"model": "absent"}, extra_headers=headers)

    refused = wait_for_span(collector, "hearthline.client_request_id", "order 17")
    assert refusal.value.response.headers["x-client-request-id"] == "order 17"
    assert get_attributes(refused)["error.type"] == "model_not_found"
    cancelled = wait_for_span(collector, "gen_ai.response.id", cancelled_id)
    assert get_attributes(cancelled)["error.type"] == "request_cancelled"
    span = wait_for_span(collector, "gen_ai.response.id", last.id)
    assert (span.trace_id.hex(), span.parent_span_id.hex()) == (trace_id, PARENT_ID)
    attributes = get_attributes(span)
    assert span.name == f"chat {last.model}"
    assert attributes["gen_ai.usage.input_tokens"] == last.usage.prompt_tokens
    assert attributes["gen_ai.usage.output_tokens"] == 20
    assert attributes["hearthline.node"].startswith("east")
    durations_ms = {
        f"{each.name}_ms": round((each.end_time_unix_nano - each.start_time_unix_nano) / 1e6)
        for each in collector.spans
        if each.parent_span_id == span.span_id
    }
    assert durations_ms.pop("generation_ms") > 0
    assert durations_ms == {name: ms for name, ms in last.hearthline_timing.items() if ms}
    exported = b"".join(each.SerializeToString() for each in collector.spans)
    assert b"private-text" not in exported
    assert unsampled.id.encode() not in exported


def test_every_form_of_an_answer_has_the_same_timing(client):
    *_, last = client.responses.create(**build_response_request(), stream=True)
    assert list(last.hearthline_timing) == [f"{name}_ms" for name in PHASE_NAMES]
    assert last.hearthline_timing["home_ms"] > 0
    header = client.responses.with_raw_response.retrieve(last.response.id).headers["server-timing"]
    parts = {f"{name}_ms": int(ms) for name, ms in re.findall(r"(\w+);dur=(\d+)", header)}
    assert parts == last.hearthline_timing
    *_, replayed = client.responses.retrieve(last.response.id, stream=True)
    assert replayed == last
    blocking = client.chat.completions.with_raw_response.create(**build_chat_request(2))
    assert re.findall(r"(\w+);dur=", blocking.headers["server-timing"]) == PHASE_NAMES


def test_long_client_id_is_refused(client):
    with pytest.raises(openai.BadRequestError, match="X-Client-Request-Id"):
        client.chat.completions.create(
            **build_chat_request(2), extra_headers={"X-Client-Request-Id": "x" * 513}
        )


def test_tenants_cannot_exceed_the_budget_or_take_all_of_it():
    now = 0.0
    sampler = Sampler(TracingConfig(max_traces_per_s=4), Runtime(lambda: now))
    for _ in range(2):
        assert sum(sampler.take_budget("heavy") for _ in range(1000)) == 2 * WINDOW_S
        assert sum(sampler.take_budget(f"light-{index}") for index in range(1000)) == 2 * WINDOW_S
        now += WINDOW_S
