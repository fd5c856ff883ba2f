import pytest

from tests.support.cluster import start_cluster


@pytest.fixture(scope="module", params=["sqlite", "etcd"])
def cluster(request, tmp_path_factory):
    """2 routers and 2 homes on each journal. A test must leave them healthy."""
    directory = tmp_path_factory.mktemp(request.param)
    with start_cluster(directory, journal=request.param, node_count=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with cluster.create_client(router_index=0) as client:
        yield client


@pytest.fixture
def other_client(cluster):
    """The same tenant, through the other router."""
    with cluster.create_client(router_index=1) as client:
        yield client
