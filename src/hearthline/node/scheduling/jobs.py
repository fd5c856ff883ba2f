"""A request's work on one GPU, and the GPU's clocks that measure it."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from hearthline.node.scheduling.cache_model import PrefixMatch
from hearthline.protocol.messages import CrashHistory, Prefix


@dataclass(slots=True, eq=False)
class Job:
    """One request on a GPU: a hold, then a granted prefill, and then a stream."""

    prompt_tokens: int
    prefixes: Sequence[Prefix]
    target_at: float = math.inf
    deadline_at: float = math.inf
    start_deadline_at: float = math.inf
    """When the engine must have the request, by `Grant.max_overrun_ms`."""
    tenant_key: int = 0
    is_flex: bool = False
    is_moved: bool = False
    is_suspect: bool = False
    crashes: CrashHistory | None = None
    was_suspended_at_crash: bool = False
    """The engine crashed after it had started this prefill, and before its next call."""
    is_granted: bool = False
    has_call: bool = False
    match: PrefixMatch = PrefixMatch()  # noqa: RUF009 (a tuple is immutable)

    due_at: float = math.inf
    """The time of the first token that the pull promised: from `target_at` to `deadline_at`."""
    start_by: float = math.inf
    """The end of its pacing delay, once it is the next prefill."""
    done_tokens: int = 0
    """The prompt tokens that its next or current call is expected to find in the cache."""
    prefill_s: float = 0.0
    """The predicted time from that call to the first token."""
    call_count: int = 0
    has_streams: bool = False
    """Whether the GPU was decoding when the call started."""
    measured_s: float = 0.0
    """The time from the call to the first token."""
    is_distorted: bool = False
    """Whether `measured_s` includes another prefill, or output that the engine buffered."""
    cancelled_tokens: int = 0
    """The estimated prompt tokens that its longest cancelled call computed."""

    token_count: int = 0
    buffered_token_count: int = 0
    """An estimate of the tokens that the engine has generated before its first output."""
    first_output: "Timestamp | None" = None
    last_output: "Timestamp | None" = None

    def count_generated_tokens(self) -> int:
        """Return how far the engine has got, which tells whether two crashes had one cause."""
        return max(self.token_count, self.buffered_token_count)

    def is_long(self) -> bool:
        return self.due_at > self.target_at


@dataclass(slots=True)
class Timestamp:
    """A reading of a GPU's clocks."""

    at: float
    decode_s: float = 0.0
    """The total time in which the GPU ran no prefill."""
    stream_s: float = 0.0
    """The integral of the number of streams over `decode_s`."""
