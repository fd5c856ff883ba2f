"""Continues one stream on its client's socket, from another router's replay."""

import asyncio
import contextlib
import logging
import socket
import zlib
from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from http import HTTPStatus
from typing import TypeVar

import aiohttp
import msgspec

from hearthline.standby.table import SECRET_HEADER, Checkpoint, Peer, ResumeCall

RESUME_TIMEOUT_S = 30.0
"""The limit on the search for a replay. Until then the client gets comments."""

_KEEP_ALIVE_INTERVAL_S = 5.0
_REPLY_TIMEOUT_S = 5.0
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

    def __init__(self, cause: str, fields: Mapping[str, object] = _CUT_ERROR) -> None:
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
        self._checkpoint = checkpoint
        self._attempt = checkpoint.attempt or call.attempt
        self._is_relaying = False

    async def run(self, client: socket.socket) -> None:
        """Close `client` at the stream's end, or after an error event if no replay continues it."""
        reader, writer = await asyncio.open_connection(sock=client)
        relay = asyncio.create_task(self._relay_stream(writer))
        client_input = asyncio.create_task(reader.read(1))
        tasks = [relay, client_input]
        try:
            while not any(task.done() for task in tasks):
                if not self._is_relaying:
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
        """Relay the replay to the client.

        The socket of the replay is held too, so this one outlasts a second router's death.
        """
        async with contextlib.AsyncExitStack() as stack:
            try:
                async with asyncio.timeout(RESUME_TIMEOUT_S):
                    response, pending = await self._open_replay(stack)
            except (_ResumeError, TimeoutError) as error:
                fields = error.fields if isinstance(error, _ResumeError) else _CUT_ERROR
                _logger.warning("stream not resumed", extra={"error": str(error) or "timeout"})
                self._is_relaying = True
                _write_chunk(writer, self._render_error(fields))
            else:
                self._is_relaying = True
                _write_chunk(writer, pending)
                async for data in response.content.iter_any():
                    _write_chunk(writer, data)
                    await asyncio.wait_for(writer.drain(), _WRITE_TIMEOUT_S)
            writer.write(b"0\r\n\r\n")
            writer.close()
            await asyncio.wait_for(writer.wait_closed(), _WRITE_TIMEOUT_S)

    async def _open_replay(
        self, stack: contextlib.AsyncExitStack
    ) -> tuple[aiohttp.ClientResponse, bytes]:
        """Return a replay that has passed the checkpoint, and what has been read beyond that."""
        retry_count = 0
        while True:
            if sources := self._rank_sources():
                peer, secret = sources[retry_count % len(sources)]
                # A load balancer's own errors are not JSON.
                with contextlib.suppress(aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
                    async with asyncio.timeout(_REPLY_TIMEOUT_S):
                        response = await self._send_call(peer, secret)
                    await stack.enter_async_context(response)
                    if response.status == HTTPStatus.OK:
                        return response, await self._skip_sent_frames(response.content.iter_any())
                    # Only a router of this machine continues the stream of a revoked key.
                    if secret or response.status not in _KEY_STATUSES:
                        self._handle_error(await response.read())
                await stack.aclose()
            await asyncio.sleep(min(_MAX_RETRY_DELAY_S, _MIN_RETRY_DELAY_S * retry_count))
            retry_count += 1

    def _rank_sources(self) -> list[tuple[Peer, bytes | None]]:
        """Return the machine's routers with their secrets, and then the other machines."""
        routers = [(Peer(address), secret) for address, secret in self._list_routers()]
        crc = self._checkpoint.frame_crc  # Spreads the streams.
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
            ssl=aiohttp.Fingerprint(bytes.fromhex(digest)) if digest else True,
        )

    def _handle_error(self, body: bytes) -> None:
        error = msgspec.json.decode(body, type=_ErrorBody).error
        if error.next_attempt and self._call.is_fresh and not self._checkpoint.attempt:
            self._attempt = error.next_attempt
        elif not error.is_transient:
            raise _ResumeError(
                f"a router answered {error.code}", msgspec.json.decode(body)["error"]
            )

    def _render_error(self, error: Mapping[str, object]) -> bytes:
        """Return the event with which a router would end the stream, without a sequence number."""
        if not self._call.path.startswith("/v1/responses/"):
            return b"data: %b%b" % (msgspec.json.encode({"error": error}), _FRAME_END)
        fields = {name: error.get(name) for name in ("code", "message", "param")}
        event = {"type": "error", **fields, "error": error}
        return b"event: error\ndata: %b%b" % (msgspec.json.encode(event), _FRAME_END)

    async def _skip_sent_frames(self, replay: AsyncIterator[bytes]) -> bytes:
        pending, byte_count, crc = bytearray(), 0, 0
        while byte_count < self._checkpoint.frame_bytes:
            if (end := pending.find(_FRAME_END)) < 0:
                if (data := await anext(replay, None)) is None:
                    break
                pending += data
                continue
            frame = pending[: end + len(_FRAME_END)]
            del pending[: len(frame)]
            if not frame.startswith(b":"):
                byte_count, crc = byte_count + len(frame), zlib.crc32(frame, crc)
        if (byte_count, crc) != (self._checkpoint.frame_bytes, self._checkpoint.frame_crc):
            raise _ResumeError("the replay differs from what the client has")
        return bytes(pending)


def _rotate_items(items: Sequence[_T], offset: int) -> list[_T]:
    return [items[(offset + index) % len(items)] for index in range(len(items))]


def _write_chunk(writer: asyncio.StreamWriter, data: bytes) -> None:
    if data:
        writer.write(b"%x\r\n%b\r\n" % (len(data), data))
