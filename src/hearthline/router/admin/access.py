"""Who may call the admin port.

The token is accepted only in the `Authorization` header, which a browser never adds by itself and
lets another site set only after a CORS preflight that this port does not grant. That prevents
CSRF. The check of `Host` prevents DNS rebinding from reading even the routes that need no token.
"""

from collections.abc import Callable, Collection

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware
from yarl import URL

from hearthline.protocol.addresses import is_loopback, is_loopback_address
from hearthline.protocol.pki.credentials import hash_secret
from hearthline.registry.changes import BaseChange
from hearthline.registry.state import KEY_ID_LENGTH, Scope
from hearthline.router.config import AdminToken, RouterConfig

TOKEN_KEY = web.RequestKey("admin_token", AdminToken)
"""The caller's token, in a request to a path that is not public."""
_LOOPBACK_PATHS = frozenset({"/metrics", "/status"})
"""Paths that name tenants, and so are public only on loopback."""


def create_access_middleware(
    get_config: Callable[[], RouterConfig],
    public_paths: Collection[str],
    hash_token: Callable[[str], str] = hash_secret,
) -> Middleware:
    """Require an admin token for every path that is not in `public_paths`."""
    listens_on_loopback = is_loopback_address(get_config().admin_address)
    if not listens_on_loopback:
        public_paths = set(public_paths) - _LOOPBACK_PATHS

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        if listens_on_loopback and not is_loopback(_parse_host(f"//{request.host}")):
            raise web.HTTPForbidden(text="Host must be localhost or a loopback address")
        origin = request.headers.get(hdrs.ORIGIN)
        if origin is not None and origin.partition("://")[2] != request.host:
            raise web.HTTPForbidden(text="cross-origin requests are not allowed")
        if request.path not in public_paths:
            request[TOKEN_KEY] = _find_token(request, get_config(), hash_token)
            if request.path.startswith("/usage"):
                check_scope(request, "usage")
            elif request.method != hdrs.METH_GET and not request.path.startswith("/registry"):
                check_scope(request, "all")
        # A wrong URL in an operator's file must not change or acknowledge another metro's data.
        metro = get_config().metro
        if (expected_metro := request.headers.get("Hearthline-Metro", metro)) != metro:
            raise web.HTTPMisdirectedRequest(
                text=f"this router is in {metro}, not {expected_metro!r}"
            )
        return await handler(request)

    return check_access


def check_change_scope(request: web.Request, change: BaseChange) -> None:
    scope = change.required_scope
    check_scope(request, "all" if scope == "router" or scope == "account" else scope)


def describe_caller(request: web.Request) -> dict[str, object]:
    return {"client": request.remote, "token_name": request[TOKEN_KEY].name}


def get_bearer_token(request: web.Request) -> str:
    scheme, _, secret = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    return secret if scheme.lower() == "bearer" else ""


def check_scope(request: web.Request, scope: Scope) -> None:
    if (token := request[TOKEN_KEY]).scope not in (scope, "all"):
        raise web.HTTPForbidden(
            text=f"the admin token {token.name} has the scope `{token.scope}`, expected `{scope}`"
        )


def _find_token(
    request: web.Request, config: RouterConfig, hash_token: Callable[[str], str]
) -> AdminToken:
    token_hash = hash_token(secret) if (secret := get_bearer_token(request)) else ""
    for token in config.admin_tokens:
        if token.hash == token_hash:
            return token
    if token_hash in config.admin_token_hashes:
        return AdminToken(token_hash[:KEY_ID_LENGTH], "all", token_hash)
    raise web.HTTPUnauthorized(
        headers={hdrs.WWW_AUTHENTICATE: "Bearer"},
        text="the admin token is missing, or is not in this router's `admin_token_hashes` "
        "or `admin_tokens`",
    )


def _parse_host(url: str) -> str:
    try:
        return URL(url).host or ""
    except ValueError:
        return ""
