"""Which calls are traced. It is decided after the call, when its result is known."""

import collections
import math
import re

from hearthline.journal.records import Outcome
from hearthline.router.api.connection import Request
from hearthline.router.api.timing import sum_timing_ms
from hearthline.router.config import TracingConfig
from hearthline.runtime import Runtime

WINDOW_S = 10.0

_match_sampled_parent = re.compile(rb"\w{2}-\w{32}-\w{16}-\w[13579bdf]").match


class Sampler:
    """In each window, a tenant may have as many traces as remain free for the others."""

    def __init__(self, config: TracingConfig, runtime: Runtime) -> None:
        self._sample_ratio = config.sample_ratio
        self._window_trace_count = round(config.max_traces_per_s * WINDOW_S)
        self._runtime = runtime
        self._window_end_at = -math.inf
        self._free_count = 0
        self._counts_by_tenant: collections.Counter[str] = collections.Counter()

    def select_call(self, request: Request) -> bool:
        is_drawn = self._runtime.rng.random() < self._sample_ratio
        return (is_drawn or _is_notable(request)) and self.take_budget(request.call.tenant)

    def take_budget(self, tenant: str) -> bool:
        if (now := self._runtime.get_time()) >= self._window_end_at:
            self._window_end_at, self._free_count = now + WINDOW_S, self._window_trace_count
            self._counts_by_tenant.clear()
        if self._counts_by_tenant[tenant] >= self._free_count:
            return False
        self._counts_by_tenant[tenant] += 1
        self._free_count -= 1
        return True


def _is_notable(request: Request) -> bool:
    """Return whether the client asks for a trace, or an accepted request failed or was late."""
    headers, ending = request.call.head.headers, request.ending
    if b"x-client-request-id" in headers or _match_sampled_parent(headers.get(b"traceparent", b"")):
        return True
    if not isinstance(ending, Outcome):
        return ending is not None
    is_late = sum_timing_ms(ending.timing) > ending.info.deadline_ms
    return is_late or bool(ending.failure or ending.abandoned_attempts)
