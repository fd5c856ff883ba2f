"""What the journal stores about a request, and its encoding.

A request is a `Record` and its `Work` while unfinished, and an `Outcome` afterwards. Every value is
one version byte and a msgpack map, so a field with a default can be added without a migration.
"""

import enum
from typing import TypeVar

import msgspec
import zstandard

from hearthline.protocol.errors import Failure
from hearthline.protocol.events import Event
from hearthline.protocol.messages import Prefix

FORMAT_VERSION = 1
MAX_ABANDONED_ATTEMPTS = 8

_COMPRESSED_FLAG = 0x80
_MIN_COMPRESSED_BYTES = 512
"""Without compression, one router's serial batches fall behind below 300 requests/s."""
_compressor = zstandard.ZstdCompressor(level=1)
_decompressor = zstandard.ZstdDecompressor()
_T = TypeVar("_T")


class Stored(msgspec.Struct, frozen=True, omit_defaults=True):
    """Base class of the journal's values."""


class Mode(enum.IntEnum):
    STREAMING = 0
    BLOCKING = 1
    """The client waits for the whole completion, and learns the ID only with it."""
    BACKGROUND = 2


class RequestInfo(Stored, frozen=True):
    """The facts about a request that are fixed at admission."""

    request_id: str
    tenant: str
    model: str
    created_at: float
    """Wall time."""
    deadline_ms: int
    mode: Mode
    include_usage: bool = False
    api_context: bytes = b""
    """Opaque to the lifecycle: what the API needs to render the request again, up to 1 MiB."""
    idempotency_hash: bytes = b""
    """Hash of the tenant and its `Idempotency-Key`."""
    created_journal_s: float | None = None
    """Journal time at admission, or None if release 0.6.0 admitted the request."""
    key_id: str = ""
    """The ID of the API key that submitted the request."""
    is_flex: bool = False
    is_stored: bool = True
    """False for `store: false`: the outcome's text is erased a minute after its delivery."""


class Prompt(Stored, frozen=True):
    body: bytes
    """The Chat Completions request for the engine."""
    token_count: int
    """Estimated."""
    prefixes: list[Prefix]


class Work(Stored, frozen=True):
    """The part of an unfinished request that never changes, and may be large."""

    info: RequestInfo
    prompt: Prompt


class AbandonedAttempt(Stored, frozen=True):
    attempt: int
    node_id: str | None
    abandoned_at: float
    """Wall time."""
    cause: str


class Record(Stored, frozen=True):
    """The state of an unfinished request. It is small, because a sweep reads every record."""

    owner: str
    """The session of the router that may change the record."""
    attempt: int
    node_id: str | None
    """The node of `attempt`, or None while the request is moving."""
    started_count: int = 1
    """Attempts that were granted, less those that the node rejected."""
    was_restarted: bool = False
    """Whether a client may have seen events of an earlier attempt."""
    previous_node_id: str | None = None
    """While the request is moving, the node that may still run the previous attempt."""
    abandoned_attempts: tuple[AbandonedAttempt, ...] = ()
    """For operators: the last `MAX_ABANDONED_ATTEMPTS`, oldest first."""
    crash_count: int = 0
    """Attempts that were running when their engine crashed."""
    reclaimed_node_ids: tuple[str, ...] = ()
    """Homes whose one reported power cut was exempt from `started_count`."""


class Outcome(Stored, frozen=True):
    """The final state of a request: a completion, or a failure if `failure` is set."""

    info: RequestInfo
    attempt: int
    node_id: str | None
    finished_at: float
    """Wall time."""
    was_restarted: bool = False
    events: list[Event] = []
    usage: bytes = b""
    """A JSON object."""
    failure: Failure | None = None
    is_deleted: bool = False
    """A tombstone: the text was erased."""
    abandoned_attempts: tuple[AbandonedAttempt, ...] = ()
    is_usage_deferred: bool = False
    """It completed with no known client, so the first query bills it. See `deferred_usage.py`."""


class UsageRecord(Stored, frozen=True):
    """The billing record that is committed with each outcome, and outlives it."""

    request_id: str
    tenant: str
    model: str
    node_id: str | None
    finished_at: float
    status: str
    """`completed`, `never_fetched`, or the failure's code."""
    prompt_tokens: int = 0
    completion_tokens: int = 0
    is_estimated: bool = False
    """The node's counts were implausible, and these are the router's estimates."""
    key_id: str = ""
    cached_tokens: int = 0
    """The part of `prompt_tokens` that the engine had cached."""
    gpu_ms: int = 0
    """How long the billed attempt held its slot."""
    is_adjustment: bool = False
    """The counts add to those of the request's first record."""


class Receipt(Stored, frozen=True):
    """What an outcome leaves for billing and expiry."""

    usage: UsageRecord
    idempotency_hash: bytes = b""
    is_packable: bool = False
    """Whether the outcome is small enough for a pack."""


class DeferredUsage(Stored, frozen=True):
    """What a completion with no known client leaves instead of a `Receipt`."""

    usage: UsageRecord
    idempotency_hash: bytes = b""
    is_billed: bool = False


class IdempotencyClaim(Stored, frozen=True):
    request_id: str
    body_hash: bytes


def extend_history(record: Record, cause: str, now: float) -> tuple[AbandonedAttempt, ...]:
    """Return `record.abandoned_attempts` with the record's own attempt added."""
    latest = AbandonedAttempt(record.attempt, record.node_id, now, cause)
    return (*record.abandoned_attempts, latest)[-MAX_ABANDONED_ATTEMPTS:]


def encode_value(value: object) -> bytes:
    payload = msgspec.msgpack.encode(value)
    if len(payload) < _MIN_COMPRESSED_BYTES:
        return bytes([FORMAT_VERSION]) + payload
    return bytes([FORMAT_VERSION | _COMPRESSED_FLAG]) + _compressor.compress(payload)


def decode_value(data: bytes, value_type: type[_T]) -> _T:
    version = data[0] & ~_COMPRESSED_FLAG
    if version != FORMAT_VERSION:
        raise ValueError(f"journal value has format version {version}, expected {FORMAT_VERSION}")
    payload = _decompressor.decompress(data[1:]) if data[0] & _COMPRESSED_FLAG else data[1:]
    return msgspec.msgpack.decode(payload, type=value_type)
