"""The order of the tests, and clusters of real processes.

`tests.support.cluster` is imported only by tests that use a cluster.
"""

import collections
import contextlib
import gc
import uuid

import pytest

from hearthline.protocol.pki.authority import Authority

CLUSTER_DIRECTORIES = (
    *("replicas", "faults", "migrations", "rollouts", "cluster"),
    *("e2e", "operations", "metros", "node", "batches", "objects", "journal"),
)


def pytest_itemcollected(item):
    """A file's tests that use module fixtures run in order on one worker, and others on any."""
    definitions = item._fixtureinfo.name2fixturedefs.values()
    if any(overrides[-1].scope == "module" for overrides in definitions):
        item.add_marker(pytest.mark.xdist_group(f"{item.path.parent.name}.{item.path.stem}"))


def pytest_collection_modifyitems(items):
    """Spread the tests of each of `CLUSTER_DIRECTORIES` evenly, and run the quick tests last.

    Many tests of etcd replicas at once would starve each other.
    """
    units_by_directory = collections.defaultdict(lambda: collections.defaultdict(list))
    for item in items:
        unit_key = item.path if item.get_closest_marker("xdist_group") else item
        units_by_directory[item.path.parent.name][unit_key].append(item)
    positions = {
        item: index / len(units_by_directory[directory])
        for directory in CLUSTER_DIRECTORIES
        for index, unit in enumerate(units_by_directory[directory].values())
        for item in unit
    }
    items.sort(key=lambda item: positions.get(item, 1))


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
