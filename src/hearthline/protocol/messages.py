"""Messages on a link between a router and a node.

A message is a msgpack array: its tag, then its fields in order. A receiver ignores trailing fields
that it does not know, so a message may gain fields with defaults. An unknown tag or enum value
closes the link, so a new one may go only to a home whose `Hello` names it as a capability.

A `handle` is a number that the router picks, unique on its link. It names a reservation and then
the attempt granted on it, so a node can speak only about its own work. Times are durations,
because the two ends share no clock.
"""

import enum
from typing import Annotated, TypeAlias

import msgspec

from hearthline.protocol.events import Event

PROTOCOL_VERSION = 2
MAX_GPU_COUNT = 16

MAX_COUNT = 100_000_000
"""Limit on a token count, or on milliseconds, in a node's message."""
BYTES_PER_TOKEN = 4
"""The router's estimate, since it has no tokenizer."""
MIN_PREFIX_TOKENS = 128
"""A shorter prefix saves too little prefill time to influence placement."""
MAX_CACHED_FINGERPRINTS = 1024
FLUSH_STEP_COUNT = 5
"""Output that cannot wait for `Grant.flush_interval_ms` is sent at one of this many equal steps."""

LINK_TIMEOUT_S = 5.0
"""Either end closes a link on which it has received nothing for this long."""
IDLE_PING_INTERVAL_S = 5.0
IDLE_LINK_TIMEOUT_S = 9.0
"""Replaces `LINK_TIMEOUT_S` on a link that has no reservation or running attempt."""
MAX_TOOL_SILENCE_S = 300.0
"""How long a request with tools may be silent, because its engine may buffer a call."""
UNCLAIMED_TIMEOUT_S = 10.0
"""A node stops an attempt that no router has held for this long."""
LEASE_EXPIRED_MESSAGE = "its router may have lost the request"
"""The `Stopped.message` of an attempt whose router was uncertain of its session for too long."""
MAX_UNCLAIMED_COUNT = 64
CRASH_START_TOKENS = 32
"""Crashes within this many tokens all count as at the start of the output."""
MAX_SLOW_TENANT_COUNT = 3
"""Slow prefills of more tenants show that the GPU itself is slow."""

_SlotCount = Annotated[int, msgspec.Meta(ge=0, le=256)]
_Count = Annotated[int, msgspec.Meta(ge=0, le=MAX_COUNT)]
_Rate = Annotated[int, msgspec.Meta(ge=1, le=1_000_000)]
_Ratio = Annotated[float, msgspec.Meta(ge=0, le=256)]
_Text = Annotated[str, msgspec.Meta(max_length=2000)]
_RequestId = Annotated[str, msgspec.Meta(max_length=200)]


class Fields(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """Base class of the messages and their parts, which are encoded as arrays."""


class GpuInfo(Fields, frozen=True):
    """The properties of a GPU that do not change while the agent runs."""

    model: Annotated[str, msgspec.Meta(min_length=1, max_length=200)]
    context_tokens: _Count
    slots: _SlotCount
    active_watts: _Count = 0
    """The power above idle with every slot in use. An agent of release 0.8.0 sends 0."""
    model_version: Annotated[str, msgspec.Meta(max_length=63)] = ""
    """The version of the model, which selects the canaries of the GPU's audits."""


class SlotLimit(enum.IntEnum):
    """Why a GPU allows fewer slots than it has. Only for operators."""

    NONE = 0
    POWER = 1
    PANEL = 2
    """The lease has lapsed."""
    ENGINE = 3
    PAUSE = 4


class BaselineRate(Fields, frozen=True):
    """Replaces these fields of `GpuState` for each tenant that is not in `slow_tenant_keys`."""

    slow_tenant_keys: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_SLOW_TENANT_COUNT)]
    prefill_tokens_per_s: _Rate
    prefill_slowdown: _Ratio


class GpuAnomalies(Fields, frozen=True):
    """Rare conditions. Without any, they take one byte of a `GpuState`."""

    baseline: BaselineRate | None = None
    """Set while only a few tenants' requests have slowed the learned prefill rate."""
    is_isolating: bool = False
    """Whether a request that two crashes have hit has the GPU to itself, or recently had."""
    recovery_age_ms: _Count | None = None
    """Time since the latest recovery: the engine's first completion after a crash."""


class GpuState(Fields, frozen=True):
    """A GPU's load when the message was sent."""

    used_slots: _SlotCount
    """Attempts that the engine has not stopped, without holds and `flex_slots`."""
    allowed_slots: _SlotCount
    """The most that power and engine health allow now. 0 means that the GPU takes no work."""
    backlog_ms: _Count
    """Time until the engine has finished the interactive prefills already granted."""
    prefill_tokens_per_s: _Rate
    """The learned prefill rate, in the estimated tokens of `Reserve.prompt_tokens`."""
    decode_tokens_per_s: _Rate
    """The learned decode rate of a single stream."""
    mean_used_slots: _Ratio = 0.0
    """The moving average of `used_slots`."""
    inflow_tokens_per_s: _Count = 0
    """The moving average of the prompt and output tokens added to the engine's cache."""
    prefill_slowdown: _Ratio = 0.0
    """n uncached tokens take n / `prefill_tokens_per_s` x (1 + `prefill_slowdown` x n / 1000)."""
    decode_slowdown: _Ratio = 0.0
    """With m other streams, a token takes (1 + `decode_slowdown` x m) / `decode_tokens_per_s`."""
    flex_slots: _SlotCount = 0
    cache_tokens: _Count = 0
    """The learned size of the engine's prefix cache, or 0 before the first eviction."""
    slot_limit: SlotLimit = SlotLimit.NONE
    anomalies: GpuAnomalies | None = None
    stream_slowdown: _Ratio = 0.0
    """Beside streams, a prefill takes 1 + this times as long. Release 0.9.0 sends none."""


_GpuStates = Annotated[list[GpuState], msgspec.Meta(max_length=MAX_GPU_COUNT)]
_CapabilityNames = Annotated[
    tuple[Annotated[str, msgspec.Meta(max_length=40)], ...], msgspec.Meta(max_length=128)
]
GpuCapabilities: TypeAlias = Annotated[
    tuple[_CapabilityNames | None, ...], msgspec.Meta(max_length=MAX_GPU_COUNT)
]
"""Each GPU's `Capability` names, or None until the agent has identified its engine.

A router ignores the names that it does not know.
"""


class Prefix(Fields, frozen=True):
    """The first `token_count` estimated tokens of a prompt, as a hash salted with the tenant."""

    fingerprint: int
    token_count: int


class CrashHistory(Fields, frozen=True):
    """The engine crashes that have ended a request's earlier attempts."""

    count: int
    token_count: int
    """The length of the output at the last one."""


class Priority(enum.IntEnum):
    """Order in a node's reservation queue, lowest first."""

    ACCEPTED = 0
    """Work that was acknowledged and has to move."""
    NEW = 1
    SURPLUS = 2
    """New work that must leave headroom: another metro's, or that of a tenant above its share."""
    FLEX = 3
    """Work that runs only on an otherwise idle GPU, and may be preempted."""


class StopReason(enum.IntEnum):
    """Why an attempt ended without a completion."""

    CANCELLED = 0
    """Answer to `Cancel`."""
    REJECTED = 1
    """The grant was refused and no engine call was made."""
    RECLAIMED = 2
    """The power lease no longer covers the attempt."""
    ENGINE_FAILED = 3
    """The engine broke, stalled, or ended its stream without a finish reason."""
    INVALID_REQUEST = 4
    """The engine refused the request with a 4xx status. Another node would refuse it too."""
    CONTEXT_OVERFLOW = 5
    """`INVALID_REQUEST` because the prompt does not fit the engine's context."""
    OUTPUT_TOO_LARGE = 6
    """The events would exceed `MAX_OUTPUT_BYTES`."""
    UNKNOWN = 7
    """Answer to `Adopt`: the node does not have the attempt."""
    SUPERSEDED = 8
    """Another router holds the attempt with a higher revision. The attempt goes on."""
    PREEMPTED = 9
    """Interactive work needed the GPU of this flex attempt."""
    ENGINE_CRASHED = 10
    """The engine's process ended while it ran the attempt."""
    SHARED_CRASH = 11
    """`ENGINE_CRASHED` during another request's prefill. Sent as `Stopped.is_shared_crash`."""
    INVALID_OUTPUT = 12
    """The sampled answer violates the request's schema. Sent as `Stopped.is_invalid_output`."""


_UNCOUNTED_REASONS = StopReason.CANCELLED, StopReason.UNKNOWN, StopReason.SUPERSEDED


class Hello(Fields, frozen=True, tag=1):
    """Node to router, first on a link. The node's ID and metro are in its certificate."""

    min_version: int
    max_version: int
    gpus: Annotated[list[GpuInfo], msgspec.Meta(max_length=MAX_GPU_COUNT)]
    states: _GpuStates
    accepts_compression: bool = True
    """Unused. Every supported agent accepts a compressed `Grant`."""
    release: Annotated[str, msgspec.Meta(max_length=40)] = ""
    """The agent's version."""
    instance_id: Annotated[bytes, msgspec.Meta(max_length=16)] = b""
    """A random value for each start of the agent.

    It tells a redial from a second machine with this node ID.
    """
    capabilities: GpuCapabilities = ()
    """An agent of release 0.8.0 sends none."""
    profile: Annotated[str, msgspec.Meta(max_length=63)] | None = None
    """The newest profile that the home runs. Empty before its first, and None without updates."""
    accepts_calls: bool = False
    """Whether the agent answers the calls of `home_calls`."""


class Welcome(Fields, frozen=True, tag=2):
    """Router to node: the answer to `Hello`, with `PROTOCOL_VERSION`. Repeated on a change."""

    version: int
    kv_cache_bits: Annotated[tuple[int, ...], msgspec.Meta(max_length=MAX_GPU_COUNT)] = ()
    """The KV cache bits in the catalogue entry of each GPU's model, or 0.

    Empty without a catalogue.
    """
    accepts_calls: bool = False
    """Whether the router answers the calls of `home_calls`."""


class Goodbye(Fields, frozen=True, tag=3):
    """Either direction, last on a link: why the sender closes it."""

    reason: _Text


class Directory(Fields, frozen=True, tag=4):
    """Router to node: the link addresses of the sender's metro, each in a group of its own."""

    groups: list[list[str]]
    neighbours: dict[str, list[str]] | None = None
    """The addresses of each other metro that the node also serves. Sent only to a local node."""


class SlotCounts(Fields, frozen=True):
    """The slots of one model that a router's requests hold or wait for."""

    model: str
    total: _Count
    by_tenant: dict[str, _Count]
    """The slots of the largest tenants only."""
    is_flex: bool = False


class Counters(Fields, frozen=True):
    """What a router tells the others of its metro about its tenants."""

    slots: list[SlotCounts]
    crash_counts: dict[str, float]
    """Recent engine crashes that each tenant has caused."""
    absent_models: tuple[str, ...] = ()
    """The models whose homes have left, which a new router without a catalogue cannot know."""
    deleted_ids: list[str] = []
    """The IDs of other routers' outcomes that were deleted since the previous `Counters`."""


class Ping(Fields, frozen=True, tag=5):
    """Router to node, on a link that it has not measured for a second. Answered by `Report`."""

    ping_id: int
    unused_1: tuple[()] = ()
    unused_2: int = 1
    unused_3: None = None
    """The three unused fields keep the positions of the later ones."""
    is_session_certain: bool | None = None
    """Sent when it changes. While it is False, the attempts may have another owner."""
    heartbeat_age_ms: int | None = None
    """The time since the last committed heartbeat was sent. Set only for an uncertain session."""


class Report(Fields, frozen=True, tag=6):
    """Answer to `Ping`. A node also sends it, with `ping_id` 0, when `allowed_slots` changes.

    While a `Pull` waits for a slow health check, it is sent with that handle as its `ping_id`.
    """

    ping_id: int
    states: _GpuStates
    unclaimed_ids: Annotated[
        tuple[_RequestId, ...], msgspec.Meta(max_length=MAX_UNCLAIMED_COUNT)
    ] = ()
    """The requests of running attempts whose router is gone or silent. The receiver adopts them."""
    capabilities: GpuCapabilities = ()
    """Replaces `Hello.capabilities`, unless it is empty."""


class Reserve(Fields, frozen=True, tag=7):
    """Router to node: pull this request if the GPU can start it in time. Answered at once."""

    handle: int
    gpu_index: int
    prompt_tokens: int
    prefixes: list[Prefix]
    """The prompt's prefixes, shortest first. The last is the whole prompt."""
    time_left_ms: int
    """Limit on `Pull.first_token_ms`. The router has already subtracted the link's delay."""
    hold_ms: int
    """How long a pull should hold its slot. The node applies its own upper bound."""
    queue_ms: int = 0
    """How long the node may queue the reservation. One that only holds delay is always queued."""
    priority: Priority = Priority.NEW
    is_suspect: bool = False
    """Whether the request may have crashed an engine.

    Without `crashes`, a GPU runs one at a time.
    """
    target_ms: int | None = None
    """Like `time_left_ms`, for the earlier due time that the node tries first.

    None is `TARGET_FIRST_TOKEN_S` from now.
    """
    kept_slots: int = 0
    """Slots that must remain free beside this request. Those of flex work count as free."""
    max_backlog_ms: int | None = None
    """Limit on the GPU's prefill backlog, including this request."""
    crashes: CrashHistory | None = None
    """The crashes of a suspect, which decide what work it may run beside."""
    tenant_key: int = 0
    """A hash that tells tenants apart, or 0 for `Priority.FLEX`."""
    keeps_turn: bool = False
    """Whether new work must leave this moved request the KV cache that becomes free."""


class Pull(Fields, frozen=True, tag=8):
    """Node to router: a slot is held for this reservation. It may be granted once."""

    handle: int
    first_token_ms: _Count
    """Predicted time from now to the engine's first token, if the grant arrived now."""
    cached_tokens: _Count
    states: _GpuStates
    preempts_flex: bool = False
    """Whether a grant would enter a GPU that has only flex work, or take a flex attempt's slot."""


class Decline(Fields, frozen=True, tag=9):
    """Node to router: no pull now. If `is_queued`, a `Pull` or a final `Decline` may follow."""

    handle: int
    is_queued: bool
    states: _GpuStates


class Release(Fields, frozen=True, tag=10):
    """Router to node: drop this reservation or its hold."""

    handle: int
    is_attempt: bool = False
    """Whether `handle` names an attempt whose request the router has lost. It is then unclaimed."""


class Grant(Fields, frozen=True, tag=11):
    """Router to node: run the request on the slot that `handle` pulled."""

    handle: int
    request_id: str
    attempt: int
    body: bytes
    """A Chat Completions request. The node adds only streaming options and its engine's extras."""
    is_streaming: bool
    """Whether a client is waiting for each token. Otherwise the node may coalesce more."""
    is_compressed: bool = False
    """Whether `body` is a zstd frame that states its content size."""
    max_overrun_ms: int | None = None
    """The limit on the engine call's start, relative to `time_left_ms`.

    It may be negative. The node rejects a grant that misses it.
    """
    prompt_tokens: int = 0
    """Set only for `Priority.FLEX`, whose reservation is made before the request is chosen."""
    prefixes: tuple[Prefix, ...] = ()
    """Replaces `Reserve.prefixes`, only for `Priority.FLEX`."""
    is_suspect: bool = False
    """Replaces `Reserve.is_suspect`, only for `Priority.FLEX`."""
    flush_interval_ms: Annotated[int, msgspec.Meta(ge=0, le=1000)] = 0
    """Unless 0, the period of the `Events` of a stream that is far enough ahead of its reader."""
    flush_offset_ms: _Count = 0
    """The start of one such period, from the grant's arrival."""
    crashes: CrashHistory | None = None
    """Replaces `Reserve.crashes`, only for `Priority.FLEX`."""


class Events(Fields, frozen=True, tag=12):
    """Node to router: consecutive events, of which the first has the number `sequence`."""

    handle: int
    sequence: int
    events: list[Event]
    token_count: _Count = 0
    """The attempt's tokens so far, or 0 if more messages of a replay follow."""
    is_provisional: bool = False
    """Whether the attempt may end with `INVALID_OUTPUT`, so that events must wait for `Finish`."""
    reused_tokens: _Count | None = None
    """The most of `Reserve.prompt_tokens` that `Finish` can report as cached. Set with event 0."""


class Finish(Fields, frozen=True, tag=13):
    """Node to router: the remaining events, ending with the one that has the finish reason."""

    handle: int
    sequence: int
    events: Annotated[list[Event], msgspec.Meta(min_length=1)]
    usage: bytes
    """The engine's `usage` JSON object, or the node's own counts if it sent none."""
    gpu_share: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    """The time average of 1 / n, with n the attempts on its GPU. None from release 0.8.0."""


class Stopped(Fields, frozen=True, tag=14):
    """Node to router: no more events follow. Sent once the engine call has ended."""

    handle: int
    reason: StopReason
    message: _Text = ""
    token_count: _Count = 0
    """How many tokens the engine had generated."""
    is_shared_crash: bool = False
    """Whether `ENGINE_FAILED` stands for `SHARED_CRASH`."""
    is_invalid_output: bool = False
    """Whether `INVALID_REQUEST` stands for `INVALID_OUTPUT`."""

    def get_token_count(self) -> int | None:
        """Return None if the node may not know the count.

        It sends 0 for an attempt that it has lost in a restart, has forgotten, or still runs.
        """
        is_default = self.reason in _UNCOUNTED_REASONS and not self.token_count
        return None if is_default else self.token_count


class Adopt(Fields, frozen=True, tag=15):
    """Router to node: replay this attempt from event 0 on `handle`, and keep sending there.

    The node obeys only the highest `revision` of the record that it has seen; a grant counts as
    0. The previous holder gets `Stopped(SUPERSEDED)`. For an unknown attempt the answer is
    `Stopped(UNKNOWN)`, and a tombstone rejects a late grant.
    """

    handle: int
    request_id: str
    attempt: int
    revision: int


class Cancel(Fields, frozen=True, tag=16):
    """Router to node: stop and forget this attempt. Always answered by `Stopped` on `handle`.

    It is fenced by `revision` and leaves a tombstone, as `Adopt` does.
    """

    handle: int
    request_id: str
    attempt: int
    revision: int


class Confirm(Fields, frozen=True, tag=17):
    """Router to node: the outcome is committed, so the attempt's events can be dropped."""

    request_id: str
    attempt: int


class Cached(Fields, frozen=True, tag=18):
    """Node to router: this GPU is computing these prefixes or, on a new link, has cached them."""

    gpu_index: Annotated[int, msgspec.Meta(ge=0)]
    fingerprints: Annotated[list[int], msgspec.Meta(max_length=MAX_CACHED_FINGERPRINTS)]
    """Least recently used first."""


NodeMessage: TypeAlias = (
    Hello
    | Welcome
    | Goodbye
    | Directory
    | Ping
    | Report
    | Reserve
    | Pull
    | Decline
    | Release
    | Grant
    | Events
    | Finish
    | Stopped
    | Adopt
    | Cancel
    | Confirm
    | Cached
)
