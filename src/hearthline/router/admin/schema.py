"""The JSON bodies of the admin port, which the commands decode too."""

from typing import Annotated, Any, Generic, Literal, TypeAlias, TypeVar

import msgspec

from hearthline.billing.usage import UsageRecord
from hearthline.journal.records import AbandonedAttempt
from hearthline.protocol.home_calls import Statement
from hearthline.registry.entries import Position
from hearthline.registry.routing import Routing
from hearthline.registry.state import ApiKey, Tenant
from hearthline.router.ledger.recent import HomeStatistics

MAX_USAGE_PAGE_RECORDS = 30_000
MAX_LISTED_HOMES = 50
MAX_PAGE_ROWS = 1000
MAX_SHOWN_HOURS = 168

UsageCursor = Annotated[int, msgspec.Meta(ge=0, lt=10**16)]
HomeOrder: TypeAlias = Literal["missed", "first-token", "rtt"]
_V = TypeVar("_V")


class Readiness(msgspec.Struct):
    router_id: str
    metro: str
    is_ready: bool
    router_count: int
    node_count: int
    """Homes of any metro whose link answers."""
    local_node_count: int
    """The homes of this metro that also have power."""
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
    reason: str = ""
    """Why it is gone, quarantined or capped."""
    release: str = ""
    """Empty if it has not linked since this router started."""
    flex_slots: int = 0
    """The slots in use by flex work, in addition to `used_slots`."""
    profile: str | None = None
    """The newest profile that the home runs. Empty before its first, and None without updates."""


class RankedHome(msgspec.Struct):
    home: Home
    figures: HomeStatistics


class GpuDetails(msgspec.Struct):
    """A GPU, as its home reports it."""

    model: str
    model_version: str
    context_tokens: int
    slots: int
    allowed_slots: int
    used_slots: int
    flex_slots: int
    active_watts: int
    prefill_tokens_per_s: int
    decode_tokens_per_s: int


class GpuHourView(msgspec.Struct):
    started_at: int
    gpu_index: int
    prompt_tokens: int
    completion_tokens: int
    busy_s: float
    available_s: float
    paid_available_s: float
    energy_wh: float
    attempts: int
    missed: int
    reclaimed: int


class HomeDetails(RankedHome):
    gpus: list[GpuDetails]
    hours: list[GpuHourView] = []
    ledger_error: str = ""
    """Why `hours` could not be read."""


class PayoutReport(msgspec.Struct):
    month: str
    statements: list[Statement]
    has_ended: bool
    problems: list[str]
    """Why the statements may be incomplete."""


class HomePage(msgspec.Struct):
    homes: list[Home]
    """The matching homes, at most `MAX_LISTED_HOMES`, with those that need attention first."""
    match_count: int
    unreachable_metros: list[str] = []


class HomeTotals(msgspec.Struct):
    states: dict[str, int] = {}
    releases: dict[str, int] = {}
    slots: dict[str, int] = {}
    """`installed`, `allowed`, `used` by interactive work, and `flex`."""


class JournalUsage(msgspec.Struct):
    used_bytes: int
    quota_bytes: int
    unexported_batch_count: int
    unexported_age_s: float
    """The age of the oldest usage batch that is not acknowledged, or 0."""
    archive_lag_s: float = 0.0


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
    release: str
    stream_results: dict[str, int] = {}
    """The number of streams, by `StreamResult`."""
    flex_request_count: int = 0

    @property
    def local_homes(self) -> list[Home]:
        return [home for home in self.homes if home.metro == self.readiness.metro]


class CleanShare(msgspec.Struct):
    """The share of the offered streams that started within 800 ms and then completed."""

    stream_count: float = 0.0
    """The offered streams. In a `Traffic`, it is a rate per second."""
    share: float | None = None
    miss_shares: dict[str, float] = {}
    """The share of each other `StreamResult`, largest first."""


class CleanHistory(msgspec.Struct):
    last_hour: int
    """The current one, counted from the epoch."""
    hours: list[CleanShare]
    """Newest first."""
    last_day: CleanShare
    last_30_days: CleanShare
    unreachable_metros: list[str]


class Traffic(msgspec.Struct):
    """The requests of one interval. None is a figure without samples."""

    accepted_per_s: float
    refused_per_s: float
    """Busy replies and 503s."""
    moved_per_s: float
    unauthorized_per_s: float
    refused_share: float | None
    on_time_share: float | None
    """The share of the streams' first tokens that met their request's deadline."""
    first_token_p50_ms: float | None
    first_token_p99_ms: float | None
    clean: CleanShare = msgspec.field(default_factory=CleanShare)


class RouterView(msgspec.Struct):
    router_id: str
    state: str
    """`ready`, `draining`, `not ready` or `no answer`."""
    release: str = ""
    stream_count: int | None = None
    can_replace_keys: bool = False
    """Whether it can decode a `ReplaceKey`. A router that cannot stops following the registry."""


class MetroView(msgspec.Struct):
    """One metro's state. It has no `routers`, and no figures, if none of them answered."""

    name: str
    problems: list[str]
    routers: list[RouterView] = []
    is_entry: bool = False
    homes: HomeTotals = msgspec.field(default_factory=HomeTotals)
    journal: JournalUsage | None = None
    replica_count: int = 0
    voter_count: int = 0
    traffic: Traffic | None = None
    """The traffic of the last minute."""
    rates: dict[str, float] = {}
    """Events per second in the last minute, by counter. Unlike `traffic`, they can be added."""
    history: list[dict[str, float] | None] = []
    """The `rates` of each interval, newest first. Empty unless it was asked for."""
    flex_request_count: int = 0
    """Unfinished, whether they wait or run."""
    batch_line_count: int = 0
    """The batch lines without a result. Those that have been submitted are flex requests too."""


class FleetView(msgspec.Struct):
    """The state of the fleet.

    `metros` has every metro. The other fields cover the selected metro, or else all.
    """

    metros: list[MetroView]
    homes: HomeTotals
    traffic: Traffic | None
    rates: dict[str, float]
    history: list[Traffic | None]
    history_interval_s: float
    flex_request_count: int = 0
    batch_line_count: int = 0


class LostChanges(msgspec.Struct):
    changes: list[dict[str, Any]]
    """The changes of operators and tenants that a router had applied, and that the log lacks."""


class MirrorRange(msgspec.Struct):
    """The entries of a router's mirror that a restore has yet to check."""

    end_number: int
    restored_count: int = 0
    """The entries that this call has restored."""


class LogHead(msgspec.Struct):
    """The end of the registry log, as one router knows it."""

    position: Position
    wall_time: float
    """The router's clock, which dates a command because the operator's may be wrong."""
    requested_position: Position | None = None
    """The router's position after the requested `number` of entries, if it still knows that."""


class TenantPage(msgspec.Struct):
    tenants: dict[str, Tenant] = {}
    api_keys: dict[str, ApiKey] = {}
    """The valid keys of `tenants`, by hash. Those of the last one may continue on the next page."""
    next: str | None = None
    """The `after` of the next page, if there is one."""


class TablePage(msgspec.Struct, Generic[_V]):
    rows: dict[str, _V]
    next: str | None = None
    """The `after` of the next page, if there is one."""


class RouterRemoval(msgspec.Struct, forbid_unknown_fields=True):
    router_id: str


class UsagePage(msgspec.Struct):
    metro: str
    records: list[UsageRecord]
    next_cursor: int
    has_more: bool
    corrupt_batch_count: int = 0
    """Batches that the page skips because they cannot be decoded."""
    journal_id: str = ""
    """Names the usage log. Pass it back together with `next_cursor`."""
    was_restored: bool | str = False
    """A string on a page with costs. The exporter of 0.8.0 then fails, instead of dropping them."""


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
    prompt_tokens: int | None = None
    """The engine's count for a completion, and otherwise the router's estimate."""
    first_token_ms: int | None = None
    first_token_parts_ms: dict[str, int] = {}
    """The fields of `FirstTokenTiming`, which add up to `first_token_ms`."""


class ForwardingState(msgspec.Struct, frozen=True):
    routing: Routing | None
    unsettled_metros: list[str]
    """The metros that may hold idempotency keys which the present key homes would not find."""
    has_requests: bool
    """Whether a metro without weight still holds a request or an outcome."""
    has_conversations: bool = False
    """Whether a metro without weight stores a conversation of `/v1/conversations`."""
