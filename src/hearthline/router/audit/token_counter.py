"""Recounts of an answer's tokens, off the event loop."""

import asyncio
import contextlib
import logging
import sys

import msgspec

from hearthline.protocol.events import TokenCounts
from hearthline.router.audit.evidence import Answer

_TIMEOUT_S = 30.0
_WORKER_MODULE = "hearthline.router.audit.tokenizer_worker"

_decode_reply = msgspec.json.Decoder(list[int] | str).decode
_logger = logging.getLogger(__name__)


class TokenCounter:
    """Starts its worker process at the first recount, and again after a failure."""

    def __init__(self) -> None:
        self.failed_paths: set[str] = set()
        """Tokenizers that are not tried again until the owner clears this."""
        self._worker: asyncio.subprocess.Process | None = None
        self._lock = asyncio.Lock()

    async def count_tokens(self, tokenizer_path: str | None, answer: Answer) -> TokenCounts:
        """Without a working tokenizer, return upper bounds: a token has at least one byte."""
        texts = [*(message["content"] for message in answer.request["messages"]), answer.text]
        counts = await self._query_worker(tokenizer_path, texts) if tokenizer_path else None
        counts = counts or [len(text.encode()) for text in texts]
        return TokenCounts(sum(counts[:-1]), counts[-1])

    def close(self) -> None:
        if worker := self._worker:
            self._worker = None
            with contextlib.suppress(ProcessLookupError):
                worker.kill()

    async def _query_worker(self, tokenizer_path: str, texts: list[str]) -> list[int] | None:
        async with self._lock:
            if tokenizer_path in self.failed_paths:
                return None
            try:
                async with asyncio.timeout(_TIMEOUT_S):
                    reply = await self._exchange_lines(msgspec.json.encode((tokenizer_path, texts)))
            except (OSError, ValueError, RuntimeError) as error:
                self.close()
                reply = f"{_WORKER_MODULE} failed; is hearthline[audit] installed? {error!r}"
            except asyncio.CancelledError:
                self.close()  # The next caller would read this call's reply.
                raise
            if isinstance(reply, list):
                return reply
            self.failed_paths.add(tokenizer_path)
            _logger.error("tokens cannot be recounted", extra={"error": reply})
            return None

    async def _exchange_lines(self, line: bytes) -> list[int] | str:
        pipe = asyncio.subprocess.PIPE
        worker = self._worker = self._worker or await asyncio.create_subprocess_exec(
            sys.executable, "-P", "-m", _WORKER_MODULE, stdin=pipe, stdout=pipe
        )
        assert worker.stdin and worker.stdout
        worker.stdin.write(line + b"\n")
        reply: list[int] | str = _decode_reply(await worker.stdout.readline())
        return reply
