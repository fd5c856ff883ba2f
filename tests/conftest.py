"""The order of the tests, and clusters of real processes.

`tests.support.cluster` is imported only by tests that use a cluster.
"""

import collections
import contextlib
import fcntl
import gc
import uuid
from pathlib import Path

import pytest

from hearthline.protocol.pki.authority import Authority

CLUSTER_DIRECTORIES = ("replicas", "faults", "e2e", "cluster", "operations", "metros", "node")


def pytest_collection_modifyitems(items):
    """Alternate between `CLUSTER_DIRECTORIES` file by file, and run the quick tests last.

    Several tests of etcd replicas at once would starve each other on 2 cores.
    """
    paths_by_directory = collections.defaultdict(list)
    for path in dict.fromkeys(item.path for item in items):
        paths_by_directory[path.parent.name].append(path)
    positions = {
        path: index / len(paths_by_directory[name])
        for name in CLUSTER_DIRECTORIES
        for index, path in enumerate(paths_by_directory[name])
    }
    items.sort(key=lambda item: positions.get(item.path, 1))


@pytest.hookimpl(wrapper=True, tryfirst=True)
def pytest_runtest_protocol(item):
    """Run a test that is marked `exclusive` while the other xdist workers wait."""
    if not hasattr(item.config, "workerinput"):
        return (yield)
    directory = Path(item.config.option.basetemp).parent
    mode = fcntl.LOCK_EX if item.get_closest_marker("exclusive") else fcntl.LOCK_SH
    with (directory / "queue.lock").open("w") as queue, (directory / "run.lock").open("w") as lock:
        fcntl.flock(queue, fcntl.LOCK_EX)  # New shared locks cannot starve an exclusive one.
        fcntl.flock(lock, mode)
        fcntl.flock(queue, fcntl.LOCK_UN)
        try:
            return (yield)
        finally:
            fcntl.flock(lock, fcntl.LOCK_UN)  # A forked child may still have the descriptor.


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


@pytest.fixture(autouse=True)
def user_config_directory(tmp_path_factory):
    """The `credentials` commands keep trust lists there by root, and some tests share a root."""
    with pytest.MonkeyPatch.context() as patch:
        path = tmp_path_factory.getbasetemp() / "user-configs" / uuid.uuid4().hex
        patch.setenv("XDG_CONFIG_HOME", str(path))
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
