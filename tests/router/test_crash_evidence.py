"""Which completions show that an engine works after it has crashed twice on one request."""

from unittest.mock import Mock

import pytest

from hearthline.protocol.messages import GpuInfo, GpuState, Priority
from hearthline.router.fleet.node_link import Gpu
from hearthline.router.placement.demand import Demand
from hearthline.router.requests.blame import Blame


@pytest.mark.parametrize(
    ("models", "completing_indexes", "is_avoided"),
    [
        (["model", "other"], [0], False),
        (["model", "other"], [1], True),
        (["model", "model"], [1], True),
        (["model", "model"], [0, 1], False),
    ],
)
def test_completion_counts_only_for_its_own_gpu(models, completing_indexes, is_avoided):
    node, state = Mock(node_id="home"), GpuState(0, 1, 0, 1000, 30)
    node.gpus = [Gpu(node, i, GpuInfo(model, 4096, 1), state) for i, model in enumerate(models)]
    fleet = Mock(nodes={"home": node}, get_pool=lambda model: None, has_unknown_node=lambda: True)
    crash = Mock(node_id="home", cause="engine_crashed", token_count=0, abandoned_at=1010.0)
    record = Mock(abandoned_attempts=(crash, crash), started_count=2)
    demand = Demand("tenant", "model", Mock(token_count=10), 0, 0, Priority.NEW, False)
    blame = Blame(fleet, Mock())
    for index in completing_indexes:
        blame.record_completion(Mock(node=node, gpu_index=index, ended_at=11.0), Mock(), Mock(), ())
    avoided_ids = blame.list_avoided_nodes(demand, record, wall_offset_s=1000.0, has_waited=True)
    assert ("home" in avoided_ids) == is_avoided
