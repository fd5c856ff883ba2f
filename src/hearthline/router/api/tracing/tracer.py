"""Wraps the handlers that create requests. A router without a collector has no `Tracer`."""

import asyncio
import os

from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.api.connection import Request
from hearthline.router.api.endpoints import Handler
from hearthline.router.api.errors import INTERNAL_ERROR
from hearthline.router.api.response import Response
from hearthline.router.api.tracing.sampling import Sampler
from hearthline.router.config import RouterConfig
from hearthline.runtime import Runtime

_ENDPOINT_VARIABLES = ("OTEL_EXPORTER_OTLP_ENDPOINT", "OTEL_EXPORTER_OTLP_TRACES_ENDPOINT")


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
