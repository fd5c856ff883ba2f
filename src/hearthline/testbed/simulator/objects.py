"""A model of the object store: its delay, its outages, and what a failed call hides."""

import asyncio
import bisect
import itertools
import time
from collections.abc import Callable
from typing import TypeVar

from hearthline.objects.identity import IDENTITY_PATH
from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    ObjectInfo,
    ObjectStore,
    ObjectStoreUnavailableError,
    StoredObject,
)
from hearthline.objects.limits import CALL_TIMEOUT_S
from hearthline.objects.policy import is_in_policy
from hearthline.testbed.plan import OBJECT_STORE_ID
from hearthline.testbed.simulator.network import Host
from hearthline.testbed.simulator.scheduler import Process, ProcessState, Scheduler

_MAX_WRITE_DELAY_S = 20.0

_T = TypeVar("_T")


class ObjectDatabase:
    """The objects, in memory."""

    def __init__(self, get_wall_time: Callable[[], float] = time.time) -> None:
        self.objects: dict[str, StoredObject] = {}
        self._infos: list[ObjectInfo] = []
        self._get_wall_time = get_wall_time
        self._version_counter = itertools.count()

    def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        if (stored.version if (stored := self.objects.get(path)) else None) != version:
            return False
        self.delete_object(path)
        self.objects[path] = StoredObject(data, str(next(self._version_counter)))
        bisect.insort(self._infos, ObjectInfo(path, len(data), self._get_wall_time()))
        return True

    def list_objects(self, directory: str, after: str, limit: int) -> list[ObjectInfo]:
        index = bisect.bisect(self._infos, max(directory + "/", after), key=lambda each: each.path)
        infos = self._infos[index : index + limit]
        return [each for each in infos if each.path.startswith(directory + "/")]

    def delete_object(self, path: str) -> None:
        if self.objects.pop(path, None):
            del self._infos[bisect.bisect_left(self._infos, path, key=lambda each: each.path)]


class MemoryObjectStore(ObjectStore):
    """A client of `database` without delays or faults."""

    def __init__(self, database: ObjectDatabase | None = None) -> None:
        self.database = database or ObjectDatabase()

    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        return await self._run_call(
            "write", path, lambda: self.database.write_object(path, data, version)
        )

    async def get_object(self, path: str) -> StoredObject | None:
        return await self._run_call("get", path, lambda: self.database.objects.get(path))

    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        stored = await self.get_object(path)
        return stored.data[start:end] if stored else None

    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        return await self._run_call(
            "list", directory, lambda: self.database.list_objects(directory, after, limit)
        )

    async def delete_object(self, path: str) -> None:
        await self._run_call("delete", path, lambda: self.database.delete_object(path))

    async def _run_call(self, operation: str, path: str, apply: Callable[[], _T]) -> _T:
        return apply()


class SimulatedObjectService:
    """The fleet's one store."""

    def __init__(self, scheduler: Scheduler) -> None:
        self.process = scheduler.main_process
        self.rng = scheduler.create_rng(OBJECT_STORE_ID)
        self.state = ProcessState.RUNNING
        """A dead service refuses calls at once, and a paused one lets them time out."""
        self.database = ObjectDatabase(self.process.runtime.get_wall_time)
        self.database.write_object(IDENTITY_PATH, b"simulated", None)  # The store is not new.
        self.host = Host(OBJECT_STORE_ID, metro="")
        self.delay_range_s = (0.02, 0.15)
        self.fault_probability = 0.0
        """Share of calls that fail. Half of them are applied, up to `_MAX_WRITE_DELAY_S` later."""
        self.observers: list[Callable[[Process, str, str], None]] = []
        """Called with a call's sender, operation and path, before the sender has its result."""


class SimulatedObjectStore(MemoryObjectStore):
    """One process's client of `service`."""

    def __init__(self, service: SimulatedObjectService, host: Host, process: Process) -> None:
        super().__init__(service.database)
        self._service = service
        self._host = host
        self._process = process

    async def _run_call(self, operation: str, path: str, apply: Callable[[], _T]) -> _T:
        assert is_in_policy(path), f"`objects/policy.py` gives no router access to {path}"
        service, rng = self._service, self._service.rng
        delay_s = rng.uniform(*service.delay_range_s) / 2
        is_partitioned = self._host.is_partitioned or service.host.is_partitioned
        is_silent = is_partitioned or service.state is ProcessState.PAUSED
        if is_silent or service.state is ProcessState.DEAD:
            await asyncio.sleep(CALL_TIMEOUT_S if is_silent else delay_s)
            raise ObjectStoreUnavailableError(f"the call for {path} has no answer")
        reply: asyncio.Future[_T] = self._process.create_future()

        def answer_call() -> None:
            result = apply()
            for observer in list(service.observers):
                observer(self._process, operation, path)
            self._process.call_later(
                delay_s, lambda: None if reply.done() else reply.set_result(result)
            )

        # The service applies a call that was sent, even if its sender dies.
        if rng.random() >= service.fault_probability:
            service.process.call_later(delay_s, answer_call)
            return await reply
        if rng.random() < 0.5:
            service.process.call_later(
                rng.choice((delay_s, _MAX_WRITE_DELAY_S * rng.random())), answer_call
            )
        await asyncio.sleep(2 * delay_s)
        raise ObjectStoreUnavailableError(f"the call for {path} failed")
