"""The usage of a request, as a function of its outcome and its delivery.

A tenant pays for the prompt and the tokens that it received or ordered for later, and for nothing
that the system broke.
"""

import enum

import msgspec
from msgspec.structs import replace

from hearthline.billing.prices import Rates

COMPLETED_STATUS = "completed"
NEVER_FETCHED_STATUS = "never_fetched"
LOST_STATUS = "request_lost"
REFUSED_STATUS = "request_not_acknowledged"
UNKNOWN_ATTEMPT = 0

_COUNT_FIELDS = ("prompt_tokens", "completion_tokens", "cached_tokens", "gpu_ms", "cost_nano_usd")


class UsageRecord(msgspec.Struct, frozen=True, omit_defaults=True):
    """One line of the usage export."""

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
    cost_nano_usd: int = 0
    """The cost at the model's price when the request was accepted. It is summed like the counts."""
    project_id: str = ""
    """The project of the API key. Empty for the tenant's default project."""
    batch_id: str = ""
    is_flex: bool = False
    """The price's `batch_multiplier` applies. Every line of a batch is flex."""

    @property
    def has_counts(self) -> bool:
        return any(getattr(self, name) for name in _COUNT_FIELDS)

    def add_counts(self, other: "UsageRecord", sign: int = 1) -> "UsageRecord":
        """Return a copy with `sign` times the counts of `other` added. No count falls below 0."""
        sums = {name: getattr(self, name) + sign * getattr(other, name) for name in _COUNT_FIELDS}
        return replace(self, **{name: max(0, count) for name, count in sums.items()})

    def clear_counts(self, status: str) -> "UsageRecord":
        return replace(self.add_counts(self, sign=-1), status=status, is_estimated=False)


class BillingCondition(enum.IntEnum):
    """What a delivery must show before any part of a request is billed."""

    NONE = 0
    CALL = 1
    """A client has the acknowledgement, or has closed its call."""
    TOKENS = 2


class PayableWork(msgspec.Struct, frozen=True, array_like=True):
    """The most tokens for which the home of the last attempt is paid, by the router's count."""

    metro: str
    """The home's metro, which can be a neighbour of the request's."""
    gpu_index: int
    prompt_tokens: int
    completion_tokens: int


class OutcomeSummary(msgspec.Struct, frozen=True, omit_defaults=True):
    """The part of an outcome that its usage depends on. It has no text."""

    total: UsageRecord
    """The counts of the last attempt. They are 0 for a failure that is never billed."""
    attempt: int = 1
    condition: BillingCondition = BillingCondition.NONE
    ordered_tokens: int = 0
    """Billed without being received, once `condition` holds."""
    max_tokens: int = 0
    """The most tokens to bill.

    It exceeds `total` after an adoption, since an earlier owner may have relayed more.
    """
    rates: Rates | None = None
    """None for a model without a price. `total` has no cost: `compute_usage` adds it."""
    work: PayableWork | None = None
    """None if no home is paid."""
    reserved_period: int = 0
    """`Reservation.period`, or 0 for a request without a spend limit."""
    reserved_cost: int | None = None
    """If set, the holder counts the cost only up to this, and the request's owner the excess."""
    claimed_cost: int | None = None
    """Set while the tokenizer's count is pending, which can raise the cost up to this."""

    @property
    def is_completion(self) -> bool:
        return self.total.status == COMPLETED_STATUS

    @property
    def is_priced(self) -> bool:
        return self.rates is not None and not self.rates.is_free

    def compute_max_cost(self) -> int:
        """Return the cost in nano-USD of delivering all of `total`."""
        total, rates = self.total, self.rates
        token_count = min(total.completion_tokens, self.max_tokens)
        counts = total.prompt_tokens, total.cached_tokens, token_count
        return max(self.claimed_cost or 0, rates.compute_cost(*counts) if rates else 0)

    def compute_excess_cost(self) -> int:
        if self.reserved_cost is None:
            return 0
        return max(0, self.compute_max_cost() - self.reserved_cost)


class Delivery(msgspec.Struct, frozen=True, omit_defaults=True):
    """What has been written to a request's clients. It only grows, by `merge`."""

    token_counts: dict[int, int] = {}
    """The most tokens in one call, by attempt. A call without any is listed with 0."""
    is_complete: bool = False
    """The whole outcome was written."""
    delivered_at: float = 0.0
    """The wall time of the last growth. No count depends on it."""
    summary: OutcomeSummary | None = None
    """The tokenizer's late count, which replaces a summary that has a `claimed_cost`."""
    is_erased: bool = False
    """The text is deleted, so only a delivery that has begun can still be billed."""

    @property
    def is_empty(self) -> bool:
        return not (self.token_counts or self.is_complete or self.summary or self.is_erased)

    def merge(self, other: "Delivery") -> "Delivery":
        """Return the least delivery that includes both, whatever their order and repetition."""
        if self.is_empty or other.is_empty:
            return other if self.is_empty else self
        token_counts = dict(self.token_counts)
        for attempt, token_count in other.token_counts.items():
            token_counts[attempt] = max(token_count, token_counts.get(attempt, 0))
        is_complete = self.is_complete or other.is_complete
        summary, is_erased = self.summary or other.summary, self.is_erased or other.is_erased
        merged = Delivery(token_counts, is_complete, self.delivered_at, summary, is_erased)
        if merged == self:
            return self
        return replace(merged, delivered_at=max(self.delivered_at, other.delivered_at))


def compute_usage(outcome: OutcomeSummary, delivery: Delivery) -> UsageRecord | None:
    """Return the request's whole usage, or None if not even its prompt is billed.

    No count falls when `delivery` grows.
    """
    usage = _count_usage(outcome, delivery)
    if not (usage and outcome.rates):
        return usage
    counts = usage.prompt_tokens, usage.cached_tokens, usage.completion_tokens
    return replace(usage, cost_nano_usd=outcome.rates.compute_cost(*counts))


def _count_usage(outcome: OutcomeSummary, delivery: Delivery) -> UsageRecord | None:
    total, is_completion = outcome.total, outcome.is_completion
    if is_completion and delivery.is_complete:
        return total
    # A move breaks an open stream, so an earlier attempt's count is from a client that closed its
    # stream. The completion that it can fetch is billed that far, and a failure is not.
    received_tokens = max(
        (
            token_count
            for attempt, token_count in delivery.token_counts.items()
            if is_completion or attempt in (UNKNOWN_ATTEMPT, outcome.attempt)
        ),
        default=0,
    )
    if not received_tokens and outcome.condition is BillingCondition.TOKENS:
        return None
    if outcome.condition is BillingCondition.CALL and not delivery.token_counts:
        return None
    token_count = min(max(received_tokens, outcome.ordered_tokens), outcome.max_tokens)
    if is_completion and token_count == total.completion_tokens:
        return total
    generated_count = min(token_count, total.completion_tokens)
    gpu_ms = total.gpu_ms * generated_count // max(1, total.completion_tokens)
    return replace(total, completion_tokens=token_count, gpu_ms=gpu_ms)
