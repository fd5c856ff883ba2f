# K289: a stream that llama-server failed to parse at its end was free

**Status:** fixed

**Rank:** 2

**Found by:** a search for the mistake of [K274](K274.md) on the real llama-server b9222

**Symptom:** With a `logit_bias` toward a byte token, a stream delivered sentences, then `invalid_request`, and was billed nothing.

**Cause:** llama-server sends a 500 when it cannot parse its own output. That counted as a refusal of the request, although it depends on the sample.

**Fix:** After any output, the answer is a completion with the finish reason `length`, as in K274.

The second cause is confirmed: llama-server sent nothing for 28 s while it generated invalid bytes, so the stall timeout moved the request. During a silence, the agent now reads the engine's counter of steps, each of which generates a token for every call after its prefill. A rising counter is progress. After 100 s of that, or 300 s with tools, the agent ends the answer with `length`, before a router's own timeout.

**Test:** `test_answer_that_llama_server_cannot_parse_is_truncated` in `tests/node/test_engine_errors.py`, `tests/node/test_silent_calls.py`, and `test_run_of_invalid_bytes_is_no_stall` on the real engine. They replace an expected failure that injected an engine's failure, which is unbilled by design.

**Cost:** As in K274. A malformed tool call is no longer tried on a second home. Any other error after output is still a refusal or a move, and unbilled. The agent needs about 3 s to see the first step, so a lower `stall_timeout_s`, or a server without `--metrics`, still stalls. The invisible tokens are not billed.

**Failed attempts:** None.
