"""The work of a tenant with a fixed metro never runs on a neighbour's homes."""

import pytest
from msgspec.structs import replace

from hearthline.registry.routing import Routing
from hearthline.testbed.scenario import Event, Metro
from tests.support.simulation.forwarding import set_routing
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

METROS = (Metro(METRO, nodes=1, routers=1), Metro("boulder", nodes=2, routers=1))


@pytest.mark.parametrize("is_fixed", [False, True])
@pytest.mark.parametrize(
    ("arrival_ms", "is_flex"),
    [(1000, False), (8000, False), (8000, True)],
    ids=["moved", "new", "flex"],
)
def test_work_spills_only_without_a_fixed_metro(is_fixed, arrival_ms, is_flex):
    reclaim = Event(2, "reclaim", metro=METRO, share=1, for_s=12)
    cluster = create_cluster(metros=METROS, events=(reclaim,))
    routing = Routing(1, {METRO: 1.0}, {"tenant" if is_fixed else "other": METRO})

    request = replace(create_request(0, arrival_ms, output_tokens=900), is_flex=is_flex)
    run = run_requests(cluster, [request], lambda: set_routing(cluster, routing))
    node_ids = {engine_run.node_id for engine_run in run.history.engine_runs}
    assert any(node_id.startswith("boulder") for node_id in node_ids) != is_fixed
