import collections
import random

from hearthline.router.fleet.loop_lag import LoopLag
from hearthline.router.requests.flush_schedule import GROUP_SIZE, FlushSchedule


def test_frames_of_a_bounded_group_arrive_together_on_any_link():
    schedule, rng, phases_ms = FlushSchedule(LoopLag()), random.Random(1), []
    for now_ms in range(0, 9 * GROUP_SIZE, 3):
        rtt_ms = rng.randrange(400)
        interval_ms, offset_ms = schedule.assign_stream(rtt_ms / 1000, now_ms / 1000)
        phases_ms.append((now_ms + rtt_ms + offset_ms) % interval_ms)
    assert list(collections.Counter(phases_ms).values()) == [GROUP_SIZE] * 3


def test_interval_grows_only_while_the_router_lags():
    schedule = FlushSchedule(loop_lag := LoopLag())
    for loop_lag.standing_lag_s, expected_ms in ((0.001, 250), (0.02, 750), (0.001, 250)):
        intervals_ms = [schedule.assign_stream(0.02, 0.0)[0] for _ in range(5 * GROUP_SIZE)]
        assert intervals_ms[-1] == expected_ms
