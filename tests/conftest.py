"""The order of the tests, and clusters of real processes.

`tests.support.cluster` is imported only by tests that use a cluster.
"""

import collections
import contextlib
import gc
import math

import pytest

from hearthline.protocol.authority import Authority

CLUSTER_DIRECTORIES = ("replicas", "faults", "e2e", "cluster", "operations", "metros", "node")
SIMULATED_PATHS = (
    "tests/simulator/",
    "tests/metros/test_cooperation.py",
    "tests/journal/test_recovery_model.py",
)
WORKERS_PER_SIMULATION = 4


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Keep the CPU demand even, because tests on real processes fail when they are starved.

    A simulation uses a whole core, so one xdist worker in `WORKERS_PER_SIMULATION` runs them all.
    The others alternate between `CLUSTER_DIRECTORIES`, file by file. Quick tests come last.
    """
    worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
    group_count = math.ceil(worker_count / WORKERS_PER_SIMULATION)
    paths_by_directory, positions = collections.defaultdict(list), {}
    for path in dict.fromkeys(item.path for item in items):
        paths_by_directory[path.parent].append(path)
    for item in items:
        siblings = paths_by_directory[item.path.parent]
        index, group = siblings.index(item.path), item.nodeid.partition("::")[0]
        is_slow = item.path.parent.name in CLUSTER_DIRECTORIES
        positions[item.path] = index / len(siblings) if is_slow else 1
        if item.nodeid.startswith(SIMULATED_PATHS):
            group, positions[item.path] = f"simulated-{index % group_count}", -1
        item.add_marker(pytest.mark.xdist_group(group))
    items.sort(key=lambda item: positions[item.path])


def pytest_collection_finish():
    """A full garbage collection of every imported module would stall a test's event loop."""
    gc.freeze()


@pytest.fixture(scope="session", autouse=True)
def minimal_trust_store(tmp_path_factory):
    """No test uses a public authority. Loading them costs each process and SDK client 40-80 ms."""
    directory = tmp_path_factory.mktemp("trust-store")
    path = directory / "authorities.pem"  # OpenSSL refuses a file without a certificate.
    path.write_bytes(Authority.create(directory).certificate_pem)
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SSL_CERT_FILE", str(path))
        yield


@pytest.fixture(scope="session", autouse=True)
def go_runtime_settings():
    """A lightly loaded etcd spends a fifth of its CPU time waking threads and collecting."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("GOMAXPROCS", "1")
        patch.setenv("GOGC", "400")
        yield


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
