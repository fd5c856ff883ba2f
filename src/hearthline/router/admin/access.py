"""Who may call the admin port.

The token is accepted only in the `Authorization` header, which a browser never adds by itself and
lets another site set only after a CORS preflight that this port does not grant. That prevents
CSRF. The check of `Host` prevents DNS rebinding from reading even the routes that need no token.
"""

from collections.abc import Callable, Collection

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler, Middleware
from yarl import URL

from hearthline.protocol.addresses import is_loopback, split_address
from hearthline.protocol.credentials import hash_secret
from hearthline.router.config import RouterConfig


def create_access_middleware(
    get_config: Callable[[], RouterConfig], public_paths: Collection[str]
) -> Middleware:
    """Require an admin token for every path that is not in `public_paths`."""
    listens_on_loopback = is_loopback(split_address(get_config().admin_address)[0])

    @web.middleware
    async def check_access(request: web.Request, handler: Handler) -> web.StreamResponse:
        if listens_on_loopback and not is_loopback(_parse_host(f"//{request.host}")):
            raise web.HTTPForbidden(text="Host must be localhost or a loopback address")
        origin = request.headers.get(hdrs.ORIGIN)
        if origin is not None and origin.partition("://")[2] != request.host:
            raise web.HTTPForbidden(text="cross-origin requests are not allowed")
        if request.path not in public_paths:
            _check_token(request, get_config().admin_token_hashes)
        # A wrong URL in an operator's file must not change or acknowledge another metro's data.
        metro = get_config().metro
        if (expected_metro := request.headers.get("Hearthline-Metro", metro)) != metro:
            raise web.HTTPMisdirectedRequest(
                text=f"this router is in {metro}, not {expected_metro!r}"
            )
        return await handler(request)

    return check_access


def _check_token(request: web.Request, token_hashes: Collection[str]) -> None:
    scheme, _, token = request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")
    if scheme.lower() != "bearer" or hash_secret(token) not in token_hashes:
        raise web.HTTPUnauthorized(
            headers={hdrs.WWW_AUTHENTICATE: "Bearer"},
            text="the admin token is missing, or is not in this router's `admin_token_hashes`",
        )


def _parse_host(url: str) -> str:
    try:
        return URL(url).host or ""
    except ValueError:
        return ""
