"""One metro's archive, and the lookup of a request in it."""

import asyncio
import enum

from hearthline.archive.closed_bills import ClosedBills
from hearthline.archive.index import Index, IndexCache
from hearthline.archive.log import Log
from hearthline.archive.markers import has_marker
from hearthline.archive.segments import SegmentExpiredError, Segments
from hearthline.objects.interface import ObjectStore

INDEX_MARGIN_S = 2 * 86_400.0
"""The index outlasts the longest retention by this, which exceeds the life of any request."""


class Absence(enum.Enum):
    """Why the archive has no outcome for a request."""

    UNKNOWN = enum.auto()
    EXPIRED = enum.auto()
    ERASED = enum.auto()
    LOST = enum.auto()
    """The request's journal was lost between the log entry and the upload of its text."""


class Archive:
    def __init__(self, objects: ObjectStore, name: str) -> None:
        self.objects = objects
        self.name = name
        self.log = Log(objects, name)
        self.index = Index(objects, name)
        self.segments = Segments(objects, name)
        self.closed_bills = ClosedBills(objects, name)

    async def read_outcome(
        self, request_id: str, time_s: float, cache: IndexCache
    ) -> bytes | Absence:
        """Return the encoded outcome at the archive time `time_s`, in up to three round trips."""
        is_erased, found = await asyncio.gather(
            has_marker(self.objects, request_id), self._read_record(request_id, time_s, cache)
        )
        if found is Absence.LOST and not is_erased:  # The marker precedes the record's erasure.
            is_erased = await has_marker(self.objects, request_id)
        return Absence.ERASED if is_erased and found is not Absence.EXPIRED else found

    async def _read_record(
        self, request_id: str, time_s: float, cache: IndexCache
    ) -> bytes | Absence:
        if not (location := await self.index.find_location(request_id, cache)):
            return Absence.UNKNOWN
        if time_s >= location.expires_s:
            return Absence.EXPIRED
        try:
            return await self.segments.read_record(request_id, location) or Absence.LOST
        except SegmentExpiredError:
            return Absence.EXPIRED
