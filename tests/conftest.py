"""The order of the tests, and clusters of real processes.

`tests.support.cluster` is imported only by tests that use a cluster.
"""

import contextlib
import gc

import pytest

from hearthline.protocol.authority import Authority

SLOW_DIRECTORIES = (
    "replicas",
    "faults",
    "e2e",
    "cluster",
    "operations",
    "journal",
    "metros",
    "simulator",
)


def pytest_collection_modifyitems(items):
    """Run `SLOW_DIRECTORIES` first, so that the xdist workers finish together."""
    ranks = {name: rank for rank, name in enumerate(SLOW_DIRECTORIES)}
    items.sort(key=lambda item: ranks.get(item.path.parent.name, len(ranks)))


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
