"""What the agent learns about an engine's speed and cache, and what it tells the routers."""

import math
import random
from asyncio import sleep

import pytest

from hearthline.node.scheduling.cache_model import MAX_PREFIX_COUNT, CacheModel
from hearthline.node.scheduling.prediction import PrefillModel
from hearthline.protocol.messages import Cached, Cancel, Prefix, Pull, Report
from tests.support.expected_failures import expect_failure
from tests.support.node import build_engine_config, with_home
from tests.support.node_scheduling import serve_short_requests


async def serve_request(home, prefill_s, cached_share=0.0, **fields):
    """Serve 1,000 estimated tokens, which the engine counts as 1,300, and decode at 70 tokens/s."""
    handle = home.router.start_attempt(prompt_tokens=1000, time_left_ms=10_000, **fields)
    await sleep(prefill_s)
    for _ in range(100):
        await sleep(1 / 70)
        home.engine.calls[-1].emit_text()
    details = {"cached_tokens": int(1300 * cached_share)}
    home.engine.calls[-1].finish(
        {"prompt_tokens": 1300, "completion_tokens": 100, "prompt_tokens_details": details}
    )
    return home.router.get_messages(handle, Pull)[0]


@with_home()
async def test_rates_are_learned_from_a_slow_and_variable_engine(home):
    for index in range(20):
        cached_share = 0.75 * (index % 2)
        prefill_s = 1000 * (1 - cached_share) / 700 * (0.8, 1.0, 1.2)[index % 3]
        await serve_request(home, prefill_s, cached_share)
    (state,) = home.router.get_states()
    pull = home.router.reserve(1000, time_left_ms=10_000)
    assert pull.first_token_ms == pytest.approx(1000 * 1000 / 700, rel=0.06)
    model = home.agent.ledger.gpus[0].scheduler.prefill_model
    error_ms = 1000 * model.predict_error_s(pull.first_token_ms / 1000)
    assert error_ms == pytest.approx(0.16 * pull.first_token_ms, rel=0.4)
    assert state.decode_tokens_per_s == pytest.approx(70, rel=0.06)


@with_home()
async def test_served_prefix_is_discounted_until_the_engine_stops_caching_it(home):
    prefixes = [Prefix(7, 500), Prefix(8, 1000)]
    assert (await serve_request(home, 1.0, prefixes=prefixes)).cached_tokens == 0
    follow_up = home.router.reserve(900, prefixes=[Prefix(7, 500), Prefix(9, 900)])
    assert follow_up.cached_tokens == 500
    assert follow_up.first_token_ms == pytest.approx(410, abs=10)
    pulls = [await serve_request(home, 1.0, prefixes=prefixes) for _ in range(15)]
    assert pulls[0].cached_tokens == 1000
    assert pulls[-1].cached_tokens < 100


@pytest.mark.parametrize("seed", range(5))
def test_prefill_curve_and_restore_cost_are_learned_and_follow_a_slowdown(seed):
    rng, model = random.Random(seed), PrefillModel(build_engine_config())
    token_s, exponent = rng.uniform(0.0003, 0.001), rng.uniform(1, 1.15)

    def compute_duration_s(prompt_tokens, cached_tokens):
        compute_s = token_s * (prompt_tokens**exponent - cached_tokens**exponent)
        return 0.02 + 0.00005 * cached_tokens + compute_s

    for slowdown, sample_count in ((1, 150), (3, 40), (1, 60)):
        for _ in range(sample_count):
            prompt_tokens = int(2 ** rng.uniform(6, 14))
            cached_tokens = int(prompt_tokens * rng.choice([0, 0, 0.9, 0.99]))
            duration_s = slowdown * compute_duration_s(prompt_tokens, cached_tokens)
            features = model.build_features(prompt_tokens, cached_tokens, has_streams=False)
            model.add_sample(features, duration_s * rng.uniform(0.86, 1.14))
        for tokens in ((500, 0), (4000, 0), (15_000, 0), (15_000, 14_800)):
            predicted_s = model.predict_s(model.build_features(*tokens, has_streams=False))
            assert predicted_s == pytest.approx(slowdown * compute_duration_s(*tokens), rel=0.2)


@pytest.mark.parametrize("seed", range(5))
def test_prefill_model_recovers_from_arbitrary_samples(seed):
    rng, model = random.Random(seed), PrefillModel(build_engine_config())
    for index in range(600):
        prompt_tokens = int(2 ** rng.uniform(0, 14))
        duration_s = 10 ** rng.uniform(-6, 3) if index < 300 else 0.01 + prompt_tokens / 1000
        cached_tokens = rng.randrange(prompt_tokens + 1) if index < 300 else 0
        model.add_sample(model.build_features(prompt_tokens, cached_tokens, False), duration_s)
    assert model.predict_s(model.build_features(1000, 0, False)) == pytest.approx(1.01, rel=0.1)


@with_home()
async def test_decode_rate_is_learned_from_streams_that_never_run_alone(home):
    for stream_count in (2, 4) * 6:
        for _ in range(stream_count):
            home.router.start_attempt()
            home.engine.calls[-1].emit_text()
        await sleep(100 * (1 + 0.1 * (stream_count - 1)) / 60)
        for call in home.engine.get_open_calls():
            call.emit_text("text", 100)
            call.finish()
    (state,) = home.router.get_states()
    assert state.decode_tokens_per_s == pytest.approx(60, rel=0.08)
    assert state.decode_slowdown == pytest.approx(0.1, abs=0.03)


@with_home()
async def test_mean_used_slots_and_inflow_converge(home):
    for _ in range(100):
        home.router.start_attempt(prompt_tokens=500)
        await sleep(0.5)
        home.engine.calls[-1].emit_text("text", 100)
        await sleep(1)
        home.engine.calls[-1].finish()
        await sleep(1.5)
    (state,) = home.router.get_states()
    assert state.mean_used_slots == pytest.approx(0.5, rel=0.05)
    assert state.inflow_tokens_per_s == pytest.approx(600 / 3, rel=0.05)


def fill_cache(fingerprints, cache=None):
    cache = cache or CacheModel(context_tokens=2000)
    for fingerprint in fingerprints:
        cache.add_prefixes([Prefix(fingerprint, 1000)])
    return cache


def report_reuse(cache, fingerprint, cached_tokens):
    cache.learn_reuse(cache.find_match(1000, [Prefix(fingerprint, 1000)]), cached_tokens)


def test_cache_size_is_learned_from_the_distances_of_hits_and_misses():
    cache = fill_cache(range(8))
    report_reuse(cache, 3, cached_tokens=0)
    assert cache.list_fingerprints(100) == [4, 5, 6, 7]
    report_reuse(cache, 2, cached_tokens=1000)
    assert cache.list_fingerprints(100) == [2, 3, 4, 5, 6, 7]


def test_misses_of_one_tenants_prefixes_leave_the_others_cached():
    cache = fill_cache(range(8))
    report_reuse(cache, 0, cached_tokens=1000)
    for fingerprint in (7, 5, 5):
        report_reuse(cache, fingerprint, cached_tokens=0)
    assert cache.list_fingerprints(100) == [0, 1, 2, 3, 4, 6]


def test_conversation_counts_once_whichever_of_its_prefixes_are_listed():
    cache = fill_cache([0])
    for turn in range(1, 11):
        cache.add_prefixes([Prefix(index, 100 * index) for index in (turn - 1, turn) if index])
    assert cache.find_match(1000, [Prefix(0, 1000)]).distance_tokens == 2000


def test_prefix_count_is_bounded():
    cache = fill_cache(range(MAX_PREFIX_COUNT + 1))
    assert [cache.find_match(1000, [Prefix(f, 1000)]).cached_tokens for f in (0, 1)] == [0, 1000]


@with_home()
async def test_new_link_receives_the_cached_prefixes(home):
    await serve_request(home, 1.0, prefixes=[Prefix(7, 500), Prefix(8, 1000)])
    router = home.other_router
    router.close()
    router.received = []
    await sleep(3)
    assert [each for each in router.received if type(each) is Cached] == [Cached(0, [8, 7])]


@with_home()
async def test_deferred_announcement_is_flushed_when_its_request_ends(home):
    home.other_router.get_states()
    home.router.start_attempt(prompt_tokens=500, prefixes=[Prefix(7, 500)])
    home.engine.calls[0].finish()
    assert [type(message) for message in home.other_router.received[-2:]] == [Cached, Report]


@pytest.mark.parametrize("fast_request_count", [0, 15])
@with_home()
async def test_slow_period_is_forgotten_without_traffic(home, fast_request_count):
    await serve_short_requests(home, 0.04, fast_request_count)
    (initial_state,) = home.router.get_states()
    await serve_short_requests(home, 1.5, 30)
    assert not isinstance(home.router.reserve(30), Pull)
    await sleep(25)
    (state,) = home.router.get_states()
    assert state.prefill_tokens_per_s == pytest.approx(initial_state.prefill_tokens_per_s, rel=0.2)
    assert state.decode_tokens_per_s == pytest.approx(initial_state.decode_tokens_per_s, rel=0.2)
    assert isinstance(home.router.reserve(30), Pull)


@pytest.mark.parametrize("fast_request_count", [0, 15])
@with_home()
async def test_requests_that_are_slow_by_themselves_do_not_repel_others(home, fast_request_count):
    await serve_short_requests(home, 0.04, fast_request_count, tenant_key=2)
    await serve_short_requests(home, 1.5, 30, tenant_key=1)
    assert not isinstance(home.router.reserve(30, tenant_key=1), Pull)
    assert isinstance(home.router.reserve(30, tenant_key=2), Pull)


@pytest.mark.parametrize("slow_keys", [(1, 5), (1, 2, 3, 4), (1, 0)])
@with_home()
async def test_slowdown_applies_after_a_slow_prefill_of_the_tenant_or_of_many(home, slow_keys):
    await serve_short_requests(home, 1.5, 30, tenant_key=1)
    for tenant_key in slow_keys:
        await serve_short_requests(home, 1.5, 1, tenant_key=tenant_key)
    assert not isinstance(home.router.reserve(30, tenant_key=5), Pull)


@with_home()
async def test_one_slow_prefill_is_forgotten_while_another_tenant_stays_slow(home):
    await serve_short_requests(home, 1.5, 1, tenant_key=2)
    await serve_short_requests(home, 1.5, 30, tenant_key=1)
    assert isinstance(home.router.reserve(30, tenant_key=2), Pull)


@with_home()
async def test_stable_rate_below_the_configured_one_is_kept_without_traffic(home):
    for _ in range(20):
        await serve_request(home, 1.8)
    await sleep(600)
    assert home.router.reserve(1000, time_left_ms=10_000).first_token_ms > 1600


async def serve_slow_prefills(home):
    for _ in range(8):
        await serve_request(home, 5.0)


@with_home()
async def test_long_prefill_is_no_stall_after_the_slowdown_expires(home):
    await serve_slow_prefills(home)
    await sleep(25)
    handle = home.router.start_attempt(prompt_tokens=8000, time_left_ms=120_000)
    await sleep(50)
    assert home.router.get_stop_reasons(handle) == []
    await sleep(300)
    assert home.router.get_stop_reasons(handle)


@with_home()
async def test_slowdown_does_not_expire_during_a_prefill_that_gives_no_sample(home):
    await serve_slow_prefills(home)
    (initial_state,) = home.router.get_states()
    home.router.start_attempt(prompt_tokens=5000, time_left_ms=120_000)
    await sleep(25)
    home.engine.calls[-1].emit_text()
    home.engine.calls[-1].finish({"prompt_tokens": 20_000, "completion_tokens": 1})
    await sleep(2)
    (state,) = home.router.get_states()
    assert state.prefill_tokens_per_s == initial_state.prefill_tokens_per_s


@pytest.mark.parametrize("is_cancelled", [False, True])
@with_home()
async def test_slowdown_applies_before_the_tenants_slow_request_has_finished(home, is_cancelled):
    await serve_short_requests(home, 1.5, 30, tenant_key=1)
    handle = home.router.start_attempt("late", prompt_tokens=30, tenant_key=2)
    await sleep(1.4)
    if is_cancelled:
        home.router.deliver(Cancel(handle, "late", 1, 1))
    else:
        home.engine.calls[-1].emit_text()
    await sleep(1)
    assert not isinstance(home.router.reserve(30, tenant_key=2), Pull)
    assert isinstance(home.router.reserve(30, tenant_key=3), Pull)


@expect_failure("K353: one tenant's samples only")
@with_home()
async def test_throttled_gpu_refuses_the_first_request_of_another_tenant(home):
    """The agent gets the same inputs if tenant 1's requests are slow by themselves."""
    await serve_short_requests(home, 1.5, 30, tenant_key=1)
    assert not isinstance(home.router.reserve(30, tenant_key=2), Pull)


def test_slowdown_of_prefills_by_streams_is_learned():
    model = PrefillModel(build_engine_config(prefill_tokens_per_s=7000))
    for index in range(60):
        tokens, has_streams = (500, 2000, 4000)[index % 3], bool(index % 2)
        features = model.build_features(tokens, 0, has_streams)
        model.add_sample(features, tokens / 7000 * (1.15 if has_streams else 1.0))
    assert model.stream_slowdown == pytest.approx(0.15, abs=0.05)


@pytest.mark.parametrize("has_only_turns", [False, True])
def test_turns_of_a_long_conversation_keep_the_estimate_of_a_whole_prompt(has_only_turns):
    model = PrefillModel(build_engine_config(prefill_tokens_per_s=7000, context_tokens=32_768))
    for turn in range(40):
        cached_tokens = (6000 + 400 * turn) * has_only_turns
        new_tokens = 400 if has_only_turns else 400 + 400 * turn
        features = model.build_features(cached_tokens + new_tokens, cached_tokens, False)
        model.add_sample(features, new_tokens / 7000)
    assert model.predict_s(model.build_features(12_000, 0, False)) > 0.8 * 12_000 / 7000


@pytest.mark.parametrize("speed_factor", [0.5, 1, 2, 4])
@pytest.mark.parametrize("doubling_tokens", [6000, 20_000, math.inf])
def test_conversations_teach_the_durations_of_turns_and_whole_prompts(
    speed_factor, doubling_tokens
):
    """K860. Every fourth prompt is uncached, and `speed_factor` is the configuration's error."""
    model = PrefillModel(build_engine_config(prefill_tokens_per_s=7000, context_tokens=32_768))

    def build_sample(prompt_tokens, cached_tokens):
        deep_tokens = (prompt_tokens**2 - cached_tokens**2) / 2 / doubling_tokens
        duration_s = 0.005 + (prompt_tokens - cached_tokens + deep_tokens) / 7000 / speed_factor
        return model.build_features(prompt_tokens, cached_tokens, False), duration_s

    for turn in range(80):
        if turn % 4 == 0:
            model.add_sample(*build_sample(6000, 0))
        model.add_sample(*build_sample(6400 + 400 * (turn % 40), 6000 + 400 * (turn % 40)))
    for features, duration_s in (build_sample(12_000, 0), build_sample(12_400, 12_000)):
        assert model.predict_s(features) == pytest.approx(duration_s, rel=0.3)


@pytest.mark.parametrize(("gap_s", "is_chunked"), [(0.0001, False), (0.1, True)])
@with_home()
async def test_outputs_of_one_read_do_not_show_a_chunked_prefill(home, gap_s, is_chunked):
    """K1920: a flush during a prefill reads tokens that were generated before it."""
    home.router.start_attempt("stream")
    home.engine.calls[0].emit_text("text", 200)
    home.router.start_attempt("prefill", prompt_tokens=4000, time_left_ms=10_000)
    await sleep(0.3)
    for _ in range(3):
        home.engine.calls[0].emit_text()
        await sleep(gap_s)
    scheduler = home.agent.ledger.gpus[0].scheduler
    assert scheduler.running
    assert math.isfinite(scheduler._interleaved_token_s) == is_chunked


@with_home()
async def test_late_read_after_a_prefills_end_does_not_show_a_chunked_prefill(home):
    """One read has tokens from before the prefill, and the next precedes its first token."""
    home.router.start_attempt("stream")
    home.engine.calls[0].emit_text("text", 200)
    home.router.start_attempt("prefill", prompt_tokens=4000, time_left_ms=10_000)
    for delay_s in (0.3, 0.5):
        await sleep(delay_s)
        home.engine.calls[0].emit_text("text", 5)
    home.engine.calls[1].emit_text()
    assert home.agent.ledger.gpus[0].scheduler._interleaved_token_s == math.inf


@pytest.mark.parametrize("configured_rate", [2000, 8000])
def test_slow_first_prefill_is_forgotten_while_prompts_share_a_cached_prefix(configured_rate):
    """K2372."""
    model = PrefillModel(build_engine_config(prefill_tokens_per_s=configured_rate))
    model.add_sample(model.build_features(5450, 0, False), 3.7)
    features = model.build_features(5450, 4000, False)
    for _ in range(20):
        model.add_sample(features, 1450 / 8000)
    assert model.predict_s(features) == pytest.approx(1450 / 8000, rel=0.2)
