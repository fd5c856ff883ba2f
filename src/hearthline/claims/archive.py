"""Claims in the object store, and the filter in the journal that tells which keys they may have.

A claim's digest selects one of 1,024 slices, and one of the slice's 64 buckets. A slice has an
index of up to 256 objects, each under a one-byte tag. A bucket has four bytes for each archived
claim: three of its digest, and the tag of its object. So only a probable repeat reads the store.
"""

from collections.abc import Collection, Iterable, Mapping
from typing import TypeAlias

import msgspec

from hearthline.archive.encoding import decode_object, encode_object
from hearthline.claims.records import StoredClaim
from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError
from hearthline.store import keys
from hearthline.store.interface import Entry, StoreUnavailableError
from hearthline.store.values import decode_value

SLICE_COUNT = 1024
BUCKETS_PER_SLICE = 64
TAG_COUNT = 256
_FINGERPRINT = slice(2, 5)
_ITEM_BYTES = 4


class ArchivedObject(msgspec.Struct, frozen=True, array_like=True, gc=False):
    path: str
    expires_journal_s: float
    """Of its last claim."""


SliceIndex: TypeAlias = dict[int, ArchivedObject]
"""By tag, oldest first."""
ArchivedClaims: TypeAlias = dict[bytes, StoredClaim]
"""The content of an object, by digest."""


class ArchiveUnavailableError(StoreUnavailableError):
    """An object that may have the claim cannot be read."""


def get_slice_number(digest: bytes) -> int:
    return int.from_bytes(digest[:2]) // BUCKETS_PER_SLICE


def get_slice_start(prefix: bytes, slice_number: int) -> bytes:
    """Return the lowest key of a slice's claims or buckets, or above all for `SLICE_COUNT`."""
    if slice_number == SLICE_COUNT:
        return prefix + b"g"
    return b"%b%04x" % (prefix, slice_number * BUCKETS_PER_SLICE)


def get_index_key(slice_number: int) -> bytes:
    return get_slice_start(keys.CLAIM_INDEX, slice_number)


def get_bucket_key(digest: bytes) -> bytes:
    return keys.CLAIM_FILTER + digest[:2].hex().encode()


def get_slice_directory(metro: str, slice_number: int) -> str:
    return f"claims/archive/{metro}/{slice_number}"


def decode_bucket(entry: Entry | None) -> bytes:
    return decode_value(entry.value, bytes) if entry else b""


def decode_index(entry: Entry | None) -> SliceIndex:
    return decode_value(entry.value, SliceIndex) if entry else {}


def find_tags(bucket: bytes, digest: bytes) -> list[int]:
    """Return the tags of the objects that may have `digest`, newest first."""
    fingerprint, tags, offset = digest[_FINGERPRINT], [], -1
    while (offset := bucket.find(fingerprint, offset + 1)) >= 0:
        if not offset % _ITEM_BYTES:
            tags.append(bucket[offset + _ITEM_BYTES - 1])
    return tags[::-1]


def update_buckets(
    buckets: Mapping[bytes, bytes],
    removed_tags: Collection[int],
    added_digests: Mapping[int, Iterable[bytes]],
) -> dict[bytes, bytes]:
    """Return `buckets`, by key, without `removed_tags` and with the digests of each added tag."""
    updated = dict(buckets)
    for key, bucket in buckets.items() if removed_tags else ():
        items = (bucket[i : i + _ITEM_BYTES] for i in range(0, len(bucket), _ITEM_BYTES))
        updated[key] = b"".join(item for item in items if item[-1] not in removed_tags)
    for tag, digests in added_digests.items():
        for digest in digests:
            key = get_bucket_key(digest)
            updated[key] = updated.get(key, b"") + digest[_FINGERPRINT] + bytes([tag])
    return updated


async def read_archived_claims(objects: ObjectStore, path: str) -> ArchivedClaims:
    try:
        stored = await objects.get_object(path)
        return decode_object(path, stored.data if stored else None, ArchivedClaims)
    except ObjectStoreUnavailableError as error:
        raise ArchiveUnavailableError(str(error)) from error


async def write_archived_claims(objects: ObjectStore, path: str, claims: ArchivedClaims) -> None:
    if not await objects.create_object(path, encode_object(claims)):
        raise ArchiveUnavailableError(f"the object {path} already exists")
