"""Wraps the handlers that create requests. A router without a collector has no `Tracer`."""

import asyncio
import collections
import math
import os
import re

from hearthline.journal.records import Outcome
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.errors import INTERNAL_ERROR
from hearthline.router.api.handlers import Handler
from hearthline.router.api.response import Response
from hearthline.router.api.timing import sum_timing_ms
from hearthline.router.config import RouterConfig, TracingConfig
from hearthline.runtime import Runtime

_ENDPOINT_VARIABLES = ("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")
WINDOW_S = 10.0

_match_sampled_parent = re.compile(rb"\w{2}-\w{32}-\w{16}-\w[13579bdf]").match


class Sampler:
    """Decides after a call, when its result is known, whether to trace it.

    In each window, a tenant may have as many traces as remain free for the others.
    """

    def __init__(self, config: TracingConfig, runtime: Runtime) -> None:
        self._sample_ratio = config.sample_ratio
        self._window_trace_count = round(config.max_traces_per_s * WINDOW_S)
        self._runtime = runtime
        self._window_end_at = -math.inf
        self._free_count = 0
        self._counts_by_tenant: collections.Counter[str] = collections.Counter()

    def select_call(self, request: Request) -> bool:
        is_drawn = self._runtime.rng.random() < self._sample_ratio
        return (is_drawn or _is_notable(request)) and self.take_budget(request.call.tenant)

    def take_budget(self, tenant: str) -> bool:
        if (now := self._runtime.get_time()) >= self._window_end_at:
            self._window_end_at, self._free_count = now + WINDOW_S, self._window_trace_count
            self._counts_by_tenant.clear()
        if self._counts_by_tenant[tenant] >= self._free_count:
            return False
        self._counts_by_tenant[tenant] += 1
        self._free_count -= 1
        return True


def _is_notable(request: Request) -> bool:
    """Return whether the client asks for a trace, or an accepted request failed or was late."""
    headers, ending = request.call.head.headers, request.ending
    if b"x-client-request-id" in headers or _match_sampled_parent(headers.get(b"traceparent", b"")):
        return True
    if not isinstance(ending, Outcome):
        return ending is not None
    is_late = sum_timing_ms(ending.timing) > ending.info.deadline_ms
    return is_late or bool(ending.failure or ending.abandoned_attempts)


def has_collector(config: RouterConfig) -> bool:
    return bool(config.tracing.endpoint or any(map(os.environ.get, _ENDPOINT_VARIABLES)))


class Tracer:
    def __init__(self, config: RouterConfig, runtime: Runtime) -> None:
        # Imported here, so that other routers do not load OpenTelemetry.
        from hearthline.router.api.tracing.spans import SpanExporter

        self._exporter = SpanExporter(config)
        self._sampler = Sampler(config.tracing, runtime)
        self._get_wall_time = runtime.get_wall_time

    async def close(self) -> None:
        await asyncio.to_thread(self._exporter.close)

    def wrap_handler(self, handler: Handler) -> Handler:
        async def trace_call(request: Request) -> Response | None:
            started_at, failure = self._get_wall_time(), None
            try:
                return await handler(request)
            except RequestError as error:
                failure = error.failure
                raise
            except (asyncio.CancelledError, ConnectionError):
                failure = failures.CLIENT_GONE
                raise
            except Exception:
                failure = request.ending = INTERNAL_ERROR
                raise
            finally:
                # A refusal or a disconnect alone is not notable, so `ending` gets it afterwards.
                if self._sampler.select_call(request):
                    request.ending = request.ending or failure
                    times_ns = int(started_at * 1e9), int(self._get_wall_time() * 1e9)
                    # This runs after the response has been written.
                    loop = asyncio.get_running_loop()
                    loop.call_soon(self._exporter.export_call, request, *times_ns)

        return trace_call
