"""What one search for a GPU asks for, and the default deadline."""

import functools
import hashlib
import math
from dataclasses import dataclass

from msgspec.structs import replace

from hearthline.journal.records import Prompt
from hearthline.protocol import parameters
from hearthline.protocol.messages import CrashHistory, GpuState, Priority
from hearthline.protocol.parameters import TARGET_FIRST_TOKEN_S
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.fleet.pools import Pool, predict_prefill_s
from hearthline.router.policy import RequestPolicy

MAX_SEARCH_S = TARGET_FIRST_TOKEN_S - 0.05
"""The limit on a search, from the request's arrival.

The rest of the target is for a late timer, and for writing the refusal.
"""

# The default deadlines are part of the API.
_DEADLINE_OVERHEAD_S = 0.2
_DEADLINE_TOKENS_PER_S = 3500
_MIN_DEADLINE_PREFILL_RATIO = 1.5
_DEADLINE_RTT_COUNT = 3


@dataclass(slots=True)
class Demand:
    """The input of a search for a GPU. A search changes it only with `extend_deadline`.

    Its times are from `Runtime.get_time`.
    """

    tenant: str
    model: str
    prompt: Prompt
    started_at: float
    deadline_at: float
    """When new work must have its first token, or flex work must start. Infinite for moved work."""
    priority: Priority
    is_interactive: bool
    """Whether a client waits for the first token, so that missing the target has a cost."""
    is_above_share: bool = False
    """Whether the tenant holds its fair share of this metro's slots, so only neighbours are asked.
    """
    is_tenant_overloaded: bool = False
    """Whether the tenant, or many others, are refused. A round without an offer ends the search."""
    is_starved: bool = False
    """Whether several searches of this moved request have failed."""
    min_context_tokens: int = 0
    """The least context that is worth trying, if an engine has already found its own too small."""
    waited_s: float = 0.0
    """The request's time in its socket before `started_at`, which the client counts too."""
    backlog_wait_s: float = 0.0
    """The part of `waited_s` that a stall of the router caused."""
    reply_delay_s: float = 0.0
    """See `Submission.reply_delay_s`."""
    charged_output_tokens: float = 0.0
    """The output for which the latest turn in the flex queue has charged the tenant."""
    history_ms: int = 0
    """See `Submission.history_ms`."""
    grant_delay_s: float = 0.0
    """The expected duration of a commit that must precede the grant."""
    excluded_node_ids: tuple[str, ...] = ()
    """Nodes that must not be offered, because they have refused the request."""
    may_spill: bool = True
    """Whether a neighbouring metro's homes may get the work.

    False if the tenant's metro is fixed.
    """
    is_suspect: bool = False
    """Whether the request may have crashed an engine. See `Reserve.is_suspect`."""
    crashes: CrashHistory | None = None
    required_gpu: Gpu | None = None
    """The only GPU to ask, even if its home is withheld."""
    turn_gpu: Gpu | None = None
    """The one GPU that a moved request asks in every search, with `Reserve.keeps_turn`."""
    deadline_rtt_s: float = math.inf
    """The round trip that a default deadline allows for. Infinite for any other deadline."""

    def extend_deadline(self, rtt_s: float) -> None:
        """Extend a default deadline if links have become slower since the request's arrival."""
        if rtt_s > self.deadline_rtt_s:
            self.deadline_at += _DEADLINE_RTT_COUNT * (rtt_s - self.deadline_rtt_s)
            self.deadline_rtt_s = rtt_s

    def get_context_tokens(self, pool: Pool) -> int:
        """Return the least context to try. The estimate may be too high, so the largest will do."""
        largest_tokens = pool.get_max_context_tokens(
            self.prompt.features.capabilities, self.may_spill
        )
        return max(min(self.prompt.token_count, largest_tokens), self.min_context_tokens)

    def is_eligible(self, gpu: Gpu, pool: Pool, context_tokens: int) -> bool:
        """Return whether `gpu` may get the request. `get_context_tokens` gives `context_tokens`."""
        node, required = gpu.node, self.prompt.features.capabilities
        return (
            self.allows_node(node.node_id, node.is_local)
            and gpu.info.context_tokens >= context_tokens
            and (not required or gpu.kind in pool.select_capable_kinds(required))
        )

    def allows_node(self, node_id: str, is_local: bool) -> bool:
        return node_id not in self.excluded_node_ids and (self.may_spill or is_local)

    def get_gpu_state(self, gpu: Gpu) -> GpuState:
        """Return `gpu.state` without a slowdown that only other tenants' requests have shown."""
        baseline = gpu.state.anomalies.baseline if gpu.state.anomalies else None
        if not baseline or compute_tenant_key(self.tenant) in baseline.slow_tenant_keys:
            return gpu.state
        return replace(
            gpu.state,
            prefill_tokens_per_s=baseline.prefill_tokens_per_s,
            prefill_slowdown=baseline.prefill_slowdown,
        )


@functools.lru_cache(maxsize=4096)
def compute_tenant_key(tenant: str) -> int:
    """Return the value of `Reserve.tenant_key`."""
    return int.from_bytes(hashlib.sha256(tenant.encode()).digest()[:4]) or 1


def get_deadline_rtt_s(pool: Pool) -> float:
    return max(pool.reference.typical_rtt_s, parameters.HEALTHY_RTT_S)


def compute_deadline_s(pool: Pool | None, prompt_tokens: int, policy: RequestPolicy) -> float:
    """Return the default first-token deadline. It follows hardware and links, never load."""
    if policy.is_flex:
        return policy.deadline_s
    fastest_s = link_delay_s = 0.0
    if pool and (fastest_state := pool.reference.fastest_state):
        fastest_s = predict_prefill_s(fastest_state, prompt_tokens)
        link_delay_s = _DEADLINE_RTT_COUNT * (get_deadline_rtt_s(pool) - parameters.HEALTHY_RTT_S)
    prefill_s = max(prompt_tokens / _DEADLINE_TOKENS_PER_S, _MIN_DEADLINE_PREFILL_RATIO * fastest_s)
    # A prompt that misses the target anyway may use slower GPUs, and so their caches.
    is_long = _DEADLINE_OVERHEAD_S / 2 + fastest_s > TARGET_FIRST_TOKEN_S
    return link_delay_s + max(
        policy.deadline_s,
        _DEADLINE_OVERHEAD_S + prefill_s,
        prompt_tokens / parameters.DEADLINE_TOKENS_PER_S if is_long else 0.0,
    )
