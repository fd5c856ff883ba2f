"""What a request costs beyond its own first token: other conversations' turns, and energy.

The unit is one first token that misses the target.
"""

from hearthline.router.fleet.node_link import Gpu

_TURN_DELAY_WEIGHT = 0.3
"""The probability that a turn is late if it arrives during another prefill."""
_MIN_TURN_DELAY_S = 0.1
_TURN_SLACK_S = 0.6
"""A turn that arrives with more than this much of another prefill left is always late."""

_KILOJOULE_WEIGHT = 1.5
_OCCUPANCY_PENALTY_KILOJOULES = 0.15
"""The price of a GPU's last slot, which a long prompt may need."""
_MAX_PACKED_PROMPT_TOKENS = 3000
"""A longer prompt needs a fast GPU, or may begin a conversation that needs a GPU's cache."""
_MAX_CUT_FRACTION = 0.15
"""A reclaim of 15% of the homes within a minute reaches 0.025."""
_ASSUMED_WATTS_PER_SLOT = 45
_MIN_WATTS = 100
"""A home gains little by reporting a lower draw than any GPU has."""


def price_blocked_turns(turns_per_s: float, prefill_s: float, occupancy: float) -> float:
    """Return the cost of a request's prefill and slot to the conversations that its GPU holds.

    A turn that finds its GPU busy or full must compute its whole context elsewhere, and so blocks
    the turns there. `occupancy` includes the request. journal/shared-prefixes.md has the effects.
    """
    blocked_s = _TURN_DELAY_WEIGHT * (prefill_s + _MIN_TURN_DELAY_S) + occupancy**4
    if prefill_s > _TURN_SLACK_S:
        blocked_s += (1 - _TURN_DELAY_WEIGHT) * (prefill_s - _TURN_SLACK_S)
    return turns_per_s * blocked_s


def compute_energy_weight(prompt_tokens: int, free_fraction: float, cut_fraction: float) -> float:
    """Return the cost of a kilojoule. It fades as the metro fills, and while budgets flap.

    `cut_fraction` is the number of recent power cuts for each linked home.
    """
    if prompt_tokens > _MAX_PACKED_PROMPT_TOKENS or cut_fraction >= _MAX_CUT_FRACTION:
        return 0.0
    return _KILOJOULE_WEIGHT * free_fraction**2 * (1 - (cut_fraction / _MAX_CUT_FRACTION) ** 2)


def estimate_kilojoules(
    gpu: Gpu, new_tokens: int, output_tokens: float, used_slots: float, occupancy: float
) -> float:
    """Return the energy that a request adds. A GPU with any work draws nearly its full power."""
    state, info = gpu.state, gpu.info
    # The request pays for whole decode steps only while it outlasts the GPU's other streams.
    step_fraction: float = 0.5**used_slots + state.decode_slowdown
    busy_s = output_tokens * step_fraction / state.decode_tokens_per_s
    busy_s += new_tokens / state.prefill_tokens_per_s
    watts = max(_MIN_WATTS, info.active_watts or _ASSUMED_WATTS_PER_SLOT * info.slots)
    return watts / 1000 * busy_s + _OCCUPANCY_PENALTY_KILOJOULES * occupancy**6
