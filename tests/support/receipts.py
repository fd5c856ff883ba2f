"""Finishes requests and sends their receipts at the journal's interface."""

import itertools

from msgspec.structs import replace

from hearthline.journal.records import Prompt, Receipt
from hearthline.protocol.events import TokenCounts
from hearthline.router.requests.events import Completed
from hearthline.router.requests.outcomes import Progress, build_final_result
from tests.support.records import (
    RECORD,
    build_id,
    build_work,
)

PROMPT = Prompt(b'{"messages":[{"role":"user","content":"one two three"}]}', 3, [])
TOKEN_COUNT = 100
COMPLETION = Completed(["word "] * TOKEN_COUNT, TokenCounts(3, TOKEN_COUNT))
FETCH_RECEIPT = Receipt(is_complete=True)
UNSTORED_RECEIPT = Receipt(is_complete=True, has_unstored_text=True)

_batch_counter = itertools.count()


async def finish_request(journal, index, result, receipt=None, *, is_adopted=False, **fields):
    work = replace(build_work(build_id(index), **fields), prompt=PROMPT)
    progress = Progress(TOKEN_COUNT, TOKEN_COUNT, 1300, 1000)
    settlement = build_final_result(
        work,
        RECORD,
        result,
        Progress(gpu_ms=1) if is_adopted else progress,
        200.0,
        has_reader=False,
        is_adopted=is_adopted,
    )
    current = await journal.create_request(work, RECORD)
    if receipt:
        await send_receipt(journal, work.info.request_id, receipt)
    await journal.finalize_request(current, settlement.outcome, settlement.summary)
    return settlement.outcome


async def send_receipt(journal, request_id, receipt):
    deliveries = {request_id: receipt.convert_to_delivery(300.0)}
    unstored_ids = [request_id] if receipt.has_unstored_text else []
    await journal.append_deliveries(deliveries, unstored_ids, str(next(_batch_counter)))
