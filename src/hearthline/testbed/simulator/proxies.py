"""Models of the peers' policies, as `testbed.peers` configures them. No peer's code runs here.

Each proxy counts only its own connections, checks every engine's health once a second, and tries
another engine if a call fails before its first token.
"""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from http import HTTPStatus
from typing import Any

from hearthline.node.time_budget import POLL_INTERVAL_S
from hearthline.protocol.messages import StopReason
from hearthline.testbed.fake_engine.config import MODEL
from hearthline.testbed.fake_engine.prefix_cache import BYTES_PER_TOKEN
from hearthline.testbed.grouping import group_by
from hearthline.testbed.load.transport import CallRecorder
from hearthline.testbed.peers.haproxy import MAX_PREFILL_S
from hearthline.testbed.peers.power import GRACE_S, PeerEngine, compute_slot_limits
from hearthline.testbed.simulator.engine import EngineConnection, SimulatedEngine
from hearthline.testbed.simulator.home import SimulatedHome
from hearthline.testbed.simulator.http import Exchange
from hearthline.testbed.simulator.network import Channel, Fabric, Host
from hearthline.testbed.simulator.scheduler import Process, ProcessState, Program
from hearthline.testbed.workload.bodies import Request, build_body

_HEALTH_CHECK_INTERVAL_S = 1.0
_MAX_TRY_COUNT = 4


@dataclass(slots=True, eq=False)
class _Backend:
    host: Host
    engine: SimulatedEngine
    is_healthy: bool = True
    connection_count: int = 0


def _choose_least_connections(backends: Sequence[_Backend], body_bytes: int) -> _Backend:
    """sglang-router's `cache_aware` for a prefix that it has not seen. Affinity is left out."""
    return min(backends, key=lambda backend: backend.connection_count)


def _choose_weighted_least_connections(backends: Sequence[_Backend], body_bytes: int) -> _Backend:
    """HAProxy: of the classes fast enough, the lowest (connections per server + 1) / rate."""
    classes = group_by(backends, lambda backend: backend.engine.config.prefill_tokens_per_s)

    def compute_cost(rate: float) -> float:
        return (
            sum(each.connection_count for each in classes[rate]) // len(classes[rate]) + 1
        ) / rate

    rates = [rate for rate in classes if body_bytes / BYTES_PER_TOKEN / rate <= MAX_PREFILL_S]
    return _choose_least_connections(classes[min(rates or classes, key=compute_cost)], body_bytes)


PROXY_MODELS: Mapping[str, Callable[[Sequence[_Backend], int], _Backend]] = {
    "haproxy": _choose_weighted_least_connections,
    "sglang-router": _choose_least_connections,
}


class _Relay:
    """The `EngineListener` that passes one engine call on to the client."""

    def __init__(self, exchange: Exchange, *, is_streaming: bool) -> None:
        self.has_responded = False
        self.is_finished = False
        self.closed = asyncio.Event()
        self._exchange = exchange
        self._is_streaming = is_streaming
        self._text = ""

    def handle_text(self, text: str, token_count: int) -> None:
        self._text += text
        if self._is_streaming:
            self._flush_text()

    def handle_chunk(self, chunk: dict[str, Any]) -> None:
        """The simulated engine sends only text."""

    def handle_progress(self) -> None:
        """A proxy has no stall timeout."""

    def handle_finish(self, chunk: dict[str, Any], usage: dict[str, Any] | None) -> None:
        self._flush_text()
        self._exchange.write(CallRecorder.record_completion)
        self.is_finished = True

    def handle_failure(self, reason: StopReason, message: str) -> None:
        if reason is StopReason.CONTEXT_OVERFLOW:
            _write_error(self._exchange, HTTPStatus.BAD_REQUEST)
            self.has_responded = self.is_finished = True

    def handle_close(self) -> None:
        self.closed.set()

    def _flush_text(self) -> None:
        if not self.has_responded:
            self.has_responded = True
            self._exchange.write(CallRecorder.record_headers, HTTPStatus.OK.value)
        self._exchange.write(CallRecorder.record_text, self._text)
        self._text = ""


def _write_error(exchange: Exchange, status: HTTPStatus) -> None:
    exchange.write(CallRecorder.record_headers, status.value)
    exchange.write(CallRecorder.record_error, f"http_{status.value}")


class SimulatedProxy(Program):
    def __init__(
        self, fabric: Fabric, host: Host, homes: Sequence[SimulatedHome], policy: str
    ) -> None:
        self.host = host
        self._fabric = fabric
        self._homes = homes
        self._choose_backend = PROXY_MODELS[policy]
        self.start()

    def start(self) -> None:
        self.process = Process(self._fabric.scheduler, self.host.name)
        self._backends = [
            _Backend(home.host, each) for home in self._homes for each in home.engines
        ]
        self.process.runtime.rng.shuffle(self._backends)
        self.process.call_later(self.process.runtime.rng.random(), self._check_health)

    async def forward_request(self, body: bytes, exchange: Exchange, *, is_streaming: bool) -> None:
        for _ in range(_MAX_TRY_COUNT):
            if not (healthy := [backend for backend in self._backends if backend.is_healthy]):
                break
            backend, relay = (
                self._choose_backend(healthy, len(body)),
                _Relay(exchange, is_streaming=is_streaming),
            )
            await self._call_backend(backend, body, relay)
            if relay.has_responded:
                if not relay.is_finished:
                    exchange.abort()
                return
            backend.is_healthy = False
        _write_error(exchange, HTTPStatus.SERVICE_UNAVAILABLE)

    async def _call_backend(self, backend: _Backend, body: bytes, relay: _Relay) -> None:
        fabric, engine = self._fabric, backend.engine
        deliveries = (
            Channel(fabric, self.host, backend.host, engine.process).transmit,
            Channel(fabric, backend.host, self.host, self.process).transmit,
        )
        connection = EngineConnection(engine, self.process, relay, deliveries)
        connection.start(body)
        backend.connection_count += 1
        try:
            await relay.closed.wait()
        except asyncio.CancelledError:
            connection.cancel()
            raise
        finally:
            backend.connection_count -= 1

    def _check_health(self) -> None:
        for backend in self._backends:
            backend.is_healthy = (
                backend.engine.process.state is ProcessState.RUNNING
                and backend.engine.slot_limit > 0
                and not (backend.host.is_partitioned or self.host.is_partitioned)
            )
        self.process.call_later(_HEALTH_CHECK_INTERVAL_S, self._check_health)


def enforce_budget(home: SimulatedHome, harness: Process) -> None:
    """Turn the home's new budget into slot limits, as `peers.power` does for real engines."""
    gpus = [PeerEngine("", gpu.slots, gpu.idle_watts, gpu.watts_per_slot) for gpu in home.gpus]
    limits = compute_slot_limits(gpus, home.panel.budget_watts)
    noticed_at = harness.time() + harness.runtime.rng.uniform(0, POLL_INTERVAL_S)

    def apply_limit(engine: SimulatedEngine, limit: int) -> None:
        engine.slot_limit = limit
        engine.process.deliver(engine.set_slot_limit, limit)
        engine.process.deliver_at(harness.time() + GRACE_S, engine.abort_excess_runs, limit)

    for engine, limit in zip(home.engines, limits, strict=True):
        harness.deliver_at(noticed_at, apply_limit, engine, limit)


class ProxyTransport:
    """It implements `load.transport.Transport`. A proxy has no request IDs to ask for."""

    def __init__(self, fabric: Fabric, proxies: Mapping[str, SimulatedProxy]) -> None:
        self._fabric = fabric
        self._proxies = proxies

    async def submit(
        self, router_id: str, request: Request, label: str, recorder: CallRecorder
    ) -> None:
        proxy, body = self._proxies[router_id], build_body(request, MODEL, label)
        await Exchange(self._fabric, proxy, recorder).run(
            lambda exchange: proxy.forward_request(
                body, exchange, is_streaming=request.row.is_streaming
            )
        )

    async def resume(self, *arguments: object, **options: object) -> None:
        raise ConnectionError("a proxy cannot serve a request by ID")

    fetch = resume
