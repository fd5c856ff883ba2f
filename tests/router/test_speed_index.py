"""Which GPUs a search draws for a prompt's length."""

import random
from unittest.mock import Mock

import pytest

from hearthline.protocol.messages import GpuState
from hearthline.router.fleet.speed_index import SpeedIndex


def create_gpu(rate, **fields):
    return Mock(state=GpuState(0, 4, 0, rate, 100, **fields))


def draw_rates(index, min_speed, max_count, seed=0):
    gpus = index.iterate_gpus(min_speed, max_count, 1.0, random.Random(seed))
    return [gpu.state.prefill_tokens_per_s for gpu, _ in gpus]


@pytest.mark.parametrize("count", range(40))
def test_each_gpu_that_is_fast_enough_is_drawn_once(count):
    index = SpeedIndex(create_gpu(rate) for rate in range(1, 101))
    assert sorted(draw_rates(index, 101 - count, 1000)) == list(range(101 - count, 101))


@pytest.mark.parametrize("seed", range(5))
def test_eight_draws_include_every_quarter_of_the_speeds(seed):
    index = SpeedIndex(create_gpu(rate) for rate in range(1, 401))
    assert {(rate - 1) // 100 for rate in draw_rates(index, 0, 8, seed)} == {0, 1, 2, 3}


def test_speed_includes_the_slowdown_by_streams():
    index = SpeedIndex([create_gpu(8000, stream_slowdown=0.2), create_gpu(7000)])
    assert draw_rates(index, 6900, 2) == [7000]
