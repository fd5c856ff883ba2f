"""Finishes requests and sends their receipts at the journal's interface."""

from msgspec.structs import replace

from hearthline.journal.deliveries import encode_pending_usage
from hearthline.journal.records import Hold, Outcome, PendingUsage, Prompt, Receipt, TextState
from hearthline.protocol.events import TokenCounts
from hearthline.router.requests.events import Completed
from hearthline.router.requests.outcomes import Progress, settle_request
from hearthline.store import keys
from hearthline.store.interface import Transaction
from hearthline.store.values import decode_value, encode_value
from tests.support.records import (
    RECORD,
    build_id,
    build_work,
)


async def deliver_as_release_0_7_0(store, request_id):
    reads = [prefix + request_id.encode() for prefix in (keys.TEXT, keys.PENDING_USAGE)]
    text, pending = (await store.transact(Transaction(reads=reads))).entries
    outcome, original = decode_value(text.value, Outcome), decode_value(pending.value, PendingUsage)
    total = replace(outcome.adjustment.add_counts(original.usage), is_adjustment=False)
    delivery = PendingUsage(total, text_state=TextState.DELIVERED, is_delivery=True)
    emptied = replace(original, usage=outcome.adjustment.clear_counts(original.usage.status))
    puts = [
        (text.key, encode_value(replace(outcome, adjustment=None, open_bill=None, writer_id=""))),
        encode_pending_usage(emptied),
        encode_pending_usage(delivery, b"/delivery"),
    ]
    await store.transact(Transaction(puts=puts))


PROMPT = Prompt(b'{"messages":[{"role":"user","content":"one two three"}]}', 3, [])
TOKEN_COUNT = 100
COMPLETION = Completed(["word "] * TOKEN_COUNT, TokenCounts(3, TOKEN_COUNT))
FETCH_RECEIPT = Receipt(is_complete=True)


async def finish_request(journal, index, result, receipt=None, *, is_adopted=False, **fields):
    work = replace(build_work(build_id(index), **fields), prompt=PROMPT)
    progress = Progress(TOKEN_COUNT, TOKEN_COUNT, 1300, 1000)
    settlement = settle_request(
        work,
        RECORD,
        result,
        Progress(gpu_ms=1) if is_adopted else progress,
        200.0,
        receipt=receipt,
        has_reader=False,
        is_adopted=is_adopted,
    )
    finalized = await journal.finalize_request(
        await journal.create_request(work, RECORD, b""),
        settlement.outcome,
        settlement.usage,
        deferred_usage=settlement.deferred_usage,
        is_delivered=False,
    )
    return finalized.outcome


async def send_receipt(journal, request_id, receipt):
    """As `Resolver` does."""
    if outcome := await journal.read_outcome(request_id, "acme"):
        await journal.record_delivery(outcome, 300.0, receipt)


async def erase_as_release_0_7_0(store, outcome):
    """Its tombstone has no billing fields, and its delete ends the hold of the usage."""
    name = outcome.info.request_id.encode()
    tombstone = Outcome(outcome.info, 1, outcome.node_id, outcome.finished_at, is_deleted=True)
    puts = [(keys.OUTCOME + name, encode_value(tombstone))]
    for entry in (await store.transact(Transaction(reads=[keys.PENDING_USAGE + name]))).entries:
        pending = replace(decode_value(entry.value, PendingUsage), hold=Hold.NONE)
        puts.append((entry.key, encode_value(pending, version=2)))
    await store.transact(Transaction(puts=puts))
