"""The registry log in the object store, and one process's copy of its result.

Entry N is an object that is created once and never deleted. A writer that loses N to another reads
it, validates its change again, and tries N + 1. An invalid entry uses up its number and has no
effect. journal/registry-log.md has the reasons.
"""

import asyncio
import collections
import contextlib
import hashlib
import logging
import math
from collections.abc import Callable, Sequence

from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError, StoredObject
from hearthline.registry.entries import (
    MAX_ENTRY_BYTES,
    Change,
    Entry,
    Position,
    SigningKey,
    UnknownChangeError,
    apply_changes,
    encode_entry,
    is_operator,
    verify_entry,
)
from hearthline.registry.segments import ENTRY_DIRECTORY, get_entry_path, read_segment
from hearthline.registry.state import Registry, RegistryError
from hearthline.registry.tables import Modification
from hearthline.runtime import Runtime

MAX_ENTRY_COUNTS = {"tenants": 1_000_000, "api_keys": 1_000_000, "tokens": 100_000}
"""The limit on each kind, which writers enforce. Revoked and deleted entries do not count."""
MAX_CONFLICT_COUNT = 100

_MAX_PARALLEL_READS = 32
_MAX_RECENT_BYTES = 4 << 20
_BYTES_PER_STEP = 8 << 10
"""The size of the entries that one iteration of the event loop applies, in about 5 ms."""
_LAST_ENTRY_CHECK_INTERVAL_S = 10.0
_CONFLICT_BACKOFF_S = 0.02

_logger = logging.getLogger(__name__)


class LogFailedError(ObjectStoreUnavailableError):
    """The store's log does not continue this copy, or needs a later release."""


def describe_lost_entry(number: int) -> str:
    return f"the object {get_entry_path(number)} is absent or has changed"


class RegistryLog:
    """Reads and appends the log's entries, and applies them to `current`.

    Its coroutines raise `ObjectStoreUnavailableError`, after which a write may still apply.
    """

    def __init__(self, objects: ObjectStore, runtime: Runtime) -> None:
        self.current = Registry()
        """The registry. Only entries modify it, and `replace_copy` assigns another object."""
        self.position = Position()
        self.read_at = -math.inf
        """The start of the last read that reached the end of the log."""
        self.advanced_at = -math.inf
        """When the last entry was applied."""
        self.failure = ""
        """The message of the last read's `LogFailedError`, if it raised one."""
        self.observers: list[Callable[[list[Modification]], None]] = []
        """Called after each entry."""
        self.recent_entries: collections.deque[tuple[Position, bytes]] = collections.deque()
        """The last entries, each with the position before it."""
        self._objects = objects
        self._runtime = runtime
        self._recent_byte_count = 0
        self._last_entry_checked_at = self._end_checked_at = -math.inf
        self._read_lock = asyncio.Lock()
        self._write_lock = asyncio.Lock()
        self._failed_read: tuple[float, str] = -math.inf, ""

    def replace_copy(self, registry: Registry, position: Position) -> None:
        self.current, self.position = registry, position
        self.recent_entries.clear()
        self._failed_read = -math.inf, ""
        self._recent_byte_count, self._last_entry_checked_at = 0, -math.inf

    def find_position(self, number: int) -> Position | None:
        """Return this copy's position after `number` entries, if that is a recent one."""
        positions = (self.position, *(before for before, _ in reversed(self.recent_entries)))
        return next((each for each in positions if each.number == number), None)

    async def refresh(self) -> None:
        """Apply every entry that was created before this call. Concurrent calls share one read."""
        called_at = self._runtime.get_time()
        async with self._read_lock:
            if self.read_at > called_at:
                return
            if self._failed_read[0] > called_at:  # Otherwise a queue of timeouts would form.
                raise ObjectStoreUnavailableError(self._failed_read[1])
            try:
                await self._read_entries()
            except ObjectStoreUnavailableError as error:
                self._failed_read = self._runtime.get_time(), str(error)
                if isinstance(error, LogFailedError) and str(error) != self.failure:
                    self.failure = str(error)
                    _logger.error("registry log cannot be read", extra={"error": self.failure})
                raise
            self.failure = ""

    async def append_changes(
        self, key: SigningKey, build_changes: Callable[[Registry], Sequence[Change]]
    ) -> None:
        """Append one entry. Raises `RegistryError` if it is invalid.

        A router's entry without an effect is omitted. An operator's is not, because it must take
        the number of any earlier command's write that has failed and may still apply.

        `build_changes` is called with the latest registry before each try.
        """
        runtime = self._runtime
        await self.refresh()
        async with self._write_lock:
            for _ in range(MAX_CONFLICT_COUNT):
                if not (changes := build_changes(self.current)):
                    return
                command_id, now = runtime.generate_secret(16), runtime.get_wall_time()
                if await self._create_entry(
                    encode_entry(changes, self.position, key, command_id, now)
                ):
                    return
                await asyncio.sleep(runtime.add_jitter(_CONFLICT_BACKOFF_S))
                await self.refresh()
        raise ObjectStoreUnavailableError(f"{MAX_CONFLICT_COUNT} other changes came first")

    async def append_entry(self, data: bytes) -> bool:
        """Append a signed entry. Return False if another has its number, so that it never applies.

        A repeat with the same `data` has the result of the first call.
        """
        await self.refresh()
        entry, _ = verify_entry(data, self.current)
        if 0 <= entry.number < self.position.number:
            stored = await self._objects.get_object(get_entry_path(entry.number))
            return stored is not None and stored.data == data
        return await self._create_entry(data)

    async def apply_entries(self, number: int, entries: Sequence[bytes]) -> None:
        """Apply those of the consecutive `entries` that are new. The first has `number`."""
        byte_count = 0
        for entry_number, data in enumerate(entries, number):
            if entry_number == self.position.number:
                self._apply_entry(data)
                byte_count += len(data)
            if byte_count > _BYTES_PER_STEP:
                byte_count = 0
                await asyncio.sleep(0)

    async def _create_entry(self, data: bytes) -> bool:
        registry, number = self.current, self.position.number
        entry, author = verify_entry(data, registry)
        if not self._is_next(entry):
            raise RegistryError(f"the entry does not continue the log, which has {number} entries")
        counts = {kind: len(registry.tables[kind]) for kind in MAX_ENTRY_COUNTS}
        with registry.open_transaction(is_dry_run=True) as modifications:
            apply_changes(entry.decode_changes(), registry, author)
            for kind, limit in MAX_ENTRY_COUNTS.items():
                if len(registry.tables[kind]) > max(limit, counts[kind]):
                    raise RegistryError(f"`{kind}` would exceed {limit} entries")
        if not (modifications or is_operator(author)):
            return True
        if is_created := await self._objects.create_object(get_entry_path(number), data):
            await self.apply_entries(number, [data])
        return is_created

    async def _read_entries(self) -> None:
        get_time, count = self._runtime.get_time, 1
        while True:
            started_at, position = get_time(), self.position
            entries, is_at_end = list[bytes](), False
            if count == _MAX_PARALLEL_READS:
                entries = await read_segment(self._objects, self.current, position)
            if not entries:
                entries, is_at_end = await self._read_objects(position, count)
            await self.apply_entries(position.number, entries)
            if is_at_end:
                if started_at - self._end_checked_at > _LAST_ENTRY_CHECK_INTERVAL_S:
                    await self._check_end()
                    self._end_checked_at = started_at
                self.read_at = started_at
                return
            # Every router reads each new entry, so the first steps add few calls beyond the end.
            count = min(count * (2 if count < 4 else 4), _MAX_PARALLEL_READS)

    async def _check_end(self) -> None:
        """Raise `LogFailedError` if the absent next entry is a gap.

        Only an operator's later entry proves that, because a stolen router can create any object.
        """
        number, objects = self.position.number, self._objects
        later = await objects.list_objects(
            ENTRY_DIRECTORY, path := get_entry_path(number), _MAX_PARALLEL_READS
        )
        if not later or await objects.get_object(path):
            return
        for stored in await asyncio.gather(*(objects.get_object(each.path) for each in later)):
            with contextlib.suppress(RegistryError):
                entry, author = verify_entry(stored.data if stored else b"", self.current)
                if is_operator(author) and entry.number > number:
                    raise LogFailedError(describe_lost_entry(number))

    async def _read_objects(self, position: Position, count: int) -> tuple[list[bytes], bool]:
        """Return up to `count` entries, and whether the next one is absent.

        The last entry is read again at times, so that an emptied store does not look like the end.
        """
        now = self._runtime.get_time()
        is_due = position.number > 0 and (
            now - self._last_entry_checked_at > _LAST_ENTRY_CHECK_INTERVAL_S
        )
        paths = map(get_entry_path, range(position.number - is_due, position.number + count))
        results = await asyncio.gather(
            *map(self._objects.get_object, paths), return_exceptions=True
        )
        if is_due:
            if isinstance(last := results.pop(0), BaseException):
                raise last
            if not last or hashlib.sha256(last.data).digest() != position.entry_hash:
                raise LogFailedError(describe_lost_entry(position.number - 1))
            self._last_entry_checked_at = now
        entries: list[bytes] = []
        for result in results:
            if isinstance(result, BaseException) and not entries:
                raise result
            if not isinstance(result, StoredObject):
                return entries, result is None
            entries.append(result.data)
        return entries, False

    def _is_next(self, entry: Entry) -> bool:
        return (entry.number, entry.chain_hash) == (self.position.number, self.position.chain_hash)

    def _apply_entry(self, data: bytes) -> None:
        position, registry = self.position, self.current
        is_disputed, is_by_operator = position.is_disputed, False
        try:
            with registry.open_transaction() as modifications:
                entry, author = verify_entry(data, registry)
                if is_by_operator := is_operator(author) and entry.number == position.number:
                    is_disputed = not self._is_next(entry)
                if not self._is_next(entry):
                    raise RegistryError("the entry was signed for another position")
                apply_changes(entry.decode_changes(), registry, author)
        except RegistryError as error:
            if is_by_operator and isinstance(error, UnknownChangeError):
                raise LogFailedError(f"upgrade this router: {error}") from error
            modifications = []
            fields = {"number": position.number, "error": str(error)}
            _logger.warning("registry entry is invalid", extra=fields)
        self.position = position.add_entry(data, is_disputed=is_disputed)
        self.advanced_at = self._runtime.get_time()
        self._remember_entry(position, data)
        for observer in self.observers:
            observer(modifications)

    def _remember_entry(self, position: Position, data: bytes) -> None:
        self.recent_entries.append((position, data))
        self._recent_byte_count += len(data)
        limit = _MAX_RECENT_BYTES if len(data) <= MAX_ENTRY_BYTES else 0
        while self._recent_byte_count > limit:
            self._recent_byte_count -= len(self.recent_entries.popleft()[1])
