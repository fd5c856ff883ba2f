"""The JSON bodies of the admin port, which the commands decode too."""

from typing import Annotated

import msgspec

from hearthline.journal.records import AbandonedAttempt, UsageRecord
from hearthline.journal.routing import ForwardingTable

MAX_USAGE_PAGE_RECORDS = 30_000

UsageCursor = Annotated[int, msgspec.Meta(ge=0, lt=10**16)]


class Readiness(msgspec.Struct):
    router_id: str
    metro: str
    is_ready: bool
    router_count: int
    node_count: int
    """Homes of any metro whose link answers."""
    local_node_count: int
    """Those of this metro that also have power."""
    gray_node_count: int
    request_count: int


class Home(msgspec.Struct):
    node_id: str
    metro: str
    state: str
    slots: int = 0
    allowed_slots: int = 0
    used_slots: int = 0
    rtt_ms: float | None = None


class JournalUsage(msgspec.Struct):
    used_bytes: int
    quota_bytes: int
    unexported_batch_count: int
    unexported_age_s: float
    """The age of the oldest usage batch that is not acknowledged, or 0."""


class Overview(msgspec.Struct):
    """One router's view. Counts are totals since it started."""

    readiness: Readiness
    is_draining: bool
    is_journal_available: bool
    journal: JournalUsage | None
    homes: list[Home]
    revoked_ids: list[str]
    stream_count: int
    accepted_count: int
    outcomes: dict[str, int]
    refusals: dict[str, int]
    moves: dict[str, int]
    first_token_buckets: dict[str, int]
    """Cumulative counts, by upper bound in seconds."""

    @property
    def local_homes(self) -> list[Home]:
        return [home for home in self.homes if home.metro == self.readiness.metro]


class UsagePage(msgspec.Struct):
    metro: str
    records: list[UsageRecord]
    next_cursor: int
    has_more: bool
    corrupt_batch_count: int = 0
    """Batches that the page skips because they cannot be decoded."""
    was_restored: bool = False
    """The records may have been exported before the journal was restored from a backup."""


class Acknowledgement(msgspec.Struct, forbid_unknown_fields=True):
    cursor: UsageCursor


class RequestHistory(msgspec.Struct):
    """What the journal holds about a request, without any of its text."""

    request_id: str
    tenant: str
    model: str
    mode: str
    created_at: float
    deadline_ms: int
    status: str
    """`running`, `moving`, `completed`, `deleted`, or the code of the failure."""
    attempt: int
    node_id: str | None
    abandoned_attempts: list[AbandonedAttempt]
    owner: str | None = None
    finished_at: float | None = None


class ForwardingState(msgspec.Struct, frozen=True):
    has_format_2: bool
    table: ForwardingTable | None
    settled_ids: dict[str, str]
    """By metro: the lowest routing of which it may hold an idempotency key."""
