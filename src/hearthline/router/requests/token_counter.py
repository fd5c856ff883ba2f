"""Token counts from a model's tokenizer, which runs in a child process, off the event loop."""

import asyncio
import collections
import contextlib
import logging
import sys
from collections.abc import Sequence
from typing import cast

import msgspec

MAX_QUEUED_BYTES = 16 << 20
"""Of the texts that the worker has not counted yet."""

_MAX_REPLY_BYTES = 1 << 20
_WORKER_MODULE = "hearthline.router.requests.tokenizer_worker"

_decode_reply = msgspec.json.Decoder(list[int | str] | str).decode
_logger = logging.getLogger(__name__)


class _Job(msgspec.Struct):
    tokenizer_path: str
    line: bytes
    counts: asyncio.Future[list[int | str] | None]


class TokenCounter:
    """Starts its worker process at the first job, and again after a failure."""

    def __init__(self) -> None:
        self.failed_paths: set[str] = set()
        """Tokenizers that are not tried again until the owner clears this."""
        self._jobs = collections.deque[_Job]()
        """In the order of the worker's replies."""
        self._queued_bytes = 0
        self._worker_task: asyncio.Task[None] | None = None
        self._worker_input: asyncio.StreamWriter | None = None

    async def count_texts(
        self, tokenizer_path: str, texts: Sequence[str], timeout_s: float
    ) -> list[int] | None:
        """Return the tokens of each text, or None if the tokenizer fails or is too busy."""
        return cast(list[int] | None, await self._run_job(tokenizer_path, texts, timeout_s))

    async def count_prompt(
        self, tokenizer_path: str, request: bytes, timeout_s: float
    ) -> int | str | None:
        """Return the tokens of a rendered chat request, or why its template cannot render it.

        As for `count_texts` the result can be None, but a failed tokenizer is tried again.
        """
        self.failed_paths.discard(tokenizer_path)
        counts = await self._run_job(tokenizer_path, [msgspec.Raw(request)], timeout_s)
        return counts[0] if counts else None

    def close(self) -> None:
        if self._worker_task:
            self._worker_task.cancel()

    async def _run_job(
        self, tokenizer_path: str, items: Sequence[str | msgspec.Raw], timeout_s: float
    ) -> list[int | str] | None:
        line = msgspec.json.encode((tokenizer_path, items)) + b"\n"
        if tokenizer_path in self.failed_paths or self._queued_bytes + len(line) > MAX_QUEUED_BYTES:
            return None
        loop = asyncio.get_running_loop()
        self._jobs.append(job := _Job(tokenizer_path, line, loop.create_future()))
        self._queued_bytes += len(line)
        if self._worker_input:
            self._worker_input.write(line)
        self._worker_task = self._worker_task or loop.create_task(self._run_worker())
        await asyncio.wait([job.counts], timeout=timeout_s)
        return job.counts.result() if job.counts.done() else None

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
                    self._finish_job(_decode_reply(await worker.stdout.readline()))
            finally:
                with contextlib.suppress(ProcessLookupError):
                    worker.kill()
        except (OSError, ValueError, RuntimeError) as error:
            cause = f"{_WORKER_MODULE} failed; is hearthline[audit] installed? {error!r}"
            while self._jobs:
                self._finish_job(cause)
        finally:
            self._worker_task = self._worker_input = None

    def _finish_job(self, reply: list[int | str] | str) -> None:
        job = self._jobs.popleft()
        self._queued_bytes -= len(job.line)
        job.counts.set_result(reply if isinstance(reply, list) else None)
        if isinstance(reply, str) and job.tokenizer_path not in self.failed_paths:
            self.failed_paths.add(job.tokenizer_path)
            _logger.error("tokens cannot be recounted", extra={"error": reply})
