"""A client for the etcd members and the supervisors of a metro's journal."""

import asyncio
import contextlib
from collections.abc import Callable, Iterable, Iterator
from typing import Any, BinaryIO, Self

import aiohttp
import msgspec

from hearthline.config import ConfigError
from hearthline.protocol.link import Identity
from hearthline.protocol.pki.credentials import parse_identity
from hearthline.replica.config import ReplicaConfig, SupervisorConfig
from hearthline.replica.state import PeerReport
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import MemberStatus, commit_barrier, fetch_status
from hearthline.store.etcd.security import (
    create_client_context,
    create_grpc_context,
    list_authority_fingerprints,
)
from hearthline.store.etcd.trust import load_trust_store
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.endpoint import SupervisorEndpoint
from hearthline.store.witness.messages import SupervisorStatus

REQUEST_TIMEOUT_S = 2.0
SNAPSHOT_CONTENT_TYPE = "application/octet-stream"

_JSON_HEADERS = {"Content-Type": "application/json"}
_SLOW_REPLY_TIMEOUT_S = 0.1
_COMMAND_TIMEOUT = aiohttp.ClientTimeout(total=3600.0, connect=10.0)
"""A restore copies the whole database twice."""
_REQUEST_ERRORS = (aiohttp.ClientError, TimeoutError, msgspec.DecodeError)


class RevocationStatus(msgspec.Struct, frozen=True):
    trust_list: bytes
    is_voter: bool
    is_restarting: bool


class _Connector(aiohttp.TCPConnector):
    """Sends a request over TLS only to a server that `admit_peer` accepts at that moment."""

    admit_peer: Callable[[Identity], bool] | None = None

    def is_refused(self, peer: Identity) -> bool:
        return bool(self.admit_peer and not self.admit_peer(peer))

    async def connect(self, *arguments: Any, **options: Any) -> aiohttp.connector.Connection:
        connection = await super().connect(*arguments, **options)
        certificate = connection.transport and connection.transport.get_extra_info("peercert")
        if certificate and self.is_refused(parse_identity(certificate)):
            connection.close()
            raise aiohttp.ClientConnectionError("the server's journal credential is revoked")
        return connection


class Group:
    """Calls the etcd members and the supervisors of one journal.

    A method that can return None does so for a process that does not respond.
    """

    def __init__(self, config: SupervisorConfig) -> None:
        self.get_write_timeout_s: Callable[[], float] = lambda: REQUEST_TIMEOUT_S
        """The timeout of a call that commits. A supervisor sets one that follows the disks."""
        self._config = config
        self._ssl_context = create_client_context(config.credentials_directory)
        self._grpc_context = create_grpc_context(config.credentials_directory)
        self.ssl_contexts = [each for each in (self._ssl_context, self._grpc_context) if each]
        self.authority_fingerprints = frozenset(list_authority_fingerprints(self._ssl_context))
        self.trust = trust = load_trust_store(config.credentials_directory)
        self._endpoints = {
            replica.name: self._create_endpoint(replica.client_address)
            for replica in config.replicas
        }
        self.connector = _Connector(ssl=self._ssl_context or True)
        self.connector.admit_peer = lambda peer: not (trust and trust.is_revoked(peer))
        self._exchange_endpoints = {
            replica.name: SupervisorEndpoint(
                config.format_url(replica.supervisor_address),
                "/exchange",
                self._ssl_context,
                self.connector.is_refused,
            )
            for replica in config.replicas
        }
        self._session = aiohttp.ClientSession(
            connector=self.connector, timeout=aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_S)
        )

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        for endpoint in self._endpoints.values():
            endpoint.close()
        for exchange_endpoint in self._exchange_endpoints.values():
            exchange_endpoint.close()
        await self._session.close()

    def trust_certificate(self, certificate_pem: bytes) -> None:
        for context in self.ssl_contexts:
            context.load_verify_locations(cadata=certificate_pem.decode())

    def get_endpoint(self, name: str) -> Endpoint:
        return self._endpoints[name]

    @contextlib.contextmanager
    def redirect_endpoint(self, name: str, client_address: str) -> Iterator[None]:
        """Reach the etcd of replica `name` at `client_address` for the duration."""
        previous = self._endpoints[name]
        with contextlib.closing(self._create_endpoint(client_address)) as endpoint:
            self._endpoints[name] = endpoint
            try:
                yield
            finally:
                self._endpoints[name] = previous

    async def probe_member(self, name: str) -> MemberStatus | None:
        """Return the member's status if a write commits through it.

        The status alone proves no leader, because a deposed one still claims the role.
        """
        endpoint = self._endpoints[name]
        status = await fetch_status(endpoint)
        if not status or not status.leader or status.is_learner:
            return None
        try:
            await commit_barrier(endpoint, self.get_write_timeout_s())
        except StoreUnavailableError:
            return None
        return status

    async def probe_members(self, names: Iterable[str]) -> dict[str, MemberStatus]:
        """Return the results of `probe_member`, without waiting long after the first success."""
        tasks = {asyncio.create_task(self.probe_member(name)): name for name in names}
        try:
            for next_result in asyncio.as_completed(tasks):
                if await next_result:
                    await asyncio.wait(tasks, timeout=_SLOW_REPLY_TIMEOUT_S)
                    break
            return {
                name: status
                for task, name in tasks.items()
                if task.done() and (status := task.result())
            }
        finally:
            for task in tasks:
                task.cancel()

    async def find_leader(self, names: Iterable[str] = ()) -> tuple[str, MemberStatus] | None:
        """Return the name and status of the member that leads, and has just committed a write.

        Only the replicas `names` are asked, if any are given.
        """
        names = set(names or self._endpoints)
        while statuses := await self.probe_members(names):
            for name, status in statuses.items():
                if status.is_leader:
                    return name, status
            names -= statuses.keys()  # The leader may answer later than a follower.
        return None

    async def fetch_metrics(self, name: str, url: str | None = None) -> str:
        """Return etcd's Prometheus metrics from its client URL or `url`, or an empty string."""
        try:
            async with self._session.get(
                f"{url or self._endpoints[name].url}/metrics",
                headers={"Accept-Encoding": "identity"},
            ) as response:
                return await response.text()
        except _REQUEST_ERRORS:
            return ""

    async def fetch_supervisor_status(self, replica: ReplicaConfig) -> SupervisorStatus | None:
        try:
            async with self._session.get(self._format_url(replica, "status")) as response:
                return msgspec.json.decode(await response.read(), type=SupervisorStatus)
        except _REQUEST_ERRORS:
            return None

    async def fetch_revocation_status(self, replica: ReplicaConfig) -> RevocationStatus | None:
        try:
            async with self._session.get(self._format_url(replica, "revocations")) as response:
                return msgspec.json.decode(await response.read(), type=RevocationStatus)
        except _REQUEST_ERRORS:
            return None

    async def exchange_reports(self, replica: ReplicaConfig, own: PeerReport) -> PeerReport | None:
        endpoint, body = self._exchange_endpoints[replica.name], msgspec.json.encode(own)
        try:
            response = await endpoint.post_json(body, REQUEST_TIMEOUT_S)
            return msgspec.json.decode(response, type=PeerReport)
        except (StoreUnavailableError, msgspec.DecodeError):
            return None

    async def send_command(self, replica: ReplicaConfig, path: str, body: bytes | BinaryIO) -> str:
        """Send JSON or a snapshot, and return the response's body, or raise `ConfigError`."""
        url = self._format_url(replica, path)
        is_json = isinstance(body, bytes)
        headers = _JSON_HEADERS if is_json else {"Content-Type": SNAPSHOT_CONTENT_TYPE}
        try:
            async with self._session.post(
                url, data=body, headers=headers, timeout=_COMMAND_TIMEOUT
            ) as response:
                if not response.ok:
                    raise ConfigError(f"{replica.name}: {await response.text()}")
                return await response.text()
        except _REQUEST_ERRORS as error:
            raise ConfigError(f"{replica.name}: {url}: {str(error) or 'timeout'}") from error

    def _create_endpoint(self, client_address: str) -> Endpoint:
        url = self._config.format_url(client_address)
        return Endpoint(url, self._grpc_context, self.trust)

    def _format_url(self, replica: ReplicaConfig, path: str) -> str:
        return f"{self._config.format_url(replica.supervisor_address)}/{path}"
