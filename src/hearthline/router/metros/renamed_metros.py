"""Finds the metro that holds the IDs of an earlier name. Only that metro knows its names."""

import asyncio
import contextlib
import math

from hearthline.journal.metro_names import MetroNames
from hearthline.protocol.errors import RequestError
from hearthline.router import failures
from hearthline.router.metros.first_routers import FirstRouterMethod, FirstRouters
from hearthline.router.rpc.methods import PeerUnavailableError
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError

_LIST_NAMES = FirstRouterMethod[None, list[str]]("metro_names", None, list[str], is_stateless=True)
_TIMEOUT_S = 2.0
_RETRY_INTERVAL_S = 5.0
"""The least time between two rounds of calls, since a client can send any name."""


class RenamedMetros:
    def __init__(self, names: MetroNames, first_routers: FirstRouters, runtime: Runtime) -> None:
        self._own_names = names
        self._first_routers = first_routers
        self._get_time = runtime.get_time
        self._names: dict[str, list[str]] = {}
        """By each other metro's present name. They change only with that name."""
        self._asked_at = -math.inf
        self._lock = asyncio.Lock()
        first_routers.register_handler(_LIST_NAMES, self._list_own_names)

    async def find_present_name(self, name: str) -> str | None:
        """Return the other metro that was called `name`, or None if there is none.

        Raises `RequestError` if a metro that has not answered may be it, or if two claim it.
        """
        metros = self._first_routers.list_metros()[1:]

        def list_claimants() -> list[str]:
            return [each for each in metros if name in self._names.get(each, ())]

        if not list_claimants():
            async with self._lock:
                if self._get_time() > self._asked_at + _RETRY_INTERVAL_S:
                    unknown_metros = [each for each in metros if each not in self._names]
                    await asyncio.gather(*map(self._fetch_names, unknown_metros))
                    self._asked_at = self._get_time()
        if len(claimants := list_claimants()) == 1:
            return claimants[0]
        if claimants or not self._names.keys() >= set(metros):
            raise RequestError(failures.describe_unlisted_metro(name))
        return None

    async def _fetch_names(self, metro: str) -> None:
        with contextlib.suppress(PeerUnavailableError, RequestError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                self._names[metro] = await self._first_routers.call(metro, _LIST_NAMES, None)

    async def _list_own_names(self, _: None, __: str) -> list[str]:
        try:
            return await self._own_names.list_names()
        except StorageError:
            raise RequestError(failures.ARCHIVE_UNAVAILABLE) from None
