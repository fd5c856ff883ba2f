"""Usage records as Parquet files, with the columns of the usage export."""

import asyncio
import io
from collections.abc import Sequence
from datetime import UTC, datetime
from typing import Any

from arro3.core import Array, DataType, RecordBatch, Table
from arro3.io import write_parquet

from hearthline.billing.usage import UsageRecord

_ROW_GROUP_SIZE = 8192
"""The library holds the interpreter's lock while it encodes a row group."""
_COLUMN_TYPES = {
    **dict.fromkeys(("request_id", "tenant", "model", "node_id"), DataType.string()),
    "status": DataType.string(),
    **dict.fromkeys(("prompt_tokens", "completion_tokens"), DataType.int64()),
    "is_estimated": DataType.bool(),
    "key_id": DataType.string(),
    **dict.fromkeys(("cached_tokens", "gpu_ms"), DataType.int64()),
    "is_adjustment": DataType.bool(),
    "cost_nano_usd": DataType.int64(),
    **dict.fromkeys(("project_id", "batch_id"), DataType.string()),
    "is_flex": DataType.bool(),
}


class _Buffer(io.BytesIO):
    def write(self, data: bytes, /) -> int:  # type: ignore[override]
        """Write `data`.

        An override in Python lets the event loop's thread take the interpreter's lock.
        """
        return super().write(data)


class ParquetWriter:
    """Collects one file's records as Arrow arrays, which take a quarter of the structs' memory."""

    def __init__(self, metro: str) -> None:
        self.record_count = 0
        self._metro = metro
        self._last_finished_at = 0.0
        self._batches: list[RecordBatch] = []

    def add_records(self, records: Sequence[UsageRecord]) -> None:
        if not records:
            return
        times_us = Array([round(each.finished_at * 1e6) for each in records], DataType.int64())
        columns: dict[str, Any] = {
            "metro": Array([self._metro] * len(records), DataType.string()),
            "finished_at": times_us.cast(DataType.timestamp("us", tz="UTC")),
        }
        for name, data_type in _COLUMN_TYPES.items():
            columns[name] = Array([getattr(each, name) for each in records], data_type)
        self._batches.append(RecordBatch.from_pydict(columns))
        self.record_count += len(records)
        self._last_finished_at = max(self._last_finished_at, *(r.finished_at for r in records))

    def format_last_date(self) -> str:
        """Return the UTC date of the latest record."""
        return datetime.fromtimestamp(self._last_finished_at, UTC).date().isoformat()

    async def encode_file(self) -> bytes:
        table, buffer = Table.from_batches(self._batches), _Buffer()
        await asyncio.to_thread(
            write_parquet, table, buffer, compression="zstd(3)", max_row_group_size=_ROW_GROUP_SIZE
        )
        return buffer.getvalue()
