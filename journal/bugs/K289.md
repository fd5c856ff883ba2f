# K289: a stream that llama-server failed to parse at its end was free

**Status:** partly fixed

**Found by:** a search for the mistake of [K274](K274.md) on the real llama-server b9222

**Symptom:** With a `logit_bias` toward a byte token, a stream delivered sentences, then `invalid_request`, and was billed nothing.

**Cause:** llama-server sends a 500 when it cannot parse its own output. That counted as a refusal of the request, although it depends on the sample.

**Fix:** After any output, the answer is a completion with the finish reason `length`, as in K274.

One run on overloaded cores ended in `attempt_abandoned` instead, and two idle runs of the same request in `length`. The likely cause, not confirmed, is the
stall timeout: llama-server sends nothing while it generates invalid bytes, which took over 4 s when idle. A longer run of them may still make a stream free.

**Test:** `test_answer_that_llama_server_cannot_parse_is_truncated` in `tests/node/test_engine_errors.py`. The expected failure `test_stream_that_stalls_after_output_is_not_free` in `tests/known_issues/test_engine_finds.py` injects the suspected stall in the simulator.

**Cost:** As in K274. A malformed tool call is no longer tried on a second home. Any other error after output is still a refusal or a move, and unbilled.

**Failed attempts:** None.
