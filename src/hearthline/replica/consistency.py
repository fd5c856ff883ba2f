"""Compares the replicas' data, by etcd's hash of all keys and values up to one revision."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

import msgspec

from hearthline.config import ConfigError
from hearthline.replica.config import SupervisorConfig
from hearthline.replica.group import REQUEST_TIMEOUT_S, Group
from hearthline.replica.programs import find_tool, format_client_flags, run_program
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.maintenance import commit_barrier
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
    """Of its data at the requested revision. 0 if that is 0, or above `revision`."""
    compact_revision: int = 0


class _Hash(msgspec.Struct, frozen=True):
    header: Header
    hash: int = 0
    compact_revision: int = 0


class _EndpointHash(msgspec.Struct):
    value: _Hash = msgspec.field(name="HashKV")


async def find_inconsistency(
    config: SupervisorConfig, group: Group, names: Sequence[str]
) -> str | None:
    """Return how the data of the replicas `names` differ, or raise `ComparisonError`."""
    if len(names) < 2:
        return None
    try:
        for _ in range(_MAX_ATTEMPT_COUNT - 1):
            try:
                return await _compare_replicas(config, group, names)
            except ConfigError:  # A compaction can overtake the comparison.
                await asyncio.sleep(_RETRY_INTERVAL_S)
        return await _compare_replicas(config, group, names)
    except (ConfigError, StoreUnavailableError) as error:
        raise ComparisonError(f"cannot compare the replicas' data: {error}") from error


async def fetch_digest(config: SupervisorConfig, group: Group, name: str, revision: int) -> Digest:
    """Raises `ConfigError` or `StoreUnavailableError`."""
    endpoint = group.get_endpoint(name)
    header = await commit_barrier(endpoint, group.get_write_timeout_s())
    if not 0 < revision <= header.revision:
        return Digest(header.cluster_id, header.revision)
    result = await _fetch_hash(config, group, endpoint.url, revision, header.revision)
    return Digest(header.cluster_id, header.revision, result.hash, result.compact_revision)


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
    config: SupervisorConfig, group: Group, url: str, revision: int, current_revision: int
) -> _Hash:
    try:
        return await _run_hashkv(config, group, url, revision)
    except ConfigError as error:
        if revision != current_revision or "has been compacted" not in str(error):
            raise
        # etcd hashes its compacted revision only as revision 0, which means the current one.
        # During a space alarm no put succeeds, so the two can stay equal without limit.
        result = await _run_hashkv(config, group, url, 0)
        if result.header.revision != revision:
            raise
        return result


async def _run_hashkv(config: SupervisorConfig, group: Group, url: str, revision: int) -> _Hash:
    call = run_program(
        find_tool("etcdctl", config.etcd_command),
        *format_client_flags(url, config.credentials_directory),
        *("endpoint", "hashkv", f"--rev={revision}", "--write-out=json"),
        f"--command-timeout={_HASH_TIMEOUT_S}s",
    )
    # etcdctl retries a member that has stopped. Metrics are served also while a member hashes.
    output = await wait_while_responsive(call, lambda: group.fetch_metrics("", url), url)
    return msgspec.json.decode(output, type=tuple[_EndpointHash])[0].value


async def _compare_replicas(
    config: SupervisorConfig, group: Group, names: Sequence[str]
) -> str | None:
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

    urls = (group.get_endpoint(name).url for name in names)
    calls = (_fetch_hash(config, group, url, revisions[0], revisions[-1]) for url in urls)
    hashes = await asyncio.gather(*calls)
    if len({item.compact_revision for item in hashes}) > 1:
        raise ConfigError("they have compacted up to different revisions")
    if len({item.hash for item in hashes}) > 1:
        subject = f"hashes at revision {revisions[0]}"
        return _describe_difference(subject, names, [f"{item.hash:08x}" for item in hashes])
    return None


def _describe_difference(subject: str, names: Sequence[str], values: Sequence[object]) -> str:
    pairs = ", ".join(f"{name} {value}" for name, value in zip(names, values, strict=False))
    return f"the replicas' data differ; their {subject} are {pairs}"
