"""Which tenants may add to the journal: a `DynamicThreshold` of its free space.

A tenant may hold at most `FREE_SPACE_MULTIPLE` times the space that is still free. So one tenant
can use most of an empty journal, and the smaller ones always find room. Each router applies this
to its own writes and to an equal part of the free space. Adopted requests came from any router's
part, so they count against all parts. A router reports to the others what it deletes of theirs.
"""

import math
from collections import OrderedDict, deque

import msgspec

from hearthline.budget import DynamicThreshold
from hearthline.journal.records import RequestInfo
from hearthline.journal.state import JournalState
from hearthline.store.interface import StoreStatus
from hearthline.store.values import Stored

ADMISSION_QUOTA_FRACTION = 0.8
"""The free space of that rule ends at this fraction."""
FREE_SPACE_MULTIPLE = 4

_MAX_QUOTA_FRACTION = 0.9
"""All new requests are refused above this fraction. The rest is for accepted requests' outcomes."""
_SHARE = DynamicThreshold(FREE_SPACE_MULTIPLE)
_RESERVE = DynamicThreshold(0.5)
"""A tenant may always hold this multiple of the space below `_MAX_QUOTA_FRACTION`.

A large tenant can overrun its limit, with later outcomes and with history that awaits a compaction.
"""
_RESERVE_STATUS_COUNT = 3
"""The lowest of these statuses counts for the reserve, since etcd's size has brief peaks."""
_MAX_GROWTH_FRACTION = 1 / 16
"""What a tenant's flex work may add to the journal beyond its share, as a fraction of its prompts.
"""
_DECAY_STEP_COUNT = 20
"""The counts decay this many times in one lifetime."""
_MIN_COUNTED_BYTES = 256
_MIN_SAVED_FRACTION = 1 / 20
"""A count survives a restart from this fraction of the router's part of the quota."""
_RECENT_LIFETIME_S = 150.0
"""The time from its archiving until an outcome has left the journal, or a delivered text is erased.
"""
_UNDELIVERED_LIFETIME_S = 3600.0
_BILL_BYTES = 500
"""The size of an open bill and its timer."""
_MAX_REMEMBERED_OUTCOMES = 10_000
"""An outcome that is delivered or deleted after this many later ones stays in its count."""


class _CountedOutcome(msgspec.Struct, gc=False):
    tenant: str
    size_bytes: float
    """The outcome's part of `JournalSpace.outcomes`, at `journal_s`."""
    open_bytes: float
    """The size of the outcome's bill and `TEXT` key, until its delivery."""
    journal_s: float


class SavedCounts(Stored, frozen=True):
    """The largest tenants' counts at one router, which its next process continues."""

    journal_s: float
    outcome_bytes: dict[str, float] = {}
    undelivered_bytes: dict[str, float] = {}


class _Ledger:
    """Bytes by tenant. Exponential decay over `lifetime_s` stands for their expiry."""

    def __init__(self, lifetime_s: float) -> None:
        self.added_bytes = 0.0
        """The sum of the positive changes since its owner reset it."""
        self._lifetime_s = lifetime_s
        self._bytes_by_tenant: dict[str, float] = {}
        self._decayed_journal_s = 0.0

    def get_bytes(self, tenant: str) -> float:
        return self._bytes_by_tenant.get(tenant, 0.0)

    def add_bytes(self, tenant: str, size_bytes: float) -> None:
        self.added_bytes += max(0.0, size_bytes)
        self._bytes_by_tenant[tenant] = max(0.0, self.get_bytes(tenant) + size_bytes)

    def select_large_counts(self, min_bytes: float) -> dict[str, float]:
        return {name: each for name, each in self._bytes_by_tenant.items() if each >= min_bytes}

    def restore_counts(self, counts: dict[str, float], age_s: float) -> None:
        decay = math.exp(-max(0.0, age_s) / self._lifetime_s)
        for tenant, size_bytes in counts.items():
            self._bytes_by_tenant[tenant] = self.get_bytes(tenant) + decay * size_bytes

    def compute_decay(self, since_journal_s: float) -> float:
        return math.exp(min(0.0, since_journal_s - self._decayed_journal_s) / self._lifetime_s)

    def apply_decay(self, time_s: float, max_bytes: float) -> None:
        previous_s = self._decayed_journal_s
        if abs(time_s - previous_s) >= self._lifetime_s / _DECAY_STEP_COUNT:
            self._decayed_journal_s = time_s
        decay = self.compute_decay(previous_s)
        self._bytes_by_tenant = {
            tenant: min(decay * size_bytes, max_bytes)
            for tenant, size_bytes in self._bytes_by_tenant.items()
            if size_bytes >= _MIN_COUNTED_BYTES or decay == 1
        }


class JournalSpace:
    """Estimates each tenant's bytes in the journal, and decides whether it may add more."""

    def __init__(self, state: JournalState) -> None:
        self.outcomes = _Ledger(_RECENT_LIFETIME_S)
        """Each tenant's outcome bytes. They do not decay while the archiver is behind."""
        self._undelivered = _Ledger(_UNDELIVERED_LIFETIME_S)
        """Open bills, and the texts of `store: false` requests."""
        self._counted_by_id = OrderedDict[str, _CountedOutcome]()
        """The latest outcomes that this router has committed."""
        self._unsent_deleted_ids = deque[str](maxlen=_MAX_REMEMBERED_OUTCOMES)
        self._flex_growth = _Ledger(_RECENT_LIFETIME_S)
        """The growth above `_MAX_GROWTH_FRACTION` by flex work that ended beyond the share."""
        self._prompt_bytes: dict[str, int] = {}
        """Each tenant's bytes in the unfinished requests that this router has created and owns."""
        self._adopted_prompt_bytes: dict[str, int] = {}
        self._router_count = 1
        self._added_prompt_bytes = 0
        """The prompt bytes written since the last status."""
        self._state = state
        self._free_bytes = self._max_free_bytes = math.inf
        """The parts of the free space that fall to this router, at the last status."""
        self._recent_used_bytes = deque[float](maxlen=_RESERVE_STATUS_COUNT)
        """Each with the writes up to the last status, as if every router wrote like this one."""

    def _compute_limit_bytes(self, reserved_bytes: int = 0) -> float:
        """Return a tenant's limit.

        The writes since the last status count, so a burst cannot outrun it.
        """
        added_bytes = self._added_prompt_bytes + self.outcomes.added_bytes + reserved_bytes
        return max(
            _SHARE.compute_limit(self._free_bytes - added_bytes),
            _RESERVE.compute_limit(self._max_free_bytes - added_bytes),
        )

    def _get_outcome_bytes(self, tenant: str) -> float:
        return self.outcomes.get_bytes(tenant) + self._undelivered.get_bytes(tenant)

    def _get_owned_prompt_bytes(self, tenant: str) -> int:
        return self._prompt_bytes.get(tenant, 0) + self._adopted_prompt_bytes.get(tenant, 0)

    def record_prompt_write(self, size_bytes: int) -> None:
        self._added_prompt_bytes += size_bytes

    def record_outcome(
        self, info: RequestInfo, size_bytes: int, text_bytes: int, *, is_adopted: bool
    ) -> None:
        """Count a committed outcome.

        `text_bytes` is the size of a `store: false` request's `TEXT` key.
        """
        share = 1 / self._router_count if is_adopted else 1
        self.outcomes.add_bytes(info.tenant, share * size_bytes)
        self.outcomes.added_bytes += (1 - share) * size_bytes + text_bytes
        undelivered_bytes = share * (text_bytes + _BILL_BYTES)
        self._undelivered.add_bytes(info.tenant, undelivered_bytes)
        self._counted_by_id[info.request_id] = _CountedOutcome(
            info.tenant, share * size_bytes, undelivered_bytes, self._state.time_s
        )
        if info.batch_id:  # Its text expires soon, and another router may write its receipt.
            self.record_delivery(info.request_id)
        if len(self._counted_by_id) > _MAX_REMEMBERED_OUTCOMES:
            self._counted_by_id.popitem(last=False)

    def record_delivery(self, request_id: str) -> None:
        if counted := self._counted_by_id.get(request_id):
            text_bytes = max(0.0, counted.open_bytes - _BILL_BYTES)
            self._undelivered.add_bytes(counted.tenant, -counted.open_bytes)
            self.outcomes.add_bytes(counted.tenant, text_bytes)
            counted.size_bytes, counted.open_bytes = counted.size_bytes + text_bytes, 0.0

    def add_prompt_bytes(self, tenant: str, size_bytes: int, *, is_adopted: bool = False) -> None:
        """Add to the tenant's prompts.

        `size_bytes` is negative when this router stops owning one.
        """
        bytes_by_tenant = self._adopted_prompt_bytes if is_adopted else self._prompt_bytes
        if total_bytes := bytes_by_tenant.pop(tenant, 0) + size_bytes:
            bytes_by_tenant[tenant] = total_bytes

    def has_space(self, tenant: str) -> bool:
        prompt_bytes: float = self._prompt_bytes.get(tenant, 0)
        if tenant in self._adopted_prompt_bytes:
            min_mean_bytes = self._get_owned_prompt_bytes(tenant) / self._router_count
            prompt_bytes = max(prompt_bytes, min_mean_bytes)
        return prompt_bytes + self._get_outcome_bytes(tenant) < self._compute_limit_bytes()

    def has_outcome_space(self, tenant: str, reserved_bytes: int) -> bool:
        """Return whether queued work may start. Its prompts do not count, since that frees them.

        `reserved_bytes`, for the outputs of the tenant's running work, count as written.
        Beyond the share, one request at a time may run while that frees space.
        """
        max_growth_bytes = _MAX_GROWTH_FRACTION * self._get_owned_prompt_bytes(tenant)
        if not reserved_bytes and self._flex_growth.get_bytes(tenant) < max_growth_bytes:
            return True
        return self._is_within_outcome_share(tenant, reserved_bytes)

    def compute_reservable_bytes(self, tenant: str) -> float:
        """Return the most `reserved_bytes` within the share, once the tenant's prompts are gone."""
        outcome_bytes = self._get_outcome_bytes(tenant)
        prompt_bytes = self._get_owned_prompt_bytes(tenant)
        return max(
            0.0,
            _SHARE.compute_headroom(outcome_bytes, self._free_bytes + prompt_bytes),
            _RESERVE.compute_headroom(outcome_bytes, self._max_free_bytes + prompt_bytes),
        )

    def record_flex_outcome(self, tenant: str, outcome_bytes: int, replaced_bytes: int) -> None:
        growth_bytes = outcome_bytes - (1 + _MAX_GROWTH_FRACTION) * replaced_bytes
        if self._is_within_outcome_share(tenant):
            self._flex_growth.add_bytes(tenant, -self._flex_growth.get_bytes(tenant))
        else:
            self._flex_growth.add_bytes(tenant, growth_bytes)

    def _is_within_outcome_share(self, tenant: str, reserved_bytes: int = 0) -> bool:
        limit_bytes = self._compute_limit_bytes(reserved_bytes)
        return self._get_outcome_bytes(tenant) + reserved_bytes < limit_bytes

    def record_deletion(self, request_id: str) -> None:
        """Lower the count of the outcome's writer, which may be another router."""
        if not self.free_outcome(request_id):
            self._unsent_deleted_ids.append(request_id)

    def take_deleted_ids(self) -> list[str]:
        """Return the requests for which the other routers must call `free_outcome`."""
        request_ids = list(self._unsent_deleted_ids)
        self._unsent_deleted_ids.clear()
        return request_ids

    def free_outcome(self, request_id: str) -> bool:
        """Return whether this router has counted the outcome."""
        if not (counted := self._counted_by_id.get(request_id)):
            return False
        self._undelivered.add_bytes(counted.tenant, -max(0.0, counted.open_bytes - _BILL_BYTES))
        decay = self.outcomes.compute_decay(counted.journal_s)
        self.outcomes.add_bytes(counted.tenant, -decay * counted.size_bytes)
        counted.size_bytes, counted.open_bytes = 0.0, min(counted.open_bytes, _BILL_BYTES)
        return True

    def select_counts(self, quota_bytes: int) -> SavedCounts:
        min_bytes = _MIN_SAVED_FRACTION * quota_bytes / self._router_count
        outcome_bytes, undelivered_bytes = (
            each.select_large_counts(min_bytes) for each in (self.outcomes, self._undelivered)
        )
        return SavedCounts(self._state.time_s, outcome_bytes, undelivered_bytes)

    def restore_counts(self, saved: SavedCounts, archive_lag_s: float) -> None:
        age_s = self._state.time_s - saved.journal_s
        self.outcomes.restore_counts(saved.outcome_bytes, age_s - archive_lag_s)
        self._undelivered.restore_counts(saved.undelivered_bytes, age_s)

    def update_limit(
        self, status: StoreStatus, router_count: int, archive_lag_s: float = 0.0
    ) -> None:
        self._router_count = router_count = max(1, router_count)
        free_bytes = ADMISSION_QUOTA_FRACTION * status.quota_bytes - status.used_bytes
        added_bytes = self._added_prompt_bytes + self.outcomes.added_bytes
        for index in range(len(self._recent_used_bytes)):
            self._recent_used_bytes[index] += added_bytes * router_count
        self._recent_used_bytes.append(status.used_bytes)
        max_free_bytes = _MAX_QUOTA_FRACTION * status.quota_bytes - min(self._recent_used_bytes)
        self._free_bytes = free_bytes / router_count
        self._max_free_bytes = max_free_bytes / router_count
        self._added_prompt_bytes = self.outcomes.added_bytes = 0
        # Another router's delivery, or its lost report of a delete, shows in the space in use.
        time_s, max_bytes = self._state.time_s, status.used_bytes
        self._undelivered.apply_decay(time_s, max_bytes)
        for ledger in (self.outcomes, self._flex_growth):
            ledger.apply_decay(time_s - archive_lag_s, max_bytes)
