"""One metro's archive, and the lookup of a request in it."""

import asyncio
import enum

from hearthline.archive.index import Index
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
    """Its journal was lost between the log entry and the upload of its text."""


class Archive:
    def __init__(self, objects: ObjectStore, name: str) -> None:
        self.objects = objects
        self.name = name
        self.log = Log(objects, name)
        self.index = Index(objects, name)
        self.segments = Segments(objects, name)

    async def read_outcome(self, request_id: str, time_s: float) -> bytes | Absence:
        """Return the encoded outcome at the archive time `time_s`, in three round trips."""
        is_erased, locations = await asyncio.gather(
            has_marker(self.objects, request_id), self.index.find_locations([request_id])
        )
        location = locations.get(request_id)
        if location and time_s >= location.expires_s:
            return Absence.EXPIRED
        if is_erased or not location:
            return Absence.ERASED if is_erased else Absence.UNKNOWN
        try:
            if value := await self.segments.read_record(request_id, location):
                return value
        except SegmentExpiredError:
            return Absence.EXPIRED
        return Absence.ERASED if await has_marker(self.objects, request_id) else Absence.LOST
