"""The timing model of one GPU, without I/O. The fake engine and the simulator both use it.

- A run waits for a slot, then for its prefill, in arrival order, and then decodes.
- Prefills run one at a time and pause decoding. A prefill yields the run's first token.
- A decode step yields one token for every decoding run.

`advance_to` costs the same for any number of decode steps, and its result does not depend on how
often it is called. Every other method acts at the time of the last `advance_to`.
"""

import math
import random
from collections import deque
from dataclasses import dataclass

from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.prefix_cache import PrefixCache, Prompt


@dataclass(slots=True, eq=False)
class Run:
    """One generation. The GPU updates the fields that have defaults."""

    prompt: Prompt
    output_tokens: int
    has_slot: bool = False
    """Set when the run leaves the queue, and never cleared."""
    cached_tokens: int = 0
    token_count: int = 0


class Gpu:
    def __init__(self, config: FakeEngineConfig, now_s: float) -> None:
        self._config = config
        self._rng = random.Random(config.seed)
        self._cache = PrefixCache(config.cache_tokens)
        self._slot_limit = config.slots
        self._now_s = now_s
        self._speed = config.speed_factor
        self._queued: deque[Run] = deque()
        self._prefilling: deque[Run] = deque()  # All hold slots. Only the first computes.
        self._prefill_end_s = 0.0
        self._decoding: list[Run] = []
        self._step_progress = 0.0  # The completed share of the current decode step.
        self._step_duration_s = 0.0
        self._steps_to_finish = 0  # Of the decoding run that finishes first.
        self._next_change_s = math.inf

    def submit_run(self, run: Run) -> None:
        self._queued.append(run)
        self._reschedule()

    def cancel_run(self, run: Run) -> None:
        """Stop an unfinished run and free its slot. An interrupted prefill caches nothing."""
        if not run.has_slot:
            self._queued.remove(run)
        elif run.token_count:
            self._decoding.remove(run)
        elif run is self._prefilling[0]:
            self._prefilling.popleft()
            self._begin_prefill()
        else:
            self._prefilling.remove(run)
        self._reschedule()

    def set_slot_limit(self, slot_limit: int) -> None:
        """Admit runs to at most `slot_limit` slots. Runs that hold a slot keep it."""
        self._slot_limit = slot_limit
        self._reschedule()

    def get_next_token_time(self) -> float:
        """Return when any run next gets a token, or infinity."""
        if self._prefilling or not self._decoding:
            return self._next_change_s
        step_end_s = self._now_s + (1 - self._step_progress) * self._step_duration_s
        return self._next_change_s if self._steps_to_finish == 1 else step_end_s

    def get_next_change_time(self) -> float:
        """Return when a run next gets its first token or its last, or infinity."""
        return self._next_change_s

    def advance_to(self, now_s: float) -> list[Run]:
        """Compute until `now_s` and return the runs that finished, in order."""
        finished: list[Run] = []
        while self._next_change_s <= now_s:
            self._now_s = self._next_change_s
            if self._prefilling:
                self._end_prefill()
            else:
                self._add_tokens(self._steps_to_finish)
                self._step_progress = 0.0
            finished += (run for run in self._decoding if run.token_count >= run.output_tokens)
            self._decoding = [run for run in self._decoding if run.token_count < run.output_tokens]
            self._reschedule()
        if self._decoding and not self._prefilling:
            progress = self._step_progress + (now_s - self._now_s) / self._step_duration_s
            # Rounding must neither lose the step that ends at exactly `now_s` nor finish a run.
            step_count = min(int(progress + 1e-6), self._steps_to_finish - 1)
            self._step_progress = progress - step_count
            self._add_tokens(step_count)
        self._now_s = now_s
        return finished

    def _add_tokens(self, step_count: int) -> None:
        self._steps_to_finish -= step_count
        for run in self._decoding:
            run.token_count += step_count

    def _reschedule(self) -> None:
        """Fill the free slots and compute the next change. Follows every change to the runs."""
        while self._queued and len(self._prefilling) + len(self._decoding) < self._slot_limit:
            run = self._queued.popleft()
            run.has_slot = True
            self._prefilling.append(run)
            if len(self._prefilling) == 1:
                self._begin_prefill()
        if self._prefilling:
            self._next_change_s = self._prefill_end_s
        elif self._decoding:
            slowdown = 1 + self._config.decode_slowdown_per_stream * (len(self._decoding) - 1)
            self._step_duration_s = slowdown / (self._config.decode_tokens_per_s * self._speed)
            self._steps_to_finish = min(r.output_tokens - r.token_count for r in self._decoding)
            remaining_steps = self._steps_to_finish - self._step_progress
            self._next_change_s = self._now_s + remaining_steps * self._step_duration_s
        else:
            self._next_change_s = math.inf

    def _begin_prefill(self) -> None:
        if not self._prefilling:
            return
        run, config = self._prefilling[0], self._config
        self._speed = config.speed_factor * (1 + config.speed_variation * self._rng.uniform(-1, 1))
        run.cached_tokens = self._cache.get_cached_tokens(run.prompt)
        uncached_tokens = run.prompt.token_count - run.cached_tokens
        duration_s = uncached_tokens / (config.prefill_tokens_per_s * self._speed)
        self._prefill_end_s = self._now_s + duration_s

    def _end_prefill(self) -> None:
        run = self._prefilling.popleft()
        self._cache.insert_prompt(run.prompt)
        run.token_count = 1
        if not self._decoding:
            self._step_progress = 0.0
        self._decoding.append(run)
        self._begin_prefill()
