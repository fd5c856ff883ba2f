import collections
import random

from hearthline.router.requests.flush_schedule import GROUP_SIZE, FlushSchedule


def test_frames_of_a_bounded_group_arrive_together_on_any_link():
    schedule, rng, phases_ms = FlushSchedule(lambda: 0.0, 250), random.Random(1), []
    for now_ms in range(0, 9 * GROUP_SIZE, 3):
        rtt_ms = rng.randrange(400)
        interval_ms, offset_ms = schedule.assign_stream(rtt_ms / 1000, now_ms / 1000)
        phases_ms.append((now_ms + rtt_ms + offset_ms) % interval_ms)
    assert collections.Counter(phases_ms) == dict.fromkeys((0, 150, 100), GROUP_SIZE)


def test_interval_grows_only_while_the_core_is_busy():
    now = cpu_s = 0.0
    schedule = FlushSchedule(lambda: cpu_s, 100)
    for core_fraction, expected_ms in ((0.4, 100), (0.6, 250), (0.75, 500), (1, 750), (0.1, 100)):
        for _ in range(2 * GROUP_SIZE):
            now, cpu_s = now + 0.01, cpu_s + 0.01 * core_fraction
            interval_ms, _ = schedule.assign_stream(0.02, now)
        assert interval_ms == expected_ms
