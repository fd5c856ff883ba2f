"""Keeps a router from using another object store than the one that its journal depends on.

An empty or foreign store answers that every erasure marker and archived outcome is absent. So a
store has a random identity, which the journal records at its first use.
"""

import asyncio
import contextlib
import logging
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar, TypeVarTuple

from hearthline.objects.atomicity import check_atomicity
from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    ObjectInfo,
    ObjectStore,
    ObjectStoreUnavailableError,
    StoredObject,
)
from hearthline.objects.stop_count import StopCount, decode_stop_count, read_stop_count, record_stop
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, Entry, Store, Transaction
from hearthline.store.values import encode_value

IDENTITY_PATH = "identity"
VERIFICATION_INTERVAL_S = 10.0

_RETRY_INTERVAL_S = 0.5
_STOP_TIMEOUT_S = 1.0
_IDENTITY_BYTES = 16
_CHECK_LOCK_PATH = "checks/lock"
_CHECK_LOCK_TIMEOUT_S = 15.0, 45.0
"""The range of the time after which a router checks a new store although another has the lock."""

_Arguments = TypeVarTuple("_Arguments")
_T = TypeVar("_T")
_logger = logging.getLogger(__name__)


class WrongStoreError(ObjectStoreUnavailableError):
    """The store's identity differs from the journal's record of it."""


async def _fetch_no_identities() -> dict[str, bytes]:
    return {}


class VerifiedObjectStore(ObjectStore):
    """Fails each call until the identity has been compared, and while it differs.

    A call repeats the comparison in the background after `VERIFICATION_INTERVAL_S`.
    """

    def __init__(self, objects: ObjectStore, journal: Store, runtime: Runtime) -> None:
        self.fetch_other_identities: Callable[[], Awaitable[dict[str, bytes]]] = (
            _fetch_no_identities
        )
        """Returns the identity of the store of each other metro that answers."""
        self.has_journal_archive: Callable[[ObjectStore], Awaitable[bool]] = _find_no_archive
        """Returns whether a store has the log entry that the journal has applied last."""
        self.found_identity = b""
        """What the store had at the last comparison, also if the journal has not recorded it."""
        self.problem = ""
        """Set while the store answers, but is not the journal's."""
        self.failure_count = 0
        self.has_serial_writes = objects.has_serial_writes
        self._objects = objects
        self._journal = journal
        self._runtime = runtime
        self._logged_error_type: type[Exception] | None = None
        self._identity: bytes | None = None
        """What the journal has recorded, once that is known."""
        self._stop_count = StopCount()
        self._refusal: str | None = "the object store has not been verified"
        self._verification: asyncio.Task[None] | None = None
        self._verification_due_at = -math.inf

    async def write_object(self, path: str, data: bytes, version: str | None) -> bool:
        return await self._call(self._objects.write_object, path, data, version)

    async def get_object(self, path: str) -> StoredObject | None:
        return await self._call(self._objects.get_object, path)

    async def get_range(self, path: str, start: int, end: int) -> bytes | None:
        return await self._call(self._objects.get_range, path, start, end)

    async def list_objects(
        self, directory: str, after: str = "", limit: int = MAX_LIST_COUNT
    ) -> list[ObjectInfo]:
        return await self._call(self._objects.list_objects, directory, after, limit)

    async def delete_object(self, path: str) -> None:
        await self._call(self._objects.delete_object, path)

    async def record_stop(self, metro: str) -> None:
        """Call it after the router's last write. It gives up quickly if a store is down."""
        if not self._refusal:
            with contextlib.suppress(StorageError, TimeoutError):
                async with asyncio.timeout(_STOP_TIMEOUT_S):
                    await record_stop(self._objects, self._journal, metro)

    async def _call(
        self, method: Callable[[*_Arguments], Awaitable[_T]], *arguments: *_Arguments
    ) -> _T:
        try:
            await self._require_identity()
            return await method(*arguments)
        except ObjectStoreUnavailableError:
            self.failure_count += 1
            raise

    async def _require_identity(self) -> None:
        if not self._verification and self._runtime.get_time() >= self._verification_due_at:
            self._verification = self._runtime.spawn_task(self._run_verification())
        if self._refusal and self._verification:
            await asyncio.wait([self._verification])
        if self._refusal:
            raise ObjectStoreUnavailableError(self._refusal)

    async def _run_verification(self) -> None:
        try:
            await self._verify_identity()
            self._refusal = self._logged_error_type = None
            self.problem = ""
        except StorageError as error:
            if isinstance(error, WrongStoreError):
                self.problem = f"the object store is refused: {error}"
            # An outage does not undo an earlier verification.
            if self._refusal or isinstance(error, WrongStoreError):
                self._refusal = f"the object store cannot be used: {error}"
                # The text of an outage differs in each retry, because it includes the time taken.
                is_new = type(error) is not self._logged_error_type
                if is_new and isinstance(error, ObjectStoreUnavailableError):
                    _logger.warning("the object store cannot be used", extra={"error": str(error)})
                    self._logged_error_type = type(error)
        finally:
            interval_s = _RETRY_INTERVAL_S if self._refusal else VERIFICATION_INTERVAL_S
            self._verification_due_at = self._runtime.get_time() + interval_s
            self._verification = None

    async def _verify_identity(self) -> None:
        stored = await self._objects.get_object(IDENTITY_PATH)
        if self._identity:
            _compare_identity(stored, self._identity)
        read = await self._journal.transact(Transaction(reads=[keys.OBJECT_STORE, keys.STOP_COUNT]))
        if not (entry := read.find_entry(keys.OBJECT_STORE)):
            stored = stored or await self._create_identity()
            self.found_identity = stored.data.strip()
            await self._check_other_metros()
            write = Transaction(
                [(keys.OBJECT_STORE, ABSENT)],
                [(keys.OBJECT_STORE, encode_value(stored.data))],
                reads=[keys.OBJECT_STORE],
                conflict_reads=[keys.OBJECT_STORE],
                is_quota_exempt=True,
            )
            (entry,) = (await self._journal.transact(write)).entries
        elif not stored:  # Another router may have created both between the two reads.
            stored = await self._objects.get_object(IDENTITY_PATH)
        if (identity := decode_entry(entry, bytes)) is None:
            identity = await self._replace_corrupt_record(entry, stored)
        _compare_identity(stored, identity)
        await self._compare_stop_count(decode_stop_count(read))
        self._identity, self.found_identity = identity, identity.strip()

    async def _replace_corrupt_record(self, entry: Entry, stored: StoredObject | None) -> bytes:
        """Record the store's identity again, if it has the archive that the journal has written."""
        if not (stored and (self._identity or await self.has_journal_archive(self._objects))):
            raise WrongStoreError(
                f"the journal's value {keys.OBJECT_STORE.decode()} is corrupt, and this store "
                "lacks the journal's archive; check `[object_store]`"
            )
        put = entry.key, encode_value(stored.data)
        write = Transaction([(entry.key, entry.revision)], [put], is_quota_exempt=True)
        await self._journal.transact(write)
        return stored.data

    async def _check_other_metros(self) -> None:
        """Refuse a store's first use if other metros answer, and none of them uses it."""
        identities = await self.fetch_other_identities()
        if identities and self.found_identity not in identities.values():
            raise WrongStoreError(
                f"the metro {min(identities)} uses another one; give all the same `[object_store]`"
            )

    async def _compare_stop_count(self, expected: StopCount) -> None:
        if not expected.count or expected == self._stop_count:
            return
        if (count := await read_stop_count(self._objects, expected)) < expected.count:
            raise WrongStoreError(
                f"its object `{expected.path}` holds {count}, and the journal expects "
                f"{expected.count}; if it is a copy, stop the routers and copy every object again, "
                "or write the expected count there to accept the loss of later changes"
            )
        self._stop_count = expected

    async def _create_identity(self) -> StoredObject:
        """Check a new store and give it an identity, or wait until another router has.

        The lock only saves calls: a check makes over 300, and a fleet's routers start together.
        """
        identity = self._runtime.generate_secret(_IDENTITY_BYTES).hex()
        timeout_at = self._runtime.get_time() + self._runtime.rng.uniform(*_CHECK_LOCK_TIMEOUT_S)
        while (
            not await self._objects.write_object(_CHECK_LOCK_PATH, identity.encode(), None)
            and self._runtime.get_time() < timeout_at
        ):
            await asyncio.sleep(_RETRY_INTERVAL_S)
            if stored := await self._objects.get_object(IDENTITY_PATH):
                return stored
        try:
            await check_atomicity(self._objects, identity)
            await self._objects.create_object(IDENTITY_PATH, identity.encode())
        finally:
            await self._objects.delete_object(_CHECK_LOCK_PATH)
        if not (stored := await self._objects.get_object(IDENTITY_PATH)):
            raise ObjectStoreUnavailableError(f"`{IDENTITY_PATH}` is absent after its creation")
        return stored


async def _find_no_archive(_: ObjectStore) -> bool:
    return False


def _compare_identity(stored: StoredObject | None, identity: bytes) -> None:
    if not stored or stored.data.strip() != identity.strip():
        found = stored.data[: 2 * _IDENTITY_BYTES].decode(errors="replace") if stored else "absent"
        raise WrongStoreError(
            f"its object `{IDENTITY_PATH}` is {found}, and the journal expects "
            f"{identity.decode(errors='replace').strip()}; check `[object_store]`"
        )
