# K30: Long silences

**Issue:** A request with tools waits 300 s on a hung server of an unknown kind. A call without a stream can wait silently for an hour

**Workaround:** Set a client timeout

**Status:** partly fixed

**Rank:** 2

**Found by:** the project's records

**Symptom:** A request with tools on a hung engine is silent for 300 s. A non-streaming call that waits for power can be silent for an hour.

**Cause:** A buffered tool call looks like a hang, and an accepted request waits for its total time.

**Fix:** On llama-server and vLLM the agent parses the calls, so tools prolong no silence. Router and agent agree on the 300 s ([K113](K113.md)).

Nor do they on Ollama, which serves no calls.

Still open for other servers, where no fix is possible: a buffered call and a hang send the same bytes, so any shorter limit fails long calls. A probe decides nothing either: P3 allows none while every slot or watt is taken, as on a server with one slot, and a server answers it while one call is stuck. Nor can a non-streaming call that waits for power send anything: its status comes first and is unknown until it ends, and failing it early would drop a request that may wait for an hour.

**Test:** `tests/node/test_silent_calls.py`. The first symptom on other engines is in `tests/node/test_silent_calls.py::test_hung_request_with_tools_is_noticed_within_a_minute`.

**Cost:** None.

**Failed attempts:** A prototype allowed 60 s instead of 300 s, and passed the expected failure. On real processes, a server that buffers a call for 90 s then completed nothing in 170 s: two attempts were cut, and its GPU was marked as failing. Without the change, the call completed after 90 s.

For the call without a stream, a prototype server sent `102 Processing` while it waited. Python's `urllib` took that for the final status and raised an error. The OpenAI SDK ignored it, but its timeout of 2 s no longer fired, so the workaround would be lost too.
