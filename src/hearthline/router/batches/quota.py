"""A tenant's limit on stored bytes, which covers uploads in progress."""

import asyncio
from collections.abc import Iterable

from hearthline.archive.concurrency import map_concurrently
from hearthline.protocol.errors import Failure, RequestError
from hearthline.router.batches import ids
from hearthline.router.batches.store import BatchStore, QueuedBatch
from hearthline.runtime import Runtime
from hearthline.storage_errors import DamagedDataError

MAX_OBJECT_COUNT = 20_000
"""The limit on one tenant's files in one metro, and on its batches. A listing reads all keys."""

_MAX_RESERVATION_AGE_S = 2 * 3600.0
"""The cleaner removes a reservation sooner, unless it is of release 0.9.0."""
_UPLOAD_WAIT_S = 2.0
"""The wait for later uploads to withdraw."""
_POLL_INTERVAL_S = 0.5


class StorageQuota:
    def __init__(self, store: BatchStore, runtime: Runtime, max_bytes: int) -> None:
        self._store = store
        self._runtime = runtime
        self._max_bytes = max_bytes

    async def check_space(self, tenant: str, own_key: str | None = None) -> None:
        """Refuse a tenant above its limit. `own_key` is a reservation that the caller has created.

        Each upload lists after it has reserved, so of two concurrent ones at least one counts both.
        The earlier one then waits for the other to withdraw.
        """
        store, get_time = self._store, self._runtime.get_time
        started_at = get_time()
        while True:
            # An upload creates its record before it deletes its reservation.
            oldest_at = self._runtime.get_wall_time() - _MAX_RESERVATION_AGE_S
            reservations = [
                r for r in await store.list_reservations(tenant) if r.made_at > oldest_at
            ]
            keys, queue = await asyncio.gather(
                store.list_file_keys(tenant), store.list_tenant_queue(tenant)
            )
            upload_keys = [each.key for each in reservations if own_key]
            if self._is_within_limit([*keys, *upload_keys, *_list_inputs(queue)]):
                return
            keys += _list_inputs(await self.list_unfinished(queue))
            if self._is_within_limit([*keys, *upload_keys]):
                return
            earlier_keys = [key for key in upload_keys if key <= (own_key or "")]
            is_overdue = get_time() > started_at + _UPLOAD_WAIT_S
            if is_overdue or not self._is_within_limit([*keys, *earlier_keys]):
                raise self._create_refusal([*keys, *upload_keys], own_key)
            await asyncio.sleep(self._runtime.add_jitter(_POLL_INTERVAL_S))

    async def list_unfinished(self, queue: list[QueuedBatch]) -> list[QueuedBatch]:
        """A finished batch stays in the queue until a metro that is down has its receipts."""

        async def is_unfinished(queued: QueuedBatch) -> bool:
            try:
                state = await self._store.read_state(queued.tenant, queued.key)
            except DamagedDataError:
                return True
            return not (state and state.is_finished)

        results = await map_concurrently(is_unfinished, queue)
        return [queued for queued, result in zip(queue, results, strict=True) if result]

    def _is_within_limit(self, keys: Iterable[str]) -> bool:
        sizes = _collect_sizes(keys)
        return sum(sizes.values()) <= self._max_bytes and len(sizes) <= MAX_OBJECT_COUNT

    def _create_refusal(self, keys: list[str], own_key: str | None) -> RequestError:
        sizes = _collect_sizes(keys)
        sizes.pop(ids.parse_data_key(own_key or ""), None)
        message = (
            f"The tenant has {len(sizes)} files and uploads with {sum(sizes.values())} bytes in "
            f"this metro, and may have {MAX_OBJECT_COUNT} with {self._max_bytes} bytes. "
            "Delete some files."
        )
        return RequestError(Failure(429, "storage_limit_exceeded", message))


def _list_inputs(queue: list[QueuedBatch]) -> list[str]:
    """A deleted file counts while a batch reads it."""
    return [queued.input_file_key for queued in queue]


def _collect_sizes(file_keys: Iterable[str]) -> dict[str, int]:
    sizes: dict[str, int] = {}
    for key in file_keys:
        data_key = ids.parse_data_key(key)
        sizes[data_key] = max(sizes.get(data_key, 0), ids.parse_size_bytes(key))
    return sizes
