"""The order of the tests, and clusters of real processes.

`tests.support.cluster` is imported only by tests that use a cluster.
"""

import contextlib
import gc

import pytest

SLOW_DIRECTORIES = ("faults", "e2e", "cluster", "operations", "journal", "metros", "simulator")


def pytest_collection_modifyitems(items):
    """Run `SLOW_DIRECTORIES` first, so that the xdist workers finish together."""
    ranks = {name: rank for rank, name in enumerate(SLOW_DIRECTORIES)}
    items.sort(key=lambda item: ranks.get(item.path.parent.name, len(ranks)))


def pytest_collection_finish():
    """A full garbage collection of every imported module would stall a test's event loop."""
    gc.freeze()


@pytest.fixture
def create_cluster(tmp_path):
    """A function like `start_cluster`, for a test that injects faults or changes the settings."""
    from tests.support.cluster import start_cluster

    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(start_cluster(tmp_path / "cluster", **options))


@pytest.fixture(scope="module")
def sqlite_cluster(tmp_path_factory):
    """2 routers and 4 homes that a module's tests share, and must leave healthy."""
    from tests.support.cluster import start_cluster

    with start_cluster(tmp_path_factory.mktemp("sqlite-cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def etcd_cluster(tmp_path_factory):
    """Like `sqlite_cluster`, on three etcd replicas."""
    from tests.support.cluster import start_cluster

    with start_cluster(tmp_path_factory.mktemp("etcd-cluster"), journal="etcd") as cluster:
        yield cluster
