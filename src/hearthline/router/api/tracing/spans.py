"""A finished call as OpenTelemetry spans. No span has a prompt, an answer or an error's message."""

import threading

import msgspec
from opentelemetry.exporter.otlp.proto.http.trace_exporter import OTLPSpanExporter
from opentelemetry.sdk.resources import Resource
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import BatchSpanProcessor
from opentelemetry.sdk.trace.sampling import ALWAYS_ON
from opentelemetry.trace import Span, SpanKind, StatusCode, set_span_in_context
from opentelemetry.trace.propagation.tracecontext import TraceContextTextMapPropagator
from opentelemetry.util.types import AttributeValue

from hearthline.journal.records import FirstTokenTiming, Outcome
from hearthline.protocol.errors import Failure
from hearthline.router.api.connection import Request
from hearthline.router.api.inputs import MAX_CLIENT_ID_BYTES
from hearthline.router.api.messages import parse_target
from hearthline.router.api.timing import PHASE_NAMES, sum_timing_ms
from hearthline.router.config import RouterConfig
from hearthline.runtime import get_release

MAX_QUEUED_SPANS = 2048
"""The limit on the spans kept while the collector is down. Beyond it, the oldest are dropped."""

_MAX_BATCH_SPANS = 64
"""The exporter's thread holds the GIL while it encodes a batch."""
_EXPORT_TIMEOUT_S = 2.0
"""The timeout of an export with its retries. A router's exit waits as long for the last one."""
_PROPAGATOR = TraceContextTextMapPropagator()


class SpanExporter:
    """Queues spans for a thread that sends them to the collector."""

    def __init__(self, config: RouterConfig) -> None:
        resource = {
            "service.name": "hearthline-router",
            "service.version": get_release(),
            "service.instance.id": config.router_id,
            "hearthline.metro": config.metro,
        }
        endpoint = config.tracing.endpoint
        exporter = OTLPSpanExporter(
            endpoint and f"{endpoint.rstrip('/')}/v1/traces", timeout=_EXPORT_TIMEOUT_S
        )
        self._provider = TracerProvider(ALWAYS_ON, Resource.create(resource), False)
        self._provider.add_span_processor(
            BatchSpanProcessor(exporter, MAX_QUEUED_SPANS, max_export_batch_size=_MAX_BATCH_SPANS)
        )
        self._tracer = self._provider.get_tracer("hearthline")

    def close(self) -> None:
        """Send the queued spans. The SDK alone would wait 30 s for a collector that hangs."""
        thread = threading.Thread(target=self._provider.shutdown, daemon=True)
        thread.start()
        thread.join(_EXPORT_TIMEOUT_S)

    def export_call(self, request: Request, start_ns: int, end_ns: int) -> None:
        handle, ending = request.handle, request.ending
        headers = {
            name.decode(): value.decode("latin-1").strip()
            for name, value in request.call.head.headers.items()
        }
        attributes = _build_call_attributes(request, headers)
        timing = None
        if isinstance(ending, Outcome):
            attributes |= _build_outcome_attributes(ending)
            # A repeat has the timing of the call that created the request.
            timing = ending.timing if handle and not handle.is_repeat else None
        if timing:
            start_ns -= timing.socket_ms * 1_000_000
            attributes["gen_ai.server.time_to_first_token"] = sum_timing_ms(timing) / 1000
        span = self._tracer.start_span(
            f"chat {handle.info.model}" if handle else "chat",
            _PROPAGATOR.extract(headers),
            SpanKind.SERVER,
            attributes,
            start_time=start_ns,
        )
        if failure := ending if isinstance(ending, Failure) else ending and ending.failure:
            span.set_attribute("error.type", failure.code)
            span.set_status(StatusCode.ERROR)
        for each in ending.abandoned_attempts if isinstance(ending, Outcome) else ():
            span.add_event(
                "attempt_abandoned",
                {"attempt": each.attempt, "node": each.node_id or "", "cause": each.cause},
                int(each.abandoned_at * 1e9),
            )
        if timing:
            self._add_phases(span, timing, start_ns, end_ns)
        span.end(end_ns)

    def _add_phases(
        self, parent: Span, timing: FirstTokenTiming, start_ns: int, end_ns: int
    ) -> None:
        """Add a span for each phase of the first token.

        The phases are durations on the owner's clock, placed one after the other.
        """
        context = set_span_in_context(parent)
        for name, duration_ms in zip(PHASE_NAMES, msgspec.structs.astuple(timing), strict=True):
            if duration_ms:
                span = self._tracer.start_span(name, context, start_time=start_ns)
                span.end(start_ns := min(end_ns, start_ns + duration_ms * 1_000_000))
        self._tracer.start_span("generation", context, start_time=start_ns).end(end_ns)


def _build_call_attributes(request: Request, headers: dict[str, str]) -> dict[str, AttributeValue]:
    attributes: dict[str, AttributeValue] = {
        "gen_ai.operation.name": "chat",
        "gen_ai.provider.name": "hearthline",
        "http.route": parse_target(request.call.head.target)[0],
        "hearthline.tenant": request.call.tenant,
    }
    if client_id := headers.get("x-client-request-id"):
        attributes["hearthline.client_request_id"] = client_id[:MAX_CLIENT_ID_BYTES]
    if handle := request.handle:
        attributes |= {
            "gen_ai.request.model": handle.info.model,
            "gen_ai.response.id": handle.info.request_id,
            "hearthline.deadline_ms": handle.info.deadline_ms,
            "hearthline.mode": handle.info.mode.name.lower(),
            "hearthline.is_repeat": handle.is_repeat,
        }
    return attributes


def _build_outcome_attributes(outcome: Outcome) -> dict[str, AttributeValue]:
    attributes: dict[str, AttributeValue] = {
        "hearthline.attempt": outcome.attempt,
        "hearthline.node": outcome.node_id or "",
    }
    if outcome.failure:
        return attributes
    usage, last_event = msgspec.json.decode(outcome.usage), outcome.events[-1]
    choices = [] if isinstance(last_event, str) else msgspec.json.decode(last_event.json)["choices"]
    return attributes | {
        "gen_ai.response.model": outcome.info.model,
        "gen_ai.response.finish_reasons": [str(each.get("finish_reason")) for each in choices],
        "gen_ai.usage.input_tokens": usage["prompt_tokens"],
        "gen_ai.usage.output_tokens": usage["completion_tokens"],
        "gen_ai.usage.cache_read.input_tokens": usage["prompt_tokens_details"]["cached_tokens"],
    }
