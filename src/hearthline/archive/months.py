"""The calendar months in UTC to which spend limits apply."""

from datetime import UTC, datetime


def get_month(wall_time: float) -> int:
    """Return the number of whole months since the epoch."""
    moment = datetime.fromtimestamp(max(0.0, wall_time), UTC)
    return 12 * (moment.year - 1970) + moment.month - 1
