"""The health check of an engine, which also reads its kind, model, slots and context."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable

from hearthline.node.config import EngineConfig
from hearthline.node.engine_record import WAITING_FOR_POWER, EngineRecord, Phase, encode_error
from hearthline.node.engines.adapters import create_adapter, detect_adapter
from hearthline.node.engines.generic import QUERY_TIMEOUT_S, EngineLimits
from hearthline.node.engines.ollama.adapter import OllamaAdapter
from hearthline.node.http import HttpPoller, fetch_body
from hearthline.node.interfaces import HealthHandler
from hearthline.protocol.capabilities import Capability
from hearthline.runtime import Runtime

_HEALTHY_INTERVAL_S = 1.0
_UNHEALTHY_INTERVAL_S = 0.25
_LOAD_RETRY_INTERVAL_S = 5.0
_FAST_CHECK_S = 0.01
_logger = logging.getLogger(__name__)


class HealthMonitor:
    """Polls one engine's health, and inspects its kind and limits before it is offered."""

    def __init__(self, config: EngineConfig, record: EngineRecord, runtime: Runtime) -> None:
        self.adapter = create_adapter(config)
        self.capabilities: frozenset[Capability] | None = None
        """The engine's capabilities at its last inspection. None before the first."""
        self.hides_prefills = True
        """Like the adapter's, but also true without a working gauge."""
        self.has_step_counter = False
        slots, context_tokens = self.adapter.configured_limits
        self.offered_limits = EngineLimits(
            record.slots or slots, record.context_tokens or context_tokens
        )
        """What the agent tells the routers. The engine is unhealthy while its own differ."""
        self.has_other_limits = asyncio.Event()
        self.has_power: Callable[[], bool] = lambda: True
        """Returns whether the lease covers this GPU at work, and the home is not paused."""
        self.has_watchdog = True
        self._config = config
        self._record = record
        self._runtime = runtime
        self._handle_health: HealthHandler = lambda _: None
        self._is_healthy = False
        self._next_load_at = 0.0
        self._is_polling = self._has_fast_check = False
        self._is_check_requested = asyncio.Event()
        self._callbacks: list[Callable[[], None]] = []
        """One for each hold that began during the check, which `QUERY_TIMEOUT_S` bounds."""

    async def watch_health(self, handle_health: HealthHandler) -> None:
        self._handle_health = handle_health
        while True:
            try:
                process_id = self._record.process_id
                await self._inspect_engine()
                with contextlib.closing(HttpPoller(self.adapter.health_url)) as poller:
                    self._is_polling = True
                    while self._is_healthy and self._record.process_id == process_id:
                        await self._run_next_check(poller)
            except (OSError, ValueError) as error:
                self.report_error(error)
            self._is_polling = False
            self._run_callbacks()
            await asyncio.sleep(self._runtime.add_jitter(_UNHEALTHY_INTERVAL_S))

    def defer_until_checked(self, callback: Callable[[], None]) -> bool:
        """Return False if the check is always slow, as on a server that generates a token in it."""
        if not (self._is_polling and self._has_fast_check):
            return False
        self._callbacks.append(callback)
        self._is_check_requested.set()
        return True

    async def has_crashed(self) -> bool:
        """Return whether the engine is gone or reports its death, without the watchdog's doing."""
        try:
            self.adapter.check_health(await fetch_body(self.adapter.health_url, QUERY_TIMEOUT_S))
        except (OSError, ValueError) as error:
            self.report_error(error)
            return self._record.phase == Phase.RUNNING and not isinstance(error, TimeoutError)
        return False

    def report_error(self, error: Exception) -> None:
        """Withhold the engine until it passes a whole inspection again."""
        record, url = self._record, self._config.url
        cause = str(error) or f"no answer within {QUERY_TIMEOUT_S:g} s"
        message = encode_error(f"the health check of {url} fails: {cause}")
        if message != record.health_error:
            _logger.warning("the engine's health check failed", extra={"url": url, "error": cause})
        record.health_error = message
        record.unhealthy_since = record.unhealthy_since or self._runtime.get_time()
        self._is_healthy = False
        self._handle_health(False)

    async def _run_next_check(self, poller: HttpPoller) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(self._runtime.add_jitter(_HEALTHY_INTERVAL_S)):
                await self._is_check_requested.wait()
        self.adapter.check_health(await self._time_check(poller.fetch_body(QUERY_TIMEOUT_S)))
        self._run_callbacks()

    async def _time_check(self, request: Awaitable[bytes]) -> bytes:
        started_at = self._runtime.get_time()
        body = await request
        self._has_fast_check |= self._runtime.get_time() - started_at < _FAST_CHECK_S
        return body

    def _run_callbacks(self) -> None:
        self._is_check_requested.clear()
        callbacks, self._callbacks = self._callbacks, []
        for callback in callbacks:
            callback()

    async def _inspect_engine(self) -> None:
        """Mark the engine as healthy, or raise `OSError` or `ValueError` with the cause."""
        record, adapter = self._record, await detect_adapter(self._config)
        if type(adapter) is not type(self.adapter):
            self.adapter = adapter
        record.is_ollama = isinstance(adapter, OllamaAdapter)
        if not (self.has_watchdog or await self.adapter.is_simulated()):
            raise ValueError(
                '`watchdog` is "off", so nothing could stop this real engine in a power cut; '
                "remove that key, and set `pid_path` or `model_path`"
            )
        await self._require_model()
        record.is_load_requested, record.loaded_at = False, self._runtime.get_time()
        record.slots, record.context_tokens = limits = await self.adapter.fetch_limits()
        if limits != self.offered_limits:
            self.has_other_limits.set()
            raise ValueError(f"the agent has yet to announce {limits}")
        self.capabilities = self.adapter.capabilities
        self.hides_prefills = self.adapter.hides_prefills or not await self._has_gauge()
        self.has_step_counter = await self._has_step_counter()
        record.health_error, record.unhealthy_since = b"", 0.0
        record.ready_at = self._runtime.get_time()
        self._is_healthy = True
        self._handle_health(True)

    async def _require_model(self) -> None:
        adapter = self.adapter
        self._has_fast_check = False
        body = await self._time_check(fetch_body(adapter.health_url, QUERY_TIMEOUT_S))
        try:
            adapter.check_health(body)
        except ValueError as error:
            # No model is loading. `is_load_requested` covers the load below.
            self._record.loaded_at = self._runtime.get_time()
            await asyncio.sleep(self._next_load_at - self._runtime.get_time())
            if self._config.is_managed:
                adapter.check_import(self._record.process_id)
            await adapter.fetch_limits()
            if not self.has_power():
                raise ValueError(f"{error}: {WAITING_FOR_POWER}") from error
            self._next_load_at = self._runtime.get_time() + _LOAD_RETRY_INTERVAL_S
            self._record.is_load_requested = True
            try:
                await adapter.load_model()
            except ValueError:  # Only the engine's own answer shows that a load has ended.
                self._record.is_load_requested = False
                raise

    async def _has_gauge(self) -> bool:
        if gauge := self.adapter.gauge:
            with contextlib.suppress(OSError, ValueError):
                await gauge.fetch_count(QUERY_TIMEOUT_S)
                return True
        return False

    async def _has_step_counter(self) -> bool:
        try:
            await self.adapter.fetch_step_count(QUERY_TIMEOUT_S)
        except ValueError:
            return False
        except OSError:
            return self.has_step_counter
        return True
