"""Which of another metro's routers one router polls and submits to. See journal/forwarding.md."""

import functools
import hashlib
from collections.abc import Sequence

SUBSET_SIZE = 2
_MIN_CALLERS_PER_ROUTER = 4
"""Fewer callers could not load the routers evenly, and have few links anyway."""


def count_used_routers(router_count: int, caller_count: int) -> int:
    is_many = caller_count >= _MIN_CALLERS_PER_ROUTER * router_count
    return SUBSET_SIZE if is_many else router_count


@functools.lru_cache(maxsize=1024)
def rank_routers(routers: tuple[str, ...], caller_index: int) -> Sequence[str]:
    """Return one caller's order of preference among at least two addresses.

    Over consecutive indexes, each router has the first two ranks equally often. The other ranks
    are pseudorandom, so that the callers of a failed router spread over all others.
    """
    round_number, first_index = divmod(caller_index, len(routers))
    others = [*routers[first_index + 1 :], *routers[:first_index]]
    second = others.pop(round_number % len(others))
    others.sort(key=lambda each: hashlib.blake2s(f"{caller_index} {each}".encode()).digest())
    return [routers[first_index], second, *others]
