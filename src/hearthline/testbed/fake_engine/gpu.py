"""The timing model of one GPU, without I/O. The fake engine and the simulator both use it.

- A run waits for a slot, then for its cached tokens, then for its prefill, and then decodes.
- Prefills run one at a time, in chunks that pause decoding. The last chunk yields the first token.
- A decode step yields one token for every decoding run. One step runs between two chunks.

With k as `prefill_slowdown_per_1k_tokens`, a prompt of p tokens, c of them cached, takes
(p - c) / rate * (1 + k * ((p + c) / 1000 - 1)). With s as `decode_slowdown_per_stream` and d as
`decode_slowdown_per_1k_context_tokens`, a step of n streams that hold C tokens takes
(1 + s * (n - 1) + d * (C - 1300 * n) / 1000) / rate. A run first waits
`cache_restore_s_per_1k_tokens` for its cached tokens. With `keeps_slot_prompts`, a slot's last
prompt serves a request that shares half of it.

`advance_to` costs the same for any number of decode steps, and its result does not depend on how
often it is called. Every other method acts at the time of the last `advance_to`.
"""

import math
import random
from collections import deque
from dataclasses import dataclass

from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.prefix_cache import IdleSlots, PrefixCache, Prompt

_NOMINAL_CONTEXT_TOKENS = 1300
"""The context of each stream at which `decode_slowdown_per_stream` was measured."""
_MIN_RELATIVE_STEP = 0.1
"""Keeps a step's duration positive for hundreds of streams with short contexts."""
_TIME_TOLERANCE_S = 1e-8


@dataclass(slots=True, eq=False)
class Run:
    """One generation. The GPU updates the fields that have defaults."""

    prompt: Prompt
    output_tokens: int
    has_slot: bool = False
    """Set when the run leaves the queue, and never cleared."""
    is_cancelled: bool = False
    cached_tokens: int = 0
    prefilled_tokens: int = 0
    """`cached_tokens` plus the tokens of the finished chunks."""
    token_count: int = 0
    prefill_s: float = 0.0
    decode_s: float = 0.0
    """The run's part of the decode steps, which the decoding runs share equally."""


@dataclass(slots=True)
class _Steps:
    """The decode steps of one set of runs. Each takes `growth_s` longer than the one before."""

    origin_s: float
    """When the first step would have started, had no chunk paused it."""
    first_step_s: float
    growth_s: float
    total_count: int
    done_count: int = 0

    def get_end_time(self, step_count: int) -> float:
        mean_step_s = self.first_step_s + self.growth_s * (step_count - 1) / 2
        return self.origin_s + step_count * mean_step_s

    def count_steps(self, now_s: float) -> int:
        """Invert `get_end_time`. Rounding must not lose the step that ends at exactly `now_s`."""
        elapsed_s = max(0.0, now_s - self.origin_s) + _TIME_TOLERANCE_S
        linear_s = self.first_step_s - self.growth_s / 2
        root_s = math.sqrt(linear_s**2 + 2 * self.growth_s * elapsed_s)
        return int(2 * elapsed_s / (linear_s + root_s))


def compute_prefill_work(end_tokens: int, start_tokens: int, slowdown_per_1k: float) -> float:
    """Return the prefill's duration times the rate. A token costs more the deeper it lies."""
    slowdown = 1 + slowdown_per_1k * ((end_tokens + start_tokens) / 1000 - 1)
    return (end_tokens - start_tokens) * slowdown


class Gpu:
    """Computes when each run's prefill and tokens finish, given the runs that share the GPU."""

    def __init__(self, config: FakeEngineConfig, now_s: float) -> None:
        self._config = config
        self._rng = random.Random(config.seed)
        self._cache = PrefixCache(config.cache_tokens)
        has_slot_prompts = config.keeps_slot_prompts or config.cache_save_s_per_1k_tokens
        self._idle_slots = IdleSlots() if has_slot_prompts else None
        self._slot_limit = config.slots
        self._now_s = now_s
        self._speed = config.speed_factor
        self._queued: deque[Run] = deque()
        self._restore_ends_s: dict[Run, float] = {}
        self._prefilling: deque[Run] = deque()  # All hold slots. Only the first computes.
        self._decoding: list[Run] = []
        self._chunk_end_tokens = 0  # 0 unless a chunk is computing.
        self._steps: _Steps | None = None  # None unless a decode step is computing.
        self._step_progress = 0.0  # The completed share of the current decode step.
        self._is_step_due = False  # A decode step must end before the next chunk starts.
        self._compute_end_s = self._next_change_s = math.inf

    def submit_run(self, run: Run) -> None:
        self._queued.append(run)
        self._reschedule()

    def cancel_run(self, run: Run) -> bool:
        """Return whether `run` has stopped. If not, `advance_to` returns it at its chunk's end."""
        run.is_cancelled = True
        if self._config.prefill_chunk_tokens and self._is_computing_chunk(run):
            return False
        self.abort_run(run)
        return True

    def abort_run(self, run: Run) -> None:
        """Stop an unfinished run at once and free its slot. Its finished chunks stay cached."""
        if self._is_computing_chunk(run):
            self._chunk_end_tokens = 0
        if not run.has_slot:
            self._queued.remove(run)
        elif run.token_count:
            self._decoding.remove(run)
        elif self._restore_ends_s.pop(run, None) is None:
            self._prefilling.remove(run)
        self._release_slot(run)
        self._reschedule()

    def set_slot_limit(self, slot_limit: int) -> None:
        """Admit runs to at most `slot_limit` slots. Runs that hold a slot keep it."""
        self._slot_limit = slot_limit
        self._reschedule()

    def get_next_token_time(self) -> float:
        """Return the earlier of the next token of any run and `get_next_change_time`."""
        if steps := self._steps:
            return min(steps.get_end_time(steps.done_count + 1), self._next_change_s)
        return self._next_change_s

    def get_next_change_time(self) -> float:
        """Return a time before which no run gets its first token or ends, or infinity."""
        return self._next_change_s

    def advance_to(self, now_s: float) -> list[Run]:
        """Compute until `now_s` and return the runs that finished or were cancelled, in order."""
        ended: list[Run] = []
        while self._next_change_s <= now_s:
            self._compute_until(self._next_change_s)
            if self._next_change_s < self._compute_end_s:
                run = min(self._restore_ends_s, key=self._restore_ends_s.__getitem__)
                del self._restore_ends_s[run]
                self._prefilling.append(run)
            else:
                ended += self._end_computation()
            self._reschedule()
        self._compute_until(now_s)
        return ended

    def _is_computing_chunk(self, run: Run) -> bool:
        return bool(self._chunk_end_tokens) and run is self._prefilling[0]

    def _compute_until(self, now_s: float) -> None:
        """Advance to `now_s`, which is at most `_next_change_s`, without ending a computation."""
        elapsed_s, self._now_s = now_s - self._now_s, now_s
        if self._chunk_end_tokens:
            self._prefilling[0].prefill_s += elapsed_s
        elif steps := self._steps:
            done_count = max(steps.done_count, min(steps.count_steps(now_s), steps.total_count - 1))
            for run in self._decoding:
                run.token_count += done_count - steps.done_count
                run.decode_s += elapsed_s / len(self._decoding)
            steps.done_count = done_count
            step_s = steps.first_step_s + steps.growth_s * done_count
            self._step_progress = (now_s - steps.get_end_time(done_count)) / step_s

    def _end_computation(self) -> list[Run]:
        """End the chunk or the last of the decode steps. Return the runs that end with it."""
        ended = []
        if self._chunk_end_tokens:
            run = self._prefilling[0]
            run.prefilled_tokens, self._chunk_end_tokens = self._chunk_end_tokens, 0
            self._is_step_due = bool(self._config.prefill_chunk_tokens)
            if run.is_cancelled:
                ended.append(self._prefilling.popleft())
            elif run.prefilled_tokens == run.prompt.token_count:
                self._cache.insert_prompt(run.prompt)
                run.token_count = 1
                self._decoding.append(self._prefilling.popleft())
        else:
            self._step_progress, self._is_step_due = 0.0, False
            for run in self._decoding:
                run.token_count += 1
        ended += (run for run in self._decoding if run.token_count >= run.output_tokens)
        self._decoding = [run for run in self._decoding if run.token_count < run.output_tokens]
        for run in ended:
            self._release_slot(run)
        return ended

    def _release_slot(self, run: Run) -> None:
        if run.prefilled_tokens <= run.cached_tokens:
            return
        prefix = run.prompt.truncate(run.prefilled_tokens)
        if not run.token_count:
            self._cache.insert_prompt(prefix)
        if self._idle_slots is not None:
            self._idle_slots.release_slot(prefix, run.token_count)

    def _reschedule(self) -> None:
        """Fill the free slots and compute the next change. Follows every change to the runs."""
        holders = self._restore_ends_s, self._prefilling, self._decoding
        while self._queued and sum(map(len, holders)) < self._slot_limit:
            self._admit_run(self._queued.popleft())
        if not self._decoding:
            self._step_progress, self._is_step_due = 0.0, False
        self._steps = None
        if self._prefilling and not self._is_step_due:
            if not self._chunk_end_tokens:
                self._begin_chunk(self._prefilling[0])
        elif self._decoding:
            self._begin_steps()
        else:
            self._compute_end_s = math.inf
        self._next_change_s = min([self._compute_end_s, *self._restore_ends_s.values()])

    def _admit_run(self, run: Run) -> None:
        run.has_slot = True
        restore_s_per_token = self._config.cache_restore_s_per_1k_tokens / 1000
        if restore_s_per_token and self._idle_slots is None:
            run.cached_tokens = self._cache.get_cached_tokens(run.prompt)
        if run.cached_tokens:
            self._restore_ends_s[run] = self._now_s + run.cached_tokens * restore_s_per_token
        else:
            self._prefilling.append(run)

    def _begin_steps(self) -> None:
        config, runs = self._config, self._decoding
        per_token = config.decode_slowdown_per_1k_context_tokens / 1000
        context_tokens = sum(run.prompt.token_count + run.token_count for run in runs)
        relative_step = 1 + config.decode_slowdown_per_stream * (len(runs) - 1)
        relative_step += per_token * (context_tokens - _NOMINAL_CONTEXT_TOKENS * len(runs))
        rate = config.decode_tokens_per_s * self._speed
        step_s = max(_MIN_RELATIVE_STEP, relative_step) / rate
        step_count = 1 if self._is_step_due else min(r.output_tokens - r.token_count for r in runs)
        origin_s = self._now_s - self._step_progress * step_s
        self._steps = _Steps(origin_s, step_s, per_token * len(runs) / rate, step_count)
        self._compute_end_s = max(self._now_s, self._steps.get_end_time(step_count))

    def _begin_chunk(self, run: Run) -> None:
        config, copy_s = self._config, 0.0
        if not run.prefilled_tokens:
            variation = config.speed_variation * self._rng.uniform(-1, 1)
            self._speed = config.speed_factor * (1 + variation)
            copy_s = self._load_prefix(run)
        start_tokens, end_tokens = run.prefilled_tokens, run.prompt.token_count
        end_tokens = min(end_tokens, start_tokens + (config.prefill_chunk_tokens or end_tokens))
        work = compute_prefill_work(end_tokens, start_tokens, config.prefill_slowdown_per_1k_tokens)
        self._chunk_end_tokens = end_tokens
        self._compute_end_s = (
            self._now_s + copy_s + work / config.prefill_tokens_per_s / self._speed
        )

    def _load_prefix(self, run: Run) -> float:
        """Set `run.cached_tokens`. Return the time for which cache copies pause the GPU."""
        config, copy_s = self._config, 0.0
        run.cached_tokens = max(run.cached_tokens, self._cache.get_cached_tokens(run.prompt))
        if self._idle_slots is not None:
            slot_tokens, displaced_tokens = self._idle_slots.acquire_slot(
                run.prompt, free_slot_count=config.slots - len(self._decoding)
            )
            run.cached_tokens = max(run.cached_tokens, slot_tokens)
            copy_s = displaced_tokens * config.cache_save_s_per_1k_tokens / 1000
            copy_s += (
                (run.cached_tokens - slot_tokens) * config.cache_restore_s_per_1k_tokens / 1000
            )
        run.prefilled_tokens = run.cached_tokens
        return copy_s
