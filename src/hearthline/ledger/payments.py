"""The homes' pay for the tokens of one log entry, as deltas whose names that entry determines.

The archiver writes them before its position passes the entry, and any router repeats that after a
failure. So the position is the cursor of the pay, and no payment is only in a router's memory.
"""

import hashlib
from collections import defaultdict
from collections.abc import Iterable

from hearthline.archive.archive import Archive
from hearthline.archive.concurrency import map_concurrently
from hearthline.archive.encoding import encode_object
from hearthline.billing.bills import Payment
from hearthline.billing.totals import HOUR_S
from hearthline.ledger.records import Delta, GpuHour, add_counts
from hearthline.ledger.store import LedgerStore, format_delta_name
from hearthline.runtime import Runtime


async def write_payments(
    archive: Archive, runtime: Runtime, metro: str, entry_id: str, payments: Iterable[Payment]
) -> None:
    """Write `payments` to the ledger of `metro`, and those of other metros' homes to its outbox.

    `entry_id` must be unique in `archive`.
    """
    deltas = defaultdict[tuple[str, int], Delta](Delta)
    for payment in payments:
        work = payment.work
        home_metro = "" if work.metro in (metro, archive.name) else work.metro
        rows = deltas[home_metro, int(payment.finished_at // HOUR_S)].gpus
        counts = {
            f"prompt_tokens:{payment.model}": work.prompt_tokens,
            f"completion_tokens:{payment.model}": work.completion_tokens,
        }
        add_counts(rows.setdefault((payment.node_id, work.gpu_index), GpuHour()).counts, counts)
    digest = hashlib.blake2s(f"{archive.name}/{entry_id}".encode(), digest_size=16).digest()
    store = LedgerStore(archive.objects, archive.name, runtime.generate_secret)

    async def write_delta(key: tuple[str, int]) -> None:
        home_metro, hour = key
        name = format_delta_name(hour, digest)
        await store.write_delta(name, encode_object(deltas[key]), home_metro)

    await map_concurrently(write_delta, deltas)
