"""Claims in the object store, and the filter in the journal that tells which keys they may have.

A claim's digest selects one of 1,024 slices, one of the slice's 1,024 cells, and a fingerprint of
two bytes. The slice's manifest, in the object store, has each cell's fingerprints and the object of
each. The journal has a copy of the fingerprints alone, with 64 cells in each bucket. So only a
probable repeat reads the object store, and a recovered journal gets its filter from the manifests.
"""

import contextlib
import itertools
from collections.abc import Collection, Iterable
from typing import TypeAlias, TypeVar

import msgspec

from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.claims.records import StoredClaim
from hearthline.journal.archive_position import ArchivePosition
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import Entry, Result
from hearthline.store.values import encode_value

SLICE_COUNT = 1024
TAG_COUNT = 256
_CELLS_PER_SLICE = 1024
_CELLS_PER_BUCKET = 64
"""etcd wastes a third of its pages on smaller values, and each new key reads one bucket."""
_PREFIXES_PER_SLICE = (1 << 16) // SLICE_COUNT
"""Values of a digest's first two bytes."""
_FINGERPRINT_BYTES = 2
_FINGERPRINT = slice(3, 3 + _FINGERPRINT_BYTES)

_T = TypeVar("_T")
ArchivedClaims: TypeAlias = dict[bytes, StoredClaim]
"""Claims by digest.

In an object, the expiries are in archive time, which continues across recoveries.
"""


class ArchivedObject(msgspec.Struct, frozen=True, array_like=True, gc=False):
    path: str
    expires_archive_s: float
    """The expiry of the object's last claim."""


class SliceSummary(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The range of the expiries of a slice's objects. The journal has it with the buckets."""

    first_archive_s: float
    last_archive_s: float


def _create_cells() -> list[bytes]:
    return [b""] * _CELLS_PER_SLICE


class Manifest(msgspec.Struct):
    """A slice's objects. It is replaced by compare-and-swap, and loses only expired objects."""

    objects: dict[int, ArchivedObject] = {}
    """The objects by a tag of one byte, oldest first."""
    fingerprints: list[bytes] = msgspec.field(default_factory=_create_cells)
    """Each cell's fingerprints. Those of one object are adjacent."""
    tags: list[bytes] = msgspec.field(default_factory=_create_cells)
    """Each cell's object tags, one for each fingerprint."""

    def find_objects(self, digest: bytes) -> list[ArchivedObject]:
        """Return the objects that may have `digest`, oldest first."""
        cell = _get_cell_index(digest)
        indexes = _find_fingerprint(self.fingerprints[cell], digest)
        return [self.objects[tag] for tag in dict.fromkeys(self.tags[cell][i] for i in indexes)]

    def add_object(self, path: str, claims: ArchivedClaims) -> None:
        if (tag := next((i for i in range(TAG_COUNT) if i not in self.objects), None)) is None:
            raise ObjectStoreUnavailableError(f"no tag is free for the object {path}")
        self.objects[tag] = ArchivedObject(path, max(each.expires_s for each in claims.values()))
        for digest in claims:
            cell = _get_cell_index(digest)
            self.fingerprints[cell] += digest[_FINGERPRINT]
            self.tags[cell] += bytes([tag])

    def remove_objects(self, removed_tags: Collection[int]) -> None:
        for tag in removed_tags:
            del self.objects[tag]
            for cell, tags in enumerate(self.tags):
                if (start := tags.find(tag)) >= 0:
                    end, fingerprints = tags.rindex(tag) + 1, self.fingerprints[cell]
                    self.tags[cell] = tags[:start] + tags[end:]
                    self.fingerprints[cell] = (
                        fingerprints[: start * _FINGERPRINT_BYTES]
                        + fingerprints[end * _FINGERPRINT_BYTES :]
                    )

    def encode_filter(self, slice_number: int) -> dict[bytes, bytes]:
        """Return the journal's values for this slice, by key: the summary and the buckets."""
        if not (expiries := [each.expires_archive_s for each in self.objects.values()]):
            return {}
        summary = SliceSummary(min(expiries), max(expiries))
        values = {get_summary_key(slice_number): encode_value(summary)}
        for start in range(0, _CELLS_PER_SLICE, _CELLS_PER_BUCKET):
            if any(cells := self.fingerprints[start : start + _CELLS_PER_BUCKET]):
                values[_format_bucket_key(slice_number, start)] = encode_value(cells)
        return values


def get_slice_number(digest: bytes) -> int:
    return int.from_bytes(digest[:2]) // _PREFIXES_PER_SLICE


def get_slice_start(prefix: bytes, slice_number: int) -> bytes:
    """Return the lowest key of a slice's claims or buckets, or above all for `SLICE_COUNT`."""
    if slice_number == SLICE_COUNT:
        return prefix + b"g"
    return b"%b%04x" % (prefix, slice_number * _PREFIXES_PER_SLICE)


def get_summary_key(slice_number: int) -> bytes:
    return get_slice_start(keys.CLAIM_INDEX, slice_number)


def get_bucket_key(digest: bytes) -> bytes:
    return _format_bucket_key(get_slice_number(digest), _get_cell_index(digest))


def may_be_archived(bucket: Entry | None, digest: bytes) -> bool:
    """Return whether the filter matches `digest`. A corrupt bucket always does."""
    if not bucket:
        return False
    if not (cells := decode_entry(bucket, list[bytes])):
        return True
    return bool(_find_fingerprint(cells[_get_cell_index(digest) % _CELLS_PER_BUCKET], digest))


class ClaimArchive:
    """Stores one metro's archived claims. Each method may raise `ObjectStoreUnavailableError`."""

    def __init__(self, objects: ObjectStore, position: ArchivePosition) -> None:
        self.time_offset_s = position.time_offset_s
        """Archive time less journal time."""
        self._objects = objects
        self._directory = f"claims/archive/{position.archive_name}"

    @classmethod
    def open(cls, objects: ObjectStore, result: Result) -> "ClaimArchive":
        """Return the journal's archive of claims.

        `result` must have read `keys.ARCHIVE_POSITION`.
        """
        entry = result.find_entry(keys.ARCHIVE_POSITION)
        position = decode_entry(entry, ArchivePosition) if entry else None
        if not position or position.cluster_id != result.cluster_id:
            raise ObjectStoreUnavailableError("the journal has not caught up with its archive")
        return cls(objects, position)

    async def find_claims(self, digest: bytes, time_s: float) -> list[StoredClaim]:
        """Return the versions of a key's claim, oldest first. All times are journal times."""
        path = self._get_manifest_path(get_slice_number(digest))
        found = []
        for each in (await self._read_object(path, Manifest)).find_objects(digest):
            if time_s + self.time_offset_s < each.expires_archive_s:
                claims = await self._read_object(each.path, ArchivedClaims)
                if digest in claims:
                    found.append(claims[digest].shift_expiry(-self.time_offset_s))
        return found

    async def update_slice(
        self, slice_number: int, time_s: float, added_claims: ArchivedClaims, name: str
    ) -> Manifest:
        """Add an object of the unique `name`, drop the expired ones, and return the manifest."""
        manifest_path, now_s = self._get_manifest_path(slice_number), time_s + self.time_offset_s
        directory = f"{self._directory}/{slice_number}"
        stored = await self._objects.get_object(manifest_path)
        # An object that is listed before this write, and that the manifest lacks, is never used.
        paths = [each.path for each in await self._objects.list_objects(directory)]
        manifest = None
        with contextlib.suppress(DamagedObjectError):
            manifest = decode_object(manifest_path, stored.data, Manifest) if stored else None
        is_changed = not manifest
        manifest = manifest or await self._build_manifest(paths, now_s)
        expired_tags = [
            t for t, each in manifest.objects.items() if each.expires_archive_s <= now_s
        ]
        if not (is_changed or expired_tags or added_claims):
            return manifest
        manifest.remove_objects(expired_tags)
        if added_claims:
            claims = {key: e.shift_expiry(self.time_offset_s) for key, e in added_claims.items()}
            manifest.add_object(path := f"{directory}/{int(now_s):012d}-{name}", claims)
            await self._write_object(path, claims, None)
        await self._write_object(manifest_path, manifest, stored.version if stored else None)
        kept_paths = {each.path for each in manifest.objects.values()}
        for path in itertools.filterfalse(kept_paths.__contains__, paths):
            await self._objects.delete_object(path)
        return manifest

    async def list_slice_numbers(self) -> list[int]:
        """Return the numbers of the slices that have a manifest."""
        numbers, after = [], ""
        while infos := await self._objects.list_objects(f"{self._directory}/manifests", after):
            numbers += [int(each.path.rpartition("/")[2]) for each in infos]
            after = infos[-1].path
        return numbers

    async def read_checkpoint(self) -> float:
        """Return an archive time such that the manifests have every earlier claim."""
        stored = await self._objects.get_object(path := f"{self._directory}/checkpoint")
        try:
            return decode_object(path, stored.data, float) if stored else 0.0
        except DamagedObjectError:
            return 0.0

    async def write_checkpoint(self, archive_time_s: float) -> None:
        stored = await self._objects.get_object(path := f"{self._directory}/checkpoint")
        await self._write_object(path, archive_time_s, stored.version if stored else None)

    def _get_manifest_path(self, slice_number: int) -> str:
        return f"{self._directory}/manifests/{slice_number}"

    async def _build_manifest(self, paths: Iterable[str], now_s: float) -> Manifest:
        manifest = Manifest()
        for path in paths:
            claims = await self._read_object(path, ArchivedClaims)
            if any(each.expires_s > now_s for each in claims.values()):
                manifest.add_object(path, claims)
        return manifest

    async def _read_object(self, path: str, value_type: type[_T]) -> _T:
        stored = await self._objects.get_object(path)
        return decode_object(path, stored.data if stored else None, value_type)

    async def _write_object(self, path: str, value: object, version: str | None) -> None:
        objects, data = self._objects, encode_object(value)
        if version is None:
            is_written = await objects.create_object(path, data)
        else:
            is_written = await objects.replace_object(path, data, version)
        if not is_written:
            raise ObjectStoreUnavailableError(f"another router has written {path}")


def _format_bucket_key(slice_number: int, cell_index: int) -> bytes:
    start = get_slice_start(keys.CLAIM_FILTER, slice_number)
    return b"%b/%d" % (start, cell_index // _CELLS_PER_BUCKET)


def _get_cell_index(digest: bytes) -> int:
    return (int.from_bytes(digest[:3]) >> 4) % _CELLS_PER_SLICE


def _find_fingerprint(fingerprints: bytes, digest: bytes) -> list[int]:
    fingerprint, indexes, offset = digest[_FINGERPRINT], [], -1
    while (offset := fingerprints.find(fingerprint, offset + 1)) >= 0:
        if not offset % _FINGERPRINT_BYTES:
            indexes.append(offset // _FINGERPRINT_BYTES)
    return indexes
