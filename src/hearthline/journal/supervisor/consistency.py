"""Compares the replicas' data, by etcd's hash of all keys and values up to one revision."""

import asyncio
from collections.abc import Sequence

import msgspec

from hearthline.config import ConfigError
from hearthline.journal.etcd.codec import Header
from hearthline.journal.etcd.maintenance import commit_barrier
from hearthline.journal.store import StoreUnavailableError
from hearthline.journal.supervisor.config import SupervisorConfig
from hearthline.journal.supervisor.group import REQUEST_TIMEOUT_S, Group
from hearthline.journal.supervisor.programs import find_tool, format_client_flags, run_program

_MAX_ATTEMPT_COUNT = 5
_RETRY_INTERVAL_S = 0.3
_HASH_TIMEOUT_S = 120


class ComparisonError(Exception):
    """The data could not be compared."""


class _Hash(msgspec.Struct, frozen=True):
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
        etcdctl = find_tool("etcdctl", config.etcd_command)
        for _ in range(_MAX_ATTEMPT_COUNT - 1):
            try:
                return await _compare_replicas(config, group, names, etcdctl)
            except ConfigError:  # A compaction can overtake the comparison.
                await asyncio.sleep(_RETRY_INTERVAL_S)
        return await _compare_replicas(config, group, names, etcdctl)
    except (ConfigError, StoreUnavailableError) as error:
        raise ComparisonError(f"cannot compare the replicas' data: {error}") from error


async def _compare_replicas(
    config: SupervisorConfig, group: Group, names: Sequence[str], etcdctl: str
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

    async def fetch_hash(name: str) -> _Hash:
        output = await run_program(
            etcdctl,
            *format_client_flags(group.get_endpoint(name).url, config.credentials_directory),
            *("endpoint", "hashkv", f"--rev={revisions[0]}", "--write-out=json"),
            f"--command-timeout={_HASH_TIMEOUT_S}s",
        )
        return msgspec.json.decode(output, type=tuple[_EndpointHash])[0].value

    hashes = await asyncio.gather(*map(fetch_hash, names))
    if len({item.compact_revision for item in hashes}) > 1:
        raise ConfigError("they have compacted up to different revisions")
    if len(set(hashes)) > 1:
        subject = f"hashes at revision {revisions[0]}"
        return _describe_difference(subject, names, [f"{item.hash:08x}" for item in hashes])
    return None


def _describe_difference(subject: str, names: Sequence[str], values: Sequence[object]) -> str:
    pairs = ", ".join(f"{name} {value}" for name, value in zip(names, values, strict=False))
    return f"the replicas' data differ; their {subject} are {pairs}"
