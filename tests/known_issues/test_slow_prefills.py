"""An engine is much slower than its `prefill_tokens_per_s`, or than its agent has learned."""

from asyncio import sleep

from hearthline.node.scheduling.prediction import PrefillModel
from tests.support.expected_failures import expect_failure_if
from tests.support.node import build_engine_config, with_home

PROMPT_TOKENS = 4096
TOKENS_PER_S = 50


@expect_failure_if("has_default_batch_size", "K535: llama-server is silent during a batch")
@with_home(engine_keys={"prefill_tokens_per_s": 2000})
async def test_slow_prefill_that_reports_each_batch_is_no_stall(home, has_default_batch_size):
    batch_tokens = 2048 if has_default_batch_size else 256
    handle = home.router.start_attempt(prompt_tokens=PROMPT_TOKENS, time_left_ms=300_000)
    for _ in range(PROMPT_TOKENS // batch_tokens):
        home.engine.calls[0].listener.handle_progress()
        await sleep(batch_tokens / TOKENS_PER_S)
        assert home.router.get_stop_reasons(handle) == []


@expect_failure_if("has_only_turns", "K860: short prefills at deep positions rescale the curve")
def test_turns_of_a_long_conversation_keep_the_estimate_of_a_whole_prompt(has_only_turns):
    model = PrefillModel(build_engine_config(prefill_tokens_per_s=7000, context_tokens=32_768))
    for turn in range(40):
        cached_tokens = (6000 + 400 * turn) * has_only_turns
        new_tokens = 400 if has_only_turns else 400 + 400 * turn
        features = model.build_features(cached_tokens + new_tokens, cached_tokens, False)
        model.add_sample(features, new_tokens / 7000)
    assert model.predict_s(model.build_features(12_000, 0, False)) > 0.8 * 12_000 / 7000
