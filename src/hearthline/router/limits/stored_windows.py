"""Copies of the windows of limits per minute in the journal, from which a new router continues.

The holders also restore a window, but not if one router was both its holder and its coordinator.
"""

import asyncio
import contextlib
from collections.abc import Mapping, Sequence

from hearthline.router.limits.counters import Window
from hearthline.router.limits.quotas import Quota
from hearthline.runtime import Runtime
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import BACKGROUND_DELAY_S, Store, StoreUnavailableError, Transaction
from hearthline.store.scans import PAGE_SIZE
from hearthline.store.values import Stored, encode_value

_TIMEOUT_S = 0.5


class _StoredWindow(Stored, frozen=True):
    wall_time: float
    slots: list[tuple[float, float]]


class StoredWindows:
    """While the journal is down, its methods do nothing, because a rate limit must not wait."""

    def __init__(self, runtime: Runtime, store: Store) -> None:
        self._runtime = runtime
        self._store = store

    async def read_slots(self, quotas: Sequence[Quota]) -> dict[Quota, list[tuple[float, float]]]:
        """Return the argument of `Window.set_slots` for each of `quotas` that has a copy."""
        slots = {}
        with contextlib.suppress(StoreUnavailableError, TimeoutError):
            async with asyncio.timeout(_TIMEOUT_S):
                for start in range(0, len(quotas), PAGE_SIZE):
                    page = {_get_key(each): each for each in quotas[start : start + PAGE_SIZE]}
                    for entry in (await self._store.transact(Transaction(reads=[*page]))).entries:
                        if stored := decode_entry(entry, _StoredWindow):
                            age_s = max(0.0, self._runtime.get_wall_time() - stored.wall_time)
                            slots[page[entry.key]] = [(s - age_s, n) for s, n in stored.slots]
        return slots

    async def write_windows(self, windows: Mapping[Quota, Window | None]) -> None:
        """Replace the copies of `windows`. None deletes one."""
        items, runtime = list(windows.items()), self._runtime
        with contextlib.suppress(StoreUnavailableError):
            for start in range(0, len(items), PAGE_SIZE):
                page, now = items[start : start + PAGE_SIZE], runtime.get_time()
                wall_time = runtime.get_wall_time()
                puts = [
                    (_get_key(quota), encode_value(_StoredWindow(wall_time, each.list_slots(now))))
                    for quota, each in page
                    if each
                ]
                deletes = [_get_key(quota) for quota, each in page if not each]
                write = Transaction(puts=puts, deletes=deletes, max_delay_s=BACKGROUND_DELAY_S)
                await self._store.transact(write)


def _get_key(quota: Quota) -> bytes:
    return keys.RATE_WINDOW + f"{quota.tenant}/{quota.unit.value}/{quota.scope}".encode()
