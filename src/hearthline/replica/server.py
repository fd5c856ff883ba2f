"""A replica process: the supervisor and its HTTP endpoint for peers, routers and operators."""

import asyncio
import contextlib
import math
import signal
from collections.abc import AsyncIterator
from functools import partial

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from msgspec.structs import replace

from hearthline.config import ConfigError
from hearthline.process import watch_stop_signals
from hearthline.protocol.addresses import split_address
from hearthline.protocol.pki.credentials import create_server_context, parse_identity
from hearthline.replica import rules
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.consistency import fetch_digest, fetch_file_digest
from hearthline.replica.credentials import check_journal_credentials, replace_expired_credential
from hearthline.replica.disk import ReplicaDisk
from hearthline.replica.group import SNAPSHOT_CONTENT_TYPE, Group
from hearthline.replica.log_progress import read_log_end
from hearthline.replica.programs import check_etcd_version, find_tool
from hearthline.replica.replica import Replica
from hearthline.replica.state import PeerEpoch, PeerReport
from hearthline.replica.supervisor import Supervisor
from hearthline.store.interface import StoreUnavailableError
from hearthline.store.witness.messages import (
    TICK_INTERVAL_S,
    WITNESS_PATH,
    Phase,
    WitnessRequest,
    WitnessResponse,
)

_MAX_JSON_BYTES = 256 << 10
_SNAPSHOT_CHUNK_BYTES = 1 << 20
_SHUTDOWN_TIMEOUT_S = 0.1
_ROUTER_PATHS = ("/status", WITNESS_PATH)
"""The other routes replace the journal, or reveal the secret of its peer port."""


async def serve_replica(config: SupervisorConfig) -> bool:
    """Return True after SIGTERM, or False if a signal from elsewhere has ended etcd."""
    await check_etcd_version(config.etcd_command, has_tls=bool(config.credentials_directory))
    if config.other_replicas:
        find_tool("etcdctl", config.etcd_command)
    if config.credentials_directory:
        check_journal_credentials(config.credentials_directory)
    disk, addresses = ReplicaDisk(config.data_directory), config.own_replica
    async with contextlib.AsyncExitStack() as stack:
        stack.enter_context(disk.hold_lock())
        replica = Replica(config, disk, await stack.enter_async_context(Group(config)))
        supervisor = Supervisor(replica)
        serve_address = partial(_serve_endpoint, config, _Endpoints(replica, supervisor))
        try:
            await stack.enter_async_context(serve_address(addresses.supervisor_address))
        except OSError as error:
            message = f"supervisor_address {addresses.supervisor_address}: {error}"
            raise ConfigError(message) from error
        tasks = [
            asyncio.create_task(supervisor.run(partial(serve_address, addresses.client_address))),
            *(
                asyncio.create_task(replica.exchange.run_exchanges(replica.group, other))
                for other in config.other_replicas
            ),
        ]
        tasks.append(asyncio.create_task(_wait_for_planned_stop(replica)))
        if replica.revocations:
            tasks.append(asyncio.create_task(replica.revocations.follow_lists()))
        if directory := config.credentials_directory:
            renewal = replace_expired_credential(directory, replica.group.ssl_contexts)
            tasks.append(asyncio.create_task(renewal))
        stack.push_async_callback(asyncio.wait, tasks)
        for task in tasks:
            stack.callback(task.cancel)
        done, _ = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
        done.pop().result()
    return replica.is_stopping


async def _wait_for_planned_stop(replica: Replica) -> None:
    await watch_stop_signals([signal.SIGTERM]).get()
    await wait_until_redundant(replica)


class _Endpoints:
    def __init__(self, replica: Replica, supervisor: Supervisor) -> None:
        self._replica = replica
        self._exchange = replica.exchange
        self._supervisor = supervisor

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/status", self._send_status),
            web.get("/revocations", self._send_revocations),
            web.post("/exchange", self._exchange_reports),
            web.post(WITNESS_PATH, self._exchange_histories),
            web.post("/digest", self._send_digest),
            web.post("/file-digest", self._send_file_digest),
            web.post("/log-end", self._send_log_end),
            web.post("/bootstrap", self._run_bootstrap),
            web.post("/force-recovery", self._run_forced_recovery),
            web.post("/restore", self._run_restore),
        ]

    @web.middleware
    async def check_credential(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        if revocations := self._replica.revocations:
            certificate = request.get_extra_info("peercert")
            if not certificate or revocations.trust.is_revoked(peer := parse_identity(certificate)):
                raise web.HTTPForbidden(text="the journal credential is revoked")
            has_host = len(certificate.get("subjectAltName", ())) > 1
            if request.path not in _ROUTER_PATHS and not (
                has_host and self._replica.admit_peer(peer)
            ):
                raise web.HTTPForbidden(text="expected a replica's credential, got a router's")
        return await handler(request)

    async def _send_revocations(self, _: web.Request) -> web.Response:
        revocations, is_voter = self._replica.revocations, self._replica.phase is Phase.VOTER
        return _create_response(revocations and revocations.get_status(is_voter))

    async def _send_status(self, _: web.Request) -> web.Response:
        return _create_response(self._replica.get_status())

    async def _exchange_reports(self, request: web.Request) -> web.Response:
        report = msgspec.json.decode(await request.read(), type=PeerReport)
        await self._exchange.receive_report(report)
        return _create_response(self._exchange.build_own_report())

    async def _exchange_histories(self, request: web.Request) -> web.Response:
        body = msgspec.json.decode(await request.read(), type=WitnessRequest)
        await self._exchange.receive_witness_request(body)
        histories, urls = (
            self._exchange.get_saved_state().histories,
            self._replica.config.supervisor_urls,
        )
        trust, version = self._replica.group.trust, body.trust_version
        trust_list = (
            trust.content if trust and version is not None and version < trust.version else b""
        )
        status = self._replica.get_status()
        return _create_response(WitnessResponse(histories, urls, status, trust_list))

    async def _send_digest(self, request: web.Request) -> web.Response:
        revision, config = msgspec.json.decode(await request.read(), type=int), self._replica.config
        digest = await fetch_digest(self._replica.group, config.name, revision)
        return _create_response(digest)

    async def _send_file_digest(self, request: web.Request) -> web.Response:
        revision, replica = msgspec.json.decode(await request.read(), type=int), self._replica
        return _create_response(await fetch_file_digest(replica.config, replica.group, revision))

    async def _send_log_end(self, _: web.Request) -> web.Response:
        """Send the last term and index, or null unless the log has passed its check."""
        replica, log_end = self._replica, None
        is_checked = replica.log_check is not rules.LogCheck.FIRST_PENDING
        if is_checked and replica.readable_index == math.inf:
            log_end = await asyncio.to_thread(read_log_end, replica.disk.log_directory)
        return _create_response(log_end)

    async def _run_bootstrap(self, request: web.Request) -> web.Response:
        await self._supervisor.bootstrap(msgspec.json.decode(await request.read(), type=PeerEpoch))
        return web.Response()

    async def _run_forced_recovery(self, _: web.Request) -> web.Response:
        return web.Response(text=await self._supervisor.force_recovery())

    async def _run_restore(self, request: web.Request) -> web.Response:
        max_bytes = 2 * self._replica.config.backend_quota_bytes
        if not 0 < (request.content_length or 0) <= max_bytes:
            size = request.content_length
            raise ValueError(f"the backup has {size} bytes, expected 1 to {max_bytes}")
        await self._supervisor.restore(request.content.iter_chunked(_SNAPSHOT_CHUNK_BYTES))
        return web.Response()


@contextlib.asynccontextmanager
async def _serve_endpoint(
    config: SupervisorConfig, endpoints: _Endpoints, address: str
) -> AsyncIterator[None]:
    application = web.Application(
        middlewares=[endpoints.check_credential, _guard_request], client_max_size=_MAX_JSON_BYTES
    )
    application.add_routes(endpoints.list_routes())
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=_SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    directory = config.credentials_directory
    ssl_context = create_server_context(directory) if directory else None
    async with contextlib.AsyncExitStack() as stack:
        stack.push_async_callback(runner.cleanup)
        await web.TCPSite(runner, *split_address(address), ssl_context=ssl_context).start()
        if directory and ssl_context:
            renewal = replace_expired_credential(directory, [ssl_context])
            stack.callback(asyncio.create_task(renewal).cancel)
        yield


def _create_response(body: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body))


@web.middleware
async def _guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    # A web page cannot send these content types to a loopback port without a preflight.
    content_types = ("application/json", SNAPSHOT_CONTENT_TYPE)
    if request.method == "POST" and request.headers.get("Content-Type") not in content_types:
        raise web.HTTPUnsupportedMediaType(text=f"expected a Content-Type in {content_types}")
    try:
        return await handler(request)
    except (ConfigError, OSError, StoreUnavailableError) as error:
        raise web.HTTPConflict(text=str(error)) from error
    except (ValueError, msgspec.DecodeError) as error:
        raise web.HTTPBadRequest(text=str(error)) from error


async def wait_until_redundant(replica: Replica) -> None:
    """Delay a planned stop while the other replicas could not serve without this one.

    Each exchange delivers `is_stopping`, so of two replicas that stop at once, one sees the other.
    """
    config, exchange, get_time = replica.config, replica.exchange, asyncio.get_running_loop().time
    replica.is_stopping, started_at = True, get_time()
    answered_at = started_at
    while replica.is_voting():
        exchange.stopping_names.clear()
        report = exchange.build_own_report()
        calls = (replica.group.exchange_reports(other, report) for other in config.other_replicas)
        answers = [answer for answer in await asyncio.gather(*calls) if answer]
        for answer in answers:
            await exchange.receive_report(answer)
        reports = exchange.get_reports()
        # An answer from before a replica's own stop can arrive after the report of that stop.
        present = [
            replace(reports[each.name], is_stopping=each.name in exchange.stopping_names)
            for each in answers
            if each.name in reports
        ]
        now, replica_count = get_time(), len(config.replicas)
        if len(present) >= rules.count_majority(replica_count):
            answered_at = now
        if rules.may_stop(config.name, present, replica_count, now - started_at, now - answered_at):
            break
        replica.set_phase(replica.phase, "waiting to stop until the others have a majority")
        await asyncio.sleep(TICK_INTERVAL_S)
    replica.set_phase(Phase.WAITING, "stopping")
