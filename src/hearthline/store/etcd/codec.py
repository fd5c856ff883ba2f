"""Transactions in the JSON of etcd's gateway, where bytes are base64 and defaults are omitted."""

from collections.abc import Sequence

import msgspec

from hearthline.store.checksums import add_checksum
from hearthline.store.interface import PRESENT, Entry, KeyRange, Result, Transaction

_GREATER = 1
_MOD_REVISION = 2
_REVISION_KEY = b"\0revision"
_BARRIER = {"request_delete_range": {"key": b"\0"}}
_REVISION_PUT = {"key": _REVISION_KEY, "value": add_checksum(_REVISION_KEY, b"")}
_REVISION_INCREMENT = {"request_txn": {"success": [{"request_put": _REVISION_PUT}]}}
"""Nested, so that etcd's quota does not refuse it in a batch of deletes."""


class _KeyValue(msgspec.Struct, gc=False):
    key: bytes = b""
    mod_revision: int = 0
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


def has_writes(transaction: Transaction) -> bool:
    return bool(transaction.puts or transaction.deletes)


def encode_batch(batch: Sequence[Transaction]) -> bytes:
    """Nest `batch` in one transaction, which ends with an operation of the store's own.

    If the batch has writes, that is a put. The revision then rises by one even if no condition
    holds, so a member with damaged data keeps the revisions of the others.

    Otherwise it is a delete of a nonexistent key, which sends the reads through the Raft log. That
    avoids the stale reads that etcd before 3.4.42 and 3.5.28 can serve after a process pause.
    """
    operations: list[object] = [{"request_txn": _convert_transaction(item)} for item in batch]
    operations.append(_REVISION_INCREMENT if any(map(has_writes, batch)) else _BARRIER)
    # etcd checks its quota only for top-level puts, so add one to the branch that never runs.
    has_puts = any(transaction.puts for transaction in batch)
    failure = [{"request_put": {"key": b"\0"}}] if has_puts else []
    return _encoder.encode({"success": operations, "failure": failure})


def encode_local_reads(
    reads: Sequence[bytes | KeyRange], revision: int, *, has_values: bool, should_wait: bool
) -> bytes:
    """Read the member's own database as it was at `revision`, without a Raft entry.

    With `should_wait` the member first catches up with the leader. Otherwise it may refuse.
    """
    options = {"revision": revision, "keys_only": not has_values, "serializable": not should_wait}
    ranges = [{"request_range": _convert_range(read) | options} for read in reads]
    return _encoder.encode({"success": ranges})


def decode_local_reads(body: bytearray) -> tuple[Header, list[list[Entry]]]:
    """Return the header, and the entries of each read."""
    batch = _batch_decoder.decode(body)
    return batch.header, [
        [Entry(item.key, item.value, item.mod_revision) for item in response.response_range.kvs]
        for response in batch.responses
        if response.response_range
    ]


def decode_batch(body: bytearray) -> tuple[Header, list[Result]]:
    batch = _batch_decoder.decode(body)
    return batch.header, [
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
        for response in batch.responses[:-1]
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
    return {"request_range": _convert_range(read)}


def _convert_range(read: bytes | KeyRange) -> dict[str, object]:
    if isinstance(read, KeyRange):
        return {"key": read.start, "range_end": read.end, "limit": read.limit}
    return {"key": read}
