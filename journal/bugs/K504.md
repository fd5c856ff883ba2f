# K504: A slow prefill with tools on Ollama counted as a stall

**Status:** fixed

**Found by:** an independent model-run test

**Symptom:** On two real Ollamas on CPUs, with the default `prefill_tokens_per_s`, a long prompt with tools took three attempts and 100 s. Before the fix of [K30](K30.md), it took one and 58 s.

**Cause:** That fix took 30 s without a byte for a hang, but Ollama sends nothing during a prefill.

**Fix:** At first, a request with `tools` could be silent on Ollama for 300 s, which delayed the detection of a hang ([K30](K30.md)). Since [K535](K535.md), any slow prefill gets its time, and that exception is deleted.

**Test:** `test_slow_prefill_that_reports_each_batch_is_no_stall` in `tests/node/test_silent_calls.py`

**Cost:** As for K535.

**Failed attempts:** None.
