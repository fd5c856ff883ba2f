"""A client for the other parts of a metro's journal: etcd members, supervisors and routers."""

import asyncio
import enum
from collections.abc import AsyncIterator, Sequence
from typing import Self, TypeVar

import aiohttp
import msgspec

from hearthline.journal.etcd.endpoint import Endpoint
from hearthline.journal.etcd.maintenance import MemberStatus, fetch_status
from hearthline.journal.etcd.security import create_client_context
from hearthline.journal.etcd.watermark import WATERMARK_PATH, CommitWatermark
from hearthline.journal.supervisor.config import ReplicaConfig, SupervisorConfig
from hearthline.journal.supervisor.decisions import DiskReport, Member
from hearthline.journal.supervisor.manifest import Manifest

_T = TypeVar("_T")
_REQUEST_TIMEOUT = aiohttp.ClientTimeout(total=10.0, connect=1.0)
_STATUS_TIMEOUT = aiohttp.ClientTimeout(total=2.0)
_WATERMARK_TIMEOUT = aiohttp.ClientTimeout(total=5.0, connect=2.0)
"""A router answers after its unfinished commits time out, which can take 1 s for each queue."""
_DOWNLOAD_TIMEOUT = aiohttp.ClientTimeout(connect=1.0, sock_read=5.0)
_DOWNLOAD_BUFFER_BYTES = 4 << 20
_COMMAND_TIMEOUT = aiohttp.ClientTimeout(total=30.0)
"""Unlike a poll, a command is not repeated, and a bootstrap must reach every supervisor."""


class Phase(enum.StrEnum):
    WAITING = "waiting"
    STARTING = "starting"
    LEARNER = "learner"
    VOTER = "voter"


class SupervisorStatus(msgspec.Struct, frozen=True):
    name: str
    phase: Phase
    reason: str
    etcd_pid: int | None
    is_empty: bool


class _PeerMember(Member, frozen=True):
    """The peer port spells the ID differently from the client port."""

    member_id: int = msgspec.field(name="id")


class Group:
    """Each `fetch` method returns None for a part that does not respond."""

    def __init__(self, config: SupervisorConfig) -> None:
        self._config = config
        ssl_context = create_client_context(config.credentials_directory)
        self._endpoints = {
            replica.name: Endpoint(config.format_url(replica.client_address), ssl_context)
            for replica in config.replicas
        }
        connector = aiohttp.TCPConnector(ssl=ssl_context or True, force_close=True, limit=0)
        self._session = aiohttp.ClientSession(connector=connector, timeout=_REQUEST_TIMEOUT)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for endpoint in self._endpoints.values():
            endpoint.close()
        await self._session.close()

    def get_endpoint(self, name: str) -> Endpoint:
        return self._endpoints[name]

    async def find_leader(self) -> tuple[str, MemberStatus] | None:
        """Return the name and status of the first member to report that it leads."""
        tasks = {
            asyncio.create_task(fetch_status(endpoint)): name
            for name, endpoint in self._endpoints.items()
        }
        try:
            while tasks:
                done, _ = await asyncio.wait(tasks, return_when="FIRST_COMPLETED")
                for task in done:
                    name = tasks.pop(task)
                    if (status := task.result()) and status.is_leader:
                        return name, status
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def fetch_supervisor_status(self, replica: ReplicaConfig) -> SupervisorStatus | None:
        url = self._format_supervisor_url(replica, "status")
        return await self._fetch_json(url, SupervisorStatus, _STATUS_TIMEOUT)

    async def fetch_disk_report(
        self, replica: ReplicaConfig, marker: bytes = b""
    ) -> DiskReport | None:
        # Reading a log can take seconds, so the short status call finds a paused supervisor first.
        if not await self.fetch_supervisor_status(replica):
            return None
        url = self._format_supervisor_url(replica, f"disk?marker={marker.hex()}")
        return await self._fetch_json(url, DiskReport, _REQUEST_TIMEOUT)

    async def fetch_members(self, name: str) -> Sequence[Member] | None:
        """Return the membership that replica `name` has applied. This needs no leader."""
        url = f"{self._config.format_url(self._config.get_replica(name).peer_address)}/members"
        return await self._fetch_json(url, list[_PeerMember], _STATUS_TIMEOUT)

    async def fetch_manifest(self, name: str, marker: bytes) -> Manifest | None:
        url = self._format_supervisor_url(
            self._config.get_replica(name), f"files?marker={marker.hex()}"
        )
        return await self._fetch_json(url, Manifest, _REQUEST_TIMEOUT)

    async def stream_file(self, name: str, path: str, size_bytes: int) -> AsyncIterator[bytes]:
        """Yield the first `size_bytes` of a file in the manifest of `name`, or raise `OSError`."""
        url = self._format_supervisor_url(self._config.get_replica(name), f"files/{path}")
        try:
            async with self._session.get(
                url,
                headers={"Range": f"bytes=0-{size_bytes - 1}"},
                timeout=_DOWNLOAD_TIMEOUT,
                raise_for_status=True,
                read_bufsize=_DOWNLOAD_BUFFER_BYTES,
            ) as response:
                if response.content_length != size_bytes:
                    raise OSError(f"{url}: {response.content_length} bytes, expected {size_bytes}")
                async for chunk in response.content.iter_any():
                    yield chunk
        except aiohttp.ClientError as error:
            raise OSError(f"{url}: {error}") from error

    async def fetch_watermark(self) -> CommitWatermark | None:
        """Return the latest commit that any router saw, if every router reports one."""
        responses = await asyncio.gather(
            *(
                self._fetch_json(url + WATERMARK_PATH, CommitWatermark, _WATERMARK_TIMEOUT)
                for url in self._config.router_admin_urls
            )
        )
        if not all(responses):
            return None
        return max(filter(None, responses), key=lambda item: item.revision, default=None)

    async def send_command(self, replica: ReplicaConfig, path: str, body: object) -> str | None:
        """Return why the supervisor did not accept the command, or None if it did."""
        url = self._format_supervisor_url(replica, path)
        try:
            async with self._session.post(url, json=body, timeout=_COMMAND_TIMEOUT) as response:
                return None if response.ok else f"{replica.name}: {await response.text()}"
        except (aiohttp.ClientError, TimeoutError) as error:
            return f"{replica.name}: {url}: {str(error) or 'timeout'}"

    def _format_supervisor_url(self, replica: ReplicaConfig, path: str) -> str:
        return f"{self._config.format_url(replica.supervisor_address)}/{path}"

    async def _fetch_json(
        self, url: str, response_type: type[_T], timeout: aiohttp.ClientTimeout
    ) -> _T | None:
        try:
            async with self._session.get(url, timeout=timeout, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=response_type)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError):
            return None
