"""A router process: its listeners, and its response to signals."""

import asyncio
import contextlib
import logging
import signal
import ssl
import time
from collections.abc import Callable

from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.log import server_logger

from hearthline.config import ConfigError
from hearthline.journal.stores import create_replica_collector, open_store
from hearthline.objects.sqlite import SqliteObjectStore
from hearthline.objects.stores import open_object_store
from hearthline.process import watch_stop_signals
from hearthline.protocol.link import Identity, Role
from hearthline.protocol.listener import Listener
from hearthline.protocol.pki.authority import check_identity
from hearthline.protocol.pki.trust_cache import attach_trust_cache
from hearthline.protocol.tls_network import TlsNetwork
from hearthline.registry.credentials import FileCredentials
from hearthline.registry.mirror import LogMirror
from hearthline.replica.object_backups import record_store_location
from hearthline.router.admin.application import create_admin_application
from hearthline.router.admin.enrolment import create_enrolment_application
from hearthline.router.admin.views import Views
from hearthline.router.api.batches.endpoints import serve_batches
from hearthline.router.api.conversations.jobs import serve_conversations
from hearthline.router.api.metering import meter_child_tasks
from hearthline.router.api.organization.routes import build_organization_routes
from hearthline.router.api.server import ApiServer
from hearthline.router.api.standby import StandbyClient
from hearthline.router.api.stream_results import StreamResults
from hearthline.router.api.tracing.tracer import Tracer, has_collector
from hearthline.router.config import RouterConfig
from hearthline.router.core import Router
from hearthline.router.huge_pages import manage_huge_pages
from hearthline.router.memory import manage_garbage
from hearthline.router.placement.placer import Placer
from hearthline.router.rollouts.driver import RolloutDriver
from hearthline.router.rollouts.routes import HomeRoutes, OperatorRoutes
from hearthline.runtime import Runtime

_HTTP_SHUTDOWN_TIMEOUT_S = 1.5
_API_ACCEPT_LIMIT = 256
"""Connections in each iteration of the loop, so that a flood of them cannot stall it."""

_logger = logging.getLogger(__name__)


async def serve_router(
    read_config: Callable[[], RouterConfig], create_placer: type[Placer] = Placer
) -> None:
    """Serve until a signal. SIGTERM drains first, and SIGHUP calls `read_config` again."""
    config, runtime = read_config(), Runtime(get_cpu_time=time.thread_time)
    stop_signals = watch_stop_signals()
    server_logger.addFilter(_is_safe_to_log)
    async with contextlib.AsyncExitStack() as stack:
        try:
            identity = Identity(Role.ROUTER, config.router_id, config.metro)
            check_identity(config.credentials_directory, identity)
            network = TlsNetwork(config.credentials_directory, batcher=runtime.batcher)
            stack.push_async_callback(network.abort_connections)
            state_directory = config.journal.state_directory or config.credentials_directory
            attach_trust_cache(network.trust, state_directory / f"trust-{config.router_id}.json")
            objects = open_object_store(config.resolve_object_store())
            stack.push_async_callback(objects.close)
            store = await open_store(config.journal, config.router_id)
            stack.push_async_callback(store.close)
            if sqlite_path := config.journal.sqlite_path:
                record_store_location(sqlite_path, config.resolve_object_store().sqlite_path)
            issuer_directory = config.enrolment.authority_directory if config.enrolment else None
            credentials = FileCredentials(
                config.credentials_directory, network.trust, issuer_directory
            )
            router = Router(
                config,
                runtime,
                store,
                objects,
                network,
                credentials,
                create_placer,
            )
            router.fleet.loop_lag.batcher = runtime.batcher
            stack.push_async_callback(router.objects.record_stop, config.metro)
            copies = SqliteObjectStore(state_directory / f"registry-{config.router_id}.db")
            stack.push_async_callback(copies.close)
            router.registry.mirror = LogMirror(router.registry.log, router.objects, copies)
            router.metrics.registry.register(create_replica_collector(store))
            api_server = await _serve_api(stack, router)
            network.trust.is_recorded = lambda home: (
                not router.homes.has_verified_registry
                or router.registry.current.has_fingerprint(home)
            )
            router.homes.is_trust_revoked = network.trust.is_revoked
            views = Views(router)
            driver = RolloutDriver(router, network.trust, views.ledger.read_recent_statistics)
            await _serve_admin_ports(stack, router, views, network, driver)
            link_listener = network.listen(config.link_address, router.accept_link)
        except (OSError, ValueError) as error:
            raise ConfigError(f"router {config.router_id} cannot start: {error}") from error
        router.start(
            network.distribute_trust_list(),
            manage_garbage(router.requests.__len__),
            manage_huge_pages(),
            views.run(),
            *serve_batches(api_server, router),
            *serve_conversations(router),
            router.execution.dependencies.recounter.load_tokenizers(),
            router.ingress.removed_metros.run(router.jobs),
            views.ledger.run(),
            views.ledger.availability.run(),
            driver.run(),
        )
        stack.push_async_callback(router.stop)
        stack.callback(api_server.announce_exit)
        stack.callback(link_listener.close)
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGHUP, _reload_config, router, api_server, read_config)
        signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGHUP])
        _logger.info("router started", extra={"router": config.router_id})
        await _wait_for_stop(router, api_server, stop_signals)
        await asyncio.gather(views.announce_stop(), views.ledger.stop())


async def _wait_for_stop(
    router: Router, api_server: ApiServer, stop_signals: asyncio.Queue[signal.Signals]
) -> None:
    spawn_task = router.runtime.spawn_task
    crash, first_signal = spawn_task(router.wait_for_crash()), spawn_task(stop_signals.get())
    await asyncio.wait([crash, first_signal], return_when=asyncio.FIRST_COMPLETED)
    if crash.done():
        crash.result()
        raise RuntimeError("a background loop of the router ended")
    if first_signal.result() == signal.SIGTERM:
        _logger.info("router is draining")
        drain = spawn_task(router.drain(api_server.close_idle_connections))
        second_signal = spawn_task(stop_signals.get())
        await asyncio.wait([drain, second_signal], return_when=asyncio.FIRST_COMPLETED)


def _reload_config(
    router: Router, api_server: ApiServer, read_config: Callable[[], RouterConfig]
) -> None:
    try:
        config = read_config()
        # A load into the live context would keep the old certificate of another key type.
        if api_server.ssl_context and (context := _create_api_context(config)):
            api_server.ssl_context = context
        router.registry.credentials.reload_signer_list()
        api_server.set_cors_origins(config.cors_origins)
        if api_server.gate.standby:
            api_server.gate.standby.set_peers(config.standby_peers)
        router.apply_config(config)
        _logger.info("configuration reloaded")
    except (ConfigError, OSError, ValueError) as error:
        _logger.warning("configuration not reloaded", extra={"error": str(error)})


def _create_api_context(config: RouterConfig) -> ssl.SSLContext | None:
    if not config.api_certificate_path:
        return None
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    try:
        context.load_cert_chain(config.api_certificate_path, config.api_key_path)
    except OSError as error:
        paths = f"{config.api_certificate_path} and {config.api_key_path}"
        raise ConfigError(f"cannot load the API's certificate from {paths}: {error}") from error
    return context


async def _serve_api(stack: contextlib.AsyncExitStack, router: Router) -> ApiServer:
    config = router.config
    memory = router.memory.create_part(config.api_memory_limit_mib << 20)
    limits = config.api_connection_limit, memory
    standby = None
    if path := config.standby_socket_path:
        standby = StandbyClient(path, config.api_address, config.api_connection_limit)
        standby.set_peers(config.standby_peers)
    meter_child_tasks()
    results = StreamResults(router.metrics.stream_results.counts)
    router.metrics.client_streams.set_function(results.count_open_streams)
    server = ApiServer(router.service, router.catalogue, router.runtime, *limits, standby, results)
    server.application.add_routes(build_organization_routes(router))
    server.set_cors_origins(config.cors_origins)
    server.ssl_context = _create_api_context(config)
    if has_collector(config):
        server.trace_creations(tracer := Tracer(config, router.runtime))
        stack.push_async_callback(tracer.close)
    await server.start()
    listener = Listener(config.api_address, server.create_connection, None, _API_ACCEPT_LIMIT)
    stack.push_async_callback(listener.abort_connections)
    stack.push_async_callback(server.stop)
    stack.callback(listener.close)
    return server


async def _serve_admin_ports(
    stack: contextlib.AsyncExitStack,
    router: Router,
    views: Views,
    network: TlsNetwork,
    driver: RolloutDriver,
) -> None:
    config, application = router.config, create_admin_application(router, views, network.trust)
    application.add_routes(OperatorRoutes(router, network.trust).list_routes())
    listener = await _serve_http(stack, application, config.admin_address)
    if config.admin_tls:
        network.secure_listener(listener, ssl.CERT_NONE)
    if config.enrolment:
        application = create_enrolment_application(router, config.enrolment, network.trust)
        application.add_routes(HomeRoutes(router, network.trust, driver).list_routes())
        listener = await _serve_http(stack, application, config.enrolment.address)
        network.secure_listener(listener, ssl.CERT_OPTIONAL)  # Only an updater presents one.


async def _serve_http(
    stack: contextlib.AsyncExitStack, application: web.Application, address: str
) -> Listener:
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=True,
        shutdown_timeout=_HTTP_SHUTDOWN_TIMEOUT_S,
    )
    await runner.setup()
    assert runner.server
    listener = Listener(address, runner.server, None)
    stack.push_async_callback(listener.abort_connections)
    stack.push_async_callback(runner.cleanup)
    stack.callback(listener.close)
    return listener


def _is_safe_to_log(record: logging.LogRecord) -> bool:
    """Return whether `record` may be logged.

    An HTTP parser's error quotes the client's bytes, which may hold a key or a prompt.
    """
    error = record.exc_info[1] if record.exc_info else None
    return not isinstance(error, HttpProcessingError | web.RequestPayloadError)
