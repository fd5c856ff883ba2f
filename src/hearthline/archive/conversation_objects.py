"""The objects of one metro's `/v1/conversations`. A document's content is opaque here.

| Path below `conversations/METRO/`  | Content                                                  |
|------------------------------------|----------------------------------------------------------|
| `TENANT/HASH`                      | A document, or its tombstone, which stops a late creation |
| `=erasing/TENANT/ID=NONCE`         | A marker: the document may list responses to erase       |
| `=turns/TENANT/RESPONSE_ID`        | The conversation of a turn that has run in this metro    |
| `=turns/=progress`                 | How far `TurnLinker` has got                             |

`HASH` does not give a conversation's ID. An ID with the time 0 and `HASH` as its secret names it.
"""

import contextlib
import enum
import hashlib
import re
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import NamedTuple, TypeVar

import msgspec

from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import DamagedObjectError, decode_object, encode_object
from hearthline.objects.interface import (
    MAX_LIST_COUNT,
    ObjectInfo,
    ObjectStore,
)
from hearthline.protocol.request_ids import format_id_prefix, format_request_id, parse_metro
from hearthline.runtime import Runtime
from hearthline.storage_errors import StorageError

DIRECTORY = "conversations"
MIN_COUNTED_BYTES = 4096
"""The minimum size that each object counts towards the quota."""
ESTIMATE_INTERVAL_S = 60.0
TOMBSTONE = encode_object({"created_at": 0, "is_deleted": True})
"""Every other document is larger, so a listing tells them apart."""

_MARKERS = "=erasing"
_TURN_LINKS = "=turns"
"""No tenant's name has a `=`."""
_NAME_BYTES = 16
_DOCUMENT_PATH = re.compile(rf"{DIRECTORY}/([^/]+)/([^/=]+)/([0-9a-f]{{{2 * _NAME_BYTES}}})")
_NAME_COUNT = 1 << 8 * _NAME_BYTES
_MIN_SAMPLED_SHARE = 1 / 64
_T = TypeVar("_T")


class Action(enum.IntEnum):
    READ = 0
    CREATE = 1
    REPLACE = 2
    DELETE = 3
    """Only a router of release 0.9.0 sends it."""


class ObjectCall(msgspec.Struct, frozen=True):
    action: Action
    data: bytes = b""
    version: str = ""
    """A `REPLACE` without it creates the object, whatever the tenant's quota."""
    owes_erasure: bool = False
    """Whether a `REPLACE` lists further responses to erase, so that a marker must precede it."""


class ErasureMarker(NamedTuple):
    tenant: str
    conversation_id: str
    nonce: str


class ObjectReply(msgspec.Struct, frozen=True):
    data: bytes = b""
    """The content that a `READ` returns. Empty if the object is absent."""
    version: str = ""
    is_written: bool = False
    is_over_quota: bool = False
    """Whether the tenant is over its quota, so that a `CREATE` has no effect.

    The caller decides which replacements add text.
    """


class _Estimate(NamedTuple):
    started_at: float
    size_bytes: float


class ConversationObjects:
    def __init__(
        self, objects: ObjectStore, metro: str, quota_bytes: float, runtime: Runtime
    ) -> None:
        self._objects = objects
        self._metro = metro
        self.list_metro_names: Callable[[], Awaitable[list[str]]] = self._list_only_name
        """Returns the former names too. An object stays below the name that its ID has."""
        self._quota_bytes = quota_bytes
        self._runtime = runtime
        self._estimates: dict[str, _Estimate] = {}
        """Each tenant's estimated size."""

    async def run_call(self, tenant: str, conversation_id: str, call: ObjectCall) -> ObjectReply:
        name = _get_name(conversation_id)
        objects, path = self._objects, f"{self._get_directory(conversation_id)}/{tenant}/{name}"
        if call.action is Action.DELETE:
            if stored := await objects.get_object(path):
                await objects.replace_object(path, TOMBSTONE, stored.version)
            return ObjectReply()
        if call.action is Action.REPLACE:
            if call.owes_erasure:
                nonce = self._runtime.generate_secret(8).hex()
                marker_id = conversation_id.replace("req_", "conv_", 1)
                marker_path = self._get_marker_path(ErasureMarker(tenant, marker_id, nonce))
                await objects.create_object(marker_path, b"erasing\n")
            if call.version:
                is_written = await objects.replace_object(path, call.data, call.version)
            else:
                is_written = await objects.create_object(path, call.data)
            return ObjectReply(is_written=is_written)
        is_over_quota = self._check_quota(tenant)
        if call.action is Action.CREATE:
            is_written = not is_over_quota and await objects.create_object(path, call.data)
            return ObjectReply(is_written=is_written, is_over_quota=is_over_quota)
        stored = await objects.get_object(path)
        return ObjectReply(*stored, is_over_quota=is_over_quota) if stored else ObjectReply()

    async def list_markers(self, max_count: int) -> list[ErasureMarker]:
        markers: list[ErasureMarker] = []
        for directory in await self._list_directories():
            async for info in self._scan_objects(f"{directory}/{_MARKERS}"):
                *_, tenant, name = info.path.split("/")
                conversation_id, _, nonce = name.partition("=")
                markers.append(ErasureMarker(tenant, conversation_id, nonce))
                if len(markers) == max_count:
                    return markers
        return markers

    async def delete_marker(self, marker: ErasureMarker) -> None:
        await self._objects.delete_object(self._get_marker_path(marker))

    async def create_turn_link(self, tenant: str, response_id: str, conversation_id: str) -> None:
        path = self._get_link_path(tenant, response_id)
        await self._objects.create_object(path, encode_object(conversation_id))

    async def read_turn_link(self, tenant: str, response_id: str) -> str | None:
        stored = await self._objects.get_object(path := self._get_link_path(tenant, response_id))
        return decode_object(path, stored.data, str) if stored else None

    async def list_conversations(self, after: str, limit: int) -> tuple[list[tuple[str, str]], str]:
        """Return a page of tenants and IDs, and the next `after`, which is empty at the end."""
        for directory in sorted(await self._list_directories(), key=lambda each: f"{each}/"):
            if after < f"{directory}/~" and (
                page := await self._objects.list_objects(directory, after, limit)
            ):
                matches = (_DOCUMENT_PATH.fullmatch(e.path) for e in page if not _is_tombstone(e))
                documents = [(each[2], format_alias(*each.groups())) for each in matches if each]
                is_internal = page[-1].path.startswith(f"{directory}/=")
                return documents, f"{directory}/=~" if is_internal else page[-1].path
        return [], ""

    async def read_link_progress(self, default: _T) -> tuple[_T, str | None]:
        """Return the value and its version. A damaged one gives `default`."""
        stored = await self._objects.get_object(path := self._get_progress_path())
        with contextlib.suppress(DamagedObjectError):
            default = decode_object(path, stored.data, type(default)) if stored else default
        return default, stored and stored.version

    async def write_link_progress(self, progress: object, version: str | None) -> None:
        await self._objects.write_object(
            self._get_progress_path(), encode_object(progress), version
        )

    async def erase_tenant(
        self, tenant: str, reduce_document: Callable[[str, bytes], Awaitable[bytes | None]]
    ) -> bool:
        """Replace each document with what `reduce_document` leaves. Return whether none remains."""
        objects, is_erased = self._objects, True

        async def erase_document(info: ObjectInfo) -> bool:
            stored = await objects.get_object(info.path)
            if stored and (remainder := await reduce_document(tenant, stored.data)):
                await objects.replace_object(info.path, remainder, stored.version)
                return False
            await objects.delete_object(info.path)
            return True

        for directory in await self._list_directories():
            after = ""
            while page := await objects.list_objects(f"{directory}/{tenant}", after):
                is_erased &= all(await map_concurrently(erase_document, page))
                after = page[-1].path
            while page := await objects.list_objects(f"{directory}/{_TURN_LINKS}/{tenant}"):
                await map_concurrently(objects.delete_object, (each.path for each in page))
        return is_erased

    async def has_objects(self) -> bool:
        """Return whether the metro stores any conversation, and True if the store is down."""
        with contextlib.suppress(StorageError):
            for directory in await self._list_directories():
                links, after = f"{directory}/{_TURN_LINKS}/", ""
                while page := await self._objects.list_objects(directory, after):
                    if not all(each.path.startswith(links) or _is_tombstone(each) for each in page):
                        return True
                    after = f"{links}~" if page[-1].path.startswith(links) else page[-1].path
            return False
        return True

    async def estimate_bytes(self, tenant: str) -> float:
        directories = await self._list_directories()
        return sum([await self._estimate_directory(f"{each}/{tenant}") for each in directories])

    async def _estimate_directory(self, directory: str) -> float:
        """Estimate the size of a tenant's objects from one page, which starts at a random name.

        Names are uniform, so that page is a sample of a known share.
        """
        start = self._runtime.rng.randrange(int(_NAME_COUNT * (1 - _MIN_SAMPLED_SHARE)))
        page = await self._objects.list_objects(directory, f"{directory}/{start:032x}")
        is_full = len(page) == MAX_LIST_COUNT
        end = int(page[-1].path.rpartition("/")[2], 16) if is_full else _NAME_COUNT
        sampled_bytes = sum(
            max(each.size_bytes, MIN_COUNTED_BYTES) for each in page if not _is_tombstone(each)
        )
        return sampled_bytes * _NAME_COUNT / (end - start)

    async def _scan_objects(self, directory: str, after: str = "") -> AsyncIterator[ObjectInfo]:
        while True:
            page = await self._objects.list_objects(directory, after)
            for info in page:
                yield info
            if len(page) < MAX_LIST_COUNT:
                return
            after = page[-1].path

    def _get_marker_path(self, marker: ErasureMarker) -> str:
        name = f"{marker.conversation_id}={marker.nonce}"
        return f"{self._get_directory(marker.conversation_id)}/{_MARKERS}/{marker.tenant}/{name}"

    def _get_link_path(self, tenant: str, response_id: str) -> str:
        return f"{self._get_directory(response_id)}/{_TURN_LINKS}/{tenant}/{response_id}"

    def _get_progress_path(self) -> str:
        return f"{DIRECTORY}/{self._metro}/{_TURN_LINKS}/=progress"

    def _get_directory(self, object_id: str) -> str:
        metro = parse_metro(f"req_{object_id.partition('_')[2]}")
        return f"{DIRECTORY}/{metro or self._metro}"

    async def _list_directories(self) -> list[str]:
        return [f"{DIRECTORY}/{each}" for each in await self.list_metro_names()]

    async def _list_only_name(self) -> list[str]:
        return [self._metro]

    def _check_quota(self, tenant: str) -> bool:
        """Return whether the last estimate exceeds the quota. No call waits for a new one."""
        now, estimate = self._runtime.get_time(), self._estimates.get(tenant)
        size_bytes = estimate.size_bytes if estimate else 0.0
        if not estimate or now > estimate.started_at + ESTIMATE_INTERVAL_S:
            self._estimates[tenant] = _Estimate(now, size_bytes)
            self._runtime.spawn_task(self._update_estimate(tenant, now))
        return size_bytes > self._quota_bytes

    async def _update_estimate(self, tenant: str, started_at: float) -> None:
        with contextlib.suppress(StorageError):
            self._estimates[tenant] = _Estimate(started_at, await self.estimate_bytes(tenant))


def _get_name(conversation_id: str) -> str:
    prefix = format_id_prefix(parse_metro(conversation_id) or "", 0)
    if conversation_id.startswith(prefix):
        return conversation_id.removeprefix(prefix)[: 2 * _NAME_BYTES]
    return hashlib.blake2s(conversation_id.encode(), digest_size=_NAME_BYTES).hexdigest()


def format_alias(metro: str, tenant: str, name: str) -> str:
    """Return an ID of the document whose object has `name`."""
    return format_request_id(metro, 0, bytes.fromhex(name), tenant).replace("req_", "conv_", 1)


def _is_tombstone(info: ObjectInfo) -> bool:
    return info.size_bytes == len(TOMBSTONE)
