"""The updater's calls to one enrolment port."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator

import aiohttp
import msgspec

from hearthline.node.config import NodeConfig
from hearthline.protocol.pki.credentials import CREDENTIAL_FILE, ROUTER_HOSTNAME
from hearthline.protocol.pki.trust import TrustStore, create_https_context
from hearthline.release.artifacts import CHUNK_BYTES
from hearthline.release.messages import (
    CHECK_IN_PATH,
    CHUNKS_PATH,
    LONG_POLL_S,
    CheckIn,
    CheckInReply,
)

_TIMEOUT = aiohttp.ClientTimeout(total=300, sock_connect=10, sock_read=LONG_POLL_S + 10)
_READ_BYTES = 32 << 10
_MAX_REPLY_BYTES = 4 << 20


class CallError(Exception):
    """A router did not answer, or refused."""


class RouterClient:
    def __init__(self, config: NodeConfig, address: str) -> None:
        self._config = config
        self.address = address
        self._session: aiohttp.ClientSession | None = None

    async def check_in(self, check_in: CheckIn) -> CheckInReply:
        async with self._open_call("POST", CHECK_IN_PATH, msgspec.json.encode(check_in)) as reply:
            content = await _read_body(reply, _MAX_REPLY_BYTES, float("inf"))
            return msgspec.json.decode(content, type=CheckInReply)

    async def fetch_chunk(self, digest: str) -> bytes | None:
        """Return None if the store lacks it. The caller verifies the result."""
        async with self._open_call("GET", f"{CHUNKS_PATH}/{digest}") as reply:
            if reply.status == 404:
                return None
            return await _read_body(reply, CHUNK_BYTES, self._config.download_mbit_s * 125_000)

    async def aclose(self) -> None:
        session, self._session = self._session, None
        if session:
            await session.close()

    @contextlib.asynccontextmanager
    async def _open_call(
        self, method: str, path: str, body: bytes | None = None
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        try:
            self._session = self._session or self._create_session()
            async with self._session.request(
                method,
                f"https://{self.address}{path}",
                data=body,
                server_hostname=ROUTER_HOSTNAME,
                allow_redirects=False,
            ) as reply:
                yield reply
        except (aiohttp.ClientError, OSError, ValueError, RecursionError) as error:
            await self.aclose()  # The next call reads the credential and the trust list again.
            raise CallError(f"{self.address}: {str(error) or 'timeout'}") from error

    def _create_session(self) -> aiohttp.ClientSession:
        directory = self._config.credentials_directory
        trust = TrustStore(directory)
        context = create_https_context(trust.authority_pem, trust.is_revoked)
        context.load_cert_chain(directory / CREDENTIAL_FILE)
        host = self._config.source_host
        connector = aiohttp.TCPConnector(ssl=context, local_addr=(host, 0) if host else None)
        return aiohttp.ClientSession(connector=connector, timeout=_TIMEOUT, auto_decompress=False)


async def _read_body(reply: aiohttp.ClientResponse, max_bytes: int, bytes_per_s: float) -> bytes:
    content, started_at = bytearray(), time.monotonic()
    async for data in reply.content.iter_chunked(_READ_BYTES):
        content += data
        if len(content) > max_bytes:
            raise ValueError(f"the reply has over {max_bytes} bytes")
        if (delay_s := started_at + len(content) / bytes_per_s - time.monotonic()) > 0:
            await asyncio.sleep(delay_s)
    if reply.status != 200:
        raise ValueError(f"status {reply.status}: {content[:200].decode(errors='replace')}")
    return bytes(content)
