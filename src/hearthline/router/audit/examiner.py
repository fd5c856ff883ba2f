"""Runs canaries on one GPU. They take the path of customers' requests, without the journal."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable, Sequence
from typing import Any

import msgspec

from hearthline.journal.records import Prompt
from hearthline.protocol.engine_request import rebuild_request
from hearthline.protocol.events import TokenCounts
from hearthline.protocol.messages import Cancel, Confirm, Grant, Priority
from hearthline.protocol.request_ids import SECRET_BYTES, format_request_id
from hearthline.registry.models import Canary, Model
from hearthline.router.audit import evidence
from hearthline.router.audit.evidence import Answer
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.placement.demand import Demand, compute_deadline_s
from hearthline.router.placement.placer import Placer
from hearthline.router.placement.prompts import build_prompt
from hearthline.router.placement.reservations import Reservation
from hearthline.router.policy import BACKGROUND, STREAMING, RequestPolicy
from hearthline.router.requests.attempt import Attempt
from hearthline.router.requests.events import AttemptLost, Completed, LossCause
from hearthline.router.requests.token_counter import TokenCounter
from hearthline.runtime import Runtime

_RECOUNT_TIMEOUT_S = 30.0
_CANARY_TIMEOUT_S = 60.0
_CHECK_INTERVAL_S = 0.1
_MAX_CANARY_COUNT = 60
"""An examination that has reached neither score by then is inconclusive."""
_MAX_PROBE_CANARIES = 4
"""Rounding errors can make an honest engine fail one."""
_CONTROL_RETRY_DELAY_S = 30.0
"""A control request may crash a faulty engine too."""
_SLOT_TIMEOUT_S = 30.0
_MAX_WAITING_CANARIES = 4
"""The limit on waiting canaries, which share `MAX_REPEATED_SEARCH_COUNT` with moved requests."""
_TOKEN_LIMITS = (evidence.CANARY_TOKENS, 40, 48, 50)
_REFUSALS = (
    LossCause.INVALID_REQUEST,
    LossCause.CONTEXT_OVERFLOW,
    LossCause.OUTPUT_TOO_LARGE,
    LossCause.INVALID_OUTPUT,
)
_ENGINE_FAILURES = (
    *_REFUSALS,
    LossCause.ENGINE_FAILED,
    LossCause.ENGINE_CRASHED,
    LossCause.STALLED,
)
_QUOTE_LENGTH = 80
_TIMED_CANARY = Canary("Continue the list: " + ", ".join(map(str, range(1, 101))), pattern="^")
_MIN_TIMED_TOKENS = 8


class InconclusiveError(Exception):
    """The GPU was busy, or lost its power, engine or link. That shows nothing about its answers."""


class ProbeFailedError(InconclusiveError):
    """The engine got the probe, and refused or failed it."""


@dataclasses.dataclass(frozen=True, slots=True)
class Timing:
    first_token_s: float
    """The time from the reservation to the first token."""
    token_s: float
    """The mean after the first token, or 0 if the answer was too short to tell."""
    other_stream_count: int


class _Listener:
    def __init__(self) -> None:
        self.first_event_at = 0.0
        self.result = asyncio.Future[Completed | AttemptLost]()

    def handle_first_event(self, now: float) -> None:
        self.first_event_at = now

    def handle_attempt_end(self, attempt: Attempt, result: Completed | AttemptLost) -> None:
        if not self.result.done():
            self.result.set_result(result)


class Examiner:
    """Sends canaries and probes to one GPU at a time, and evaluates their answers."""

    def __init__(self, metro: str, runtime: Runtime, placer: Placer) -> None:
        self.token_counter = TokenCounter()
        self.canary_counts = {"passed": 0, "failed": 0}
        self._metro = metro
        self._runtime = runtime
        self._placer = placer
        self._waiting_canaries = asyncio.Semaphore(_MAX_WAITING_CANARIES)
        self._controlled_gpus: set[Gpu] = set()

    async def examine_gpu(
        self,
        gpu: Gpu,
        model: Model,
        *,
        should_wait: bool = False,
        withhold_gpu: Callable[[], None] = lambda: None,
    ) -> str | None:
        """Return why `gpu` failed, or None if it passed. This is a sequential test.

        With `should_wait`, a canary that finds no free slot waits for one ahead of new work.
        `withhold_gpu` is called when a busy GPU has begun to fail, because customers' requests
        would take its slots between the remaining canaries.
        """
        canaries = self._runtime.rng.sample(model.canaries, len(model.canaries))
        # A home sees only a hash of the tenant, so it must not be able to guess the name.
        tenant = self._runtime.generate_secret(SECRET_BYTES).hex()
        total_score = failure_count = 0
        is_busy = should_wait
        for index in range(_MAX_CANARY_COUNT):
            if is_busy and total_score <= evidence.SUSPECT_SCORE and not gpu.is_withheld:
                withhold_gpu()
                should_wait = True
            try:
                score, failure = await self._score_canary(
                    gpu, model, canaries[index % len(canaries)], tenant, should_wait=should_wait
                )
            except InconclusiveError:
                if total_score >= 0 or not gpu.node.is_open:
                    raise
                is_busy = True  # A busy GPU must not shed the failures that it has had.
                continue
            self.canary_counts["failed" if failure else "passed"] += 1
            total_score += score
            failure_count += bool(failure)
            if total_score >= (evidence.ENTRY_SCORE if gpu.is_withheld else evidence.ROUTINE_SCORE):
                return None
            if total_score <= evidence.FAIL_SCORE:
                return f"{failure_count} of {index + 1} canaries failed; the last {failure}"
        raise InconclusiveError

    async def probe_gpu(self, gpu: Gpu, model: Model, tenant: str, text: str) -> bool:
        """Return whether `gpu` accepts a stream of `tenant` with the prompt `text`, and answers it.

        That answer has no reference, so one of the model's canaries must then pass too.
        """
        canaries = self._runtime.rng.sample(model.canaries, len(model.canaries))
        try:
            if not await self._check_stream(gpu, Canary(text, pattern="^"), tenant):
                return False
            for canary in canaries[:_MAX_PROBE_CANARIES]:
                if (await self._score_canary(gpu, model, canary, tenant, should_wait=True))[0] > 0:
                    return True
        except InconclusiveError:
            return False
        return not canaries

    async def _check_stream(self, gpu: Gpu, canary: Canary, tenant: str) -> bool:
        prompt = self._build_prompt(gpu, canary, tenant)[1]
        offer = await self._reserve_slot(gpu, tenant, prompt, (STREAMING,), should_wait=False)
        result, _ = await self._run_attempt(offer, tenant, prompt, canary)
        return isinstance(result, Completed) and bool(evidence.extract_text(result.events).strip())

    def start_control(self, gpu: Gpu) -> None:
        """Probe `gpu` after a crash, and record a completion in `Gpu.completed_at`."""

        async def send_control() -> None:
            tenant = self._runtime.generate_secret(SECRET_BYTES).hex()
            try:
                if await self.probe_gpu(gpu, Model(), tenant, _TIMED_CANARY.prompt):
                    gpu.completed_at = self._runtime.get_time()
                else:
                    await asyncio.sleep(_CONTROL_RETRY_DELAY_S)
            finally:
                self._controlled_gpus.discard(gpu)

        if gpu.state.allowed_slots and gpu not in self._controlled_gpus:
            self._controlled_gpus.add(gpu)
            self._runtime.spawn_task(send_control())

    async def find_anomaly(
        self, model: Model, answer: Answer, known_prompt_tokens: int | None = None
    ) -> str | None:
        recount = await recount_answer(self.token_counter, model.tokenizer_path, answer)
        return evidence.find_anomaly(model, answer, recount, known_prompt_tokens)

    def _build_prompt(self, gpu: Gpu, canary: Canary, tenant: str) -> tuple[dict[str, Any], Prompt]:
        fields = {
            "model": gpu.info.model,
            "messages": [{"role": "user", "content": canary.prompt}],
            "temperature": 0,
            "max_tokens": self._runtime.rng.choice(_TOKEN_LIMITS),
        }
        request = rebuild_request(fields, ())
        return request, build_prompt(tenant, request, msgspec.json.encode(request))

    async def _score_canary(
        self, gpu: Gpu, model: Model, canary: Canary, tenant: str, *, should_wait: bool
    ) -> tuple[int, str | None]:
        request, prompt = self._build_prompt(gpu, canary, tenant)
        offer = await self._reserve_slot(gpu, tenant, prompt, should_wait=should_wait)
        result, duration_s = await self._run_attempt(offer, tenant, prompt, canary)
        if isinstance(result, AttemptLost):
            if result.cause not in _REFUSALS:
                raise InconclusiveError
            return -1, f"was refused with {result.message[:_QUOTE_LENGTH]!a}"
        answer = Answer(request, evidence.extract_text(result.events), result.counts, duration_s)
        if (score := evidence.score_text(canary, answer.text)) < 0:
            expected = canary.pattern or canary.answers[0]
            return (
                score,
                f"began {answer.text[:_QUOTE_LENGTH]!a}, expected {expected[:_QUOTE_LENGTH]!a}",
            )
        anomaly = await self.find_anomaly(model, answer, canary.prompt_tokens)
        return evidence.ANOMALY_SCORE if anomaly else score, anomaly

    async def time_request(self, gpu: Gpu) -> Timing:
        """Time one answer, which no cached prefix shortens. Raises `InconclusiveError`."""
        tenant, listener = self._runtime.generate_secret(SECRET_BYTES).hex(), _Listener()
        prompt = self._build_prompt(gpu, _TIMED_CANARY, tenant)[1]
        offer = await self._reserve_slot(gpu, tenant, prompt, should_wait=True)
        stream_count = gpu.state.used_slots + gpu.state.flex_slots
        result, _ = await self._run_attempt(offer, tenant, prompt, _TIMED_CANARY, listener)
        if isinstance(result, AttemptLost):
            raise ProbeFailedError if result.cause in _ENGINE_FAILURES else InconclusiveError
        ended_at, token_count = self._runtime.get_time(), result.counts.completion_tokens
        first_at = listener.first_event_at or ended_at
        is_timed = token_count >= _MIN_TIMED_TOKENS
        token_s = (ended_at - first_at) / (token_count - 1) if is_timed else 0.0
        return Timing(first_at - offer.sent_at, token_s, stream_count)

    async def _reserve_slot(
        self,
        gpu: Gpu,
        tenant: str,
        prompt: Prompt,
        policies: Sequence[RequestPolicy] = (STREAMING, BACKGROUND),
        *,
        should_wait: bool,
    ) -> Reservation:
        """Return an offer of `gpu`.

        A GPU that is too slow or busy for a stream's deadline gets a background request's.
        """
        for policy in policies:
            now = self._runtime.get_time()
            deadline_at = now + compute_deadline_s(None, prompt.token_count, policy)
            demand = Demand(
                tenant,
                gpu.info.model,
                prompt,
                now,
                deadline_at,
                Priority.NEW,
                is_interactive=policy.has_first_token_target,
                required_gpu=gpu,
            )
            results = asyncio.Queue[Reservation | None]()
            self._placer.start_search(demand, results.put_nowait)
            if offer := await results.get():
                return offer
        if should_wait and (offer := await self._wait_for_slot(demand)):
            return offer
        raise InconclusiveError

    async def _wait_for_slot(self, demand: Demand) -> Reservation | None:
        """Search as moved work does, for at most `_SLOT_TIMEOUT_S`."""
        demand = dataclasses.replace(demand, priority=Priority.ACCEPTED)
        results = asyncio.Queue[Reservation | None]()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_SLOT_TIMEOUT_S), self._waiting_canaries:
                search = self._placer.start_search(demand, results.put_nowait)
                try:
                    return await results.get()
                finally:
                    search.cancel()
        return None if results.empty() else results.get_nowait()

    async def _run_attempt(
        self,
        offer: Reservation,
        tenant: str,
        prompt: Prompt,
        canary: Canary,
        listener: _Listener | None = None,
    ) -> tuple[Completed | AttemptLost, float]:
        """Return the attempt's result and duration in seconds. A wrong answer is cut short."""
        runtime, node, listener = self._runtime, offer.gpu.node, listener or _Listener()
        if not node.is_open:
            raise InconclusiveError
        secret = runtime.generate_secret(SECRET_BYTES)
        request_id = format_request_id(self._metro, runtime.get_wall_time(), secret, tenant)
        now = runtime.get_time()
        attempt = Attempt(
            node, offer.handle, listener, runtime.get_time, now, offer.predict_first_token(now)
        )
        attempt.gpu_index, attempt.is_canary = offer.gpu.index, True
        node.send_grant(Grant(offer.handle, request_id, 1, prompt.body, True, max_overrun_ms=0))
        has_diverged = False
        while not has_diverged and runtime.get_time() < now + _CANARY_TIMEOUT_S:
            await asyncio.wait([listener.result], timeout=_CHECK_INTERVAL_S)
            if listener.result.done():
                node.link.send(Confirm(request_id, 1))
                return listener.result.result(), attempt.ended_at - now
            has_diverged = evidence.has_diverged(canary, evidence.extract_text(attempt.events))
        attempt.end(None)
        node.link.send(Cancel(node.allocate_handle(), request_id, 1, 0))
        if not has_diverged:
            raise InconclusiveError
        return Completed(attempt.events, TokenCounts()), attempt.ended_at - now


async def recount_answer(counter: TokenCounter, path: str | None, answer: Answer) -> TokenCounts:
    """Return the router's own token counts for `answer`.

    Without a working tokenizer at `path`, return upper bounds: a token has at least one byte.
    """
    texts = [*(message["content"] for message in answer.request["messages"]), answer.text]
    counts = await counter.count_texts(path, texts, _RECOUNT_TIMEOUT_S) if path else None
    counts = counts or [len(text.encode()) for text in texts]
    return TokenCounts(sum(counts[:-1]), counts[-1])
