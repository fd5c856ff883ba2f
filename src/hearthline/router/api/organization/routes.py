"""The paths of `/v1/organization`. Each pattern's group starts at the project's ID."""

from collections.abc import Awaitable, Callable

from hearthline.router.api.handlers import Routes
from hearthline.router.api.organization import limits, projects, usage
from hearthline.router.api.organization.calls import PATH, AccountCall, JsonObject, create_handler
from hearthline.router.core import Router

_ID = r"[0-9A-Za-z_]{1,40}"
_PROJECT = "/projects/(proj_[0-9a-z]{1,35}"
_SPEND_LIMIT = {
    b"GET": limits.retrieve_spend_limit,
    b"POST": limits.update_spend_limit,
    b"DELETE": limits.delete_spend_limit,
}
_ROUTES: dict[str, dict[bytes, Callable[[AccountCall], Awaitable[JsonObject]]]] = {
    "/usage/completions": {b"GET": usage.list_usage},
    "/costs": {b"GET": usage.list_costs},
    "/spend_limit": {**_SPEND_LIMIT},
    "/projects": {b"GET": projects.list_projects, b"POST": projects.create_project},
    f"{_PROJECT})": {b"GET": projects.retrieve_project, b"POST": projects.update_project},
    f"{_PROJECT})/archive": {b"POST": projects.archive_project},
    f"{_PROJECT})/spend_limit": {**_SPEND_LIMIT},
    f"{_PROJECT})/rate_limits": {b"GET": limits.list_rate_limits},
    f"{_PROJECT}/rate_limits/.+)": {b"POST": limits.update_rate_limit},
    f"{_PROJECT})/service_accounts": {
        b"GET": projects.list_accounts,
        b"POST": projects.create_account,
    },
    f"{_PROJECT}/service_accounts/{_ID})": {
        b"GET": projects.retrieve_account,
        b"POST": projects.update_account,
        b"DELETE": projects.delete_account,
    },
    f"{_PROJECT}/service_accounts/{_ID})/api_keys": {b"POST": projects.create_key},
    f"{_PROJECT})/api_keys": {b"GET": projects.list_keys},
    f"{_PROJECT}/api_keys/{_ID})": {
        b"GET": projects.retrieve_key,
        b"POST": projects.update_key,
        b"DELETE": projects.delete_key,
    },
}


def build_organization_routes(router: Router) -> Routes:
    return {
        PATH + path: {method: create_handler(router, each) for method, each in handlers.items()}
        for path, handlers in _ROUTES.items()
    }
