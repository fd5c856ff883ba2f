"""Segments: the objects that hold the archive's text.

A segment is a series of records that expire together. A record is an encoded outcome and a
checksum, so it is read with one ranged call. Its erasure replaces it with zeros.
"""

import zlib
from collections.abc import Iterable, Iterator, Mapping, Sequence

import msgspec

from hearthline.archive.encoding import report_damage
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError

MAX_SEGMENT_BYTES = 4 << 20
"""The size limit of a segment with several records. An erasure rewrites the whole segment."""

_CHECKSUM_BYTES = 4


class SegmentExpiredError(Exception):
    """The segment was deleted, like every one that expires earlier."""


class Location(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """Where a request's record is."""

    segment_name: str
    offset: int
    size_bytes: int
    """The record's size, without the checksum."""

    @property
    def expires_s(self) -> int:
        return parse_expiry_s(self.segment_name)

    @property
    def end_offset(self) -> int:
        return self.offset + self.size_bytes + _CHECKSUM_BYTES


class Segment(msgspec.Struct, frozen=True):
    """The layout of a segment, which its log entry fixes before the upload."""

    name: str
    sizes: dict[str, int]
    """The size of each encoded outcome by its request ID, in the order of the records."""

    def iterate_locations(self) -> Iterator[tuple[str, Location]]:
        offset = 0
        for request_id, size_bytes in self.sizes.items():
            yield request_id, (location := Location(self.name, offset, size_bytes))
            offset = location.end_offset


def plan_segments(outcomes: Iterable[tuple[str, int, int]], entry_number: int) -> list[Segment]:
    """Lay out triples of a request ID, a size and an expiry. The names sort by their expiry."""
    segments: list[Segment] = []
    open_segments: dict[int, tuple[Segment, int]] = {}
    for request_id, size_bytes, expires_s in outcomes:
        segment, used_bytes = open_segments.get(expires_s, (None, 0))
        if not segment or used_bytes + size_bytes > MAX_SEGMENT_BYTES:
            segment, used_bytes = Segment(f"{expires_s:012}-{entry_number}-{len(segments)}", {}), 0
            segments.append(segment)
        segment.sizes[request_id] = size_bytes
        open_segments[expires_s] = segment, used_bytes + size_bytes + _CHECKSUM_BYTES
    return segments


def parse_expiry_s(segment_name: str) -> int:
    """Return the archive time at which the segment expires."""
    return int(segment_name.partition("-")[0])


class Segments:
    """One metro's segments."""

    def __init__(self, objects: ObjectStore, archive_name: str) -> None:
        self._objects = objects
        self._directory = f"outcomes/{archive_name}"

    async def create_segment(self, segment: Segment, values: Mapping[str, bytes]) -> None:
        """Upload `segment` unless it exists. A value of another size is written as erased."""
        records: list[bytes] = []
        for request_id, size_bytes in segment.sizes.items():
            value = values.get(request_id, b"")
            if len(value) == size_bytes:
                records += value, _compute_checksum(request_id, value)
            else:
                records.append(bytes(size_bytes + _CHECKSUM_BYTES))
        await self._objects.create_object(f"{self._directory}/{segment.name}", b"".join(records))

    async def read_record(self, request_id: str, location: Location) -> bytes | None:
        """Return the encoded outcome, or None if it is erased."""
        path = f"{self._directory}/{location.segment_name}"
        record = await self._objects.get_range(path, location.offset, location.end_offset)
        if record is None:
            # Segments are deleted in the order of their names, perhaps by a later time than ours.
            oldest = await self._objects.list_objects(self._directory, limit=1)
            if not oldest or oldest[0].path > path:
                raise SegmentExpiredError
            raise report_damage(path, "it is absent")
        value, checksum = record[:-_CHECKSUM_BYTES], record[-_CHECKSUM_BYTES:]
        if checksum == _compute_checksum(request_id, value):
            return value
        if record == bytes(location.end_offset - location.offset):
            return None
        raise report_damage(path, f"the checksum of {request_id} does not match")

    async def erase_records(self, segment_name: str, locations: Sequence[Location]) -> None:
        path = f"{self._directory}/{segment_name}"
        if not (stored := await self._objects.get_object(path)):
            return
        data = bytearray(stored.data)
        for each in locations:
            data[each.offset : each.end_offset] = bytes(each.end_offset - each.offset)
        if data == stored.data:
            return
        if not await self._objects.replace_object(path, bytes(data), stored.version):
            raise ObjectStoreUnavailableError(f"{path} was changed during its erasure")

    async def has_unexpired_segment(self, time_s: float) -> bool:
        after = f"{self._directory}/{int(time_s) + 1:012}"
        return bool(await self._objects.list_objects(self._directory, after, limit=1))

    async def list_expired_paths(self, time_s: float) -> list[str]:
        """Return the first of the segments that have expired at the archive time `time_s`."""
        paths = (each.path for each in await self._objects.list_objects(self._directory))
        return [path for path in paths if parse_expiry_s(path.rpartition("/")[2]) <= time_s]


def _compute_checksum(request_id: str, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(request_id.encode())).to_bytes(_CHECKSUM_BYTES)
