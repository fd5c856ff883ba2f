"""One GPU: its jobs, what it has learned from them, and whether it may be given more."""

import math

from hearthline.node.config import EngineConfig
from hearthline.node.interfaces import ChargedCalls
from hearthline.node.scheduling.cache_model import CacheModel
from hearthline.node.scheduling.jobs import Job
from hearthline.node.scheduling.prediction import PrefillModel
from hearthline.node.scheduling.scheduler import PrefillScheduler
from hearthline.node.scheduling.slow_tenants import PREFILL_JITTER_S
from hearthline.protocol import parameters
from hearthline.protocol.messages import MAX_COUNT, BaselineRate, GpuAnomalies, GpuState, SlotLimit

_MAX_FAILED_REQUESTS = 3
_SUSPENSION_S = 2.0
_MAX_RECOVERY_AGE_S = 3600.0
_UNHEALTHY_STALL_TIMEOUT_S = 2.0
_PREFILL_STALL_FACTOR = 4.0
_MIN_CALIBRATION_TOKENS = 256
_MIN_DECODE_SAMPLE_TOKENS = 16
_MIN_ANSWER_TOKENS = 2048
"""The KV cache that an answer reserves, until twice its length exceeds this."""
_MAX_SIZE_ERROR_RATIO = 2.0
"""A prompt whose true size is further from its estimate says nothing about other prompts."""
_MIN_KEPT_SAMPLE_TOKENS = 2048
"""Less cancelled work may all lie in one unfinished chunk."""
_ISOLATION_HANDOVER_S = 10.0
"""`is_isolating` outlasts its job, or routers would isolate the next two on different homes."""


class Gpu:
    """One GPU's jobs, health and learned rates, as its agent knows them."""

    def __init__(self, index: int, config: EngineConfig, calls: ChargedCalls) -> None:
        self.index = index
        self.config = config
        self.calls = calls
        self.scheduler = PrefillScheduler(config, calls.can_cancel_prefill)
        self.cache = CacheModel(config.context_tokens)
        self.jobs: list[Job] = []
        """The granted jobs that wait for a call or have one."""
        self.is_healthy = False
        self.started_count = self.completed_count = 0
        self._stall_model = PrefillModel(config)
        """Gets the samples of the scheduler's model, but its slowdowns never expire."""
        self._stall_factor = parameters.MAX_PREFILL_STALL_FACTOR
        """High until a prefill is on time, and after a stall: the engine may only be slow."""
        self._stalled_tokens = _MIN_CALIBRATION_TOKENS
        """The prompt of the latest stalled prefill. One of half its size can lower the factor."""
        self._failed_request_ids: set[str] = set()
        self._suspended_until = 0.0
        self._has_crashed = False
        """Whether the engine has crashed since the latest completion."""
        self._recovered_at = self._isolated_at = -math.inf
        self._inflow_tokens_per_s = self._mean_used_slots = self._averaged_at = 0.0
        self._averaged_used_slots = 0
        self._share_s = self._share_at = 0.0

    def advance_share_clock(self, now: float) -> float:
        """Return the integral of 1 / `len(jobs)` over time. Call this before `jobs` changes."""
        if self.jobs:
            self._share_s += (now - self._share_at) / len(self.jobs)
        self._share_at = now
        return self._share_s

    def count_slots(self) -> tuple[int, int]:
        """Return the slots of interactive work, orphaned calls included, and those of flex work."""
        slot_count, flex_count = self.calls.charged_count, 0
        for job in self.jobs:
            slot_count += not job.has_call
            flex_count += job.is_flex
        return slot_count - flex_count, flex_count

    def has_memory(self, jobs: list[Job], *, keeps_slot: bool = False) -> bool:
        """Return whether the KV cache holds all `jobs` at once, with space for their answers.

        With `keeps_slot`, one slot's part of it must remain, unless `jobs` take every slot.
        """
        cache_tokens = self.config.kv_cache_tokens or self.calls.get_kv_cache_tokens()
        if not cache_tokens or len(jobs) <= 1:
            return True
        context_tokens, total_tokens = self.config.context_tokens, 0
        for job in jobs:
            answer_tokens = max(_MIN_ANSWER_TOKENS, 2 * job.token_count)
            # A flex job's size is unknown until its grant.
            total_tokens += min(
                (job.prompt_tokens or context_tokens) + answer_tokens, context_tokens
            )
        if keeps_slot and len(jobs) < self.config.slots:
            total_tokens += cache_tokens // self.config.slots
        return total_tokens <= cache_tokens

    def is_available(self, now: float) -> bool:
        is_suspended = now < self._suspended_until or self.calls.has_overdue_call(now)
        return self.is_healthy and not is_suspended

    def count_abandoned_slots(self, now: float) -> int:
        return self.calls.count_abandoned_slots(self.config, now)

    def is_ending_cancelled_prefill(self, now: float) -> bool:
        """Return whether a prefill that the engine cannot interrupt explains an overdue call."""
        excess_s = self.calls.get_cancel_age_s(now) - self.config.stall_timeout_s
        return now >= self._suspended_until and any(
            excess_s < _PREFILL_STALL_FACTOR * self.scheduler.predict_prefill_s(job, 0)
            for job in self.jobs
            if job.has_call and not job.first_output and job is not self.scheduler.running
        )

    def update_averages(self, used_slots: int, now: float) -> None:
        """Advance the moving averages to `now`, from which on `used_slots` are in use."""
        decay = math.exp((self._averaged_at - now) / parameters.LOAD_TIME_CONSTANT_S)
        self._mean_used_slots += (1 - decay) * (self._averaged_used_slots - self._mean_used_slots)
        self._inflow_tokens_per_s *= decay
        self._averaged_at, self._averaged_used_slots = now, used_slots

    def build_state(self, allowed_slots: int, slot_limit: SlotLimit, now: float) -> GpuState:
        scheduler, (used_slots, flex_slots) = self.scheduler, self.count_slots()
        self.update_averages(used_slots, now)
        scheduler.expire_slowdowns(now)
        cache_tokens = self.cache.size_tokens
        return GpuState(
            used_slots,
            allowed_slots,
            convert_to_ms(scheduler.predict_backlog_s(now, includes_holds=False)),
            scheduler.prefill_model.tokens_per_s,
            scheduler.decode_model.tokens_per_s,
            mean_used_slots=min(self._mean_used_slots, self.config.slots),
            inflow_tokens_per_s=min(int(self._inflow_tokens_per_s), MAX_COUNT),
            prefill_slowdown=scheduler.prefill_model.slowdown,
            decode_slowdown=scheduler.decode_model.slowdown,
            flex_slots=flex_slots,
            cache_tokens=int(cache_tokens) if cache_tokens < MAX_COUNT else 0,
            slot_limit=slot_limit,
            anomalies=self._describe_anomalies(now),
            stream_slowdown=scheduler.prefill_model.stream_slowdown,
        )

    def _describe_anomalies(self, now: float) -> GpuAnomalies | None:
        scheduler = self.scheduler
        slow_keys, line = scheduler.slow_tenants.list_keys(), scheduler.prefill_model.baseline_line
        baseline = BaselineRate(slow_keys, *line) if slow_keys and line else None
        if any(job.crashes and job.crashes.count > 1 and not job.is_flex for job in self.jobs):
            self._isolated_at = now
        is_isolating = now < self._isolated_at + _ISOLATION_HANDOVER_S
        if (recovery_age_s := now - self._recovered_at) < _MAX_RECOVERY_AGE_S:
            return GpuAnomalies(baseline, is_isolating, convert_to_ms(max(0.0, recovery_age_s)))
        return GpuAnomalies(baseline, is_isolating) if baseline or is_isolating else None

    def estimate_job(self, job: Job) -> None:
        """Set the cached tokens and the prefill time that `job` would have now."""
        job.match = self.cache.find_match(job.prompt_tokens, job.prefixes)
        job.done_tokens = job.match.cached_tokens
        job.prefill_s = self.scheduler.predict_prefill_s(job, job.done_tokens)

    def follow_long_prefill(self, job: Job) -> None:
        """Let the estimated `job` run after a granted long prefill of its prefix, and reuse that.

        Each GPU would otherwise compute the prefix again, for every request that arrives meanwhile.
        """
        for other in self.scheduler.queue:
            if not (other.is_granted and other.is_long() and other.due_at <= job.deadline_at):
                continue
            shared = (prefix.token_count for prefix in job.prefixes if prefix in other.prefixes)
            shared_tokens = min(max(shared, default=0), job.prompt_tokens)
            saves_half = 2 * shared_tokens > job.prompt_tokens + job.done_tokens
            if saves_half and not self.calls.has_slot_caches():
                job.done_tokens, job.target_at = shared_tokens, job.deadline_at
                job.prefill_s = self.scheduler.predict_prefill_s(job, shared_tokens)

    def record_output(self, job: Job, token_count: int, now: float) -> None:
        new_tokens = token_count
        if job.first_output is None:
            new_tokens += job.prompt_tokens - job.match.cached_tokens
            self.cache.add_prefixes(job.prefixes)
        self._inflow_tokens_per_s += new_tokens / parameters.LOAD_TIME_CONSTANT_S
        self.scheduler.record_output(job, token_count, now)

    def learn_prefill(self, job: Job, prompt_tokens: int, cached_share: float | None) -> None:
        """Learn from a finished job. The other arguments are from the engine's usage."""
        cached_tokens = job.match.cached_tokens
        if cached_share is not None:
            cached_tokens = round(cached_share * job.prompt_tokens)
        if job.call_count > 1:
            # These cached tokens include the job's own cancelled work.
            if cached_share is not None and job.cancelled_tokens >= _MIN_KEPT_SAMPLE_TOKENS:
                kept_tokens = cached_tokens - job.match.cached_tokens
                self.scheduler.keeps_cancelled_work = 4 * kept_tokens >= job.cancelled_tokens
            return
        if cached_share is not None:
            self.cache.learn_reuse(job.match, cached_tokens)
        smaller_tokens, larger_tokens = sorted((prompt_tokens, job.prompt_tokens))
        if not job.is_distorted and larger_tokens <= _MAX_SIZE_ERROR_RATIO * smaller_tokens:
            model = self.scheduler.prefill_model
            features = model.build_features(job.prompt_tokens, cached_tokens, job.has_streams)
            if job.last_output and model.is_slow(features, job.measured_s - PREFILL_JITTER_S):
                decode_time = self.get_decode_time(job.last_output.at)
                self.scheduler.slow_tenants.add_tenant(job.tenant_key, decode_time)
            model.add_sample(features, job.measured_s)
            self._stall_model.add_sample(features, job.measured_s)
            is_comparable = 2 * (job.prompt_tokens - cached_tokens) >= self._stalled_tokens
            if is_comparable and job.measured_s <= 2 * self._stall_model.predict_s(features):
                self._stall_factor = _PREFILL_STALL_FACTOR

    def record_stall(self, job: Job) -> None:
        if self.is_healthy and job is self.scheduler.running:
            self._stall_factor = min(4 * self._stall_factor, parameters.MAX_PREFILL_STALL_FACTOR)
            self._stalled_tokens = job.prompt_tokens

    def learn_decode(self, job: Job, completion_tokens: int) -> None:
        first, last = job.first_output, job.last_output
        if first and last and job.token_count >= _MIN_DECODE_SAMPLE_TOKENS:
            decode_s = last.decode_s - first.decode_s
            # The steps between a prefill's chunks are not in `decode_s`, so they must be few.
            if 2 * decode_s > last.at - first.at:
                step_count = max(completion_tokens, job.token_count) - 1
                stream_count = (last.stream_s - first.stream_s) / decode_s
                self.scheduler.decode_model.learn_step(stream_count, decode_s / step_count)

    def record_success(self, now: float) -> None:
        self._failed_request_ids.clear()
        if self._has_crashed:
            self._has_crashed, self._recovered_at = False, now

    def record_crash(self) -> None:
        self._has_crashed = True

    def record_failure(self, request_id: str, now: float) -> None:
        """Suspend an engine that passes its health check but fails request after request.

        Only distinct requests count, so the attempts of one bad request suspend nothing.
        """
        self._failed_request_ids.add(request_id)
        if len(self._failed_request_ids) >= _MAX_FAILED_REQUESTS:
            self._failed_request_ids.clear()
            self._suspended_until = now + _SUSPENSION_S
            self.calls.record_repeated_failure(now)

    def get_decode_time(self, now: float) -> float:
        """Return a clock that leaves out finished prefills, which pause every other call."""
        return now - self.scheduler.finished_prefill_s

    def is_stalled(self, last_output_decode_time: float, now: float) -> bool:
        """Return whether a call's silence is longer than the GPU's prefills explain."""
        timeout_s = self.config.stall_timeout_s if self.is_healthy else _UNHEALTHY_STALL_TIMEOUT_S
        if running := self.scheduler.running:
            model, has_streams = self._stall_model, bool(self.scheduler.streams)
            learned_s = model.predict_s(model.build_features(running.prompt_tokens, 0, has_streams))
            prefill_s = max(learned_s, self.scheduler.predict_prefill_s(running, 0))
            factor = self._stall_factor if self.is_healthy else _PREFILL_STALL_FACTOR
            timeout_s += factor * prefill_s
        return self.get_decode_time(now) - last_output_decode_time > timeout_s


def convert_to_ms(duration_s: float) -> int:
    return min(int(duration_s * 1000), MAX_COUNT)
