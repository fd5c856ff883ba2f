"""Prints, as JSON, the routes that a router with the given file registers on its two ports.

The router is assembled by its real entry point, but is stopped before it starts a session.
"""

import asyncio
import json
import os
import sys
from pathlib import Path
from unittest import mock

from msgspec.structs import replace

from hearthline.config import load_config
from hearthline.router import main
from hearthline.router.api.application import Application
from hearthline.router.config import RouterConfig

methods_by_pattern: dict[str, list[str]] = {}
admin_operations: list[tuple[str, str]] = []
add_routes, serve_http = Application.add_routes, main._serve_http


def record_public_routes(application, routes):
    methods_by_pattern.update({path: [m.decode() for m in routes[path]] for path in routes})
    add_routes(application, routes)


async def record_admin_routes(stack, application, address):
    admin_operations.extend((r.resource.canonical, r.method) for r in application.router.routes())
    return await serve_http(stack, application, address)


def print_routes(*_):
    print(json.dumps({"public": methods_by_pattern, "admin": admin_operations}), flush=True)
    os._exit(0)


if __name__ == "__main__":
    addresses = dict.fromkeys(("api_address", "admin_address", "link_address"), "127.0.0.1:0")
    config = replace(load_config(Path(sys.argv[1]), RouterConfig), enrolment=None, **addresses)
    with (
        mock.patch.object(Application, "add_routes", record_public_routes),
        mock.patch.object(main, "_serve_http", record_admin_routes),
        mock.patch.object(main.Router, "start", print_routes),
    ):
        asyncio.run(main.serve_router(lambda: config))
