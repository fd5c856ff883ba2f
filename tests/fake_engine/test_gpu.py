import math
import random

import pytest

from hearthline.testbed.fake_engine.config import FakeEngineConfig
from hearthline.testbed.fake_engine.gpu import Gpu, Run
from hearthline.testbed.fake_engine.prefix_cache import Prompt


def create_gpu(*runs, **settings):
    rates = {"prefill_tokens_per_s": 1000, "decode_tokens_per_s": 100}
    gpu = Gpu(FakeEngineConfig(decode_slowdown_per_stream=0.5, **rates, **settings), 0.0)
    for run in runs:
        gpu.submit_run(run)
    return gpu


def test_prefill_yields_the_first_token_and_each_step_one_more():
    run = Run(Prompt(500), 11)
    gpu = create_gpu(run)
    gpu.advance_to(0.499)
    assert run.token_count == 0
    gpu.advance_to(0.5)
    assert run.token_count == 1
    assert gpu.get_next_token_time() == pytest.approx(0.51)
    assert gpu.get_next_change_time() == pytest.approx(0.6)
    assert gpu.advance_to(0.555) == []
    assert run.token_count == 6
    assert gpu.advance_to(9) == [run]
    assert run.token_count == 11
    assert gpu.get_next_token_time() == gpu.get_next_change_time() == math.inf


def test_prefills_are_serial_and_pause_decoding():
    first, second = Run(Prompt(100), 100), Run(Prompt(1000), 100)
    gpu = create_gpu(first, second)
    gpu.advance_to(1.099)
    assert (first.token_count, second.token_count) == (1, 0)
    gpu.advance_to(1.1 + 10 * 0.015)
    assert (first.token_count, second.token_count) == (11, 11)


def test_runs_beyond_the_slots_queue_in_order():
    runs = [Run(Prompt(100), 11) for _ in range(3)]
    gpu = create_gpu(*runs, slots=1)
    assert [run.has_slot for run in runs] == [True, False, False]
    assert gpu.advance_to(0.21) == runs[:1]
    assert [run.has_slot for run in runs] == [True, True, False]
    assert gpu.advance_to(0.61) == runs[1:]


def test_cancel_during_prefill_starts_the_next_prefill_and_caches_nothing():
    first, second = (Run(Prompt(1600, range(100)), 5) for _ in range(2))
    gpu = create_gpu(first, second, slots=1)
    gpu.advance_to(1.0)
    gpu.cancel_run(first)
    assert gpu.get_next_token_time() == pytest.approx(2.6)
    assert gpu.advance_to(9) == [second]
    assert first.token_count == second.cached_tokens == 0


def test_cached_prefix_skips_its_prefill():
    gpu = create_gpu(Run(Prompt(1600, range(100)), 1))
    gpu.advance_to(10)
    follow_up = Run(Prompt(1760, range(110)), 1)
    gpu.submit_run(follow_up)
    assert follow_up.cached_tokens == 1600
    assert gpu.get_next_token_time() == pytest.approx(10.16)


def test_speed_factor_and_variation_are_bounded_and_seeded():
    def measure_prefills(seed):
        gpu = create_gpu(speed_factor=0.7, speed_variation=0.2, seed=seed)
        durations_s = []
        for start_s in range(0, 1000, 10):
            gpu.advance_to(start_s)
            gpu.submit_run(Run(Prompt(700), 1))
            durations_s.append(gpu.get_next_token_time() - start_s)
        return durations_s

    durations_s = measure_prefills(1)
    assert 1 / 1.2 <= min(durations_s) < 0.87
    assert 1.2 < max(durations_s) <= 1 / 0.8
    assert durations_s == measure_prefills(1) != measure_prefills(2)


def replay_operations(seed, is_stepwise, **settings):
    """Return the token counts after each of 60 random submissions and cancels."""
    rng = random.Random(seed)
    gpu = create_gpu(slots=3, speed_variation=0.2, seed=seed, **settings)
    active, runs, snapshots, now_s = [], [], [], 0.0

    def advance_to(time_s):
        for run in gpu.advance_to(time_s):
            assert run.token_count == (0 if run.is_cancelled else run.output_tokens)
            active.remove(run)
        assert sum(run.has_slot for run in active) == min(3, len(active))

    for _ in range(60):
        now_s += rng.expovariate(3)
        while is_stepwise and (token_s := gpu.get_next_token_time()) < now_s:
            token_total = sum(run.token_count for run in runs)
            advance_to(token_s)
            assert settings or sum(run.token_count for run in runs) > token_total
        advance_to(now_s)
        if active and rng.random() < 0.3:
            if gpu.cancel_run(run := rng.choice(active)):
                active.remove(run)
        else:
            prompt = Prompt(500, range(rng.randrange(3), 99)).truncate(rng.randint(1, 500))
            runs.append(Run(prompt, rng.randint(1, 80)))
            active.append(runs[-1])
            gpu.submit_run(runs[-1])
        snapshots.append([run.token_count for run in runs])
    advance_to(now_s + 1000)
    assert not active
    return snapshots


REALISTIC = {
    "prefill_slowdown_per_1k_tokens": 0.025,
    "prefill_chunk_tokens": 128,
    "decode_slowdown_per_1k_context_tokens": 0.2,
    "cache_tokens": 500,
    "cache_restore_s_per_1k_tokens": 0.5,
}


@pytest.mark.parametrize(
    "settings", [{}, REALISTIC, REALISTIC | {"cache_save_s_per_1k_tokens": 0.5}]
)
def test_advancing_many_steps_at_once_equals_advancing_one_at_a_time(settings):
    for seed in range(30):
        assert replay_operations(seed, True, **settings) == replay_operations(
            seed, False, **settings
        )


def run_alone(gpu, prompt, start_s):
    """Return the time to the first token of `prompt` on an idle GPU."""
    gpu.advance_to(start_s)
    gpu.submit_run(Run(prompt, 1))
    while not gpu.advance_to(now_s := gpu.get_next_change_time()):
        assert now_s < math.inf
    return now_s - start_s


@pytest.mark.parametrize("chunk_tokens", [0, 512])
def test_prefill_slows_with_depth_and_waits_for_its_cached_tokens(chunk_tokens):
    gpu = create_gpu(
        prefill_slowdown_per_1k_tokens=0.1,
        prefill_chunk_tokens=chunk_tokens,
        cache_restore_s_per_1k_tokens=0.01,
    )
    assert run_alone(gpu, Prompt(4000, range(250)), 0) == pytest.approx(4 * 1.3)
    assert run_alone(gpu, Prompt(6000, range(375)), 10) == pytest.approx(0.04 + 2 * 1.9)


def test_one_decode_step_runs_between_two_chunks():
    stream, document = Run(Prompt(100), 999), Run(Prompt(2000), 1)
    gpu = create_gpu(stream, prefill_chunk_tokens=500)
    gpu.advance_to(0.2)
    gpu.submit_run(document)
    assert gpu.advance_to(2.229) == []
    assert gpu.advance_to(2.231) == [document]
    assert stream.token_count == 11 + 3
    assert (document.prefill_s, stream.decode_s) == pytest.approx((2, 0.131))


def test_cancel_acts_at_the_end_of_a_chunk_and_finished_chunks_stay_cached():
    first, second = (Run(Prompt(1600, range(100)), 1) for _ in range(2))
    gpu = create_gpu(first, second, slots=1, prefill_chunk_tokens=512)
    gpu.advance_to(0.6)
    assert not gpu.cancel_run(first)
    assert (gpu.advance_to(1.023), second.has_slot) == ([], False)
    assert gpu.advance_to(1.025) == [first]
    assert gpu.advance_to(1.601) == [second]
    assert (first.token_count, second.cached_tokens) == (0, 1024)


def test_decode_steps_slow_as_the_context_grows():
    runs = [Run(Prompt(3000), 501), Run(Prompt(1000), 501)]
    gpu = create_gpu(*runs, decode_slowdown_per_1k_context_tokens=0.1)
    gpu.advance_to(4)
    steps_s = [(1.5 + 0.1 * (4000 + 2 * count - 2600) / 1000) / 100 for count in range(1, 501)]
    assert gpu.get_next_change_time() == pytest.approx(4 + sum(steps_s))
    gpu.advance_to(4 + sum(steps_s[:300]))
    assert [run.token_count for run in runs] == [301, 301]


def test_only_a_prompt_that_extends_no_slot_pays_for_cache_copies():
    gpu = create_gpu(slots=1, cache_save_s_per_1k_tokens=0.1, cache_restore_s_per_1k_tokens=0.01)
    prompts = [
        Prompt(1600, range(100)),
        Prompt(3200, range(200)),
        Prompt(160, range(1, 11)),
        Prompt(4000, range(250)),
    ]
    times_s = [run_alone(gpu, prompt, 10 * index) for index, prompt in enumerate(prompts)]
    assert times_s == pytest.approx([1.6, 1.6, 0.3201 + 0.16, 0.0161 + 0.032 + 0.8])


def test_slot_without_a_cache_keeps_only_its_last_prompt():
    gpu = create_gpu(slots=1, keeps_slot_prompts=True, cache_tokens=0)
    first, sibling = Prompt(1600, range(100)), Prompt(1600, [*range(75), *range(200, 225)])
    prompts = [first, sibling, Prompt(160, range(1, 11)), first]
    times_s = [run_alone(gpu, prompt, 10 * index) for index, prompt in enumerate(prompts)]
    assert times_s == pytest.approx([1.6, 0.4, 0.16, 1.6])
