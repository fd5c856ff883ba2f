"""Runs the jobs of `worker` in child processes, away from the loop that enforces the lease."""

import asyncio
import multiprocessing
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Generic, TypeAlias, TypeVar

import msgspec

from hearthline.node.engines.chunks import EngineError
from hearthline.node.engines.generic import create_refusal
from hearthline.node.engines.structured.plan import CompileJob, ValidationJob
from hearthline.protocol.messages import StopReason

MAX_CPU_TIME_S = 2.0
MAX_MEMORY_BYTES = 256 << 20
_MAX_WORKER_COUNT = 4
"""Further jobs wait. Each holds a slot of a GPU, which bounds their number."""

Job: TypeAlias = CompileJob | ValidationJob
_T = TypeVar("_T")


class Reply(msgspec.Struct, Generic[_T]):
    result: _T | None
    error: str = ""


class JobLimitError(EngineError):
    """The job has ended its worker."""

    def __init__(self) -> None:
        message = (
            f"the schemas need more than {MAX_CPU_TIME_S:g} s of CPU time or "
            f"{MAX_MEMORY_BYTES >> 20} MiB of memory"
        )
        super().__init__(message, StopReason.INVALID_REQUEST)


class _Worker(threading.local):
    """One thread's connection to its worker process.

    Each thread of the executor has its own process, from its first job on.
    """

    _process: subprocess.Popen[bytes] | None = None

    def exchange_messages(self, job: Job) -> bytes:
        if self._process is None or self._process.poll() is not None:
            self._connection, child_connection = multiprocessing.Pipe()
            with child_connection:
                self._process = subprocess.Popen(
                    [sys.executable, "-P", "-m", f"{__package__}.worker"],
                    stdin=child_connection.fileno(),
                    stderr=subprocess.DEVNULL,  # A traceback could quote the request.
                    start_new_session=True,
                )
        try:
            self._connection.send_bytes(msgspec.json.encode(job))
            return self._connection.recv_bytes()
        except (EOFError, OSError) as error:
            if self._process.wait() in (-signal.SIGKILL, -signal.SIGTERM):  # No limit sends these.
                raise EngineError("the schema worker was killed") from error
            raise JobLimitError from error


_worker = _Worker()
_executor = ThreadPoolExecutor(_MAX_WORKER_COUNT, "schema-worker")


async def run_job(job: Job, result_type: Any) -> Any:
    """Return the result of `job`, or raise `EngineError`."""
    loop = asyncio.get_running_loop()
    message = await loop.run_in_executor(_executor, _worker.exchange_messages, job)
    reply = msgspec.json.decode(message, type=Reply[result_type])
    if reply.error:
        raise create_refusal(reply.error)
    return reply.result
