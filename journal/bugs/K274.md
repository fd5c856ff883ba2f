# K274: an answer that Ollama aborts for a repeated token is free, and counts against its home

**Status:** fixed

**Found by:** an independent model-run test, by reading

**Symptom:** A stream that ends in more than 30 equal tokens delivers its text and is billed nothing. If another home then completes the request, the first home
gets a fault, and repeated faults stop its flex work.

**Cause:** The abort is reported as a refusal ([K153](K153.md)), although it depends on the sample. It is the cause of [K266](K266.md) and [K267](K267.md), without a schema.

**Fix:** The answer is a completion with the finish reason `length`. Ollama reports no usage for it, so the probe repeats the cached prompt for one token, which
gives the engine's own count. The output is counted by its chunks, which errs low. An abort before any output, or one whose prompt the engine then
fails on, remains a refusal. [K289](K289.md) is the same mistake on llama-server.

**Test:** `test_ollamas_limit_on_repeated_tokens_truncates_the_answer` in `tests/node/test_engine_errors.py`; `tests/engines/test_real_homes.py`

**Cost:** The answer is no longer tried on a second home, and the reply does not name the limit. A broken GPU that repeats one token now gives a
billed `length`, as it does on every other engine, and only an audit finds it.

**Failed attempts:** None was run. Reporting it as `invalid_output` was rejected: a broken GPU can also repeat one token, and would then fail and bill ordinary
streams without losing rank.
