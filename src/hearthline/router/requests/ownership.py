"""The requests that this router owns."""

import asyncio
from collections.abc import Coroutine
from typing import Any

from hearthline.journal.requests import OwnershipLostError
from hearthline.router.requests.lifecycle import OwnedRequest
from hearthline.runtime import Runtime


class OwnedRequests:
    """A request is listed exactly as long as a task runs its lifecycle."""

    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._entries: dict[str, tuple[OwnedRequest, asyncio.Task[None]]] = {}

    def __len__(self) -> int:
        return len(self._entries)

    def count_streams(self) -> int:
        return sum(len(request.readers.streams) for request, _ in self._entries.values())

    def get_request(self, request_id: str) -> OwnedRequest | None:
        entry = self._entries.get(request_id)
        return entry[0] if entry else None

    def start_request(self, request: OwnedRequest, lifecycle: Coroutine[Any, Any, None]) -> None:
        task = self._runtime.spawn_task(self._run_lifecycle(request, lifecycle))
        self._entries[request.info.request_id] = request, task

    def disown_requests(self) -> None:
        """End every lifecycle, because the session has ended."""
        for _, task in self._entries.values():
            # Deferred, so that a task which has not started yet still runs its clean-up.
            asyncio.get_running_loop().call_soon(task.cancel)

    def handle_tick(self, now: float) -> None:
        wall_time = self._runtime.get_wall_time()
        for request, _ in self._entries.values():
            request.handle_tick(now, wall_time)

    async def _run_lifecycle(
        self, request: OwnedRequest, lifecycle: Coroutine[Any, Any, None]
    ) -> None:
        try:
            await lifecycle
        except OwnershipLostError:
            pass
        finally:
            del self._entries[request.info.request_id]
            request.disown()
