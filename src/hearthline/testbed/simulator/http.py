"""An HTTP call from a client to a simulated server, without the bytes."""

import asyncio
import math
from collections.abc import Callable, Coroutine
from typing import Any, Protocol, TypeAlias

from hearthline.testbed.load.transport import CallRecorder, UnreachableError
from hearthline.testbed.simulator.cpu import MESSAGE_COST_S
from hearthline.testbed.simulator.network import Channel, Fabric, Host
from hearthline.testbed.simulator.scheduler import Process

_REFUSAL_DELAY_S = 0.001
_UNREAD_CLOSE_DELAY_S = 0.25
"""A server that has not read a close within this time has stalled, and asks its kernel."""

Handler: TypeAlias = Callable[["Exchange"], Coroutine[Any, Any, None]]


class Server(Protocol):
    host: Host
    process: Process


class Exchange:
    """One request and its response. A client that leaves cancels the server's handler."""

    def __init__(self, fabric: Fabric, server: Server, recorder: CallRecorder) -> None:
        client = fabric.scheduler.main_process
        client_host = Host("client", server.host.metro)
        self._server = server.process
        self._recorder = recorder
        self._scheduler = fabric.scheduler
        self.charge_time = server.process.charge_time
        self._closed_at = math.inf
        self._request_channel = Channel(fabric, client_host, server.host, server.process)
        self._response_channel = Channel(fabric, server.host, client_host, client)
        self._is_complete: asyncio.Future[bool] = client.create_future()
        self._task: asyncio.Task[None] | None = None

    @property
    def has_unread_close(self) -> bool:
        return self._scheduler.now > self._closed_at + _UNREAD_CLOSE_DELAY_S

    async def run(self, handler: Handler) -> None:
        """Run `handler` in the server, and wait for the end of its response.

        The client calls this.
        """
        if self._server.has_exited:
            await asyncio.sleep(_REFUSAL_DELAY_S)
            raise UnreachableError(f"{self._server.name} refused the connection")
        self._server.exit_callbacks[self.abort] = None
        self._request_channel.transmit(0, self._start_handler, handler)
        try:
            is_complete = await self._is_complete
        except asyncio.CancelledError:
            self._closed_at = self._scheduler.now
            self._request_channel.transmit(0, self._cancel_handler)
            raise
        finally:
            del self._server.exit_callbacks[self.abort]
        if not is_complete:
            raise ConnectionResetError(f"{self._server.name} cut the response")

    def write(self, record: Callable[..., None], *args: Any) -> None:
        """Have the client call `record(recorder, *args)`. The server calls this."""
        self._response_channel.transmit(0, self._receive, record, args)

    def abort(self) -> None:
        self._response_channel.transmit(0, self._finish, False)

    def _start_handler(self, handler: Handler) -> None:
        self.charge_time(MESSAGE_COST_S)
        self._task = self._server.start_task(handler(self))
        self._task.add_done_callback(self._end_response)

    def _end_response(self, task: asyncio.Task[None]) -> None:
        self._task = None
        self._response_channel.transmit(0, self._finish, True)

    def _cancel_handler(self) -> None:
        if self._task:
            self._task.cancel()

    def _receive(self, record: Callable[..., None], args: tuple[Any, ...]) -> None:
        if not self._is_complete.done():
            record(self._recorder, *args)

    def _finish(self, is_complete: bool) -> None:
        if not self._is_complete.done():
            self._is_complete.set_result(is_complete)
