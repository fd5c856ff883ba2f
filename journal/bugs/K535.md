# K535: A long prefill on a slow engine counted as a stall

**Status:** fixed

**Found by:** an independent model-run test. Release 0.7.0 has it too.

**Symptom:** On two llama-servers on CPUs, at 30 to 80 tokens/s with the default `prefill_tokens_per_s` of 2,000, a prompt of 7,200 tokens got `attempts_exhausted` after 136 s. One of 3,900 tokens was in its fifth attempt after 130 s, also after eight short requests.

**Cause:** A call could be silent for `stall_timeout_s` and four times its predicted prefill, although nothing had confirmed the prediction. llama-server reports progress only between batches of 2,048 tokens, and Ollama not at all.

**Fix:** The factor is 64 until a prefill of at least 128 tokens has been on time. It is 4 afterwards, and grows fourfold with each stall. The router waits as long for the first event, up to 315 s.

**Test:** `tests/node/test_silent_calls.py::test_slow_prefill_that_reports_each_batch_is_no_stall`, and the last two tests of that file. The real engines' case was not rerun.

**Cost:** A hang in an agent's first prefills is noticed later: after 16 s instead of 10 s for 200 tokens, and after 138 s instead of 18 s for 4,000. A failing health check still ends it at the old time. An engine that is over 64 times slower than configured, or five minutes late, counts as hung, because both are silent.

**Failed attempts:** Counting reported progress as a sign of life: each `prompt_progress` already restarted the timeout. Raising the factor only after a stall still lost the first attempts on each GPU.
