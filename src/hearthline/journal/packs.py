"""Packs: the outcomes of the requests created in one short interval, stored as one value.

etcd's compaction delays commits for as long as it takes to visit every key, so the number of keys
must not grow with the request rate. See journal/compaction.md.

A pack's key follows from each of its request IDs. It is written once, when its usage is batched,
and its set of IDs never changes. An outcome that is large, or commits later, keeps its own key.
"""

import asyncio
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from hearthline.journal.records import PendingUsage
from hearthline.protocol.request_ids import truncate_id
from hearthline.store import keys
from hearthline.store.checksums import remove_valid_trailer
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import ABSENT, Entry, Store, Transaction
from hearthline.store.values import encode_value

PACK_INTERVAL_MS = 125
"""Part of the stored format. It divides a second, so a range of whole seconds splits no pack."""

MAX_PACKED_OUTCOME_BYTES = 16 << 10
"""With `scans.PAGE_SIZE` outcomes, this bounds a pack, which every fetch reads whole, at 4 MB."""


class Packing(NamedTuple):
    """The part of a batch's transaction that moves outcomes into packs."""

    outcome_revisions: Sequence[tuple[bytes, int]] = ()
    """The keys to delete. As conditions, they keep erased text out of the packs."""
    puts: Sequence[tuple[bytes, bytes]] = ()


def get_pack_key(request_id: str) -> bytes:
    return keys.PACK + truncate_id(request_id, PACK_INTERVAL_MS).encode()


def decode_pack(entry: Entry) -> dict[str, bytes] | None:
    """Return None if the pack is corrupt."""
    return decode_entry(entry, dict[str, bytes])


def encode_packs(outcomes: Iterable[tuple[str, bytes]]) -> list[tuple[bytes, bytes]]:
    """Return the key and value of each pack, given pairs of a request ID and an encoded outcome."""
    packs: dict[bytes, dict[str, bytes]] = {}
    for request_id, value in outcomes:
        packs.setdefault(get_pack_key(request_id), {})[request_id] = value
    return [(key, encode_value(pack)) for key, pack in packs.items()]


def get_outcome_keys(request_id: str) -> tuple[bytes, bytes]:
    """Return the outcome's own key and that of its pack. At most one of them holds it."""
    return keys.OUTCOME + request_id.encode(), get_pack_key(request_id)


def find_outcome(entries: Sequence[Entry], request_id: str) -> Entry | None:
    """Return the encoded outcome, with the key and the revision of the entry that holds it.

    A corrupt pack may have held the outcome, so it is returned as the outcome's corrupt value.
    """
    for entry in entries:
        if entry.key.startswith((keys.TEXT, keys.OUTCOME)):
            return entry
        if entry.key.startswith(keys.PACK):
            if (pack := decode_pack(entry)) is None:
                return entry
            if request_id in pack:
                # Release 0.7.0 packs an outcome together with its checksum.
                value = remove_valid_trailer(keys.OUTCOME + request_id.encode(), pack[request_id])
                return Entry(entry.key, value or pack[request_id], entry.revision)
    return None


async def plan_packing(store: Store, pending: Sequence[PendingUsage]) -> Packing:
    """Read the outcomes whose pack does not exist yet. Valid until the next batch."""
    pack_keys = dict(get_outcome_keys(p.usage.request_id) for p in pending if p.is_packable)
    if not pack_keys:
        return Packing()
    # Unlike a read, a condition does not transfer the value of a pack that exists.
    probes = {key: Transaction([(key, ABSENT)], is_bulk=True) for key in pack_keys.values()}
    read = Transaction(reads=list(pack_keys), is_bulk=True)
    outcomes, *results = await asyncio.gather(*map(store.transact, [read, *probes.values()]))
    is_new = {key: result.is_applied for key, result in zip(probes, results, strict=True)}
    entries = [entry for entry in outcomes.entries if is_new[pack_keys[entry.key]]]
    return Packing(
        [(entry.key, entry.revision) for entry in entries],
        encode_packs((e.key.removeprefix(keys.OUTCOME).decode(), e.value) for e in entries),
    )
