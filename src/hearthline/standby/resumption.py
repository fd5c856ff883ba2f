"""Continues one stream on its client's socket, from another router's replay."""

import asyncio
import contextlib
import itertools
import logging
import socket
import zlib
from collections.abc import Callable, Iterator, Mapping, Sequence
from http import HTTPStatus
from typing import TypeVar

import aiohttp
import msgspec

from hearthline.standby.table import SECRET_HEADER, Checkpoint, Peer, ResumeCall

RESUME_TIMEOUT_S = 20.0
"""The limit on the search for a replay. Until then the client gets comments.

The client then needs time to resume by itself, before its request has had no reader for 30 s.
"""

_KEEP_ALIVE_INTERVAL_S = 5.0
_FAILURE_EVENT = b"event: response.failed\n"
_CONNECT_TIMEOUT_S = 2.0
_REPLY_TIMEOUT_S = 5.0
_READ_TIMEOUT_S = 12.0
"""A router sends a comment at least every 10 s."""
_WRITE_TIMEOUT_S = 30.0
_MIN_RETRY_DELAY_S = 0.05
_MAX_RETRY_DELAY_S = 0.5
_FRAME_END = b"\n\n"
_KEY_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN)
_CUT_ERROR = {
    "code": "router_draining",
    "message": "This stream's router has stopped. Resume the stream through another router.",
    "type": "server_error",
    "param": None,
    "is_transient": True,
}

_T = TypeVar("_T")

_logger = logging.getLogger(__name__)


class _ResumeError(Exception):
    """No further call can continue the stream. `fields` are those of the client's error."""

    def __init__(self, cause: str, fields: Mapping[str, object]) -> None:
        super().__init__(cause)
        self.fields = fields


class _Error(msgspec.Struct):
    code: str
    is_transient: bool
    next_attempt: int | None = None


class _ErrorBody(msgspec.Struct):
    error: _Error


class Resumption:
    """Continues one client's stream from a replay.

    It sends nothing unless the replay begins with exactly the frames that the client has.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        list_routers: Callable[[], Sequence[tuple[str, bytes]]],
        call: ResumeCall,
        checkpoint: Checkpoint,
        peers: Sequence[Peer] = (),
    ) -> None:
        """`list_routers` returns the API address and the secret of each router of the machine.

        `peers` are other machines, which are asked after those.
        """
        self._peers = peers
        self._session = session
        self._list_routers = list_routers
        self._call = call
        self._position = checkpoint.frame_bytes, checkpoint.frame_crc
        """The length and the CRC of the frames that the client has, without comments."""
        self._may_change_attempt = call.is_fresh and not checkpoint.attempt
        self._attempt = checkpoint.attempt or call.attempt
        self._mismatch_error: Mapping[str, object] = _CUT_ERROR
        """For a replay that differs. Another attempt's does if an earlier replay had output."""
        self._has_ended = False

    async def run(self, client: socket.socket) -> None:
        """Close `client` at the stream's end, or after an error event if no replay continues it."""
        reader, writer = await asyncio.open_connection(sock=client)
        relay = asyncio.create_task(self._relay_stream(writer))
        client_input = asyncio.create_task(reader.read(1))
        tasks = [relay, client_input]
        try:
            while not any(task.done() for task in tasks):
                if not self._has_ended:
                    _write_chunk(writer, b": keep-alive" + _FRAME_END)
                await asyncio.wait(
                    tasks, timeout=_KEEP_ALIVE_INTERVAL_S, return_when=asyncio.FIRST_COMPLETED
                )
        finally:
            for task in tasks:
                task.cancel()
            await asyncio.gather(*tasks, return_exceptions=True)
            writer.close()
        if not relay.cancelled() and (error := relay.exception()):
            writer.transport.abort()
            fields = {"path": self._call.path, "error": f"{type(error).__name__}: {error}"}
            _logger.warning("stream not resumed", extra=fields)

    async def _relay_stream(self, writer: asyncio.StreamWriter) -> None:
        """Relay one replay after another, because the machine that sends one can fail too."""
        try:
            async with asyncio.timeout(RESUME_TIMEOUT_S) as timeout:
                for retry_count in itertools.count():
                    if await self._try_replay(writer, retry_count, timeout):
                        break
                    await asyncio.sleep(min(_MAX_RETRY_DELAY_S, _MIN_RETRY_DELAY_S * retry_count))
        except (_ResumeError, TimeoutError) as error:
            fields = error.fields if isinstance(error, _ResumeError) else _CUT_ERROR
            _logger.warning("stream not resumed", extra={"error": str(error) or "timeout"})
            _write_chunk(writer, self._render_error(fields))
        self._has_ended = True
        writer.write(b"0\r\n\r\n")
        writer.close()
        await asyncio.wait_for(writer.wait_closed(), _WRITE_TIMEOUT_S)

    async def _try_replay(
        self, writer: asyncio.StreamWriter, retry_count: int, timeout: asyncio.Timeout
    ) -> bool:
        """Return whether the next source has ended the stream."""
        if not (sources := self._rank_sources()):
            return False
        peer, secret = sources[retry_count % len(sources)]
        # A load balancer's own errors are not JSON.
        with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            async with asyncio.timeout(_REPLY_TIMEOUT_S):
                response = await self._send_call(peer, secret)
            async with response:
                if response.status == HTTPStatus.OK:
                    await self._relay_frames(response.content, writer, timeout)
                    return True
                # Only a router of this machine continues the stream of a revoked key.
                if secret or response.status not in _KEY_STATUSES:
                    self._handle_error(await response.read())
        return False

    async def _relay_frames(
        self, replay: aiohttp.StreamReader, writer: asyncio.StreamWriter, timeout: asyncio.Timeout
    ) -> None:
        """Relay what follows the checkpoint, and advance that. Each write restarts `timeout`.

        Only whole frames are relayed, so that another replay can continue after any write.
        """
        pending, position = bytearray(), (0, 0)
        async for data in replay.iter_any():
            pending += data
            new_frames = list[bytes]()
            for frame in _take_frames(pending):
                if frame.startswith(_FAILURE_EVENT):  # A failed response replays no text.
                    position = self._position
                if self._has_reached_checkpoint(position):
                    new_frames.append(frame)
                if not frame.startswith(b":"):
                    position = position[0] + len(frame), zlib.crc32(frame, position[1])
                if new_frames:
                    self._position = position
            if new_frames:
                _write_chunk(writer, b"".join(new_frames))
                timeout.reschedule(None)
                await _drain_writer(writer)
                timeout.reschedule(asyncio.get_running_loop().time() + RESUME_TIMEOUT_S)
        if position != self._position:
            raise _ResumeError("the replay differs from what the client has", self._mismatch_error)

    def _has_reached_checkpoint(self, position: tuple[int, int]) -> bool:
        if position[0] >= self._position[0] and position != self._position:
            raise _ResumeError("the replay differs from what the client has", self._mismatch_error)
        return position == self._position

    def _rank_sources(self) -> list[tuple[Peer, bytes | None]]:
        """Return the machine's routers with their secrets, and then the other machines."""
        routers = [(Peer(address), secret) for address, secret in self._list_routers()]
        crc = zlib.crc32(self._call.path.encode())  # Spreads the streams.
        return [*_rotate_items(routers, crc), *((p, None) for p in _rotate_items(self._peers, crc))]

    async def _send_call(self, peer: Peer, secret: bytes | None) -> aiohttp.ClientResponse:
        query = {"stream": "true", "starting_after": str(self._call.starting_after)}
        query |= {"attempt": str(self._attempt)} if self._attempt else {}
        headers = {k.decode(): value.decode("latin-1") for k, value in self._call.headers.items()}
        headers |= {SECRET_HEADER.decode(): secret.decode()} if secret else {}
        digest = peer.certificate_sha256
        return await self._session.get(
            f"{'https' if digest else 'http'}://{peer.address}{self._call.path}",
            params=query,
            headers=headers,
            allow_redirects=False,
            timeout=aiohttp.ClientTimeout(
                sock_connect=_CONNECT_TIMEOUT_S, sock_read=_READ_TIMEOUT_S
            ),
            ssl=aiohttp.Fingerprint(bytes.fromhex(digest)) if digest else True,
        )

    def _handle_error(self, body: bytes) -> None:
        error = msgspec.json.decode(body, type=_ErrorBody).error
        fields = msgspec.json.decode(body)["error"]
        if error.next_attempt and self._may_change_attempt:
            self._attempt, self._mismatch_error = error.next_attempt, fields
        elif not error.is_transient:
            raise _ResumeError(f"a router answered {error.code}", fields)

    def _render_error(self, error: Mapping[str, object]) -> bytes:
        """Return the event with which a router would end the stream, without a sequence number."""
        if not self._call.path.startswith("/v1/responses/"):
            return b"data: %b%b" % (msgspec.json.encode({"error": error}), _FRAME_END)
        fields = {name: error.get(name) for name in ("code", "message", "param")}
        event = {"type": "error", **fields, "error": error}
        return b"event: error\ndata: %b%b" % (msgspec.json.encode(event), _FRAME_END)


def _take_frames(pending: bytearray) -> Iterator[bytes]:
    while (end := pending.find(_FRAME_END)) >= 0:
        frame = bytes(pending[: end + len(_FRAME_END)])
        del pending[: len(frame)]
        yield frame


async def _drain_writer(writer: asyncio.StreamWriter) -> None:
    """Raise `ConnectionError` for a client that does not read, which no other replay can help."""
    try:
        async with asyncio.timeout(_WRITE_TIMEOUT_S):
            await writer.drain()
    except TimeoutError:
        raise ConnectionAbortedError(
            f"the client read nothing for {_WRITE_TIMEOUT_S:g} s"
        ) from None


def _rotate_items(items: Sequence[_T], offset: int) -> list[_T]:
    return [items[(offset + index) % len(items)] for index in range(len(items))]


def _write_chunk(writer: asyncio.StreamWriter, data: bytes) -> None:
    if data:
        writer.write(b"%x\r\n%b\r\n" % (len(data), data))
