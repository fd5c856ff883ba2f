"""An engine is much slower than its `prefill_tokens_per_s`."""

from asyncio import sleep

from tests.support.expected_failures import expect_failure_if
from tests.support.node import with_home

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
