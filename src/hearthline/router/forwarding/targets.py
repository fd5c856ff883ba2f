"""Decides where a submission goes next, and which failure its client gets if there is no place."""

from collections.abc import Callable, Collection, Sequence
from http import HTTPStatus
from typing import NamedTuple, Protocol

from msgspec.structs import replace

from hearthline.protocol.errors import Failure
from hearthline.router import failures
from hearthline.router.fleet.pools import Pool
from hearthline.router.metros.calls import GpuLimits
from hearthline.router.metros.load import is_router_busy
from hearthline.router.metros.metros import RemoteRouter
from hearthline.router.placement.demand import MAX_SEARCH_S
from hearthline.router.requests.interfaces import Submission

_MAX_TARGET_COUNT = 3
_MAX_METRO_COUNT = 2
"""A request is refused once this many metros have refused it."""
_ROUTER_FAILURE_CODES = frozenset(
    each.code
    for each in (
        failures.DRAINING,
        failures.NOT_READY,
        failures.ROUTER_STALLED,
        failures.METRO_UNAVAILABLE,
    )
)
_REFUSAL_STATUSES = (
    HTTPStatus.NOT_FOUND,
    HTTPStatus.TOO_MANY_REQUESTS,
    HTTPStatus.SERVICE_UNAVAILABLE,
)
_METRO_LIMIT_CODES = (failures.UNSUPPORTED_CODE, "context_length_exceeded", "model_not_found")
"""The final errors that describe one metro's GPUs, which may differ from another's."""
_FINAL_FAILURES = (failures.CREATION_UNCONFIRMED, failures.JOURNAL_SLOW, failures.KEY_UNAVAILABLE)
"""The request may be running, and another metro would compute it at the same time."""


class Target(NamedTuple):
    metro: str
    router: RemoteRouter | None = None
    """None for this router."""


class Refusal(NamedTuple):
    target: Target
    failure: Failure
    is_reply_lost: bool = False
    """The target got the submission, or may have, and then stopped answering."""

    @property
    def is_router_failure(self) -> bool:
        """Whether another router of the same metro may accept the submission."""
        return self.target.router is not None and self.failure.code in _ROUTER_FAILURE_CODES


class FleetView(Protocol):
    """What the entering router knows about the metros, including its own."""

    def select_target(
        self,
        metro: str,
        model: str | None,
        excluded: Collection[RemoteRouter | None],
        prompt_tokens: int = 0,
    ) -> Target | None:
        """Return a ready router that serves `model`. Without `model`, an unready one will do."""

    @property
    def select_less_busy_router(self) -> Callable[[RemoteRouter, str], RemoteRouter | None]: ...

    def is_busy(self, metro: str, model: str) -> bool: ...

    def lacks_model(self, metro: str, model: str) -> bool: ...

    def list_gpu_limits(self, metro: str, model: str) -> list[GpuLimits]:
        """Return an empty list if they are unknown."""


def list_gpu_limits(pool: Pool | None) -> list[GpuLimits]:
    """Return the limits of the metro's own GPUs in `pool`, or an empty list if one is unknown."""
    contexts: dict[frozenset[str], int] = {}
    for kind in pool.list_kinds() if pool else ():
        if kind.capabilities is None:
            return []
        if kind.is_local:
            names = frozenset(each.value for each in kind.capabilities)
            contexts[names] = max(contexts.get(names, 0), kind.context_tokens)
    return [GpuLimits(*each) for each in contexts.items()]


def decide_next_target(
    submission: Submission,
    ranked_metros: Sequence[str],
    refusals: Sequence[Refusal],
    fleet: FleetView,
    now: float,
) -> Target | None:
    """Return None if the client must be refused. A refusal is due by the first-token target."""
    if not refusals:
        # If no metro is known to serve the model, the first one's refusal names the cause.
        target = _select_target(submission, ranked_metros, refusals, fleet)
        return target or fleet.select_target(ranked_metros[0], None, ())
    time_left_s = submission.received_at + MAX_SEARCH_S - now
    last = refusals[-1]
    if time_left_s <= 0 or _is_final(submission, last):
        return None
    if len(_list_counted_refusals(submission, refusals, fleet)) >= _MAX_TARGET_COUNT:
        return _select_deferring_target(refusals)
    router, target = last.target.router, None
    if router and is_router_busy(last.failure):
        alternative = fleet.select_less_busy_router(router, submission.model)
        target = Target(router.metro, alternative) if alternative else None
    target = target or _select_target(submission, ranked_metros, refusals, fleet)
    target = target or _select_deferring_target(refusals)
    is_too_far = target and target.router and target.router.round_trip_s > time_left_s
    return None if is_too_far and last.failure.status == HTTPStatus.TOO_MANY_REQUESTS else target


def select_failure(ranked_metros: Sequence[str], refusals: Sequence[Refusal]) -> Failure:
    """Return the failure for the client.

    A busy reply promises that nothing ran, so it yields to an earlier 503.
    """
    if not refusals:
        return failures.describe_unavailable_metro(ranked_metros[0])
    if not _is_refusal(last := refusals[-1].failure):
        return last
    for refusal in reversed(refusals):
        failure = refusal.failure
        if refusal.is_router_failure and failure is not failures.DRAINING:
            return failures.describe_unavailable_metro(refusal.target.metro)
        is_stall = failure.code == failures.ROUTER_STALLED.code  # It says that nothing ran.
        is_outdated = failure == failures.JOURNAL_PAUSED and refusal.target == refusals[-1].target
        if failure.status == HTTPStatus.SERVICE_UNAVAILABLE and not (is_stall or is_outdated):
            return failure
    # A metro that is only busy may serve what another does not support.
    codes = [failures.ROUTER_STALLED.code]
    codes += [failures.FLEET_BUSY.code] if last.code in _METRO_LIMIT_CODES else []
    return next((r.failure for code in codes for r in refusals if r.failure.code == code), last)


def _select_deferring_target(refusals: Sequence[Refusal]) -> Target | None:
    """Return the first target, once, if it has refused only because of an alternative."""
    first, *later = refusals
    has_deferred = first.failure == failures.JOURNAL_PAUSED
    is_excluded = any(each.is_reply_lost or each.target == first.target for each in later)
    return first.target if has_deferred and not is_excluded else None


def _list_counted_refusals(
    submission: Submission, refusals: Sequence[Refusal], fleet: FleetView
) -> list[Refusal]:
    """Omit the refusals that a metro's reports explain, because it did no search."""
    return [
        each
        for each in refusals
        if each.is_router_failure
        or not (
            fleet.lacks_model(each.target.metro, submission.model)
            or _list_exceeded_limits(submission, each, fleet)
        )
    ]


def _list_exceeded_limits(
    submission: Submission, refusal: Refusal, fleet: FleetView
) -> list[GpuLimits]:
    if refusal.failure.code not in _METRO_LIMIT_CODES:
        return []
    return fleet.list_gpu_limits(refusal.target.metro, submission.model)


def _is_ruled_out(limits: Sequence[GpuLimits], exceeded_limits: Sequence[GpuLimits]) -> bool:
    return bool(limits) and all(any(e.covers(each) for e in exceeded_limits) for each in limits)


def _is_final(submission: Submission, refusal: Refusal) -> bool:
    failure = refusal.failure
    if refusal.is_reply_lost:
        return submission.idempotency_key is None
    if failure is failures.DRAINING and refusal.target.router:
        return True  # This router's own refusal.
    if failure.status == HTTPStatus.TOO_MANY_REQUESTS:
        return failure.code != failures.FLEET_BUSY.code
    return not _is_refusal(failure)


def _is_refusal(failure: Failure) -> bool:
    """Return whether another metro may accept the submission after `failure`."""
    if replace(failure, retry_after_ms=None) in _FINAL_FAILURES:
        return False
    return failure.status in _REFUSAL_STATUSES or failure.code in _METRO_LIMIT_CODES


def _select_target(
    submission: Submission,
    ranked_metros: Sequence[str],
    refusals: Sequence[Refusal],
    fleet: FleetView,
) -> Target | None:
    failed_routers = [each.target.router for each in refusals if each.is_router_failure]
    last_refusals = {each.target.metro: each for each in refusals}
    refusing_metros = [name for name, each in last_refusals.items() if not each.is_router_failure]
    # Only the metro that may have created a keyed request can find it without starting another.
    metros = [each.target.metro for each in refusals if each.is_reply_lost][:1] or ranked_metros
    model = submission.model if len(metros) > 1 else None
    searched_metros = [
        name
        for name in refusing_metros
        if last_refusals[name].failure.code not in _METRO_LIMIT_CODES
        and not fleet.lacks_model(name, submission.model)
    ]
    exceeded = [e for each in refusals for e in _list_exceeded_limits(submission, each, fleet)]
    if exceeded:
        limits = {each: fleet.list_gpu_limits(each, submission.model) for each in metros}
        capable_metros = [each for each in metros if not _is_ruled_out(limits[each], exceeded)]
        # Reports can be outdated, so the first refusal alone is never final.
        metros = [*capable_metros, *(metros if len(refusals) == 1 else ())]
    for metro in metros if len(searched_metros) < _MAX_METRO_COUNT else ():
        if metro not in refusing_metros and (
            target := fleet.select_target(
                metro, model, failed_routers, submission.prompt.token_count
            )
        ):
            # A second hop would only delay the refusal of an overloaded fleet, and double its work.
            is_also_busy = searched_metros and fleet.is_busy(metro, submission.model)
            return None if is_also_busy else target
    return None
