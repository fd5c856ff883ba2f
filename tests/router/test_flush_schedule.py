import collections
import random
from unittest.mock import Mock

from hearthline.router.requests.flush_schedule import FlushSchedule


def create_node(id_hash=0, rtt_s=0.02):
    return Mock(gpus=[Mock(id_hash=id_hash)], health=Mock(rtt_s=rtt_s))


def compute_arrival_phase_ms(schedule, id_hash, now_ms, rtt_ms):
    interval_ms, offset_ms = schedule.assign_stream(
        create_node(id_hash, rtt_ms / 1000), now_ms / 1000
    )
    return (now_ms + rtt_ms + offset_ms) % interval_ms


def test_frames_of_one_link_arrive_together():
    schedule, rng = FlushSchedule(lambda: 0.0, 250), random.Random(1)
    id_hash = rng.getrandbits(56)
    phases_ms = {
        compute_arrival_phase_ms(schedule, id_hash, now_ms, rng.randrange(400))
        for now_ms in range(0, 5000, 37)
    }
    assert len(phases_ms) == 1


def test_links_of_one_router_are_spread_over_all_steps():
    schedule, rng = FlushSchedule(lambda: 0.0, 250), random.Random(1)
    counts = collections.Counter(
        compute_arrival_phase_ms(schedule, 5 * rng.getrandbits(53), now_ms, rng.randrange(400))
        for now_ms in range(200)
    )
    assert sorted(counts) == [0, 50, 100, 150, 200]
    assert max(counts.values()) < 60


def test_interval_grows_only_while_the_core_is_busy():
    now = cpu_s = 0.0
    schedule = FlushSchedule(lambda: cpu_s, 100)
    for core_fraction, expected_ms in ((0.4, 100), (0.6, 250), (0.75, 500), (1, 750), (0.1, 100)):
        for _ in range(128):
            now, cpu_s = now + 0.01, cpu_s + 0.01 * core_fraction
            interval_ms, _ = schedule.assign_stream(create_node(), now)
        assert interval_ms == expected_ms
