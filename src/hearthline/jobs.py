"""The runner of a router's background jobs.

A job is a function that makes one pass over the work that is due. The runner repeats it, contains
its errors and measures how long work has waited. A pass hands its items to `process_items`, so
that one item's failure delays no other.
"""

import asyncio
import collections
import contextlib
import contextvars
import itertools
import logging
from collections.abc import Awaitable, Callable, Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from typing import TypeVar

from hearthline.storage_errors import DamagedDataError, OutageError

DEFAULT_CONCURRENCY = 16
DEFAULT_MAX_AGE_S = 120.0
FAILURE_CAUSES = "outage", "damage", "bug"

_MAX_CONSECUTIVE_OUTAGES = 32
"""After this many items in a row, the store counts as down, and the pass starts no further one."""
_MIN_LOGGED_OUTAGE_S = 10.0
_MAX_TRACKED_ITEMS = 10_000

_Item = TypeVar("_Item", bound=Hashable)
_logger = logging.getLogger(__name__)


@dataclass(slots=True)
class JobStatus:
    """What one job has left undone on this router."""

    name: str
    max_age_s: float
    """The age of the oldest item from which the job is overdue."""
    get_time: Callable[[], float]
    searched_at: float | None = None
    """The start of the last pass that has seen all due work. None while the job is not assigned."""
    unfinished_since: dict[Hashable, float] = field(default_factory=dict)
    """The items that the last pass has left, and when a pass first left each."""
    failure_counts: dict[str, int] = field(default_factory=lambda: dict.fromkeys(FAILURE_CAUSES, 0))

    def measure_age_s(self) -> float:
        """Return an upper bound on the time for which the oldest item has been due."""
        if self.searched_at is None:
            return 0.0
        return self.get_time() - min([self.searched_at, *self.unfinished_since.values()])


@dataclass(slots=True)
class _Pass:
    status: JobStatus
    unfinished_since: dict[Hashable, float] = field(default_factory=dict)
    has_backlog: bool = False

    def record_unfinished_item(self, item: Hashable) -> None:
        status = self.status
        since = status.unfinished_since.get(item)
        if since is not None or len(self.unfinished_since) < _MAX_TRACKED_ITEMS:
            self.unfinished_since[item] = status.get_time() if since is None else since


_current_pass = contextvars.ContextVar[_Pass | None]("current_pass", default=None)


class JobRunner:
    def __init__(
        self,
        get_time: Callable[[], float],
        get_delay_s: Callable[[float], float],
        is_first_member: Callable[[], bool],
    ) -> None:
        """`get_delay_s` adds jitter to an interval."""
        self.statuses: dict[str, JobStatus] = {}
        self._get_time = get_time
        self._get_delay_s = get_delay_s
        self._is_first_member = is_first_member

    async def run_job(
        self,
        name: str,
        run_pass: Callable[[], Awaitable[object]],
        interval_s: float | Callable[[], float],
        *,
        is_assigned: Callable[[], object] | None = None,
        max_age_s: float = DEFAULT_MAX_AGE_S,
        wakeup: asyncio.Event | None = None,
    ) -> None:
        """Call `run_pass` until cancelled, with `interval_s` between passes, or until `wakeup`.

        The job runs while `is_assigned`, by default on the metro's first member. Two routers can
        run it at once, so each step must be safe to repeat. No error ends the job: the data that
        causes one stays, so an exit would repeat in every router.
        """
        status = self.statuses[name] = JobStatus(name, max_age_s, self._get_time)
        is_assigned = is_assigned or self._is_first_member
        logged_type: type[Exception] | None = None
        while True:
            if not is_assigned():
                status.searched_at, status.unfinished_since = None, {}
            else:
                try:
                    has_backlog = await _run_pass(status, run_pass)
                except Exception as error:
                    is_brief = isinstance(error, OutageError) and (
                        status.measure_age_s() < _MIN_LOGGED_OUTAGE_S
                    )
                    should_log = not is_brief and type(error) is not logged_type
                    _report_failure(status, error, should_log=should_log)
                    logged_type = type(error) if should_log else logged_type
                else:
                    if logged_type:
                        _logger.info("a background job works again", extra={"job": name})
                    logged_type = None
                    if has_backlog:
                        await asyncio.sleep(0)
                        continue
            delay_s = self._get_delay_s(interval_s() if callable(interval_s) else interval_s)
            if not wakeup:
                await asyncio.sleep(delay_s)
                continue
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(wakeup.wait(), delay_s)
            wakeup.clear()


async def process_items(
    items: Iterable[_Item],
    process_item: Callable[[_Item], Awaitable[object]],
    *,
    get_tenant: Callable[[_Item], Hashable] | None = None,
    concurrency: int = DEFAULT_CONCURRENCY,
    timeout_s: float | None = None,
    max_try_count: int = 1,
) -> list[_Item]:
    """Call `process_item` for each of `items`, and return those that are left for a later pass.

    An error fails only its item, and an outage only after `max_try_count` tries. With `get_tenant`,
    the tenants take turns. No item starts after `timeout_s`, and the next pass then follows at
    once, so that new items need not wait for a backlog. An item must compare equal in each pass,
    and have no text in its `repr`.
    """
    loop, current = asyncio.get_running_loop(), _current_pass.get()
    timeout_at = None if timeout_s is None else loop.time() + timeout_s
    waiting = collections.deque(_interleave_tenants(items, get_tenant) if get_tenant else items)
    failed: list[_Item] = []
    try_counts = collections.Counter[_Item]()
    outage_count = 0

    async def run_worker() -> None:
        nonlocal outage_count
        while waiting and outage_count < _MAX_CONSECUTIVE_OUTAGES:
            if timeout_at is not None and loop.time() > timeout_at:
                if current:
                    current.has_backlog = True
                return
            item = waiting.popleft()
            try:
                await process_item(item)
            except Exception as error:
                is_outage = isinstance(error, OutageError)
                outage_count += is_outage
                try_counts[item] += 1
                if is_outage and try_counts[item] < max_try_count:
                    waiting.appendleft(item)  # Behind a backlog, it would wait for another pass.
                else:
                    failed.append(item)
                status = current.status if current else None
                is_new = not (status and item in status.unfinished_since)
                should_log = is_new and not is_outage
                _report_failure(status, error, item, should_log=should_log)
            else:
                outage_count = 0

    async with asyncio.TaskGroup() as group:
        for _ in range(min(concurrency, len(waiting))):
            group.create_task(run_worker())
    unfinished = [*failed, *waiting]
    if current:
        for item in unfinished:
            current.record_unfinished_item(item)
    return unfinished


async def _run_pass(status: JobStatus, run_pass: Callable[[], Awaitable[object]]) -> bool:
    """Return whether `process_items` has left items for lack of time."""
    started_at, current = status.get_time(), _Pass(status)
    if status.searched_at is None:
        status.searched_at = started_at
    _current_pass.set(current)
    await run_pass()
    status.searched_at, status.unfinished_since = started_at, current.unfinished_since
    return current.has_backlog


def _interleave_tenants(
    items: Iterable[_Item], get_tenant: Callable[[_Item], Hashable]
) -> Iterator[_Item]:
    """Return the first item of each tenant, then the second of each, and so on."""
    counters = collections.defaultdict[Hashable, Iterator[int]](itertools.count)
    return iter(sorted(items, key=lambda item: next(counters[get_tenant(item)])))


def _classify_error(error: Exception) -> str:
    if isinstance(error, OutageError):
        return "outage"
    return "damage" if isinstance(error, DamagedDataError) else "bug"


def _report_failure(
    status: JobStatus | None, error: Exception, item: object = None, *, should_log: bool
) -> None:
    cause = _classify_error(error)
    if status:
        status.failure_counts[cause] += 1
    if not should_log:
        return
    fields = {"job": status.name if status else "", "cause": cause, "error": str(error)}
    if item is not None:
        fields["item"] = repr(item)
    if cause == "bug":
        _logger.error("a background job failed", exc_info=error, extra=fields)
    else:
        _logger.warning("a background job is delayed", extra=fields)
