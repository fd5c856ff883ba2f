"""The calendar months in UTC to which spend limits apply."""

import functools
from datetime import UTC, datetime


def get_month(wall_time: float) -> int:
    """Return the number of whole months since the epoch."""
    return _get_month_of_day(wall_time // 86_400)


def get_month_start(month: int) -> float:
    """Return the wall time at which a result of `get_month` begins."""
    return datetime(1970 + month // 12, 1 + month % 12, 1, tzinfo=UTC).timestamp()


@functools.lru_cache(maxsize=64)
def _get_month_of_day(day: float) -> int:
    moment = datetime.fromtimestamp(86_400 * max(0.0, day), UTC)
    return 12 * (moment.year - 1970) + moment.month - 1
