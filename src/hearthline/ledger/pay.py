"""The operator's pay rates, and a home's statement as a function of them and of its totals.

Pay depends only on what routers have counted or verified. Busy time and energy are not paid,
because a slower engine or a claim of more watts would raise them.
"""

import copy
from collections import defaultdict
from collections.abc import Mapping
from decimal import Decimal
from typing import Annotated, TypeAlias

import msgspec

from hearthline.billing.totals import HOUR_S
from hearthline.ledger.records import (
    TICKS_PER_HOUR,
    TICKS_PER_S,
    Counts,
    GpuKey,
    add_counts,
    sum_labels,
)
from hearthline.protocol.home_calls import Statement
from hearthline.protocol.messages import MAX_GPU_COUNT

DEFAULT_MODEL = ""
MONTH_PATTERN = r"^2[0-9]{3}-(0[1-9]|1[0-2])\Z"
_MAX_RATE_USD = 10_000
_MICRO_USD = Decimal("0.000001")

MonthName: TypeAlias = Annotated[str, msgspec.Meta(pattern=MONTH_PATTERN)]


class TokenRates(msgspec.Struct):
    """A model's pay, in USD per million tokens."""

    prompt: Decimal | None = None
    completion: Decimal | None = None
    """For this and `prompt`, None stands for the rate of `DEFAULT_MODEL`, or else 0."""


class Terms(msgspec.Struct):
    available_hour: Decimal = Decimal(0)
    """The pay for one available hour, in USD per GPU."""
    token_rates: dict[str, TokenRates] = {}
    """The pay for tokens, by model."""
    gpu_counts: dict[str, int] = {}
    """The most GPUs whose availability is paid, by home. The default is 1."""
    has_rates: bool = True
    """False if only `gpu_counts` were set."""

    def get_token_rate(self, model: str, kind: str) -> Decimal:
        for name in (model, DEFAULT_MODEL):
            rate: Decimal | None = getattr(self.token_rates.get(name), kind, None)
            if rate is not None:
                return rate
        return Decimal(0)


class TermsChange(msgspec.Struct, forbid_unknown_fields=True):
    """A change of the pay terms from `month` on. None keeps a value."""

    month: MonthName | None = None
    """The first to which it applies. The default is the current one."""
    available_hour: Decimal | None = None
    model: Annotated[str, msgspec.Meta(max_length=200)] = DEFAULT_MODEL
    prompt_million: Decimal | None = None
    completion_million: Decimal | None = None
    gpu_counts: dict[str, Annotated[int, msgspec.Meta(ge=0, le=MAX_GPU_COUNT)]] = {}

    def __post_init__(self) -> None:
        for name in ("available_hour", "prompt_million", "completion_million"):
            rate = getattr(self, name)
            if rate is not None and not (rate.is_finite() and 0 <= rate <= _MAX_RATE_USD):
                raise ValueError(f"`{name}` is {rate}, expected 0 to {_MAX_RATE_USD}")


class Schedule(msgspec.Struct):
    terms: dict[str, Terms] = {}
    """The terms, by the first month to which they apply."""

    def find_terms(self, month: str) -> Terms | None:
        months = [each for each in self.terms if each <= month]
        return self.terms[max(months)] if months else None

    def apply_change(self, change: TermsChange, month: str) -> None:
        """Change the terms of `month` and of all later months."""
        self.terms[month] = copy.deepcopy(self.find_terms(month)) or Terms(has_rates=False)
        for terms in (terms for start, terms in self.terms.items() if start >= month):
            terms.gpu_counts |= change.gpu_counts
            if change.available_hour is not None:
                terms.available_hour = change.available_hour
            rates = {"prompt": change.prompt_million, "completion": change.completion_million}
            terms.has_rates |= any(e is not None for e in (change.available_hour, *rates.values()))
            for kind, rate in rates.items():
                if rate is not None:
                    setattr(terms.token_rates.setdefault(change.model, TokenRates()), kind, rate)


def build_statements(
    month: str, metro: str, totals: Mapping[GpuKey, Counts], terms: Terms | None
) -> list[Statement]:
    """Return one statement for each home of `totals`, in the order of their IDs."""
    gpus_by_home = defaultdict[str, list[Counts]](list)
    for (node_id, _), counts in totals.items():
        gpus_by_home[node_id].append(counts)
    return [
        _build_statement(month, metro, node_id, gpus_by_home[node_id], terms)
        for node_id in sorted(gpus_by_home)
    ]


def _build_statement(
    month: str, metro: str, node_id: str, gpus: list[Counts], terms: Terms | None
) -> Statement:
    sums = defaultdict[str, int](int)
    for counts in gpus:
        add_counts(sums, counts)
    paid_gpu_count = min(len(gpus), terms.gpu_counts.get(node_id, 1) if terms else 1)
    ticks = sorted((_count_paid_ticks(each, terms) for each in gpus), reverse=True)
    paid_ticks = sum(ticks[:paid_gpu_count])
    amounts = ["", "", ""]
    if terms and terms.has_rates:
        token_pay = _compute_token_pay(sums, terms).quantize(_MICRO_USD)
        time_pay = (terms.available_hour * paid_ticks / TICKS_PER_HOUR).quantize(_MICRO_USD)
        amounts = [f"{amount:f}" for amount in (token_pay, time_pay, token_pay + time_pay)]
    return Statement(
        month,
        metro,
        node_id,
        len(gpus),
        paid_gpu_count,
        sum_labels(sums, "prompt_tokens"),
        sum_labels(sums, "completion_tokens"),
        sums["busy_ticks"] / TICKS_PER_S,
        sums["available_ticks"] / TICKS_PER_S,
        paid_ticks / TICKS_PER_S,
        round(sums["energy_j"] / HOUR_S, 2),
        sums["attempts"],
        sums["missed"],
        sums["lost:reclaimed"],
        *amounts,
    )


def _count_paid_ticks(counts: Counts, terms: Terms | None) -> int:
    """The time before a rate was set counts once the GPU has served, or has passed a probe."""
    paid_ticks = counts.get("paid_ticks", 0)
    is_verified = paid_ticks and terms and terms.available_hour
    return paid_ticks + (counts.get("unrated_ticks", 0) if is_verified else 0)


def _compute_token_pay(counts: Counts, terms: Terms) -> Decimal:
    micro_usd = Decimal(0)
    for name, count in counts.items():
        kind, separator, model = name.partition("_tokens:")
        if separator:
            micro_usd += count * terms.get_token_rate(model, kind)
    return micro_usd * _MICRO_USD
