"""Batches of transactions as etcd's protobuf messages."""

from collections.abc import Sequence
from typing import Any

import msgspec
from google.protobuf.message import DecodeError

from hearthline.store import keys
from hearthline.store.checksums import add_checksum, compute_key_checksum
from hearthline.store.etcd.schema import GREATER, REVISION_TARGET, Method
from hearthline.store.interface import (
    PRESENT,
    Entry,
    KeyRange,
    Result,
    StoreUnavailableError,
    Transaction,
)

TRANSACT_PATH = Method.TRANSACT.path

_Request = Method.TRANSACT.request_type
_ABSENT_KEY = b"\0"


class Header(msgspec.Struct, gc=False):
    revision: int = 0
    member_id: int = 0
    cluster_id: int = 0


def encode_batch(batch: Sequence[Transaction]) -> bytes:
    """Nest `batch` in one transaction, which ends with an operation of the store's own.

    If the batch has writes, that is a put. The revision then rises by one even if no condition
    holds, so a member with damaged data keeps the revisions of the others.

    Otherwise it is a delete of a nonexistent key, which sends the reads through the Raft log. That
    avoids the stale reads that etcd before 3.4.42 and 3.5.28 can serve after a process pause.
    """
    request, has_puts, deletes = _Request(), False, list[bytes]()
    add_operation = request.success.add
    for transaction in batch:
        _fill_transaction(add_operation().transaction, transaction)
        has_puts = has_puts or bool(transaction.puts)
        deletes += transaction.deletes
    if has_puts or deletes:
        # Nested, so that etcd's quota does not refuse it in a batch of deletes.
        put = add_operation().transaction.success.add().put
        checksums = b"".join(map(compute_key_checksum, deletes))
        put.key, put.value = keys.REVISION, add_checksum(keys.REVISION, checksums)
    else:
        add_operation().delete.key = _ABSENT_KEY
    if has_puts:
        # etcd checks its quota only for top-level puts, so add one to the branch that never runs.
        request.failure.add().put.key = _ABSENT_KEY
    message: bytes = request.SerializeToString()
    return message


def decode_batch(
    url: str, message: bytes, batch: Sequence[Transaction]
) -> tuple[Header, list[Result]]:
    header, responses = _decode_responses(url, message, len(batch) + 1)
    results = []
    for transaction, response in zip(batch, responses, strict=False):
        nested, entries = response.transaction, list[Entry]()
        is_applied = nested.is_applied
        if reads := transaction.reads if is_applied else transaction.conflict_reads:
            for operation in nested.responses[-len(reads) :]:
                entries += _decode_entries(operation)
        results.append(Result(is_applied, header.revision, entries, header.cluster_id))
    return header, results


def encode_local_reads(
    reads: Sequence[bytes | KeyRange], revision: int, *, has_values: bool
) -> bytes:
    """Read the member's own database as it was at `revision`, without a Raft entry.

    A member that has not reached `revision` refuses.
    """
    request = _Request()
    add_operation = request.success.add
    for read in reads:
        _fill_read(operation := add_operation().read, read)
        operation.revision = revision
        operation.omits_values, operation.is_serializable = not has_values, True
    message: bytes = request.SerializeToString()
    return message


def decode_local_reads(
    url: str, message: bytes, read_count: int
) -> tuple[Header, list[list[Entry]]]:
    """Return the header, and the entries of each read."""
    header, responses = _decode_responses(url, message, read_count)
    return header, list(map(_decode_entries, responses))


def parse_response(url: str, method: Method, message: bytes) -> Any:
    try:
        return method.response_type.FromString(message)
    except DecodeError as error:
        raise StoreUnavailableError(f"{url}: not an etcd response: {error}") from error


def _decode_responses(url: str, message: bytes, expected_count: int) -> tuple[Header, Any]:
    response = parse_response(url, Method.TRANSACT, message)
    if (count := len(responses := response.responses[:])) != expected_count:
        raise StoreUnavailableError(f"{url}: {count} responses, expected {expected_count}")
    header = response.header
    return Header(header.revision, header.member_id, header.cluster_id), responses


def _decode_entries(operation: Any) -> list[Entry]:
    # A slice ends without the `IndexError` that ends the iteration of a repeated field.
    return [Entry(each.key, each.value, each.revision) for each in operation.read.entries[:]]


def _fill_transaction(output: Any, transaction: Transaction) -> None:
    add_condition, add_operation = output.conditions.add, output.success.add
    output.SetInParent()
    for key, revision in transaction.conditions:
        if revision == PRESENT:
            add_condition(operator=GREATER, target=REVISION_TARGET, key=key)
        else:
            add_condition(target=REVISION_TARGET, key=key, revision=revision)
    for key, value in transaction.puts:
        put = add_operation().put
        put.key, put.value = key, add_checksum(key, value)
    for key in transaction.deletes:
        add_operation().delete.key = key
    for read in transaction.reads:
        _fill_read(add_operation().read, read)
    add_operation = output.failure.add
    for read in transaction.conflict_reads:
        _fill_read(add_operation().read, read)


def _fill_read(output: Any, read: bytes | KeyRange) -> None:
    if isinstance(read, KeyRange):
        output.key, output.end, output.limit = read.start, read.end, read.limit
    else:
        output.key = read
