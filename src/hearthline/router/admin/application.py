"""The routes of the admin port. An error is a status code with its cause in plain text."""

import logging
from importlib import resources

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import ProcessCollector
from prometheus_client.aiohttp import make_aiohttp_handler

from hearthline.journal import retention
from hearthline.journal.etcd.watermark import WATERMARK_PATH
from hearthline.journal.registry import Change, RegistryError, read_registry, update_registry
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.stores import add_watermark_route
from hearthline.protocol.credentials import AUTHORITY_FILE
from hearthline.router.admin.access import create_access_middleware
from hearthline.router.admin.history import read_history
from hearthline.router.admin.monitor import Monitor
from hearthline.router.admin.schema import Acknowledgement, UsageCursor, UsagePage
from hearthline.router.core import Router

_MAX_BODY_BYTES = 4096
_BATCHES_PER_PAGE = 8
"""At most 2,000 records, which bounds how long a page occupies the event loop."""
_DASHBOARD_FILES = {
    "/": ("dashboard.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}
_PUBLIC_PATHS = frozenset({"/status", "/metrics", WATERMARK_PATH, *_DASHBOARD_FILES})
_RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}

_logger = logging.getLogger(__name__)


def create_admin_application(router: Router) -> web.Application:
    check_access = create_access_middleware(lambda: router.config, _PUBLIC_PATHS)
    application = web.Application(
        middlewares=[check_access, _convert_errors], client_max_size=_MAX_BODY_BYTES
    )
    application.on_response_prepare.append(_add_response_headers)
    application.add_routes(_Endpoints(router).list_routes())
    add_watermark_route(application, router.store)
    return application


class _Endpoints:
    def __init__(self, router: Router) -> None:
        self._router = router
        self._store = router.store
        self._monitor = Monitor(router)
        registry = router.metrics.registry
        registry.register(self._monitor)
        ProcessCollector(namespace="hearthline", registry=registry)
        self._render_metrics = make_aiohttp_handler(registry)
        self._authority_pem = (router.config.credentials_directory / AUTHORITY_FILE).read_text()

    def list_routes(self) -> list[web.RouteDef]:
        return [
            *(web.get(path, _create_file_handler(*f)) for path, f in _DASHBOARD_FILES.items()),
            web.get("/status", self._get_readiness),
            web.get("/metrics", self._get_metrics),
            web.get("/overview", self._get_overview),
            web.get("/authority", self._get_authority),
            web.get("/registry", self._get_registry),
            web.post("/registry", self._change_registry),
            web.get("/requests/{request_id}", self._get_history),
            web.get("/usage", self._get_usage),
            web.post("/usage/acknowledge", self._acknowledge_usage),
        ]

    async def _get_readiness(self, request: web.Request) -> web.Response:
        return _create_response(self._monitor.describe_readiness())

    async def _get_metrics(self, request: web.Request) -> web.StreamResponse:
        await self._monitor.sample_journal()
        return await self._render_metrics(request)

    async def _get_overview(self, request: web.Request) -> web.Response:
        await self._monitor.sample_journal()
        return _create_response(self._monitor.describe_router())

    async def _get_authority(self, request: web.Request) -> web.Response:
        return _create_response(self._authority_pem)

    async def _get_registry(self, request: web.Request) -> web.Response:
        return _create_response((await read_registry(self._store)).registry)

    async def _change_registry(self, request: web.Request) -> web.Response:
        change: Change = msgspec.json.decode(await request.read(), type=Change)
        now = self._router.runtime.get_wall_time()
        await update_registry(self._store, lambda registry: change.apply(registry, now))
        fields = {"change": msgspec.to_builtins(change), "client": request.remote}
        _logger.info("registry changed", extra=fields)
        return _create_response(None)

    async def _get_history(self, request: web.Request) -> web.Response:
        if history := await read_history(self._store, request.match_info["request_id"]):
            return _create_response(history)
        raise web.HTTPNotFound(
            text=f"the journal of {self._router.config.metro} has no such request; "
            f"outcomes expire after {self._router.config.journal.retention_s:g} s"
        )

    async def _get_usage(self, request: web.Request) -> web.Response:
        if "cursor" in request.query:
            cursor: int = msgspec.convert(request.query["cursor"], UsageCursor, strict=False)
        else:
            cursor = (await retention.read_usage_backlog(self._store)).start_cursor
        records, next_cursor = await retention.read_usage(self._store, cursor, _BATCHES_PER_PAGE)
        # The backlog's start only grows, so checking it afterwards proves that nothing was skipped.
        backlog = await self._read_backlog(cursor)
        if cursor < backlog.start_cursor:
            raise web.HTTPGone(
                text=f"cursor is {cursor}, but the records before {backlog.start_cursor} were "
                "acknowledged and deleted; is another exporter running?"
            )
        has_more = next_cursor - cursor == _BATCHES_PER_PAGE and next_cursor < backlog.end_cursor
        metro = self._router.config.metro
        return _create_response(UsagePage(metro, records, next_cursor, has_more))

    async def _acknowledge_usage(self, request: web.Request) -> web.Response:
        cursor = msgspec.json.decode(await request.read(), type=Acknowledgement).cursor
        await self._read_backlog(cursor)
        await retention.discard_usage(self._store, cursor)
        return _create_response(None)

    async def _read_backlog(self, cursor: int) -> retention.UsageBacklog:
        backlog = await retention.read_usage_backlog(self._store)
        if cursor > backlog.end_cursor:
            raise web.HTTPConflict(
                text=f"cursor is {cursor}, but this journal ends at {backlog.end_cursor}"
            )
        return backlog


def _create_response(body: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body))


def _create_file_handler(name: str, content_type: str) -> Handler:
    content = (resources.files(__package__) / "static" / name).read_bytes()

    async def send_file(request: web.Request) -> web.Response:
        return web.Response(body=content, content_type=content_type, charset="utf-8")

    return send_file


async def _add_response_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_RESPONSE_HEADERS)


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise web.HTTPBadRequest(text=f"invalid request: {error}") from error
    except RegistryError as error:
        raise web.HTTPConflict(text=str(error)) from error
    except StoreUnavailableError as error:
        raise web.HTTPServiceUnavailable(text=f"the journal is unavailable: {error}") from error
