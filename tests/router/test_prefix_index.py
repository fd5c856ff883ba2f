"""The index of the GPUs that hold each prefix."""

import random

import pytest

from hearthline.protocol.messages import Prefix
from hearthline.router.fleet.prefixes import MAX_PREFIXES_PER_GPU, PrefixIndex, PrefixMatch

SYSTEM, FIRST_TURN, SECOND_TURN = Prefix(1, 2000), Prefix(2, 2500), Prefix(3, 3000)


@pytest.mark.parametrize("seed", range(5))
def test_index_lists_exactly_the_recorded_holders(seed):
    rng, index, expected = random.Random(seed), PrefixIndex(), set()
    for _ in range(1000):
        gpu, fingerprints = rng.choice("abcdef"), rng.choices(range(8), k=3)
        if (draw := rng.random()) < 0.5:
            index.record_prefixes(gpu, fingerprints, 0.0)
            expected |= {(gpu, each) for each in fingerprints}
        elif draw < 0.9:
            index.remove_prefixes(gpu, fingerprints)
            expected -= {(gpu, each) for each in fingerprints}
        else:
            index.remove_gpu(gpu)
            expected = {pair for pair in expected if pair[0] != gpu}
        assert index.holders.keys() == {fingerprint for _, fingerprint in expected}
        for fingerprint in index.holders:
            holders, _ = PrefixMatch(index, [Prefix(fingerprint, 1)]).sample_holders(6, rng)
            assert sorted(holders) == sorted(gpu for gpu, each in expected if each == fingerprint)


def test_gpu_evicts_only_its_own_least_recent_prefixes():
    index = PrefixIndex()
    index.record_prefixes("quiet", [-1], 0.0)
    for fingerprint in range(5 * MAX_PREFIXES_PER_GPU):
        index.record_prefixes("busy", [-2, fingerprint], 0.0)
    assert {-1, -2, fingerprint} <= index.holders.keys() and 0 not in index.holders
    assert MAX_PREFIXES_PER_GPU <= len(index.holders) < 1.1 * MAX_PREFIXES_PER_GPU


def test_conversation_is_found_among_the_holders_of_its_system_prompt():
    index = PrefixIndex()
    for number in range(100):
        index.record_prefixes(number, [SYSTEM.fingerprint], 0.0)
    index.record_prefixes(7, [SYSTEM.fingerprint, FIRST_TURN.fingerprint], 0.0)
    match = PrefixMatch(index, [SYSTEM, FIRST_TURN, SECOND_TURN])
    longest, shorter = match.sample_holders(4, random.Random(1))
    assert (longest, len(shorter), match.max_tokens) == ([7], 4, 2500)
    assert (match.rare_tokens, match.follow_up_rates) == (500, {})
    assert [match.get_cached_tokens(gpu) for gpu in (7, 8, 100)] == [2500, 2000, 0]


def test_follow_up_rate_counts_only_the_reuse_of_a_rare_prefix():
    index = PrefixIndex()
    for step in range(100):
        index.record_prefixes(step % 5, [SYSTEM.fingerprint, 1000 + step], step)
        index.record_prefixes("loop", [SYSTEM.fingerprint, -1 - step, -2 - step], step)
    assert list(index.follow_up_rates) == ["loop"]
    assert index.follow_up_rates["loop"].get_value(99.5) == pytest.approx(1, rel=0.02)
