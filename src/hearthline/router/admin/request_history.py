"""One request's history, from the journal or the archive, so that any router can give it."""

import msgspec

from hearthline.journal.outcomes import OutcomeStore
from hearthline.journal.records import Outcome, Record, RequestInfo, Work
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.admin.schema import RequestHistory
from hearthline.store import keys
from hearthline.store.interface import Store, Transaction
from hearthline.store.values import decode_value


async def read_history(
    store: Store, outcomes: OutcomeStore, request_id: str
) -> RequestHistory | None:
    if not parse_metro(request_id):
        return None
    reads = [keys.RECORD + request_id.encode(), keys.WORK + request_id.encode()]
    entries = (await store.transact(Transaction(reads=reads))).entries
    if not entries and (outcome := await outcomes.read_outcome(request_id, tenant="")):
        status = "deleted" if outcome.is_deleted else "completed"
        history = _build_history(
            outcome.info, outcome, outcome.failure.code if outcome.failure else status
        )
        history.finished_at = outcome.finished_at
        usage = msgspec.json.decode(outcome.usage or b"{}")
        history.prompt_tokens = usage.get("prompt_tokens", outcome.prompt_tokens or None)
        if outcome.timing:
            parts = msgspec.structs.asdict(outcome.timing)
            history.first_token_ms = sum(parts.values())
            history.first_token_parts_ms = {k.removesuffix("_ms"): ms for k, ms in parts.items()}
        return history
    if not (entries and entries[0].key.startswith(keys.RECORD)):
        return None
    record, work = decode_value(entries[0].value, Record), decode_value(entries[1].value, Work)
    history = _build_history(work.info, record, "running" if record.node_id else "moving")
    history.owner, history.prompt_tokens = record.owner, work.prompt.token_count
    return history


def _build_history(info: RequestInfo, state: Record | Outcome, status: str) -> RequestHistory:
    return RequestHistory(
        info.request_id,
        info.tenant,
        info.model,
        info.mode.name.lower(),
        info.created_at,
        info.deadline_ms,
        status,
        state.attempt,
        state.node_id,
        list(state.abandoned_attempts),
    )
