"""Each router prefers its own partition of the homes, and uses the others when that is full."""

from collections import Counter, defaultdict

from hearthline.protocol.messages import Grant, Reserve
from hearthline.testbed.load.client import RetryingClient
from hearthline.testbed.outcomes import is_clean_800
from hearthline.testbed.scenario import GpuClass, Metro
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

GPU = GpuClass(
    name="gpu",
    share=1.0,
    slots=4,
    prefill_tokens_per_s=5000,
    decode_tokens_per_s=50,
    decode_slowdown_per_stream=0.0,
    idle_watts=50,
    watts_per_slot=40,
)


def create_metro():
    return create_cluster(metros=(Metro(METRO, nodes=45, routers=3),), gpu_classes=(GPU,))


def create_requests():
    """They take about three quarters of the 180 slots."""
    return [create_request(i, 16 * i, 60 + i * 37 % 80, prompt_tokens=200) for i in range(500)]


def test_busy_metro_needs_few_reservations_and_most_streams_of_a_home_share_a_router():
    cluster, message_counts, grant_counts = create_metro(), Counter(), defaultdict(Counter)

    def count_message(link, message):
        message_counts[type(message)] += 1
        if isinstance(message, Grant):
            grant_counts[link.owner.identity.name][link.peer.name] += 1

    cluster.fabric.observers.append(count_message)
    records = run_requests(cluster, create_requests()).history.requests
    assert all(map(is_clean_800, records))
    assert message_counts[Reserve] < 2 * len(records)
    assert sum(max(counts.values()) for counts in grant_counts.values()) > 0.7 * len(records)


def test_router_that_gets_all_requests_uses_every_partition():
    cluster = create_metro()
    router_ids = {METRO: cluster.plan.metros[METRO].router_ids[:1]}
    cluster.create_client = lambda: RetryingClient(cluster.transport, router_ids, cluster.runtime)
    history = run_requests(cluster, create_requests()).history
    assert all(map(is_clean_800, history.requests))
    assert {run.node_id for run in history.engine_runs} == set(cluster.plan.homes)
