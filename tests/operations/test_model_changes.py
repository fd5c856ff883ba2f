"""The first `model add` in two metros whose homes claim other models, and a change's log line."""

import json

import pytest
from msgspec.structs import replace

from hearthline.node.config import NodeConfig
from hearthline.router.config import RouterConfig
from hearthline.testbed.fake_engine.config import FakeEngineConfig
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster, call_url
from tests.support.waiting import wait_until


def claim_model_of_metro(member_id, config):
    name = f"model-{member_id.partition('-')[0]}"
    if isinstance(config, NodeConfig):
        return replace(config, engines=tuple(replace(each, model=name) for each in config.engines))
    if isinstance(config, FakeEngineConfig):
        return replace(config, model=name)
    if isinstance(config, RouterConfig):
        metros = tuple(replace(each, is_neighbour=False) for each in config.metros)
        return replace(config, models={}, metros=metros)
    return config


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    options = {"scenario": TWO_METROS, "router_count": 1, "adjust_config": claim_model_of_metro}
    with start_cluster(tmp_path_factory.mktemp("claims"), **options) as cluster:
        yield cluster


def test_first_entry_keeps_the_claims_of_every_metro_or_is_refused(cluster):
    addition, west = ("model", "add", "new", "--metro", "east"), cluster.description.routers[1]
    cluster.kill_member("router", west.id)
    assert "nothing changed: west" in administer_cluster(cluster, *addition, exit_code=1).stderr
    cluster.restart_member("router", west.id)

    def list_claims():
        """A router that has just started must not report that its homes claim nothing."""
        try:
            status, text = call_url(f"{west.admin_url}/models", cluster.description.admin_token)
        except OSError:
            return None
        return status == 200 and json.loads(text)

    assert [*wait_until(list_claims)["models"]] == ["model-west"]
    administer_cluster(cluster, *addition)
    listing = administer_cluster(cluster, "model", "list", "--json", "--metro", "east").stdout
    assert [*json.loads(listing)["east"]["models"]] == ["model-east", "model-west", "new"]


def test_log_of_a_change_holds_no_canary(cluster, tmp_path):
    (path := tmp_path / "canaries.json").write_text('[{"prompt": "CANARY", "answers": ["CANARY"]}]')
    administer_cluster(cluster, "model", "add", "audited", "--canaries", path)
    logs = "".join(each.read_text() for each in cluster.state_directory.glob("*/router.log"))
    assert '"canaries": 1' in logs
    assert "CANARY" not in logs
