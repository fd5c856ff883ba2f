"""Which GPUs of a pool may get a request that needs capabilities."""

import random

import pytest

from hearthline.protocol.capabilities import Capability
from hearthline.protocol.errors import ProtocolError
from hearthline.protocol.messages import Report
from tests.support.mock_node import IDLE_STATES
from tests.support.router_parts import (
    MODEL,
    connect_node,
    fleet,  # noqa: F401
)


def connect_nodes(fleet, prefix, count, **fields):
    return [connect_node(fleet, node_id=f"{prefix}-{index}", **fields) for index in range(count)]


def list_capable_prefixes(fleet, *required):
    pool = fleet.get_pool(MODEL)
    kinds = pool.select_capable_kinds(required)
    return {gpu.node.node_id.partition("-")[0] for gpu in pool.iterate_gpus() if gpu.kind in kinds}


def test_previous_agents_lose_tools_once_as_many_gpus_report_them(fleet):
    connect_nodes(fleet, "previous", 2)
    connect_nodes(fleet, "plain", 5, capabilities=((),))
    first = connect_node(fleet, node_id="exact-a", capabilities=(("tools", "image"),))
    assert list_capable_prefixes(fleet, Capability.TOOLS) == {"previous", "exact"}
    connect_node(fleet, node_id="exact-b", capabilities=(("tools",),))
    assert list_capable_prefixes(fleet, Capability.TOOLS) == {"exact"}
    assert list_capable_prefixes(fleet, Capability.IMAGE) == {"previous", "exact"}
    assert list_capable_prefixes(fleet, Capability.TOOLS_WITH_FORMAT) == set()
    first.handle_close("closed by the test")
    assert list_capable_prefixes(fleet, Capability.TOOLS) == {"previous", "exact"}


def test_report_replaces_the_capabilities_and_may_have_unknown_names(fleet):
    node = connect_node(fleet, capabilities=(None,))
    assert list_capable_prefixes(fleet, Capability.TOOLS) == set()
    node.handle_message(Report(0, IDLE_STATES, capabilities=(("tools", "added_later"),)))
    assert list_capable_prefixes(fleet, Capability.TOOLS) == {"home"}
    with pytest.raises(ProtocolError, match="capabilities of 2 GPUs, expected 1"):
        node.handle_message(Report(0, IDLE_STATES, capabilities=((), ())))


def test_sample_finds_the_only_capable_gpu_of_a_large_pool(fleet):
    nodes = connect_nodes(fleet, "plain", 300, capabilities=((),))
    nodes.append(connect_node(fleet, capabilities=(("image",),)))
    for node in nodes:
        node.handle_message(Report(node.health.probe_handle, IDLE_STATES))
    (gpu,) = nodes[-1].gpus
    pool = fleet.get_pool(MODEL)
    kinds = pool.select_capable_kinds((Capability.IMAGE,))
    assert pool.local.sample_kinds(kinds, 4, 0.0, random.Random(0)) == [gpu]
