"""Stores a backup's last revision in the restored journal, before any router can reach it."""

import contextlib
from collections.abc import Sequence

import msgspec

from hearthline.journal.generation import Generation
from hearthline.store import keys
from hearthline.store.checksums import add_checksum, remove_checksum
from hearthline.store.etcd.codec import Header
from hearthline.store.etcd.endpoint import Endpoint
from hearthline.store.etcd.maintenance import call_method
from hearthline.store.etcd.schema import Method
from hearthline.store.interface import select_prefix
from hearthline.store.values import CorruptValueError, decode_value, encode_value

_TIMEOUT_S = 60.0


class _KeyValue(msgspec.Struct):
    value: bytes = b""


class _RangeResponse(msgspec.Struct):
    header: Header
    entries: Sequence[_KeyValue] = ()


def encode_restore_marker(stored: bytes, cluster_id: int, revision: int) -> bytes:
    """Return the bytes that replace `stored` under `GENERATION`, or that add the key.

    They leave `cluster_id` unregistered, and apply to no other cluster.
    """
    metro = ""
    with contextlib.suppress(CorruptValueError):
        metro = decode_value(remove_checksum(keys.GENERATION, stored) or b"\0", Generation).metro
    marker = Generation(0, metro=metro, restored_revision=revision, restored_cluster_id=cluster_id)
    return add_checksum(keys.GENERATION, encode_value(marker))


async def write_restore_marker(endpoint: Endpoint) -> None:
    """Write the restore's marker.

    Also end every session. `endpoint` is an isolated etcd that serves the restored data.
    """
    key, sessions = keys.GENERATION, select_prefix(keys.SESSION, 1)
    read = await call_method(endpoint, Method.READ, {"key": key}, _RangeResponse, _TIMEOUT_S)
    stored = read.entries[0].value if read.entries else b""
    value = encode_restore_marker(stored, read.header.cluster_id, read.header.revision)
    writes = [
        {"put": {"key": key, "value": value}},
        {"delete": {"key": sessions.start, "end": sessions.end}},
    ]
    await call_method(endpoint, Method.TRANSACT, {"success": writes}, object, _TIMEOUT_S)
