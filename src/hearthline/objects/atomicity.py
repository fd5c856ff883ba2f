"""Checks that an object store's conditional writes have one winner.

Several S3 services accept the conditions, and let two concurrent writers win all the same.
"""

import asyncio
import contextlib

from hearthline.objects.interface import ObjectStore, ObjectStoreUnavailableError

_RACE_COUNT = 48
_WRITER_COUNT = 2
"""SeaweedFS serves a loser every 2 to 3 s. A third would time out, and could follow the delete.

So a fault that needs three concurrent writers goes unseen.
"""


class NonAtomicStoreError(ObjectStoreUnavailableError):
    """The store must not be used, because it would lose acknowledged writes."""


async def check_atomicity(store: ObjectStore, check_id: str) -> None:
    """Race creations and replacements below `checks/CHECK_ID`, which must be unique."""
    paths = [f"checks/{check_id}/{index}" for index in range(_RACE_COUNT)]
    results = await asyncio.gather(*(_check_path(store, p) for p in paths), return_exceptions=True)
    errors = [each for each in results if each]
    if errors:
        raise max(errors, key=lambda error: isinstance(error, NonAtomicStoreError))


async def _check_path(store: ObjectStore, path: str) -> None:
    try:
        version = await _race_writes(store, path, None)
        await _race_writes(store, path, version)
    finally:
        with contextlib.suppress(ObjectStoreUnavailableError):
            await store.delete_object(path)


async def _race_writes(store: ObjectStore, path: str, version: str | None) -> str:
    """Return the winner's version."""
    values = [f"{version} {index}".encode() for index in range(_WRITER_COUNT)]
    results = await asyncio.gather(*(_try_write(store, path, each, version) for each in values))
    winners = [value for value, is_written in zip(values, results, strict=True) if is_written]
    stored = await store.get_object(path)
    # A winner whose reply was lost reports a failure, so there may seem to be none.
    if len(winners) > 1 or (winners and not (stored and stored.data == winners[0])):
        header = "If-Match" if version else "If-None-Match"
        raise NonAtomicStoreError(
            f"the object store's conditional writes are not atomic: {len(winners)} of "
            f"{_WRITER_COUNT} concurrent writes with {header} succeeded, but it keeps at most one"
        )
    if not (stored and stored.data in values):
        raise ObjectStoreUnavailableError(
            f"the object store applied no write of {path}; are writes permitted?"
        )
    return stored.version


async def _try_write(store: ObjectStore, path: str, data: bytes, version: str | None) -> bool:
    """Return whether a conditional write has succeeded, and False after a timeout.

    Some services make concurrent writers of one path wait beyond the timeout.
    """
    with contextlib.suppress(ObjectStoreUnavailableError):
        return await store.write_object(path, data, version)
    return False
