"""`hearthline up` with a paused home."""

from hearthline.node.config import load_node_config
from hearthline.node.pauses import set_paused
from tests.support.cluster import fetch_json, start_cluster
from tests.support.waiting import wait_until


def test_cluster_with_a_paused_home_is_ready(tmp_path):
    with start_cluster(tmp_path, node_count=2, router_count=1) as cluster:
        set_paused(load_node_config(cluster.state_directory / "local-node-0/node.toml", {}), True)
        status_url = f"{cluster.description.routers[0].admin_url}/status"
        wait_until(lambda: fetch_json(status_url)["local_node_count"] == 1)
        cluster.wait_until_ready()
        assert fetch_json(status_url)["local_node_count"] == 1
