"""The engine's log, from which the checker learns when each run was computing.

A process cannot log that it was stopped or killed. So an engine with work writes a `Tick` every
`TICK_INTERVAL_S`, and a longer gap between records is time in which it did not compute. All
times are wall times.
"""

from collections.abc import Iterable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Literal, TypeAlias

import msgspec

from hearthline.testbed.record_file import read_records

TICK_INTERVAL_S = 0.1
MAX_TIMER_DELAY_S = 0.1
"""An engine whose timer is later than this was suspended, and does not make up for the time."""

_MAX_RECORD_GAP_S = TICK_INTERVAL_S + MAX_TIMER_DELAY_S + 0.05

StopReason: TypeAlias = Literal["stop", "length", "cancelled", "aborted"]
"""`cancelled` is by the client, `aborted` by the engine's shutdown or slot limit."""


class _Record(msgspec.Struct, tag_field="event", tag=str.lower, frozen=True, gc=False):
    time_s: float


class Boot(_Record, frozen=True):
    """A process began to use the log. Earlier runs without a `Stop` were killed."""


class Tick(_Record, frozen=True):
    """The engine is computing."""


class Start(_Record, frozen=True):
    """The engine accepted a request. `user` is the request's `fake_label`."""

    run: str
    user: str | None
    prompt_tokens: int
    queued: bool


class Dequeue(_Record, frozen=True):
    """A run that started as `queued` got a slot."""

    run: str


class Stop(_Record, frozen=True):
    run: str
    reason: StopReason
    token_count: int
    cached_tokens: int
    prefilled_tokens: int = 0
    prefill_s: float = 0.0
    decode_s: float = 0.0
    first_token_at: float | None = None


LogRecord: TypeAlias = Boot | Tick | Start | Dequeue | Stop


@dataclass(slots=True)
class LoggedRun:
    start: Start
    stop: Stop | None = None
    """None if the engine was killed, or is still running or suspended."""
    intervals: list[tuple[float, float]] = field(default_factory=list)
    """When the run held a slot of a running process. An interval that a signal ended is up to
    `TICK_INTERVAL_S` too short, never too long."""


def read_runs(path: Path) -> list[LoggedRun]:
    """Return the runs in the log at `path`, in the order of their starts."""
    return collect_runs(read_records(path, LogRecord))


def collect_runs(records: Iterable[LogRecord]) -> list[LoggedRun]:
    runs: dict[str, LoggedRun] = {}
    computing_since_s: dict[str, float] = {}
    previous_s = resumed_s = float("-inf")

    def close_intervals() -> None:
        for tag, since_s in computing_since_s.items():
            runs[tag].intervals.append((since_s, previous_s))

    for record in records:
        if isinstance(record, Boot):
            close_intervals()
            computing_since_s = {}
        elif computing_since_s and record.time_s - previous_s > _MAX_RECORD_GAP_S:
            close_intervals()
            resumed_s = record.time_s
            computing_since_s = dict.fromkeys(computing_since_s, resumed_s)
        previous_s = record.time_s
        if isinstance(record, Start):
            runs[record.run] = LoggedRun(record)
        if isinstance(record, Dequeue) or (isinstance(record, Start) and not record.queued):
            computing_since_s[record.run] = record.time_s
        elif isinstance(record, Stop):
            runs[record.run].stop = record
            since_s = computing_since_s.pop(record.run, None)
            if since_s is not None and not _is_cancel_on_resume(record, since_s, resumed_s):
                runs[record.run].intervals.append((since_s, record.time_s))
    close_intervals()
    return list(runs.values())


def _is_cancel_on_resume(stop: Stop, since_s: float, resumed_s: float) -> bool:
    """Return whether `stop` is a cancel that arrived during a pause.

    A resumed process needs a moment to read the disconnects that arrived meanwhile.
    """
    is_immediate = stop.time_s - resumed_s < TICK_INTERVAL_S / 2
    return stop.reason == "cancelled" and since_s == resumed_s and is_immediate
