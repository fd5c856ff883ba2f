"""Records routers' calls to the journal, the object store and other routers, and fails one."""

import asyncio
import collections
import contextlib
import enum
import functools
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import NamedTuple
from unittest import mock

from hearthline.objects.interface import ObjectStoreUnavailableError, StoredObject
from hearthline.protocol.errors import RequestError
from hearthline.router.rpc.methods import PeerReplyLostError, PeerUnavailableError
from hearthline.router.rpc.peers import Peers
from hearthline.store import keys
from hearthline.store.interface import KeyRange, StoreUnavailableError
from hearthline.testbed.simulator.journal import SimulatedStore
from hearthline.testbed.simulator.objects import SimulatedObjectStore

OUTAGE_S = 12.0
"""It exceeds the retries within one call of a client."""

_FAILURE_DELAY_S = 0.1
_ERROR_TYPES = {
    "journal": StoreUnavailableError,
    "objects": ObjectStoreUnavailableError,
    "router": PeerReplyLostError,
}


class Fault(enum.Enum):
    """After a fault the client retries as an SDK does, unless the fault says otherwise."""

    OUTAGE = enum.auto()
    """The call fails, and so do its router's calls to that service for `OUTAGE_S`."""
    OUTAGE_WITHOUT_RETRY = enum.auto()
    LOST_REPLY = enum.auto()
    LATE_WRITE = enum.auto()
    """The call fails, and applies after `Operation.delete_data` and `Operation.late_delay_s`."""
    REPEATED_WRITE = enum.auto()
    """The call succeeds, and applies again at that time, like a first try that had timed out."""
    EXIT_BEFORE = enum.auto()
    """The calling router dies, and restarts."""
    EXIT_AFTER = enum.auto()
    EXIT_WITHOUT_RETRY = enum.auto()
    """As `EXIT_AFTER`."""
    DISCONNECT_BEFORE = enum.auto()
    """The client leaves, and does not retry."""
    DISCONNECT_AFTER = enum.auto()
    DAMAGED_OBJECT = enum.auto()
    MISSING_OBJECT = enum.auto()
    CONCURRENT_CALL = enum.auto()
    """`Operation.run_concurrently` runs between the call and its reply."""
    CONCURRENT_CALL_AND_LOST_REPLY = enum.auto()
    LOST_REPLY_AND_OUTAGE = enum.auto()
    """The call applies, and then an `OUTAGE` hides whether it has."""

    @property
    def has_retries(self) -> bool:
        return not ("WITHOUT_RETRY" in self.name or self.name.startswith("DISCONNECT"))

    @property
    def destroys_object(self) -> bool:
        return self in (Fault.DAMAGED_OBJECT, Fault.MISSING_OBJECT)

    def applies_to(self, label: str) -> bool:
        service, action = label.split()[:2]
        if self.destroys_object:
            return (service, action) == ("objects", "get")
        is_write = action in ("write", "delete")
        if self in (Fault.LATE_WRITE, Fault.REPEATED_WRITE):  # A link never repeats a frame.
            return is_write or (service == "router" and self is Fault.LATE_WRITE)
        # The others leave the same state as a fault just before or at the next write.
        is_read = not is_write and service != "router"
        return not is_read or self in (
            Fault.OUTAGE,
            Fault.OUTAGE_WITHOUT_RETRY,
            Fault.CONCURRENT_CALL,
        )


class CallId(NamedTuple):
    label: str
    """Such as `objects write conversations`, `journal read record` or `router query DELETE`."""
    index: int
    """How many calls with that label have preceded it since the start of `Operation.run`."""


@dataclass
class _Call:
    label: str
    send: Callable[[], Awaitable]
    apply: Callable[[], object] | None = None
    """Applies the call without its sender."""
    path: str = ""


class Injector:
    """Applies `fault` to the call `target`. Without them it only records."""

    def __init__(self, fleet, run_concurrently, fault=None, target=None):
        self.call_ids: list[CallId] = []
        self.late_writes: list[Callable[[], object]] = []
        self.concurrent_task: asyncio.Task | None = None
        self.outage_ends_at = 0.0
        self.destroyed_path = ""
        self._fleet, self._scheduler = fleet, fleet.cluster.scheduler
        self._run_concurrently = run_concurrently
        self._fault, self._target = fault, target
        self._counts = collections.Counter()
        self._outage = None
        """The process and the service between which calls fail."""

    @contextlib.contextmanager
    def intercept_calls(self):
        run_call, transact = SimulatedObjectStore._run_call, SimulatedStore.transact
        call_method, bind = Peers._call_method, functools.partial

        async def call_objects(store, operation, path, apply):
            label = f"objects {operation} {path.partition('/')[0]}"
            send = bind(run_call, store, operation, path, apply)
            return await self._run_call(_Call(label, send, apply, path))

        async def call_journal(store, transaction):
            if transaction.is_urgent:  # A heartbeat.
                return await transact(store, transaction)
            send = bind(transact, store, transaction)
            apply = bind(store._apply_transaction, transaction)
            return await self._run_call(_Call(_describe_transaction(transaction), send, apply))

        async def call_router(peers, address, metro, method, request, handle_item):
            operation = getattr(getattr(request, "operation", None), "name", "")
            send = bind(call_method, peers, address, metro, method, request, handle_item)
            process = self._scheduler.current_process

            async def send_late():
                with contextlib.suppress(PeerUnavailableError, RequestError):
                    await call_method(peers, address, metro, method, request, lambda _: None)

            label = f"router {method.name} {operation}".strip()
            return await self._run_call(_Call(label, send, lambda: process.start_task(send_late())))

        with (
            mock.patch.object(SimulatedObjectStore, "_run_call", call_objects),
            mock.patch.object(SimulatedStore, "transact", call_journal),
            mock.patch.object(Peers, "_call_method", call_router),
        ):
            yield

    async def _run_call(self, call):
        call_id = CallId(call.label, self._counts[call.label])
        self._counts[call.label] += 1
        self.call_ids.append(call_id)
        process, service = self._scheduler.current_process, call.label.split()[0]
        error = _ERROR_TYPES[service](f"the sweep has failed the call {call_id}")
        if call_id == self._target:
            if "OUTAGE" not in self._fault.name:
                return await self._apply_fault(call, process, error)
            if self._fault is Fault.LOST_REPLY_AND_OUTAGE:
                await call.send()
            self._outage, self.outage_ends_at = (process, service), self._scheduler.now + OUTAGE_S
        if self._outage == (process, service) and self._scheduler.now < self.outage_ends_at:
            await asyncio.sleep(_FAILURE_DELAY_S)
            raise error
        return await call.send()

    async def _apply_fault(self, call, process, error):
        fault = self._fault
        if fault in (Fault.LATE_WRITE, Fault.REPEATED_WRITE):
            self.late_writes.append(call.apply)
        if fault is Fault.LATE_WRITE:
            await asyncio.sleep(_FAILURE_DELAY_S)
            raise error
        if fault.destroys_object:
            self._destroy_object(call.path)
        if fault.name.endswith("BEFORE"):
            await self._interrupt_call(process)
        result = await call.send()
        if fault.name.endswith("AFTER") or fault is Fault.EXIT_WITHOUT_RETRY:
            await self._interrupt_call(process)
        if fault.name.startswith("CONCURRENT"):
            main_process = self._scheduler.main_process
            self.concurrent_task = main_process.start_task(self._run_concurrently())
            timeout_at = self._scheduler.now + OUTAGE_S  # It may wait for this call.
            while not self.concurrent_task.done() and self._scheduler.now < timeout_at:
                await asyncio.sleep(0.01)
        if fault.name.endswith("LOST_REPLY"):
            raise error
        return result

    async def _interrupt_call(self, process):
        if self._fault.name.startswith("EXIT"):
            self._fleet.restart_router(process.name)
        else:
            for exchange in self._fleet.exchanges:
                exchange.disconnect()
        await asyncio.sleep(_FAILURE_DELAY_S)

    def _destroy_object(self, path):
        self.destroyed_path, database = path, self._fleet.cluster.object_service.database
        if self._fault is Fault.MISSING_OBJECT:
            database.delete_object(path)
        elif stored := database.objects.get(path):
            data = bytearray(stored.data)
            data[len(data) // 2] ^= 0xFF
            database.objects[path] = StoredObject(bytes(data), f"{stored.version}-damaged")


def _describe_transaction(transaction) -> str:
    accessed_keys = [*(key for key, _ in transaction.puts), *transaction.deletes] or [
        each.start if isinstance(each, KeyRange) else each for each in transaction.reads
    ]
    names = {key.removeprefix(keys.PREFIX).partition(b"/")[0].decode() for key in accessed_keys}
    return f"journal {'write' if transaction.has_writes else 'read'} {','.join(sorted(names))}"
