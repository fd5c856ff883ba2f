"""How well a router has lately answered submissions. Forwarding routers choose and refuse by it."""

from collections.abc import Sequence
from http import HTTPStatus

import msgspec

from hearthline.protocol.errors import Failure
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router import failures
from hearthline.router.decay import DecayingSum, DecayingSums
from hearthline.router.requests.interfaces import Submission

_MAX_REFUSAL_COUNT = 2.0
"""A router is busy beyond this many recent busy replies for one model."""
_MAX_TENANT_REFUSAL_COUNT = 0.5
"""The limit on one tenant's part of that count, while the model has free slots.

Such a refusal may be due to the tenant's own prompt, deadline or share.
"""
_FULL_OCCUPANCY = 0.9
_REFUSALS_PER_ACCEPTANCE = 0.02
"""The refusals that are not counted, because some prompts fit no GPU at any load."""
_REFUSAL_TIME_CONSTANT_S = 1.0
_ANSWER_TIME_CONSTANT_S = 3.0
"""Several poll intervals. All forwarding routers act on the same report, and must not oscillate."""
_BASE_ANSWER_S = 0.05
"""Added to each mean, so that small differences move little traffic."""
_PRIOR_ANSWER_COUNT = 4
"""Each mean includes this many answers of `_BASE_ANSWER_S`, so that one sample moves it little."""
_MAX_EXCESS_REFUSAL_COUNT = 10
_HALVING_LAG_S = 0.008
_MIN_LAG_FACTOR = 0.02


def is_router_busy(failure: Failure) -> bool:
    """Return whether a busy reply is due to one router. Full homes are full for all of them."""
    return failure.message == failures.ROUTER_BUSY.message


class RouterLoad(msgspec.Struct, frozen=True, array_like=True):
    answer_s: float = _BASE_ANSWER_S
    """The mean time from a submission to its acknowledgement."""
    busy_models: tuple[str, ...] = ()
    """The models of which the router is refusing work. It then gets no second tries."""
    loop_lag_s: float = 0.0
    """See `LoopLag.mean_lag_s`. A submission waits that long about ten times."""

    @property
    def weight(self) -> float:
        """The router's relative share of its metro's submissions."""
        return 1 / (_BASE_ANSWER_S + self.answer_s)


def weigh_loop_lags(lags_s: Sequence[float]) -> list[float]:
    """Return a factor of at most 1 for each router's share. See journal/slow-routers.md.

    It falls steeply, because a router on a slow machine must get less than saturates it. When all
    routers lag, their differences count less, so that the load does not swing between them.
    """
    least_s = min(lags_s, default=0.0)
    ratios = ((each - least_s) / (_HALVING_LAG_S + least_s) for each in lags_s)
    return [max(_MIN_LAG_FACTOR, 1 / (1 + ratio * ratio)) for ratio in ratios]


class LoadMeter:
    def __init__(self) -> None:
        self._refusal_counts = DecayingSums(_REFUSAL_TIME_CONSTANT_S)
        """The recent refusals, by model."""
        self._tenant_refusal_counts = DecayingSums(_REFUSAL_TIME_CONSTANT_S)
        self._answer_count = DecayingSum(_ANSWER_TIME_CONSTANT_S)
        self._total_answer_s = DecayingSum(_ANSWER_TIME_CONSTANT_S)

    def compute_load(self, now: float, loop_lag_s: float = 0.0) -> RouterLoad:
        total_s = _PRIOR_ANSWER_COUNT * _BASE_ANSWER_S + self._total_answer_s.get_value(now)
        counts = self._refusal_counts.collect_values(now)
        return RouterLoad(
            total_s / (_PRIOR_ANSWER_COUNT + self._answer_count.get_value(now)),
            tuple(model for model, count in counts.items() if count > _MAX_REFUSAL_COUNT),
            loop_lag_s,
        )

    def record_acceptance(self, model: str, answer_s: float, now: float) -> None:
        self.record_answer(answer_s, now)
        if count := self._refusal_counts.get_value(model, now):
            self._refusal_counts.add_amount(model, -min(count, _REFUSALS_PER_ACCEPTANCE), now)

    def record_refusal(
        self, submission: Submission, failure: Failure, occupancy: float, now: float
    ) -> None:
        """Count a refusal. `occupancy` is the used share of the model's slots.

        A refusal that the router itself caused, and not the homes, counts as a late answer.
        """
        if failure.code == failures.FLEET_BUSY.code:
            amount, tenant_counts = 1.0, self._tenant_refusal_counts
            if occupancy < _FULL_OCCUPANCY and not is_router_busy(failure):
                amount = _MAX_TENANT_REFUSAL_COUNT - tenant_counts.get_value(submission.tenant, now)
                tenant_counts.add_amount(submission.tenant, amount, now)
            self._refusal_counts.add_amount(submission.model, amount, now)
        if is_router_busy(failure) or failure.status == HTTPStatus.SERVICE_UNAVAILABLE:
            self.record_answer(TARGET_FIRST_TOKEN_S, now)

    def record_answer(self, answer_s: float, now: float) -> None:
        self._answer_count.add_amount(1, now)
        self._total_answer_s.add_amount(min(answer_s, TARGET_FIRST_TOKEN_S), now)


class ForwardingThrottle:
    """Refuses without a hop while a metro refuses most of a tenant's prompts of one size.

    Many idle entries could otherwise saturate an owner with submissions that it only refuses.
    """

    def __init__(self) -> None:
        self._excess_counts = DecayingSums(_REFUSAL_TIME_CONSTANT_S)
        """Busy replies less acceptances."""

    def is_throttled(self, metro: str, submission: Submission, now: float) -> bool:
        count = self._excess_counts.get_value(_build_key(metro, submission), now)
        return count > _MAX_EXCESS_REFUSAL_COUNT

    def record_reply(
        self, metro: str, submission: Submission, failure: Failure | None, now: float
    ) -> None:
        count = self._excess_counts.get_value(key := _build_key(metro, submission), now)
        if failure and failure.code == failures.FLEET_BUSY.code:
            self._excess_counts.add_amount(key, min(1, 2 * _MAX_EXCESS_REFUSAL_COUNT - count), now)
        elif count and not failure:
            self._excess_counts.add_amount(key, -min(1, count), now)


def _build_key(metro: str, submission: Submission) -> str:
    size_class = submission.prompt.token_count.bit_length()
    is_keyed = submission.idempotency_key is not None  # Slow voters refuse only those.
    kind = size_class, submission.is_flex, submission.is_retry, is_keyed
    return f"{metro}/{submission.tenant}/{submission.model}/{kind}"
