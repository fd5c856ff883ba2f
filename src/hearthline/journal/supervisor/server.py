"""A replica process: the supervisor and its HTTP endpoint for peers and operators."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from hearthline.config import ConfigError
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.credentials import check_journal_credentials
from hearthline.journal.supervisor.disk import ReplicaDisk
from hearthline.journal.supervisor.etcd_process import find_etcd
from hearthline.journal.supervisor.group import Group
from hearthline.journal.supervisor.manifest import FILE_PATTERN, read_manifest
from hearthline.journal.supervisor.supervisor import CommandRefusedError, Supervisor
from hearthline.protocol.addresses import split_address
from hearthline.protocol.credentials import create_server_context

_MAX_BODY_BYTES = 1024
_FILE_CHUNK_BYTES = 1 << 20
_SHUTDOWN_TIMEOUT_S = 0.1


async def serve_replica(config: SupervisorConfig) -> None:
    """Run until cancelled, or until a signal from elsewhere ends etcd."""
    find_etcd(config.etcd_command)
    if config.credentials_directory:
        check_journal_credentials(config.credentials_directory)
    disk = ReplicaDisk(config.data_directory)
    with disk.hold_lock():
        async with Group(config) as group:
            supervisor = Supervisor(config, disk, group)
            async with _serve_endpoint(config, _create_application(supervisor, disk)):
                await supervisor.run()


@contextlib.asynccontextmanager
async def _serve_endpoint(
    config: SupervisorConfig, application: web.Application
) -> AsyncIterator[None]:
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=_SHUTDOWN_TIMEOUT_S)
    await runner.setup()
    address, directory = config.own_replica.supervisor_address, config.credentials_directory
    ssl_context = create_server_context(directory) if directory else None
    try:
        try:
            await web.TCPSite(runner, *split_address(address), ssl_context=ssl_context).start()
        except OSError as error:
            raise ConfigError(f"supervisor_address {address}: {error}") from error
        yield
    finally:
        await runner.cleanup()


def _create_application(supervisor: Supervisor, disk: ReplicaDisk) -> web.Application:
    async def send_status(_: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(supervisor.get_status()))

    async def send_disk_report(request: web.Request) -> web.Response:
        report = await supervisor.report_disk(_parse_marker(request))
        return web.json_response(body=msgspec.json.encode(report))

    async def send_manifest(request: web.Request) -> web.Response:
        try:
            manifest = await asyncio.to_thread(read_manifest, disk, _parse_marker(request))
        except FileNotFoundError as error:
            raise web.HTTPNotFound(text=str(error)) from error
        return web.json_response(body=msgspec.json.encode(manifest))

    async def send_file(request: web.Request) -> web.FileResponse:
        path = disk.etcd_directory / request.match_info["path"]
        return web.FileResponse(path, chunk_size=_FILE_CHUNK_BYTES)

    async def accept_bootstrap(request: web.Request) -> web.Response:
        supervisor.request_bootstrap(msgspec.json.decode(await request.read(), type=str))
        return web.Response()

    async def accept_forced_recovery(_: web.Request) -> web.Response:
        await supervisor.request_forced_recovery()
        return web.Response()

    application = web.Application(middlewares=[_guard_request], client_max_size=_MAX_BODY_BYTES)
    application.router.add_get("/status", send_status)
    application.router.add_get("/disk", send_disk_report)
    application.router.add_get("/files", send_manifest)
    application.router.add_get(f"/files/{{path:{FILE_PATTERN}}}", send_file)
    application.router.add_post("/bootstrap", accept_bootstrap)
    application.router.add_post("/force-recovery", accept_forced_recovery)
    return application


def _parse_marker(request: web.Request) -> bytes:
    return bytes.fromhex(request.query.get("marker", ""))


@web.middleware
async def _guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
    # A web page cannot send this content type to a loopback port without a preflight.
    if request.method == "POST" and request.content_type != "application/json":
        raise web.HTTPUnsupportedMediaType(text="expected Content-Type: application/json")
    try:
        return await handler(request)
    except CommandRefusedError as error:
        raise web.HTTPConflict(text=str(error)) from error
    except (ValueError, msgspec.DecodeError) as error:
        raise web.HTTPBadRequest(text=str(error)) from error
