"""Token counts from a model's tokenizer, which runs in a child process, off the event loop."""

import asyncio
import collections
import contextlib
import logging
import sys
import weakref
from collections.abc import Callable, Sequence
from typing import cast

import msgspec

MAX_QUEUED_BYTES = 16 << 20
"""The limit on the texts that the worker has not counted yet."""
RETRY_INTERVAL_S = 5.0
"""The interval between the tries of a tokenizer that has failed."""

_MAX_REPLY_BYTES = 1 << 20
_WORKER_MODULE = "hearthline.router.requests.tokenizer_worker"

_decode_reply = msgspec.json.Decoder(tuple[list[int | str] | str, float]).decode
_logger = logging.getLogger(__name__)


class _Job(msgspec.Struct):
    tokenizer_path: str
    line: bytes
    counts: asyncio.Future[list[int | str] | None]
    cpu_s: float = 0.0


class TokenCounter:
    """Starts its worker process at the first job, and again after a failure."""

    def __init__(self) -> None:
        self.failed_paths: dict[str, float] = {}
        """The tokenizers whose last job failed, each with the loop's time of its last try."""
        self._jobs = collections.deque[_Job]()
        """The jobs in the order of the worker's replies."""
        self._queued_bytes = 0
        self._worker_task: asyncio.Task[None] | None = None
        self._worker_input: asyncio.StreamWriter | None = None
        self._space_lock = asyncio.Lock()
        self._prompt_lock = asyncio.Lock()
        """Held while the worker has a prompt, even if its caller has left."""
        self._tenant_locks = weakref.WeakValueDictionary[str, asyncio.Lock]()
        """One lock for each tenant.

        Only its holder waits for `_prompt_lock`, so tenants take turns.
        """

    async def count_texts(
        self, tokenizer_path: str, texts: Sequence[str | msgspec.Raw], timeout_s: float | None
    ) -> list[int] | None:
        """Return the tokens of each text, or None if the tokenizer fails or is too busy.

        A `Raw` is a chat request. Its result is a message if the template cannot render it.
        """
        if not (job := self._start_job(tokenizer_path, texts)):
            return None
        await asyncio.wait([job.counts], timeout=timeout_s)
        return cast(list[int] | None, job.counts.result()) if job.counts.done() else None

    async def wait_for_space(self) -> None:
        """Wait until the worker has room for the largest job. Callers take turns."""
        async with self._space_lock:
            while self._jobs and self._queued_bytes > MAX_QUEUED_BYTES // 4:
                await asyncio.wait([self._jobs[0].counts])

    async def count_prompt(
        self, tokenizer_path: str, request: bytes, tenant: str, charge_time: Callable[[float], None]
    ) -> int | str | None:
        """Return the tokens of a rendered chat request, or why its template cannot render it.

        The result is None if the tokenizer fails, which the next call tries again.
        `charge_time` gets the worker's CPU time. A cancelled call that had not started costs none.
        """
        async with self._tenant_locks.setdefault(tenant, asyncio.Lock()):
            await self._prompt_lock.acquire()
            self.failed_paths.pop(tokenizer_path, None)
            if not (job := self._start_job(tokenizer_path, [msgspec.Raw(request)])):
                self._prompt_lock.release()
                return None
            job.counts.add_done_callback(lambda _: charge_time(job.cpu_s))
            job.counts.add_done_callback(lambda _: self._prompt_lock.release())
            counts = await asyncio.shield(job.counts)
        return counts[0] if counts else None

    def close(self) -> None:
        if self._worker_task:
            self._worker_task.cancel()

    def _start_job(self, tokenizer_path: str, items: Sequence[str | msgspec.Raw]) -> _Job | None:
        loop = asyncio.get_running_loop()
        if (tried_at := self.failed_paths.get(tokenizer_path)) is not None:
            if loop.time() < tried_at + RETRY_INTERVAL_S:
                return None
            self.failed_paths[tokenizer_path] = loop.time()
        line = msgspec.json.encode((tokenizer_path, items)) + b"\n"
        if self._queued_bytes + len(line) > MAX_QUEUED_BYTES:
            return None
        self._jobs.append(job := _Job(tokenizer_path, line, loop.create_future()))
        self._queued_bytes += len(line)
        if self._worker_input:
            self._worker_input.write(line)
        self._worker_task = self._worker_task or loop.create_task(self._run_worker())
        return job

    async def _run_worker(self) -> None:
        pipe, command = asyncio.subprocess.PIPE, (sys.executable, "-P", "-m", _WORKER_MODULE)
        try:
            worker = await asyncio.create_subprocess_exec(
                *command, stdin=pipe, stdout=pipe, limit=_MAX_REPLY_BYTES
            )
            try:
                assert worker.stdin and worker.stdout
                self._worker_input = worker.stdin
                worker.stdin.writelines(job.line for job in self._jobs)
                while True:
                    self._finish_job(*_decode_reply(await worker.stdout.readline()))
            finally:
                with contextlib.suppress(ProcessLookupError):
                    worker.kill()
        except (OSError, ValueError, RuntimeError) as error:
            cause = f"{_WORKER_MODULE} failed: {error!r}"
            while self._jobs:
                self._finish_job(cause)
        finally:
            self._worker_task = self._worker_input = None

    def _finish_job(self, reply: list[int | str] | str, cpu_s: float = 0.0) -> None:
        job = self._jobs.popleft()
        job.cpu_s = cpu_s
        self._queued_bytes -= len(job.line)
        job.counts.set_result(reply if isinstance(reply, list) else None)
        if isinstance(reply, list):
            self.failed_paths.pop(job.tokenizer_path, None)
        elif job.tokenizer_path not in self.failed_paths:
            self.failed_paths[job.tokenizer_path] = job.counts.get_loop().time()
            _logger.error("tokens cannot be recounted", extra={"error": reply})
