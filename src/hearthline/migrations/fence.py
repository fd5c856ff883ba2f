"""Stops the routers of releases 0.6.0 to 0.8.0, whether they are running or start later.

They know nothing of later formats, and rewrite most values that they cannot decode. So the fence
consists of two values that end their processes. The tests run each release against it.
"""

import asyncio

import msgspec

from hearthline.migrations.migration import OLD_KEYS, Change, Migration
from hearthline.store.interface import (
    Entry,
    KeyRange,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.keys import FORMAT_VERSION
from hearthline.store.witness.messages import SUPERVISORS_KEY

FORMAT_1_REGISTRY = b"registry-format-1"
"""Where the fence leaves the value of `registry`, which is the whole registry in format 1."""

_REGISTRY = b"registry"
_FENCE_VALUES = {
    # Release 0.6.0 exits with "journal value has format version 3, expected 1".
    _REGISTRY: b"\x03",
    # Releases 0.7.0 and 0.8.0 divide by `entry_count + 1`. The value ends with the type byte of a
    # 32-bit integer, so that they decode the store's checksum as an unknown field.
    b"registry-head": b"\x02"
    + msgspec.msgpack.encode({"sequence": 0, "nonce": b"", "entry_count": -1, "crc": 1 << 31})[:-4],
}
FENCE_KEYS = tuple(_FENCE_VALUES)

_LATER_VERSIONS = (b"\x02", b"\x03")
"""Format 2 and the fence leave an empty value of such a version in `registry`."""
_SESSIONS = select_prefix(b"session/", 1000)
_EXIT_DELAY_S = 2.0
"""A running router reads the fence with its next heartbeat."""


class OldReplicaError(StoreUnavailableError):
    """A replica's supervisor may be of an earlier release."""


async def check_replicas(migration: Migration, *, needs_all: bool) -> None:
    """Refuse to write new values beside a supervisor of 0.8.0, which overwrites them as damaged.

    Without `needs_all`, the supervisors that do not answer are taken to be like the others.
    """
    if not (entry := await migration.read_entry(SUPERVISORS_KEY)):
        return
    urls = entry.value.decode(errors="replace").split()
    formats = (await migration.store.get_status()).supervisor_formats
    if not (formats or needs_all):
        raise StoreUnavailableError("no replica's supervisor has answered yet")
    default = 0 if needs_all else FORMAT_VERSION
    if old_urls := [url for url in urls if formats.get(url, default) < FORMAT_VERSION]:
        raise OldReplicaError(
            "upgrade and start every replica before the routers; these are of an earlier release, "
            f"or do not answer: {', '.join(old_urls)}"
        )


async def has_old_entries(migration: Migration) -> bool:
    """Return whether any old key has another value than the fence's."""
    page = KeyRange(OLD_KEYS.start, OLD_KEYS.end, len(FENCE_KEYS) + 1)
    entries = await migration.read_entries([page])
    return any(_FENCE_VALUES.get(key) != entry.value for key, entry in entries.items())


def plan_fence(entries: dict[bytes, Entry]) -> Transaction:
    """Return the writes of the fence. `entries` are the old entries among `FENCE_KEYS`."""
    registry, puts = entries.get(_REGISTRY), [*_FENCE_VALUES.items()]
    if registry and not registry.value.startswith(_LATER_VERSIONS):
        puts.append((FORMAT_1_REGISTRY, registry.value))
    return Transaction([(_REGISTRY, registry.revision)] if registry else [], puts)


async def end_old_sessions(migration: Migration) -> None:
    """Let running routers exit, and then end the sessions that fence their writes to records."""
    if await migration.read_entries([_SESSIONS]):
        await asyncio.sleep(_EXIT_DELAY_S)
        sessions = await migration.read_entries([_SESSIONS])
        await migration.apply_changes([Change(old_entries=[*sessions.values()])])
