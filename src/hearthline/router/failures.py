"""The errors that the request lifecycle reports to clients."""

from collections.abc import Callable, Sequence

from msgspec.structs import replace

from hearthline.billing.usage import REFUSED_STATUS
from hearthline.protocol.errors import Failure, RequestError
from hearthline.protocol.events import MAX_OUTPUT_BYTES

_RETRY_AFTER_S = 0.8

UNSUPPORTED_CODE = "unsupported_parameter"

INVALID_API_KEY = Failure(401, "invalid_api_key", "The API key is unknown or was revoked.")
EXPIRED_API_KEY = Failure(401, "invalid_api_key", "The API key has expired.")
ADMIN_KEY_NEEDED = Failure(
    403, "insufficient_permissions", "/v1/organization needs an admin key, not an API key."
)
API_KEY_NEEDED = Failure(
    403, "insufficient_permissions", "An admin key opens only /v1/organization. Use an API key."
)
NOT_FOUND = Failure(404, "request_not_found", "No request of this tenant has this ID.")
DELETED = Failure(410, "request_deleted", "The request was deleted.")
EXPIRED = Failure(410, "request_expired", "The request is past the retention period.")
PENDING = Failure(409, "request_pending", "The request is not finished. Fetch it again.")
KEY_REUSED = Failure(
    422, "idempotency_key_reused", "The Idempotency-Key was already used with another body."
)
JOURNAL_UNAVAILABLE = Failure(
    503, "journal_unavailable", "This router cannot reach a majority of the journal's replicas."
)
CREATION_UNCONFIRMED = Failure(
    503, "journal_unavailable", "The journal did not confirm the commit of this request."
)
"""The refusal of a request whose record may still commit.

A router that adopts it then runs the request, unbilled.
"""
JOURNAL_PAUSED = replace(
    JOURNAL_UNAVAILABLE, message="The journal has paused. Nothing was started."
)
"""Only for a submission that another metro would probably accept."""
JOURNAL_SLOW = Failure(
    503,
    "journal_unavailable",
    "The journal is slow. Send the request again, with the same Idempotency-Key.",
)
REPEAT_OVERDUE = Failure(
    503,
    "journal_unavailable",
    "The Idempotency-Key's earlier request was not read in time. Send the request again.",
)
JOURNAL_FULL = Failure(
    503, "journal_unavailable", "The journal is near its quota and takes no new requests."
)
KEY_EXPIRED = Failure(
    503, "router_stalled", "The Idempotency-Key was released during its lookup. Send it again."
)
ARCHIVE_UNAVAILABLE = Failure(
    503,
    "archive_unavailable",
    "The object store that this call needs is unavailable, or a restored journal has not yet "
    "caught up with it.",
)
ARCHIVE_DAMAGED = replace(
    ARCHIVE_UNAVAILABLE, message="The stored data that this call needs is damaged."
)
METRO_UNAVAILABLE = Failure(
    503, "metro_unavailable", "No router of the metro that accepted this request is reachable."
)
KEY_UNAVAILABLE = Failure(
    503,
    "metro_unavailable",
    "A metro that stores this Idempotency-Key or its request does not answer. Send it again.",
)
OWNER_UNREACHABLE = Failure(
    503, "owner_unreachable", "This router reaches neither the request's router nor its home."
)
DRAINING = Failure(503, "router_draining", "This router is stopping. Use another router.")
NOT_READY = Failure(
    503, "not_ready", "The router is starting or draining, or has no journal session or no node."
)
REGISTRY_STALE = Failure(
    503, "registry_stale", "This metro may not have received the API key or the model yet."
)
ROUTER_STALLED = Failure(
    503, "router_stalled", "The router stalled past the request's deadline. Use another router."
)
KEY_RELEASED = Failure(
    503,
    "router_stalled",
    "A router stalled. Send the request again, with the same Idempotency-Key.",
)
FLEET_BUSY = Failure(429, "fleet_busy", "No GPU can start this request within its deadline.")
ROUTER_BUSY = Failure(429, "fleet_busy", "The tenant uses its whole share of an overloaded router.")
VOTERS_BUSY = Failure(
    429, "fleet_busy", "The metros that store this Idempotency-Key would answer too late."
)
RETRY_REFUSED = Failure(429, "fleet_busy", "The tenant's first attempts are still being refused.")
FLEX_QUEUE_FULL = Failure(
    429, "fleet_busy", "The tenant has its limit of unfinished flex work at this router."
)
RATE_LIMITED = Failure(429, "rate_limit_exceeded", "The tenant is above its request rate limit.")
_SPEND_LIMIT_OWNERS = {"organization": "organization", "project": "project", "api_key": "API key"}
SPEND_LIMITS_EXCEEDED = {
    kind: Failure(
        429, f"{kind}_spend_limit_exceeded", f"The {name} has reached its monthly spend limit."
    )
    for kind, name in _SPEND_LIMIT_OWNERS.items()
}
CRASH_LIMIT_EXCEEDED = Failure(
    429,
    "crash_limit_exceeded",
    "Several recent requests of this tenant crashed engines. Fix them, and wait a few minutes.",
    retry_after_ms=60_000,
)

# The rest are final outcomes.
CANCELLED = Failure(409, "request_cancelled", "The request was cancelled.")
CLIENT_GONE = Failure(409, "request_cancelled", "The request was cancelled after its client left.")
SPEND_LIMIT_STOPS = {
    kind: Failure(
        409,
        f"{kind}_spend_limit_exceeded",
        f"The request was stopped, because the {name} has reached its monthly spend limit.",
    )
    for kind, name in _SPEND_LIMIT_OWNERS.items()
}
CONVERSATION_DELETED = Failure(
    409, "request_cancelled", "The request was cancelled by the delete of its conversation."
)
NEVER_ACKNOWLEDGED = Failure(
    503, REFUSED_STATUS, "The request was refused, although the journal committed it."
)
NO_CAPACITY = Failure(503, "no_capacity", "The request had to wait, and no GPU took it in time.")
ENGINE_CRASHED = Failure(
    400, "engine_crashed", "The request crashes engines. Check its schema, tools and parameters."
)
OUTPUT_OVER_MEMORY = replace(
    NO_CAPACITY, message="This tenant's running answers exceeded the router's memory."
)
OUTPUT_TOO_LARGE = Failure(
    400, "output_too_large", f"The output exceeds {MAX_OUTPUT_BYTES} bytes. Lower max_tokens."
)
INTERNAL_FAILURE = Failure(500, "internal_error", "The router failed to run the request.")
TIMED_OUT = Failure(504, "request_timeout", "The request ran longer than the limit.")
_UNLISTED_SUFFIX = (
    ", which this router's `metros` lacks. If that metro was removed, run `forwarding set`."
)


def create_client_error(failure: Failure, add_jitter: Callable[[float], float]) -> RequestError:
    """Return the error for `failure`.

    A refusal gets a retry delay with jitter, since SDKs obey it exactly.
    """
    if failure.status in (429, 503) and failure.retry_after_ms is None:
        failure = replace(failure, retry_after_ms=round(1000 * add_jitter(_RETRY_AFTER_S)))
    return RequestError(failure)


def is_spend_limit_stop(failure: Failure | None) -> bool:
    return any(failure and failure.code == each.code for each in SPEND_LIMIT_STOPS.values())


def is_absence(error: RequestError) -> bool:
    """Return whether the metro that owns an ID has answered that it is gone, or has never existed.

    Only the registry answers for a metro that has been removed. Any other router gives a 503.
    """
    return error.failure.status in (404, 410)


def is_damage(error: RequestError) -> bool:
    """Return whether a store has answered with damaged data, so that no retry helps."""
    return error.failure.message == ARCHIVE_DAMAGED.message


def describe_abandonment(request_id: str, attempt: int | None, next_attempt: int) -> Failure:
    """Return the `attempt_abandoned` error.

    Chatbots show the message to their users. Programs have the other fields.
    """
    message = (
        "This answer is incomplete, because the computer that was writing it could not finish it. "
        f"Please try again. (Reference: {request_id})"
    )
    return Failure(409, "attempt_abandoned", message, None, request_id, attempt, next_attempt)


def describe_unavailable_metro(metro: str) -> Failure:
    return replace(
        METRO_UNAVAILABLE,
        message=f"This request needs the metro {metro}, and none of its routers answers.",
    )


def describe_unlisted_metro(metro: str) -> Failure:
    return replace(METRO_UNAVAILABLE, message=f"This ID names the metro {metro}{_UNLISTED_SUFFIX}")


def is_unlisted_metro(error: RequestError) -> bool:
    """Return whether only an operator can end the failure, if the metro exists at all."""
    return error.failure.message.endswith(_UNLISTED_SUFFIX)


def describe_unknown_attempt(attempt: int, current_attempt: int) -> Failure:
    message = f"attempt is {attempt}, but the request is at attempt {current_attempt}."
    return Failure(400, "unknown_attempt", message, "attempt")


def describe_flex_wait(wait_s: float, deadline_s: float) -> Failure:
    message = (
        f"The tenant's queued flex work needs about {wait_s:.0f} s, and this request's deadline "
        f"is {deadline_s:g} s."
    )
    return Failure(429, "fleet_busy", message)


def describe_unknown_model(model: str, known_models: list[str]) -> Failure:
    message = f"No node serves the model {model!r}. Available models: {', '.join(known_models)}."
    return Failure(404, "model_not_found", message, "model")


def describe_context_overflow(message: str) -> Failure:
    return Failure(400, "context_length_exceeded", message, "messages")


def describe_missing_capabilities(model: str, names: Sequence[str], param: str) -> Failure:
    listing = " together with ".join(f"`{name}`" for name in names)
    message = (
        f"This value of `{param}` is not supported. "
        f"No home of the model {model!r} has the capability {listing}."
    )
    if param == "continue_final_message":
        message += (
            " Chat Completions continue a last assistant message by default. "
            "Send `continue_final_message: false` to get a new answer."
        )
    return Failure(400, UNSUPPORTED_CODE, message, param)


def describe_invalid_output(message: str) -> Failure:
    return Failure(400, "invalid_output", f"The answer failed its schema check: {message}")


def describe_exhausted_attempts(started_count: int, last_cause: str) -> Failure:
    message = f"All {started_count} attempts were lost. The last one ended with: {last_cause}"
    return Failure(502, "attempts_exhausted", message)
