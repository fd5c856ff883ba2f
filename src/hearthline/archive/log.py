"""A metro's log: consecutively numbered entries, each of which is created once.

An entry decides which outcomes are archived and which usage is billed. It holds no text.
"""

import contextlib
import re

import msgspec

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.archive.segments import Segment
from hearthline.billing.bills import Bill, Payment
from hearthline.billing.spend import SpendChange
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import ObjectInfo, ObjectStore, ObjectStoreUnavailableError

_NAME = re.compile(r"\d{16}")


class KeyEvidence(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """What a recovered journal needs in order to rebuild the claim of an idempotency key."""

    key_hash: bytes
    body_hash: bytes
    retention_s: float
    has_won: bool = True
    """False if the request's last owner did not know that."""


class LogEntry(msgspec.Struct, frozen=True, omit_defaults=True):
    cluster_id: int = 0
    """The cluster ID of the journal that the entry was made from.

    The first entry of each cluster is its fence.

    It is 0 for migrated usage, which precedes every fence.
    """
    time_s: float = 0.0
    """Archive time: journal time, continued across recoveries."""
    written_at: float = 0.0
    """The time of the write, by the writer's wall clock."""
    indexed_number: int = 0
    """The outcomes of all entries below this number were in the index."""
    usage: list[UsageRecord] = []
    segments: list[Segment] = []
    """The segments that are uploaded after this entry is created, and before the next one is."""
    journal_update: bytes = b""
    """Opaque to the archive: what the entry changes in the journal."""
    keys: dict[str, KeyEvidence] = {}
    """The evidence of each new outcome that has an idempotency key, by request ID."""
    payments: list[Payment] = []
    """The homes' pay for `usage`."""
    spend_changes: list[SpendChange] = []
    closed_bills: dict[str, Bill] = {}
    """The versions for `ClosedBills`, which are created before the next entry is, by request ID."""


class Log:
    def __init__(self, objects: ObjectStore, archive_name: str) -> None:
        self._objects = objects
        self._directory = f"log/{archive_name}"

    async def create_entry(self, number: int, entry: LogEntry) -> LogEntry:
        """Create the entry `number` unless it exists, and return the one that is stored."""
        if await self._objects.create_object(self._get_path(number), encode_object(entry)):
            return entry
        return await self.read_entry(number)

    async def find_entry(self, number: int) -> LogEntry | None:
        stored = await self._objects.get_object(path := self._get_path(number))
        return decode_object(path, stored.data, LogEntry) if stored else None

    async def read_entry(self, number: int) -> LogEntry:
        """Return an entry that must exist."""
        stored = await self._objects.get_object(path := self._get_path(number))
        return decode_object(path, stored.data if stored else None, LogEntry)

    async def read_intact_entry(self, number: int, step: int = 1) -> tuple[int, LogEntry]:
        """Return the first undamaged entry from `number` on, in steps of `step`, and its number."""
        while True:
            stored = await self._objects.get_object(path := self._get_path(number))
            try:
                return number, decode_object(path, stored.data if stored else None, LogEntry)
            except DamagedObjectError:
                if not stored:
                    raise
            number += step

    async def list_numbers(self, start_number: int, limit: int) -> list[int]:
        infos = await self._list_entries(start_number, limit)
        return [int(each.path.rpartition("/")[2]) for each in infos]

    async def find_end_number(self) -> int:
        """Return the number after the newest entry. The oldest entries may have been deleted.

        A listing crosses the gaps that deletes leave, and a read confirms that it is not faulty.
        """
        low = 0
        while (listed := await self.list_numbers(low, limit=1)) or await self._has_entry(low):
            low, high, step = (listed[0] if listed else low) + 1, None, 1
            while high is None or low < high:
                number = low + step - 1 if high is None else (low + high) // 2
                if await self._has_entry(number):
                    low, step = number + 1, 4 * step
                else:
                    high = number
        return low

    async def find_number(self, written_at: float) -> int:
        """Return a number below which all entries precede the wall time `written_at`."""
        high = await self.find_end_number()
        low = (await self.list_numbers(0, limit=1) or [0])[0]
        while low < high:
            middle = (low + high) // 2
            with contextlib.suppress(DamagedObjectError):
                if (await self.read_entry(middle)).written_at < written_at:
                    low = middle + 1
                    continue
            high = middle
        return low

    async def measure_age_s(self, number: int) -> float:
        """Return the age of an existing entry by the store's own clock."""
        probe_directory, path = f"clock/{self._directory}", self._get_path(number)
        await self._objects.delete_object(f"{probe_directory}/probe")
        await self._objects.create_object(f"{probe_directory}/probe", b"probe")
        probes = await self._objects.list_objects(probe_directory, limit=1)
        entries = await self._list_entries(number, limit=1)
        if not (probes and entries):
            raise ObjectStoreUnavailableError(f"the age of {path} could not be measured")
        return probes[0].modified_at - entries[0].modified_at

    async def delete_entries(self, numbers: list[int]) -> None:
        await map_concurrently(self._objects.delete_object, map(self._get_path, numbers))

    async def _has_entry(self, number: int) -> bool:
        return await self._objects.get_range(self._get_path(number), 0, 1) is not None

    async def _list_entries(self, start_number: int, limit: int) -> list[ObjectInfo]:
        after = self._get_path(start_number - 1) if start_number else ""
        entries: list[ObjectInfo] = []
        async for page in self._objects.iterate_pages(self._directory, after, limit):
            entries += (e for e in page if _NAME.fullmatch(e.path, len(self._directory) + 1))
            if len(entries) >= limit:
                break
        return entries[:limit]

    def _get_path(self, number: int) -> str:
        return f"{self._directory}/{number:016}"
