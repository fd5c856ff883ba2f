"""Compares the replicas' data, by a hash of all keys and values up to one revision."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from hearthline.replica.config import SupervisorConfig
from hearthline.replica.database_scan import hash_member_file
from hearthline.replica.group import REQUEST_TIMEOUT_S, Group
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import call_method, commit_barrier
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import StoreUnavailableError

_T = TypeVar("_T")
_Probe = Callable[[], Awaitable[object]]
_MAX_ATTEMPT_COUNT = 5
_MAX_FAILED_PROBE_COUNT = 2
_RETRY_INTERVAL_S = 0.3
_HASH_TIMEOUT_S = 900


class ComparisonError(Exception):
    """The data could not be compared."""


class Digest(msgspec.Struct, frozen=True):
    """A member's state after a write has committed through it."""

    cluster_id: int
    revision: int
    hash: int = 0
    """The hash of the data at the requested revision. 0 if that is 0, or above `revision`."""
    compact_revision: int = 0


class _Hash(msgspec.Struct, frozen=True):
    header: Header
    hash: int = 0
    compact_revision: int = 0


class _CompactionError(StoreUnavailableError):
    """A compaction has overtaken the comparison."""


async def find_inconsistency(group: Group, names: Sequence[str]) -> str | None:
    """Return how the data of the replicas `names` differ, or raise `ComparisonError`."""
    if len(names) < 2:
        return None
    try:
        for _ in range(_MAX_ATTEMPT_COUNT - 1):
            try:
                return await _compare_replicas(group, names)
            except _CompactionError:
                await asyncio.sleep(_RETRY_INTERVAL_S)
        return await _compare_replicas(group, names)
    except StoreUnavailableError as error:
        raise ComparisonError(f"cannot compare the replicas' data: {error}") from error


async def fetch_digest(group: Group, name: str, revision: int) -> Digest:
    """Return the digest of replica `name` at `revision`, or raise `StoreUnavailableError`."""
    endpoint = group.get_endpoint(name)
    header = await commit_barrier(endpoint, group.get_write_timeout_s())
    if not 0 < revision <= header.revision:
        return Digest(header.cluster_id, header.revision)
    result = await _fetch_hash(group, endpoint, revision, header.revision)
    return Digest(header.cluster_id, header.revision, result.hash, result.compact_revision)


async def fetch_file_digest(config: SupervisorConfig, group: Group, revision: int) -> Digest:
    """Act as `fetch_digest` for this replica, with a hash of its file instead of etcd's own."""
    endpoint = group.get_endpoint(config.name)
    header = await commit_barrier(endpoint, group.get_write_timeout_s())
    file_hash, compact_revision = await hash_member_file(config, endpoint, revision)
    return Digest(header.cluster_id, header.revision, file_hash, compact_revision)


async def wait_while_responsive(call: Awaitable[_T], is_responsive: _Probe, subject: str) -> _T:
    """Await a `call` whose duration has no bound, unless its server `subject` stops responding."""
    result, failure_count = asyncio.ensure_future(call), 0
    try:
        while not (await asyncio.wait([result], timeout=_RETRY_INTERVAL_S))[0]:
            failure_count = 0 if await is_responsive() else failure_count + 1
            if failure_count >= _MAX_FAILED_PROBE_COUNT and not result.done():
                raise StoreUnavailableError(f"{subject} has stopped responding")
        return result.result()
    finally:
        result.cancel()


async def _fetch_hash(
    group: Group, endpoint: Endpoint, revision: int, current_revision: int
) -> _Hash:
    try:
        return await _call_hash(group, endpoint, revision)
    except _CompactionError:
        if revision != current_revision:
            raise
        # etcd hashes its compacted revision only as revision 0, which means the current one.
        # During a space alarm no put succeeds, so the two can stay equal without limit.
        result = await _call_hash(group, endpoint, 0)
        if result.header.revision != revision:
            raise
        return result


async def _call_hash(group: Group, endpoint: Endpoint, revision: int) -> _Hash:
    call = call_method(endpoint, Method.HASH, {"revision": revision}, _Hash, _HASH_TIMEOUT_S)
    # A paused member keeps its connections. Metrics are served also while a member hashes.
    url = endpoint.url
    try:
        return await wait_while_responsive(call, lambda: group.fetch_metrics("", url), url)
    except StoreUnavailableError as error:
        raise (
            _CompactionError(str(error)) if "has been compacted" in str(error) else error
        ) from None


async def _compare_replicas(group: Group, names: Sequence[str]) -> str | None:
    # Each barrier follows the previous one in the log, so equal replicas report rising revisions.
    headers: list[Header] = []
    for name in (*names, names[0]):
        headers.append(await commit_barrier(group.get_endpoint(name), REQUEST_TIMEOUT_S))
    cluster_ids = [f"{header.cluster_id:x}" for header in headers]
    if len(set(cluster_ids)) > 1:
        return _describe_difference("cluster IDs", names, cluster_ids)
    revisions = [header.revision for header in headers]
    if revisions != sorted(revisions):
        return _describe_difference("revisions", names, revisions)

    endpoints = map(group.get_endpoint, names)
    calls = (_fetch_hash(group, each, revisions[0], revisions[-1]) for each in endpoints)
    hashes = await asyncio.gather(*calls)
    if len({item.compact_revision for item in hashes}) > 1:
        raise _CompactionError("they have compacted up to different revisions")
    if len({item.hash for item in hashes}) > 1:
        subject = f"hashes at revision {revisions[0]}"
        return _describe_difference(subject, names, [f"{item.hash:08x}" for item in hashes])
    return None


def _describe_difference(subject: str, names: Sequence[str], values: Sequence[object]) -> str:
    pairs = ", ".join(f"{name} {value}" for name, value in zip(names, values, strict=False))
    return f"the replicas' data differ; their {subject} are {pairs}"
