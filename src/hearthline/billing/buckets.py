"""One tenant's usage by time, as its admin key reads it."""

import enum
from collections.abc import Iterable

import msgspec

MINUTE_S = 60
MAX_RESULT_COUNT = 20_000
"""The limit on one query's results, over all of its buckets."""


class Tier(enum.IntEnum):
    DEFAULT = 0
    FLEX = 1
    BATCH = 2


class Group(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The key by which usage is summed.

    In a query's result, a field that is not grouped by is None.
    """

    minute: int
    """Minutes since the epoch. In a result, the first minute of the bucket."""
    key_id: str | None
    project_id: str | None
    model: str | None
    tier: Tier | None


class Counts(msgspec.Struct, array_like=True, gc=False):
    requests: int = 0
    prompt_tokens: int = 0
    cached_tokens: int = 0
    completion_tokens: int = 0
    cost_nano_usd: int = 0


Row = tuple[Group, Counts]


class UsageQuery(msgspec.Struct, frozen=True):
    start_minute: int
    end_minute: int
    """Exclusive."""
    bucket_minutes: int
    group_fields: frozenset[str] = frozenset()
    """The fields of `Group` to group by."""
    filters: dict[str, frozenset[str | int]] = {}
    """The permitted values, by the field of `Group`."""

    def select_rows(self, rows: Iterable[Row]) -> Iterable[Row]:
        """Yield the rows that match, each with its group in the result."""
        start, end, width = self.start_minute, self.end_minute, self.bucket_minutes
        for name, values in self.filters.items():
            rows = [row for row in rows if getattr(row[0], name) in values]
        by_key, by_project, by_model, by_tier = (
            name in self.group_fields for name in Group.__struct_fields__[1:]
        )
        for group, counts in rows:
            if start <= (minute := group.minute) < end:
                result = Group(
                    max(start, minute - minute % width),
                    group.key_id if by_key else None,
                    group.project_id if by_project else None,
                    group.model if by_model else None,
                    group.tier if by_tier else None,
                )
                yield result, counts


class TooManyResultsError(Exception):
    """A query has more than `MAX_RESULT_COUNT` results."""


def add_rows(sums: dict[Group, Counts], rows: Iterable[Row]) -> None:
    for group, counts in rows:
        if not (total := sums.get(group)):
            total = sums[group] = Counts()
        total.requests += counts.requests
        total.prompt_tokens += counts.prompt_tokens
        total.cached_tokens += counts.cached_tokens
        total.completion_tokens += counts.completion_tokens
        total.cost_nano_usd += counts.cost_nano_usd


def add_results(sums: dict[Group, Counts], rows: Iterable[Row]) -> None:
    add_rows(sums, rows)
    if len(sums) > MAX_RESULT_COUNT:
        raise TooManyResultsError


def get_project_scope(project_id: str) -> str:
    """Return the scope of a project's spend limit.

    Other scopes are a key's ID, and "" for the tenant.
    """
    return project_id or "default"
