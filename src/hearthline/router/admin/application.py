"""The routes of the admin port. An error is a status code with its cause in plain text."""

import functools
import logging
from importlib import resources

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import Gauge, ProcessCollector
from prometheus_client.aiohttp import make_aiohttp_handler

from hearthline.archive.usage import CursorDeletedError, CursorMismatchError
from hearthline.journal.archive_position import may_have_requests
from hearthline.journal.checked_store import CheckedStore
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.pki.trust import TrustStore
from hearthline.protocol.request_ids import parse_metro
from hearthline.registry.entries import MAX_ENTRY_BYTES
from hearthline.registry.state import RegistryError, UnauthorizedChangeError
from hearthline.router.admin.access import create_access_middleware, describe_caller
from hearthline.router.admin.ledger_routes import LedgerRoutes
from hearthline.router.admin.registry_routes import RegistryRoutes, hash_admin_token
from hearthline.router.admin.schema import ForwardingState, RouterRemoval
from hearthline.router.admin.usage_routes import list_usage_routes
from hearthline.router.admin.views import Views
from hearthline.router.audit.auditor import AuditCollector
from hearthline.router.core import Router
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.storage_errors import DamagedDataError
from hearthline.store.interface import StoreUnavailableError

_MAX_SEARCH_LENGTH = 200
_DASHBOARD_FILES = {
    "/": ("dashboard.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    "/dashboard.js": ("dashboard.js", "text/javascript"),
}
_PUBLIC_PATHS = frozenset({"/status", "/metrics", *_DASHBOARD_FILES})
_RESPONSE_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
}

_logger = logging.getLogger(__name__)


def create_admin_application(router: Router, views: Views, trust: TrustStore) -> web.Application:
    check_access = create_access_middleware(
        lambda: router.config, _PUBLIC_PATHS, functools.partial(hash_admin_token, router, trust)
    )
    application = web.Application(
        middlewares=[check_access, convert_errors], client_max_size=MAX_ENTRY_BYTES
    )

    async def prepare_response(request: web.Request, response: web.StreamResponse) -> None:
        response.headers.update(_RESPONSE_HEADERS)
        if response.status == web.HTTPUnauthorized.status_code:
            router.metrics.unauthorized.counts["admin"] += 1

    application.on_response_prepare.append(prepare_response)
    application.add_routes(_Endpoints(router, views, trust).list_routes())
    return application


class _Endpoints:
    """The admin port's routes, with the handlers for health, metrics and the views of the fleet."""

    def __init__(self, router: Router, views: Views, trust: TrustStore) -> None:
        self._router = router
        self._store = CheckedStore(router.store, router.membership.journal_state)
        self._views = views
        self._monitor = views.monitor
        registry = router.metrics.registry
        registry.register(self._monitor)
        Gauge(
            "hearthline_ledger_unwritten_bytes",
            "Observations of homes that this router has yet to write to a ledger.",
            registry=registry,
        ).set_function(views.ledger.count_queued_bytes)
        registry.register(AuditCollector(router.auditor))
        ProcessCollector(namespace="hearthline", registry=registry)
        self._render_metrics = make_aiohttp_handler(registry)
        self._trust = trust

    def list_routes(self) -> list[web.RouteDef]:
        return [
            *(web.get(path, _create_file_handler(*f)) for path, f in _DASHBOARD_FILES.items()),
            web.get("/status", self._get_readiness),
            web.get("/metrics", self._get_metrics),
            web.get("/overview", self._get_overview),
            web.get("/metro", self._get_metro),
            web.get("/fleet", self._get_fleet),
            web.get("/clean-history", self._get_clean_history),
            web.get("/homes", self._search_homes),
            *LedgerRoutes(self._router, self._views.ledger, self._monitor).list_routes(),
            web.post("/routers/forget", self._forget_router),
            web.get("/models", self._get_models),
            web.get("/quarantines", self._get_quarantines),
            web.get("/authority", self._get_authority),
            web.get("/forwarding", self._get_forwarding),
            *RegistryRoutes(self._router).list_routes(),
            web.get("/requests/{request_id}", self._get_history),
            *list_usage_routes(
                self._store, self._router.objects, self._router.config.metro, self._router.runtime
            ),
        ]

    async def _get_readiness(self, request: web.Request) -> web.Response:
        return _create_response(self._monitor.describe_readiness())

    async def _get_metrics(self, request: web.Request) -> web.StreamResponse:
        await self._monitor.sample_journal()
        return await self._render_metrics(request)

    async def _get_overview(self, request: web.Request) -> web.Response:
        await self._monitor.sample_journal()
        return _create_response(self._monitor.describe_router())

    async def _get_metro(self, request: web.Request) -> web.Response:
        return _create_response(await self._views.describe_metro(has_history=False))

    async def _get_fleet(self, request: web.Request) -> web.Response:
        return _create_response(await self._views.describe_fleet(self._parse_metro(request)))

    async def _get_clean_history(self, request: web.Request) -> web.Response:
        metro = self._parse_metro(request)
        return _create_response(await self._views.describe_clean_history(metro))

    async def _search_homes(self, request: web.Request) -> web.Response:
        text, metro = request.query.get("search", ""), self._parse_metro(request)
        if len(text) > _MAX_SEARCH_LENGTH:
            raise web.HTTPBadRequest(text=f"`search` exceeds {_MAX_SEARCH_LENGTH} characters")
        return _create_response(await self._views.search_homes(text, metro))

    def _parse_metro(self, request: web.Request) -> str:
        if (metro := request.query.get("metro", "")) not in ("", *self._views.list_metros()):
            raise web.HTTPNotFound(text=f"this router knows no metro {metro!r}")
        return metro

    async def _forget_router(self, request: web.Request) -> web.Response:
        router_id = msgspec.json.decode(await request.read(), type=RouterRemoval).router_id
        if is_removed := await self._views.forget_router(router_id):
            _logger.info("router forgotten", extra={"router": router_id} | describe_caller(request))
        return _create_response(is_removed)

    async def _get_models(self, request: web.Request) -> web.Response:
        self._router.registry.check_loaded()
        if self._router.readiness.is_starting and not self._router.catalogue.has_entries:
            raise web.HTTPServiceUnavailable(text="the router is starting, and lacks homes' claims")
        return _create_response(self._router.catalogue.list_models())

    async def _get_quarantines(self, request: web.Request) -> web.Response:
        self._router.registry.check_loaded()
        return _create_response(self._router.auditor.quarantines.by_home)

    async def _get_authority(self, request: web.Request) -> web.Response:
        return _create_response(self._trust.authority_pem)

    async def _get_forwarding(self, request: web.Request) -> web.Response:
        self._router.registry.check_loaded()
        router = self._router
        routing, state = router.get_routing(), router.claims.state
        unsettled_metros = state.homes.list_unsettled_metros(routing) if state and routing else []
        has_weight = routing and routing.weights.get(router.config.metro)
        has_requests = not has_weight and await may_have_requests(router.store, router.objects)
        conversations = router.storage.conversation_objects
        has_conversations = not (has_weight or has_requests) and await conversations.has_objects()
        return _create_response(
            ForwardingState(routing, unsettled_metros, has_requests, has_conversations)
        )

    async def _get_history(self, request: web.Request) -> web.Response:
        request_id = request.match_info["request_id"]
        metro = parse_metro(request_id) or ""
        if metro not in self._views.list_metros():
            metro = self._router.config.metro
        try:
            if history := await self._views.find_request(metro, request_id):
                return _create_response(history)
        except PeerUnavailableError:
            raise web.HTTPServiceUnavailable(
                text=f"the routers or the journal of {metro} do not answer"
            ) from None
        raise web.HTTPNotFound(text=f"{metro} has no such request; it may have expired")


def _create_response(body: object) -> web.Response:
    return web.json_response(body=msgspec.json.encode(body))


def _create_file_handler(name: str, content_type: str) -> Handler:
    content = (resources.files(__package__) / "static" / name).read_bytes()

    async def send_file(request: web.Request) -> web.Response:
        return web.Response(body=content, content_type=content_type, charset="utf-8")

    return send_file


@web.middleware
async def convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise web.HTTPBadRequest(text=f"invalid request: {error}") from error
    except CursorDeletedError as error:
        raise web.HTTPGone(text=str(error)) from error
    except UnauthorizedChangeError as error:
        raise web.HTTPForbidden(text=str(error)) from error
    except (RegistryError, CursorMismatchError) as error:
        raise web.HTTPConflict(text=str(error)) from error
    except StoreUnavailableError as error:
        raise web.HTTPServiceUnavailable(text=f"the journal is unavailable: {error}") from error
    except DamagedDataError as error:
        raise web.HTTPServiceUnavailable(text=str(error)) from error
    except ObjectStoreUnavailableError as error:
        raise web.HTTPServiceUnavailable(
            text=f"the object store is unavailable: {error}"
        ) from error
