"""Which of another metro's routers one router polls and submits to. See journal/forwarding.md."""

from collections.abc import Sequence

SUBSET_SIZE = 2
_MIN_CALLERS_PER_ROUTER = 8
"""Fewer callers could not load the routers evenly, and have few links anyway."""


def count_used_routers(router_count: int, caller_count: int) -> int:
    is_many = caller_count >= _MIN_CALLERS_PER_ROUTER * router_count
    return SUBSET_SIZE if is_many else router_count


def rank_routers(routers: Sequence[str], caller_index: int) -> list[str]:
    """Return one caller's order of preference.

    Consecutive indexes run through the permutations, with the first ranks changing fastest. So the
    routers' loads are even, and the callers of a failed router spread over all others.
    """
    remaining, ranking, position = list(routers), [], 0
    while remaining:
        caller_index, digit = divmod(caller_index, len(remaining))
        position += digit
        ranking.append(remaining.pop(position % len(remaining)))
    return ranking
