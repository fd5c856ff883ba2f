"""What the handlers of `/v1/organization` share: authentication, parsing, paging and errors."""

import itertools
from collections.abc import Awaitable, Callable, Collection, Iterable
from typing import Annotated, Any, TypeAlias, TypeVar
from urllib.parse import parse_qsl

import msgspec

from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.validation import create_unsupported_error, validate_fields
from hearthline.registry.account_changes import (
    AccountChange,
    ChangeBudgetError,
    NotFoundError,
    format_project_id,
    get_project,
)
from hearthline.registry.state import Registry, RegistryError, UnauthorizedChangeError
from hearthline.router import failures
from hearthline.router.api.calls import CALL_COST_S
from hearthline.router.api.connection import Request
from hearthline.router.api.handlers import Handler
from hearthline.router.api.inputs import decode_body, get_api_key
from hearthline.router.api.response import Response
from hearthline.router.core import Router

PATH = "/v1/organization"

JsonObject: TypeAlias = dict[str, Any]
_T = TypeVar("_T")
_MAX_BODY_BYTES = 16 << 10
_BODY_TOO_LARGE = Failure(413, "request_too_large", f"The body exceeds {_MAX_BODY_BYTES} bytes.")
_UNCONFIRMED = Failure(
    503,
    failures.ARCHIVE_UNAVAILABLE.code,
    "The object store did not confirm the change, which may still apply.",
)


class Body(msgspec.Struct, forbid_unknown_fields=True):
    """A field that has no effect here is refused, because it may be a restriction."""


class PageQuery(msgspec.Struct):
    after: str | None = None
    limit: Annotated[int, msgspec.Meta(ge=1, le=100)] = 20


class AccountCall:
    """A call with a valid admin key. It can name only objects of that key's tenant."""

    def __init__(self, router: Router, request: Request) -> None:
        self.router = router
        self.request = request
        self.admin_key = get_api_key(request.call.head.headers)
        self.tenant = router.service.authenticate(self.admin_key, is_admin=True)

    @property
    def registry(self) -> Registry:
        return self.router.registry.current

    @property
    def project_id(self) -> str:
        """The stored ID of the project in the path. Raises `NotFoundError`."""
        return self.resolve_project(self.request.path_parameter.partition("/")[0])

    @property
    def item_id(self) -> str:
        """The last part of PROJECT/COLLECTION/ID, which may have slashes."""
        return self.request.path_parameter.split("/", 2)[2]

    def resolve_project(self, api_id: str) -> str:
        if api_id == format_project_id(self.tenant, ""):
            return ""
        get_project(self.registry, self.tenant, api_id or "none")
        return api_id

    def parse_body(self, body_type: type[_T]) -> _T:
        if len(self.request.call.body) > _MAX_BODY_BYTES:
            raise RequestError(_BODY_TOO_LARGE)
        return validate_fields(decode_body(bytes(self.request.call.body) or b"{}"), body_type)

    def parse_query(self, query_type: type[_T], list_names: Collection[str] = ()) -> _T:
        """Validate the query string as a `query_type`.

        The SDKs repeat `name[]` for a list, and other clients repeat `name`.
        """
        fields: JsonObject = {}
        for key, value in parse_qsl(self.request.query.decode("latin-1")):
            if (name := key.removesuffix("[]")) in list_names:
                fields.setdefault(name, []).append(value)
            else:
                fields[name] = value
        return validate_fields(fields, query_type, strict=False)

    def charge_metro_calls(self) -> None:
        """Charge one call to each metro to the tenant's budget for queries."""
        cost_s = (len(self.router.config.metros) + 1) * CALL_COST_S
        self.request.call.account.queries.charge_time(cost_s, self.router.runtime.get_time())

    async def apply_changes(self, *changes: AccountChange) -> None:
        self.charge_metro_calls()  # A change without an effect uses none of the change budget.
        self.request.call.release_query_slot()
        await self.router.ingress.account_writer.apply_changes(self.tenant, self.admin_key, changes)


def create_handler(
    router: Router, answer: Callable[[AccountCall], Awaitable[JsonObject]]
) -> Handler:
    async def handle_call(request: Request) -> Response:
        try:
            body = msgspec.json.encode(await answer(AccountCall(router, request)))
        except ObjectStoreUnavailableError:
            raise failures.create_client_error(_UNCONFIRMED, router.runtime.add_jitter) from None
        except RegistryError as error:
            raise RequestError(_describe_error(error, router.registry.is_complete)) from None
        return Response(body)

    return handle_call


def select_ids(ids: Iterable[str], query: PageQuery) -> list[str]:
    """Return the IDs after the cursor, in their own order, so that a cursor survives a deletion."""
    return sorted(each for each in ids if each > (query.after or ""))


def render_page(items: Iterable[JsonObject], query: PageQuery) -> JsonObject:
    """Render the first of `items`, which are in the order of `select_ids`."""
    remaining = list(itertools.islice(items, query.limit + 1))
    page = remaining[: query.limit]
    return {
        "object": "list",
        "data": page,
        "first_id": page[0]["id"] if page else None,
        "last_id": page[-1]["id"] if page else None,
        "has_more": len(remaining) > len(page),
    }


def refuse_fields(body: msgspec.Struct, advice: str, *names: str) -> None:
    for name in names:
        if getattr(body, name):
            raise create_unsupported_error(name, advice)


def _describe_error(error: RegistryError, is_complete: bool) -> Failure:
    message = f"{str(error)[0].upper()}{str(error)[1:]}."
    if isinstance(error, NotFoundError):
        return Failure(404, "not_found", message) if is_complete else failures.REGISTRY_STALE
    if isinstance(error, ChangeBudgetError):
        return Failure(429, "change_limit_exceeded", message)
    if isinstance(error, UnauthorizedChangeError):
        return failures.INVALID_API_KEY
    return Failure(400, "invalid_request", message)
