"""One customer whose requests open with the same example sends 40% of a 12-metro fleet's load."""

from collections import Counter

import pytest

from hearthline.protocol.request_ids import parse_metro
from hearthline.testbed.grouping import group_by
from hearthline.testbed.outcomes import is_clean_800
from hearthline.testbed.scenario import Clients, Links, Metro, Tenant
from hearthline.testbed.simulator.runner import replay_scenario
from hearthline.testbed.workload import bodies
from hearthline.testbed.workload.schedule import build_requests
from tests.support.simulator import create_cluster

METRO_COUNT = 12
WARMUP_S = 8
EXAMPLE = [
    {"role": "user", "content": "An example of a text."},
    {"role": "assistant", "content": "An example of its summary."},
]
LENGTHS = {"prompt_tokens": (200, 400), "output_tokens": (100, 200), "think_time_s": 2}
TENANTS = (
    Tenant("large", requests_per_s=10, turns=(1, 3), **LENGTHS),
    Tenant("other", requests_per_s=12, **LENGTHS),
)


@pytest.mark.parametrize("key_share", [0, 1])
def test_large_customer_is_spread_and_its_conversations_stay(monkeypatch, key_share):
    build_messages = bodies.build_messages
    monkeypatch.setattr(
        bodies,
        "build_messages",
        lambda request: EXAMPLE * (request.row.tenant == "large") + build_messages(request),
    )
    metros = (Metro(f"metro-{i}", nodes=5, routers=1, traffic_share=0) for i in range(METRO_COUNT))
    cluster = create_cluster(
        tenant_names=[each.name for each in TENANTS],
        metros=(Metro("entry", nodes=0, routers=1, traffic_share=1), *metros),
        links=Links(rtt_ms=(10, 30), uplink_mbit=20, inter_metro_rtt_ms=30),
        forwarding=True,
        duration_s=30,
        tenants=TENANTS,
        clients=Clients(idempotency_key_share=key_share),
    )
    requests = build_requests(cluster.plan.scenario, 1.0)
    history = cluster.scheduler.run(replay_scenario(cluster, requests, lambda: None))
    conversations = group_by(requests, lambda request: request.text_key).values()
    records = {each.label: each for each in history.requests}
    turn_lists = [
        [records[request.label] for request in turns]
        for turns in conversations
        if turns[0].row.tenant == "large" and turns[0].row.arrival_ms > 1000 * WARMUP_S
    ]
    large = [record for turns in turn_lists for record in turns]
    assert sum(each.row.tenant == "large" for each in requests) > 0.35 * len(requests)
    assert sum(map(is_clean_800, large)) >= 0.99 * len(large) > 100
    counts = Counter(parse_metro(each.request_id) for each in large if each.request_id)
    assert len(counts) == METRO_COUNT and max(counts.values()) < len(large) / 5
    metro_counts = [len({parse_metro(each.request_id) for each in turns}) for turns in turn_lists]
    assert metro_counts.count(1) >= 0.98 * len(metro_counts)
