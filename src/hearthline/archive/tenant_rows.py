"""Usage by tenant and minute, in an object from which a reader fetches only one tenant's shard.

The object starts with the offsets of its `SHARD_COUNT` shards, and that of its end.
"""

import asyncio
import collections
import itertools
import struct
import zlib

import msgspec

from hearthline.archive.encoding import decode_object, encode_object, report_damage
from hearthline.billing.buckets import MINUTE_S, Counts, Row, Tier
from hearthline.billing.totals import HOUR_S, TotalsRow
from hearthline.billing.usage import UsageRecord
from hearthline.objects.interface import ObjectStore

SHARD_COUNT = 256

_HEADER = struct.Struct(f"<{SHARD_COUNT + 1}I")
_MAX_OPEN_ADDITIONS = 20_000
"""An open row takes eight times the memory of an encoded one."""
decode_chunk = msgspec.msgpack.Decoder(list[Row]).decode


class TenantRows:
    """Several rows of a tenant can have one group."""

    def __init__(self) -> None:
        self._open_rows = collections.defaultdict[str, dict[tuple[object, ...], Counts]](dict)
        self._chunks = collections.defaultdict[str, list[bytes]](list)
        self._addition_count = 0

    def add_record(self, record: UsageRecord) -> None:
        minute = int(record.finished_at // MINUTE_S)
        self._add_row(record, minute, bool(record.batch_id), not record.is_adjustment)

    def add_totals(self, hour: int, row: TotalsRow) -> None:
        """Add a tenant's row to the first minute of `hour`."""
        self._add_row(row, hour * HOUR_S // MINUTE_S, row.is_batch, row.requests)

    def list_chunks(self, tenant: str) -> list[bytes]:
        """Return the tenant's rows for `decode_chunk`."""
        open_rows = list(self._open_rows.get(tenant, {}).items())
        return [*self._chunks.get(tenant, ()), msgspec.msgpack.encode(open_rows)]

    async def encode_object(self) -> bytes:
        self._close_rows()
        shards = collections.defaultdict[int, dict[str, list[bytes]]](dict)
        for tenant, chunks in self._chunks.items():
            shards[_get_shard(tenant)][tenant] = chunks
        parts = [b""] * SHARD_COUNT
        for index, shard in shards.items():
            parts[index] = encode_object(shard)
            await asyncio.sleep(0)  # Lets streams proceed.
        offsets = itertools.accumulate(map(len, parts), initial=_HEADER.size)
        return b"".join((_HEADER.pack(*offsets), *parts))

    def _add_row(
        self, row: UsageRecord | TotalsRow, minute: int, is_batch: bool, request_count: int
    ) -> None:
        """Add `row` to its group.

        This runs for every record, so the group is a tuple, which encodes like a `Group`.
        """
        tier = Tier.BATCH.value if is_batch else int(row.is_flex)
        rows, group = (
            self._open_rows[row.tenant],
            (minute, row.key_id, row.project_id, row.model, tier),
        )
        if not (counts := rows.get(group)):
            counts = rows[group] = Counts()
        counts.requests += request_count
        counts.prompt_tokens += row.prompt_tokens
        counts.cached_tokens += row.cached_tokens
        counts.completion_tokens += row.completion_tokens
        counts.cost_nano_usd += row.cost_nano_usd
        self._addition_count += 1
        if self._addition_count >= _MAX_OPEN_ADDITIONS:
            self._close_rows()

    def _close_rows(self) -> None:
        for tenant, rows in self._open_rows.items():
            self._chunks[tenant].append(msgspec.msgpack.encode(list(rows.items())))
        self._open_rows.clear()
        self._addition_count = 0


async def read_chunks(objects: ObjectStore, path: str, tenant: str) -> list[bytes]:
    header = await objects.get_range(path, 0, _HEADER.size)
    if not header or len(header) != _HEADER.size:
        raise report_damage(path, "it is absent or truncated")
    index = _get_shard(tenant)
    start, end = _HEADER.unpack(header)[index : index + 2]
    if start == end > 0:
        return []
    data = await objects.get_range(path, start, end) if start < end else None
    return decode_object(path, data, dict[str, list[bytes]]).get(tenant, [])


def _get_shard(tenant: str) -> int:
    return zlib.crc32(tenant.encode()) % SHARD_COUNT
