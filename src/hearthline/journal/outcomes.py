"""Stored outcomes. An outcome is written once, and only its erasure replaces it."""

import contextlib
import math
from collections.abc import Callable, Mapping, Sequence

from msgspec.structs import replace

from hearthline.archive.archive import INDEX_MARGIN_S, Absence, Archive
from hearthline.archive.index import IndexCache
from hearthline.archive.log import KeyEvidence
from hearthline.archive.markers import (
    create_marker,
    has_marker,
    is_erasure_requested,
    request_erasure,
)
from hearthline.billing.bills import Bill
from hearthline.billing.usage import LOST_STATUS, Delivery, OutcomeSummary
from hearthline.jobs import process_items
from hearthline.journal.archive_position import (
    VIEW_KEYS,
    ArchivePosition,
    decode_journal_view,
)
from hearthline.journal.clock import MAX_STEP_S, decode_reading
from hearthline.journal.config import Retention
from hearthline.journal.conversations import ConversationCopies
from hearthline.journal.expiry import encode_expiry
from hearthline.journal.generation import predates_restore
from hearthline.journal.owed_turns import OwedTurns, encode_owed_turn
from hearthline.journal.queue import (
    TEXT_RETENTION_S,
    NewOutcome,
    Put,
    StoredBill,
    encode_deliveries,
    encode_outcome_entry,
)
from hearthline.journal.records import KeyStatus, Mode, Outcome, RequestInfo
from hearthline.journal.sessions import SESSION_TIMEOUT_S
from hearthline.journal.space import JournalSpace
from hearthline.journal.state import JournalState
from hearthline.objects.interface import ObjectStore
from hearthline.protocol.errors import Failure
from hearthline.protocol.request_ids import parse_creation_time
from hearthline.store import keys
from hearthline.store.corruption import decode_entry
from hearthline.store.interface import (
    ABSENT,
    BACKGROUND_DELAY_S,
    PRESENT,
    Entry,
    Result,
    Store,
    StoreFullError,
    StoreUnavailableError,
    Transaction,
    select_prefix,
)
from hearthline.store.scans import PAGE_SIZE, read_pages
from hearthline.store.values import Stored, decode_value, encode_value

UNDELIVERED_RETENTION_S = 3600.0
"""The retention of a `store: false` text that nobody receives, and of a failure's open bill."""
MAX_OPEN_BILL_S = 86_400.0
"""Whatever the retention, because an open bill stays in the journal."""
LOST = Failure(
    410, LOST_STATUS, "The request was lost in a recovery of the journal. Send a new request."
)

_MAX_TIME_LAG_S = MAX_STEP_S + SESSION_TIMEOUT_S
"""How far `JournalState.time_s` can be behind during a session."""
_MAX_CLOCK_SKEW_S = 60.0
_MARKER_TIMEOUT_S = 60.0
"""A delete that has written no object by then is abandoned, and its request stays."""


class ErasureIntent(Stored, frozen=True):
    tenant: str
    journal_s: float


def build_unknown_info(request_id: str, tenant: str) -> RequestInfo:
    """Return a stand-in for the `RequestInfo` in a corrupt value."""
    return RequestInfo(request_id, tenant, "", 0.0, 0, Mode.BACKGROUND)


def build_corrupt_outcome(info: RequestInfo, finished_at: float = 0.0) -> Outcome:
    message = "The journal's data for this request is corrupt. Send the request again."
    failure = Failure(500, "internal_error", message, request_id=info.request_id)
    return Outcome(info, 1, None, finished_at, failure=failure, key_status=KeyStatus.UNKNOWN)


def build_lost_outcome(info: RequestInfo, finished_at: float) -> Outcome:
    """Return the outcome of a lost request.

    It has no text, because the lost commits may have included a delete.
    """
    failure = replace(LOST, request_id=info.request_id)
    info = replace(info, api_context=b"")
    return Outcome(info, 1, None, finished_at, failure=failure, key_status=KeyStatus.UNKNOWN)


def build_lost_text(outcome: Outcome) -> Outcome:
    """Return what a `store: false` request gives after a recovery has dropped its text."""
    lost = build_lost_outcome(outcome.info, outcome.finished_at)
    return replace(lost, key_status=outcome.key_status, expires_journal_s=outcome.expires_journal_s)


def build_tombstone(outcome: Outcome) -> Outcome:
    return Outcome(
        replace(outcome.info, api_context=b""),
        outcome.attempt,
        outcome.node_id,
        outcome.finished_at,
        is_deleted=True,
        abandoned_attempts=outcome.abandoned_attempts,
        key_status=outcome.key_status,
    )


def encode_outcome(outcome: Outcome, bill: Bill, retention_s: float, time_s: float) -> list[Put]:
    """Return the puts of a new outcome at the journal time `time_s`, its `OUTCOME` key's first."""
    committed_s = time_s + _MAX_TIME_LAG_S
    expires_s = committed_s + retention_s if outcome.info.is_stored else bill.closes_journal_s
    name = outcome.info.request_id.encode()
    value = encode_value(replace(outcome, expires_journal_s=expires_s))
    text_puts = []
    if not (outcome.info.is_stored or outcome.is_deleted):
        text_puts, value = [(keys.TEXT + name, value)], encode_value(build_tombstone(outcome))
    info, key = outcome.info, None
    if info.body_hash and outcome.key_status is not KeyStatus.REFUSED:
        has_won = outcome.key_status is KeyStatus.WON
        key = KeyEvidence(info.idempotency_hash, info.body_hash, info.key_retention_s, has_won)
    stored_bill = StoredBill(
        bill, NewOutcome(len(value), retention_s, bool(text_puts), key, committed_s)
    )
    return [
        (keys.OUTCOME + name, value),
        *text_puts,
        (keys.BILL + name, encode_value(stored_bill)),
        encode_outcome_entry(outcome.info.request_id, time_s),
    ]


def is_same_outcome(stored: Entry, value: bytes) -> bool:
    """Return whether another try of the commit of `value`, at any journal time, wrote `stored`."""
    outcome = replace(decode_value(value, Outcome), expires_journal_s=math.inf)
    found = decode_entry(stored, Outcome)
    return bool(
        found and replace(found, expires_journal_s=math.inf) in (outcome, build_tombstone(outcome))
    )


class OutcomeStore:
    """Reads and erases outcomes, in the journal or the archive, and records their deliveries.

    Its methods can also raise `ObjectStoreUnavailableError`, but not for a recent outcome.
    """

    def __init__(
        self,
        store: Store,
        objects: ObjectStore,
        state: JournalState,
        retention: Retention,
        get_wall_time: Callable[[], float],
    ) -> None:
        self.state = state
        self.space = JournalSpace(state)
        self.retention = retention
        self.get_tenant_retention_s: Callable[[str], float | None] = lambda tenant: None
        """An upper bound on the retention of a tenant's new outcomes."""
        self.unwritten_s = 0.0
        """The time for which a full disk has stopped journal time. Outcomes expire meanwhile."""
        self.conversations = ConversationCopies(store, state)
        self.owed_turns = OwedTurns(store)
        self._store = store
        self._objects = objects
        self._index_cache = IndexCache()
        self._get_wall_time = get_wall_time

    async def read_outcome(
        self, request_id: str, tenant: str, as_of: Result | None = None
    ) -> Outcome | None:
        """Return the outcome of a request without a record, or None if it has expired.

        `tenant` must own `request_id`, because it stands in for that of a corrupt value.
        """
        outcome_key, text_key = (each + request_id.encode() for each in (keys.OUTCOME, keys.TEXT))
        reads = outcome_key, text_key, *VIEW_KEYS
        result = await self._store.transact(
            Transaction(reads=reads, is_bulk=True, tenant=tenant, as_of=as_of)
        )
        unknown_info = build_unknown_info(request_id, tenant)
        if self.state.cluster_id not in (0, result.cluster_id):
            raise StoreUnavailableError("the journal was restored after the last heartbeat")
        if not (entry := result.find_entry(text_key) or result.find_entry(outcome_key)):
            return await self._read_archived_outcome(unknown_info, None, result)
        if not (outcome := _decode_outcome(entry)):
            if entry.key == text_key:
                return build_corrupt_outcome(unknown_info)
            return await self._replace_corrupt_outcome(unknown_info)
        clock = decode_reading(result.find_entry(keys.CLOCK))
        if clock and clock.time_s >= outcome.expires_journal_s:
            return None if entry.key == outcome_key else build_tombstone(outcome)
        is_lost = outcome.failure and outcome.failure.code == LOST_STATUS
        if not is_lost and (outcome.is_deleted or not predates_restore(entry, result)):
            return outcome
        # The lost commits may have included its delete, or the delivery that erases its text.
        if entry.key == text_key and not is_lost:
            outcome = build_lost_text(outcome)
        if entry.key == text_key:
            is_deleted = await has_marker(self._objects, request_id)
            return build_tombstone(outcome) if is_deleted else outcome
        return await self._read_archived_outcome(unknown_info, outcome, result)

    async def erase_request(self, request_id: str, outcome: Outcome) -> None:
        """Hide a finished request's text at once, and have every copy of it erased.

        If this call stops after it has created an object, `finish_erasures` completes it.
        """
        name = request_id.encode()
        intent = Transaction(
            [(keys.OUTCOME + name, PRESENT)],
            [
                (
                    keys.ERASURE + name,
                    encode_value(ErasureIntent(outcome.info.tenant, self.state.time_s)),
                )
            ],
            is_quota_exempt=True,
        )
        if not outcome.is_deleted:
            with contextlib.suppress(StoreFullError):  # A `TEXT` key is deleted without a put.
                await self._store.transact(intent)
        await self.complete_erasure(request_id, outcome)

    async def has_request(self, request_id: str) -> bool:
        """Return whether the journal has the request, and so may yet archive it."""
        reads = [each + request_id.encode() for each in (keys.RECORD, keys.OUTCOME)]
        result = await self._store.transact(Transaction(reads=[*reads, *VIEW_KEYS], is_bulk=True))
        decode_journal_view(result).require_position()
        return any(map(result.find_entry, reads))

    async def complete_erasure(self, request_id: str, outcome: Outcome) -> None:
        """Create the marker, which outlasts a restore, and only then commit the tombstone."""
        # A repeat finds the conversation only before the marker exists. The block of the first call
        # can expire while this router is paused.
        await self.conversations.erase_copy(outcome)
        is_lost = outcome.failure and outcome.failure.code == LOST_STATUS
        may_be_archived = outcome.info.is_stored and not (outcome.is_deleted or is_lost)
        await (request_erasure if may_be_archived else create_marker)(self._objects, request_id)
        await self.conversations.erase_copy(outcome)
        name, tenant = request_id.encode(), outcome.info.tenant
        write = Transaction(deletes=[keys.TEXT + name, keys.ERASURE + name], tenant=tenant)
        if outcome.info.is_stored:
            put = keys.OUTCOME + name, encode_value(build_tombstone(outcome))
            write = replace(write, conditions=[(put[0], PRESENT)], puts=[put], is_quota_exempt=True)
        if (await self._store.transact(write)).is_applied:
            self.space.record_deletion(request_id)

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
        write = Transaction(
            puts=puts,
            max_delay_s=BACKGROUND_DELAY_S,
            is_quota_exempt=True,
            needs_confirmation=False,
        )
        await self._store.transact(write)
        for request_id, delivery in deliveries.items():
            if delivery.is_complete:
                self.space.record_delivery(request_id)

    def _encode_outcome(self, outcome: Outcome, summary: OutcomeSummary) -> list[Put]:
        info, time_s = outcome.info, self.state.time_s
        is_kept = info.is_stored and (outcome.conversation_state or info.mode is Mode.BACKGROUND)
        retention_s = self.retention.stored_s if is_kept else self.retention.outcome_s
        retention_s = min(retention_s, self.get_tenant_retention_s(info.tenant) or math.inf)
        # A later fetch raises the bill only of a completion whose text is still there.
        open_s = min(retention_s, self.retention.outcome_s, MAX_OPEN_BILL_S)
        if outcome.failure or not info.is_stored:
            open_s = min(open_s, UNDELIVERED_RETENTION_S)
        if info.batch_id and not outcome.failure:
            open_s = MAX_OPEN_BILL_S  # Its receipt waits for the object store.
        payable_s = open_s
        if not outcome.failure:  # A slow reader can still be receiving the text after its expiry.
            payable_s = max(open_s, UNDELIVERED_RETENTION_S, retention_s if info.is_stored else 0)
        closes_s = time_s + _MAX_TIME_LAG_S + open_s
        bill = Bill(summary, closes_s, payable_s=payable_s, outlasts_journal=payable_s > open_s)
        if outcome.conversation_state:
            outcome = replace(outcome, retention_s=int(retention_s))
        puts = encode_outcome(outcome, bill, retention_s + MAX_STEP_S, time_s)
        return puts + encode_owed_turn(outcome, time_s) if info.is_turn else puts

    async def _read_archived_outcome(
        self,
        unknown_info: RequestInfo,
        restored: Outcome | None,
        read: Result,
        *,
        may_be_unindexed: bool = False,
    ) -> Outcome | None:
        """Read an archived outcome, which overrides `restored`, a recovered journal's copy."""
        view = decode_journal_view(read)
        request_id, position = unknown_info.request_id, view.require_position()
        archive = Archive(self._objects, position.archive_name)
        time_s = view.convert_to_archive_time(view.time_s + self.unwritten_s)
        unindexed = range(position.indexed_number, position.next_number if may_be_unindexed else 0)
        found = await archive.read_outcome(request_id, time_s, self._index_cache, unindexed)
        if isinstance(found, bytes):
            outcome = _decode_outcome(Entry(request_id.encode(), found, ABSENT))
            return outcome or build_corrupt_outcome(unknown_info)
        if found is Absence.ERASED:
            return build_tombstone(restored or Outcome(unknown_info, 1, None, 0.0))
        if found is Absence.LOST:
            return restored or build_lost_outcome(unknown_info, 0.0)
        if found is Absence.EXPIRED or self._predates_index(request_id):
            return None
        if not restored and _predates_recovery(request_id, position):
            return build_lost_outcome(unknown_info, 0.0)
        return restored

    async def _replace_corrupt_outcome(self, info: RequestInfo) -> Outcome | None:
        """Return the archive's copy of a corrupt outcome, or a failure if it has none."""
        failed, key = build_corrupt_outcome(info), keys.BILL + info.request_id.encode()
        result = await self._store.transact(Transaction(reads=[key, *VIEW_KEYS]))
        entry = result.find_entry(key)
        if entry and (stored := decode_entry(entry, StoredBill)) and stored.new_outcome:
            return failed
        return await self._read_archived_outcome(info, failed, result, may_be_unindexed=True)

    def _predates_index(self, request_id: str) -> bool:
        """Return whether the request is so old that the index may no longer have it."""
        age_s = self._get_wall_time() - (parse_creation_time(request_id) or math.inf)
        return age_s > self.retention.max_s + INDEX_MARGIN_S


def _decode_outcome(entry: Entry) -> Outcome | None:
    outcome = decode_entry(entry, Outcome)
    return outcome if outcome and outcome.info.tenant else None


def _predates_recovery(request_id: str, position: ArchivePosition) -> bool:
    created_at = parse_creation_time(request_id) or math.inf
    return bool(position.recovered_at) and created_at < position.recovered_at + _MAX_CLOCK_SKEW_S


async def finish_erasures(store: Store, objects: ObjectStore, outcomes: OutcomeStore) -> None:
    """Complete the deletes whose router stopped between their marker and their tombstone.

    That router may still be at work, which is harmless.
    """

    async def finish_erasure(entry: Entry) -> None:
        if intent := decode_entry(entry, ErasureIntent):
            request_id = entry.key.removeprefix(keys.ERASURE).decode()
            is_overdue = abs(outcomes.state.time_s - intent.journal_s) > _MARKER_TIMEOUT_S
            if await is_erasure_requested(objects, request_id):
                if outcome := await outcomes.read_outcome(request_id, intent.tenant):
                    await outcomes.complete_erasure(request_id, outcome)
            elif not is_overdue:
                return
        delete = Transaction([(entry.key, entry.revision)], deletes=[entry.key], is_bulk=True)
        await store.transact(delete)

    async for page in read_pages(store, select_prefix(keys.ERASURE, PAGE_SIZE)):
        await process_items(page, finish_erasure)
