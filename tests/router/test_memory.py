"""A router's garbage collection policy."""

import gc
import itertools
import resource
import weakref

import pytest

from hearthline.router.memory import Collector
from tests.support.expected_failures import expect_failure_if
from tests.support.router_parts import Cycle

STREAM_COUNT = 2000
OBJECTS_PER_STREAM = 130
MAX_SCANNED_COUNT = 150_000
"""About 150 ms, the goal for a busy reply."""


def create_collector(resident_sizes=None):
    """`resident_sizes` has the result of each measurement of the memory, in MiB."""
    collector, sizes = Collector(), iter(resident_sizes or itertools.repeat(100))
    collector.measure_resident_bytes = lambda: next(sizes) << 20
    return collector


@pytest.fixture
def manual_collection():
    gc.collect()
    gc.disable()
    yield
    gc.enable()


@pytest.mark.parametrize(("request_count", "is_collected"), [(0, True), (1000, False)])
def test_garbage_is_collected_only_beyond_what_requests_explain(
    manual_collection, request_count, is_collected
):
    reference = weakref.ref(Cycle())
    for _ in range(250_000):
        Cycle()
    create_collector().collect_excess_garbage(request_count)
    assert (reference() is None) == is_collected


def test_few_cycles_are_collected_once_they_hold_much_memory(manual_collection):
    collector, results = create_collector([200, 300, 290, 380, 390, 300]), []
    for _ in range(4):
        reference = weakref.ref(Cycle())
        collector.collect_excess_garbage(0)
        results.append(reference() is None)
    assert results == [False, True, False, True]


def test_collector_needs_no_free_descriptor(manual_collection):
    """K2290."""
    collector, limits = Collector(), resource.getrlimit(resource.RLIMIT_NOFILE)
    reference = weakref.ref(Cycle())
    for _ in range(250_000):
        Cycle()
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
    try:
        collector.collect_excess_garbage(0)
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert reference() is None


@pytest.fixture
def scanned_counts():
    """The number of objects in each collection, without those from before the test."""
    counts = []

    def count_objects(phase, details):
        if phase == "start":
            generations = range(details["generation"] + 1)
            counts.append(sum(len(gc.get_objects(each)) for each in generations))

    gc.collect()
    gc.disable()
    gc.freeze()
    gc.callbacks.append(count_objects)
    yield counts
    gc.callbacks.remove(count_objects)
    gc.enable()


@expect_failure_if("has_garbage", "K29: one collection scans the objects of every stream")
def test_collection_scans_a_bounded_number_of_live_objects(scanned_counts, has_garbage):
    streams = [[[] for _ in range(OBJECTS_PER_STREAM)] for _ in range(STREAM_COUNT)]
    live_count = len(gc.get_objects())
    for _ in range(500_000 if has_garbage else 0):
        Cycle()
    garbage_count = len(gc.get_objects()) - live_count
    create_collector().collect_excess_garbage(len(streams))
    assert max(scanned_counts, default=0) - garbage_count <= MAX_SCANNED_COUNT
