"""How the registry is written: format 2's log of changes, format 1's one value, and the switch.

In format 2 each change writes its entries, a log item that repeats them, and the head, by
compare-and-swap on the head. Routers follow the log, and scan the entries if it does not continue
from the head that they know.
"""

from collections.abc import Sequence

import msgspec

from hearthline.registry.changes import GRANT_KINDS, Registry, RegistryError
from hearthline.registry.entries import (
    INITIAL_VERSION,
    RegistryEntry,
    get_entry_key,
    list_differences,
    set_value,
)
from hearthline.store import keys
from hearthline.store.interface import ABSENT, Store, Transaction, select_prefix
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import Stored, encode_value

LOG_LENGTH = 1024
MAX_FORMAT_1_BYTES = 1 << 20
"""Compressed, which is about 22,000 keys. Beyond it, no tenant, key or token is added."""
FORMAT_2_MARKER = encode_value({}, version=2)
VERIFIED_CLUSTER_KEY = b"verified-cluster"
"""The cluster ID, in decimal, under which routers last verified the registry."""

_FORMAT_1_KINDS = (*GRANT_KINDS, "key_rotations", "revoked_homes", "drained_homes")
"""An older router drops `key_rotations`, which matters only to the replication of format 2."""


class RegistryHead(Stored, frozen=True):
    sequence: int
    nonce: bytes
    """Random, so the head differs in a restored journal that reaches the same `sequence`."""
    entry_count: int
    """Approximate. It sizes the reads of a scan."""


class LogItem(Stored, frozen=True):
    previous_head: RegistryHead
    head: RegistryHead
    entries: list[RegistryEntry]
    corrupt_ids: Sequence[str] = ()
    """Entries whose stored value is corrupt. A router that has a copy writes it again."""


def get_log_key(sequence: int) -> bytes:
    return b"%b%016d" % (keys.REGISTRY_LOG, sequence)


def encode_verification(cluster_id: int) -> tuple[bytes, bytes]:
    return VERIFIED_CLUSTER_KEY, b"%d" % cluster_id


def encode_log_write(item: LogItem, head_revision: int) -> Transaction:
    return Transaction(
        [(keys.REGISTRY_HEAD, head_revision)],
        [
            (keys.REGISTRY_HEAD, encode_value(item.head, version=2)),
            (get_log_key(item.head.sequence), encode_value(item, version=2)),
            *_encode_entries(item.entries),
        ],
        [get_log_key(item.head.sequence - LOG_LENGTH)],
        is_quota_exempt=True,
    )


def encode_format_1_write(
    current: Registry, entries: Sequence[RegistryEntry], revision: int
) -> Transaction:
    registry = Registry(**{k: v.copy() for k, v in msgspec.structs.asdict(current).items()})
    for entry in entries:
        if entry.kind not in _FORMAT_1_KINDS:
            raise RegistryError(
                f"`{entry.kind}` needs journal format 2; upgrade every router of the metro, "
                "then run `hearthline registry upgrade`"
            )
        set_value(registry, entry.kind, entry.name, entry.decode_value())
    value = encode_value(registry)
    if len(value) > MAX_FORMAT_1_BYTES and registry.count_grants() > current.count_grants():
        raise RegistryError(f"the registry would exceed {MAX_FORMAT_1_BYTES} bytes in format 1")
    key = keys.FORMAT_1_REGISTRY
    return Transaction([(key, revision)], [(key, value)], is_quota_exempt=True)


async def switch_to_format_2(store: Store, registry: Registry, revision: int, nonce: bytes) -> None:
    """Copy `registry`, which is the format 1 value at `revision`, and then write the head.

    Every write requires that revision, so a concurrent change leaves the journal in format 1.
    """
    differences = list_differences(Registry(), registry)
    entries = [RegistryEntry.create(k, name, INITIAL_VERSION, v) for k, name, v in differences]
    conditions = [(keys.FORMAT_1_REGISTRY, revision), (keys.REGISTRY_HEAD, ABSENT)]
    entry_keys = {get_entry_key(entry.kind, entry.name) for entry in entries}
    async for page in read_pages(store, select_prefix(keys.REGISTRY_ENTRY, PAGE_SIZE)):
        if stale_keys := [entry.key for entry in page if entry.key not in entry_keys]:
            await store.transact(Transaction(conditions, deletes=stale_keys, is_bulk=True))
    for start in range(0, len(entries), PAGE_SIZE):
        puts = _encode_entries(entries[start : start + PAGE_SIZE])
        write = Transaction(conditions, puts, is_quota_exempt=True, is_bulk=True)
        if not (await store.transact(write)).is_applied:
            return
    head = encode_value(RegistryHead(0, nonce, len(entries)), version=2)
    puts = [(keys.FORMAT_1_REGISTRY, FORMAT_2_MARKER), (keys.REGISTRY_HEAD, head)]
    await store.transact(Transaction(conditions, puts, is_quota_exempt=True))


def _encode_entries(entries: Sequence[RegistryEntry]) -> list[tuple[bytes, bytes]]:
    return [
        (get_entry_key(entry.kind, entry.name), encode_value(entry, version=2)) for entry in entries
    ]
