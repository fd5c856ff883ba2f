"""Stored outcomes. An outcome is written once, and only its erasure replaces it."""

from collections.abc import Mapping, Sequence

from msgspec.structs import replace

from hearthline.archive.markers import create_marker, has_marker
from hearthline.billing.bills import Bill
from hearthline.billing.usage import Delivery, OutcomeSummary
from hearthline.journal.clock import MAX_STEP_S
from hearthline.journal.config import DEFAULT_RETENTION_S
from hearthline.journal.expiry import encode_expiry
from hearthline.journal.generation import predates_restore
from hearthline.journal.queue import (
    NewOutcome,
    Put,
    StoredBill,
    encode_deliveries,
    encode_outcome_entry,
)
from hearthline.journal.records import Mode, Outcome, RequestInfo
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.journal.space import JournalSpace
from hearthline.journal.state import JournalState
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import Failure
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    ABSENT,
    BATCH_DELAY_S,
    PRESENT,
    Result,
    Store,
    StoreUnavailableError,
    Transaction,
)
from hearthline.store.values import encode_value

TEXT_RETENTION_S = 60.0
"""From the delivery of a `store: false` outcome."""
LOST = Failure(
    410, "request_lost", "The request was lost in a recovery of the journal. Send a new request."
)

_MAX_TIME_LAG_S = MAX_STEP_S + SESSION_TIMEOUT_S
"""How far `JournalState.time_s` can be behind during a session."""


def build_unknown_info(request_id: str, tenant: str) -> RequestInfo:
    """Return a stand-in for the `RequestInfo` in a corrupt value."""
    return RequestInfo(request_id, tenant, "", 0.0, 0, Mode.BACKGROUND)


def build_corrupt_outcome(info: RequestInfo, finished_at: float = 0.0) -> Outcome:
    message = "The journal's data for this request is corrupt. Send the request again."
    failure = Failure(500, "internal_error", message, request_id=info.request_id)
    return Outcome(info, 1, None, finished_at, failure=failure)


def build_lost_outcome(info: RequestInfo, finished_at: float) -> Outcome:
    """It has no text, because the lost commits may have included a delete."""
    failure = replace(LOST, request_id=info.request_id)
    return Outcome(replace(info, api_context=b""), 1, None, finished_at, failure=failure)


def build_tombstone(outcome: Outcome) -> Outcome:
    return Outcome(
        replace(outcome.info, api_context=b""),
        outcome.attempt,
        outcome.node_id,
        outcome.finished_at,
        is_deleted=True,
        abandoned_attempts=outcome.abandoned_attempts,
    )


class OutcomeStore:
    """Its methods can also raise `ObjectStoreUnavailableError`, but not for a recent outcome."""

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        state: JournalState,
        retention_s: float = DEFAULT_RETENTION_S,
    ) -> None:
        self.state = state
        self.space = JournalSpace(state, retention_s)
        self._store = store
        self._objects = objects
        self._retention_s = retention_s

    async def read_outcome(self, request_id: str, tenant: str) -> Outcome | None:
        """`tenant` must own `request_id`, because it stands in for that of a corrupt value."""
        result = await self._select_outcome(request_id, tenant)
        if not result.entries or (entry := result.entries[0]).key == keys.GENERATION:
            return None
        if self.state.cluster_id not in (0, result.cluster_id):
            raise StoreUnavailableError("the journal was restored after the last heartbeat")
        outcome = decode_entry(entry, Outcome)
        if not (outcome and outcome.info.tenant):
            return build_corrupt_outcome(build_unknown_info(request_id, tenant))
        is_lost = outcome.failure and outcome.failure.code == LOST.code
        if outcome.is_deleted or not (is_lost or predates_restore(entry, result)):
            return outcome
        # The lost commits may have included its delete, or the delivery that erases its text.
        is_unstored = not (outcome.info.is_stored or is_lost)
        is_erased = is_unstored or await has_marker(self._objects, request_id)
        return build_tombstone(outcome) if is_erased else outcome

    async def erase_request(self, request_id: str, outcome: Outcome | None) -> None:
        """Erase a finished request's text. `outcome` is None if only a backup may have it."""
        await create_marker(self._objects, request_id)
        if not outcome:
            return
        name, tenant = request_id.encode(), outcome.info.tenant
        write = Transaction(deletes=[keys.TEXT + name], tenant=tenant)
        if outcome.info.is_stored:
            put = keys.OUTCOME + name, encode_value(build_tombstone(outcome))
            write = replace(write, conditions=[(put[0], PRESENT)], puts=[put], is_quota_exempt=True)
        await self._store.transact(write)
        if not outcome.is_deleted:
            self.space.free_outcome(outcome.info, len(encode_value(outcome)))

    async def append_deliveries(
        self, deliveries: Mapping[str, Delivery], unstored_ids: Sequence[str], name: str
    ) -> None:
        """Add up to `PAGE_SIZE` deliveries to their bills. A repeat needs another unique `name`.

        The texts of `unstored_ids` are erased `TEXT_RETENTION_S` later. The caller must have a
        session, or journal time could be outdated.
        """
        time_s = self.state.time_s
        puts = [encode_deliveries(deliveries, time_s, name)]
        if unstored_ids:
            text_keys = [keys.TEXT + each.encode() for each in unstored_ids]
            puts.append(encode_expiry(text_keys, time_s + _MAX_TIME_LAG_S + TEXT_RETENTION_S, name))
        write = Transaction(puts=puts, max_delay_s=BATCH_DELAY_S, is_quota_exempt=True)
        await self._store.transact(write)
        for request_id in unstored_ids:
            self.space.record_text_delivery(request_id)

    def _encode_outcome(
        self, outcome: Outcome, summary: OutcomeSummary, idempotency_hash: bytes
    ) -> list[Put]:
        info, time_s = outcome.info, self.state.time_s
        name, value = info.request_id.encode(), encode_value(outcome)
        puts = [(keys.OUTCOME + name, value)]
        has_text_key = not info.is_stored
        if has_text_key:
            tombstone = encode_value(build_tombstone(outcome))
            puts = [(keys.OUTCOME + name, tombstone), (keys.TEXT + name, value)]
        bill = Bill(summary, time_s + _MAX_TIME_LAG_S + self._retention_s)
        new_outcome = NewOutcome(has_text_key, bool(outcome.history), idempotency_hash)
        puts.append((keys.BILL + name, encode_value(StoredBill(bill, new_outcome))))
        return [*puts, encode_outcome_entry(info.request_id, time_s)]

    async def _select_outcome(self, request_id: str, tenant: str) -> Result:
        """The first entry is the `TEXT` key if that exists, or else the `OUTCOME` key."""
        text_key, outcome_key = (each + request_id.encode() for each in (keys.TEXT, keys.OUTCOME))
        read = Transaction(
            [(text_key, ABSENT)],
            reads=[outcome_key, keys.GENERATION],
            conflict_reads=[text_key, keys.GENERATION],
            is_bulk=True,
            tenant=tenant,
        )
        return await self._store.transact(read)
