"""A conversation that moves to another metro still needs its earlier turns."""

import openai
import pytest
from msgspec.structs import replace

from hearthline.node.config import NodeConfig
from hearthline.protocol.request_ids import parse_metro
from hearthline.router.config import RouterConfig
from hearthline.testbed.fake_engine.config import MODEL, FakeEngineConfig
from tests.support.cluster import start_cluster
from tests.support.operations import TWO_METROS, administer_cluster
from tests.support.sdk import build_response_request, expect_error
from tests.support.waiting import wait_until

WEST_MODEL = "west-model"


def adjust_config(member_id, config):
    if isinstance(config, RouterConfig):
        models = config.models | {WEST_MODEL: config.models[MODEL]}
        metros = tuple(replace(metro, is_neighbour=False) for metro in config.metros)
        return replace(config, models=models, metros=metros)
    if member_id.startswith("west") and isinstance(config, FakeEngineConfig):
        return replace(config, model=WEST_MODEL)
    if member_id.startswith("west") and isinstance(config, NodeConfig):
        return replace(config, engines=(replace(config.engines[0], model=WEST_MODEL),))
    return config


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    scenario = replace(TWO_METROS, forwarding=True)
    directory = tmp_path_factory.mktemp("moved-conversations")
    with start_cluster(directory, scenario=scenario, adjust_config=adjust_config) as cluster:
        yield cluster


def create_turn(client, model, parent=None):
    """Repeat refusals, which last until the router has polled the other metro."""
    request = build_response_request(model=model, previous_response_id=parent and parent.id)

    def try_turn():
        try:
            return client.responses.create(**request)
        except (openai.RateLimitError, openai.InternalServerError):
            return None

    return wait_until(try_turn, timeout_s=10)


def assert_continues_parent(client, parent):
    turn = create_turn(client, WEST_MODEL, parent)
    assert (parse_metro(parent.id), parse_metro(turn.id)) == ("east", "west")
    next_turn = create_turn(client, WEST_MODEL, turn)
    assert next_turn.usage.input_tokens > turn.usage.input_tokens > parent.usage.input_tokens
    client.responses.delete(parent.id)
    with expect_error(400, "previous_response_not_found"):
        create_turn(client, WEST_MODEL, next_turn)


@pytest.mark.parametrize("router_index", [0, 1])
def test_turn_goes_to_the_metro_that_has_its_model(cluster, router_index):
    with cluster.create_client(router_index) as client:
        assert_continues_parent(client, create_turn(client, MODEL))


def test_turn_of_a_tenant_that_was_moved_continues_its_parent(cluster):
    with cluster.create_client(tenant_index=1) as client:
        parent = create_turn(client, MODEL)
        administer_cluster(cluster, "forwarding", "set", "--tenant", "tenant-2=west")
        assert_continues_parent(client, parent)
