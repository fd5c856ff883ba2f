"""Requests leave no reference cycles in a router, which can collect those only in a pause."""

import asyncio
import contextlib
import gc
import types
from collections import Counter

from tests.support.simulation.forwarding import submit_once
from tests.support.simulation.keys import NEW_REQUESTS, REQUESTS, Fleet


@contextlib.contextmanager
def count_router_garbage():
    """Yield a counter, which then gets the router's unreachable objects and functions by name."""
    counts = Counter()
    gc.collect()
    gc.set_debug(gc.DEBUG_SAVEALL)
    try:
        yield counts
        gc.collect()
        for each in gc.garbage:
            source = each if isinstance(each, types.FunctionType) else type(each)
            if source.__module__.startswith("hearthline.router."):
                counts[source.__qualname__] += 1
    finally:
        gc.set_debug(0)
        gc.garbage.clear()


def test_forwarded_requests_and_their_repeats_leave_no_cycles():
    fleet = Fleet(5)

    async def submit_requests():
        with count_router_garbage() as counts:
            assert await fleet.submit_new() == await fleet.submit(metro="west")
            await asyncio.gather(
                *(submit_once(fleet.cluster, each, "east-router-0") for each in NEW_REQUESTS)
            )
            await asyncio.sleep(3)
        assert counts == {}

    fleet.run(submit_requests)


def test_calls_that_time_out_leave_no_cycles():
    fleet = Fleet(5)

    async def submit_requests():
        with count_router_garbage() as counts:
            for journal in fleet.cluster.journals.values():
                journal.commit_delay_s = 0.3
            assert "metro_unavailable" in await fleet.submit(REQUESTS)
            await asyncio.sleep(5)
        assert counts == {}

    fleet.run(submit_requests)
