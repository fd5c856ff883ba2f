"""Serves each call on a file or a batch in the metro that stores it, whichever router gets it."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Iterator
from http import HTTPStatus
from typing import Any, Generic, NamedTuple, TypeAlias, TypeVar

import msgspec
from msgspec.structs import replace

from hearthline.journal.archive_position import has_batch_objects
from hearthline.objects.interface import ObjectStoreUnavailableError
from hearthline.protocol.errors import Failure, RequestError
from hearthline.registry.key_proofs import KeyProof
from hearthline.router import failures
from hearthline.router.batches.cleaner import BatchCleaner, pace_cleaner
from hearthline.router.batches.feeder import Feeder
from hearthline.router.batches.ids import BatchKey, FileKey, Location
from hearthline.router.batches.operations import (
    BATCH_NOT_FOUND,
    CREATION_UNCONFIRMED,
    FILE_NOT_FOUND,
    BatchRequest,
    KeyQuery,
    Operations,
    PartQuery,
)
from hearthline.router.batches.pacing import BULK_DELAY_S, CpuPacer, PacedObjectStore
from hearthline.router.batches.records import Batch, FileRecord
from hearthline.router.batches.runner import LineCodec
from hearthline.router.batches.store import BatchStore
from hearthline.router.core import Router
from hearthline.router.rpc.methods import (
    IncomingCall,
    PeerReplyLostError,
    PeerUnavailableError,
    StreamMethod,
)
from hearthline.router.subsystems import Loop
from hearthline.storage_errors import DamagedDataError, OutageError

_STORED_MIB = 100 << 10
_EMBEDDED_STORED_MIB = 10 << 10
"""The embedded store shares its disk with a journal."""
_MAX_ROUTER_TRIES = 3
_STORE_UNAVAILABLE = Failure(
    503, failures.ARCHIVE_UNAVAILABLE.code, "The object store of files and batches is unavailable."
)
_A = TypeVar("_A")
_R = TypeVar("_R")


class Caller(NamedTuple):
    tenant: str
    key: KeyProof


class _RemoteCall(msgspec.Struct, Generic[_A]):
    caller: Caller
    argument: _A


RoutedCall: TypeAlias = Callable[[Caller, str, _A], Awaitable[_R]]
"""Takes the metro as its second argument. Raises `RequestError`."""


class BatchService:
    """Routes each of the `Operations` to its metro, and owns the feeder and the cleaner."""

    def __init__(self, router: Router, codec: LineCodec) -> None:
        self.metro = router.config.metro
        self.runtime = router.runtime
        pacer = CpuPacer(router.fleet.loop_lag, router.runtime.get_time)
        self.bulk_pacer = CpuPacer(router.fleet.loop_lag, router.runtime.get_time, BULK_DELAY_S)
        objects = PacedObjectStore(router.objects, pacer)
        self.store = BatchStore(objects, router.store, router.journal.state)
        cleaner_objects = pace_cleaner(router.objects, pacer)
        self._cleaner = BatchCleaner(
            BatchStore(cleaner_objects, router.store, router.journal.state),
            has_serial_writes=router.objects.has_serial_writes,
        )
        self._router = router
        self._feeder = Feeder(router, self.store, codec, pacer, self.bulk_pacer)
        limits = router.config.batch_limits
        if not limits.stored_mib:
            is_embedded = not router.config.resolve_object_store().endpoint
            limits = replace(
                limits, stored_mib=_EMBEDDED_STORED_MIB if is_embedded else _STORED_MIB
            )
        self.operations = local = Operations(
            self.store,
            router.store,
            router.runtime,
            limits,
            self._feeder.announce_change,
            router.catalogue.list_batch_rates,
            lambda: [each for each in self._list_metros() if each != self.metro],
        )
        route = self._route_operation
        self.read_file = route(local.read_file, FileKey, FileRecord, FILE_NOT_FOUND)
        self.read_part = route(local.read_part, PartQuery, bytes, FILE_NOT_FOUND)
        self.delete_file = route(local.delete_file, FileKey, None, FILE_NOT_FOUND)
        self.list_file_keys = route(local.list_file_keys, KeyQuery, list[FileKey], FILE_NOT_FOUND)
        self.create_batch = route(
            local.create_batch, BatchRequest, Batch, FILE_NOT_FOUND, CREATION_UNCONFIRMED
        )
        self.read_batch = route(local.read_batch, BatchKey, Batch, BATCH_NOT_FOUND)
        self.cancel_batch = route(local.cancel_batch, BatchKey, Batch, BATCH_NOT_FOUND)
        self.list_batch_keys = route(
            local.list_batch_keys, KeyQuery, list[BatchKey], BATCH_NOT_FOUND
        )

    def list_loops(self) -> list[Loop]:
        return [self._feeder.run(), self._cleaner.run(self._router.jobs)]

    async def list_locations(
        self, list_keys: RoutedCall[KeyQuery, list[str]], caller: Caller, query: KeyQuery
    ) -> list[Location]:
        """Merge every metro's keys. One that is down fails the call only if it may have some."""

        async def list_metro(metro: str) -> list[Location]:
            try:
                return [Location(key, metro) for key in await list_keys(caller, metro, query)]
            except RequestError:
                with self.guard_local_call():
                    if metro == self.metro or await has_batch_objects(
                        self._router.objects, metro, caller.tenant
                    ):
                        raise
                return []

        pages = await asyncio.gather(*map(list_metro, self._list_metros()))
        locations = sorted((each for page in pages for each in page), reverse=query.is_descending)
        return locations[: query.limit]

    @contextlib.contextmanager
    def guard_local_call(self) -> Iterator[None]:
        """Turn an outage or damage into a 503. So does a registry that may lack a revocation."""
        failure = failures.JOURNAL_UNAVAILABLE
        if self._router.membership.is_registry_current:
            try:
                yield
                return
            except DamagedDataError:
                failure = failures.ARCHIVE_DAMAGED
            except OutageError as error:
                is_store = isinstance(error, ObjectStoreUnavailableError)
                failure = _STORE_UNAVAILABLE if is_store else failure
        raise failures.create_client_error(failure, self.runtime.add_jitter)

    def _list_metros(self) -> list[str]:
        routing = self._router.get_routing()
        metros = {self.metro, *(each.name for each in self._router.config.metros)}
        return sorted(metros - {*(routing.lost_metros if routing else ())})

    def _route_operation(
        self,
        operation: Callable[[str, _A], Awaitable[_R]],
        argument_type: Any,
        result_type: Any,
        not_found: Failure,
        reply_lost: Failure | None = None,
    ) -> RoutedCall[_A, _R]:
        """Return a call that runs `operation` in any metro.

        An operation with `reply_lost` is not repeated. `not_found` is for a removed metro.
        """
        router, name = self._router, f"batches.{operation.__name__}"
        method = StreamMethod[_RemoteCall[_A], None, _R](
            name,
            _RemoteCall[argument_type],
            None,
            result_type,
            is_fleet_wide=True,
            is_bulk=result_type is bytes,
        )

        async def serve_call(remote: _RemoteCall[_A], call: IncomingCall[None]) -> _R:
            tenant, key = remote.caller
            router.tenants.check_key_proof(key, tenant, call.caller_metro)
            with self.guard_local_call():
                return await operation(tenant, remote.argument)

        async def call_operation(caller: Caller, metro: str, argument: _A) -> _R:
            if not router.ingress.metros.list_addresses(metro):
                with self.guard_local_call():
                    metro = await router.ingress.resolver.find_present_name(metro)
                    if metro == self.metro:
                        return await operation(caller.tenant, argument)
            if not (addresses := router.ingress.metros.list_addresses(metro)):
                raise RequestError(
                    router.ingress.resolver.describe_unlisted_metro(metro, not_found)
                )
            self.runtime.rng.shuffle(addresses)
            failure = failures.describe_unavailable_metro(metro)
            for address in sorted(addresses, key=router.peers.is_unreachable)[:_MAX_ROUTER_TRIES]:
                remote = _RemoteCall(caller, argument)
                try:
                    return await router.peers.call_stream(
                        address, method, remote, lambda _: None, metro=metro
                    )
                except PeerUnavailableError as error:
                    if reply_lost and isinstance(error, PeerReplyLostError):
                        raise RequestError(reply_lost) from None
                except RequestError as error:
                    failure = error.failure
                    if failure.status != HTTPStatus.SERVICE_UNAVAILABLE or failure == reply_lost:
                        raise
            raise failures.create_client_error(failure, self.runtime.add_jitter)

        router.peers.register_stream_handler(method, serve_call)
        return call_operation
