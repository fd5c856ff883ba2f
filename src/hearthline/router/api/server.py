"""The public port: the protocol factory for its listener, and the timeouts of its connections."""

import asyncio
import resource
import ssl
from collections.abc import Iterable
from typing import cast

from hearthline.budget import SharedBudget
from hearthline.router.api.accounts import Accounts
from hearthline.router.api.application import Application
from hearthline.router.api.connection import ClientConnection
from hearthline.router.api.connection_limit import ConnectionLimit
from hearthline.router.api.gate import Gate
from hearthline.router.api.standby import StandbyClient
from hearthline.router.api.stream_results import StreamResults
from hearthline.router.catalogue import Catalogue
from hearthline.router.requests.interfaces import RequestService
from hearthline.runtime import Runtime

SWEEP_INTERVAL_S = 1.0

_SHUTDOWN_TIMEOUT_S = 1.5


class ApiServer:
    def __init__(
        self,
        service: RequestService,
        catalogue: Catalogue,
        runtime: Runtime,
        max_connection_count: int,
        memory: SharedBudget,
        standby: StandbyClient | None = None,
        stream_results: StreamResults | None = None,
    ) -> None:
        # Homes and the journal need descriptors too.
        descriptor_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
        self._limit = ConnectionLimit(min(max_connection_count, descriptor_limit // 2))
        self.ssl_context: ssl.SSLContext | None = None
        """The TLS context. A replacement applies to the connections accepted from then on."""
        self.accounts = Accounts(runtime, memory)
        self.gate = Gate(service, runtime, self.accounts)
        self.gate.standby = standby
        self.gate.stream_results = stream_results or self.gate.stream_results
        self.application = Application(self.gate, catalogue, runtime)
        self.trace_creations = self.application.trace_creations

    async def start(self) -> None:
        self._sweep_connections()

    def announce_exit(self) -> None:
        """From now on, a stream that the router's stop would cut is left to the standby."""
        if self.gate.standby:
            self.gate.standby.announce_exit()

    async def stop(self) -> None:
        """Give the running handlers `_SHUTDOWN_TIMEOUT_S` to finish, and close each connection."""
        self._sweep_timer.cancel()
        if tasks := [connection.task for connection in self.list_connections() if connection.task]:
            await asyncio.wait(tasks, timeout=_SHUTDOWN_TIMEOUT_S)
        for connection in self.list_connections():
            connection.close()
        self.application.close()

    def set_cors_origins(self, origins: Iterable[str]) -> None:
        self.gate.cors_origins = frozenset(origins)

    def close_idle_connections(self) -> bool:
        """Make keep-alive clients reconnect. Return whether any call is still in progress."""
        now = self.gate.get_time()
        return sum(connection.close_if_idle(now) for connection in self.list_connections()) > 0

    def create_connection(self) -> ClientConnection:
        return ClientConnection(
            self.gate, self._limit, self.application.serve_request, self.ssl_context
        )

    def list_connections(self) -> list[ClientConnection]:
        return cast(list[ClientConnection], list(self._limit.connections))

    def _sweep_connections(self) -> None:
        loop, now = asyncio.get_running_loop(), self.gate.get_time()
        self._sweep_timer = loop.call_later(SWEEP_INTERVAL_S, self._sweep_connections)
        if self.gate.standby:
            self.gate.standby.maintain_connection()
        for connection in self.list_connections():
            if connection.timeout_at <= now:
                connection.handle_timeout()
