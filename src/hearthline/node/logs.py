"""The newest log records of a home's agent and watchdog, which an operator may read over a link.

A record keeps only text that cannot come from a tenant: its constant message, the fields in
`_SAFE_FIELDS`, and an exception's type and location. An engine's output is logged only until the
engine first serves.
"""

import asyncio
import contextlib
import contextvars
import logging
import time
import traceback
from collections import deque
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import msgspec

from hearthline.protocol.files import write_private_file
from hearthline.protocol.home_calls import (
    MAX_LOG_RECORDS,
    MAX_LOG_TEXT_LENGTH,
    LogPage,
    LogQuery,
    LogRecord,
)
from hearthline.runtime import get_release

_SAVE_DELAY_S = 2.0
_SAFE_FIELDS = (
    *("gpu", "is_healthy", "reason", "watts", "address", "peer", "url", "signal", "status"),
    *("restart_delay_s", "pid", "command", "version", "release", "cause", "request_id", "error"),
)
_ENGINE_LOGGERS = ("hearthline.node.engines.", "hearthline.node.calls")
"""The loggers whose `error` field can quote an engine's reply."""
_logger = logging.getLogger(__name__)


class LogBuffer:
    def __init__(self, state_directory: Path, process: str) -> None:
        self._directory, self._process = state_directory, process
        self._records = deque(_load_records(state_directory, process), MAX_LOG_RECORDS)
        self._has_changed = False

    def add_record(self, record: logging.LogRecord) -> None:
        for text in _format_record(record):
            text = text.encode(errors="replace").decode()[:MAX_LOG_TEXT_LENGTH]
            self._records.append(LogRecord(record.created, self._process, record.levelname, text))
        self._has_changed = True

    async def read_page(self, query: LogQuery) -> LogPage:
        """Return the agent's records together with the watchdog's saved ones."""
        records = await asyncio.to_thread(_load_records, self._directory, "watchdog")
        oldest_at = time.time() - query.max_age_s
        records = [each for each in (*records, *self._records) if each.wall_time >= oldest_at]
        return LogPage(sorted(records, key=lambda each: each.wall_time)[-query.limit :])

    async def save_periodically(self) -> None:
        """Save new records until cancelled.

        A thread writes, so a slow disk cannot delay the power lease.
        """
        while True:
            await asyncio.sleep(_SAVE_DELAY_S)
            if self._has_changed:
                self._has_changed = False
                await asyncio.to_thread(self.save_records)

    def save_records(self) -> None:
        with contextlib.suppress(OSError):  # The disk may be full.
            if self._directory.exists():
                content = msgspec.json.encode(LogPage(list(self._records)))
                write_private_file(_get_path(self._directory, self._process), content)


_current_buffer = contextvars.ContextVar[LogBuffer]("log_buffer")
"""Many homes may share a process."""


class _BufferHandler(logging.Handler):
    def emit(self, record: logging.LogRecord) -> None:
        if buffer := _current_buffer.get(None):
            buffer.add_record(record)


_handler = _BufferHandler(logging.INFO)


@contextlib.asynccontextmanager
async def record_logs(state_directory: Path, process: str) -> AsyncIterator[LogBuffer]:
    """Record the logs of the current task, and of the tasks and callbacks that it starts."""
    buffer = LogBuffer(state_directory, process)
    logging.getLogger().addHandler(_handler)
    token = _current_buffer.set(buffer)
    saving = asyncio.create_task(buffer.save_periodically())
    _logger.info(f"{process} started", extra={"release": get_release()})
    try:
        yield buffer
    except Exception as error:
        exc_info = type(error), error, error.__traceback__
        message = f"{process} failed"
        buffer.add_record(logging.LogRecord(__name__, logging.ERROR, "", 0, message, (), exc_info))
        buffer.save_records()
        raise
    finally:
        saving.cancel()
        _current_buffer.reset(token)


def _format_record(record: logging.LogRecord) -> Iterator[str]:
    fields, parts = vars(record), [f"a message of {record.name}"]
    if record.name.startswith("hearthline."):
        names = [name for name in _SAFE_FIELDS if name in fields]
        if record.name.startswith(_ENGINE_LOGGERS) and "error" in names:
            names.remove("error")
        parts = [str(record.msg), *(f"{name}={fields[name]!r}" for name in names)]
        if record.msg == "engine output":
            yield from (f"engine {fields['pid']}: {line}" for line in fields["lines"])
            return
    if record.exc_info and (error := record.exc_info[1]):
        frames = reversed(list(traceback.walk_tb(error.__traceback__)))
        locations = (f"{Path(frame.f_code.co_filename).name}:{line}" for frame, line in frames)
        parts += type(error).__name__, "at", *locations
    yield " ".join(parts)


def _load_records(state_directory: Path, process: str) -> list[LogRecord]:
    try:
        content = _get_path(state_directory, process).read_bytes()
        return msgspec.json.decode(content, type=LogPage).records
    except (OSError, ValueError):
        return []


def _get_path(state_directory: Path, process: str) -> Path:
    return state_directory / f"{process}-log.json"
