# K30: Long silences

**Severity:** availability

**Issue:** A request with tools on a hung engine other than llama-server, vLLM or, after its first token, Ollama 0.24 or later is silent for 300 s before it moves, and a non-streaming call that waits for power for up to an hour

**Workaround:** Set a client timeout, or use background mode

**Status:** partly fixed

**Found by:** the project's records

**Symptom:** A request with tools on a hung engine is silent for 300 s. A non-streaming call that waits for power can be silent for an hour.

**Cause:** A buffered tool call looks like a hang, and an accepted request waits for its total time.

**Fix:** On llama-server, a silence with tools counts as a buffered call for only 30 s, and then only while the engine's counter of steps rises ([K289](K289.md)). Router and agent agree on the 300 s ([K113](K113.md)).

vLLM's counter of generated tokens serves the same purpose. Its source raises it at each step; no real vLLM was run. Ollama 0.24.0 sent `logprobs` for all 60 buffered tokens with its generic parser and with each of ten built-in ones, so from that release on, 30 s without a byte after the first is no buffered call ([K504](K504.md)). A request on a stopped runner moved after 39 s.

Still open for other servers, older Ollamas, and an Ollama's prefill. For an unknown server no fix is possible: a buffered call and a hang send the same bytes, so any shorter limit fails long calls. Nor can a non-streaming call that waits for power send anything: its status comes first and is unknown until it ends, and failing it early would drop a request that may wait for an hour.

**Test:** `tests/node/test_silent_calls.py`. The first symptom on other engines is in `tests/known_issues/test_homes.py`.

**Cost:** None.

**Failed attempts:** None.
