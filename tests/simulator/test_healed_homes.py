"""The trial request that a healed home gets, although its slow GPU never ranks best."""

import pytest

from hearthline.protocol.messages import Reserve
from hearthline.testbed.outcomes import get_ttft_ms
from hearthline.testbed.scenario import Event, GpuClass, Links, Metro
from tests.support.simulator import METRO, create_cluster, create_request, run_requests

SLOW_GPU = GpuClass("slow", 0.25, 1, 2500, 100, 0.05, 50, 40)
FAST_GPU = GpuClass("fast", 0.75, 8, 8000, 100, 0.05, 50, 40)
HEALED_AT_S = 8


def create_healing_cluster(action="degrade_link"):
    return create_cluster(
        gpu_classes=(SLOW_GPU, FAST_GPU),
        metros=(Metro(METRO, nodes=8, dual_gpu_share=0, routers=1),),
        links=Links(rtt_ms=20),
        events=(Event(1, action, share=1, for_s=HEALED_AT_S - 1),) if action else (),
    )


def count_slow_home_starts(cluster, first_s, last_s, prompt_tokens=200):
    """Send two requests a second from `first_s` to `last_s` after the healing."""
    indices = range(2 * (HEALED_AT_S + first_s), 2 * (HEALED_AT_S + last_s))
    run = run_requests(cluster, [create_request(i, 500 * i, 5, prompt_tokens) for i in indices])
    assert (run.violations, run.leaks) == ([], {})
    assert max(map(get_ttft_ms, run.history.requests)) < 500
    node_ids = [engine_run.node_id for engine_run in run.history.engine_runs]
    homes = cluster.plan.homes.values()
    return [node_ids.count(home.node_id) for home in homes if home.gpus == (SLOW_GPU,)]


@pytest.mark.parametrize(
    ("action", "expected"), [("degrade_link", [1, 1]), ("partition", [1, 1]), (None, [0, 0])]
)
def test_each_healed_home_gets_one_trial_even_on_a_new_link(action, expected):
    assert count_slow_home_starts(create_healing_cluster(action), 8, 16) == expected


@pytest.mark.parametrize(("first_s", "last_s"), [(2, 5), (65, 68)])
def test_no_trial_starts_just_after_the_healing_or_long_after_it(first_s, last_s):
    assert count_slow_home_starts(create_healing_cluster(), first_s, last_s) == [0, 0]


def test_prompt_that_would_wait_over_500_ms_is_no_trial():
    assert count_slow_home_starts(create_healing_cluster(), 8, 11, prompt_tokens=1400) == [0, 0]


def test_trial_is_reserved_in_addition_to_the_usual_two_gpus():
    cluster, messages = create_healing_cluster(), []
    cluster.fabric.observers.append(lambda link, message: messages.append(message))
    count_slow_home_starts(cluster, 8, 16)
    request_count, trial_count = 16, len(cluster.plan.homes)
    reservation_count = sum(isinstance(message, Reserve) for message in messages)
    assert reservation_count == 2 * request_count + trial_count
