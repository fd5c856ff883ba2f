"""Segments: the objects that hold the archive's text.

A segment is a series of records that expire together. A record is an encoded outcome and a
checksum, so it is read with one ranged call. Its erasure replaces it with zeros,
and a trailer stands in for the zeros at a segment's end, which frees their space.
"""

import asyncio
import contextlib
import re
import zlib
from collections.abc import AsyncIterator, Container, Iterable, Iterator, Mapping, Sequence

import msgspec
import zstandard

from hearthline.archive.encoding import report_damage
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.store.values import CorruptValueError, decode_value

MAX_SEGMENT_BYTES = 4 << 20
"""The size limit of a segment with several records. An erasure rewrites the whole segment."""

_MAX_SHARED_RECORD_BYTES = 256 << 10
"""A larger record has a segment of its own, so that its erasure frees its space."""
_CHECKSUM_BYTES = 4
_TRAILER = bytes(_CHECKSUM_BYTES) + b"the rest is zeros"
"""Its own zeros complete a checksum that ends in zeros."""
_MAX_TIME_SKEW_S = 60.0
"""How far the archive time of the router that deletes expired segments can be ahead."""
_NAME = re.compile(r"\d{12,}-(\d+)-\d+")
_RECORD_START = re.compile(rb"(?P<frame>[\x81\x82]\x28\xb5\x2f\xfd)|[\x01\x02][\x80-\x8f\xde]")
"""The version byte of `encode_value`, and the start of a zstd frame or of a msgpack map."""
_MAX_UNCOMPRESSED_BYTES = 512


class _RequestInfo(msgspec.Struct):
    request_id: str


class _Outcome(msgspec.Struct):
    info: _RequestInfo


class SegmentExpiredError(Exception):
    """The segment was deleted by an archive time slightly ahead of the reader's."""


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
        is_shared = size_bytes <= _MAX_SHARED_RECORD_BYTES
        if not (segment and is_shared) or used_bytes + size_bytes > MAX_SEGMENT_BYTES:
            segment, used_bytes = Segment(f"{expires_s:012}-{entry_number}-{len(segments)}", {}), 0
            segments.append(segment)
        segment.sizes[request_id] = size_bytes
        if is_shared:
            open_segments[expires_s] = segment, used_bytes + size_bytes + _CHECKSUM_BYTES
    return segments


def parse_expiry_s(segment_name: str) -> int:
    """Return the archive time at which the segment expires."""
    return int(segment_name.partition("-")[0])


class Segments:
    """One metro's segments."""

    def __init__(self, objects: ObjectStore, archive_name: str) -> None:
        self.should_trim = True
        """Whether an erasure shortens a segment, which release 0.9.0 cannot read to its end."""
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
        path = f"{self._directory}/{segment.name}"
        await self._objects.create_object(path, b"".join(records))

    async def has_segment(self, segment: Segment) -> bool:
        return await self._objects.get_range(f"{self._directory}/{segment.name}", 0, 1) is not None

    async def read_record(self, request_id: str, location: Location, time_s: float) -> bytes | None:
        """Return the encoded outcome, or None if it is erased. `time_s` is the archive time."""
        path = f"{self._directory}/{location.segment_name}"
        start, end = location.offset, location.end_offset
        record = await self._objects.get_range(path, start, end)
        if record is None:
            if location.expires_s <= time_s + _MAX_TIME_SKEW_S:
                raise SegmentExpiredError
            raise report_damage(path, "it is absent")
        value, checksum = record[:-_CHECKSUM_BYTES], record[-_CHECKSUM_BYTES:]
        if checksum == _compute_checksum(request_id, value):
            return value
        if record != bytes(end - start) and (stored := await self._objects.get_object(path)):
            record = _restore_zeros(stored.data, end)[start:end]
        if record == bytes(end - start):
            return None
        raise report_damage(path, f"the checksum of {request_id} does not match")

    async def erase_records(self, segment_name: str, locations: Sequence[Location]) -> None:
        path = f"{self._directory}/{segment_name}"
        if not (stored := await self._objects.get_object(path)):
            return
        data = bytearray(_restore_zeros(stored.data, len(stored.data) + 1))
        for each in locations:
            end = min(each.end_offset, len(data))
            data[each.offset : end] = bytes(max(0, end - each.offset))
        if self.should_trim or stored.data.endswith(_TRAILER):
            erased = _trim_zeros(bytes(data))
        else:
            erased = bytes(data)
        if erased == stored.data:
            return
        if not await self._objects.replace_object(path, erased, stored.version):
            raise ObjectStoreUnavailableError(f"{path} was changed during its erasure")

    async def has_unexpired_segment(self, time_s: float) -> bool:
        after = f"{self._directory}/{int(time_s) + 1:012}"
        return bool(await self._objects.list_objects(self._directory, after, limit=1))

    async def iterate_expired_paths(self, time_s: float) -> AsyncIterator[list[str]]:
        """Yield pages of the segments that have expired at the archive time `time_s`."""
        async for names in self._iterate_names():
            yield (
                paths := [f"{self._directory}/{e}" for e in names if parse_expiry_s(e) <= time_s]
            )
            if len(paths) < len(names):
                return

    async def delete_entry_segments(self, entry_number: int) -> None:
        """Delete the segments of a log entry that cannot be read. This lists every segment."""
        async for names in self._iterate_names():
            for name in names:
                if name.split("-")[1] == str(entry_number):
                    await self._objects.delete_object(f"{self._directory}/{name}")

    async def recover_locations(self, entry_numbers: Container[int]) -> dict[str, Location]:
        """Find the intact records of log entries that cannot be read. This lists every segment."""
        locations: dict[str, Location] = {}
        async for names in self._iterate_names():
            for name in (each for each in names if int(each.split("-")[1]) in entry_numbers):
                stored, offset = await self._objects.get_object(f"{self._directory}/{name}"), 0
                while stored and (start := _RECORD_START.search(stored.data, offset)):
                    offset = start.start() + 1
                    if record := _parse_record(start):
                        locations[record[0]] = location = Location(name, start.start(), record[1])
                        offset = location.end_offset
                    await asyncio.sleep(0)  # Lets streams proceed.
        return locations

    async def _iterate_names(self) -> AsyncIterator[list[str]]:
        async for page in self._objects.iterate_pages(self._directory):
            names = (each.path.removeprefix(f"{self._directory}/") for each in page)
            yield [each for each in names if _NAME.fullmatch(each)]


def _parse_record(start: re.Match[bytes]) -> tuple[str, int] | None:
    """Return the request ID and the size of the record at `start`, if an intact one is there."""
    data, sizes = start.string[start.start() :], range(2, _MAX_UNCOMPRESSED_BYTES + 1)
    if start["frame"]:
        decompressor = zstandard.ZstdDecompressor().decompressobj()
        try:
            decompressor.decompress(data[1:])
        except zstandard.ZstdError:
            return None
        sizes = range(size_bytes := len(data) - len(decompressor.unused_data), size_bytes + 1)
    for size_bytes in sizes:
        with contextlib.suppress(CorruptValueError):
            request_id = decode_value(value := data[:size_bytes], _Outcome).info.request_id
            is_intact = data.startswith(_compute_checksum(request_id, value), size_bytes)
            return (request_id, size_bytes) if is_intact else None
    return None


def _trim_zeros(data: bytes) -> bytes:
    trimmed = data.rstrip(b"\0") + _TRAILER
    return trimmed if len(trimmed) < len(data) else data


def _restore_zeros(data: bytes, size_bytes: int) -> bytes:
    """Undo `_trim_zeros`, for at least the first `size_bytes`."""
    if not data.endswith(_TRAILER):
        return data
    return data[: -len(_TRAILER)].ljust(size_bytes, b"\0")


def _compute_checksum(request_id: str, value: bytes) -> bytes:
    return zlib.crc32(value, zlib.crc32(request_id.encode())).to_bytes(_CHECKSUM_BYTES)
