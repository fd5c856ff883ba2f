"""Sums of usage records, for invoices by tenant and payouts by home."""

from collections.abc import Iterable

import msgspec

from hearthline.billing.usage import UsageRecord

HOUR_S = 3600
COUNT_NAMES = (
    "requests",
    "prompt_tokens",
    "cached_tokens",
    "completion_tokens",
    "gpu_ms",
    "cost_nano_usd",
)


class TotalsRow(msgspec.Struct, array_like=True, gc=False):
    """The sums of some records. An adjustment counts as no request."""

    tenant: str
    key_id: str
    node_id: str | None
    """None in a tenant's row. In a home's row, `tenant` and `key_id` are empty."""
    model: str
    requests: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    completion_tokens: int = 0
    gpu_ms: int = 0
    cost_nano_usd: int = 0
    project_id: str = ""
    is_batch: bool = False
    is_flex: bool = False
    """Like the two fields above, set only in a tenant's row."""


class TotalsPage(msgspec.Struct, frozen=True):
    rows: list[TotalsRow]
    next_cursor: int | None
    """None after the last page."""
    damaged_entry_count: int
    """Log entries whose usage is missing from `rows`, if it was of their period."""


class UsageTotals:
    """Usage by tenant, key, model and service tier, and separately by home and model.

    Rows for all four names together would be nearly as many as the records.
    """

    def __init__(self) -> None:
        self._rows: dict[tuple[str, str, str | None, str, bool, bool], TotalsRow] = {}

    @property
    def row_count(self) -> int:
        return len(self._rows)

    def list_rows(self) -> list[TotalsRow]:
        return list(self._rows.values())

    def add_record(self, record: UsageRecord) -> None:
        counts = (
            int(not record.is_adjustment),
            record.prompt_tokens,
            record.cached_tokens,
            record.completion_tokens,
            record.gpu_ms,
            record.cost_nano_usd,
        )
        tenant_row = TotalsRow(
            record.tenant,
            record.key_id,
            None,
            record.model,
            *counts,
            record.project_id,
            bool(record.batch_id),
            record.is_flex,
        )
        self.add_rows((tenant_row, TotalsRow("", "", record.node_id or "", record.model, *counts)))

    def add_rows(self, rows: Iterable[TotalsRow]) -> None:
        """Add `rows` to the totals. The caller must not use them afterwards."""
        set_default = self._rows.setdefault
        for row in rows:
            total = set_default(
                (row.tenant, row.key_id, row.node_id, row.model, row.is_batch, row.is_flex), row
            )
            if total is not row:
                total.requests += row.requests
                total.prompt_tokens += row.prompt_tokens
                total.cached_tokens += row.cached_tokens
                total.completion_tokens += row.completion_tokens
                total.gpu_ms += row.gpu_ms
                total.cost_nano_usd += row.cost_nano_usd
