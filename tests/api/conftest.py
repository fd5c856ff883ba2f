import uvloop

from tests.support.api_fixtures import (
    api_server,  # noqa: F401
    catalogue,  # noqa: F401
    http,  # noqa: F401
    port,  # noqa: F401
    sdk,  # noqa: F401
    send_bytes,  # noqa: F401
    service,  # noqa: F401
)


def pytest_asyncio_loop_factories():
    """Routers run on uvloop, whose transports buffer and close differently from asyncio's."""
    return {"uvloop": uvloop.new_event_loop}
