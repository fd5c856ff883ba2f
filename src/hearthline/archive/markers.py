"""Erasure markers: one object for each deleted request, which no restore of a journal undoes.

A marker hides the request at once, and is never deleted, because a backup of any age can return.
A second object lists the request until the janitor has erased its archived bytes.
"""

import bisect
import contextlib
from collections.abc import Collection

from hearthline.objects.interface import MAX_LIST_COUNT, ObjectInfo, ObjectStore
from hearthline.protocol.request_ids import parse_metro
from hearthline.storage_errors import OutageError

_MARKERS = "erased"
_PENDING_ERASURES = "erasing"
_CONTENT = b"erased\n"
_FREE_PAGE_COUNT = 4
_MIN_MARKERS_PER_PAGE = 20
"""A page costs about as much CPU time as this many reads."""


async def create_marker(objects: ObjectStore, request_id: str) -> None:
    await objects.create_object(_get_path(_MARKERS, request_id), _CONTENT)


async def request_erasure(objects: ObjectStore, request_id: str) -> None:
    """Record a pending erasure, and then the request's marker.

    The marker comes last, so that no request is reported as deleted while its bytes stay.
    """
    await objects.create_object(_get_path(_PENDING_ERASURES, request_id), _CONTENT)
    await create_marker(objects, request_id)


async def repeat_erasure(objects: ObjectStore, request_id: str) -> None:
    """Have the bytes of a request erased if it has a marker, because a backup has returned it."""
    if await has_marker(objects, request_id):
        await request_erasure(objects, request_id)


async def has_marker(objects: ObjectStore, request_id: str) -> bool:
    return await objects.get_object(_get_path(_MARKERS, request_id)) is not None


async def find_listed_markers(objects: ObjectStore, request_ids: Collection[str]) -> set[str]:
    """Return some of the requests that have markers, for as long as listings are the cheaper way.

    All of `request_ids` are of one metro.
    """
    remaining, found, page_count = sorted(request_ids), set[str](), 0
    # The first IDs are often a few that earlier passes have left, and far apart.
    while len(remaining) >= _MIN_MARKERS_PER_PAGE and (
        page_count < _FREE_PAGE_COUNT + len(found) // _MIN_MARKERS_PER_PAGE
    ):
        path, page_count = _get_path(_MARKERS, remaining[0]), page_count + 1
        with contextlib.suppress(OutageError):
            infos = await objects.list_objects(path.rpartition("/")[0], path[:-1])
            listed = {each.path.rpartition("/")[2] for each in infos}
            found |= listed.intersection(remaining)
            if len(infos) < MAX_LIST_COUNT:
                break
            remaining = remaining[max(1, bisect.bisect(remaining, max(listed))) :]
    return found


async def is_erasure_requested(objects: ObjectStore, request_id: str) -> bool:
    """Return whether the request has a marker, or will get one from the janitor."""
    pending = await objects.get_object(_get_path(_PENDING_ERASURES, request_id))
    return pending is not None or await has_marker(objects, request_id)


async def list_pending_erasures(
    objects: ObjectStore, metro: str, after_id: str
) -> tuple[dict[str, ObjectInfo], str]:
    """Return one page by request ID, and the `after_id` of the next, or "" if there is none."""
    directory = f"{_PENDING_ERASURES}/{metro}"
    infos = await objects.list_objects(directory, after_id and f"{directory}/{after_id}")
    page = {each.path.removeprefix(f"{directory}/"): each for each in infos}
    next_id = max(page) if len(infos) == MAX_LIST_COUNT else ""
    return {key: info for key, info in page.items() if parse_metro(key)}, next_id


async def finish_erasure(objects: ObjectStore, request_id: str) -> None:
    await objects.delete_object(_get_path(_PENDING_ERASURES, request_id))


def _get_path(directory: str, request_id: str) -> str:
    return f"{directory}/{parse_metro(request_id)}/{request_id}"
