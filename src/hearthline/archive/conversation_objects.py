"""The objects of one metro's `/v1/conversations`. Their content is opaque here."""

import contextlib
import enum
import hashlib
from typing import NamedTuple

import msgspec

from hearthline.archive.concurrency import map_concurrently
from hearthline.objects.interface import MAX_LIST_COUNT, ObjectStore, ObjectStoreUnavailableError
from hearthline.runtime import Runtime

DIRECTORY = "conversations"
MIN_COUNTED_BYTES = 4096
"""The minimum size that each object counts towards the quota."""
ESTIMATE_INTERVAL_S = 60.0

_NAME_BYTES = 16
_NAME_COUNT = 1 << 8 * _NAME_BYTES
_MIN_SAMPLED_SHARE = 1 / 64


class Action(enum.IntEnum):
    READ = 0
    CREATE = 1
    REPLACE = 2
    DELETE = 3


class ObjectCall(msgspec.Struct, frozen=True):
    action: Action
    data: bytes = b""
    version: str = ""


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
        self._directory = f"{DIRECTORY}/{metro}"
        self._quota_bytes = quota_bytes
        self._runtime = runtime
        self._estimates: dict[str, _Estimate] = {}
        """Each tenant's estimated size."""

    async def run_call(self, tenant: str, conversation_id: str, call: ObjectCall) -> ObjectReply:
        name = hashlib.blake2s(conversation_id.encode(), digest_size=_NAME_BYTES).hexdigest()
        objects, path = self._objects, f"{self._directory}/{tenant}/{name}"
        if call.action is Action.DELETE:
            await objects.delete_object(path)
            return ObjectReply()
        if call.action is Action.REPLACE:
            is_written = await objects.replace_object(path, call.data, call.version)
            return ObjectReply(is_written=is_written)
        is_over_quota = self._check_quota(tenant)
        if call.action is Action.CREATE:
            is_written = not is_over_quota and await objects.create_object(path, call.data)
            return ObjectReply(is_written=is_written, is_over_quota=is_over_quota)
        stored = await objects.get_object(path)
        return ObjectReply(*stored, is_over_quota=is_over_quota) if stored else ObjectReply()

    async def erase_tenant(self, tenant: str) -> None:
        while page := await self._objects.list_objects(f"{self._directory}/{tenant}"):
            await map_concurrently(self._objects.delete_object, (each.path for each in page))

    async def has_objects(self) -> bool:
        """Return whether the metro stores any conversation, and True if the store is down."""
        with contextlib.suppress(ObjectStoreUnavailableError):
            return bool(await self._objects.list_objects(self._directory, limit=1))
        return True

    async def estimate_bytes(self, tenant: str) -> float:
        """Estimate the size of the tenant's objects from one page, which starts at a random name.

        Names are uniform, so that page is a sample of a known share.
        """
        directory = f"{self._directory}/{tenant}"
        start = self._runtime.rng.randrange(int(_NAME_COUNT * (1 - _MIN_SAMPLED_SHARE)))
        page = await self._objects.list_objects(directory, f"{directory}/{start:032x}")
        is_full = len(page) == MAX_LIST_COUNT
        end = int(page[-1].path.rpartition("/")[2], 16) if is_full else _NAME_COUNT
        sampled_bytes = sum(max(each.size_bytes, MIN_COUNTED_BYTES) for each in page)
        return sampled_bytes * _NAME_COUNT / (end - start)

    def _check_quota(self, tenant: str) -> bool:
        """Return whether the last estimate exceeds the quota. No call waits for a new one."""
        now, estimate = self._runtime.get_time(), self._estimates.get(tenant)
        size_bytes = estimate.size_bytes if estimate else 0.0
        if not estimate or now > estimate.started_at + ESTIMATE_INTERVAL_S:
            self._estimates[tenant] = _Estimate(now, size_bytes)
            self._runtime.spawn_task(self._update_estimate(tenant, now))
        return size_bytes > self._quota_bytes

    async def _update_estimate(self, tenant: str, started_at: float) -> None:
        with contextlib.suppress(ObjectStoreUnavailableError):
            self._estimates[tenant] = _Estimate(started_at, await self.estimate_bytes(tenant))
