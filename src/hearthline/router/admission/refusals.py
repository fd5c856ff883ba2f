"""What recent busy replies say about the next requests."""

import math

from hearthline.protocol import parameters
from hearthline.protocol.messages import Priority
from hearthline.router.decay import DecayingSums
from hearthline.router.placement.demand import Demand

MIN_RETRY_AFTER_S = 0.8
MAX_RETRY_AFTER_S = 8.0
"""Both before a jitter of 50%."""

MAX_FAILURE_COUNT = 5
_MAX_MODEL_FAILURE_COUNT = 20
"""The limit on a model's count over all tenants. Above half of it, the model is congested."""
_MAX_TENANT_CONTRIBUTION = 2.0
"""The limit on one tenant's part of that count, so that it cannot shorten the others' searches."""
_RUN_GAP_S = 0.3
"""A run ends after this long without a refusal. It is less than any retry's delay."""
_MIN_LASTING_RUN_S = 1.0
"""A shorter run may be one burst or stall, whose retries will find room."""
_MIN_SHED_TENANT_COUNT = 6
"""Fewer tenants have runs of their own, and must not cause the refusal of others' retries."""
_RETRY_LEVEL_FACTOR = 4
_LEVEL_GAIN = 0.05


class SearchThrottle:
    """Refuses without a search while most of a tenant's searches for prompts of one size fail.

    Prompts can exhaust the fleet's prefill time while slots are free. A failed search is the most
    expensive kind, and its holds spoil other tenants' offers.

    Small tenants never reach their own limits, so failures are also counted for each model.
    """

    def __init__(self) -> None:
        self._failure_counts = DecayingSums(1.0)
        self._model_failure_counts = DecayingSums(1.0)
        self._tenant_contributions = DecayingSums(1.0)

    def is_congested(self, model: str, now: float) -> bool:
        """Return whether many tenants' searches fail, so that more rounds would only add load."""
        return self._model_failure_counts.get_value(model, now) > _MAX_MODEL_FAILURE_COUNT / 2

    def count_failures(self, demand: Demand, now: float) -> float:
        """Return about the last second's failed searches, less an allowance for successful ones."""
        return self._failure_counts.get_value(_build_key(demand), now)

    def record_search(self, demand: Demand, now: float, *, is_placed: bool) -> None:
        count = self._failure_counts.get_value(key := _build_key(demand), now)
        if not is_placed:
            self._failure_counts.add_amount(key, min(1.0, MAX_FAILURE_COUNT + 1 - count), now)
        elif count:
            self._failure_counts.add_amount(key, -min(count, parameters.FAILURES_PER_SUCCESS), now)
        if demand.priority is Priority.NEW and not demand.is_above_share:
            self._update_model_count(demand, now, is_placed=is_placed)

    def _update_model_count(self, demand: Demand, now: float, *, is_placed: bool) -> None:
        counts, contributions = self._model_failure_counts, self._tenant_contributions
        count = counts.get_value(demand.model, now)
        if not is_placed:
            amount = min(
                1.0,
                _MAX_MODEL_FAILURE_COUNT - count,
                _MAX_TENANT_CONTRIBUTION - contributions.get_value(demand.tenant, now),
            )
            contributions.add_amount(demand.tenant, amount, now)
            counts.add_amount(demand.model, amount, now)
        elif count:
            counts.add_amount(demand.model, -min(count, parameters.FAILURES_PER_SUCCESS), now)


class RefusalHistory:
    """Each tenant's latest run of busy replies, which decides how its retries are treated."""

    def __init__(self) -> None:
        self._runs: dict[str, tuple[float, float]] = {}
        """The times of the first and last refusal. The registry bounds the tenants."""

    def is_overloaded(self, tenant: str, now: float) -> bool:
        return now < self._runs.get(tenant, (0.0, -math.inf))[1] + _RUN_GAP_S

    def record_refusal(self, tenant: str, now: float) -> None:
        run = self._runs.get(tenant)
        self._runs[tenant] = run[0] if run and now < run[1] + _RUN_GAP_S else now, now

    def get_retry_after_s(self, tenant: str, now: float) -> float:
        """Return the tenant's retry delay.

        An overload that has lasted long will probably go on, so its retries come later.
        """
        first_at, last_at = self._runs.get(tenant, (0.0, -math.inf))
        return compute_retry_after_s(now - first_at if now < last_at + MAX_RETRY_AFTER_S else 0.0)


class Shedding:
    """The latest run of refusals of first attempts for one resource, over all tenants.

    A small tenant is refused too seldom for a run of its own. A level is a tenant's use of the
    resource per unit of weight, including the new request.
    """

    def __init__(self) -> None:
        self._first_at = self._last_at = self._level_at = -math.inf
        self._fair_level = 0.0
        """The mean level of the refused tenants, of which the last was refused at `_level_at`."""
        self._refusal_times: dict[str, float] = {}
        """The last refusal of each of the latest few tenants, oldest first."""

    def record_refusal(self, tenant: str, level: float, now: float) -> None:
        self._refusal_times.pop(tenant, None)
        self._refusal_times[tenant] = now
        if len(self._refusal_times) > _MIN_SHED_TENANT_COUNT:
            del self._refusal_times[next(iter(self._refusal_times))]
        gain = _LEVEL_GAIN if now < self._level_at + _RUN_GAP_S else 1.0
        self._fair_level += gain * (level - self._fair_level)
        self._level_at = now
        self.record_outage(now, now)

    def record_outage(self, started_at: float, now: float) -> None:
        """Extend the run by a time in which nothing was admitted, whose calls will all return."""
        is_continued = self.has_run_since(started_at)
        self._first_at = min(self._first_at, started_at) if is_continued else started_at
        self._last_at = now

    def has_run_since(self, start_at: float) -> bool:
        return start_at < self._last_at + _RUN_GAP_S

    def get_duration_s(self, now: float) -> float:
        """Return 0 if the run has ended."""
        return now - self._first_at if now < self._last_at + _RUN_GAP_S else 0.0

    def is_retry_displacing(self, level: float, now: float) -> bool:
        """Return whether a retry would take the place of a similar tenant's first attempt."""
        is_lasting = self._first_at + _MIN_LASTING_RUN_S < now < self._level_at + _RUN_GAP_S
        return (
            is_lasting
            and len(self._refusal_times) == _MIN_SHED_TENANT_COUNT
            and now < next(iter(self._refusal_times.values())) + _MIN_LASTING_RUN_S
            and _RETRY_LEVEL_FACTOR * level > self._fair_level
        )


def compute_retry_after_s(overload_s: float) -> float:
    return min(max(overload_s / 2, MIN_RETRY_AFTER_S), MAX_RETRY_AFTER_S)


def _build_key(demand: Demand) -> str:
    return f"{demand.tenant}/{demand.model}/{demand.prompt.token_count.bit_length()}"
