"""Calls on a home's link, as one `Call` and one `Reply` of `peer_messages`.

An end may call only if the other's `Hello` or `Welcome` has `accepts_calls`. Payloads are msgpack.
A `Reply` without one declines the call.
"""

from typing import Annotated

import msgspec

READ_LOGS = "read_logs"
"""Router to node, with a `LogQuery`. The result is a `LogPage`."""
READ_EARNINGS = "read_earnings"
"""Node to router, without a payload. The result is `Earnings`."""

MAX_LOG_RECORDS = 1000
MAX_LOG_TEXT_LENGTH = 500


class LogQuery(msgspec.Struct, frozen=True):
    max_age_s: Annotated[float, msgspec.Meta(gt=0)] = 86_400.0
    limit: Annotated[int, msgspec.Meta(ge=1, le=MAX_LOG_RECORDS)] = 100
    """Selects the newest records."""


class LogRecord(msgspec.Struct, frozen=True):
    wall_time: Annotated[float, msgspec.Meta(ge=0, le=1e10)]
    """The record's time, by the home's clock."""
    process: Annotated[str, msgspec.Meta(max_length=20)]
    level: Annotated[str, msgspec.Meta(max_length=20)]
    text: Annotated[str, msgspec.Meta(max_length=MAX_LOG_TEXT_LENGTH)]


class LogPage(msgspec.Struct, frozen=True):
    records: Annotated[list[LogRecord], msgspec.Meta(max_length=MAX_LOG_RECORDS)]
    """Oldest first."""


class Statement(msgspec.Struct):
    """One home's work and pay in one UTC month. The fields are the columns of `payout report`."""

    month: str
    metro: str
    home: str
    gpus: int
    """The number of GPUs that the home has reported."""
    paid_gpus: int
    prompt_tokens: int
    completion_tokens: int
    busy_s: float
    available_s: float
    paid_available_s: float
    energy_wh: float
    attempts: int
    missed: int
    reclaimed: int
    token_pay_usd: str
    availability_pay_usd: str
    pay_usd: str
    """The amounts are decimal numbers with six places, or empty if the month has no rates."""


class Earnings(msgspec.Struct, frozen=True):
    statements: list[Statement]
    """The statements of the previous and the current month."""
    read_at: float
    """The router's wall time."""
