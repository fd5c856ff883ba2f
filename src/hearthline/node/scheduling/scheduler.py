"""The order and timing of one GPU's prefills.

Engines do not keep the order of their requests, so the agent gives them one prefill at a time.

Invariants:
- The queue is ordered by due time. It includes holds, so each pull is a promise.
- A job enters the queue only if it, and every job behind it, is predicted to meet its due time.
- A job is long if it is due after its target. A second one must leave ample time for overtaking.
- Pacing delays a prefill for the streams' sake, but never beyond a granted job's due time.
"""

import math
from collections.abc import Callable

from hearthline.node.config import EngineConfig
from hearthline.node.scheduling.jobs import Job, Timestamp
from hearthline.node.scheduling.prediction import DecodeModel, PrefillModel
from hearthline.node.scheduling.slow_tenants import PREFILL_JITTER_S, SlowTenants
from hearthline.protocol import parameters

_MIN_REMAINING_FRACTION = 0.1
"""A prefill that has overrun its prediction still counts with this fraction of it."""
_INITIAL_CANCEL_TOKENS = 256
"""Half of the batch size with which the node starts its engines."""
_CALL_LATENCY_S = 0.2
"""Bounds the time that a call needs to reach the engine on a busy machine."""
_SAME_READ_S = 0.001
"""Outputs that are closer came in one read, and may all have preceded the running prefill."""
_FURTHER_LONG_SAFETY_FACTOR = 3.0
"""Replaces `SAFETY_FACTOR` for a long job on a GPU that already has one."""
_MOVE_DELAY_FACTOR = 2.0
_MOVE_DELAY_MARGIN_S = 1.0
"""Together they limit a moved job's delay, below that at which its router would replace it."""
_MAX_PACING_DEBT_S = 0.5
"""The limit on a stream's pacing debt.

Without it, a stream that is slow for another reason would block every prefill.
"""


class PrefillScheduler:
    """Orders one GPU's prefills by their due times, and predicts each first token."""

    def __init__(self, config: EngineConfig, can_cancel_prefill: Callable[[], bool]) -> None:
        self.prefill_model = PrefillModel(config)
        self.decode_model = DecodeModel(config)
        self.slow_tenants = SlowTenants()
        self.queue: list[Job] = []
        self.streams: list[Job] = []
        self.running: Job | None = None
        """The job of `queue` that the engine is computing."""
        self.keeps_cancelled_work: bool | None = None
        """Whether the engine caches the finished part of a cancelled prefill, once observed."""
        self.finished_prefill_s = 0.0
        """The total duration of the prefill calls that have ended."""
        self._can_cancel_prefill = can_cancel_prefill
        self._started_at = 0.0
        self._clock = Timestamp(0.0)
        self._initial_cancel_s = self._cancel_s = (
            _INITIAL_CANCEL_TOKENS / config.prefill_tokens_per_s
        )
        """The mean time that the engine needs to drop a cancelled prefill."""
        self._interleaved_token_s = math.inf
        """A stream's time per token during a prefill, if the engine prefills in chunks."""
        self._interleaved_job: Job | None = None
        """The first stream with two reads during the running prefill. A third is the proof."""

    def expire_slowdowns(self, now: float) -> None:
        """Forget old slowdowns, unless jobs are queued, which keep their admission's estimates."""
        if self.queue:
            return
        self.decode_model.expire_slowdown(now)
        # Time in prefills does not count, because a busy GPU is not repelling requests.
        self.slow_tenants.remove_expired(now - self.finished_prefill_s)
        if self.prefill_model.expire_slowdown(now - self.finished_prefill_s):
            self._cancel_s = min(self._cancel_s, self._initial_cancel_s)

    def predict_prefill_s(self, job: Job, done_tokens: int) -> float:
        model, has_streams = self.prefill_model, bool(self.streams)
        features = model.build_features(job.prompt_tokens, done_tokens, has_streams)
        prefill_s = model.predict_s(features)
        if self.slow_tenants.is_exempt(job.tenant_key) and model.is_slow(features, prefill_s):
            return model.predict_baseline_s(features)
        return prefill_s

    def predict_backlog_s(self, now: float, *, includes_holds: bool) -> float:
        """Return the compute time that the interactive prefills still need."""
        backlog_s = 0.0
        for job in self.queue:
            if not job.is_flex and (includes_holds or job.is_granted):
                backlog_s += self._predict_remaining_s(job, now)
        return backlog_s

    def admit_job(self, job: Job, now: float, *, requires_target: bool = False) -> float | None:
        """Queue `job` at its first feasible due time, and return the time to its first token."""
        self._detect_cache_miss(now)
        job.due_at = min(job.target_at, job.deadline_at)
        wait_s = self._try_insert(job, parameters.SAFETY_FACTOR, now)
        if wait_s is not None or requires_target or job.due_at == job.deadline_at:
            return wait_s
        job.due_at = job.deadline_at
        has_long_job = any(map(Job.is_long, self.queue))
        factor = _FURTHER_LONG_SAFETY_FACTOR if has_long_job else parameters.SAFETY_FACTOR
        wait_s = self._try_insert(job, factor, now)
        if wait_s is not None and job.is_moved:
            # Its deadline grows with each search, and new work would overtake it until then.
            earlier_times = [each.due_at for each in self.queue[: self.queue.index(job)]]
            due_at = now + _MOVE_DELAY_FACTOR * wait_s + _MOVE_DELAY_MARGIN_S
            job.due_at = min(job.due_at, max([due_at, *earlier_times]))
        return wait_s

    def predict_granted_s(self, job: Job, now: float) -> float:
        """Return the time to the first token of a queued job, if no other hold is granted."""
        jobs = [other for other in self.queue if other.is_granted or other is job]
        return self._predict_waits_s(jobs, now)[job]

    def select_job(self, now: float, *, allows_flex: bool) -> tuple[Job | None, float]:
        """Return the job that must run next, and when it may start or must be checked again."""
        check_at = self._detect_cache_miss(now)
        jobs = self._order_jobs([job for job in self.queue if job.is_granted], now)
        if not jobs:
            return None, math.inf
        job = jobs[0]
        if job is self.running:
            return job, check_at if len(jobs) > 1 else math.inf
        if job.is_flex:
            return (job, now) if allows_flex else (None, math.inf)
        credit_s, credit_rate = self._measure_credit(now)
        # A long prefill is not interrupted for pacing, so its delay must cover its error.
        factor = parameters.SAFETY_FACTOR if job.is_long() else 1.0
        delay_s = (job.prefill_s * self._get_stall_fraction(factor) - credit_s) / credit_rate
        job.start_by, backlog_s = min(job.start_by, now + max(0.0, delay_s)), 0.0
        for other in jobs:
            if not other.call_count:
                job.start_by = min(job.start_by, other.start_deadline_at - backlog_s)
            backlog_s += parameters.SAFETY_FACTOR * other.prefill_s
            job.start_by = min(job.start_by, other.due_at - backlog_s)
            if other is not job:
                other.start_by = math.inf
        return job, job.start_by

    def start_prefill(self, job: Job, now: float) -> None:
        self.read_clock(now)
        job.prefill_s = self.predict_prefill_s(job, job.done_tokens)
        job.call_count, job.has_streams = job.call_count + 1, bool(self.streams)
        self.running, self._started_at = job, now

    def suspend_prefill(self, job: Job, now: float) -> None:
        """Record the cancel of the running job's call. The job stays queued."""
        computed_tokens = self._estimate_position(job, now) - job.done_tokens
        job.cancelled_tokens = max(job.cancelled_tokens, computed_tokens)
        job.done_tokens, job.start_by = self._estimate_kept_tokens(job, now), math.inf
        job.prefill_s = self.predict_prefill_s(job, job.done_tokens)
        self._end_prefill(now)

    def end_overdue_prefill(self, job: Job, now: float) -> bool:
        """Let the next job start if `job`, which the engine is computing, is long overdue.

        Its prefill has then probably ended, and the engine buffers its output, such as a tool call.
        """
        overdue_at = self._started_at + _CALL_LATENCY_S + parameters.SAFETY_FACTOR * job.prefill_s
        is_blocking = job is self.running and sum(other.is_granted for other in self.queue) > 1
        if not is_blocking or now < overdue_at:
            return False
        job.is_distorted = True
        self.remove_job(job, now)
        return True

    def estimate_buffered_tokens(self, job: Job, started_at: float, now: float) -> int:
        """Return the tokens of the time after the latest expected end of the call's prefill."""
        decode_s = now - started_at - _CALL_LATENCY_S - parameters.SAFETY_FACTOR * job.prefill_s
        return max(0, int(decode_s / self.decode_model.predict_step_s(len(self.streams) + 1)))

    def learn_cancel_time(self, duration_s: float) -> None:
        self._cancel_s += parameters.LEARNING_RATE * (duration_s - self._cancel_s)

    def record_output(self, job: Job, token_count: int, now: float) -> None:
        timestamp, previous, running = self.read_clock(now), job.last_output, self.running
        job.token_count, job.last_output = job.token_count + token_count, timestamp
        if previous is None:
            job.first_output, job.measured_s = timestamp, now - self._started_at
            self.remove_job(job, now)
            self.streams.append(job)
        elif (
            running
            and self._started_at + _CALL_LATENCY_S < previous.at < now
            and 4 * running.done_tokens < running.prompt_tokens  # A restore pauses no stream.
        ):
            token_s = (now - previous.at) / max(1, token_count)
            if self._interleaved_token_s == math.inf:
                if now - previous.at < _SAME_READ_S:
                    return
                if self._interleaved_job is not job:
                    self._interleaved_job = self._interleaved_job or job
                    return
                self._interleaved_token_s = max(token_s, self._cancel_s)
            change_s = parameters.LEARNING_RATE * (token_s - self._interleaved_token_s)
            self._interleaved_token_s += change_s

    def remove_job(self, job: Job, now: float) -> None:
        if job is self.running:
            self._check_exemption(job, now)
            self._end_prefill(now)
        if job in self.queue:
            self.queue.remove(job)
        elif job in self.streams:
            self.read_clock(now)
            self.streams.remove(job)

    def read_clock(self, now: float) -> Timestamp:
        clock = self._clock
        decode_s = 0.0 if self.running else now - clock.at
        stream_s = clock.stream_s + decode_s * len(self.streams)
        self._clock = Timestamp(now, clock.decode_s + decode_s, stream_s)
        return self._clock

    def _check_exemption(self, job: Job, now: float) -> None:
        """Apply a known slowdown to the tenant of a prefill that is slow even without a cache hit.

        The sample for the model comes only with the request's usage, and never after a cancel.
        """
        if self.slow_tenants.is_exempt(job.tenant_key) and not job.is_distorted:
            features = self.prefill_model.build_features(job.prompt_tokens, 0, job.has_streams)
            if self.prefill_model.is_slow(features, now - self._started_at - PREFILL_JITTER_S):
                decode_time = self._started_at - self.finished_prefill_s
                self.slow_tenants.add_tenant(job.tenant_key, decode_time)

    def _end_prefill(self, now: float) -> None:
        self.read_clock(now)
        self.running = self._interleaved_job = None
        self.finished_prefill_s += now - self._started_at

    def _try_insert(self, job: Job, factor: float, now: float) -> float | None:
        if now + job.prefill_s > job.due_at:
            return None
        index = sum(other.due_at <= job.due_at for other in self.queue)
        jobs = [*self.queue[:index], job, *self.queue[index:]]
        waits_s = self._predict_waits_s(jobs, now)
        if now + waits_s[job] > job.due_at or now + factor * waits_s[job] > job.deadline_at:
            return None
        for other in self.queue[index:]:
            if waits_s[other] > waits_s[job] and now + factor * waits_s[other] > other.due_at:
                return None
        self.queue = jobs
        return waits_s[job]

    def _order_jobs(self, jobs: list[Job], now: float) -> list[Job]:
        """Move the running job to the front, unless cancelling it would let the first overtake."""
        running = self.running
        if running is None or jobs[0] is running:
            return jobs
        is_preemptible = running.is_long() or (running.is_flex and not jobs[0].is_flex)
        is_nearly_done = self._predict_remaining_s(running, now) <= 2 * self._cancel_s
        if is_preemptible and not is_nearly_done and self._can_cancel_prefill():
            return jobs
        return [running, *(job for job in jobs if job is not running)]

    def _predict_waits_s(self, jobs: list[Job], now: float) -> dict[Job, float]:
        """Return the time to each job's first token, with cancels and pacing."""
        jobs, running = self._order_jobs(jobs, now), self.running
        wait_s = self._cancel_s if running and jobs[0] is not running else 0.0
        credit_s, credit_rate = self._measure_credit(now)
        stall_fraction, waits_s, has_new_stream = self._get_stall_fraction(), {}, False
        for job in jobs:
            if job is running and job is jobs[0]:
                prefill_s = self._predict_remaining_s(job, now)
                credit_s = max(credit_s - prefill_s * stall_fraction, -_MAX_PACING_DEBT_S)
            else:
                prefill_s = job.prefill_s
                if job is running:
                    prefill_s = self.predict_prefill_s(job, self._estimate_kept_tokens(job, now))
                # A short prefill leaves a new stream in debt, which later prefills then repay.
                if has_new_stream and job.is_long():
                    credit_s = min(credit_s, parameters.INITIAL_PACING_CREDIT_S)
                credit_s -= prefill_s * stall_fraction
                if credit_s < 0:
                    wait_s, credit_s = wait_s - credit_s / credit_rate, 0.0
            waits_s[job] = wait_s = wait_s + prefill_s
            has_new_stream |= not job.is_flex
        return waits_s

    def _measure_credit(self, now: float) -> tuple[float, float]:
        """Return the pause that every interactive stream can afford, and its growth per second."""
        if not self.streams and not self.queue:
            return math.inf, 1.0
        step_s = self.decode_model.predict_step_s(max(1, len(self.streams)))
        # A GPU that decodes too slowly for PACED_TOKEN_S gives prefills half of its time.
        token_s = max(parameters.PACED_TOKEN_S, 2 * step_s)
        credit_s, decode_s = math.inf, self.read_clock(now).decode_s
        for job in self.streams:
            if job.first_output and job.last_output and not job.is_flex:
                # Output is read in batches, so the latest tokens are estimated.
                step_count = job.token_count - 1 + (decode_s - job.last_output.decode_s) / step_s
                credit_s = min(credit_s, token_s * step_count - (now - job.first_output.at))
        credit_s += parameters.INITIAL_PACING_CREDIT_S
        return max(credit_s, -_MAX_PACING_DEBT_S), token_s / step_s - 1

    def _get_stall_fraction(self, factor: float = 1.0) -> float:
        """Return the pacing credit that one second of prefill costs a stream."""
        return max(0.0, factor - parameters.PACED_TOKEN_S / (factor * self._interleaved_token_s))

    def _predict_remaining_s(self, job: Job, now: float) -> float:
        if job is not self.running:
            return job.prefill_s
        remaining_s = self._started_at + job.prefill_s - now
        return max(remaining_s, _MIN_REMAINING_FRACTION * job.prefill_s)

    def _estimate_kept_tokens(self, job: Job, now: float) -> int:
        """Return the tokens that the running job would find cached after a cancel at `now`."""
        is_kept = self.keeps_cancelled_work
        if self._interleaved_token_s < math.inf if is_kept is None else is_kept:
            return self._estimate_position(job, now)
        return job.done_tokens

    def _estimate_position(self, job: Job, now: float) -> int:
        remaining_fraction = self._predict_remaining_s(job, now) / job.prefill_s
        return job.prompt_tokens - round(remaining_fraction * (job.prompt_tokens - job.done_tokens))

    def _detect_cache_miss(self, now: float) -> float:
        """Make a running job long if an expected hit takes twice its time. Return when to check."""
        job = self.running
        if job is None or not job.done_tokens:
            return math.inf
        check_at = self._started_at + 2 * job.prefill_s + _CALL_LATENCY_S
        if now < check_at:
            return check_at
        job.done_tokens, job.due_at = 0, job.deadline_at
        job.prefill_s = self.predict_prefill_s(job, 0)
        self.queue.sort(key=lambda other: other.due_at)
        return math.inf
