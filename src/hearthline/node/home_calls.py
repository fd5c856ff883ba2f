"""The agent's end of the calls in `protocol.home_calls`."""

import asyncio
import contextlib
import itertools

import msgspec

from hearthline.node.config import NodeConfig
from hearthline.node.logs import LogBuffer
from hearthline.protocol.files import write_private_file
from hearthline.protocol.home_calls import READ_EARNINGS, READ_LOGS, LogQuery
from hearthline.protocol.link import Link
from hearthline.protocol.peer_messages import Call, Reply
from hearthline.runtime import Runtime

EARNINGS_FILE = "earnings.msgpack"
EARNINGS_REQUEST_FILE = "earnings-request"
"""`node earnings` creates it. The agent deletes it once it has asked the routers."""

_CHECK_INTERVAL_S = 1.0
_CALL_TIMEOUT_S = 4.0
_MAX_ASKED_ROUTERS = 2
_MAX_LOG_READS = 4


class HomeCalls:
    def __init__(self, config: NodeConfig, logs: LogBuffer, runtime: Runtime) -> None:
        self._config = config
        self._logs = logs
        self._runtime = runtime
        self._links: dict[Link, None] = {}
        """The links to the routers of the home's own metro that accept calls."""
        self._handles = itertools.count(1)
        self._replies: dict[int, asyncio.Future[bytes | None]] = {}
        self._log_read_count = 0

    def add_link(self, link: Link) -> None:
        if link.peer.metro == self._config.metro:
            self._links[link] = None

    def remove_link(self, link: Link) -> None:
        self._links.pop(link, None)

    def handle_message(self, link: Link, message: Call | Reply) -> None:
        if isinstance(message, Reply):
            if link in self._links and (future := self._replies.pop(message.handle, None)):
                future.set_result(message.payload)
        elif (
            message.method == READ_LOGS
            and link in self._links
            and self._log_read_count < _MAX_LOG_READS
        ):
            query = msgspec.msgpack.decode(message.payload, type=LogQuery)
            self._log_read_count += 1
            self._runtime.spawn_task(self._send_logs(link, message.handle, query))
        else:
            link.send(Reply(message.handle))

    async def serve_earnings_requests(self) -> None:
        directory = self._config.state_directory
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_S)
            with contextlib.suppress(OSError):  # The disk may be full.
                if (directory / EARNINGS_REQUEST_FILE).exists():
                    try:
                        if content := await self._fetch_earnings():
                            path = directory / EARNINGS_FILE
                            await asyncio.to_thread(write_private_file, path, content)
                    finally:
                        (directory / EARNINGS_REQUEST_FILE).unlink()

    async def _fetch_earnings(self) -> bytes | None:
        links = self._runtime.rng.sample(list(self._links), len(self._links))
        for link in links[:_MAX_ASKED_ROUTERS]:
            handle = next(self._handles)
            future = self._replies[handle] = asyncio.Future()
            link.send(Call(handle, READ_EARNINGS, b""))
            await asyncio.wait([future], timeout=_CALL_TIMEOUT_S)
            self._replies.pop(handle, None)
            if future.done() and future.result():
                return future.result()
        return None

    async def _send_logs(self, link: Link, handle: int, query: LogQuery) -> None:
        try:
            link.send(Reply(handle, msgspec.msgpack.encode(await self._logs.read_page(query))))
        finally:
            self._log_read_count -= 1
