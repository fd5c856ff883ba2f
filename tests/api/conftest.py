from tests.support.api_fixtures import (
    api_server,  # noqa: F401
    catalogue,  # noqa: F401
    http,  # noqa: F401
    port,  # noqa: F401
    sdk,  # noqa: F401
    service,  # noqa: F401
)
