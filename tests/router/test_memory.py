"""A router's garbage collection policy."""

import gc
import weakref

import pytest

from hearthline.router.memory import collect_excess_garbage
from tests.support.router_parts import Cycle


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
    collect_excess_garbage(request_count)
    assert (reference() is None) == is_collected
