"""Erasure markers: one object for each deleted request, which no restore of a journal undoes.

A marker is never deleted, because a backup of any age can return.
"""

from hearthline.objects.interface import ObjectStore
from hearthline.protocol.request_ids import parse_metro

_CONTENT = b"erased\n"


async def create_marker(objects: ObjectStore, request_id: str) -> None:
    await objects.create_object(_get_marker_path(request_id), _CONTENT)


async def has_marker(objects: ObjectStore, request_id: str) -> bool:
    return await objects.get_object(_get_marker_path(request_id)) is not None


def _get_marker_path(request_id: str) -> str:
    return f"erased/{parse_metro(request_id)}/{request_id}"
