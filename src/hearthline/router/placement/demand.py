"""What one search for a GPU asks for, and the default deadline."""

from dataclasses import dataclass

from hearthline.journal.records import Mode, Prompt
from hearthline.protocol.messages import Priority
from hearthline.router.fleet.link_health import HEALTHY_RTT_S
from hearthline.router.fleet.pools import Pool

TARGET_FIRST_TOKEN_S = 0.8

_DEADLINE_OVERHEAD_S = 0.2
_DEADLINE_TOKENS_PER_S = 3500
_BACKGROUND_DEADLINE_S = 10.0
_PREFILL_SLACK = 1.25


@dataclass(slots=True)
class Demand:
    """Its times are monotonic."""

    tenant: str
    model: str
    prompt: Prompt
    started_at: float
    deadline_at: float
    priority: Priority
    is_interactive: bool
    is_above_share: bool = False
    """Its tenant is above its share of an overloaded fleet, so the search is kept short."""
    expects_room: bool = False
    """Shedding is keeping slots free for it, so its search outlasts other requests' holds."""
    is_deadline_default: bool = False
    """The client set no deadline, so the search may stretch it for links that turn gray."""
    min_context_tokens: int = 0
    """The least context that is worth trying, if an engine has already found its own too small."""
    waited_s: float = 0.0
    """Its time in the socket before `started_at`, which the client counts too."""
    backlog_wait_s: float = 0.0
    """The part of `waited_s` that a stall of the router caused."""
    excluded_node_ids: tuple[str, ...] = ()
    """Nodes that must not be offered, because they have refused the request."""
    is_suspect: bool = False
    """It may have crashed an engine. See `Reserve.is_suspect`."""
    is_in_burst: bool = False
    """It arrived together with others, which probably compete for the same GPUs."""


def compute_deadline_s(pool: Pool | None, prompt_tokens: int, mode: Mode) -> float:
    """Return the default first-token deadline. It follows hardware and links, never load."""
    floor_s = _BACKGROUND_DEADLINE_S if mode is Mode.BACKGROUND else TARGET_FIRST_TOKEN_S
    rate: float = _DEADLINE_TOKENS_PER_S
    link_delay_s = 0.0
    if pool:
        rate = min(rate, pool.best_prefill_rate / _PREFILL_SLACK)
        link_delay_s = compute_link_delay_s(pool.typical_rtt_s)
    return max(floor_s, _DEADLINE_OVERHEAD_S + prompt_tokens / rate) + link_delay_s


def compute_link_delay_s(rtt_s: float) -> float:
    """Return how much slow links add to a default deadline."""
    return 3 * max(0.0, rtt_s - HEALTHY_RTT_S)
