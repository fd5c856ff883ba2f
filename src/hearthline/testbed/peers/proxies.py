"""The launcher's interface to the peers that are HTTP proxies in front of the engines."""

import asyncio
import contextlib
from http import HTTPStatus
from typing import Protocol

import aiohttp

from hearthline.config import ConfigError
from hearthline.testbed.peers import haproxy, sglang_router
from hearthline.testbed.peers.config import ProxyConfig

_READY_TIMEOUT_S = 120.0
_READY_POLL_INTERVAL_S = 0.1


class _Proxy(Protocol):
    def find_program(self) -> list[str]: ...

    def prepare_arguments(self, config: ProxyConfig) -> list[str]: ...


_PROXIES: dict[str, _Proxy] = {"haproxy": haproxy, "sglang-router": sglang_router}
PROXY_POLICIES = tuple(_PROXIES)


def check_proxy_installed(policy: str) -> None:
    """Raise a `ConfigError` with installation instructions if the program is missing."""
    _PROXIES[policy].find_program()


def prepare_proxy(policy: str, config: ProxyConfig) -> list[str]:
    """Write the files of one instance and return its command line. It runs as one process."""
    proxy = _PROXIES[policy]
    return [*proxy.find_program(), *proxy.prepare_arguments(config)]


async def wait_until_proxy_ready(policy: str, config: ProxyConfig) -> None:
    """Wait until the instance listens and knows all its engines, which must be running."""
    url = f"http://{config.host}:{config.port}/readiness"
    try:
        async with asyncio.timeout(_READY_TIMEOUT_S), aiohttp.ClientSession() as session:
            while not await _is_ready(session, url, len(config.backends)):
                await asyncio.sleep(_READY_POLL_INTERVAL_S)
    except TimeoutError:
        raise ConfigError(f"{policy} at {url} is not ready after {_READY_TIMEOUT_S:g} s") from None


async def _is_ready(session: aiohttp.ClientSession, url: str, backend_count: int) -> bool:
    with contextlib.suppress(aiohttp.ClientError):
        async with session.get(url) as response:
            if response.status == HTTPStatus.OK:
                # sglang-router is "ready" with its first worker. HAProxy, which knows all
                # servers from the start, answers in HTML.
                is_json = response.content_type == "application/json"
                return not is_json or (await response.json())["total_workers"] == backend_count
    return False
