"""Transactions in the JSON of etcd's gateway, where bytes are base64 and defaults are omitted."""

from collections.abc import Sequence

import msgspec

from hearthline.store.checksums import add_checksum
from hearthline.store.interface import PRESENT, Entry, KeyRange, Result, Transaction

_GREATER = 1
_MOD_REVISION = 2


class _KeyValue(msgspec.Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""


class _RangeResponse(msgspec.Struct, gc=False):
    kvs: Sequence[_KeyValue] = ()


class _Response(msgspec.Struct, gc=False):
    response_range: _RangeResponse | None = None
    response_txn: "_TransactionResponse | None" = None


class _TransactionResponse(msgspec.Struct, gc=False):
    succeeded: bool = False
    responses: Sequence[_Response] = ()


class Header(msgspec.Struct, gc=False):
    revision: int = 0
    member_id: int = 0
    cluster_id: int = 0


class _BatchResponse(msgspec.Struct, gc=False):
    header: Header
    responses: Sequence[_Response]


# The gateway quotes 64-bit integers, which only the lax mode converts.
_batch_decoder = msgspec.json.Decoder(_BatchResponse, strict=False)
_encoder = msgspec.json.Encoder()


def encode_batch(batch: Sequence[Transaction]) -> bytes:
    """Nest `batch` in one transaction that also deletes a nonexistent key.

    The delete changes nothing, but sends even a batch of reads through the Raft log. That avoids
    the stale reads that etcd before 3.4.42 and 3.5.28 can serve after a process pause.
    """
    operations: list[object] = [{"request_txn": _convert_transaction(item)} for item in batch]
    operations.append({"request_delete_range": {"key": b"\0"}})
    # etcd checks its quota only for top-level puts, so add one to the branch that never runs.
    has_puts = any(transaction.puts for transaction in batch)
    failure = [{"request_put": {"key": b"\0"}}] if has_puts else []
    return _encoder.encode({"success": operations, "failure": failure})


def encode_local_reads(keys: Sequence[bytes]) -> bytes:
    """Read `keys` from the member's own database. A nested transaction would go through Raft."""
    reads = [{"request_range": {"key": key, "serializable": True}} for key in keys]
    return _encoder.encode({"success": reads})


def decode_local_reads(body: bytearray) -> list[Entry]:
    return [
        Entry(item.key, item.value, item.mod_revision)
        for response in _batch_decoder.decode(body).responses
        if response.response_range
        for item in response.response_range.kvs
    ]


def decode_batch(body: bytearray) -> list[Result]:
    batch = _batch_decoder.decode(body)
    return [
        Result(
            nested.succeeded,
            batch.header.revision,
            [
                Entry(item.key, item.value, item.mod_revision)
                for operation in nested.responses
                if operation.response_range
                for item in operation.response_range.kvs
            ],
            batch.header.cluster_id,
        )
        for response in batch.responses
        if (nested := response.response_txn)
    ]


def _convert_transaction(transaction: Transaction) -> object:
    success: list[object] = [
        {"request_put": {"key": key, "value": add_checksum(key, value)}}
        for key, value in transaction.puts
    ]
    for key in transaction.deletes:
        success.append({"request_delete_range": {"key": key}})
    success += map(_convert_read, transaction.reads)
    return {
        "compare": [
            {"key": key, "target": _MOD_REVISION, "result": _GREATER, "mod_revision": 0}
            if revision == PRESENT
            else {"key": key, "target": _MOD_REVISION, "mod_revision": revision}
            for key, revision in transaction.conditions
        ],
        "success": success,
        "failure": list(map(_convert_read, transaction.conflict_reads)),
    }


def _convert_read(read: bytes | KeyRange) -> object:
    if isinstance(read, KeyRange):
        return {"request_range": {"key": read.start, "range_end": read.end, "limit": read.limit}}
    return {"request_range": {"key": read}}
